package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// SetMemory replaces Config.Memory, as what the rest of the node needs changes.
func (n *Node) SetMemory(bytes int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.table.SetMemory(bytes - n.dying)
	n.planLocked()
}

// LimitLowered bounds the bytes that parked guests hold on the disk, and the number of guests that are compressed or parked.
func (n *Node) LimitLowered(disk int64, guests int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.table.LimitLowered(disk, guests)
}

// ParkedBytes returns what parked guests hold on the disk, with the images that are being written.
func (n *Node) ParkedBytes() int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.table.DiskUsed()
}

// closeLater closes a guest in the background. Its RAM counts until then.
func (n *Node) closeLater(g Guest) {
	count := func(bytes int64) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.dying += bytes
		n.table.SetMemory(n.table.Memory() - bytes)
		n.planLocked()
	}
	bytes := g.Resident()
	count(bytes)
	n.work.Go(func() {
		g.Close()
		count(-bytes)
	})
}

// expectLocked completes a report with the RAM that the actor is likely to come to.
func (r *resident) expectLocked(s *schedule.State) {
	n := r.n
	if r.running() && !r.woke.unused && !r.inc.unbegun {
		n.sizes.Observe(r.uid, r.template, s.Bytes)
	}
	if r.growth.MayGrow(*s, r.running(), time.Now()) {
		s.Expect = n.sizes.Expect(r.uid, r.template)
	}
}
