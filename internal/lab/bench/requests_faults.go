package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// A process that is slow runs for slowShare of each slowPeriod.
const (
	slowPeriod = 200 * time.Millisecond
	slowShare  = 20 * time.Millisecond
)

// faults plays a steady load with no fault, and then while one process that all actors depend on is killed, frozen or slow.
// A fault lasts for the middle three fifths of its phase, but a process that was killed starts again only afterwards.
func (w Requests) faults(ctx context.Context, c *counters) error {
	if err := w.playFault(ctx, c, "no fault", "", func() error { return nil }); err != nil {
		return err
	}
	victims := []struct {
		role string
		find func(context.Context) string
	}{
		{"leader", c.findLeader},
		{"catalog's writer", c.findWriter},
		{"store server", func(context.Context) string { return c.local.Info().Role(localcluster.RoleStore)[0].Name }},
	}
	for _, v := range victims {
		for _, fault := range []string{"slow", "frozen", "killed"} {
			var victim string
			err := poll(ctx, func() bool {
				victim = v.find(ctx)
				return victim != ""
			})
			if err != nil {
				return fmt.Errorf("find the %s: %w", v.role, err)
			}
			strike := func() error { return c.strike(ctx, victim, fault, w.Step*3/5) }
			if err := w.playFault(ctx, c, v.role+" "+fault, victim, strike); err != nil {
				return err
			}
			if fault == "killed" {
				if err := errors.Join(c.local.Restart(victim), c.local.Ready(ctx, victim)); err != nil {
					return err
				}
			}
		}
	}
	return c.awaitAllServing(ctx)
}

// playFault plays one phase. If the victim is a node, the load has neither its router nor its actors.
func (w Requests) playFault(ctx context.Context, c *counters, name, victim string, strike func() error) error {
	n := min(w.Actors, fewActors)
	if err := errors.Join(c.awaitAllServing(ctx), c.wake(ctx, n)); err != nil {
		return err
	}
	routers := c.local.Info().Role(localcluster.RoleNode)
	for _, s := range c.actors[:n] {
		if s.node == victim {
			if err := c.pause(ctx, s, client.DropAll); err != nil {
				return err
			}
		}
		if routers[s.router%len(routers)].Name == victim {
			s.router++
			defer func() { s.router-- }()
		}
	}
	arrivals := workload.Uneven(c.rand, n, w.Rate, w.Step)
	arrivals = slices.DeleteFunc(arrivals, func(a workload.Arrival) bool { return c.actors[a.Actor].node == victim })
	var striking errgroup.Group
	striking.Go(func() error {
		sleepUntil(ctx, time.Now().Add(w.Step/5))
		return strike()
	})
	_, err := c.playPhase(ctx, name, arrivals, w.Step)
	return errors.Join(err, striking.Wait())
}

func (t *target) strike(ctx context.Context, victim, fault string, length time.Duration) error {
	if fault == "killed" {
		return t.local.Signal(victim, syscall.SIGKILL)
	}
	frozenFor := length
	if fault == "slow" {
		frozenFor = slowPeriod - slowShare
	}
	for end := time.Now().Add(length); time.Now().Before(end) && ctx.Err() == nil; time.Sleep(slowShare) {
		err := t.local.Signal(victim, syscall.SIGSTOP)
		sleepUntil(ctx, time.Now().Add(frozenFor))
		if err := errors.Join(err, t.local.Signal(victim, syscall.SIGCONT)); err != nil {
			return err
		}
	}
	return nil
}

// awaitAllServing returns once the cluster has got over the last fault.
func (t *target) awaitAllServing(ctx context.Context) error {
	return poll(ctx, func() bool {
		all, err := t.routers[0].Members(ctx)
		up := slices.DeleteFunc(all.Members, func(m client.Member) bool { return m.State == "down" })
		return err == nil && len(up) == len(t.local.Info().Processes)
	})
}

func (t *target) findLeader(ctx context.Context) string {
	all, _ := t.routers[0].Members(ctx) // The caller tries again.
	for _, m := range all.Members {
		if m.State == "leading" {
			return m.Name
		}
	}
	return ""
}

func (t *target) findWriter(ctx context.Context) string {
	const gauge = "torpor_catalog_writer"
	for i, node := range t.local.Info().Role(localcluster.RoleNode) {
		if scrape(ctx, t.routers[i], func(name string) bool { return name == gauge })[gauge] == 1 {
			return node.Name
		}
	}
	return ""
}
