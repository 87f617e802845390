package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// The node has an unsaved actor in the middle of a request when it learns that its registry is wrong.
func TestANodeThatFindsItsRegistryWrongSavesAndAnswersNothingMore(t *testing.T) {
	must := func(err error) {
		t.Helper()
		storetest.Must(t, err)
	}
	delivered := make(chan struct{})
	rt := &nodetest.Runtime{Serve: func(_ *nodetest.Instance, _ http.ResponseWriter, r *http.Request) {
		close(delivered)
		<-r.Context().Done()
	}}
	etcd := registrytest.Start(t)
	d := newDaemon(t.Context(), Config{
		Name:            "node",
		Dir:             t.TempDir(),
		Keys:            etcd.Keys,
		Listen:          "127.0.0.1:0",
		PeerListen:      "127.0.0.1:0",
		Registry:        []string{etcd.Addr()},
		Store:           t.TempDir(),
		StandIn:         storing(rt),
		Workers:         1,
		Memory:          1 << 30,
		CheckpointEvery: time.Hour,
		Lease:           time.Minute,
		Log:             slog.New(slog.DiscardHandler),
	})
	found(t, d)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer d.end()
	if err := d.start(ctx); err != nil {
		t.Fatal(errors.Join(err, d.cleanUp()))
	}
	uid, err := d.registry.Templates().Begin(ctx, "box", d.self.Holder)
	must(err)
	must(d.registry.Templates().Commit(ctx, actor.Template{Name: "box", UID: uid, Spec: actor.Spec{MaxBusy: time.Hour}}, nil))
	_, _, err = d.registry.Actors().Create(ctx, "a", "box")
	must(err)

	addr := d.listener.Addr().String()
	req, err := http.NewRequest(http.MethodPost, "http://"+addr+"/v1/actors/a/http/", nil)
	must(err)
	req.Header.Set("Authorization", "Bearer "+etcd.Keys.Token())
	var status atomic.Int64
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if resp, err := http.DefaultClient.Do(req); err == nil {
			status.Store(int64(resp.StatusCode))
			resp.Body.Close()
		}
	}()
	select {
	case <-delivered:
	case <-ended:
		t.Fatalf("the request was not delivered: its status is %d", status.Load())
	}

	superseded := errors.New("another registry has been rebuilt")
	d.registry.Disown(superseded)
	select { // The node's parts end by themselves, before its main goroutine does anything.
	case <-ended:
	case <-time.After(30 * time.Second):
		t.Error("the request is still open")
		cancel()
	}
	if err := errors.Join(d.serveUntilStopped(ctx), d.cleanUp()); !errors.Is(err, superseded) {
		t.Errorf("the node stopped with %v", err)
	}
	if rt.Stored() != 0 || status.Load() != 0 {
		t.Errorf("the node saved %d checkpoints, and answered with the status %d", rt.Stored(), status.Load())
	}
}
