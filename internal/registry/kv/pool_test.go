package kv

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// copies makes a call on fake time, and returns how many times it was sent.
func copies(t *testing.T, p *Pool, member func(context.Context) error) int64 {
	var sent atomic.Int64
	must(Call(t.Context(), p, func(ctx context.Context, _ *grpc.ClientConn) (bool, error) {
		sent.Add(1)
		return true, member(ctx)
	}))
	return sent.Load()
}

func TestASlowRegistryIsNotBuriedInCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pool{witness: new(witness), conns: []*grpc.ClientConn{{}, {}, {}}, heard: map[*grpc.ClientConn]time.Time{}}
		takes := func(d time.Duration) func(context.Context) error {
			return func(ctx context.Context) error { wait.Sleep(ctx, d); return ctx.Err() }
		}
		equal(t, "copies when it turns slow", copies(t, p, takes(1500*time.Millisecond)), int64(3))
		equal(t, "copies while it stays slow", copies(t, p, takes(1500*time.Millisecond)), int64(1))
		for range 4 {
			copies(t, p, takes(time.Millisecond))
		}
		equal(t, "the wait for a hedge once it is quick", p.pace(), hedgeAfter)

		began := time.Now()
		refused := copies(t, p, func(context.Context) error {
			if time.Since(began) < time.Second {
				return rpctypes.ErrGRPCRequestTooManyRequests
			}
			return nil
		})
		if refused > 10 {
			t.Errorf("a call was sent %d times in a second of refusals", refused)
		}
	})
}

func TestAViewChangesOnlyWithItsKeys(t *testing.T) {
	v := &view[int]{log: slog.New(slog.DiscardHandler), changed: make(chan struct{}, 1)}
	row := func(key, value string) *mvccpb.KeyValue {
		return &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value)}
	}
	shows := func(changes int, want ...int) {
		t.Helper()
		equal(t, "the changes to show", len(v.changed), changes)
		equal(t, "the values", v.values(), want)
	}
	all := Listing{Rows: []*mvccpb.KeyValue{row("b", "2"), row("d", "4")}}
	v.replace(all)
	shows(1, 2, 4)
	v.replace(all)
	shows(0, 2, 4)
	v.apply([]*mvccpb.Event{{Kv: row("a", "1")}, {Kv: row("d", "5")}, {Kv: row("e", "damaged")}}, false)
	v.apply([]*mvccpb.Event{{Kv: row("b", ""), Type: mvccpb.Event_DELETE}, {Kv: row("c", "3")}}, false)
	shows(1, 1, 3, 5)
	v.replace(Listing{Rows: []*mvccpb.KeyValue{row("c", "3")}})
	shows(1, 3)
}

// The election has made some other call slow, so the wait for a hedge is long.
func TestAfterAnElectionACallDoesNotWaitForTheFrozenMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pool{witness: new(witness), conns: []*grpc.ClientConn{{}, {}, {}}, heard: map[*grpc.ClientConn]time.Time{}, took: time.Second}
		began, follower := time.Now(), p.conns[0]
		must(Call(t.Context(), p, func(ctx context.Context, c *grpc.ClientConn) (bool, error) {
			if c != follower {
				<-ctx.Done()
			} else if time.Since(began) == 0 {
				return false, rpctypes.ErrGRPCLeaderChanged
			}
			return true, ctx.Err()
		}))
		equal(t, "the time taken", time.Since(began), RetryAfter)
	})
}
