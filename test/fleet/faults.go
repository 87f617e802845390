package main

import (
	"context"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// A fault begins a quarter of the way through its load, and is undone after faultFor, or a quarter of the load.
type fault func(f *fleet) (undo func(context.Context) error)

const faultFor = 20 * time.Second

var faults = map[string]fault{
	"":         func(*fleet) func(context.Context) error { return func(context.Context) error { return nil } },
	"stall":    stallNodes,
	"kill":     killNodes,
	"leader":   func(f *fleet) func(context.Context) error { return killMember(f, true) },
	"follower": func(f *fleet) func(context.Context) error { return killMember(f, false) },
}

// victims are a twentieth of the nodes.
func (f *fleet) victims() []*process { return f.nodes[:max(1, len(f.nodes)/20)] }

func stallNodes(f *fleet) func(context.Context) error {
	var err error
	for _, p := range f.victims() {
		p.away.Store(true)
		err = errors.Join(err, p.Process.Signal(syscall.SIGSTOP))
	}
	return func(context.Context) error {
		for _, p := range f.victims() {
			err = errors.Join(err, p.Process.Signal(syscall.SIGCONT))
			p.away.Store(false)
		}
		return err
	}
}

func killNodes(f *fleet) func(context.Context) error {
	for _, p := range f.victims() {
		p.away.Store(true)
	}
	killAll(f.victims())
	return func(ctx context.Context) error {
		var starting errgroup.Group
		for i, p := range f.victims() {
			starting.Go(func() error {
				defer p.away.Store(false)
				return f.startNode(ctx, i)
			})
		}
		return starting.Wait()
	}
}

// killMember's undo returns once the member has caught up.
func killMember(f *fleet, leader bool) func(context.Context) error {
	victim := 0
	for victim < members-1 && (scrape(victim)["etcd_server_is_leader"] == 1) != leader {
		victim++
	}
	killAll(f.members[victim : victim+1])
	return func(ctx context.Context) error {
		if err := f.startMember(victim); err != nil {
			return err
		}
		return f.members[victim].await(ctx, "http://"+addr(metricsPorts, victim)+"/metrics")
	}
}
