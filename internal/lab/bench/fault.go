package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

// outage is how long a fault lasts.
const outage = 20 * time.Second

// These are the groups of the requests that come during a storm or a fault, but have no part in it.
const (
	stormBystanders = "bystanders"
	faultBystanders = "fault, others"
)

// Bystanders returns the phase's requests of those groups, as a phase of their own that has only rows.
func (p Phase) Bystanders() Phase {
	own := slices.DeleteFunc(slices.Clone(p.Samples), func(s Sample) bool { return s.Group != stormBystanders && s.Group != faultBystanders })
	remote := slices.DeleteFunc(slices.Clone(own), func(s Sample) bool { return s.From != "remote" })
	rows := []Row{newRow("all", own)}
	if len(remote) > 0 {
		rows = append(rows, newRow("remote", remote))
	}
	return Phase{Name: p.Name, Rows: rows}
}

// fault takes one node away for a while.
type fault struct {
	node   string
	router string // router is the node's URL, if clients go on using that.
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

// group names the row of the report for a request, from when it was due, which node last ran its actor, and where it was sent.
func (f *fault) group(due time.Time, lastNode, router string) string {
	switch {
	case due.Before(f.start) || due.After(f.start.Add(f.length)):
		return "outside the fault"
	case lastNode == f.node:
		return "fault, its actors"
	case f.router != "" && router == f.router:
		return "fault, its router"
	}
	return faultBystanders
}
