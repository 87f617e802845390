package sim

import (
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
)

// The store is only modelled. These constants follow docs/store.md.
const (
	copies = 3
	// hedge is how long a read waits for a silent server before it tries the next.
	hedge = 20 * time.Millisecond
	// detour is how long a put waits for a silent server before it tries the next.
	detour = 300 * time.Millisecond
	// silentFor is how long a node then keeps away from that server.
	silentFor = 2 * time.Second

	// Real reads are smaller, and many are sent together. Larger ones make the simulation faster.
	readSize, packSize = 4 << 20, 4 << 20
	// frameSize is what one fault of a file reads.
	frameSize = 64 << 10
	// faultRuns is how many times a request's serial faults sample the queues.
	faultRuns = 3
)

// transferInTurn makes a transfer when a queue lets it go, and in the parts that the queue asks for.
func (n *node) transferInTurn(q *iopriority.Queue, r *iopriority.Request, transfer func(bytes int64, ended func()), done func()) {
	if n.cfg.naive {
		transfer(r.Bytes, done)
		return
	}
	left := r.Bytes
	started := false
	r.Start = func() {
		started = true
		transfer(r.Bytes, func() {
			q.Done(r, true, n.time())
			left -= r.Bytes
			if left > 0 {
				r.Bytes = left
				n.transferInTurn(q, r, transfer, done)
			} else {
				done()
			}
		})
	}
	q.Add(r, n.time())
	if !started && !n.ticking {
		n.ticking = true
		n.process.after(500*time.Millisecond, func() {
			n.ticking = false
			n.link.Step(n.time())
			n.direct.Step(n.time())
		})
	}
}

// near reports whether the node's machine has a copy of the actor's packs.
func (n *node) near(s *simActor) bool { return slices.Contains(s.machines, n.name) }

// read gets bytes of an actor from the store: from this machine's disk if it can.
func (n *node) read(s *simActor, class iopriority.Class, since time.Time, bytes int64, done func()) {
	n.meter.Fetched += bytes
	s.fetched += bytes
	r := &iopriority.Request{Class: class, Since: since, Bytes: bytes}
	if n.near(s) {
		n.transferInTurn(&n.direct, r, n.readDisk, done)
		return
	}
	r.Divisible = true
	n.transferInTurn(&n.link, r, func(bytes int64, ended func()) {
		n.pick(s.group(), hedge, nil, func(server *machine) {
			n.at(server.disk.carry(n.now, bytes), func() {
				n.move(server, n.machine, bytes, func() { n.process.after(n.latency(s), ended) })
			})
		})
	}, done)
}

func (n *node) readDisk(bytes int64, done func()) {
	n.process.after(n.disk.carry(n.now, bytes)-n.now+n.cfg.Costs.DiskRead, done)
}

// latency is how long a read of no bytes takes.
func (n *node) latency(s *simActor) time.Duration {
	if n.near(s) {
		return n.cfg.Costs.DiskRead
	}
	return n.cfg.Costs.DiskRead + n.cfg.Costs.ServerRead + n.cfg.RoundTrip
}

// pick finds the first of some servers that answers and is not taken. Each that is newly silent costs a wait.
func (n *node) pick(servers []*machine, wait time.Duration, taken func(*machine) bool, use func(*machine)) {
	for _, m := range servers {
		switch {
		case taken != nil && taken(m), n.silent[m] > n.now:
			continue
		case m.serves() && !n.machine.offline:
			use(m)
			return
		}
		n.process.after(wait, func() {
			n.silent[m] = n.now + silentFor
			n.pick(servers, wait, taken, use)
		})
		return
	}
	n.process.after(detour, func() { n.pick(servers, wait, taken, use) })
}

// move carries bytes over both ends' links, which work at the same time.
func (w *world) move(from, to *machine, bytes int64, done func()) {
	if from == to {
		done()
		return
	}
	w.meter.Network += bytes
	sent := from.out.carry(w.now, bytes)
	w.at(sent-seconds(float64(bytes)/from.out.rate), func() { w.at(to.in.carry(w.now, bytes), done) })
}

// prefetch asks for many bytes at once, from the disk cache or else from the store.
func (n *node) prefetch(s *simActor, cached bool, bytes int64) *latch {
	arrived := new(latch)
	if cached {
		n.readDisk(bytes, arrived.close)
		return arrived
	}
	one := countdown(int((bytes+readSize-1)/readSize), arrived.close)
	since := n.time()
	for ; bytes > 0; bytes -= readSize {
		n.read(s, iopriority.Prefetch, since, min(bytes, readSize), one)
	}
	return arrived
}

// fault models count page faults, which read bytes in all. It makes the reads one after another.
// To save events, a run of them meets the queues as one.
func (n *node) fault(t *task, s *simActor, count int, bytes int64) {
	t.sleep(n.latency(s) * time.Duration(max(count-faultRuns, 0)))
	for range faultRuns {
		var done latch
		n.read(s, iopriority.Fault, n.time(), bytes/faultRuns, done.close)
		done.wait(t, forever)
	}
}

// put stores bytes on three servers, a pack at a time.
func (n *node) put(s *simActor, bytes int64) *latch {
	n.meter.Stored += bytes
	synced := new(latch)
	one := countdown(int((bytes+packSize-1)/packSize), synced.close)
	since := n.time()
	for ; bytes > 0; bytes -= packSize {
		r := &iopriority.Request{Class: iopriority.Upload, Since: since, Bytes: min(bytes, packSize)}
		n.transferInTurn(&n.link, r, func(bytes int64, ended func()) { n.putCopies(s, bytes, ended) }, one)
	}
	return synced
}

// putCopies sends one pack to as many servers as the actor's group has, and calls done when all have synced it.
func (n *node) putCopies(s *simActor, bytes int64, done func()) {
	var used []*machine
	one := countdown(len(s.group()), func() { n.do(done) })
	for range s.group() {
		n.pick(s.servers, detour, func(m *machine) bool { return slices.Contains(used, m) }, func(server *machine) {
			used = append(used, server)
			n.move(n.machine, server, bytes, func() {
				n.at(server.disk.carry(n.now, bytes)+n.cfg.Costs.Sync+n.cfg.RoundTrip, one)
			})
		})
	}
}
