package daemon

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// stuckStop is a lone node with one actor, "a".
type stuckStop struct {
	*daemon
	t       *testing.T
	runtime *nodetest.Runtime
	log     *waitCounter
	giveUp  chan struct{}
}

func newStuckStop(t *testing.T, serve func(*nodetest.Instance, http.ResponseWriter, *http.Request)) *stuckStop {
	s := &stuckStop{t: t, runtime: &nodetest.Runtime{Serve: serve}, giveUp: make(chan struct{})}
	s.log = &waitCounter{enough: make(chan struct{})}
	etcd := registrytest.Start(t)
	s.daemon = newDaemon(t.Context(), Config{
		Name:            "node",
		Dir:             t.TempDir(),
		Keys:            etcd.Keys,
		Listen:          "127.0.0.1:0",
		PeerListen:      "127.0.0.1:0",
		Registry:        []string{etcd.Addr()},
		Store:           t.TempDir(),
		StandIn:         storing(s.runtime),
		Workers:         2,
		Memory:          1 << 30,
		CheckpointEvery: time.Hour,
		Lease:           time.Minute,
		Log:             slog.New(slog.NewTextHandler(s.log, nil)),
		GiveUp:          s.giveUp,
	})
	found(t, s.daemon)
	s.lookEvery = 20 * time.Millisecond
	s.requestGrace = -time.Hour
	t.Cleanup(func() {
		s.end()
		_ = s.cleanUp() // Its parts fail in many ways once the node's lifetime is over.
	})
	storetest.Must(t, s.start(t.Context()))
	uid, err := s.registry.Templates().Begin(t.Context(), "box", s.self.Holder)
	storetest.Must(t, err)
	box := actor.Template{Name: "box", UID: uid, Spec: actor.Spec{MaxBusy: time.Hour}}
	storetest.Must(t, s.registry.Templates().Commit(t.Context(), box, nil))
	_, _, err = s.registry.Actors().Create(t.Context(), "a", "box")
	storetest.Must(t, err)
	return s
}

// send returns the status of a call about the actor, or zero.
func (s *stuckStop) send(method, path string) int {
	req, _ := http.NewRequest(method, "http://"+s.listener.Addr().String()+"/v1/actors/a"+path, nil) // The URL is valid.
	req.Header.Set("Authorization", "Bearer "+s.Keys.Token())
	req.Header.Set("Torpor-Wait", "1m")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0
	}
	resp.Body.Close()
	return resp.StatusCode
}

// Each stop looks at its actor a hundred times, with every grace over, before somebody takes a way out.
func TestAStopGivesUpNoWorkByItself(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hangs, full  bool
		method, path string // These are the way out. Without them, it is a second signal.
		rollbacks    uint64
	}{
		"refused saves, and a second signal": {rollbacks: 1},
		"a full store, and a second signal":  {full: true, rollbacks: 1},
		"a hang, and a second signal":        {hangs: true},
		"refused saves, and a reboot":        {method: http.MethodPost, path: "/reboot", rollbacks: 1},
		"a hang, and a reboot":               {hangs: true, method: http.MethodPost, path: "/reboot", rollbacks: 1},
		"a hang, and a deletion":             {hangs: true, method: http.MethodDelete},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			delivered := make(chan struct{})
			s := newStuckStop(t, func(*nodetest.Instance, http.ResponseWriter, *http.Request) {
				close(delivered)
				if c.hangs {
					<-t.Context().Done()
				}
			})
			s.runtime.Full.Store(c.full)
			s.runtime.Refuses.Store(!c.full && !c.hangs)
			go s.send(http.MethodPost, "/http/")
			<-delivered
			stopped := make(chan error, 1)
			go func() { stopped <- s.stop(true) }()
			select {
			case err := <-stopped:
				t.Fatalf("the node stopped by itself: %v", err)
			case <-s.log.enough:
			}
			if held, why := s.node.Held(); held != 1 || !strings.Contains(" "+why, " a ") {
				t.Errorf("the stop says that it waits for %d actors: %s", held, why)
			}

			if c.method == "" {
				close(s.giveUp)
			} else if status := s.send(c.method, c.path); status/100 != 2 {
				t.Fatalf("the way out got the status %d", status)
			}
			err := <-stopped
			if gaveUp := c.method == "" && !c.hangs; gaveUp != (err != nil) {
				t.Fatalf("the stop ended with %v", err)
			}
			if c.method == http.MethodDelete {
				return
			}
			rec, err := s.router.Lookup(t.Context(), "a")
			storetest.Must(t, err)
			if rec.Held() || rec.Rollbacks != c.rollbacks {
				t.Errorf("the actor has the record %+v", rec)
			}
		})
	}
}

func TestADrainGivesAnOutboundCallAsLongAsAStopDoes(t *testing.T) {
	t.Parallel()
	caller := make(chan *nodetest.Instance, 1)
	s := newStuckStop(t, func(self *nodetest.Instance, _ http.ResponseWriter, _ *http.Request) {
		self.SetOutbound(1)
		caller <- self
	})
	s.send(http.MethodPost, "/http/")
	left := func() int {
		load, _ := s.node.Load(t.Context()) // It never fails.
		return load.Left
	}
	storetest.Must(t, localNode{s.node, s.daemon}.Drain(t.Context(), peer.Drain{}))
	time.Sleep(time.Second)
	if left() == 0 || !s.node.Calling() {
		t.Fatal("the actor left in the middle of its call")
	}
	(<-caller).SetOutbound(0)
	for s.node.Calling() {
		time.Sleep(10 * time.Millisecond)
	}
}
