package daemon

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// The guest answers long after every grace of the stop has run out, and sets a timer.
func TestAStopLosesNoTimerWhileAnotherNodeServes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ clientLeaves, otherFalters, alone bool }{
		"its client waits":              {},
		"its client has gone":           {clientLeaves: true},
		"the other is away for a while": {otherFalters: true},
		"the whole cluster stops":       {alone: true, clientLeaves: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			must := func(err error) {
				t.Helper()
				storetest.Must(t, err)
			}
			delivered := make(chan struct{})
			proceed, letProceed := context.WithCancel(t.Context())
			defer letProceed()
			rt := &nodetest.Runtime{Serve: func(_ *nodetest.Instance, w http.ResponseWriter, _ *http.Request) {
				close(delivered)
				<-proceed.Done()
				w.Header().Set(peer.HeaderTimer, "later=1h")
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
				Workers:         2,
				Memory:          1 << 30,
				CheckpointEvery: time.Hour,
				Lease:           time.Minute,
				Log:             slog.New(slog.DiscardHandler),
			})
			found(t, d)
			d.drainGrace = time.Millisecond
			d.callGrace = time.Millisecond
			d.requestGrace = -time.Minute
			defer func() {
				d.end()
				_ = d.cleanUp() // Its parts fail in many ways once the node's lifetime is over.
			}()
			must(d.start(t.Context()))
			uid, err := d.registry.Templates().Begin(t.Context(), "box", d.self.Holder)
			must(err)
			must(d.registry.Templates().Commit(t.Context(), actor.Template{Name: "box", UID: uid, Spec: actor.Spec{MaxBusy: time.Hour}}, nil))
			_, _, err = d.registry.Actors().Create(t.Context(), "a", "box")
			must(err)

			client, leave := context.WithCancel(t.Context())
			defer leave()
			req, err := http.NewRequestWithContext(client, http.MethodPost, "http://"+d.listener.Addr().String()+"/v1/actors/a/http/", nil)
			must(err)
			req.Header.Set("Authorization", "Bearer "+etcd.Keys.Token())
			req.Header.Set("Torpor-Wait", "5m")
			status := make(chan int, 1)
			go func() {
				defer close(status)
				if resp, err := http.DefaultClient.Do(req); err == nil {
					status <- resp.StatusCode
					resp.Body.Close()
				}
			}()
			<-delivered
			if c.clientLeaves {
				leave()
			}
			other := actor.Node{Holder: actor.Holder{Node: "other", Boot: 1 << 40}, Addr: "127.0.0.1:1"}
			session, err := etcd.Connect(t).Nodes().Join(t.Context(), other, time.Minute)
			must(err)
			for !d.router.Relieved(d.Name) {
				time.Sleep(10 * time.Millisecond)
			}

			if c.alone {
				session.SetDraining(true)
			}
			if c.otherFalters {
				go func() {
					for !d.draining.Load() {
						time.Sleep(10 * time.Millisecond)
					}
					session.SetDraining(true)
					time.Sleep(time.Second)
					session.SetDraining(false)
				}()
			}
			time.AfterFunc(closeNotice+3*time.Second, letProceed)
			must(d.stop(true))
			if got := <-status; got != http.StatusOK && !c.clientLeaves {
				t.Errorf("the client got the status %d", got)
			}
			rec, err := d.router.Lookup(t.Context(), "a")
			must(err)
			timers, err := d.registry.Timers().List(t.Context(), rec)
			must(err)
			if len(timers) != 1 || rec.Held() || rec.Rollbacks > 0 {
				t.Errorf("the actor has the timers %+v and the record %+v", timers, rec)
			}
		})
	}
}
