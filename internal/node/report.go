package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
	"github.com/torpor-dev/torpor/internal/telemetry/overview"
)

// Report describes the node's workers, queues and wakes, and those of its actors that are in a sample.
func (n *Node) Report(sample overview.Sample) overview.Report {
	now := time.Now()
	out := overview.Report{Sample: sample, Wakes: n.wakes.Read(now)}
	out.Name = n.cfg.Self.Node
	out.Workers = n.cfg.Workers

	n.mu.Lock()
	out.MemoryLimit = n.table.Memory()
	out.Draining = n.drain.active()
	n.table.Each(func(uid actor.UID, s schedule.State, hasWorker bool) {
		a := n.actors[uid]
		kept := overview.Copy{UID: uid, Fence: a.lastFence, Place: overview.InMemory}
		switch {
		case hasWorker:
			out.Running = append(out.Running, actor.Worker{ID: a.id, Idle: s.Idle})
			// The actor may not have its fence yet, so the highest stands in for it.
			kept.Fence = ^actor.Fence(0)
			kept.Place = overview.Awake
		case s.Awake && !s.Settling:
			out.Stopped++
			kept.Place = overview.Awake
		case s.Rung == schedule.Parked:
			kept.Place = overview.OnDisk
		case s.Bytes > 0:
			out.Frozen++
		}
		if (kept.Place == overview.Awake || s.Bytes > 0) && sample.Has(uid) {
			out.Copies = append(out.Copies, kept)
		}
		if s.Wants && !hasWorker {
			out.Waiting++
		}
		if s.Saving {
			out.Saving++
		}
		if head := a.mailbox.Head(); head != nil {
			out.Longest = append(out.Longest, actor.Mailbox{
				ID:       a.id,
				Node:     out.Name,
				Requests: a.mailbox.Len(),
				Oldest:   max(0, now.Sub(head.Arrived).Milliseconds()),
			})
		}
		out.Memory += s.Bytes
	})
	n.mu.Unlock()

	out.Longest = overview.Longest(out.Longest)
	return out
}
