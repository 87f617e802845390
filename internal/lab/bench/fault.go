package bench

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

const outage = 20 * time.Second

// fault takes one node away for a while.
type fault struct {
	node  string
	start time.Time
	done  chan error
}

// planFault kills or stalls the last node after a delay. Clients stop using its
// router from now on, as they would behind a load balancer.
func (r *run) planFault(ctx context.Context, kind string, delay time.Duration) *fault {
	nodes := r.own.Info().Role(localcluster.RoleNode)
	f := &fault{node: nodes[len(nodes)-1].Name, start: time.Now().Add(delay), done: make(chan error, 1)}
	r.entries = len(nodes) - 1
	r.report.Notes = append(r.report.Notes, fmt.Sprintf("Fault: %s %s at %.0f s, for %v. \"Its actors\" are those that it ran last; "+
		"it was also the home router of some of the others.", kind, f.node, delay.Seconds(), outage))
	go func() {
		if err := sleepUntil(ctx, f.start); err != nil {
			f.done <- err
			return
		}
		signal, mend := syscall.SIGKILL, func() error { return r.own.Restart(f.node) }
		if kind == "stall" {
			signal, mend = syscall.SIGSTOP, func() error { return r.own.Signal(f.node, syscall.SIGCONT) }
		}
		err := r.own.Signal(f.node, signal)
		sleepUntil(ctx, f.start.Add(outage))
		f.done <- errors.Join(err, mend())
	}()
	return f
}

func (f *fault) wait() error { return <-f.done }

func (f *fault) group(due time.Time, lastNode string) string {
	switch {
	case due.Before(f.start) || due.After(f.start.Add(outage)):
		return "outside the fault"
	case lastNode == f.node:
		return "fault, its actors"
	}
	return "fault, others"
}
