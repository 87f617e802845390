package node

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// startTimed is Runtime.Start, and counts a restore towards the node's pace. The time of a boot is the guest's own.
func (n *Node) startTimed(ctx context.Context, rec actor.Record, template actor.Template, gate Gate) (Instance, error) {
	began := time.Now()
	n.pace.Begin()
	instance, err := n.cfg.Runtime.Start(ctx, rec, template, gate)
	if err != nil || rec.Head.Build == "" {
		n.pace.Abandon()
	} else {
		n.pace.End(time.Since(began), time.Now())
	}
	return instance, err
}

// computingLocked counts the actors that use a worker or wait for one.
func (n *Node) computingLocked() (guests int) {
	n.table.Each(func(_ actor.UID, s schedule.State, _ bool) {
		if s.Wants && !s.Idle {
			guests++
		}
	})
	return guests
}
