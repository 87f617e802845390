package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestPatienceEndsOnlyWhenProgressDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outer, cancel := WithPatience(t.Context(), time.Minute)
		defer cancel()
		ctx, cancelChild := context.WithCancel(outer)
		defer cancelChild()
		for range 5 {
			time.Sleep(50 * time.Second)
			Progress(ctx)
		}
		last := time.Now()
		<-ctx.Done()
		if waited := time.Since(last); waited != time.Minute || ctx.Err() != context.DeadlineExceeded {
			t.Errorf("%v after the last progress: %v", waited, ctx.Err())
		}
	})
}

func TestPatienceCanBeCancelled(t *testing.T) {
	ctx, cancel := WithPatience(t.Context(), time.Hour)
	cancel()
	if ctx.Err() != context.Canceled {
		t.Errorf("its error is %v", ctx.Err())
	}
}
