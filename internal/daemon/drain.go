package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// The steps of a stop. deploy/systemd allows for their sum.
const (
	// Clients are told to close their connections for this long, before the door takes no new ones.
	notice = time.Second
	// Requests and streams in progress get this long to end, while other nodes can take over.
	drainGrace = 30 * time.Second
	// Then they get requestGrace more, and actors get saveGrace to be saved.
	requestGrace, saveGrace = 5 * time.Second, 2 * time.Minute
)

// drain is how far a node is on its way out.
type drain struct {
	changing           sync.Mutex // serializes changes, and guards daemon.session until the node has joined
	draining, stopping atomic.Bool
}

// host is a node whose drain is announced, and lasts through a restart.
type host struct {
	*node.Node
	d *daemon
}

func (h host) Drain(ctx context.Context, order peer.Drain) error {
	d := h.d
	d.changing.Lock()
	defer d.changing.Unlock()
	if d.session == nil || d.stopping.Load() {
		return actor.Errorf(actor.NotDelivered, "%s is starting or stopping", d.Name)
	}
	if err := d.noteDrained(!order.Undo); err != nil {
		return fmt.Errorf("note it for the next start: %w", err)
	}
	d.Log.Info("told to drain", "undo", order.Undo, "streams", order.Streams)
	d.setDrainLocked(order)
	return nil
}

func (d *daemon) setDrainLocked(order peer.Drain) {
	d.draining.Store(!order.Undo)
	_ = d.node.Drain(d.life, order) // never fails
	if d.session != nil {
		d.session.SetDraining(!order.Undo)
	}
}

func (d *daemon) drainedFile() string { return filepath.Join(d.Dir, "drained") }

// noteDrained needs no room on the disk, which may be why the node is drained.
func (d *daemon) noteDrained(drained bool) (err error) {
	if drained {
		err = os.WriteFile(d.drainedFile(), nil, 0o600)
	} else if err = os.Remove(d.drainedFile()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	dir, err := os.Open(d.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// stayDrained keeps actors off a machine that is being worked on, however often it restarts.
func (d *daemon) stayDrained() {
	d.changing.Lock()
	defer d.changing.Unlock()
	if _, err := os.Stat(d.drainedFile()); err == nil {
		d.setDrainLocked(peer.Drain{})
	}
}

func (d *daemon) join(ctx context.Context) error {
	self := d.self
	self.Draining = d.draining.Load()
	session, err := d.registry.Join(ctx, self, d.Lease)
	d.changing.Lock()
	defer d.changing.Unlock()
	d.session = session
	return err
}

func (d *daemon) handOver(ctx context.Context, rec actor.Record, until time.Time) error {
	return d.router.HandOver(ctx, rec, until)
}

// seeOff has clients hang up by themselves. If we closed a connection, a request might be on its way in it.
func (d *daemon) seeOff(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if d.draining.Load() {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

// stop saves every actor. If gently is set, it first drains the node and its door.
func (d *daemon) stop(gently bool) error {
	d.Log.Info("saving every actor, and stopping")
	d.changing.Lock()
	d.stopping.Store(true)
	d.setDrainLocked(peer.Drain{Streams: drainGrace})
	d.changing.Unlock()

	// When the whole cluster stops, there is nowhere for clients and actors to go.
	await := func(limit time.Duration, done func() bool) bool {
		for by := time.Now().Add(limit); d.router.Relieved(d.Name); time.Sleep(20 * time.Millisecond) {
			if done() || time.Now().After(by) {
				return true
			}
		}
		return false
	}
	if gently && await(notice, func() bool { return false }) {
		d.front.CloseGracefully()
		d.server.SetKeepAlivesEnabled(false) // closes those that have stayed idle
		await(drainGrace, func() bool {
			load, _ := d.node.Load(d.life)
			return load.Left == 0 && d.front.Empty()
		})
	}
	saving, cancel := context.WithTimeout(d.life, saveGrace)
	defer cancel()
	return d.node.Close(saving, requestGrace)
}
