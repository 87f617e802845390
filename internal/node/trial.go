package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A Trial is the guest with which a rebase finds out whether the new command starts. It is a guest of the halted incarnation:
// it has that one's gate, follows its limits, and adds to its usage. No checkpoint can have its work before the rebase is committed, so:
//
//   - Traffic that follows a sync never leaves. A trial that has come so far can show no more, and counts as passed.
//   - Other traffic leaves once the record is marked. So a refusal then counts as a rollback, and a commit keeps the trial's files.
type Trial struct {
	inc      *incarnation
	onto     actor.Onto
	template actor.Template // template is fixed before Boot.

	started  chan struct{} // started is closed once guest is set.
	guest    Instance
	held     chan struct{} // held is closed once the guest has traffic that follows a sync.
	heldOnce sync.Once
	// fate is set by whichever comes first: some traffic, or the end.
	fate atomic.Int32

	// mu is held during the boot, so that no change of limits is confirmed without the guest having it.
	mu      sync.Mutex
	rec     actor.Record // rec has the new template, and the latest limits.
	running bool
	used    actor.Usage
}

// These are the values of Trial.fate, once it is set.
const (
	trialShown = iota + 1
	trialUnseen
)

func newTrial(inc *incarnation, onto actor.Onto) *Trial {
	return &Trial{inc: inc, onto: onto, rec: onto.Apply(inc.rec), started: make(chan struct{}), held: make(chan struct{})}
}

// Boot has start boot the guest, on the files at root. Unless it fails, the caller must call End, and then close the guest.
func (t *Trial) Boot(root actor.Root, start func(actor.Record, Gate) (Instance, error)) (Instance, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	rec := t.rec
	rec.Head = actor.Head{Root: root}
	rec.Command = nil
	rec.Fence-- // A start is given the record from before its incarnation.
	guest, err := start(rec, t.outbound)
	if err != nil {
		return nil, err
	}
	t.guest = guest
	t.running = true
	close(t.started)
	return guest, nil
}

// Held returns a channel that is closed once the guest waits for the rebase to be committed.
func (t *Trial) Held() <-chan struct{} { return t.held }

// End halts the guest. It reports whether the outside may have heard from it, in which case its files must be kept.
func (t *Trial) End() (shown bool) {
	t.fate.CompareAndSwap(0, trialUnseen)
	t.guest.Halt()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running = false
	if counting, ok := t.guest.(CountingInstance); ok {
		t.used = counting.Used()
	}
	return t.fate.Load() == trialShown
}

// outbound is the guest's Gate. It holds what may not leave, since the guest would act on a refusal.
func (t *Trial) outbound(ctx context.Context) error {
	select {
	case <-t.started:
	case <-ctx.Done():
		return ctx.Err()
	}
	if tally := t.guest.Tally(); !t.template.IgnoreSync && (tally.Syncs > 0 || tally.Unknown) {
		t.heldOnce.Do(func() { close(t.held) })
	} else if t.fate.CompareAndSwap(0, trialShown) || t.fate.Load() == trialShown {
		return t.inc.outbound(ctx)
	}
	<-ctx.Done()
	return ctx.Err()
}

// follow puts the limits of the actor's record in force for the guest.
func (t *Trial) follow(rec actor.Record) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rec = t.onto.Apply(rec)
	if t.running && t.guest.SetLimits(t.template.Limits().With(t.rec.Limits)) != nil {
		t.guest.Halt() // It must not run with limits that the record no longer allows.
	}
}

// takeUsed returns what the guest has used, once it has ended.
func (t *Trial) takeUsed() actor.Usage {
	t.mu.Lock()
	defer t.mu.Unlock()
	used := t.used
	t.used = actor.Usage{}
	return used
}

// A trial has no worker, and the node does not count its memory. So few rebases run at once, and the wait for a turn has a limit.
// Both are judgements.
const (
	rebasesAtOnce  = 2
	mostRebaseWait = time.Minute
)

// rebaseTurns lets rebases go on in the order in which they came. But only one of each tenant's has a turn, or is in line for one.
// The zero value is ready.
type rebaseTurns struct {
	mu       sync.Mutex
	all      chan struct{}
	byTenant map[string]chan struct{}
}

// take waits for a turn, and returns the function that ends it. The actors that have no tenant may have all the turns.
func (r *rebaseTurns) take(ctx context.Context, tenant string) (end func(), _ error) {
	r.mu.Lock()
	if r.all == nil {
		r.all = make(chan struct{}, rebasesAtOnce)
		r.byTenant = map[string]chan struct{}{"": make(chan struct{}, rebasesAtOnce)}
	}
	if r.byTenant[tenant] == nil {
		r.byTenant[tenant] = make(chan struct{}, 1)
	}
	lines := []chan struct{}{r.byTenant[tenant], r.all}
	r.mu.Unlock()

	passed := 0
	end = func() {
		for _, line := range lines[:passed] {
			<-line
		}
	}
	tooLate := time.After(mostRebaseWait)
	for _, line := range lines {
		select {
		case line <- struct{}{}:
			passed++
		case <-tooLate:
			end()
			return nil, actor.Errorf(actor.Overloaded, "its node is moving other actors to new templates: try again")
		case <-ctx.Done():
			end()
			return nil, ctx.Err()
		}
	}
	return end, nil
}
