package kv_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/rounds"
	"github.com/torpor-dev/torpor/internal/registry/schema"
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
		r.Pacer().Pause(50 * time.Millisecond)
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

func TestAConfirmNeverSharesAReadThatHadBegun(t *testing.T) {
	other, ctx := start(t)
	join(t, other, ann)
	rec := activate(t, other, "a", ann)
	r := dial(t, other.Addrs()...)
	answered := make(chan struct{}, 1)
	release := make(chan struct{})
	check(r.Pool().Intercept(func(ctx context.Context, method string, req, reply any, c *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, req, reply, c, options...)
		select {
		case answered <- struct{}{}:
		default:
		}
		<-release
		return err
	}))

	go r.Steps().Confirm(ctx, rec)
	<-answered
	must(other.Actors().Delete(ctx, "a"))
	eventually(t, "the read is late, so that later ones queue behind it", r.ReadIsLate)
	verdict := make(chan error)
	go func() { verdict <- r.Steps().Confirm(ctx, rec) }()
	eventually(t, "the second confirm is queued", func() bool { return r.Reads().Queued() > 0 })
	close(release)
	equal(t, "a confirm that began after the deletion", <-verdict, actor.ErrDeleted)
}

func TestABusyMemberPutsOffRoundsButNoConfirm(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	pauses := make(chan time.Duration, 100)
	r.Pacer().Beginning = func(_ int, pause time.Duration) { pauses <- pause }

	must(r.Run(rounds.Mark(ctx, 1e6), kv.Get(schema.MarkKey))) // This stands for a round of a million streams.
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
	b := r.NewBatcher(streams)
	answers := make(chan any, streams)
	for range streams {
		go func() { answers <- must(b.Do(ctx, "", kv.Get(schema.RecordKey(rec.ID)))).Header }()
	}
	header := <-answers
	for range streams - 1 {
		if <-answers != header {
			t.Error("a confirm had a read of its own")
		}
	}
}

// A node that was stalled may send a step whose note has the key of one that its collector is
// removing. etcd refuses a transaction that could put and delete one key, and so all of its batch.
func TestAStaleStepAndACollectedNoteSpoilNoBatch(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	stale := activate(t, r, "a", ann)
	bystander := activate(t, r, "b", ann)
	next := first(r.Steps().Apply(ctx, ownership.Abandon(stale)))
	first(r.Steps().Apply(ctx, ownership.Activate(next, ann)))
	note := first(r.Garbage().Notes(ctx, 0, 1, "", 1))[0]

	// With every lane taken, whatever is queued travels together.
	writes := r.HoldWrites()
	var errs [3]error
	var calls sync.WaitGroup
	var collected atomic.Int64
	calls.Go(func() { _, _, errs[0] = r.Steps().Apply(ctx, ownership.Abandon(stale)) })
	calls.Go(func() { _, _, errs[1] = r.Steps().Apply(ctx, deliver(bystander, 1)) })
	calls.Go(func() { errs[2] = r.Garbage().Collected(ctx, note); collected.Add(1) })
	eventually(t, "all are queued or done", func() bool {
		return writes.Queued()+int(collected.Load()) == len(errs)
	})
	writes.SendAll()
	calls.Wait()
	equal(t, "the errors", errs, [...]error{actor.ErrFenced, nil, nil})
}

func TestReadsStayOutOfTheLog(t *testing.T) {
	r, ctx := start(t)
	logged := func() uint64 {
		return must(pb.NewMaintenanceClient(r.Pool().Members()[0]).Status(ctx, &pb.StatusRequest{})).RaftIndex
	}
	first(r.Actors().Create(ctx, "a", "box"))
	before := logged()
	const reads = 200
	for range reads {
		first(r.Actors().Get(ctx, "a"))
	}
	// The member may add a few entries of its own.
	if added := logged() - before; added >= reads {
		t.Errorf("%d reads added %d entries to the log", reads, added)
	}
}
