package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/placement"
)

// spares is how many servers past an actor's group a put may go to.
const spares = 5

var (
	errAlive   = errors.New("the holder has a lease")
	errNoLease = errors.New("the node has no lease")
	errTimeout = errors.New("no answer in time")
)

// simActor is one actor, as the registry and the store have it.
type simActor struct {
	id       actor.ID
	uid      actor.UID
	servers  []*machine // servers are in the order in which its packs prefer them.
	machines []string   // machines has the names of those of its group that a node can read without a network.

	rec     actor.Record
	entries []actor.Entry
	saved   []saved
	// recordedAt is when the catalog has its latest activation.
	recordedAt time.Duration
	// logged has the entries of its latest incarnation, as the holder's log does.
	logged []ownership.LogEntry
	// seenHeld has the fence under which each log's node takes itself to hold the actor.
	seenHeld map[*nodeLog]actor.Fence

	// The clients and the meter keep these.
	lastNode *node
	lastKey  string
	asked    bool
	fetched  int64
	dormant  bool // dormant is set for an actor of the storm, until its first answer.
}

// saved is a checkpoint in the store.
type saved struct {
	root  actor.Root
	state state
}

// group returns the machines that hold the actor's packs.
func (s *simActor) group() []*machine { return s.servers[:min(copies, len(s.servers))] }

// simActor returns the ith registered actor. All begin alike, asleep in the store, so one is made only when it is first asked for.
func (w *world) simActor(i int) *simActor {
	if s := w.simActors[i]; s != nil {
		return s
	}
	s := &simActor{id: actor.ID(fmt.Sprint("a", i))}
	binary.LittleEndian.PutUint64(s.uid[:], w.layout.Uint64())
	binary.LittleEndian.PutUint64(s.uid[8:], uint64(i))
	for len(s.servers) < min(copies+spares, len(w.machines)) { // A random choice spreads as evenly as rendezvous hashing does.
		if m := w.machines[w.layout.IntN(len(w.machines))]; !slices.Contains(s.servers, m) {
			s.servers = append(s.servers, m)
		}
	}
	for _, m := range s.servers[:min(copies-w.cfg.Apart, len(s.servers))] {
		s.machines = append(s.machines, m.name)
	}
	head := actor.Head{Epoch: 1, Root: actor.Root{Pack: actor.PackID{Owner: s.uid, Fence: 1}}}
	s.rec = actor.Record{ID: s.id, UID: s.uid, Template: "agent", Revision: 1, Fence: 2, Epoch: 1, Head: head}
	s.rec.Usage.Stored = w.cfg.Actor.Memory
	s.saved = []saved{{root: head.Root}}
	w.simActors[i] = s
	w.touched = append(w.touched, s)
	return s
}

// registry is etcd, as a queue for reads and one for writes.
type registry struct {
	process
	reads, writes pipe
	revision      int64
	leased        map[actor.Holder]*node
	logs          map[actor.Holder]*nodeLog
	nodes         []actor.Node // nodes lists those with a lease. The slice is replaced, and never changed in place.
}

// ask runs a transaction. It may still take effect after the deadline.
func (n *node) ask(t *task, deadline time.Duration, write bool, txn func() error) error {
	w := n.world
	queue := &w.registry.reads
	cost := w.cfg.Costs.RegistryRead
	if write {
		queue = &w.registry.writes
		cost = w.cfg.Costs.RegistryWrite
	}
	return n.askMembers(t, deadline, func() time.Duration {
		w.meter.transactions++
		return queue.carry(w.now, 1) - w.now + scale(cost, w.slowdown())
	}, txn)
}

// askMembers runs txn in the members' processes. When the call arrives there, takes says how long that will be.
func (n *node) askMembers(t *task, deadline time.Duration, takes func() time.Duration, txn func() error) error {
	w := n.world
	answered := false
	var err error
	w.send(n.machine, nil, func() {
		w.registry.do(func() {
			w.after(takes(), func() {
				err = txn()
				w.send(nil, n.machine, func() {
					answered = true
					t.notify()
				})
			})
		})
	})
	if !t.await(deadline, func() bool { return answered }) {
		return errTimeout
	}
	return err
}

// askWithLease runs a transaction that needs the node's lease, again and again until the node has one.
func (n *node) askWithLease(t *task, deadline time.Duration, write bool, txn func() error) error {
	for {
		if err := n.ask(t, deadline, write, txn); err != errNoLease {
			return err
		}
		t.sleep(placement.PollEvery)
	}
}

// get reads an actor's record, and whether its holder has a lease.
func (n *node) get(t *task, deadline time.Duration, s *simActor) (rec actor.Record, alive bool, err error) {
	err = n.ask(t, deadline, false, func() error {
		rec = s.rec
		alive = n.registry.leased[s.rec.Holder] != nil
		return nil
	})
	return rec, alive, err
}

// transact makes a step, on the conditions that ownership.Step gives. sealed, unless it is nil, must still be the log of step.Gone.
func (n *node) transact(t *task, deadline time.Duration, s *simActor, step ownership.Step,
	sealed *nodeLog) (actor.Record, []actor.Entry, error) {
	var rec actor.Record
	var entries []actor.Entry
	r := &n.registry
	err := n.askWithLease(t, deadline, true, func() error {
		if tamper := n.cfg.tamper; tamper != nil {
			tamper(s.rec, &step)
		}
		switch none := (actor.Holder{}); {
		case s.rec.Revision != step.Record.Revision:
			return actor.ErrFenced
		case step.Gone != none && (r.leased[step.Gone] != nil || r.logs[step.Gone] != sealed):
			return errAlive
		case step.Alive != none && r.leased[step.Alive] == nil:
			return errNoLease
		}
		r.revision++
		s.rec = step.Record
		s.rec.Revision = r.revision
		s.entries = slices.DeleteFunc(s.entries, func(e actor.Entry) bool { return e.Seq <= step.Clear })
		s.entries = append(s.entries, step.Add...)
		rec = s.rec
		if step.WantEntries {
			entries = slices.Clone(s.entries)
			s.logged = nil
			s.recordedAt = n.claimSegment()
			s.noteHeld(r.logs[n.self.Holder])
		}
		return nil
	})
	return rec, entries, err
}

// heartbeat keeps a node's lease, or ends it once the node has been silent for too long.
func (n *node) heartbeat(silent time.Duration) {
	r, every := &n.registry, n.cfg.Lease/6
	switch {
	case r.stalled: // Only time in which the registry has a quorum counts.
	case n.isHeard():
		silent = 0
		r.writes.carry(n.now, 1)
		n.setLease(true)
	case silent+every > n.cfg.Lease-every/2:
		n.setLease(false)
		if n.dead {
			return
		}
	default:
		silent += every
	}
	n.world.after(every, func() { n.heartbeat(silent) })
}

// awaitVerdict ends the lease of a node that has just died or fallen silent, as its two watchers would. The model has no starved nodes.
func (n *node) awaitVerdict() {
	i := slices.Index(n.machines, n.machine)
	hears := func(offset int) bool { return n.machines[(i+offset)%len(n.machines)].node.isHeard() }
	struck := n.now
	delay := scale(n.cfg.Lease, 0.45)
	if n.dead {
		delay = 3*n.cfg.RoundTrip + n.cfg.Costs.RegistryRead + n.cfg.Costs.RegistryWrite
	}
	n.world.after(delay, func() {
		agreed := hears(1) && hears(2) || n.dead && (hears(1) || hears(2))
		if agreed && n.faultAt == struck && !n.isHeard() && !n.registry.stalled {
			n.setLease(false)
		}
	})
}

func (n *node) isHeard() bool { return !n.dead && !n.stalled && !n.machine.offline }

// setLease changes the list of nodes, which every router sees at once.
func (n *node) setLease(has bool) {
	r := &n.registry
	if has == (r.leased[n.self.Holder] != nil) {
		return
	}
	if has {
		r.leased[n.self.Holder] = n
		r.nodes = append(slices.Clip(r.nodes), n.self)
		n.givenUp = false
		return
	}
	delete(r.leased, n.self.Holder)
	r.nodes = slices.DeleteFunc(slices.Clone(r.nodes), func(other actor.Node) bool { return other.Holder == n.self.Holder })
	n.world.after(placement.ReturnGrace, func() {
		n.givenUp = r.leased[n.self.Holder] == nil
		if n.givenUp {
			for _, a := range n.attempts {
				a.routedRequest.task.notify()
			}
		}
	})
}
