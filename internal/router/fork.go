package router

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Forks is what a router needs for Fork. The methods of registry.Forks that have these names say more.
type Forks interface {
	PlanFork(context.Context, actor.Record, actor.ForkTargets) (ownership.Step, error)
	MissingForkTargets(ctx context.Context, source actor.UID, want actor.ForkTargets) (rest actor.ForkTargets, from actor.Origin, err error)
}

// Forked is the outcome of a fork or a snapshot.
type Forked struct {
	Created    bool        // Created is false if earlier tries of the same call have made every target.
	Checkpoint actor.Epoch // Checkpoint is the source's checkpoint that the targets start from.
	Rollbacks  uint64      // Rollbacks is the source's count of rollbacks at that time.
}

// Fork makes req.ForkTargets of an actor, when its turn comes. It leaves alone those that an earlier try with the same
// ForkTargets.Call has made. The error is Conflict if anything else has one of the names, and otherwise as for Do.
//
// Preconditions: the names are valid and distinct, and are at most actor.MaxForks.
func (r *Router) Fork(ctx context.Context, req *Request) (Forked, error) {
	req.ForkTargets.Call = cmp.Or(req.ForkTargets.Call, rand.Uint64())
	want := req.ForkTargets
	req.Kind = peer.Fork
	rr := r.newRoutedRequest(req, func(peer.Event) error { return nil })
	err := rr.do(ctx)
	mayBeRepeat := actor.CodeOf(err) == actor.NotFound && want.Source != "" // Targets outlive their source.
	if err != nil && !rr.uncertain && !mayBeRepeat {
		return Forked{}, err
	}
	// Only the registry knows if a name was taken meanwhile, or what became of an attempt that was lost.
	timeout := max(rr.timeLeft(), minWait)
	if err == nil { // The fork has had its turn in time, so promise 5 no longer limits the wait.
		timeout = max(timeout, r.cfg.Lease)
	}
	asking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	missing, from, checkErr := r.cfg.Forks.MissingForkTargets(asking, cmp.Or(rr.uid, req.UID), want)
	if from.Source != (actor.UID{}) && !rr.isFor(actor.Record{UID: from.Source}) {
		checkErr = actor.Errorf(actor.Conflict, "the targets exist, and were made from another actor of the id %q", req.ID)
	}
	switch {
	case mayBeRepeat && actor.CodeOf(checkErr) == actor.Conflict:
		return Forked{}, err
	case checkErr == nil && missing.Empty():
		return Forked{Created: rr.forkPending, Checkpoint: from.Checkpoint, Rollbacks: from.Rollbacks}, nil
	case actor.CodeOf(checkErr) != "":
		return Forked{}, checkErr
	case err != nil && checkErr == nil:
		return Forked{}, err
	}
	return Forked{}, actor.Errorf(actor.Unconfirmed, "it is not known whether all was made (%v): it is safe to make the same call again",
		cmp.Or(checkErr, errors.New("something else was done to those names meanwhile")))
}

// Save returns once an actor's head holds all the requests that came before. It is a fork that makes nothing.
func (r *Router) Save(ctx context.Context, id actor.ID, within time.Duration) error {
	req := &Request{ID: id, Kind: peer.Fork, Arrived: time.Now(), Wait: within}
	req.ForkTargets.SaveOnly = true
	return r.Do(ctx, req, func(peer.Event) error { return nil })
}

// prepareFork leaves out the targets that exist already. If no node holds the actor, it makes the rest itself.
func (rr *routedRequest) prepareFork(ctx context.Context, rec actor.Record) (nextStep, error) {
	switch {
	case rr.ForkTargets.SaveOnly && rec.Held():
		return sendAttempt, nil
	case rr.ForkTargets.SaveOnly:
		return finished, nil
	}
	missing, _, err := rr.router.cfg.Forks.MissingForkTargets(ctx, rec.UID, rr.ForkTargets)
	switch {
	case err != nil:
		rr.obstacle = cmp.Or(rr.obstacle, "the registry could not be reached")
	case missing.Empty():
		return finished, nil
	default:
		rr.ForkTargets = missing
		rr.forkPending = true
		if rec.Held() {
			return sendAttempt, nil
		}
		err = rr.forkAsleep(ctx, rec)
	}
	if err == nil || actor.CodeOf(err) != "" {
		return finished, err
	}
	if !errors.Is(err, actor.ErrFenced) {
		_ = wait.Sleep(ctx, pollEvery)
	}
	return planAgain, nil
}

// forkAsleep makes the targets from the checkpoint of an actor that no node holds.
func (rr *routedRequest) forkAsleep(ctx context.Context, rec actor.Record) error {
	if err := rr.CheckRollbacks(rec.Rollbacks); err != nil {
		return err
	}
	step, err := rr.router.cfg.Forks.PlanFork(ctx, rec, rr.ForkTargets)
	if err != nil {
		rr.obstacle = "the actor's checkpoint could not be read: " + err.Error()
		return err
	}
	step.ForkPlan.Series = rr.Series
	if _, _, err = rr.router.cfg.Registry.Apply(ctx, step); err != nil {
		rr.uncertain = true
		rr.obstacle = "the registry did not answer, or the actor kept changing"
	}
	return err
}
