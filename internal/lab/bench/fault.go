package bench

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

// outage is how long a fault lasts.
const outage = 20 * time.Second

// fault takes one node away for a while.
type fault struct {
	node   string
	start  time.Time
	length time.Duration
	done   chan error
}

// planFault kills or stalls the last node after a delay. Clients stop using its
// router from now on, as they would behind a load balancer.
func (r *run) planFault(ctx context.Context, kind string, delay time.Duration) *fault {
	nodes := r.local.Info().Role(localcluster.RoleNode)
	f := &fault{node: nodes[len(nodes)-1].Name, start: time.Now().Add(delay), length: outage, done: make(chan error, 1)}
	r.usableRouters = len(nodes) - 1
	r.report.Notes = append(r.report.Notes, fmt.Sprintf("Fault: %s %s at %.0f s, for %v. \"Its actors\" are those that it ran last; "+
		"it was also the home router of some of the others.", kind, f.node, delay.Seconds(), outage))
	go func() {
		if err := sleepUntil(ctx, f.start); err != nil {
			f.done <- err
			return
		}
		signal := syscall.SIGKILL
		undo := func() error { return r.local.Restart(f.node) }
		if kind == "stall" {
			signal = syscall.SIGSTOP
			undo = func() error { return r.local.Signal(f.node, syscall.SIGCONT) }
		}
		err := r.local.Signal(f.node, signal)
		sleepUntil(ctx, f.start.Add(outage))
		f.done <- errors.Join(err, undo())
	}()
	return f
}

// wait returns once the fault has been undone.
func (f *fault) wait() error { return <-f.done }

// group names the row of the report for a request, from when it was due and which node last ran its actor.
func (f *fault) group(due time.Time, lastNode string) string {
	switch {
	case due.Before(f.start) || due.After(f.start.Add(f.length)):
		return "outside the fault"
	case lastNode == f.node:
		return "fault, its actors"
	}
	return "fault, others"
}
