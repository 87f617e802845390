package router

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// newTimerRig has a guest that puts one timer off at each request.
func newTimerRig(t *testing.T, tweaks ...func(*node.Config)) (*rig, actor.ID) {
	t.Parallel()
	g := newRig(t, 1, 2, tweaks...)
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		w.Header().Set(peer.HeaderTimer, "idle=1h")
		g.guest(self, w, r)
	}
	return g, g.create("a")
}

func (g *rig) timers(id actor.ID) []actor.Timer {
	timers, err := g.registry.Timers().List(g.Context(), g.record(id))
	g.check(err)
	return timers
}

func TestATimerIsPutOffThoughTheClientHasGone(t *testing.T) {
	g, id := newTimerRig(t)
	g.want(g.do(0, call(id, "1", "/")), "1")
	g.runtime.Stall.Lock()
	ctx, hangUp := context.WithCancel(t.Context())
	req := call(id, "2", "/stream")
	req.Arrived = time.Now()
	go g.routers[0].Do(ctx, req, func(peer.Event) error { return nil })
	g.await(func() bool { return len(g.timers(id)) == 2 })
	hangUp()
	time.Sleep(200 * time.Millisecond) // for the node to notice
	g.runtime.Stall.Unlock()
	g.await(func() bool { return len(g.timers(id)) == 1 })
	if left := g.timers(id)[0]; left.Seq != 2 {
		t.Errorf("%+v is left", left)
	}
}

func TestATimersCallDoesNotOvertakeTheAnswerThatSetIt(t *testing.T) {
	g, id := newTimerRig(t)
	serve := g.runtime.Serve
	var called atomic.Bool
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(peer.HeaderTimer) != "" {
			called.Store(true)
		}
		serve(self, w, r)
	}
	g.runtime.Stall.Lock()
	setting := g.start(0, call(id, "1", "/"))
	g.await(func() bool { return len(g.timers(id)) == 1 })
	timersCall := call(id, "2", "/")
	timersCall.Header.Set(peer.HeaderTimer, "idle")
	firing := g.start(0, timersCall)
	time.Sleep(time.Second) // This is ample time for a delivery that should not happen.
	early := called.Load()
	g.runtime.Stall.Unlock()
	if early {
		t.Error("the guest was called before the timer's setting had been saved")
	}
	g.want(<-setting, "1")
	g.want(<-firing, "1 2")
}

// slowTimers is a registry that takes its time to add timers.
type slowTimers struct {
	node.Registry
	asked chan struct{}
}

func (s slowTimers) AddGuestTimers(ctx context.Context, rec actor.Record, changes ...actor.TimerChange) error {
	close(s.asked)
	if err := wait.Sleep(ctx, 500*time.Millisecond); err != nil {
		return err
	}
	return s.Registry.AddGuestTimers(ctx, rec, changes...)
}

func TestANodeThatStopsSavesNoRequestWithoutItsTimer(t *testing.T) {
	asked := make(chan struct{})
	g, id := newTimerRig(t, func(cfg *node.Config) { cfg.Registry = slowTimers{cfg.Registry, asked} })
	answer := g.start(0, call(id, "1", "/"))
	<-asked
	r := g.routers[0]
	g.check(r.cfg.Reach(r.Nodes()[0]).(meddled).Node.(*node.Node).Close(t.Context(), 0))
	<-answer
	if rec, timers := g.record(id), g.timers(id); rec.Settled != 1 || rec.Rollbacks != 0 || len(timers) != 1 {
		t.Errorf("the actor is saved as %+v, with the timers %v", rec, timers)
	}
}

// silenced is a registry that confirms and records nothing, and adds no timer, while quiet is set.
type silenced struct {
	node.Registry
	quiet *atomic.Bool
}

func (s silenced) await(ctx context.Context) {
	for s.quiet.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

func (s silenced) Confirm(ctx context.Context, rec actor.Record) error {
	s.await(ctx)
	return cmp.Or(ctx.Err(), s.Registry.Confirm(ctx, rec))
}

func (s silenced) AwaitRecorded(ctx context.Context, revision int64) error {
	s.await(ctx)
	return cmp.Or(ctx.Err(), s.Registry.AwaitRecorded(ctx, revision))
}

func (s silenced) AddGuestTimers(ctx context.Context, rec actor.Record, changes ...actor.TimerChange) error {
	s.await(ctx)
	return s.Registry.AddGuestTimers(ctx, rec, changes...)
}

// The client is let go, and the timer is still put off, whether the registry falls silent before the checkpoint or during it.
func TestAnAnswerThatSetsATimerIsUnconfirmedWhileTheRegistryIsSilent(t *testing.T) {
	for _, timersBefore := range []int{1, 2} {
		t.Run(fmt.Sprint(timersBefore), func(t *testing.T) {
			var quiet atomic.Bool
			g, id := newTimerRig(t, func(cfg *node.Config) {
				cfg.Registry = silenced{cfg.Registry, &quiet}
				cfg.RegistryWait = 6 * time.Second
			})
			defer quiet.Store(false)
			g.want(g.do(0, call(id, "1", "/")), "1")
			resumeSaves := g.stallSaves()
			quiet.Store(timersBefore == 1)
			answer := g.start(0, call(id, "2", "/"))
			g.await(func() bool { return len(g.timers(id)) == timersBefore })
			quiet.Store(true)
			g.await(func() bool { return len(answer) > 0 })
			g.wantError(<-answer, actor.Unconfirmed)

			quiet.Store(false)
			resumeSaves()
			g.want(g.do(0, call(id, "2", "/")), "1 2", peer.HeaderRollbacks, "0")
			g.await(func() bool {
				timers := g.timers(id)
				return len(timers) == 1 && timers[0].Seq == 2
			})
		})
	}
}

func TestAnAnswerIsUnconfirmedIfTheRegistryFallsSilentBeforeItsIDIsRecorded(t *testing.T) {
	t.Parallel()
	var quiet atomic.Bool
	g := newRig(t, 1, 1, func(cfg *node.Config) {
		cfg.Registry = silenced{cfg.Registry, &quiet}
		cfg.RegistryWait = 6 * time.Second
	})
	defer quiet.Store(false)
	g.runtime.Serve = func(*nodetest.Instance, http.ResponseWriter, *http.Request) { quiet.Store(true) }
	answer := g.start(0, call(g.create("a"), "1", "/"))
	g.await(func() bool { return len(answer) > 0 })
	g.wantError(<-answer, actor.Unconfirmed)
}

// stallsAtDrop is a registry whose catalog stalls just before a timer is dropped.
type stallsAtDrop struct {
	node.Registry
	stall func()
}

func (s stallsAtDrop) DropReplacedTimers(ctx context.Context, rec actor.Record, names []string, saved actor.Epoch) error {
	s.stall()
	return s.Registry.DropReplacedTimers(ctx, rec, names, saved)
}

// The old timer goes after the checkpoint, so the catalog can have that and still have the timer.
func TestAnAnswerWaitsUntilTheCatalogLacksTheTimerThatItReplaced(t *testing.T) {
	var catalog atomic.Pointer[registrytest.Catalog]
	resumes := make(chan func(), 1)
	g, id := newTimerRig(t, func(cfg *node.Config) {
		cfg.Registry = stallsAtDrop{cfg.Registry, func() {
			if c := catalog.Load(); c != nil {
				resumes <- c.Stall()
			}
		}}
	})
	started := g.etcd.StartCatalog(t)
	g.want(g.do(0, call(id, "1", "/")), "1")
	catalog.Store(started)
	answer := g.start(0, call(id, "2", "/"))
	resume := <-resumes
	if res := <-answer; actor.CodeOf(res.err) != actor.Unconfirmed {
		t.Errorf("while a rebuild would bring the old timer back, the request got %q, %v", res.body, res.err)
	}
	resume()
	g.want(g.do(0, call(id, "2", "/")), "1 2")
	g.want(g.do(0, pause(id)), "") // the catalog stops before the node does
}

// The guest has all the timers that it may. It moves them, or swaps them for others, in many responses while no save succeeds.
func TestTimersThatWaitForACheckpointAreNotRefused(t *testing.T) {
	const timers, responses = 64, 10
	for _, trouble := range []string{"stall", "fail"} {
		for _, path := range []string{"/move", "/swap"} {
			t.Run(trouble+path, func(t *testing.T) {
				t.Parallel()
				var cuts atomic.Int64
				g := newRig(t, 1, 1, countCuts(&cuts))
				g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, _ *http.Request) {
					n := len(self.Append("request"))
					for i := range timers {
						item := fmt.Sprintf("t%d=1h", i)
						if path == "/swap" {
							item = fmt.Sprintf("t%d-%d=off, t%d-%d=1h", i, n-1, i, n)
						}
						w.Header().Add(peer.HeaderTimer, item)
					}
				}
				a := g.create("a")
				g.want(g.do(0, call(a, "first", path)), "", peer.HeaderTimerError, "")
				saved := g.timers(a)

				mend := func() { g.runtime.Full.Store(false) }
				if trouble == "stall" {
					mend = g.stallSaves()
				} else {
					g.runtime.Full.Store(true)
				}
				defer mend()
				var answers []<-chan result
				for i := range responses {
					before := cuts.Load()
					answers = append(answers, g.start(0, call(a, fmt.Sprint(i), path)))
					g.await(func() bool { return g.record(a).Seq == actor.Seq(i+2) && (trouble == "stall" || cuts.Load() > before) })
				}
				waiting := g.timers(a)
				for _, old := range saved {
					if !slices.ContainsFunc(waiting, func(t actor.Timer) bool { return t.Nonce == old.Nonce }) {
						t.Fatalf("a crash would now lose %+v", old)
					}
				}
				mend()
				for _, answer := range answers {
					g.want(<-answer, "", peer.HeaderTimerError, "")
				}
				left := g.timers(a)
				if len(left) != timers || slices.ContainsFunc(left, func(t actor.Timer) bool { return t.Seq != responses+1 }) {
					t.Errorf("these are left: %+v", left)
				}
			})
		}
	}
}

// crashingTimers is a rig whose guest has all the timers that it may, and answers each request with the timers that it is sent.
type crashingTimers struct {
	*rig
	id    actor.ID
	all   []string
	calls int
	self  atomic.Pointer[nodetest.Instance]
}

func newCrashingTimers(t *testing.T) *crashingTimers {
	g := &crashingTimers{rig: newRig(t, 1, 1)}
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		g.self.Store(self)
		w.Header()[peer.HeaderTimer] = r.Header["Timers"]
	}
	g.id = g.create("a")
	for i := range 64 {
		g.all = append(g.all, fmt.Sprintf("t%d=1h", i))
	}
	g.want(g.do(0, g.set(g.all...)), "", peer.HeaderTimerError, "")
	return g
}

func (g *crashingTimers) set(timers ...string) *Request {
	g.calls++
	req := call(g.id, fmt.Sprint(g.calls), "/")
	req.Header["Timers"] = timers
	req.Durable = true
	return req
}

// setAndCrash has the guest crash once the registry has its timers, and before a checkpoint has.
func (g *crashingTimers) setAndCrash(timers ...string) {
	seq := g.record(g.id).Seq
	g.runtime.Full.Store(true)
	answer := g.start(0, g.set(timers...))
	g.await(func() bool {
		return slices.ContainsFunc(g.timers(g.id), func(t actor.Timer) bool { return t.Seq > seq })
	})
	g.self.Load().Close()
	if res := <-answer; res.err == nil {
		g.Fatal("an answer that was never saved has got out")
	}
	g.await(func() bool { return !g.record(g.id).Held() })
	g.runtime.Full.Store(false)
}

// The crash leaves both the timer that was cancelled and the one that was to take its place, which makes 65.
func TestACrashInASwapOfTimersLetsTheOthersBeMoved(t *testing.T) {
	t.Parallel()
	g := newCrashingTimers(t)
	g.setAndCrash("t0=off", "new=1h")
	g.want(g.do(0, g.set("t1=2h")), "", peer.HeaderTimerError, "")
	g.want(g.do(0, g.set("t0=off", "newer=1h")), "", peer.HeaderTimerError, "")
	g.want(g.do(0, g.set("extra=1h")), "", peer.HeaderTimerError, "an actor has at most 64 timers")
}

func TestTimersThatCrashesLeaveBehindKeepNoneFromBeingSet(t *testing.T) {
	t.Parallel()
	g := newCrashingTimers(t)
	for range 5 {
		g.setAndCrash(g.all...)
		g.want(g.do(0, g.set()), "")
	}
	g.want(g.do(0, g.set("t0=2h")), "", peer.HeaderTimerError, "")
}

// The client of a timer's call is whichever node fired it. The timer has gone once the answer begins, so a job that was cut would be lost.
func TestATimersJobOutlastsTheNodeThatFiredIt(t *testing.T) {
	t.Parallel()
	g := newRig(t, 2, 1)
	hungUp := make(chan struct{})
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/timers/job" {
			g.guest(self, w, r)
			return
		}
		http.NewResponseController(w).Flush()
		select {
		case <-g.proceed:
			self.Append("job")
			fmt.Fprint(w, "done")
		case <-r.Context().Done():
			close(hungUp)
		}
	}
	a := g.create("a")
	g.want(g.do(0, resume(a, "node-0")), "")
	timersCall := func() *Request {
		req := call(a, "1", "/timers/job")
		req.Header.Set(peer.HeaderTimer, "job")
		req.Durable = true
		req.Arrived = time.Now()
		return req
	}
	firing, stopFiring := context.WithCancel(t.Context())
	defer stopFiring()
	_ = g.routers[1].Do(firing, timersCall(), func(peer.Event) error {
		stopFiring()
		return nil
	})
	select {
	case <-hungUp:
		t.Fatal("the job was cut")
	case <-time.After(3 * time.Second): // A client that has gone is given a second.
	}
	close(g.proceed)
	g.want(g.do(0, pause(a)), "")
	g.want(g.do(0, timersCall()), "done")
	g.want(g.do(0, call(a, "2", "/")), "job 2")
}

func TestCallsOfRepeatingTimersDoNotWaitForEachOthersSaves(t *testing.T) {
	g, id := newTimerRig(t)
	var called atomic.Int64
	g.runtime.Serve = func(_ *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		called.Add(1)
		w.Header().Set(peer.HeaderTimer, r.Header.Get(peer.HeaderTimer)+"=1h")
	}
	g.runtime.Stall.Lock()
	letSave := sync.OnceFunc(g.runtime.Stall.Unlock)
	defer letSave()
	var results []<-chan result
	for i := range 8 {
		req := call(id, fmt.Sprint(i), "/")
		req.Header.Set(peer.HeaderTimer, fmt.Sprint("t", i))
		results = append(results, g.start(0, req))
	}
	g.await(func() bool { return called.Load() == int64(len(results)) })
	letSave()
	for _, res := range results {
		g.check((<-res).err)
	}
}
