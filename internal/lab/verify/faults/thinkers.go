package faults

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A hint is void while its actor has a request. On a machine that the load saturates, nearly all of the load's actors have one
// queued, so their hints move nothing. A thinker is a further actor, with no ballast and only one client. That client is silent
// after each hint, as an agent is while its model thinks. journal/starved-scenarios.md has the counts.
const (
	// thinkers is how many there are. The hints for about a quarter of the closed ones go to another node, beside their packs.
	thinkers = mostPasses + 2
	// thinkTime is how long a thinker's client stays silent once the node has acted on some hint, which may have been another's.
	thinkTime = 5 * time.Second
	// loadFirst is how long a restarted node gets no thinker's hint, so that the crash strikes a node which the usual load has reached.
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
	var playErr error
	if len(light) > 0 {
		playing.Go(func() { playErr = in.playThinkers(alive, p, step, light[0], light[1:]) })
	}
	err := awaitEnd(ctx, p)
	stop()
	playing.Wait()
	if err != nil && playErr != nil {
		in.Log.Info("the node has outlived its thinkers", "node", p.Name, "they ended with", playErr)
	}
	return err
}

// playThinkers has actors sleep on a node and get hints. A canary works there, so the node has unsaved work.
// It returns only with an error.
func (in *Injector) playThinkers(ctx context.Context, p localcluster.Process, step string, canary Canary, actors []Canary) (err error) {
	firstHint := time.Now().Add(loadFirst)
	if _, err := canary.Work(ctx, p.Name); err != nil {
		return err
	}
	series := finishedFills
	if step == "prefetch" {
		series = finishedStarts
	}
	var all sync.WaitGroup
	errs := make([]error, len(actors))
	for i, thinker := range actors {
		closed := step == "prefetch" || i%2 == 0 // Only a closed guest is started for a hint. A parked one is filled too.
		all.Go(func() {
			for errs[i] == nil {
				errs[i] = thinker.SleepOn(ctx, p.Name, closed)
				if errs[i] == nil {
					wait.Sleep(ctx, time.Until(firstHint))
					errs[i] = in.hintAndThink(ctx, p, thinker, series)
				}
			}
		})
	}
	for err == nil && wait.Sleep(ctx, thinkTime) == nil {
		_, err = canary.Work(ctx, p.Name) // Its work would otherwise end before the wait for the crash does.
	}
	all.Wait()
	return errors.Join(err, errors.Join(errs...))
}

// hintAndThink sends a hint for a thinker, and gives the node time to make the move that a series counts.
func (in *Injector) hintAndThink(ctx context.Context, p localcluster.Process, thinker Canary, series string) error {
	before, err := in.metric(ctx, p, series)
	if err != nil {
		return err
	}
	thinker.Hint(ctx)
	if err := in.awaitMove(ctx, p, series, before); err != nil {
		return err
	}
	return wait.Sleep(ctx, thinkTime)
}
