package registry

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/rounds"
)

// Each of these actors is fenced while its node's lease lives, just after a round that confirmed it.
func TestARoundSeesEachActorThatWasFencedSinceTheLast(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	records := map[actor.ID]actor.Record{}
	for _, id := range []actor.ID{"held", "deleted", "made-again", "rebooted", "abandoned"} {
		records[id] = activate(t, r, id, ann)
	}
	round := func() map[actor.ID]error {
		r.pool.pacer.Pause(50 * time.Millisecond)
		verdicts := map[actor.ID]error{}
		var mu sync.Mutex
		var wg sync.WaitGroup
		for id, rec := range records {
			begun := r.Steps().NextRound()
			wg.Go(func() {
				<-begun
				err := r.Steps().Confirm(ctx, rec)
				mu.Lock()
				defer mu.Unlock()
				verdicts[id] = err
			})
		}
		wg.Wait()
		return verdicts
	}
	for id, err := range round() {
		equal(t, fmt.Sprint("the first verdict on ", id), err, nil)
	}

	other := dial(t, r.Addrs()...)
	must(other.Actors().Delete(ctx, "deleted"))
	must(other.Actors().Delete(ctx, "made-again"))
	activate(t, other, "made-again", ann)
	rebooted := records["rebooted"]
	files := ownership.Checkpoint{Head: actor.Head{Epoch: rebooted.Epoch, Root: rootAt(rebooted.UID, rebooted.Fence, 0)}}
	first(other.Steps().Apply(ctx, ownership.Reboot(rebooted, files, actor.Reboot{})))
	first(other.Steps().Apply(ctx, ownership.Abandon(records["abandoned"])))
	first(r.Actors().Get(ctx, "held")) // The node has just heard from the registry, which must count for nothing.

	equal(t, "the verdicts", round(), map[actor.ID]error{
		"held": nil, "deleted": actor.ErrDeleted, "made-again": actor.ErrFenced, "rebooted": actor.ErrFenced, "abandoned": actor.ErrFenced,
	})
}

// intercept passes each later call of r through an interceptor.
func intercept(t *testing.T, r *Registry, i grpc.UnaryClientInterceptor) {
	conn := must(r.pool.dial(r.Addrs()[0], grpc.WithUnaryInterceptor(i)))
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	old := r.pool.conns[0]
	t.Cleanup(func() { old.Close() })
	r.pool.conns = []*grpc.ClientConn{conn}
}

func TestAConfirmNeverSharesAReadThatHadBegun(t *testing.T) {
	other, ctx := start(t)
	join(t, other, ann)
	rec := activate(t, other, "a", ann)
	r := dial(t, other.Addrs()...)
	answered := make(chan struct{}, 1)
	release := make(chan struct{})
	intercept(t, r, func(ctx context.Context, method string, req, reply any, c *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, req, reply, c, options...)
		select {
		case answered <- struct{}{}:
		default:
		}
		<-release
		return err
	})

	go r.Steps().Confirm(ctx, rec)
	<-answered
	must(other.Actors().Delete(ctx, "a"))
	eventually(t, "the read is late, so that later ones queue behind it", func() bool {
		r.reads.mu.Lock()
		defer r.reads.mu.Unlock()
		return r.reads.lateLocked()
	})
	verdict := make(chan error)
	go func() { verdict <- r.Steps().Confirm(ctx, rec) }()
	eventually(t, "the second confirm is queued", func() bool {
		r.reads.mu.Lock()
		defer r.reads.mu.Unlock()
		return len(r.reads.queue) > 0
	})
	close(release)
	equal(t, "a confirm that began after the deletion", <-verdict, actor.ErrDeleted)
}

func TestABusyMemberPutsOffRoundsButNoConfirm(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	pauses := make(chan time.Duration, 100)
	r.pool.pacer.Beginning = func(_ int, pause time.Duration) { pauses <- pause }

	must(r.run(rounds.Mark(ctx, 1e6), get(markKey))) // This stands for a round of a million streams.
	begun := r.Steps().NextRound()
	check(r.Steps().Confirm(ctx, rec))
	<-begun
	equal(t, "the pause", <-pauses, time.Second)
}

func TestTheConfirmsOfARoundShareOneRead(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	const streams = 10
	b := &batcher{r: r, expected: streams}
	answers := make(chan any, streams)
	for range streams {
		go func() { answers <- must(b.do(ctx, "", get(recordKey(rec.ID)))).Header }()
	}
	header := <-answers
	for range streams - 1 {
		if <-answers != header {
			t.Error("a confirm had a read of its own")
		}
	}
}
