package router

import (
	"context"
	"errors"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// limitAsleep changes the limits of an actor that no node holds. Unless that ends the trip, it should be planned again.
func (t *trip) limitAsleep(ctx, waiting context.Context, rec actor.Record) (ended bool, err error) {
	step, err := ownership.SetLimits(rec, t.Limits)
	if err != nil {
		return true, err
	}
	_, _, err = t.r.cfg.Registry.Apply(waiting, step)
	if err == nil {
		return true, t.answer(ctx, peer.Event{Stage: peer.Begun})
	}
	t.uncertain = true
	t.obstacle = "the registry did not answer, or the actor kept changing"
	if !errors.Is(err, actor.ErrFenced) {
		_ = sleep(waiting, pollEvery)
	}
	return false, nil
}
