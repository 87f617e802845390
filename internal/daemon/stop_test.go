package daemon

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// The store stays full for many times as long as a stop waits for anything but a save.
func TestAStopWaitsForAStoreThatIsFull(t *testing.T) {
	must := func(err error) {
		t.Helper()
		storetest.Must(t, err)
	}
	rt := &nodetest.Runtime{Serve: func(*nodetest.Instance, http.ResponseWriter, *http.Request) {}}
	rt.Full.Store(true)
	etcd := registrytest.Start(t)
	log := &waitCounter{enough: make(chan struct{})}
	d := newDaemon(t.Context(), Config{
		Name:            "node",
		Dir:             t.TempDir(),
		Keys:            etcd.Keys,
		Listen:          "127.0.0.1:0",
		PeerListen:      "127.0.0.1:0",
		Registry:        []string{etcd.Addr()},
		Store:           t.TempDir(),
		StandIn:         storing(rt),
		Workers:         2,
		Memory:          1 << 30,
		CheckpointEvery: time.Hour,
		Lease:           time.Minute,
		Log:             slog.New(slog.NewTextHandler(log, nil)),
	})
	found(t, d)
	d.closeGrace = 120 * time.Millisecond
	d.lookEvery = 10 * time.Millisecond
	defer func() {
		d.end()
		_ = d.cleanUp() // Its parts fail in many ways once the node's lifetime is over.
	}()
	ctx, terminate := context.WithCancel(t.Context())
	defer terminate()
	must(d.start(ctx))
	uid, err := d.registry.Templates().Begin(ctx, "box", d.self.Holder)
	must(err)
	must(d.registry.Templates().Commit(ctx, actor.Template{Name: "box", UID: uid, Spec: actor.Spec{MaxBusy: time.Hour}}, nil))
	send := func(method, path string) {
		t.Helper()
		req, err := http.NewRequest(method, "http://"+d.listener.Addr().String()+"/v1/actors/"+path, nil)
		must(err)
		req.Header.Set("Authorization", "Bearer "+etcd.Keys.Token())
		req.Header.Set("Torpor-Wait", "1m")
		resp, err := http.DefaultClient.Do(req)
		must(err)
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		if resp.StatusCode >= 300 {
			must(errors.New(string(body)))
		}
	}
	for _, id := range []actor.ID{"kept", "deleted"} {
		_, _, err = d.registry.Actors().Create(ctx, id, "box")
		must(err)
		send(http.MethodPost, string(id)+"/http/")
	}

	terminate()
	stopped := make(chan error, 1)
	go func() { stopped <- d.serveUntilStopped(ctx) }()
	select {
	case err := <-stopped:
		t.Fatalf("the node stopped with unsaved work: %v", err)
	case <-log.enough:
	}
	send(http.MethodDelete, "deleted") // This is how an operator makes room.
	rt.Full.Store(false)
	if err := <-stopped; err != nil {
		t.Logf("the node stopped with %v", err) // On a slow machine, what follows the saves can outlast so short a grace.
	}
	rec, err := d.router.Lookup(t.Context(), "kept")
	must(err)
	if rec.Held() || rec.Unsaved || rec.Rollbacks > 0 || rec.Head.Epoch == 0 {
		t.Errorf("the actor was not saved: %+v", rec)
	}
}

// waitCounter is a log. It closes enough once a stop has said a hundred times that it waits.
type waitCounter struct {
	mu     sync.Mutex
	count  int
	enough chan struct{}
}

func (w *waitCounter) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if strings.Contains(string(line), "the stop waits") {
		w.count++
		if w.count == 100 {
			close(w.enough)
		}
	}
	return len(line), nil
}

// storing returns a Config.StandIn that has rt put a pack for each save. A node stops if its store lacks a pack that it has committed.
func storing(rt *nodetest.Runtime) func(store.Store) node.Runtime {
	return func(st store.Store) node.Runtime {
		rt.Put = st.Put
		return rt
	}
}
