package sim

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

var errCrashed = errors.New("the guest has crashed")

// state is what a checkpoint holds: the newest link of the guest's chain, and its ledger.
type state struct {
	link   string
	ledger *ledgerEntry
}

// ledgerEntry is a request id that has been used. A ledger is a list of them, newest first, and checkpoints share its older part.
type ledgerEntry struct {
	actor.Entry
	answer *checker.Answer
	before *ledgerEntry
}

// guest models a running actor: what its work costs, and a chain of what it has done, which package checker judges.
type guest struct {
	node     *node
	simActor *simActor
	root     actor.Root
	state
	memory

	started  latch   // started is closed once the sandbox has been restored.
	arrived  *latch  // arrived is closed when its working set has been fetched. It is nil once that has been loaded.
	slowdown float64 // slowdown multiplies the times of its wake.
	ramBytes int64   // ramBytes is its bytes of RAM on the top rung.
	unsaved  int64   // unsaved is the bytes that its next checkpoint will store.
	crashed  bool
	goesHome bool // goesHome is as in lifecycle.Facts.
	loading  bool // loading is set from its start until its first request has its pages.

	tool    *task // tool is the task of the request whose tool is computing, or nil.
	stopped bool  // stopped is set while that tool has been preempted.
}

// note adds a request id to the ledger.
func (g *guest) note(e actor.Entry) *ledgerEntry {
	g.ledger = &ledgerEntry{Entry: e, before: g.ledger}
	return g.ledger
}

// lookup returns the ledger's entry for a request id, or nil.
func (g *guest) lookup(key [16]byte) *ledgerEntry {
	e := g.ledger
	for e != nil && e.Key != key {
		e = e.before
	}
	return e
}

// start restores a checkpoint, and sends for its working set meanwhile.
func (n *node) start(s *simActor, root actor.Root) *guest {
	shape, costs := &n.cfg.Actor, &n.cfg.Costs
	g := &guest{node: n, simActor: s, root: root, slowdown: n.slowdown(), ramBytes: shape.Sandbox, loading: !n.cfg.naive}
	g.wokeFrom = schedule.Closed
	if i := slices.IndexFunc(s.saved, func(c saved) bool { return c.root == root }); i >= 0 {
		g.state = s.saved[i].state
	}
	n.spawn(func(t *task) {
		began := n.now
		n.pace.Begin()
		cached := n.cache.has(s, root)
		if !cached {
			n.fetchIndex(t, s)
		}
		g.arrived = n.prefetch(s, cached, shape.WorkingSet)
		n.compute(t, n.machine, scale(costs.Restore, g.slowdown), costs.Cores)
		g.stalled = n.now - began
		n.pace.End(n.now-began, n.time())
		g.started.close()
	})
	return g
}

// fetchIndex reads a checkpoint's manifest, which is always asked of a server.
func (n *node) fetchIndex(t *task, s *simActor) {
	var done latch
	n.pick(s.group(), hedge, nil, func(server *machine) {
		n.world.after(n.cfg.Costs.ServerRead+n.transit(n.machine, server)+n.transit(server, n.machine), done.close)
	})
	done.wait(t, forever)
}

// work does a request, and returns the link that it made.
func (g *guest) work(x *exchange, e *ledgerEntry) string {
	n := g.node
	t := x.task
	op := x.routedRequest.op
	s := g.simActor
	shape, costs := &n.cfg.Actor, &n.cfg.Costs
	link := strconv.Itoa(len(n.history.Links) + 1)
	n.history.Links = append(n.history.Links, checker.Link{Actor: op.Actor, Hash: link, Parent: g.link, Op: op.N, Nonce: link,
		Made: n.now, Key: op.Key, Seq: uint64(e.Seq), Epoch: uint64(e.Epoch)})
	g.link = link

	g.rise(t)
	began := n.now
	if g.arrived != nil {
		n.compute(t, n.machine, scale(costs.Load, g.slowdown), costs.Cores)
	}
	if g.lacks() > 0 || g.arrived != nil {
		n.fault(t, s, shape.Faults, shape.Fresh)
	}
	fromPacks := g.arrived != nil
	if fromPacks {
		g.arrived.wait(t, forever)
		g.arrived = nil
		if !n.cache.has(s, g.root) {
			n.cache.add(s, g.root, shape.WorkingSet, shape.Memory)
		}
		g.grow(shape.WorkingSet)
	}
	g.grow(shape.Fresh)
	g.stalled += n.now - began
	g.readFiles(t, n.now-began, fromPacks)
	if g.loading && x.r.guest == g {
		x.r.endLoading()
		g.runTool(x, 0)
	}
	n.compute(t, n.machine, scale(costs.Warm, n.slowdown()), 1)
	rest := shape.Sandbox + shape.Memory - g.ramBytes
	if x.routedRequest.readAll && rest > 0 {
		g.readAll(x, rest)
	}
	g.unsaved = min(g.unsaved+shape.Stored, shape.Memory)
	n.cache.add(s, g.root, shape.Fresh, shape.Memory)

	n.startWork(n.machine, costs.Upkeep, 1, func() {})
	g.runTool(x, op.Work.Sleep)
	n.lengths.Observe(s.uid, s.rec.Template, costs.Warm+op.Work.Sleep)
	s.dormant = false
	if op.Work.Audit || x.routedRequest.sendsOutbound {
		// Outbound traffic passes the gate too.
		made := n.now
		if !g.crashed && x.confirm(forever) == nil {
			output := checker.Output{Actor: op.Actor, Via: checker.ViaWitness, Link: link, Made: made, Seen: n.now}
			n.history.Outputs = append(n.history.Outputs, output)
		}
	}
	g.crashed = g.crashed || op.Work.Crash
	return link
}

// runTool computes for so long on a worker. The time for which the guest is stopped does not count.
func (g *guest) runTool(x *exchange, left time.Duration) {
	if left <= 0 && !g.stopped {
		return
	}
	g.tool = x.task
	x.r.notify()
	for left > 0 || g.stopped {
		x.task.await(forever, func() bool { return !g.stopped })
		if g.rising {
			g.rise(x.task)
			continue
		}
		began := g.node.now
		x.task.await(began+left, func() bool { return g.stopped })
		left -= g.node.now - began
	}
	g.tool = nil
}

// release lets a tool that has been preempted go on.
func (g *guest) release() {
	g.stopped = false
	if g.tool != nil {
		g.tool.notify()
	}
}

// readAll goes through the rest of memory. The pager fills ahead, a working set's worth at a time.
func (g *guest) readAll(x *exchange, rest int64) {
	n, step := g.node, g.node.cfg.Actor.WorkingSet
	for ; rest > 0; rest -= step {
		bytes := min(rest, step)
		arrived := n.prefetch(g.simActor, false, bytes)
		n.compute(x.task, n.machine, scale(n.cfg.Costs.Load, g.slowdown*float64(bytes)/float64(step)), n.cfg.Costs.Cores)
		arrived.wait(x.task, forever)
		n.cache.add(g.simActor, g.root, bytes, n.cfg.Actor.Memory)
		g.grow(bytes)
		g.runTool(x, time.Microsecond) // The guest can be stopped here, as when it has outgrown its grant.
	}
}

// grow adds to the guest's RAM, up to its whole size.
func (g *guest) grow(bytes int64) {
	shape := &g.node.cfg.Actor
	g.ramBytes = min(g.ramBytes+bytes, shape.Sandbox+shape.Memory)
}

// cut fixes a checkpoint, and calls synced once the store has it.
func (g *guest) cut(t *task, root actor.Root, synced func()) {
	n := g.node
	s := g.simActor
	costs := &g.node.cfg.Costs
	checkpoint := saved{root, g.state}
	bytes := max(g.unsaved, actor.PageSize)
	// A cut takes at least Costs.Cut, however little has changed. It grows once more than two requests' changes are in it.
	size := max(1, float64(bytes)/float64(n.cfg.Actor.Stored)/2)
	g.unsaved = 0
	n.compute(t, n.machine, scale(costs.Cut, size*n.slowdown()), 1)
	n.spawn(func(t *task) {
		n.compute(t, n.machine, scale(costs.Pack, size*n.slowdown()), 1)
		n.put(s, bytes).wait(t, forever)
		s.saved = append(s.saved, checkpoint)
		g.root = root
		n.cache.add(s, root, bytes, n.cfg.Actor.Memory)
		synced()
	})
}
