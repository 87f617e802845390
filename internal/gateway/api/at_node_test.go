package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPassedCallWaitsOnlyWhileItsNodeAnswers(t *testing.T) {
	for stallsAfter, want := range map[time.Duration]time.Duration{0: 2 * time.Second, time.Minute: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			conn := NodeConn{Ping: func(ctx context.Context) error {
				if time.Since(began) >= stallsAfter {
					<-ctx.Done()
				}
				return ctx.Err()
			}}
			ctx, cancel := conn.untilSilent(t.Context(), began.Add(2*time.Second))
			defer cancel()
			<-ctx.Done()
			if took := time.Since(began); took < want || took > want+askNodeEvery+nodeSilence {
				t.Errorf("with a stall after %v, the call ended after %v", stallsAfter, took)
			}
		})
	}
}
