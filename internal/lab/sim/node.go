package sim

import (
	"errors"
	"math"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
	"github.com/torpor-dev/torpor/internal/policy/placement"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// node is one run of a node's process: a router, and a host of workers.
type node struct {
	*world
	*machine
	process
	self actor.Node

	// These are the node as the routers see it.
	givenUp  bool          // givenUp is set once it has had no lease for so long that routers stop waiting for it.
	faultAt  time.Duration // faultAt is when its latest fault began.
	attempts []*attempt    // attempts are those to this node that routers wait for.

	// These belong to the node's own router.
	queues   map[*simActor]*actorQueue
	counter  uint64
	budget   placement.Budget
	acks     placement.Acks
	paces    placement.Paces
	suspects map[actor.Holder]time.Duration // suspects says until when each node that failed to answer is avoided.
	calls    []*call                        // calls are the clients' tries in progress.

	// These belong to the host of workers.
	actors    map[actor.UID]*localActor
	table     *schedule.Table[actor.UID]
	predictor interface {
		schedule.Policy[actor.UID]
		Observe(actor.UID, time.Time)
	}
	pace       *placement.Pace
	sizes      schedule.Sizes[actor.UID]
	costs      schedule.Costs[actor.UID]
	lengths    schedule.Lengths[actor.UID]
	strayCosts placement.StrayCosts
	homebound  map[*simActor]bool // homebound has the strays that were released in order to go home.
	replanning bool               // replanning is set while a plan is due because a waiter lacks RAM.
	planned    time.Duration      // planned is when the scheduler last ran.
	planning   bool               // planning is set while its next run has been put off.
	waiting    int                // waiting counts the local actors that want a worker, and have none.

	// These belong to the node's client of the store.
	fetched      map[actor.Root]bool        // fetched has the checkpoints that were fetched without a worker, and not yet woken.
	link, direct iopriority.Queue           // These order the transfers over the network, and the reads of this machine's disk.
	ticking      bool                       // ticking is set while a step of those queues is planned.
	silent       map[*machine]time.Duration // silent says until when each store server that failed to answer is avoided.
}

// boot starts a node on a machine.
func (w *world) boot(m *machine, workers int) {
	holder := actor.Holder{Node: m.name, Boot: w.rand.Uint64()>>1 | 1}
	n := &node{
		world:     w,
		machine:   m,
		process:   process{clock: &w.clock},
		predictor: new(schedule.Predictor[actor.UID]),
		self:      actor.Node{Holder: holder, Machine: m.name, Workers: workers},
		pace:      placement.NewPace(w.cfg.Cores),
		queues:    map[*simActor]*actorQueue{},
		suspects:  map[actor.Holder]time.Duration{},
		actors:    map[actor.UID]*localActor{},
		homebound: map[*simActor]bool{},
		fetched:   map[actor.Root]bool{},
		silent:    map[*machine]time.Duration{},
	}
	if w.cfg.naive {
		n.predictor = lru{}
	}
	n.table = schedule.New(workers, w.cfg.NodeMemory, n.predictor)
	n.table.LimitLowered(w.cfg.NodeCache/2, math.MaxInt)
	if w.cfg.oldProtocol {
		n.table.LimitLowered(0, 0)
	}
	m.node = n
	w.boots[holder] = n
	w.registry.logs[holder] = new(nodeLog)
	n.setLease(true)
	w.after(scale(w.cfg.Lease/6, w.rand.Float64()), func() { n.heartbeat(0) })
}

// plan asks the scheduler. That takes time in proportion to a node's actors, so a long queue is planned less often.
func (n *node) plan() {
	const long = 32                     // From this many waiting actors on, a queue counts as long.
	const each = 100 * time.Microsecond // Each of them then adds this much to the time between two plans.
	switch {
	case n.waiting < long:
		n.planNow()
	case !n.planning:
		n.planning = true
		n.process.after(n.planned+time.Duration(n.waiting)*each-n.now, func() {
			n.planning = false
			n.planNow()
		})
	}
}

func (n *node) planNow() {
	n.planned = n.now
	n.table.SetDelay(n.link.Delay(n.time()))
	for _, uid := range n.table.Plan(n.time()) {
		n.actors[uid].notify()
	}
	if n.table.AwaitsRAM() && !n.replanning {
		n.replanning = true
		n.process.after(200*time.Millisecond, func() {
			n.replanning = false
			n.plan()
		})
	}
}

// queuedRequest is an attempt in a mailbox.
type queuedRequest struct {
	*attempt
	lifecycle.Request
	r    *localActor
	slot mailbox.QueuedRequest[*queuedRequest]
	// homeWait is how long it waits for a worker here, rather than stray.
	homeWait time.Duration
}

func turnBack(slots []*mailbox.QueuedRequest[*queuedRequest], reason peer.Reason) {
	for _, s := range slots {
		s.Value.turnBack(reason)
	}
}

func (a *attempt) turnBack(reason peer.Reason) { a.tell(0, nil, &peer.TurnedBack{Reason: reason}) }

// serve puts an attempt in its actor's mailbox, and keeps its deadline.
func (n *node) serve(a *attempt) {
	s, now := a.routedRequest.simActor, n.time()
	l := &queuedRequest{attempt: a, r: n.actors[s.uid]}
	l.Request = lifecycle.Request{
		Pause:      a.routedRequest.op.Kind == checker.Pause,
		Held:       a.Record.Held(),
		Fence:      a.Fence(),
		WorkerWait: a.WorkerWait,
		Arrived:    now.Add(-a.Age),
		Queued:     now,
		Deadline:   now.Add(a.Wait),
	}
	l.slot = mailbox.QueuedRequest[*queuedRequest]{Router: a.Router, Counter: a.Counter, After: a.After, Arrived: l.Arrived, Value: l}
	if a.Remembered && (l.r == nil || l.r.inc == nil || l.r.inc.Fence != l.Fence) {
		a.turnBack(peer.Stale)
		return
	}
	if a.IfWarm && n.homebound[s] && (l.r == nil || l.r.mailbox.Len() == 0) {
		a.turnBack(peer.Busy)
		return
	}
	if n.minds(s) {
		l.homeWait = n.strayCosts.WorkerWait(s.rec, n.siteOf(s), n.waiting, n.self.Workers, now)
	}
	if l.r == nil {
		computing := 0
		n.table.Each(func(_ actor.UID, s schedule.State, _ bool) {
			if s.Wants && !s.Idle {
				computing++
			}
		})
		n.pace.SetComputing(computing)
	}
	a.pace = n.pace.Time()
	hopeless := n.table.Hopeless
	if s.dormant {
		hopeless = n.table.HopelessIfDormant
	}
	if l.r == nil {
		switch {
		case !l.Held && n.table.Swamped("", l.Arrived, l.Deadline, now) && n.arrivalOf(s, a.Record.Head.Root).cold:
			a.turnBack(peer.Swamped)
			return
		case a.IfWarm && !n.cache.has(s, a.Record.Head.Root):
			a.turnBack(peer.Busy)
			return
		case n.pace.Declines(a.PaceLimit, n.cache.has(s, a.Record.Head.Root), now):
			a.turnBack(peer.Busy)
			return
		case !l.Held && !n.cfg.naive && hopeless("", l.Arrived, l.Deadline, now):
			a.turnBack(peer.Swamped)
			return
		}
		l.r = &localActor{node: n, simActor: s}
		n.actors[s.uid] = l.r
		l.r.task = n.spawn(l.r.run)
	}
	r := l.r
	switch err := r.mailbox.Put(&l.slot); {
	case errors.Is(err, mailbox.ErrFull):
		a.tell(0, nil, refusal(actor.Overloaded))
		return
	case err != nil:
		a.turnBack(peer.Stale)
		return
	}
	a.queued = l
	if r.mailbox.Len() == 1 || l.Deadline.After(r.lastDeadline) {
		r.lastDeadline = l.Deadline
	}
	if !l.Pause {
		n.predictor.Observe(s.uid, now)
	}
	a.tell(peer.Queued, nil, nil)
	r.notify()

	expire := func() {
		if r.mailbox.Expire(&l.slot) {
			a.tell(0, nil, refusal(actor.NotDelivered))
			r.notify()
		}
	}
	n.process.after(a.Wait, func() {
		if r.waking && r.mailbox.Head() == &l.slot {
			n.process.after(lifecycle.WakeGrace, expire)
		} else {
			expire()
		}
	})
}

// drop closes an actor's frozen copy, if this node has one.
func (n *node) drop(s *simActor) {
	delete(n.homebound, s)
	if r := n.actors[s.uid]; r != nil {
		r.dropped = true
		r.notify()
	}
}
