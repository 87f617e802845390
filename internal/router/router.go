// Package router gets each request to the node that has its actor, in order,
// and by its deadline or not at all.
//
// A router keeps nothing that matters to safety. It reads the actor's record,
// sends an attempt to the holder, or to a node that it would like to be the
// holder, and tries again if that is turned back or lost.
//
// It may import policy, telemetry, support/wait and node/peer.
package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/placement"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
	"github.com/torpor-dev/torpor/internal/telemetry/timeline"
)

const (
	pollEvery = placement.PollEvery
	// askTimeout bounds the questions whose answers are only for show.
	askTimeout = 500 * time.Millisecond
	// dropTimeout bounds the wait for a node to drop its caches.
	dropTimeout = 2 * time.Second
	asksAtOnce  = 64
)

// Registry is the part of *registry.Registry that a router needs.
type Registry interface {
	Get(ctx context.Context, id actor.ID) (rec actor.Record, alive bool, err error)
	Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error)
	Delete(ctx context.Context, id actor.ID) (actor.Record, error)
	AwaitRecorded(ctx context.Context, revision int64) error
	CatalogMark() int64
	AwaitCatalog(ctx context.Context, revision int64, giveUp bool) error
}

// Config describes a router.
type Config struct {
	Self     actor.Holder
	Registry Registry
	// Reach returns a node, which may be this one.
	Reach func(actor.Node) peer.Node
	// Machines returns where an actor's packs are stored.
	Machines func(actor.UID) []string
	Forks    Forks
	// Lapsed returns when this node last found its own lease gone.
	Lapsed  func() time.Time
	Lease   time.Duration
	Metrics *metrics.Metrics
	Log     *slog.Logger
}

// Router is safe for concurrent use.
type Router struct {
	cfg     Config
	members members
	acks    placement.Acks

	mu      sync.Mutex
	lanes   map[actor.ID]*lane
	counter uint64
	budget  placement.Budget
}

// New returns a router that knows of no nodes until SetNodes.
func New(cfg Config) *Router {
	return &Router{cfg: cfg, lanes: map[actor.ID]*lane{}, members: members{self: cfg.Self, lapsed: cfg.Lapsed, byHolder: map[actor.Holder]*member{}}}
}

// SetNodes tells the router which nodes have a lease.
func (r *Router) SetNodes(nodes []actor.Node) { r.members.set(nodes) }

// Nodes returns those that have a lease. The caller must not change them.
func (r *Router) Nodes() []actor.Node { return r.members.all() }

// Group returns the names of the live nodes on whose machines an actor's packs belong.
func (r *Router) Group(uid actor.UID) []string {
	machines := r.cfg.Machines(uid)
	names := []string{}
	r.members.mu.Lock()
	nodes := r.members.nodes
	r.members.mu.Unlock()
	for _, n := range nodes {
		if slices.Contains(machines, n.Machine) {
			names = append(names, n.Node)
		}
	}
	return names
}

// Lookup returns an actor's record. If its holder is dead, that incarnation is
// first abandoned, so that nobody is told of work that is already lost.
func (r *Router) Lookup(ctx context.Context, id actor.ID) (actor.Record, error) {
	for {
		rec, alive, err := r.cfg.Registry.Get(ctx, id)
		if err != nil || !rec.Held() || alive {
			return rec, err
		}
		if r.members.mayReturn(rec.Holder) {
			if err := sleep(ctx, pollEvery); err != nil {
				return rec, err
			}
			continue
		}
		reaped, _, err := r.cfg.Registry.Apply(ctx, timeline.Abandoned(rec, ownership.Reap(rec), timeline.NodeLost, "", time.Now()))
		if err == nil {
			r.cfg.Log.Warn("gave up on a dead node's actor", "actor", id, "node", rec.Holder.Node, "unsaved", rec.Unsaved)
			r.cfg.Metrics.Rollbacks.Add(float64(reaped.Rollbacks - rec.Rollbacks))
			return reaped, nil
		}
		if !errors.Is(err, actor.ErrFenced) { // the holder is back, or ctx has ended
			if err := sleep(ctx, pollEvery); err != nil {
				return rec, err
			}
		}
	}
}

func (r *Router) pay(t *trip, nodes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.search.Pay(&r.budget, time.Now(), nodes)
}

func (r *Router) earn() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.budget.Delivered()
}

// Alive reports whether this router believes that a holder has its lease.
func (r *Router) Alive(h actor.Holder) bool { return r.members.live(h) != nil }

// NodeLoad is a node and what its workers are doing.
type NodeLoad struct {
	actor.Node
	Running   []actor.UID
	Left      int    // see peer.Load
	Problem   string // see peer.Load
	Reachable bool
}

// Loads asks the live nodes that pick chooses.
func (r *Router) Loads(ctx context.Context, pick func(actor.Holder) bool) []NodeLoad {
	nodes := slices.DeleteFunc(slices.Clone(r.members.all()), func(n actor.Node) bool { return !pick(n.Holder) })
	loads := make([]NodeLoad, len(nodes))
	r.askEach(ctx, nodes, askTimeout, func(ctx context.Context, i int, n peer.Node) {
		load, err := n.Load(ctx)
		loads[i] = NodeLoad{Node: nodes[i], Running: load.Running, Left: load.Left, Problem: load.Problem, Reachable: err == nil}
		if err == nil {
			loads[i].Draining = load.Draining // the registry may not have heard yet
		} else if isVersionError(err) {
			loads[i].Problem = err.Error()
		}
	})
	return loads
}

// askEach gives each node its own timeout. Asked all at once, a thousand would use it up on one another's handshakes.
func (r *Router) askEach(ctx context.Context, nodes []actor.Node, timeout time.Duration, ask func(context.Context, int, peer.Node)) {
	var asking errgroup.Group
	asking.SetLimit(asksAtOnce)
	for i, n := range nodes {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			ask(ctx, i, r.cfg.Reach(n))
			return nil
		})
	}
	_ = asking.Wait()
}

// Delete removes an actor, and has its node let go of it. It returns once the deletion would outlive the registry.
func (r *Router) Delete(ctx context.Context, id actor.ID) error {
	rec, err := r.cfg.Registry.Delete(ctx, id)
	switch {
	case err == nil:
		r.Forget(ctx, rec)
	case actor.CodeOf(err) != actor.NotFound:
		return err
	}
	// "Not found" may be the answer to a repeat, so it confirms a deletion too.
	return cmp.Or(r.cfg.Registry.AwaitRecorded(ctx, 0), err)
}

// Forget tells the node that ran a deleted actor. One that does not hear of it
// finds out at its gate.
func (r *Router) Forget(ctx context.Context, rec actor.Record) {
	r.mu.Lock()
	if l := r.lanes[rec.ID]; l != nil {
		l.Doubt()
	}
	r.mu.Unlock()
	r.drop(ctx, peer.Drop{UID: rec.UID, Disk: true, Deleted: true}, rec.LastNode)
}

// drop goes to the named node, or to all if there is no name.
func (r *Router) drop(ctx context.Context, d peer.Drop, node string) {
	var nodes []actor.Node
	for _, n := range r.members.all() {
		if n.Node == node || node == "" && !d.Deleted {
			nodes = append(nodes, n)
		}
	}
	r.askEach(ctx, nodes, dropTimeout, func(ctx context.Context, _ int, n peer.Node) {
		_ = n.Drop(ctx, d) // caches are checked before use
	})
}

// dropEverywhere is for a pause. The actor's last node has a sandbox to close, which is slow on
// a busy machine. So if it needs more time, it has until the deadline, or until its lease runs out.
func (r *Router) dropEverywhere(ctx context.Context, d peer.Drop, last string, deadline time.Time) {
	patient, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	n, _ := r.nodeNamed(last)
	home := r.members.live(n.Holder)
	if home != nil {
		go func() {
			defer cancel()
			_ = r.cfg.Reach(n).Drop(patient, d)
		}()
	}
	r.drop(ctx, d, "")
	if home != nil {
		select {
		case <-patient.Done():
		case <-home.gone:
		}
	}
}

func (r *Router) nodeNamed(name string) (actor.Node, error) {
	var names []string
	for _, n := range r.members.all() {
		if n.Node == name {
			return n, nil
		}
		names = append(names, n.Node)
	}
	return actor.Node{}, actor.Errorf(actor.NotFound, "no live node is called %q: choose one of %.500s", name, fmt.Sprint(names))
}

func sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
