package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// totals is what the node's actors add up to, at one moment.
type totals struct {
	requests      int           // requests counts those that wait in mailboxes.
	oldestRequest time.Duration // oldestRequest is the age of the oldest of them.
	oldestUnsaved time.Duration // oldestUnsaved is the age of the oldest answer that is in no complete checkpoint.
	longestEvery  time.Duration // longestEvery is the longest interval between checkpoints that a held actor has.
	overdue       int           // overdue counts the actors whose save is overdue.
}

func (n *Node) totals() (sum totals) {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Now()
	for _, a := range n.actors {
		if head := a.mailbox.Head(); head != nil {
			sum.requests += a.mailbox.Len()
			sum.oldestRequest = max(sum.oldestRequest, now.Sub(head.Arrived))
		}
		if inc := a.published; inc != nil && !inc.progress.UncommittedSince().IsZero() {
			sum.oldestUnsaved = max(sum.oldestUnsaved, now.Sub(inc.progress.UncommittedSince()))
		}
		if inc := a.published; inc != nil {
			sum.longestEvery = max(sum.longestEvery, inc.checkpointEvery())
		}
		if a.saveOverdueLocked(now) {
			sum.overdue++
		}
	}
	return sum
}

// asleepOn returns how many sleeping instances are on a rung, and the RAM that they hold.
func (n *Node) asleepOn(rung schedule.Rung) (instances, bytes int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.table.Each(func(_ actor.UID, s schedule.State, hasWorker bool) {
		if s.Bytes > 0 && s.Rung == rung && !hasWorker && !s.Awake {
			instances++
			bytes += s.Bytes
		}
	})
	return instances, bytes
}

func (n *Node) exportSchedulerGauges() {
	usage := func() (running, waiting, bytes int64) {
		n.mu.Lock()
		defer n.mu.Unlock()
		onWorkers, waiters, bytes := n.table.Usage()
		return int64(len(onWorkers)), int64(waiters), bytes
	}
	m := n.cfg.Metrics
	m.Gauge("torpor_actors_running", "Actors that hold a worker.", func() int64 {
		running, _, _ := usage()
		return running
	})
	m.Gauge("torpor_actors_waiting", "Actors that wait for a worker.", func() int64 {
		_, waiting, _ := usage()
		return waiting
	})
	m.Gauge("torpor_actors_stopped", "Actors in the state waiting: they are in the middle of their work, and hold no worker.", func() int64 {
		n.mu.Lock()
		defer n.mu.Unlock()
		return int64(len(n.table.Stopped()))
	})
	m.Gauge("torpor_actors_memory_bytes", "RAM held by running, stopped and frozen actors.", func() int64 {
		_, _, bytes := usage()
		return bytes
	})
}

func (n *Node) exportGauges() {
	m := n.cfg.Metrics
	for rung := range schedule.Closed {
		m.LabelledGauge("torpor_rung_actors", "Sleeping actors that have a sandbox, by rung.", "rung", rung.String(), func() int64 {
			instances, _ := n.asleepOn(rung)
			return instances
		})
		m.LabelledGauge("torpor_rung_memory_bytes", "RAM that those actors hold.", "rung", rung.String(), func() int64 {
			_, bytes := n.asleepOn(rung)
			return bytes
		})
	}
	m.Gauge("torpor_parked_bytes", "Bytes that parked actors hold on this node's disk.", n.ParkedBytes)
	m.Gauge("torpor_workers", "This node's workers.", func() int64 { return int64(n.cfg.Workers) })
	m.Gauge("torpor_mailbox_requests", "Requests that wait in this node's mailboxes.", func() int64 { return int64(n.totals().requests) })
	m.Seconds("torpor_mailbox_oldest_seconds", "How long ago the oldest of them arrived.",
		func() time.Duration { return n.totals().oldestRequest })
	m.Seconds("torpor_unsaved_age_seconds", "The age of the oldest answer that is in no complete checkpoint.",
		func() time.Duration { return n.totals().oldestUnsaved })
	m.Gauge("torpor_actors_save_overdue", "Actors that take no requests until they have been saved.",
		func() int64 { return int64(n.totals().overdue) })
	for _, cause := range actor.StoreCauses {
		m.LabelledGauge("torpor_actors_save_refused", "Actors whose latest save the store did not take.", "cause", string(cause),
			func() int64 { return n.countRefused(cause) })
	}
	m.Seconds("torpor_checkpoint_every_seconds", "This node's --checkpoint-every, or the longest that the template of a held actor has.",
		func() time.Duration { return max(n.cfg.CheckpointEvery, n.totals().longestEvery) })
}
