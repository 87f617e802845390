package faults

import (
	"context"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A hint is void while its actor has a request. On a machine that the load saturates, nearly all of the load's actors have one
// queued, so their hints move nothing. A thinker is a further actor, with no ballast and only one client. That client is silent
// after each hint, as an agent is while its model thinks. journal/starved-scenarios.md has the counts.
const (
	// thinkers is how many there are. If the node acts on one hint of each, it crashes.
	thinkers = mostPasses
	// thinkTime is how long a thinker's client is silent after a hint.
	thinkTime = 5 * time.Second
	// loadFirst is how long the usual load has a restarted node to itself, so that the crash strikes a node that is in use.
	loadFirst = 10 * time.Second
)

// crashUnderLoad restarts a node so that it will crash at a step, and waits for that. The usual load goes on.
func (in *Injector) crashUnderLoad(ctx context.Context, p localcluster.Process, step string) error {
	var light []Canary
	if step != "lower" { // A saturated node lowers guests all the time.
		for range 1 + thinkers {
			canary, err := in.NewLightCanary(ctx)
			if err != nil {
				return err
			}
			light = append(light, canary)
		}
	}
	if err := in.restartToCrash(p, step); err != nil {
		return err
	}
	alive, stop := context.WithCancel(ctx)
	var playing sync.WaitGroup
	defer playing.Wait()
	defer stop()
	if len(light) > 0 {
		playing.Go(func() { in.playThinkers(alive, p, step, light[0], light[1:]) })
	}
	return awaitEnd(ctx, p)
}

// playThinkers has actors sleep on a node and get hints, until ctx ends. A canary works there, so the node has unsaved work.
func (in *Injector) playThinkers(ctx context.Context, p localcluster.Process, step string, canary Canary, actors []Canary) {
	if wait.Sleep(ctx, loadFirst) != nil {
		return
	}
	var all sync.WaitGroup
	defer all.Wait()
	for i, thinker := range actors {
		closed := step == "prefetch" || i%2 == 0 // Only a closed guest is started for a hint. A parked one is filled too.
		all.Go(func() {
			for ; ctx.Err() == nil; wait.Sleep(ctx, thinkTime) {
				_, err := canary.Work(ctx, p.Name)
				if err == nil {
					err = thinker.SleepAndHint(ctx, p.Name, closed)
				}
				if ctx.Err() == nil { // A client gives up only after recoveryTimeout, and by then the wait for the crash has failed.
					in.Log.Info("a thinker has had its turn", "node", p.Name, "closed", closed, "error", err)
				}
			}
		})
	}
}
