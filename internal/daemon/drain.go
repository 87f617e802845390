package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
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
	"github.com/torpor-dev/torpor/internal/support/stopsignal"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The steps of a stop. It has no limit as a whole, because the node has the only copy of its actors' unsaved work.
// It gives up none of that until Config.GiveUp is closed.
const (
	// Clients are told to close their connections for this long, before the listener takes no new ones.
	closeNotice = time.Second
	// Requests and streams in progress get this long to end, while other nodes can take over.
	drainGrace = 30 * time.Second
	// Outbound calls in progress get this long in a drain too, while other nodes can take over. The models' SDKs wait as long for an answer.
	callGrace = 10 * time.Minute
	// Streams and calls that are still open then get this much longer.
	requestGrace = 5 * time.Second
	// A node that has nothing left to save, or has been told to give up, gets this long for the rest.
	closeGrace = 2 * time.Minute
	// A stop looks at its actors this often.
	lookEvery = 5 * time.Second
)

// drain says whether a node is draining or stopping.
type drain struct {
	// changing serializes the changes of both flags, and guards daemon.session until the node has joined.
	changing           sync.Mutex
	draining, stopping atomic.Bool
	// ownRegistryStopped is set if the registry in this process has stopped, so that nothing can be saved any more.
	ownRegistryStopped atomic.Bool
	// These are the constants of their names, but in tests.
	drainGrace, callGrace, requestGrace, closeGrace, lookEvery time.Duration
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
	wasDraining := d.draining.Swap(!order.Undo)
	if !order.Undo && !wasDraining {
		d.node.AwaitCalls(d.callGrace)
	}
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
	d.changing.Lock()
	d.stopping.Store(true)
	d.setDrainLocked(peer.Drain{Streams: d.drainGrace})
	d.changing.Unlock()
	go d.sayWhatIsAwaited(saving)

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
		d.awaitWhileRelieved(math.MaxInt64, func() bool { return !d.node.Awaited() })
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

// sayWhatIsAwaited keeps saying in the log what the stop waits for, until ctx ends. `torpor up` repeats those lines.
func (d *daemon) sayWhatIsAwaited(ctx context.Context) {
	for wait.Sleep(ctx, d.lookEvery) == nil {
		if held, why := d.node.Held(); held > 0 {
			d.Log.Warn(stopsignal.Waits+": reboot or delete one that is stuck, or send a second signal to give up what cannot be saved",
				"actors", held, "why", why, "api", d.Listen)
		} else {
			d.Log.Info(stopsignal.AllSaved)
		}
	}
}

// awaitSaves returns when ctx ends, when the node has had nothing that it could save for closeGrace,
// or that long after it was told to give up. Its error names the actors that it has given up.
func (d *daemon) awaitSaves(ctx context.Context) (lost error) {
	// After the order to give up, a store that has just come back gets so many looks to take the saves.
	const storeLooks = 3
	looks := int(d.closeGrace / d.lookEvery)
	for idle, impatient := 0, 0; idle < looks && impatient < looks; {
		if d.toldToGiveUp() {
			d.node.StopWaiting()
			lost = errors.Join(lost, d.node.GiveUpUnsaveable(d.lookEvery))
			if impatient >= storeLooks {
				lost = errors.Join(lost, d.node.GiveUpFailing())
			}
			impatient++
		}
		if wait.Sleep(ctx, d.lookEvery) != nil {
			break
		}
		idle++
		if held, _ := d.node.Held(); held > 0 && !d.ownRegistryStopped.Load() {
			idle = 0
		}
	}
	return lost
}

func (d *daemon) toldToGiveUp() bool {
	select {
	case <-d.GiveUp:
		return true
	default:
		return false
	}
}

// awaitWhileRelieved waits until done returns true or the limit has passed. It returns false as soon as no other node serves,
// because when the whole cluster stops there is nowhere for clients and actors to go. It does so too once the node is told to give up.
func (d *daemon) awaitWhileRelieved(limit time.Duration, done func() bool) bool {
	began := time.Now()
	for d.lifetime.Err() == nil && !d.toldToGiveUp() && d.router.Relieved(d.Name) {
		if done() || time.Since(began) > limit {
			return true
		}
		time.Sleep(20 * time.Millisecond)
	}
	return false
}
