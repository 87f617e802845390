package router

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// A guest may send its header first, and then do the work. The end of a durable answer, and its replay, wait for that work's checkpoint.
func TestTheEndOfADurableAnswerWaitsForItsCheckpoint(t *testing.T) {
	for name, length := range map[string]string{"length": "5", "chunks": ""} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, 1, 1)
			a := g.create("a")
			g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/late" {
					g.guest(self, w, r)
					return
				}
				if length != "" {
					w.Header().Set("Content-Length", length)
				}
				http.NewResponseController(w).Flush()
				<-g.proceed
				self.Append("work")
				io.WriteString(w, "saved")
			}
			durable := func() *Request {
				req := call(a, "1", "/late")
				req.Durable = true
				return req
			}
			first := g.start(0, durable())
			g.await(func() bool { return g.record(a).Head.Epoch == 1 })
			resumeSaves := g.stallSaves()
			close(g.proceed)
			g.wantHeld("the end of the answer", first)
			replay := g.start(0, durable())
			time.Sleep(time.Second) // A request waits so long for an upload, before it gets its turn.
			g.wantHeld("its replay", replay)
			resumeSaves()
			g.want(<-first, "saved")
			g.want(<-replay, "saved", "Torpor-End-Epoch", "")
			g.wantError(g.do(0, call(a, "2", "/crash")), actor.Interrupted)
			g.want(g.do(0, call(a, "3", "/")), "work 3")
		})
	}
}

// deafened is a guest whose template's port refuses while deaf is set.
type deafened struct {
	node.Instance
	deaf *atomic.Bool
}

func (g deafened) Dial(ctx context.Context, port int) (net.Conn, error) {
	if g.deaf.Load() && port == 0 {
		return nil, syscall.ECONNREFUSED
	}
	return g.Instance.Dial(ctx, port)
}

// deafen is a tweak for newRig.
func deafen(deaf *atomic.Bool) func(*node.Config) {
	return func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) { return deafened{g, deaf}, nil }}
	}
}

func TestAGuestThatHungUpIsSavedOnlyOnceItListensAgain(t *testing.T) {
	var cuts atomic.Int64
	var deaf atomic.Bool
	g := newRig(t, 1, 1, countCuts(&cuts), deafen(&deaf))
	g.runtime.Serve = func(*nodetest.Instance, http.ResponseWriter, *http.Request) {
		deaf.Store(true)
		panic(http.ErrAbortHandler)
	}
	defer deaf.Store(false)
	a := g.create("a")
	g.wantError(g.do(0, call(a, "1", "/")), actor.Interrupted)

	hasty := pause(a)
	hasty.Wait = time.Second
	g.wantError(g.do(0, hasty), actor.NotDelivered)
	patient := g.start(0, pause(a))
	g.wantHeld("the pause", patient)
	if n := cuts.Load(); n > 0 {
		t.Errorf("the guest was cut %d times while it did not listen", n)
	}
	deaf.Store(false)
	g.want(<-patient, "", peer.HeaderRollbacks, "0")
}

// The server may have died just before the cut, and the node hears of that only during the upload.
func TestACutIsNotCommittedOnceAStreamInItHasBroken(t *testing.T) {
	t.Parallel()
	var cuts atomic.Int64
	var deaf atomic.Bool
	g := newRig(t, 1, 1, countCuts(&cuts), deafen(&deaf))
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/doomed" {
			http.NewResponseController(w).Flush()
			<-g.proceed
			panic(http.ErrAbortHandler)
		}
	}
	defer deaf.Store(false)
	a := g.create("a")
	resumeSaves := g.stallSaves()
	stream := g.start(0, call(a, "1", "/doomed"))
	req := call(a, "2", "/")
	req.Durable = true
	durable := g.start(0, req)
	g.await(func() bool { return cuts.Load() > 0 })
	deaf.Store(true)
	close(g.proceed)
	<-stream
	resumeSaves()
	g.wantHeld("the durable answer", durable)
	if head := g.record(a).Head; head.Epoch > 0 {
		t.Errorf("checkpoint %d holds a guest that may be dying", head.Epoch)
	}
	deaf.Store(false)
	g.want(<-durable, "", peer.HeaderRollbacks, "0")
}

// The guest lives only as much as the test allows, which is under 5 s, and it keeps hanging up. So its doubt never ends.
// The checkpoint must come all the same, but not before the guest has lived for a second after the cut, and listens.
func TestAGuestThatKeepsHangingUpIsSavedMeanwhile(t *testing.T) {
	for _, listens := range []bool{true, false} {
		t.Run(fmt.Sprint("listens=", listens), func(t *testing.T) {
			t.Parallel()
			var deaf atomic.Bool
			var cuts atomic.Int64
			used := new(atomic.Int64)
			g := newRig(t, 1, 1, countCuts(&cuts), func(cfg *node.Config) {
				cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
					return rationed{starved{checked: checked{deafened{g, &deaf}}}, used}, nil
				}}
			})
			defer used.Store(-1)
			defer deaf.Store(false)
			breakOne := make(chan struct{})
			g.runtime.Serve = func(_ *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/doomed" {
					http.NewResponseController(w).Flush()
					<-breakOne
					panic(http.ErrAbortHandler)
				}
			}
			const streams = 18
			a := g.create("a")
			ended := make(chan result, streams)
			for i := range streams {
				stream := g.start(0, call(a, fmt.Sprint(i), "/doomed"))
				go func() { ended <- <-stream }()
			}
			g.want(g.do(0, call(a, "last", "/")), "")
			defer close(breakOne)
			hangUpAndLive := func(times int) {
				for range times {
					breakOne <- struct{}{}
					time.Sleep(300 * time.Millisecond)
					used.Add(int64(250 * time.Millisecond))
				}
			}
			hangUpAndLive(1)
			<-ended // The doubt has begun.
			req := call(a, "durable", "/")
			req.Durable = true
			durable := g.start(0, req)
			g.await(func() bool { return cuts.Load() > 0 })
			deaf.Store(!listens)
			hangUpAndLive(2)
			g.wantHeld("the durable answer", durable)
			if !listens {
				hangUpAndLive(8)
				g.wantHeld("the durable answer of a guest that does not listen", durable)
				return
			}
			for range streams - 3 {
				if g.record(a).Head.Epoch == 0 {
					hangUpAndLive(1)
				}
			}
			g.await(func() bool { return len(durable) > 0 })
			g.want(<-durable, "", peer.HeaderRollbacks, "0")
		})
	}
}

// rationed is a guest that has work to do, and has had the processor time in used. If that is negative, it runs freely.
type rationed struct {
	starved
	used *atomic.Int64
}

func (g rationed) CPUTime() time.Duration {
	if used := g.used.Load(); used >= 0 {
		return time.Duration(used)
	}
	return time.Since(processorEpoch)
}

func TestAGuestThatHungUpOnAnotherPortIsSavedIfThatPortListens(t *testing.T) {
	t.Parallel()
	var deaf atomic.Bool
	deaf.Store(true)
	g := newRig(t, 1, 1, deafen(&deaf))
	defer deaf.Store(false)
	g.runtime.Serve = func(*nodetest.Instance, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	a := g.create("a")
	req := call(a, "1", "/")
	req.Port = 3000
	g.wantError(g.do(0, req), actor.Interrupted)
	hasty := pause(a)
	hasty.Wait = 10 * time.Second
	g.want(g.do(0, hasty), "", peer.HeaderRollbacks, "0")
}

// checked is a deafened guest whose port can be checked with no connection.
type checked struct{ deafened }

func (g checked) Listening(int) (bool, error) { return !g.deaf.Load(), nil }

// The guest is about to exit. Or it has closed its port on purpose, and must be saved a little later.
func TestAGuestWhoseServerDiedBetweenRequestsIsNotSaved(t *testing.T) {
	for _, fate := range []string{"exits", "lives on"} {
		for _, by := range []string{"pause", "fork"} {
			t.Run(fate+" "+by, func(t *testing.T) {
				t.Parallel()
				var deaf atomic.Bool
				g := newRig(t, 1, 1, func(cfg *node.Config) {
					cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
						return dying{checked{deafened{g, &deaf}}, fate == "exits"}, nil
					}}
				})
				a := g.create("a")
				g.want(g.do(0, call(a, "1", "/hold")), "1")
				deaf.Store(true)
				if by == "pause" { // A pause freezes the guest first. A fork cuts it while it runs.
					g.do(0, pause(a))
				} else {
					g.fork(0, a, "fork")
				}
				if saved := g.record(a).Head.Epoch > 0; saved != (fate == "lives on") {
					t.Errorf("saved is %v", saved)
				}
			})
		}
	}
}

// dying is a guest that, if it exits, does so when the node first tries its closed port.
type dying struct {
	checked
	exits bool
}

func (g dying) Dial(ctx context.Context, port int) (net.Conn, error) {
	if g.exits && g.deaf.Load() {
		g.Close()
	}
	return g.checked.Dial(ctx, port)
}

// gated is a registry whose confirmations wait until open is closed.
type gated struct {
	node.Registry
	waiting chan struct{}
	open    <-chan struct{}
}

func (r gated) Confirm(ctx context.Context, rec actor.Record) error {
	select {
	case r.waiting <- struct{}{}:
	default:
	}
	select {
	case <-r.open:
	case <-ctx.Done():
	}
	return r.Registry.Confirm(ctx, rec)
}

// The client of a request that has run must get its status, however slow the gate is.
func TestAPauseCutsOnlyAResponseWhoseHeaderHasGoneOut(t *testing.T) {
	waiting := make(chan struct{}, 1)
	open := make(chan struct{})
	g := newRig(t, 1, 1, func(cfg *node.Config) { cfg.Registry = gated{cfg.Registry, waiting, open} })
	a := g.create("a")
	stream := g.start(0, call(a, "1", "/stream"))
	<-waiting
	hasty := pause(a)
	hasty.Wait = time.Second
	paused := g.start(0, hasty)
	time.Sleep(hasty.Wait + aWhile)
	close(open)
	g.want(g.do(0, pause(a)), "")
	<-paused
	if res := <-stream; res.Header == nil {
		t.Errorf("the client got no header, but %v", res.err)
	}
}
