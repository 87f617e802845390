// Package router gets each request to the node that has its actor, in order,
// and by its deadline or not at all.
//
// A router keeps nothing that matters to safety. It reads the actor's record,
// sends an attempt to the holder, or to a node that it would like to be the
// holder, and tries again if that is turned back or lost.
//
// A request goes through these files in order:
//
//	request.go   has the loop: plan, attempt, and retry until the deadline
//	queue.go     holds the request behind this router's earlier requests for the actor
//	reserve.go   keeps its place at the node meanwhile
//	plan.go      chooses a node, from those in nodes.go
//	reading.go   reads the record for that
//	holdings.go  spares a call to a held actor that read
//	attempt.go   calls that node, and decides when to give up on it
//	answer.go    passes the answer to the client
//	retry.go     decides, after a failed attempt, between an error and another attempt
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
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// These values are judgements.
const (
	// askTimeout bounds a call to a node that no promise depends on, such as a hint or a question about its load.
	askTimeout = 500 * time.Millisecond
	// dropTimeout bounds the wait for a node to drop its caches.
	dropTimeout = 2 * time.Second
	// asksAtOnce is how many nodes askEach calls at a time.
	asksAtOnce = 64
)

// Registry is the part of registry.Serving that a router needs.
type Registry interface {
	Get(ctx context.Context, id actor.ID) (rec actor.Record, alive bool, err error)
	Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error)
	Reap(ctx context.Context, rec actor.Record) (actor.Record, error)
	DeleteOnly(ctx context.Context, id actor.ID, uid *actor.UID) (actor.Record, error)
	HasRebooted(ctx context.Context, rec actor.Record, key uint64) (bool, error)
	TemplateOf(ctx context.Context, rec actor.Record) (actor.Template, error)
	AwaitRecorded(ctx context.Context, revision int64) error
	CheckSeries(ctx context.Context, series actor.Series) error
	CatalogMark() int64
	AwaitCatalog(ctx context.Context, revision int64, giveUp bool) error
}

// Config describes a router.
type Config struct {
	Self     actor.Holder
	Registry Registry
	// Reach returns a node, which may be this one.
	Reach func(actor.Node) peer.Node
	// Machines returns the machines that store an actor's packs.
	Machines func(actor.UID) []string
	Forks    Forks
	// Holdings comes from ShareHoldings. If it is nil, the router remembers only what it has seen itself.
	Holdings *Holdings
	// Recovering reports whether this node has lately lost its own lease, or nearly so. The router then gives up on no node.
	Recovering func() bool
	// Lease is how long a node's lease lasts without a renewal.
	Lease   time.Duration
	Metrics *metrics.Metrics
	Log     *slog.Logger
}

// Router routes the requests that arrive at one node. It is safe for concurrent use.
type Router struct {
	cfg   Config
	nodes nodeList
	acks  placement.Acks
	paces placement.Paces
	// readingLasts is the constant of that name, unless a test has raised it.
	readingLasts time.Duration

	// mu guards the fields below, and every actorQueue.
	mu     sync.Mutex
	queues map[actor.ID]*actorQueue
	// forgottenArrival is a time by which all the requests of deleted queues had arrived.
	forgottenArrival time.Time
	// counter is the number of the latest request, for whichever actor.
	counter uint64
	budget  placement.Budget
}

// New returns a router that knows of no nodes until SetNodes.
func New(cfg Config) *Router {
	if cfg.Holdings == nil {
		cfg.Holdings = newHoldings()
	}
	return &Router{
		cfg: cfg,
		nodes: nodeList{
			self:       cfg.Self,
			recovering: cfg.Recovering,
			lease:      cfg.Lease,
			byHolder:   map[actor.Holder]*knownNode{},
			leftAt:     map[string]time.Time{},
		},
		queues:       map[actor.ID]*actorQueue{},
		readingLasts: readingLasts,
	}
}

// SetNodes tells the router which nodes have a lease.
func (r *Router) SetNodes(nodes []actor.Node) { r.nodes.set(nodes) }

// Nodes returns the nodes that have a lease. The caller must not change them.
func (r *Router) Nodes() []actor.Node { return r.nodes.all() }

// Group returns the names of the live nodes on whose machines an actor's packs belong.
func (r *Router) Group(uid actor.UID) []string {
	machines := r.cfg.Machines(uid)
	names := []string{}
	for _, n := range r.nodes.all() {
		if slices.Contains(machines, n.Machine) {
			names = append(names, n.Node)
		}
	}
	return names
}

// unreaped says why the incarnation of a holder that has no lease could not be ended.
type unreaped struct {
	holder actor.Holder
	cause  error
}

func (u unreaped) Error() string {
	return fmt.Sprintf("%s has no lease, but the actor could not be taken from it: %v", u.holder.Node, u.cause)
}

// Lookup returns an actor's record. If its holder is dead, that incarnation is
// first abandoned, so that nobody is told of work that is already lost.
func (r *Router) Lookup(ctx context.Context, id actor.ID) (actor.Record, error) {
	for {
		rec, alive, err := r.cfg.Registry.Get(ctx, id)
		if err != nil || !rec.Held() || alive {
			return rec, err
		}
		if r.nodes.mayReturn(rec.Holder) {
			if err := wait.Sleep(ctx, pollEvery); err != nil {
				return rec, fmt.Errorf("%w: %w", err, unreaped{rec.Holder, errors.New("that node may yet return")})
			}
			continue
		}
		reaped, err := r.cfg.Registry.Reap(ctx, rec)
		if err == nil {
			r.cfg.Log.Warn("gave up on a dead node's actor", "actor", id, "node", rec.Holder.Node, "unsaved", reaped.Rollbacks > rec.Rollbacks)
			r.cfg.Metrics.Rollbacks.Add(float64(reaped.Rollbacks - rec.Rollbacks))
			if reaped.Rollbacks > rec.Rollbacks {
				r.cfg.Metrics.Recent.NoteRollback(actor.Rollback{ID: id, Node: rec.Holder.Node, At: time.Now(), Cause: "its node was lost"})
			}
			return reaped, nil
		}
		if !errors.Is(err, actor.ErrFenced) { // The holder is back, its log cannot be read yet, or ctx has ended.
			if wait.Sleep(ctx, pollEvery) != nil {
				return rec, fmt.Errorf("%w: %w", ctx.Err(), unreaped{rec.Holder, err})
			}
		}
	}
}

// Alive reports whether this router believes that a holder has its lease.
func (r *Router) Alive(h actor.Holder) bool { return r.nodes.live(h) != nil }

// NodeLoad is a node and what its workers are doing.
type NodeLoad struct {
	actor.Node
	// Running, Waiting, Left and Problem are as in peer.Load.
	Running []actor.UID
	Waiting []actor.UID
	Left    int
	Problem string
	// Reachable is false if the node gave no load. Problem then says why, if the reason is known.
	Reachable bool
}

// Loads asks each live node that pick chooses what it is doing.
func (r *Router) Loads(ctx context.Context, pick func(actor.Holder) bool) []NodeLoad {
	nodes := slices.DeleteFunc(slices.Clone(r.nodes.all()), func(n actor.Node) bool { return !pick(n.Holder) })
	loads := make([]NodeLoad, len(nodes))
	r.askEach(ctx, nodes, askTimeout, func(ctx context.Context, i int, n peer.Node) {
		load, err := n.Load(ctx)
		loads[i] = NodeLoad{Node: nodes[i], Running: load.Running, Waiting: load.Waiting, Left: load.Left, Problem: load.Problem}
		loads[i].Reachable = err == nil
		if err == nil {
			loads[i].Draining = load.Draining // The registry may not have heard of it yet.
		} else if isVersionError(err) {
			loads[i].Problem = err.Error()
		}
	})
	return loads
}

// askEach calls ask for each node, a few at a time, and gives each call its own timeout.
// If a thousand nodes were called at once, their TLS handshakes alone would use up the timeout.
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
func (r *Router) Delete(ctx context.Context, id actor.ID) error { return r.DeleteOnly(ctx, id, nil) }

// DeleteOnly is Delete, except that an actor with another uid counts as not found. A nil uid matches any.
func (r *Router) DeleteOnly(ctx context.Context, id actor.ID, uid *actor.UID) error {
	rec, err := r.cfg.Registry.DeleteOnly(ctx, id, uid)
	switch {
	case err == nil:
		r.Forget(ctx, rec)
	case actor.CodeOf(err) != actor.NotFound:
		return err
	}
	// "Not found" may be the answer to a repeat, so it confirms a deletion too.
	return cmp.Or(r.cfg.Registry.AwaitRecorded(ctx, 0), err)
}

// Forget tells the nodes that an actor has been deleted, so that they end it and drop what they cache of it.
// A node that misses this finds out when it next checks its ownership in the registry, or sweeps its cache.
func (r *Router) Forget(ctx context.Context, rec actor.Record) {
	r.cfg.Holdings.known.Remove(rec.ID)
	deleted := peer.Drop{UID: rec.UID, Disk: true, Deleted: true}
	if rec.LastNode != "" {
		r.drop(ctx, deleted, rec.LastNode)
	}
	// Any node may have its packs or its memory, from a hint or from an earlier incarnation.
	// The deletion does not wait for those, since in a large cluster some node is always slow.
	if !rec.Head.Root.IsZero() {
		go r.drop(context.WithoutCancel(ctx), deleted, "")
	}
}

// drop sends d to the named node. With no name it sends d to every node.
func (r *Router) drop(ctx context.Context, d peer.Drop, node string) {
	var nodes []actor.Node
	for _, n := range r.nodes.all() {
		if n.Node == node || node == "" {
			nodes = append(nodes, n)
		}
	}
	r.askEach(ctx, nodes, dropTimeout, func(ctx context.Context, _ int, n peer.Node) {
		_ = n.Drop(ctx, d) // A lost drop is harmless, because caches are checked before use.
	})
}

// dropEverywhere sends a pause's drop to every node. The actor's last node has a sandbox to close, which is slow on
// a busy machine. So that node has until the deadline, or until its lease runs out.
func (r *Router) dropEverywhere(ctx context.Context, d peer.Drop, last string, deadline time.Time) {
	untilDeadline, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	n, _ := r.nodeNamed(last)
	lastNode := r.nodes.live(n.Holder)
	if lastNode != nil {
		go func() {
			defer cancel()
			_ = r.cfg.Reach(n).Drop(untilDeadline, d)
		}()
	}
	r.drop(ctx, d, "")
	if lastNode != nil {
		select {
		case <-untilDeadline.Done():
		case <-lastNode.gone:
		}
	}
}

// nodeNamed returns the live node of that name, or an error for the client.
func (r *Router) nodeNamed(name string) (actor.Node, error) {
	var names []string
	for _, n := range r.nodes.all() {
		if n.Node == name {
			return n, nil
		}
		names = append(names, n.Node)
	}
	return actor.Node{}, actor.Errorf(actor.NotFound, "no live node is called %q: choose one of %.500s", name, fmt.Sprint(names))
}
