package sim

import (
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// injectFault begins a fault on some machines, and has it end after a time. It skips a machine that already has a fault.
func (w *world) injectFault(kind string, d time.Duration, machines ...*machine) {
	for _, m := range machines {
		n := m.node
		if n.dead || n.stalled || m.offline || m.storeDown {
			continue
		}
		fault := checker.Fault{
			Span:    checker.Span{Start: w.now, End: w.now + d},
			Kind:    kind,
			Target:  m.name,
			Node:    true,
			Routers: []string{m.name},
		}
		n.faultAt = w.now
		switch kind {
		case "stall": // The whole machine stalls, its store server too.
			n.stalled = true
			m.storeDown = true
			w.after(d, func() {
				m.storeDown = false
				n.resume()
			})
		case checker.FaultKill:
			n.kill()
			w.after(d, func() { w.boot(m, n.self.Workers) })
		case "partition":
			m.offline = true
			w.after(d, m.reconnect)
		case "store":
			m.storeDown = true
			fault.Node = false
			fault.Routers = nil
			w.after(d, func() { m.storeDown = false })
		}
		n.awaitVerdict()
		w.history.Faults = append(w.history.Faults, fault)
	}
}

// kill ends a node's process, and breaks every connection to it and from it.
func (n *node) kill() {
	n.dead = true
	for _, c := range n.calls {
		c.fail(checker.Broken)
	}
	for _, a := range n.attempts {
		a.reset()
	}
	for _, m := range n.machines {
		for _, a := range m.node.attempts {
			if a.out.from == n {
				a.cancel()
			}
		}
	}
}

// reset breaks an attempt's connection, if it has one.
func (a *attempt) reset() {
	if a.in.from != a.in.to {
		a.tell(0, nil, errLost)
		a.cancel()
	}
}

// reconnect ends a partition, and sends the messages that it held up.
func (m *machine) reconnect() {
	unsent := m.unsent
	m.offline = false
	m.unsent = nil
	for _, send := range unsent {
		send()
	}
}

// injectRandomFault makes one fault that lasts.
func (w *world) injectRandomFault() {
	m := w.machines[w.rand.IntN(len(w.machines))]
	d := scale(3*w.cfg.Lease, w.rand.Float64())
	kinds := []string{"stall", "stall", checker.FaultKill, "partition", "store", "registry"}
	if kind := kinds[w.rand.IntN(len(kinds))]; kind != "registry" {
		w.injectFault(kind, d, m)
	} else if !w.registry.stalled {
		w.registry.stalled = true
		w.after(d/2, w.registry.resume)
		w.history.Faults = append(w.history.Faults, checker.Fault{Span: checker.Span{Start: w.now, End: w.now + d/2}, Kind: kind})
	}
}

// resetAtRandom may break one connection to a random node. The more attempts wait at that node, the likelier it is.
func (w *world) resetAtRandom() {
	n := w.machines[w.rand.IntN(len(w.machines))].node
	if i := w.rand.IntN(8); i < len(n.attempts) {
		n.attempts[i].reset()
		w.history.Faults = append(w.history.Faults, checker.Fault{Span: checker.Span{Start: w.now, End: w.now}, Kind: "reset", Target: n.name})
	}
}
