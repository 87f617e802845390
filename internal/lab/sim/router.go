package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
	"github.com/torpor-dev/torpor/internal/policy/placement"
)

var errLost = errors.New("the attempt's fate is unknown")

// refusal is an error that the client sees.
func refusal(code actor.Code) error { return &actor.Error{Code: code} }

// actorQueue orders one actor's requests at a router.
type actorQueue struct {
	mailbox.RouterQueue[route]
	users  int
	usedAt time.Duration
}

// route is where an attempt goes.
type route struct {
	rec        actor.Record
	remembered bool
	to         *node
	choice     placement.Choice
	after      uint64 // after is the counter of the request that this one must follow, or zero.
}

// routedRequest is a request at its router. It acts on the same decisions as internal/router's.
type routedRequest struct {
	*call
	router            *node
	task              *task
	arrived, deadline time.Duration
	queue             *actorQueue
	place             mailbox.Place[route]
	search            placement.Search
	uncertain         bool // uncertain is set once an attempt may have been delivered without the router's hearing of it.
	recalled          bool // recalled is set once the directory has been asked.
	tries             int  // Only the naive policy counts tries.
}

// attempt is a connection from a router to a node, for one request.
type attempt struct {
	peer.Attempt
	routedRequest *routedRequest
	out, in       stream
	queued        *queuedRequest // queued is its entry in the node's mailbox.
	canceled      bool           // canceled is set once the node has heard that the router gave up.

	// These are what the router has heard so far.
	pace   time.Duration
	stage  peer.Stage
	answer *checker.Answer
	err    error
}

// route takes a call to its end.
func (n *node) route(c *call) {
	n.spawn(func(task *task) {
		l := n.queues[c.simActor]
		if l == nil || l.users == 0 && n.now-l.usedAt > mailbox.RouterQueueLinger {
			l = new(actorQueue)
			n.queues[c.simActor] = l
		}
		n.counter++
		t := &routedRequest{
			call:     c,
			router:   n,
			task:     task,
			arrived:  n.now,
			deadline: n.now + max(c.op.Wait, placement.MinWait),
			queue:    l,
			place:    mailbox.Place[route]{Counter: n.counter, Notify: task.notify},
		}
		if l.Enter(&t.place) != nil {
			c.reply(nil, actor.Overloaded)
			return
		}
		l.users++
		answer, err := t.run()
		code := actor.CodeOf(err)
		if t.uncertain && (code == actor.NotDelivered || code == actor.Overloaded) {
			code = actor.Unconfirmed
		}
		c.reply(answer, code)
		l.Leave(&t.place)
		l.users--
		l.usedAt = n.now
		n.process.after(mailbox.RouterQueueLinger+1, func() {
			if l.users == 0 && n.now-l.usedAt > mailbox.RouterQueueLinger && n.queues[c.simActor] == l {
				delete(n.queues, c.simActor)
			}
		})
	})
}

// run makes attempts until one gives an answer or the deadline comes.
func (t *routedRequest) run() (*checker.Answer, error) {
	n := t.router
	for n.now < t.deadline {
		rt := t.plan()
		if rt == nil {
			t.pause(placement.PollEvery)
			continue
		}
		if t.op.Kind == checker.Pause && !rt.rec.Held() {
			return checkpointed(rt.rec), nil
		}
		a, err := t.attempt(rt)
		t.queue.SetQueued(&t.place, nil)
		if !rt.rec.Held() {
			n.paces.Heard(a.pace)
		}
		back, _ := err.(*peer.TurnedBack)
		var wait time.Duration
		only := !rt.remembered && (rt.rec.Held() || rt.choice.WorkerWait == 0) // No other node would do.
		switch {
		case err == nil || actor.CodeOf(err) != "":
			return a.answer, err
		case a.stage == peer.Delivered:
			return nil, t.inquire(a)
		case back == nil:
			t.uncertain = t.uncertain || t.op.Kind == checker.Call && err != peer.ErrUnsent
			n.suspects[rt.to.self.Holder] = n.now + placement.SuspectFor
			wait = t.search.Unreachable(only)
		case back.Reason == peer.Stale && rt.remembered && rt.after == 0:
		case back.Reason == peer.Stale:
			wait = t.search.Stale()
		case back.Reason == peer.Swamped:
			var giveUp bool
			if wait, giveUp = t.search.Swamped(len(n.registry.nodes)); giveUp {
				return nil, refusal(actor.Overloaded)
			}
		default:
			wait = t.search.Busy(only)
		}
		t.pause(wait)
	}
	return nil, refusal(actor.NotDelivered)
}

func (t *routedRequest) pause(d time.Duration) { t.task.sleep(min(d, t.deadline-t.router.now)) }

// plan waits for the request's turn, and decides on its next attempt. It returns nil if it cannot.
func (t *routedRequest) plan() *route {
	n, isCall := t.router, t.op.Kind == checker.Call
	var follow *route
	var after uint64
	if !t.task.await(t.deadline, func() (ok bool) {
		follow, after, ok = t.queue.Turn(&t.place, isCall && t.search.MayFollow())
		return ok
	}) {
		return nil
	}
	if follow != nil {
		follow.after = after
		return follow
	}
	rec, remembered := t.remembered()
	if !remembered {
		var ok bool
		if rec, ok = t.lookup(t.deadline); !ok {
			return nil
		}
	}
	rt, nodes := &route{rec: rec, remembered: remembered}, n.trusted()
	if isCall && !n.cfg.naive && !remembered {
		t.search.Pay(&n.budget, n.time(), len(nodes))
	}
	switch {
	case rec.Held():
		holder := n.boots[rec.Holder].self
		rt.choice = placement.Choice{Node: holder, WorkerWait: t.search.Held(holder, len(nodes))}
	case !isCall:
		return rt
	case len(nodes) == 0:
		return nil
	case n.cfg.naive:
		rt.choice = t.chooseNaively(rec, nodes)
	default:
		rt.choice = t.search.Next(rec, nodes, t.simActor.machines)
	}
	rt.to = n.boots[rt.choice.Node.Holder]
	if rt.to.givenUp {
		return nil
	}
	return rt
}

// remembered returns, once for each call, where its actor was last held. The model has only the directories, which never fail.
func (t *routedRequest) remembered() (actor.Record, bool) {
	n := t.router
	if t.op.Kind != checker.Call || t.recalled {
		return actor.Record{}, false
	}
	t.recalled = true
	h, ok := n.holdings[t.simActor]
	t.task.sleep(n.cfg.RoundTrip)
	return h.Record(), ok && !t.uncertain && h.Fence >= t.queue.CachedRecord().Fence && !n.boots[h.Holder].givenUp
}

// trusted returns the nodes that have not lately failed to answer this one, or all if there are none.
func (n *node) trusted() []actor.Node {
	for h, until := range n.suspects {
		if until <= n.now {
			delete(n.suspects, h)
		}
	}
	if len(n.suspects) > 0 {
		suspected := func(m actor.Node) bool { return n.suspects[m.Holder] > 0 }
		if rest := slices.DeleteFunc(slices.Clone(n.registry.nodes), suspected); len(rest) > 0 {
			return rest
		}
	}
	return n.registry.nodes
}

// lookup reads the record, and abandons an incarnation whose holder is dead.
func (t *routedRequest) lookup(deadline time.Duration) (actor.Record, bool) {
	for n := t.router; n.now < deadline; t.task.sleep(min(placement.PollEvery, deadline-n.now)) {
		rec, alive, err := n.get(t.task, deadline, t.simActor)
		if err == nil && rec.Held() && !alive {
			if holder := n.boots[rec.Holder]; !holder.givenUp && holder.machine.node == holder {
				continue // The holder may yet take a new lease.
			}
			rec, err = n.reap(t.task, deadline, t.simActor, rec)
		}
		if err == nil {
			return t.queue.CacheRecord(rec), true
		}
	}
	return actor.Record{}, false
}

// attempt sends the request along a route, and follows it until it has an answer or fails.
func (t *routedRequest) attempt(rt *route) (*attempt, error) {
	n := t.router
	to := rt.to
	a := &attempt{
		routedRequest: t,
		out:           stream{from: n, to: to},
		in:            stream{from: to, to: n},
		Attempt: peer.Attempt{
			Record:     rt.rec,
			Remembered: rt.remembered,
			Router:     n.self.Boot,
			Counter:    t.place.Counter,
			After:      rt.after,
			Age:        n.now - t.arrived,
			Wait:       t.deadline - n.now,
			WorkerWait: rt.choice.WorkerWait,
			IfWarm:     rt.choice.IfWarm,
			PaceLimit:  n.paces.Limit(rt.choice),
		},
	}
	n.meter.attempts++
	if to.dead && !to.machine.offline && !n.machine.offline {
		t.task.sleep(n.cfg.RoundTrip)
		return a, peer.ErrUnsent
	}
	to.attempts = append(to.attempts, a)
	defer func() { to.attempts = slices.DeleteFunc(to.attempts, func(b *attempt) bool { return b == a }) }()
	n.write(&a.out, func() { to.serve(a) })

	sent := n.now
	giveUp := t.deadline + placement.Lateness
	// If another node would do, this one has only a short time to acknowledge the attempt.
	timed := !rt.rec.Held() && a.WorkerWait > 0 && a.After == 0
	if timed {
		giveUp = min(giveUp, sent+n.acks.Timeout())
	}
	for seen := peer.Stage(0); ; {
		heard := t.task.await(giveUp, func() bool { return a.stage > seen || a.answer != nil || a.err != nil || to.givenUp })
		if timed && (!heard || a.stage > 0) {
			n.acks.Took(n.now - sent)
			timed = false
		}
		switch {
		case a.stage > seen && a.stage == peer.Queued:
			seen = a.stage
			giveUp = t.deadline + placement.Lateness
			if t.op.Kind == checker.Call {
				t.queue.SetQueued(&t.place, rt)
			}
		case a.stage > seen:
			seen = a.stage
			giveUp = forever
			t.queue.Leave(&t.place)
			n.budget.Delivered()
			n.holdings[t.simActor] = a.HoldingAt(to.self.Holder)
			t.noteWake(rt)
		case a.answer != nil && a.stage == peer.Delivered && t.queue.RolledBackSince(rt.rec):
			a.answer = nil
			return a, refusal(actor.Interrupted)
		case a.answer != nil || a.err != nil:
			return a, a.err
		case !heard || to.givenUp:
			a.cancel()
			return a, errLost
		}
	}
}

// cancel tells the node that nobody waits. That races with whatever the node is about to do.
func (a *attempt) cancel() {
	to := a.out.to
	to.write(&a.out, func() {
		to.process.after(scale(10*time.Millisecond, to.rand.Float64()), func() {
			a.canceled = true
			if a.queued != nil {
				a.queued.r.withdraw(a.queued)
			}
		})
	})
}

// tell sends the router word of the attempt.
func (a *attempt) tell(stage peer.Stage, answer *checker.Answer, err error) {
	a.in.from.write(&a.in, func() {
		if a.answer == nil && a.err == nil {
			a.stage = max(a.stage, stage)
			a.answer = answer
			a.err = err
			a.routedRequest.task.notify()
		}
	})
}

// noteWake has the node that last ran the actor let go of its frozen copy.
func (t *routedRequest) noteWake(rt *route) {
	n := t.router
	if last := n.byName[rt.rec.LastNode]; last != nil && !rt.rec.Held() && rt.after == 0 && last != rt.to.machine {
		n.send(n.machine, last, func() { last.node.do(func() { last.node.drop(t.simActor) }) })
	}
}

// inquire finds out what became of a delivered request whose node has fallen silent.
func (t *routedRequest) inquire(a *attempt) error {
	n := t.router
	for deadline := n.now + n.cfg.Lease + 2*time.Second; ; t.task.sleep(placement.PollEvery) {
		rec, ok := t.lookup(deadline)
		if ok && rec.Rollbacks > a.Record.Rollbacks {
			return refusal(actor.Interrupted)
		}
		if !ok || rec.Fence > a.Fence() {
			return refusal(actor.Unconfirmed)
		}
	}
}

// checkpointed returns the answer to a pause.
func checkpointed(rec actor.Record) *checker.Answer {
	return &checker.Answer{Checkpoint: uint64(rec.Head.Epoch), Rollbacks: rec.Rollbacks}
}
