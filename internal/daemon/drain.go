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
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The steps of a stop. It has no limit as a whole, because the node has the only copy of its actors' unsaved work.
const (
	// Clients are told to close their connections for this long, before the listener takes no new ones.
	closeNotice = time.Second
	// Requests and streams in progress get this long to end, while other nodes can take over.
	drainGrace = 30 * time.Second
	// Outbound calls in progress get this long, while other nodes can take over. The models' SDKs wait as long for an answer.
	callGrace = 10 * time.Minute
	// Streams and calls that are still open then get this much longer.
	requestGrace = 5 * time.Second
	// A node that has nothing left to save gets this long for the rest.
	closeGrace = 2 * time.Minute
)

// drain says whether a node is draining or stopping.
type drain struct {
	// changing serializes the changes of both flags, and guards daemon.session until the node has joined.
	changing           sync.Mutex
	draining, stopping atomic.Bool
	// ownRegistryStopped is set if the registry in this process has stopped, so that nothing can be saved any more.
	ownRegistryStopped atomic.Bool
	// These are the constants of their names, but in tests.
	drainGrace, callGrace, requestGrace, closeGrace time.Duration
}

// localNode is this node as routers see it. It adds two things to a drain: the registry hears of it, and it lasts through a restart.
type localNode struct {
	*node.Node
	d *daemon
}

func (n localNode) Drain(ctx context.Context, order peer.Drain) error {
	d := n.d
	d.changing.Lock()
	defer d.changing.Unlock()
	if d.session == nil || d.stopping.Load() {
		return actor.Errorf(actor.NotDelivered, "%s is starting or stopping", d.Name)
	}
	if err := d.saveDrained(!order.Undo); err != nil {
		return fmt.Errorf("note it for the next start: %w", err)
	}
	d.Log.Info("told to drain", "undo", order.Undo, "streams", order.Streams)
	d.setDrainLocked(order)
	return nil
}

// setDrainLocked passes an order to the node and to the registry.
//
// Preconditions: d.changing is held.
func (d *daemon) setDrainLocked(order peer.Drain) {
	d.draining.Store(!order.Undo)
	_ = d.node.Drain(d.lifetime, order) // It never fails.
	if d.session != nil {
		if d.stopping.Load() { // This comes first, or the stop could be announced as an operator's drain.
			d.session.SetStopping()
		}
		d.session.SetDraining(!order.Undo)
	}
}

func (d *daemon) drainedFile() string { return filepath.Join(d.Dir, "drained") }

// saveDrained records for the next start whether the node is drained.
// The file is empty, because a full disk may be the reason for the drain.
func (d *daemon) saveDrained(drained bool) (err error) {
	if drained {
		err = os.WriteFile(d.drainedFile(), nil, 0o600)
	} else {
		err = os.Remove(d.drainedFile())
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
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

// restoreDrain drains a node that was drained when it last ran.
// That keeps actors off a machine that is being worked on, however often it restarts.
func (d *daemon) restoreDrain() {
	d.changing.Lock()
	defer d.changing.Unlock()
	if _, err := os.Stat(d.drainedFile()); err == nil {
		d.setDrainLocked(peer.Drain{})
	}
}

// join takes the node's lease.
func (d *daemon) join(ctx context.Context) error {
	self := d.self
	self.Draining = d.draining.Load()
	session, err := d.registry.Nodes().Join(ctx, self, d.Lease)
	d.changing.Lock()
	defer d.changing.Unlock()
	d.session = session
	return err
}

// handOver has an actor go on with its hold on another node. When the whole cluster stops, the hold ends instead.
func (d *daemon) handOver(ctx context.Context, rec actor.Record) error {
	err := d.router.HandOver(ctx, rec)
	if errors.Is(err, router.ErrLastNode) && d.stopping.Load() {
		return d.router.EndHold(ctx, rec)
	}
	return err
}

// comeBack is a method of its own because the node, which calls it, is made before the router.
func (d *daemon) comeBack(ctx context.Context, rec actor.Record, limit time.Time) error {
	return d.router.ComeBack(ctx, rec, limit)
}

// closeWhenDraining asks clients to close their connections while the node drains.
// If the node closed a connection itself, a request might be on its way in it.
func (d *daemon) closeWhenDraining(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if d.draining.Load() {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

// stop saves every actor. If gently is set, it first drains the node and its listener.
// Once the node's lifetime has ended, it only throws the actors away.
func (d *daemon) stop(gently bool) error {
	if d.lifetime.Err() != nil {
		return d.node.Close(d.lifetime, 0)
	}
	d.Log.Info("saving every actor, and stopping")
	saving, giveUp := context.WithCancel(d.lifetime)
	defer giveUp()
	if gently {
		d.followRelief(saving)
	}
	d.changing.Lock()
	d.stopping.Store(true)
	d.setDrainLocked(peer.Drain{Streams: d.drainGrace})
	d.node.AwaitCalls(d.callGrace)
	d.changing.Unlock()

	if gently && d.awaitWhileRelieved(closeNotice, func() bool { return false }) {
		d.listener.CloseGracefully()
		d.server.SetKeepAlivesEnabled(false) // This closes the connections that are still idle.
		began := time.Now()
		d.awaitWhileRelieved(d.callGrace, func() bool {
			load, _ := d.node.Load(d.lifetime)
			if time.Since(began) > d.drainGrace {
				return !d.node.Calling()
			}
			return load.Left == 0 && d.listener.Empty()
		})
		// The timers in a response are lost if its request is cut. So only the template's limit on a request bounds this wait.
		for d.node.Awaited() && d.awaitWhileRelieved(time.Minute, func() bool { return !d.node.Awaited() }) {
			if d.node.Awaited() {
				_, why := d.node.Held()
				d.Log.Warn("the stop waits for guests to begin their responses: reboot or delete an actor that hangs", "one", why)
			}
		}
	}
	lost := make(chan error, 1)
	go func() {
		lost <- d.awaitSaves(saving)
		giveUp()
	}()
	err := d.node.Close(saving, d.requestGrace)
	giveUp()
	return errors.Join(err, <-lost)
}

// followRelief keeps telling the node, until ctx ends, whenever another node serves.
// So a moment in which none does is not taken for a stop of the whole cluster, which would cut slow requests.
func (d *daemon) followRelief(ctx context.Context) {
	look := func() {
		if d.router.Relieved(d.Name) {
			d.node.NoteRelieved()
		}
	}
	look()
	go func() {
		for wait.Sleep(ctx, time.Second) == nil {
			look()
		}
	}()
}

// awaitSaves returns when ctx ends, or when the node has had nothing that it could save for closeGrace.
// Meanwhile it says in the log what the stop waits for. Its error names the actors that it has found to be unsaveable.
func (d *daemon) awaitSaves(ctx context.Context) (lost error) {
	const looks = 12
	// An unsaveable actor gets so many looks, in which a client can still reboot it.
	const unsaveableLooks = 3
	every := d.closeGrace / looks
	for look, idle := 1, 0; idle < looks && wait.Sleep(ctx, every) == nil; look++ {
		if look >= unsaveableLooks {
			lost = errors.Join(lost, d.node.GiveUpUnsaveable((unsaveableLooks-1)*every))
		}
		held, why := d.node.Held()
		if held == 0 || d.ownRegistryStopped.Load() {
			idle++
			continue
		}
		idle = 0
		d.Log.Warn("the stop waits until every actor is saved: SIGKILL would lose their unsaved work", "actors", held, "one", why)
	}
	return lost
}

// awaitWhileRelieved waits until done returns true or the limit has passed. It returns false as soon as no other node serves,
// because when the whole cluster stops there is nowhere for clients and actors to go.
func (d *daemon) awaitWhileRelieved(limit time.Duration, done func() bool) bool {
	deadline := time.Now().Add(limit)
	for d.lifetime.Err() == nil && d.router.Relieved(d.Name) {
		if done() || time.Now().After(deadline) {
			return true
		}
		time.Sleep(20 * time.Millisecond)
	}
	return false
}
