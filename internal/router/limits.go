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
	rebased := rec.TemplateUID != actor.UID{}
	startsFromTemplate := rec.Head.Root.IsZero() && rr.Limits.To.Memory != 0 // The actor will have its template's memory.
	if rebased || startsFromTemplate {
		t, err := rr.router.cfg.Registry.TemplateOf(untilDeadline, rec)
		if err != nil { // If the actor has been deleted, the next plan finds that out.
			rr.obstacle = "the registry did not answer"
			_ = wait.Sleep(untilDeadline, pollEvery)
			return planAgain, nil
		}
		if rebased { // It may have had another template when the change was planned.
			rr.Limits.Template = t.Limits()
		}
		if err := rr.Limits.CheckLasting(rec.Limits, t.Lasting); err != nil && startsFromTemplate {
			return finished, err
		}
	}
	step, err := ownership.SetLimits(rec, rr.Limits)
	if err != nil {
		return finished, err
	}
	err = rr.router.cfg.Registry.CheckSeries(untilDeadline, rr.Series)
	if actor.CodeOf(err) != "" {
		return finished, err
	}
	if err == nil {
		_, _, err = rr.router.cfg.Registry.Apply(untilDeadline, step)
	}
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
