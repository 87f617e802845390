package registry

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

var noon = time.Date(2031, 5, 1, 12, 0, 0, 0, time.UTC)

func due(t *testing.T, r *Registry, now time.Time) []Due {
	shares := make([]int, TimerShares)
	for i := range shares {
		shares[i] = i
	}
	return must(r.Timers().Due(t.Context(), shares, now, 100))
}

// claim takes the one timer that is due, for a minute.
func claim(t *testing.T, r *Registry, now time.Time) (Due, actor.Timer) {
	t.Helper()
	all := due(t, r, now)
	equal(t, "the number of actors that are due", len(all), 1)
	return all[0], must(r.Timers().Claim(t.Context(), all[0], now, now.Add(time.Minute)))
}

func TestATimerIsClaimedByOneNodeAtATime(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	timers := []actor.Timer{{Name: "late", At: noon.Add(time.Hour), Seq: 1}, {Name: "soon", At: noon, Seq: 1}}
	check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: timers}))
	equal(t, "due too early", len(due(t, r, noon.Add(-time.Second))), 0)

	now := noon.Add(time.Second)
	d, timer := claim(t, r, now)
	equal(t, "the timer", timer.Name, "soon")
	_, err := r.Timers().Claim(ctx, d, now, now.Add(time.Hour))
	equal(t, "a second claim", err, ErrNotDue)

	// Its node dies, and the next has the same timer to fire.
	d, again := claim(t, r, now.Add(2*time.Minute))
	equal(t, "the timer after a lapsed claim", again, timer)
	for range 2 { // both nodes may learn of one crash
		check(r.Timers().Failed(ctx, d, timer, true, now))
	}
	d, again = claim(t, r, now.Add(time.Second))
	equal(t, "its undone calls", again.Undone, 1)
	check(r.Timers().Fired(ctx, d, again))
	_, timer = claim(t, r, noon.Add(2*time.Hour))
	equal(t, "the next timer", timer.Name, "late")
}

func TestAGuestHasOnlyItsOwnTimers(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	check(r.Timers().Set(ctx, rec, actor.Timer{Name: "end", At: noon, Do: actor.DoDelete}))
	names := []string{"end"}
	earlier := []actor.Timer{{Name: "end", At: noon.Add(-time.Hour), Seq: 4}} // Request 4 is answered before request 3.
	second := []actor.Timer{{Name: "end", At: noon.Add(-time.Minute), Seq: 3}}
	check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: earlier, Names: names, Epoch: 1}))
	check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: second, Names: names, Epoch: 2, Checkpoints: []actor.Epoch{1}}))
	check(r.HolderTimers().DropReplacedTimers(ctx, rec, names, 1))
	equal(t, "timers while the second is unsaved", len(must(r.Timers().List(ctx, rec))), 3)
	check(r.HolderTimers().DropReplacedTimers(ctx, rec, names, 2))
	timers := must(r.Timers().List(ctx, rec))
	equal(t, "what is left", []any{len(timers), timers[0].Seq}, []any{2, actor.Seq(3)})
	_, timer := claim(t, r, noon.Add(time.Second))
	equal(t, "what goes first", timer.Do, actor.DoDelete)
	check(r.HolderTimers().DropGuestTimers(ctx, rec, names))
	timers = must(r.Timers().List(ctx, rec))
	equal(t, "what a client's cancellation leaves", []any{len(timers), timers[0].Do}, []any{1, actor.DoDelete})
	check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: second, Names: names, Epoch: 3}))

	many := make([]actor.Timer, maxTimers)
	for i := range many {
		many[i] = actor.Timer{Name: fmt.Sprint(i), Seq: 4}
	}
	equal(t, "too many", actor.CodeOf(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: many})), actor.TooLarge)
	first(r.Steps().Apply(ctx, ownership.Abandon(rec)))
	equal(t, "a fenced guest's", r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: many[:1]}), actor.ErrFenced)
	equal(t, "the timers after both", len(must(r.Timers().List(ctx, rec))), 2)
}

// A timer that repeats is set again in the answer to its own call, where nobody would see a refusal.
func TestAGuestWithAllItsTimersCanMoveThem(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	check(r.Timers().Set(ctx, rec, actor.Timer{Name: "end", At: noon, Do: actor.DoDelete}))
	all := make([]actor.Timer, maxTimers)
	for i := range all {
		all[i] = actor.Timer{Name: fmt.Sprint(i), At: noon, Seq: 1}
	}
	for range maxTimerVersions / maxTimers {
		check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: all}))
	}
	change := actor.TimerChange{Set: all[:1]}
	equal(t, "one more, with none dropped", actor.CodeOf(r.HolderTimers().AddGuestTimers(ctx, rec, change)), actor.TooLarge)
}

// etcd would count all that are due, at every look, while wakes wait behind it.
func TestALookForTimersCountsNothing(t *testing.T) {
	r, ctx := start(t)
	var ops []*pb.RequestOp
	for i := range 100 {
		ops = append(ops, kv.Put(timerSet{Timers: []actor.Timer{{At: noon}}}.dueKey(actor.UID{3, byte(i)}), []byte("a")))
	}
	must(r.Txn(ctx, &pb.TxnRequest{Success: ops}))
	check(r.Pool().Intercept(
		func(ctx context.Context, method string, req, reply any, c *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			err := invoke(ctx, method, req, reply, c, opts...)
			hasMore := func(op *pb.ResponseOp) bool { return op.GetResponseRange().GetMore() }
			if resp, ok := reply.(*pb.TxnResponse); ok && slices.ContainsFunc(resp.Responses, hasMore) {
				t.Error("it read a range with a limit")
			}
			return err
		}))
	equal(t, "how many it found", len(must(r.Timers().Due(ctx, []int{2, 3}, noon.Add(time.Second), 7))), 7)
}

func TestATimerThatWasPutOffDeletesNothing(t *testing.T) {
	r, ctx := start(t)
	rec := first(r.Actors().Create(ctx, "a", "box"))
	check(r.Timers().Set(ctx, rec, actor.Timer{Name: "end", At: noon, Do: actor.DoDelete}))
	d, timer := claim(t, r, noon.Add(time.Second))
	check(r.Timers().Set(ctx, rec, actor.Timer{Name: "end", At: noon.Add(time.Hour), Do: actor.DoDelete}))
	_, err := r.Timers().DeleteActor(ctx, d, timer)
	equal(t, "the old timer", err, ErrNotDue)

	d, timer = claim(t, r, noon.Add(2*time.Hour))
	must(r.Timers().DeleteActor(ctx, d, timer))
	for _, line := range dump(t, r) {
		if strings.Contains(line, string(rec.UID[:])) && !strings.HasPrefix(line, schema.DeletionPrefix) {
			t.Errorf("%q has outlived its actor", line)
		}
	}
	first(r.Actors().Create(ctx, "a", "box"))
	_, err = r.Timers().DeleteActor(ctx, d, timer)
	equal(t, "a timer of an earlier actor of that id", err, ErrNotDue)
}

func TestARebuiltTimerFiresAndDeletesOnlyIfNoLossWasAccepted(t *testing.T) {
	r, ctx := start(t)
	check(r.Timers().Set(ctx, first(r.Actors().Create(ctx, "a", "box")), actor.Timer{Name: "end", At: noon, Do: actor.DoDelete}))
	_, timer := claim(t, rebuiltWithLoss(ctx, t, r), noon.Add(time.Second))
	equal(t, "what it does after a loss", timer.Do, actor.DoPause)
	_, timer = claim(t, rebuilt(ctx, t, r), noon.Add(time.Second))
	equal(t, "what it does otherwise", timer.Do, actor.DoDelete)
}

// Each step is a response that sets the timer "a", or cancels it. The timers that are left are named by their seqs.
func TestAnOldTimerStaysOnlyIfACheckpointRemembersIt(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	var seq actor.Seq
	respond := func(sets bool, epoch actor.Epoch, checkpoints ...actor.Epoch) (left []actor.Seq) {
		seq++
		change := actor.TimerChange{Names: []string{"a"}, Epoch: epoch, Checkpoints: checkpoints}
		if sets {
			change.Set = []actor.Timer{{Name: "a", At: noon, Seq: seq}}
		}
		check(r.HolderTimers().AddGuestTimers(ctx, rec, change))
		for _, timer := range must(r.Timers().List(ctx, rec)) {
			left = append(left, timer.Seq)
		}
		return left
	}
	equal(t, "the first", respond(true, 1, 0), []actor.Seq{1})
	equal(t, "in the same epoch", respond(true, 1, 0), []actor.Seq{2})
	equal(t, "after a checkpoint", respond(true, 2, 0, 1), []actor.Seq{2, 3})
	equal(t, "while another is being saved", respond(true, 3, 0, 1, 2), []actor.Seq{2, 3, 4})
	equal(t, "once that has failed", respond(true, 4, 0, 1, 3), []actor.Seq{2, 4, 5})
	equal(t, "after a cancellation", respond(false, 4, 0, 1, 3), []actor.Seq{2, 4})

	// A crash takes the guest back to checkpoint 1. So the later checkpoints remember the second timer too.
	rec.Epoch = 5
	equal(t, "after a crash", respond(true, 7, 5, 6), []actor.Seq{2, 4, 7})
}

func TestAFailedCallDoesNotUndoItsTimersCancellation(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	names := []string{"soon"}
	soon := []actor.Timer{{Name: "soon", At: noon, Seq: 1}}
	check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: soon, Names: names, Epoch: 1}))
	d, timer := claim(t, r, noon.Add(time.Second))

	check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Names: names, Epoch: 2, Checkpoints: []actor.Epoch{1}}))
	check(r.Timers().Failed(ctx, d, timer, false, noon.Add(time.Minute)))
	check(r.HolderTimers().DropReplacedTimers(ctx, rec, names, 2))
	equal(t, "timers once the cancellation is saved", len(must(r.Timers().List(ctx, rec))), 0)
}

func TestATimerOfAnUndoneRequestIsNeitherListedNorCalled(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	set := []actor.Timer{{Name: "kept", At: noon, Seq: 1}, {Name: "undone", At: noon.Add(time.Hour), Seq: 2}}
	check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: set}))
	timers := must(r.Timers().List(ctx, rec))
	rewound := rec
	rewound.Lost = []actor.SeqRange{{First: 2, Last: 3}}
	equal(t, "the list", must(r.Timers().ListLive(ctx, rewound)), timers[:1])
	for _, timer := range timers {
		equal(t, "a call of "+timer.Name, must(r.HolderTimers().HasGuestTimer(ctx, rewound, timer.CallID())), timer.Name == "kept")
	}
	equal(t, "what is left to fire", must(r.Timers().List(ctx, rec)), timers[:1])
}

// This is F4 of the failure model. The old id is spent, so a call that kept it would be refused, and the timer lost.
func TestATimersCallThatACrashHasCutComesAgainWithItsNameAndSeq(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	check(r.HolderTimers().AddGuestTimers(ctx, rec, actor.TimerChange{Set: []actor.Timer{{Name: "job", At: noon, Seq: 1}}}))
	d, cut := claim(t, r, noon.Add(time.Second))
	check(r.Timers().Failed(ctx, d, cut, true, noon.Add(time.Second)))
	_, again := claim(t, r, noon.Add(2*time.Second))
	equal(t, "the name", again.Name, "job")
	equal(t, "the seq", again.Seq, cut.Seq)
	if again.CallID() == cut.CallID() {
		t.Errorf("the call comes again under the spent id %s", cut.CallID())
	}
}
