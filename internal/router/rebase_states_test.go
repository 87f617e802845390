package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// rebaseRig is a rig whose nodes can rewind, and can rebase onto the template "u".
type rebaseRig struct {
	*rig
	onto actor.Onto
	// try stands for the trial. It passes if it is nil.
	try atomic.Pointer[func(context.Context, node.Rebase) error]
}

type rebasing struct {
	node.Runtime
	rig *rebaseRig
}

func (rt rebasing) StartHalted(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	guest, err := rt.Runtime.StartHalted(ctx, rec, t)
	return rewindableGuest{guest}, err
}

func (rt rebasing) SaveRebased(ctx context.Context, cut node.Cut, r node.Rebase) (actor.Root, []actor.PackID, error) {
	root, dropped, err := cut.Save(ctx, r.Before.Fence, r.Lent)
	if try := rt.rig.try.Load(); try != nil && err == nil {
		err = (*try)(ctx, r)
	}
	return root, dropped, err
}

// withFiles is a guest that has every path but /typo.
type withFiles struct{ node.Instance }

func (withFiles) CheckKept(paths []string) error {
	if slices.Contains(paths, "/typo") {
		return actor.Errorf(actor.Conflict, "no such path")
	}
	return nil
}

func newRebaseRig(t *testing.T, nodes int, tweaks ...func(*node.Config)) *rebaseRig {
	g := new(rebaseRig)
	g.rig = newRig(t, nodes, 2, append(tweaks, roomToStayAwake, func(cfg *node.Config) {
		alter := func(in node.Instance) (node.Instance, error) { return withFiles{rewindableGuest{in}}, nil }
		cfg.Runtime = rebasing{altered{cfg.Runtime, alter}, g}
	})...)
	uid, err := g.registry.Templates().Begin(t.Context(), "u", actor.Holder{})
	g.check(err)
	spec := actor.Spec{MaxBusy: time.Hour, AllowEgress: []string{"example.test"}}
	g.check(g.registry.Templates().Commit(t.Context(), actor.Template{Name: "u", UID: uid, Spec: spec}, nil))
	g.onto = actor.Onto{Template: "u", UID: uid, Keep: []string{"/data"}}
	return g
}

func (g *rebaseRig) rebase(id actor.ID, key string) *Request {
	req := reboot(id, key)
	req.Reboot.Onto = g.onto
	req.Reboot.Onto.Snapshot = actor.SnapshotBefore(id, req.Reboot.Key)
	return req
}

func (g *rebaseRig) setTrial(try func(context.Context, node.Rebase) error) { g.try.Store(&try) }

// holdTrials has each trial make progress until the returned function is called. began gets the actor of each.
func (g *rebaseRig) holdTrials() (began <-chan actor.ID, release func()) {
	held, release := context.WithCancel(g.Context())
	ids := make(chan actor.ID, 100)
	g.setTrial(func(ctx context.Context, r node.Rebase) error {
		ids <- r.Before.ID
		for wait.Sleep(held, 10*time.Millisecond) == nil {
			wait.NoteProgress(ctx)
		}
		return nil
	})
	return ids, release
}

var errNoListener = actor.Errorf(actor.Conflict, "the command did not start")

// trialGuest uses a second of a processor, and tells the limits that it is given.
type trialGuest struct {
	*nodetest.Instance
	limits *atomic.Pointer[actor.Limits]
}

func (trialGuest) Used() actor.Usage { return actor.Usage{CPU: 1000} }

func (g trialGuest) SetLimits(l actor.Limits) error {
	g.limits.Store(&l)
	return nil
}

// withTrial has each trial boot a guest, and fail or pass as run says.
func (g *rebaseRig) withTrial(run func(context.Context, *node.Trial, trialGuest) error) (shown *atomic.Bool) {
	shown = new(atomic.Bool)
	g.setTrial(func(ctx context.Context, r node.Rebase) error {
		guest, err := r.Trial.Boot(actor.Root{}, func(rec actor.Record, gate node.Gate) (node.Instance, error) {
			in, err := g.runtime.Start(ctx, rec, r.To, gate)
			return trialGuest{in.(*nodetest.Instance), new(atomic.Pointer[actor.Limits])}, err
		})
		if err != nil {
			return err
		}
		defer guest.Close()
		err = run(ctx, r.Trial, guest.(trialGuest))
		shown.Store(r.Trial.End())
		return err
	})
	return shown
}

func TestARefusedRebaseLeavesASerialRequestAlone(t *testing.T) {
	t.Parallel()
	g := newRebaseRig(t, 1)
	g.setTrial(func(context.Context, node.Rebase) error { return errNoListener })
	a := g.create("a")
	slow := g.start(0, call(a, "1", "/block"))
	g.await(func() bool { return g.record(a).Seq == 1 })
	brief := g.rebase(a, "brief")
	brief.Wait = time.Second
	if res := g.do(0, brief); res.err == nil {
		t.Fatal("the rebase went ahead of a request")
	}
	patient := g.start(0, g.rebase(a, "patient"))
	close(g.proceed)
	g.want(<-slow, "1")
	g.wantError(<-patient, actor.Conflict)
	g.want(g.do(0, call(a, "2", "/")), "1 2", peer.HeaderRollbacks, "0")
}

func TestARebaseWithAMistypedPathDoesNotTouchTheGuest(t *testing.T) {
	t.Parallel()
	g := newRebaseRig(t, 1)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/hold")), "1")
	before, req := g.record(a), g.rebase(a, "r")
	req.Reboot.Onto.Keep = []string{"/typo"}
	g.wantError(g.do(0, req), actor.Conflict)
	if after := g.record(a); after.Fence != before.Fence {
		t.Errorf("its fence has gone from %d to %d", before.Fence, after.Fence)
	}
}

func TestARefusedRebaseKeepsTheActorsHold(t *testing.T) {
	t.Parallel()
	g := newRebaseRig(t, 1)
	g.setTrial(func(context.Context, node.Rebase) error { return errNoListener })
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/hold")), "1")
	g.wantError(g.do(0, g.rebase(a, "r")), actor.Conflict)
	if rec := g.record(a); rec.Hold.IsZero() || rec.Rollbacks > 0 {
		t.Errorf("it has the hold %v, and %d rollbacks", rec.Hold, rec.Rollbacks)
	}
}

func TestATrialConfirmsNothingThatItHasSynced(t *testing.T) {
	t.Parallel()
	g := newRebaseRig(t, 1)
	shown := g.withTrial(func(ctx context.Context, trial *node.Trial, guest trialGuest) error {
		if err := guest.PassGate(ctx); err != nil {
			return err
		}
		guest.Sync()
		left := make(chan error, 1)
		go func() { left <- guest.PassGate(ctx) }()
		select {
		case err := <-left:
			return actor.Errorf(actor.Conflict, "traffic after a sync was not held: %v", err)
		case <-trial.Held():
			return nil
		}
	})
	g.want(g.do(0, g.rebase(g.create("a"), "r")), "", peer.HeaderRollbacks, "1")
	if !shown.Load() {
		t.Error("the files of a trial that had called out would not be kept")
	}
}

func TestARefusedTrialIsCountedAsFarAsItWent(t *testing.T) {
	t.Parallel()
	g := newRebaseRig(t, 1)
	for id, rollbacks := range map[actor.ID]uint64{"silent": 0, "calls": 1} {
		g.withTrial(func(ctx context.Context, _ *node.Trial, guest trialGuest) error {
			if rollbacks > 0 && guest.PassGate(ctx) != nil {
				return errors.New("the call did not leave")
			}
			return errNoListener
		})
		g.want(g.do(0, call(g.create(id), "1", "/")), "1")
		g.wantError(g.do(0, g.rebase(id, "r")), actor.Conflict)
		if rec := g.record(id); rec.Rollbacks != rollbacks || rec.Usage.CPU != 1000 || len(rec.Lost) > 0 {
			t.Errorf("%s has %d rollbacks, has lost %v, and has used %d ms", id, rec.Rollbacks, rec.Lost, rec.Usage.CPU)
		}
		g.want(g.do(0, call(id, "2", "/")), "1 2")
	}
}

func TestAChangeOfLimitsBindsATrial(t *testing.T) {
	t.Parallel()
	g := newRebaseRig(t, 1)
	a := g.create("a")
	g.withTrial(func(_ context.Context, _ *node.Trial, guest trialGuest) error {
		noHosts := actor.LimitChange{To: actor.Limits{SetsEgress: true}}
		if res := g.do(0, &Request{ID: a, Kind: peer.Limit, Wait: time.Minute, Request: peer.Request{Limits: noHosts}}); res.err != nil {
			return res.err
		}
		if limits := guest.limits.Load(); limits == nil || len(limits.AllowEgress) > 0 {
			return actor.Errorf(actor.Conflict, "the trial has been given the limits %+v", limits)
		}
		return nil
	})
	g.want(g.do(0, g.rebase(a, "r")), "")
}

func TestARebaseThatStallsLetsItsActorGo(t *testing.T) {
	t.Parallel()
	g := newRebaseRig(t, 1)
	stalled := make(chan struct{}, 100)
	g.setTrial(func(ctx context.Context, _ node.Rebase) error {
		stalled <- struct{}{}
		<-ctx.Done()
		return ctx.Err()
	})
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	client, leave := context.WithCancel(t.Context())
	req := g.rebase(a, "r")
	req.Arrived = time.Now()
	go g.routers[0].Do(client, req, func(peer.Event) error { return nil })
	<-stalled
	leave()
	g.want(g.do(0, call(a, "2", "/")), "1 2", peer.HeaderRollbacks, "0")
}

// byPrefix gives each actor the tenant whose name is the first letter of its id.
type byPrefix struct{}

func (byPrefix) Of(id actor.ID) actor.Tenant { return actor.Tenant{Name: string(id[:1])} }
func (byPrefix) WantPermits()                {}

func TestATenantsRebasesHoldUpNoOtherAndNoActorSleepsInTheLine(t *testing.T) {
	t.Parallel()
	g := newRebaseRig(t, 1, func(cfg *node.Config) { cfg.Tenants = byPrefix{} })
	began, release := g.holdTrials()
	defer release()
	all := []<-chan result{g.start(0, g.rebase(g.create("a1"), "r"))}
	<-began
	for _, id := range []actor.ID{"a2", "a3", "b1"} {
		g.want(g.do(0, call(g.create(id), "1", "/hold")), "1")
		all = append(all, g.start(0, g.rebase(id, "r")))
	}
	if id := <-began; id != "b1" {
		t.Fatalf("the second turn went to %s", id)
	}
	if rec := g.record("a2"); !rec.Held() || rec.Head.Epoch > 0 {
		t.Errorf("an actor was put to sleep before its turn: %+v", rec)
	}
	release()
	for _, done := range all {
		g.want(<-done, "", peer.HeaderRollbacks, "1")
	}
}

// Each operation either happens once, or is refused and leaves the actor with all its work.
func TestEachKindOfRebootInEachState(t *testing.T) {
	t.Parallel()
	type outcome int
	const happens, isRefused, happensLater = outcome(0), outcome(1), outcome(2)
	sleep := func(g *rebaseRig) { g.want(g.do(0, pause("a")), "") }
	states := []struct {
		name string
		// enter returns what ends the state.
		enter           func(*rebaseRig) func()
		others, rebases outcome
	}{
		{name: "awake", enter: func(*rebaseRig) func() { return nil }},
		{name: "asleep", enter: func(g *rebaseRig) func() {
			sleep(g)
			return nil
		}},
		{name: "a stream", enter: func(g *rebaseRig) func() {
			g.start(0, call("a", "5", "/stream"))
			g.await(func() bool { return g.record("a").Seq == 5 })
			return nil
		}},
		{name: "a serial request", rebases: isRefused, enter: func(g *rebaseRig) func() {
			g.start(0, call("a", "5", "/block"))
			g.await(func() bool { return g.record("a").Seq == 5 })
			return func() { close(g.proceed) }
		}},
		{name: "a full store", others: happensLater, rebases: isRefused, enter: func(g *rebaseRig) func() {
			g.runtime.Full.Store(true)
			return func() { g.runtime.Full.Store(false) }
		}},
		{name: "memory that cannot be saved", rebases: isRefused, enter: func(g *rebaseRig) func() {
			g.runtime.Refuses.Store(true)
			return func() { g.runtime.Refuses.Store(false) }
		}},
		{name: "a node that is cut off", others: isRefused, rebases: isRefused, enter: func(g *rebaseRig) func() {
			sleep(g)
			g.nodes[0].SetCutOff(node.CutOff{Store: true})
			return func() { g.nodes[0].SetCutOff(node.CutOff{}) }
		}},
		{name: "another rebase", others: isRefused, rebases: isRefused, enter: func(g *rebaseRig) func() {
			began, release := make(chan struct{}), make(chan struct{})
			g.setTrial(func(context.Context, node.Rebase) error {
				close(began)
				<-release
				return errNoListener
			})
			first := g.start(0, g.rebase("a", "first"))
			<-began
			g.try.Store(nil)
			return func() {
				close(release)
				g.wantError(<-first, actor.Conflict)
			}
		}},
	}
	operations := map[string]func(*rebaseRig) *Request{
		"reboot": func(*rebaseRig) *Request { return reboot("a", "r") },
		"rebase": func(g *rebaseRig) *Request { return g.rebase("a", "r") },
		"rewind": func(g *rebaseRig) *Request {
			req := reboot("a", "r")
			req.Reboot.ToFallback = true
			req.Reboot.Rewind = actor.Rewind(g.record("a").Fallbacks[1].Head)
			return req
		},
	}
	for _, state := range states {
		for name, operation := range operations {
			t.Run(fmt.Sprint(name, " with ", state.name), func(t *testing.T) {
				t.Parallel()
				g := newRebaseRig(t, 1)
				g.want(g.do(0, call(g.withAllFallbacks(), "4", "/hold")), "1 2 3 4")
				end := state.enter(g)
				req, want := operation(g), state.others
				if req.Reboot.Rebases() {
					want = state.rebases
				}
				if want == isRefused || want == happensLater || state.name == "a stream" {
					req.Wait = 2 * time.Second
				}
				res := g.do(0, req)
				if want != happens && res.err == nil {
					t.Error("it was answered with success")
				}
				if count := g.record("a").Rollbacks; want != happens && count > 0 {
					t.Errorf("after %v, the actor has %d rollbacks", res.err, count)
				}
				if end != nil {
					end()
				}
				if code := actor.CodeOf(res.err); want == isRefused && code != actor.Unconfirmed {
					g.want(g.do(0, call("a", "6", "/")), "", peer.HeaderRollbacks, "0")
				}
				req = &Request{ID: "a", Kind: peer.Reboot, Wait: time.Minute, Request: req.Request}
				if want != happens || state.name == "a stream" {
					res = g.do(0, req)
				}
				g.want(res, "", peer.HeaderRollbacks, "1")
				g.want(g.do(0, req), "", peer.HeaderRollbacks, "1")
			})
		}
	}
}

func TestANodeThatIsCutOffGivesUpARebootWithNoUnsavedWork(t *testing.T) {
	t.Parallel()
	g := newRebaseRig(t, 1)
	g.want(g.do(0, call(g.create("a"), "1", "/")), "1")
	g.want(g.do(0, pause("a")), "")
	g.runtime.Full.Store(true)
	done := g.start(0, reboot("a", "r"))
	g.await(func() bool { return g.runtime.FailedSaves.Load() > 0 })
	g.nodes[0].SetCutOff(node.CutOff{Store: true})
	g.await(func() bool { return !g.record("a").Held() })
	g.runtime.Full.Store(false)
	g.nodes[0].SetCutOff(node.CutOff{})
	g.want(<-done, "", peer.HeaderRollbacks, "1")
}
