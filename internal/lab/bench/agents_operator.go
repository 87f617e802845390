package bench

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

// departure is the moment at which a node was told to hand its actors over.
type departure struct {
	node string
	at   time.Time
}

// disturb does what an operator does in a phase, from a given time on. It follows docs/deploy.md.
func (a *agentRun) disturb(ctx context.Context, phase string, from time.Time) (departures []departure, err error) {
	if phase != phaseDrain && phase != phaseRestart {
		return nil, nil
	}
	ctx, cancel := context.WithDeadline(ctx, from.Add(a.Length+turnTimeout))
	defer cancel()
	if err := sleepUntil(ctx, from); err != nil {
		return nil, err
	}
	info := a.local.Info()
	for i, node := range info.Role(localcluster.RoleNode) {
		otherRouter := a.routers[(i+1)%len(a.routers)]
		departures = append(departures, departure{node: node.Name, at: time.Now()})
		if phase == phaseDrain || a.DrainDeadline > 0 {
			if err := a.drain(ctx, otherRouter, node.Name); err != nil {
				return nil, err
			}
		}
		if phase == phaseRestart {
			if err := a.restartMachine(ctx, strings.TrimPrefix(node.Name, localcluster.RoleNode)); err != nil {
				return nil, err
			}
		}
		err := poll(ctx, func() bool {
			_, err := otherRouter.Undrain(ctx, node.Name)
			members, membersErr := otherRouter.Members(ctx)
			return err == nil && membersErr == nil && members.Ready
		})
		if err != nil {
			return nil, fmt.Errorf("wait for %s to take actors again: %w", node.Name, err)
		}
		if phase == phaseDrain {
			break
		}
	}
	return departures, nil
}

// drain drains a node, and waits until it has no actors.
func (a *agentRun) drain(ctx context.Context, router *client.Client, node string) error {
	began := time.Now()
	if _, err := router.Drain(ctx, node, a.DrainDeadline, false); err != nil {
		return fmt.Errorf("drain %s: %w", node, err)
	}
	err := poll(ctx, func() bool {
		described, err := router.Node(ctx, node)
		return err == nil && described.State == "drained"
	})
	if err != nil {
		return fmt.Errorf("wait for %s to drain: %w", node, err)
	}
	a.report.note("The drain of %s took %.0f s.", node, time.Since(began).Seconds())
	return nil
}

// restartMachine restarts the node, the store server and the registry member whose names end in suffix.
func (a *agentRun) restartMachine(ctx context.Context, suffix string) error {
	for _, role := range []string{localcluster.RoleNode, localcluster.RoleStore, localcluster.RoleRegistry} {
		name := role + suffix
		if _, exists := a.local.Info().Process(name); !exists {
			continue
		}
		if err := a.restartProcess(ctx, name); err != nil {
			return fmt.Errorf("restart %s: %w", name, err)
		}
	}
	return nil
}

func (a *agentRun) restartProcess(ctx context.Context, name string) error {
	if err := a.local.Signal(name, syscall.SIGTERM); err != nil {
		return err
	}
	if err := a.local.Wait(ctx, name); err != nil {
		return err
	}
	if err := a.local.Restart(name); err != nil {
		return err
	}
	return a.local.Ready(ctx, name)
}

// poll waits until done returns true.
func poll(ctx context.Context, done func() bool) error {
	for !done() {
		if err := sleepUntil(ctx, time.Now().Add(200*time.Millisecond)); err != nil {
			return err
		}
	}
	return nil
}
