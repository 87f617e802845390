package sim

import (
	"slices"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lab/checker"
)

const (
	// retryTimeout is for how long a client repeats a request, with its id. The benchmark's clients do the same.
	retryTimeout = time.Minute
	// defaultWait is the API's default for Torpor-Wait.
	defaultWait = 10 * time.Second
	// A balancer stops sending clients to a router that has been silent for this long.
	healthCheck = time.Second
)

// statuses gives the HTTP status of each code.
var statuses = map[actor.Code]int{"": 200, actor.NotDelivered: 503, actor.Overloaded: 429, actor.Unconfirmed: 504,
	actor.Interrupted: 502, actor.RolledBack: 410}

// request is what a client wants of an actor, through all its retries.
type request struct {
	simActor *simActor
	due      time.Duration
	group    string
	router   *machine // router is nil if any will do.
	// template is its Op, but for what differs in each try.
	template      checker.Op
	readAll       bool              // readAll has the guest read all of its memory.
	sendsOutbound bool              // sendsOutbound has the guest send outbound traffic.
	ended         func(served bool) // ended, if set, is called after the last try.
	foundRunning  func()            // foundRunning, if set, is called if the request needed no wake.

	latency time.Duration // latency leaves out the hold. It is forever if the request was never served.
	from    string        // from is the answer's Torpor-Woke-From.
	far     bool          // far is set if the node that answered has no copy of the actor's packs.
}

// call is one try at a request, through one router.
type call struct {
	*request
	op     *checker.Op
	router *node
	made   time.Duration // made is when the guest made its answer.
}

// ask sends a new request.
func (w *world) ask(r *request) {
	op := &r.template
	op.Actor = checker.Actor{ID: string(r.simActor.id)}
	w.keys++
	if op.Kind == checker.Call && op.Key == "" {
		op.Key = strconv.Itoa(w.keys)
	}
	r.due = w.now
	r.latency = forever
	r.simActor.lastKey = op.Key
	w.open++
	r.simActor.asked = true
	w.try(r)
}

// try sends a request to a router, for the first time or again.
func (w *world) try(r *request) {
	c := &call{request: r, op: new(r.template), router: w.pickRouter(r.router)}
	w.ops = append(w.ops, c.op)
	c.op.N = len(w.ops)
	c.op.Router = c.router.name
	c.op.Sent = w.now
	c.op.Wrote = w.now
	n := c.router
	if n.dead || n.machine.offline {
		w.after(w.cfg.RoundTrip, func() { c.fail(checker.Unreachable) })
		return
	}
	n.calls = append(n.calls, c)
	w.send(nil, n.machine, func() { n.do(func() { n.route(c) }) })
}

// pickRouter models the load balancer. It prefers m, if that is given and looks healthy.
func (w *world) pickRouter(m *machine) *node {
	for tries := 0; m == nil || tries < 10 && m.node.unhealthy(); tries++ {
		m = w.machines[w.rand.IntN(len(w.machines))]
	}
	return m.node
}

// unhealthy reports whether the load balancer has noticed that the node has a fault.
func (n *node) unhealthy() bool {
	return (n.dead || n.stalled || n.machine.offline) && n.now-n.faultAt > healthCheck
}

// reply sends a router's answer to its client.
func (c *call) reply(answer *checker.Answer, code actor.Code) {
	n, op := c.router, c.op
	n.calls = slices.DeleteFunc(n.calls, func(other *call) bool { return other == c })
	n.send(n.machine, nil, func() {
		if answer != nil {
			op.Answer = *answer
		}
		op.Status = statuses[code]
		op.Code = string(code)
		op.Answered = n.now
		op.Ended = n.now
		if op.Link != "" && c.made > 0 {
			output := checker.Output{Actor: op.Actor, Via: checker.ViaAnswer, Link: op.Link, Made: c.made, Seen: n.now}
			n.history.Outputs = append(n.history.Outputs, output)
		}
		switch code {
		case actor.NotDelivered, actor.Overloaded, actor.Unconfirmed:
			c.retry(time.Duration(1+n.rand.IntN(2)) * time.Second) // This is the API's Retry-After.
		case "":
			c.latency = n.now - c.due - op.Work.Sleep
			c.from = op.WokeFrom
			if op.Kind == checker.Call {
				m := &n.meter
				measuring := m.from <= n.now && n.now < m.to && m.stopped == 0
				if measuring && op.WokeFrom != "running" {
					m.woken++
				}
				c.simActor.lastNode = n.byName[op.Node].node
				c.far = !c.simActor.lastNode.near(c.simActor)
			}
			c.end()
		default:
			c.end()
		}
	})
}

// fail ends a try that got no answer.
func (c *call) fail(how checker.Failure) {
	c.op.Failure = how
	c.op.Ended = c.router.now
	c.retry(100 * time.Millisecond)
}

// retry tries the request again after a wait, or ends it if the client gives up.
func (c *call) retry(wait time.Duration) {
	w := c.router.world
	// An overloaded cluster takes longer to drain than to fill, and that shows nothing.
	over := !c.op.Work.Audit && (w.meter.stopped > 0 || w.cfg.Scenario == "thrash" && w.now >= w.meter.to)
	if w.now+wait < c.due+retryTimeout && !over {
		w.after(wait, func() { w.try(c.request) })
	} else {
		c.end()
	}
}

func (c *call) end() {
	c.router.open--
	if c.ended != nil {
		c.ended(c.latency != forever)
	}
}
