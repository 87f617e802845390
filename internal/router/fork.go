package router

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// Forks is what a router needs for Fork. See the methods of *registry.Registry.
type Forks interface {
	PlanFork(context.Context, actor.Record, actor.ForkTargets) (ownership.Step, error)
	MissingForkTargets(ctx context.Context, source actor.UID, want actor.ForkTargets) (rest actor.ForkTargets, from actor.Origin, err error)
}

// Forked is the outcome of a fork or a snapshot.
type Forked struct {
	Created    bool        // or else an earlier call had made it all
	Checkpoint actor.Epoch // the source's that it came from
	Rollbacks  uint64      // the source's count at the time
}

// Fork makes req.ForkTargets of an actor, when its turn comes. Those that an earlier call has made are left as they are.
// The error is as for Do.
//
// Preconditions: the names are valid and distinct, and are at most actor.MaxForks.
func (r *Router) Fork(ctx context.Context, req *Request) (Forked, error) {
	want := req.ForkTargets
	req.Kind = peer.Fork
	t := r.newTrip(req, func(peer.Event) error { return nil })
	err := t.do(ctx)
	if err != nil && !t.uncertain {
		return Forked{}, err
	}
	// Only the registry knows if a name was taken meanwhile, or what became of an attempt that was lost.
	patience := max(time.Until(t.deadline)+lateness, minWait)
	if err == nil { // it is past its turn, so promise 5 is kept
		patience = max(patience, t.r.cfg.Lease)
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	rest, from, unknown := r.cfg.Forks.MissingForkTargets(asking, t.uid, want)
	switch {
	case unknown == nil && rest.Empty():
		return Forked{Created: t.unborn, Checkpoint: from.Checkpoint, Rollbacks: from.Rollbacks}, nil
	case actor.CodeOf(unknown) != "":
		return Forked{}, unknown
	case err != nil && unknown == nil:
		return Forked{}, err
	}
	return Forked{}, actor.Errorf(actor.Unconfirmed, "it is not known whether all was made (%v): it is safe to make the same call again",
		cmp.Or(unknown, errors.New("something else was done to those names meanwhile")))
}

// prepareFork leaves out what exists already, and makes the rest if no node holds the actor.
// Unless that ends the trip, an error means that it should be planned again.
func (t *trip) prepareFork(ctx context.Context, rec actor.Record) (ended bool, err error) {
	rest, _, err := t.r.cfg.Forks.MissingForkTargets(ctx, rec.UID, t.ForkTargets)
	if err == nil && rest.Empty() {
		return true, nil
	}
	if err != nil {
		t.obstacle = cmp.Or(t.obstacle, "the registry could not be reached")
	} else {
		t.ForkTargets = rest
		t.unborn = true
		if rec.Held() {
			return false, nil
		}
		err = t.forkAsleep(ctx, rec)
	}
	if err == nil || actor.CodeOf(err) != "" {
		return true, err
	}
	if !errors.Is(err, actor.ErrFenced) {
		_ = sleep(ctx, pollEvery)
	}
	return false, err
}

func (t *trip) forkAsleep(ctx context.Context, rec actor.Record) error {
	if err := t.CheckRollbacks(rec.Rollbacks); err != nil {
		return err
	}
	step, err := t.r.cfg.Forks.PlanFork(ctx, rec, t.ForkTargets)
	if err != nil {
		t.obstacle = "the actor's checkpoint could not be read: " + err.Error()
		return err
	}
	if _, _, err = t.r.cfg.Registry.Apply(ctx, step); err != nil {
		t.uncertain = true
		t.obstacle = "the registry did not answer, or the actor kept changing"
	}
	return err
}
