package router

import (
	"context"
	"errors"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// limitAsleep changes the limits of an actor that no node holds.
func (rr *routedRequest) limitAsleep(ctx, untilDeadline context.Context, rec actor.Record) (nextStep, error) {
	step, err := ownership.SetLimits(rec, rr.Limits)
	if err != nil {
		return finished, err
	}
	_, _, err = rr.router.cfg.Registry.Apply(untilDeadline, step)
	if err == nil {
		return finished, rr.answer(ctx, peer.Event{Stage: peer.Begun})
	}
	rr.uncertain = true
	rr.obstacle = "the registry did not answer, or the actor kept changing"
	if !errors.Is(err, actor.ErrFenced) {
		_ = wait.Sleep(untilDeadline, pollEvery)
	}
	return planAgain, nil
}
