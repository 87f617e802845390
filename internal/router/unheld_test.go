package router

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

func durableCall(id actor.ID, key, path string) *Request {
	req := call(id, key, path)
	req.Durable = true
	return req
}

// roomToStayAwake gives a node so much RAM that it puts no idle guest to sleep for that.
func roomToStayAwake(cfg *node.Config) { cfg.Memory = 1 << 30 }

// talking is a guest that has a log.
type talking struct {
	*nodetest.Instance
	log *guestlog.Buffer
}

func (g talking) Output() *guestlog.Buffer { return g.log }

// newIdleGuest returns an actor that is awake, with all its work in a checkpoint.
func newIdleGuest(t *testing.T) (g *rig, a actor.ID, guest talking) {
	g = newRig(t, 1, 1, roomToStayAwake, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) {
			guest = talking{in.(*nodetest.Instance), new(guestlog.Buffer)}
			return guest, nil
		}}
	})
	a = g.create("a")
	g.want(g.do(0, durableCall(a, "1", "/")), "1")
	if g.record(a).Unsaved {
		t.Fatal("a guest that has done nothing since its cut counts as unsaved")
	}
	return g, a, guest
}

func TestWorkWithNoHoldIsMarkedThoughNobodyLooks(t *testing.T) {
	t.Parallel()
	g, a, guest := newIdleGuest(t)
	guest.Append("work")
	g.await(func() bool { return g.record(a).Unsaved })
	g.want(g.do(0, pause(a)), "")
	if rec := g.record(a); rec.Unsaved || rec.Held() {
		t.Errorf("after a pause the record is %+v", rec)
	}
}

func TestWorkWithNoHoldIsMarkedBeforeTheLogShowsIt(t *testing.T) {
	t.Parallel()
	g, a, guest := newIdleGuest(t)
	rec := g.record(a)
	guest.Append("work")
	guest.log.Write([]byte("work"))
	shown, err := g.nodes[0].Output(t.Context(), rec.UID, rec.Fence, guestlog.Position{})
	g.check(err)
	g.check(g.fence(a))
	if rec = g.record(a); len(shown) != 1 || rec.Rollbacks != 1 || len(rec.Lost) != 0 {
		t.Errorf("the log showed %q, and a crash left %d rollbacks and the lost requests %v", guestlog.Text(shown), rec.Rollbacks, rec.Lost)
	}
}

func TestASyncThatTheLogHasShownSurvivesACrash(t *testing.T) {
	t.Parallel()
	g, a, guest := newIdleGuest(t)
	rec := g.record(a)
	guest.Append("commit")
	guest.Sync()
	guest.log.Write([]byte("committed"))
	shown, err := g.nodes[0].Output(t.Context(), rec.UID, rec.Fence, guestlog.Position{})
	g.check(err)
	if len(shown) != 1 {
		t.Fatalf("the log showed %q", guestlog.Text(shown))
	}
	g.check(g.fence(a))
	g.want(g.do(0, call(a, "2", "/")), "1 commit 2")
}

// onePort is a guest that listens only on its template's port.
type onePort struct{ node.Instance }

const closedPort = 7

func (g onePort) Dial(ctx context.Context, port int) (net.Conn, error) {
	if port == closedPort {
		return nil, syscall.ECONNREFUSED
	}
	return g.Instance.Dial(ctx, port)
}

// The guest may have closed that port since its checkpoint, and a crash would open it again.
func TestTheRecordIsMarkedBeforeAPortIsSaidToBeClosed(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1, roomToStayAwake, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) { return onePort{in}, nil }}
	})
	a := g.create("a")
	g.want(g.do(0, durableCall(a, "1", "/")), "1")
	probe := call(a, "2", "/")
	probe.Port = closedPort
	g.wantError(g.do(0, probe), actor.PortClosed)
	g.check(g.fence(a))
	if rec := g.record(a); rec.Rollbacks != 1 || len(rec.Lost) != 0 {
		t.Errorf("a crash left %d rollbacks and the lost requests %v", rec.Rollbacks, rec.Lost)
	}
}

// uncounted is a guest whose sandbox build is too old to count its changes and its syncs.
type uncounted struct{ node.Instance }

func (uncounted) Tally() node.Tally { return node.Tally{Unknown: true} }

func TestAGuestOfAnOldBuildIsTakenToSyncAndToWork(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1, roomToStayAwake, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) { return uncounted{in}, nil }}
	})
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1", peer.HeaderEpoch, "1", peer.HeaderCheckpoint, "1")
	g.await(func() bool { return g.record(a).Unsaved })
	g.want(g.do(0, pause(a)), "")
	if rec := g.record(a); rec.Unsaved || rec.Held() {
		t.Errorf("after a pause the record is %+v", rec)
	}
}

// The first answer is not durable when it begins. Its end waits for the store.
func TestARepeatWaitsForTheSyncInTheMiddleOfTheFirstAnswer(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	synced := make(chan struct{})
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, _ *http.Request) {
		http.NewResponseController(w).Flush()
		<-g.proceed
		self.Sync()
		close(synced)
	}
	a := g.create("a")
	g.runtime.Full.Store(true)
	first := call(a, "1", "/")
	first.Arrived = time.Now()
	ended := make(chan error, 1)
	begun := sync.OnceFunc(func() { close(g.proceed) })
	go func() { ended <- g.routers[0].Do(t.Context(), first, func(peer.Event) error { begun(); return nil }) }()
	<-synced

	repeat := call(a, "1", "/")
	repeat.Wait = time.Second
	// The refusal must come early enough to bear some delay on its way to the router.
	g.meddle.Store(new(func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		g.meddle.Store(nil)
		defer time.Sleep(60 * time.Millisecond)
		return n.Serve(ctx, a, emit)
	}))
	g.wantError(g.do(0, repeat), actor.NotDelivered)
	if len(ended) > 0 {
		t.Fatal("the answer has ended, and nothing can be saved")
	}
	g.runtime.Full.Store(false)
	g.check(<-ended)
	g.want(g.do(0, call(a, "1", "/")), "", peer.HeaderReplayed, "true")
}

// warnings is a log that keeps what it is given.
type warnings struct {
	mu   sync.Mutex
	text strings.Builder
}

func (w *warnings) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.text.Write(p)
}

func (w *warnings) String() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.text.String()
}

func TestAFencingIsLoggedAndADeletionIsNot(t *testing.T) {
	t.Parallel()
	log := new(warnings)
	g := newRig(t, 1, 2, func(cfg *node.Config) { cfg.Log = slog.New(slog.NewTextHandler(log, nil)) })
	deleted, fenced := g.create("deleted"), g.create("fenced")
	g.want(g.do(0, call(deleted, "1", "/hold")), "1")
	g.check(g.nodes[0].Drop(t.Context(), peer.Drop{UID: g.record(deleted).UID, Deleted: true}))
	g.want(g.do(0, call(fenced, "1", "/hold")), "1")
	g.check(g.fence(fenced))
	g.want(g.do(0, call(fenced, "2", "/")), "2")
	if got := log.String(); !strings.Contains(got, `"incarnation ended" actor=fenced`) || strings.Contains(got, "actor=deleted") {
		t.Errorf("the log is:\n%s", got)
	}
}
