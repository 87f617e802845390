package router

import (
	"bytes"
	"context"
	"fmt"
	"net"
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
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// lateReader is a rig whose node is slow to read a response with the header Late. Its guest answers with the timers that it is sent.
type lateReader struct {
	*rig
	id            actor.ID
	arrived, read chan struct{}
	counts        atomic.Bool // counts is set if the connections know of that response.
}

type lateGuest struct {
	node.Instance
	*lateReader
}

func (g lateGuest) Dial(ctx context.Context, port int) (net.Conn, error) {
	conn, err := g.Instance.Dial(ctx, port)
	return &lateConn{Conn: conn, rig: g.lateReader}, err
}

type lateConn struct {
	net.Conn
	rig   *lateReader
	first sync.Once
	at    time.Time
}

func (c *lateConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.first.Do(func() { c.at = time.Now() })
	if bytes.Contains(p[:n], []byte("Late: ")) {
		close(c.rig.arrived)
		<-c.rig.read
	}
	return n, err
}

func (c *lateConn) ArrivedAt(int64) time.Time { return c.at }

func newLateReader(t *testing.T) *lateReader {
	t.Parallel()
	g := &lateReader{arrived: make(chan struct{}), read: make(chan struct{})}
	g.rig = newRig(t, 1, 1, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) { return lateGuest{in, g}, nil }}
	})
	g.runtime.Serve = func(_ *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		w.Header()[peer.HeaderTimer] = r.Header["Timers"]
		w.Header()[peer.HeaderKeepAwake] = r.Header["Hold"]
		w.Header()["Late"] = r.Header["Late"]
	}
	g.id = g.create("a")
	return g
}

// cross has the guest write two responses, of which the node reads the first only once the second has got out.
func (g *lateReader) cross(header, first, second string) {
	letRead := sync.OnceFunc(func() { close(g.read) })
	defer letRead()
	req := concurrent(g.id, "1", "/")
	req.Header.Set(header, first)
	req.Header.Set("Late", "true")
	late := g.start(0, req)
	<-g.arrived
	req = concurrent(g.id, "2", "/")
	req.Header.Set(header, second)
	g.want(g.do(0, req), "")
	letRead()
	g.want(<-late, "", peer.HeaderTimerError, "")
}

func TestTheResponseThatTheGuestWroteLastDecidesATimer(t *testing.T) {
	tooMany := "t=1h"
	for i := range 64 {
		tooMany += fmt.Sprintf(", t%d=1h", i)
	}
	for name, c := range map[string]struct{ first, second, want string }{
		"move":    {"t=1h, u=3h", "t=2h", "t:2 u:1 "},
		"set":     {"t=off", "t=2h", "t:2 "},
		"cancel":  {"t=1h", "t=off", ""},
		"refused": {"t=1h", tooMany, "t:1 "},
	} {
		t.Run(name, func(t *testing.T) {
			g := newLateReader(t)
			g.cross("Timers", c.first, c.second)
			var got string
			for _, timer := range g.timers(g.id) {
				got += fmt.Sprintf("%s:%d ", timer.Name, timer.Seq)
			}
			if got != c.want {
				t.Errorf("the timers and their seqs are %q, want %q", got, c.want)
			}
		})
	}
}

// rivalWrites is a registry that is slow to change a guest's timers, and notes whether two changes were ever in progress at once.
type rivalWrites struct {
	node.Registry
	delay      time.Duration
	inProgress atomic.Int64
	overlapped atomic.Bool
}

func (r *rivalWrites) install(cfg *node.Config) {
	r.Registry = cfg.Registry
	cfg.Registry = r
}

func (r *rivalWrites) begin(ctx context.Context) (end func()) {
	if r.inProgress.Add(1) > 1 {
		r.overlapped.Store(true)
	}
	_ = wait.Sleep(ctx, r.delay) // The write then fails too.
	return func() { r.inProgress.Add(-1) }
}

func (r *rivalWrites) AddGuestTimers(ctx context.Context, rec actor.Record, changes ...actor.TimerChange) error {
	defer r.begin(ctx)()
	return r.Registry.AddGuestTimers(ctx, rec, changes...)
}

func (r *rivalWrites) RetryGuestTimers(ctx context.Context, rec actor.Record, callIDs []string) error {
	defer r.begin(ctx)()
	return r.Registry.RetryGuestTimers(ctx, rec, callIDs)
}

func (r *rivalWrites) DropReplacedTimers(ctx context.Context, rec actor.Record, names []string, saved actor.Epoch) error {
	defer r.begin(ctx)()
	return r.Registry.DropReplacedTimers(ctx, rec, names, saved)
}

// Each response sets a timer of its own, so all but 64 must be refused, each by itself.
func TestResponsesThatComeTogetherDoNotContendForTheTimers(t *testing.T) {
	t.Parallel()
	const polls = 100
	writes := &rivalWrites{delay: 100 * time.Millisecond}
	g := newRig(t, 1, 1, writes.install)
	g.runtime.Serve = func(_ *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		<-g.proceed
		w.Header().Set(peer.HeaderTimer, "t"+r.Header.Get(peer.HeaderKey)+"=1h")
	}
	id := g.create("a")
	var answers []<-chan result
	for i := range polls {
		answers = append(answers, g.start(0, concurrent(id, fmt.Sprint(i), "/")))
	}
	close(g.proceed)
	var accepted, stored []string
	for i, answer := range answers {
		res := <-answer
		g.check(res.err)
		if res.Get(peer.HeaderTimerError) == "" {
			accepted = append(accepted, fmt.Sprint("t", i))
		}
	}
	for _, timer := range g.timers(id) {
		stored = append(stored, timer.Name)
	}
	slices.Sort(accepted)
	slices.Sort(stored)
	if len(stored) != 64 || !slices.Equal(accepted, stored) {
		t.Errorf("the guest has set %v, and has %v", accepted, stored)
	}
	if writes.overlapped.Load() {
		t.Error("two writes of the timers were in progress at once")
	}
}

func TestARebootHasTheTimersWhoseCallsItCutsFireAgain(t *testing.T) {
	t.Parallel()
	writes := &rivalWrites{delay: 500 * time.Millisecond}
	g := newRig(t, 1, 1, writes.install)
	var called atomic.Int64
	g.runtime.Serve = func(_ *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(peer.HeaderTimer) == "" {
			w.Header().Set(peer.HeaderTimer, "a=1h, b=1h, c=1h")
			return
		}
		called.Add(1)
		<-r.Context().Done()
	}
	id := g.create("a")
	g.want(g.do(0, call(id, "1", "/")), "")
	for _, timer := range g.timers(id) {
		req := concurrent(id, timer.CallID(), "/")
		req.Header.Set(peer.HeaderTimer, timer.Name)
		g.start(0, req)
	}
	g.await(func() bool { return called.Load() == 3 })
	g.check(g.do(0, reboot(id, "r")).err)
	again := slices.DeleteFunc(g.timers(id), func(timer actor.Timer) bool { return timer.Undone == 0 })
	if len(again) != 3 {
		t.Errorf("%d of 3 timers have a new call", len(again))
	}
}

// answersInCut is a guest that writes a response during a cut, before it is stopped.
type answersInCut struct {
	lateGuest
	answer func()
}

func (g answersInCut) Cut() (node.Cut, error) {
	g.answer()
	<-g.arrived
	return g.Instance.Cut()
}

// Sent says that the response which the node is slow to read has been sent.
func (c *lateConn) Sent(context.Context) int64 {
	if c.rig.counts.Load() {
		return 1
	}
	return 0
}

func TestACrashLosesNoTimerThatWasSetDuringTheCut(t *testing.T) {
	g := &lateReader{arrived: make(chan struct{}), read: make(chan struct{})}
	g.counts.Store(true)
	cutting, guest := make(chan struct{}), make(chan *nodetest.Instance, 1)
	letRead := sync.OnceFunc(func() { close(g.read) })
	answer := sync.OnceFunc(func() { close(cutting) })
	g.rig = newRig(t, 1, 1, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) { return answersInCut{lateGuest{in, g}, answer}, nil }}
		cfg.Passed = func(step string) {
			switch step {
			case "cut":
				time.AfterFunc(300*time.Millisecond, letRead)
			case "commit":
				(<-guest).Close()
			}
		}
	})
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/open" {
			guest <- self
			<-cutting
			w.Header().Set(peer.HeaderTimer, "report=1h")
			w.Header().Set("Late", "true")
		}
	}
	a := g.create("a")
	open := g.start(0, concurrent(a, "1", "/open"))
	g.await(func() bool { return len(guest) > 0 })
	durable := concurrent(a, "2", "/")
	durable.Durable = true
	g.do(0, durable)
	<-open
	g.await(func() bool { return !g.record(a).Held() })
	rec := g.record(a)
	timers, err := g.registry.Timers().ListLive(t.Context(), rec)
	if err != nil || len(timers) != 1 || rec.Head.Epoch != 1 || len(rec.Lost) == 0 {
		t.Errorf("the actor is at checkpoint %d, has lost %v, and has the timers %v (%v)", rec.Head.Epoch, rec.Lost, timers, err)
	}
}
