package sim

import (
	"container/list"
	"math"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// slice is how long work runs before it looks again at what shares its cores.
	slice = 50 * time.Millisecond
	// buffered is the longest that a small message waits behind bulk on a link. TCP keeps the rest at its sender.
	buffered = 20 * time.Millisecond
)

// machine holds one node and one store server.
type machine struct {
	name string
	*hardware
	in, out pipe
	cache   cache
	node    *node // node is the latest to have started here, and may be dead.

	offline   bool     // offline is set while the machine is off the network.
	unsent    []func() // unsent has the messages to it or from it that TCP will send again.
	storeDown bool
}

// hardware is a machine's own, unless all of them are on one host.
type hardware struct {
	disk          pipe
	cores, demand float64 // demand is how many cores the work in progress could use.
	slow          bool    // slow is set if the cores work at half speed.
}

// serves reports whether its store server answers.
func (m *machine) serves() bool { return !m.offline && !m.storeDown }

// pipe is a link or a disk. It carries bytes in the order in which they were asked for.
type pipe struct {
	rate   float64 // bytes a second
	freeAt time.Duration
}

// carry returns when so many bytes, asked for now, have passed.
func (p *pipe) carry(now time.Duration, bytes int64) time.Duration {
	p.freeAt = max(p.freeAt, now) + seconds(float64(bytes)/p.rate)
	return p.freeAt
}

func (p *pipe) backlog(now time.Duration) time.Duration { return max(p.freeAt-now, 0) }

// compute does work that takes about d, on so many cores, while it has them to itself.
func (w *world) compute(t *task, m *machine, d time.Duration, cores float64) {
	var done latch
	w.startWork(m, d, cores, done.close)
	done.wait(t, forever)
}

// startWork is compute without the wait. It calls done at the end.
func (w *world) startWork(m *machine, left time.Duration, cores float64, done func()) {
	if m.slow {
		left *= 2
	}
	m.demand += cores
	w.meter.coreSeconds += left.Seconds() * cores
	var next func()
	next = func() {
		if left <= 0 {
			m.demand -= cores
			done()
			return
		}
		d := min(left, slice)
		left -= d
		// A wake is many hand-overs between threads, so it slows down long before the cores are full.
		w.after(scale(d, max(1, cores/m.cores)+(m.demand-cores)/m.cores), next)
	}
	next()
}

// slowdown draws the factor by which something takes longer than usual.
func (w *world) slowdown() float64 { return math.Exp(w.cfg.Costs.Spread * w.rand.NormFloat64()) }

// transit returns how long a small message takes. A nil machine is one that is always reachable, and never busy.
func (w *world) transit(from, to *machine) time.Duration {
	if from == to {
		return 0
	}
	d := w.cfg.RoundTrip / 2
	if from != nil {
		d += min(from.out.backlog(w.now), buffered)
	}
	if to != nil {
		d += min(to.in.backlog(w.now), buffered)
	}
	return d
}

// send delivers a small message, which is held up for as long as either end is cut off.
func (w *world) send(from, to *machine, arrive func()) {
	w.after(w.transit(from, to), func() { w.pass(from, to, arrive) })
}

// pass calls arrive once neither machine is off the network.
func (w *world) pass(from, to *machine, arrive func()) {
	for _, m := range [...]*machine{from, to} {
		if from != to && m != nil && m.offline {
			m.unsent = append(m.unsent, func() { w.pass(from, to, arrive) })
			return
		}
	}
	arrive()
}

// stream is one direction of a connection: its messages keep their order.
type stream struct {
	from, to *node
	queue    []func()
}

// write sends a message on a stream, and calls arrive in the receiving process.
func (w *world) write(s *stream, arrive func()) {
	s.queue = append(s.queue, arrive)
	w.send(s.from.machine, s.to.machine, func() {
		first := s.queue[0]
		s.queue = s.queue[1:]
		s.to.do(first)
	})
}

// cache is a node's disk cache, by whole actors. The least recently used goes first.
type cache struct {
	room    int64 // room is the bytes that are still free.
	byActor map[*simActor]*list.Element
	order   list.List // order has a *cached for each actor, the oldest first.
}

type cached struct {
	*simActor
	root  actor.Root
	bytes int64
}

func (c *cache) has(s *simActor, root actor.Root) bool {
	e := c.byActor[s]
	return e != nil && e.Value.(*cached).root == root
}

// add notes that the cache holds root, and so many bytes more of the actor, up to most in all.
func (c *cache) add(s *simActor, root actor.Root, bytes, most int64) {
	if c.byActor[s] == nil {
		c.byActor[s] = c.order.PushBack(&cached{simActor: s})
	}
	c.order.MoveToBack(c.byActor[s])
	kept := c.byActor[s].Value.(*cached)
	bytes = min(bytes, most-kept.bytes)
	kept.root = root
	kept.bytes += bytes
	c.room -= bytes
	for c.room < 0 {
		old := c.order.Remove(c.order.Front()).(*cached)
		delete(c.byActor, old.simActor)
		c.room += old.bytes
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
