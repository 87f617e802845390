package router

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

func reboot(id actor.ID, key string) *Request {
	return &Request{ID: id, Kind: peer.Reboot, Wait: time.Minute, Request: peer.Request{Reboot: actor.Reboot{Key: actor.RebootKey(key)}}}
}

var errLostMemory = fmt.Errorf("%w: %w", actor.ErrMemoryDamaged, actor.ErrDamaged)

func (g *rig) wantNeedsReboot(res result) {
	g.Helper()
	e, _ := errors.AsType[*actor.Error](res.err)
	if e == nil || e.Code != actor.NotDelivered || !e.NeedsReboot || !strings.Contains(e.Detail, "reboot") {
		g.Fatalf("got %q, %v; want a refusal that names the reboot", res.body, res.err)
	}
}

// badRestore is a runtime that boots guests, and fails to restore any.
type badRestore struct {
	node.Runtime
	fail func(context.Context) error
}

func (rt badRestore) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	if rec.Head.Build != "" {
		return nil, rt.fail(ctx)
	}
	return rt.Runtime.Start(ctx, rec, t, gate)
}

// asleepWithBadRestore returns a rig whose actor "a" has had the request "1", and sleeps in no node's RAM.
func asleepWithBadRestore(t *testing.T, fail func(context.Context) error) *rig {
	g := newRig(t, 2, 1, func(cfg *node.Config) { cfg.Runtime = badRestore{cfg.Runtime, fail} })
	g.want(g.do(0, call(g.create("a"), "1", "/")), "1")
	drop := pause("a")
	drop.Drop = &peer.Drop{Disk: true}
	g.want(g.do(0, drop), "")
	return g
}

func TestMemoryThatCannotBeRestoredIsRefusedEarly(t *testing.T) {
	g := asleepWithBadRestore(t, func(context.Context) error { return fmt.Errorf("%w: no", actor.ErrUnrestorable) })
	g.wantNeedsReboot(g.do(0, call("a", "2", "/")))
	if rec := g.record("a"); rec.Seq != 1 || rec.Rollbacks != 0 {
		t.Errorf("a refused request counts as delivered: %+v", rec)
	}
	g.want(g.do(1, reboot("a", "r")), "", peer.HeaderRollbacks, "1")
	g.want(g.do(0, call("a", "2", "/")), "1 2")
}

func isHeldWithNoReboot(e *actor.Error) bool {
	return e != nil && e.Code == actor.NotDelivered && !e.NeedsReboot && !strings.Contains(e.Detail, "reboot")
}

// The request would wait for an hour, so only an early refusal ends it.
func TestARestoreThatMeetsDamageIsRefusedEarly(t *testing.T) {
	g := asleepWithBadRestore(t, func(context.Context) error { return errLostMemory })
	req := call("a", "2", "/")
	req.Wait = time.Hour
	g.wantNeedsReboot(g.do(0, req))
	g.want(g.do(1, reboot("a", "r")), "", peer.HeaderRollbacks, "1")
	g.want(g.do(0, call("a", "2", "/")), "1 2")
}

func TestARestoreWaitsForAPackThatIsMissing(t *testing.T) {
	g := asleepWithBadRestore(t, func(context.Context) error { return fmt.Errorf("%w: %w", actor.ErrDamaged, store.ErrNotFound) })
	req := call("a", "2", "/")
	req.Wait = 2 * time.Second
	if e, _ := errors.AsType[*actor.Error](g.do(0, req).err); !isHeldWithNoReboot(e) {
		t.Errorf("got %+v, want it held to its deadline", e)
	}
}

// damagedLater is a guest whose restore seems to work. It meets a damaged page before it can be given a request.
type damagedLater struct {
	node.Instance
	dead chan struct{}
}

func (g damagedLater) Done() <-chan struct{} { return g.dead }
func (g damagedLater) Err() error            { return errLostMemory }

func TestDamageIsRefusedEarlyAndOnlyUntilItIsMended(t *testing.T) {
	var damaged atomic.Bool
	dead := make(chan struct{})
	close(dead)
	g := newRig(t, 2, 1, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
			if damaged.Load() {
				return damagedLater{g, dead}, nil
			}
			return g, nil
		}}
	})
	g.want(g.do(0, call(g.create("a"), "1", "/")), "1")
	drop := pause("a")
	drop.Drop = &peer.Drop{Disk: true}
	g.want(g.do(0, drop), "")

	damaged.Store(true)
	for range 4 {
		req := call("a", "2", "/")
		req.Wait = time.Hour
		g.wantNeedsReboot(g.do(0, req))
	}
	damaged.Store(false)
	g.want(g.do(0, call("a", "2", "/")), "1 2", peer.HeaderRollbacks, "0")
}

func TestARebootThatCannotBeSavedNamesTheCause(t *testing.T) {
	g := newRig(t, 1, 1)
	g.want(g.do(0, call(g.create("a"), "1", "/")), "1")
	g.runtime.Full.Store(true)
	defer g.runtime.Full.Store(false)
	for _, code := range []actor.Code{actor.Unconfirmed, actor.NotDelivered} { // the second finds the first in progress
		brief := reboot("a", "r")
		brief.Wait = 2 * time.Second
		res := g.do(0, brief)
		g.wantError(res, code)
		if !strings.Contains(res.err.Error(), "full") {
			t.Errorf("the error does not name the cause: %v", res.err)
		}
	}
}

func TestAnOutageOfTheStoreIsNoReasonToReboot(t *testing.T) {
	g := asleepWithBadRestore(t, func(context.Context) error { return errors.New("the store is away") })
	req := call("a", "2", "/")
	req.Wait = time.Second
	res := g.do(0, req)
	g.wantError(res, actor.NotDelivered)
	if strings.Contains(res.err.Error(), "reboot") || g.record("a").Exits.Count > 0 {
		t.Errorf("the actor's memory got the blame: %v", res.err)
	}
}

func TestARebootEndsARestoreThatHangs(t *testing.T) {
	hanging := make(chan struct{})
	ended := make(chan error, 1)
	g := asleepWithBadRestore(t, func(ctx context.Context) error {
		close(hanging)
		<-ctx.Done()
		ended <- ctx.Err()
		return ctx.Err()
	})
	waiting := g.start(0, call("a", "2", "/"))
	<-hanging
	g.await(func() bool { return g.record("a").Held() })
	g.want(g.do(0, reboot("a", "r")), "", peer.HeaderRollbacks, "1")
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the reboot waited for the restore to end with %v", err)
	}
	g.want(<-waiting, "1 2")
}

// unsavable is a guest whose memory cannot be saved. If hang is set, its cuts wait until it is halted.
type unsavable struct {
	node.Instance
	hang   bool
	cuts   *atomic.Int64
	halted chan struct{}
	once   *sync.Once
}

func (g unsavable) Halt() {
	g.Instance.Halt()
	g.once.Do(func() { close(g.halted) })
}

func (g unsavable) Cut() (node.Cut, error) {
	select {
	case <-g.halted:
		return g.Instance.Cut()
	default:
	}
	g.cuts.Add(1)
	if g.hang {
		<-g.halted
	}
	return nil, errors.New("the sentry refuses")
}

func TestARebootSavesTheFilesOfAGuestThatCannotBeSaved(t *testing.T) {
	for _, hang := range []bool{false, true} {
		var cuts atomic.Int64
		var starts atomic.Int64
		g := newRig(t, 1, 1, func(cfg *node.Config) {
			cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
				if starts.Add(1) > 1 {
					return g, nil
				}
				return unsavable{g, hang, &cuts, make(chan struct{}), new(sync.Once)}, nil
			}}
		})
		g.want(g.do(0, call(g.create("a"), "1", "/")), "1")
		stuck := pause("a")
		stuck.Expects = true
		paused := g.start(0, stuck)
		g.await(func() bool { return cuts.Load() > 0 })
		g.want(g.do(0, reboot("a", "r")), "", peer.HeaderRollbacks, "1")
		g.wantError(<-paused, actor.StateLost) // it must not claim to have saved the memory
		g.want(g.do(0, call("a", "2", "/")), "1 2", peer.HeaderRollbacks, "1")
	}
}

func TestARebootOutlastsAFullStoreAndItsClient(t *testing.T) {
	g := newRig(t, 2, 1)
	g.want(g.do(0, call(g.create("a"), "1", "/")), "1")
	g.runtime.Full.Store(true)
	brief := reboot("a", "r")
	brief.Wait = time.Second
	g.wantError(g.do(0, brief), actor.Unconfirmed)
	g.runtime.Full.Store(false)
	g.want(g.do(1, call("a", "2", "/")), "1 2", peer.HeaderRollbacks, "1")
	g.want(g.do(1, reboot("a", "r")), "", peer.HeaderRollbacks, "1")
}

func TestARebootWhoseAnswerIsLostHappensOnce(t *testing.T) {
	g := newRig(t, 2, 1)
	g.want(g.do(0, call(g.create("a"), "1", "/")), "1")
	meddle := func(ctx context.Context, n peer.Node, a *peer.Attempt, _ func(peer.Event) error) error {
		g.meddle.Store(nil)
		return errors.Join(errors.New("the connection broke"), n.Serve(ctx, a, func(peer.Event) error { return nil }))
	}
	g.meddle.Store(&meddle)
	g.want(g.do(0, reboot("a", "r")), "", peer.HeaderRollbacks, "1")
}

// upgraded is a runtime whose newest build is not the one that saves its guests. Only one node has that one.
type upgraded struct {
	node.Runtime
	name  string
	owner *atomic.Value
}

func (rt upgraded) NewestBuild() string  { return "newer" }
func (rt upgraded) HasBuild(string) bool { return rt.owner.Load() == rt.name }

func TestARequestIsRefusedOnlyIfNoNodeHasTheBuild(t *testing.T) {
	const nodes = 4
	var owner atomic.Value
	g := newRig(t, nodes, 1, func(cfg *node.Config) { cfg.Runtime = upgraded{cfg.Runtime, cfg.Self.Node, &owner} })
	drop := pause(g.create("a"))
	drop.Drop = &peer.Drop{Disk: true}
	g.want(g.do(0, call("a", "first", "/")), "")
	g.want(g.do(0, drop), "")
	for i := range nodes {
		name := fmt.Sprint("node-", i)
		owner.Store(name)
		g.want(g.do(0, call("a", name, "/")), "", peer.HeaderNode, name)
		g.want(g.do(0, drop), "")
	}

	// The node that has the build is away, so it is waited for.
	all := g.routers[0].Nodes()
	g.routers[0].SetNodes(all[:nodes-1])
	brief := call("a", "x", "/")
	brief.Wait = time.Second
	if e, _ := errors.AsType[*actor.Error](g.do(0, brief).err); !isHeldWithNoReboot(e) {
		t.Errorf("with the build's node away: %+v", e)
	}
	g.routers[0].SetNodes(all)

	owner.Store("")
	before := g.record("a")
	g.wantNeedsReboot(g.do(0, call("a", "x", "/")))
	if after := g.record("a"); after.Revision != before.Revision {
		t.Errorf("the refusal changed the record from %+v to %+v", before, after)
	}
}

// awayStore is a runtime that cannot open a checkpoint for a reboot until it is told to.
type awayStore struct {
	node.Runtime
	back chan struct{}
}

func (rt awayStore) StartHalted(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	<-rt.back
	return rt.Runtime.StartHalted(ctx, rec, t)
}

func TestARebootThatWaitsForTheStoreClaimsNoProgress(t *testing.T) {
	back := make(chan struct{})
	defer close(back)
	g := newRig(t, 1, 1, func(cfg *node.Config) { cfg.Runtime = awayStore{cfg.Runtime, back} })
	var reports atomic.Int64
	meddle := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		return n.Serve(ctx, a, func(e peer.Event) error {
			reports.Add(1)
			return emit(e)
		})
	}
	g.meddle.Store(&meddle)
	brief := reboot(g.create("a"), "r")
	brief.Wait = time.Second
	g.wantError(g.do(0, brief), actor.Unconfirmed)
	if n := reports.Load(); n > 1 {
		t.Errorf("the node reported progress %d times, and so kept the client past its wait", n)
	}
}
