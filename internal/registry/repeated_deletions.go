package registry

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A client repeats a deletion whose answer it has lost. If the lost attempt had its effect, whatever has that name now was created
// after the call began, and must stay. If the target is older, that attempt had no effect, and its series keeps it from having one.
// So it is enough to check before the deletion, and not in the same step.

// errMayBeSetAgain is for what has no key of its own, so that the revision of its creation is not known.
var errMayBeSetAgain = actor.Errorf(actor.StateLost, "it may have been deleted, and then set again: look at it before you delete it again")

// Repeat is the repeat of a deletion. Its methods return nil if the deletion may go on, and NotFound if its target is gone.
type Repeat struct {
	v *Revisions
	// began is from just before the call's first attempt.
	began actor.Revision
}

// RepeatSince returns the repeat of a deletion that began at a revision.
func (v *Revisions) RepeatSince(began actor.Revision) Repeat { return Repeat{v, began} }

// CheckActor checks the deletion of an actor.
func (p Repeat) CheckActor(ctx context.Context, id actor.ID) error {
	return p.checkCreation(ctx, schema.RecordKey(id), noActor(id))
}

// CheckTemplate checks the deletion of a template or a snapshot.
func (p Repeat) CheckTemplate(ctx context.Context, name string) error {
	return p.checkCreation(ctx, schema.TemplatePrefix+name, noTemplate(name))
}

// CheckSecret checks the deletion of a secret.
func (p Repeat) CheckSecret(ctx context.Context, owner, name string) error {
	return p.checkCreation(ctx, schema.SecretKey(owner, name), noSecret(owner, name))
}

// CheckTenant checks the deletion of a tenant.
func (p Repeat) CheckTenant(ctx context.Context, name string) error {
	return p.checkCreation(ctx, schema.TenantPrefix+name, noTenant(name))
}

// CheckHook checks the deletion of the webhook of an account that has just been read.
func (p Repeat) CheckHook(ctx context.Context, a Account) error {
	if a.Hook == nil {
		return p.v.r.AwaitOutcome(ctx, errNoHook)
	}
	resp, err := p.v.r.Read(ctx, kv.Get(schema.TenantPrefix+a.Name))
	if err == nil && kv.One(resp, 0).GetModRevision() > p.v.CreatedUpTo(p.began) {
		return errMayBeSetAgain
	}
	return err
}

// CheckTimer checks the cancellation of a guest's timer.
func (p Repeat) CheckTimer(ctx context.Context, rec actor.Record, name string) error {
	set, revision, err := p.v.r.readTimers(ctx, rec.UID)
	if err != nil {
		return err
	}
	for _, t := range set.Timers {
		if !setByGuest(t) || t.Name != name {
			continue
		}
		if revision > p.v.CreatedUpTo(p.began) {
			return errMayBeSetAgain
		}
		return nil
	}
	return p.v.r.AwaitOutcome(ctx, actor.Errorf(actor.NotFound, "actor %q has no timer %.80q", rec.ID, name))
}

func (p Repeat) checkCreation(ctx context.Context, key string, gone error) error {
	resp, err := p.v.r.Read(ctx, kv.Get(key))
	if err != nil {
		return err
	}
	row := kv.One(resp, 0)
	switch {
	case row != nil && p.began.Generation != p.v.generation: // The revisions of two generations cannot be compared.
		return errMayBeSetAgain
	case row == nil || row.CreateRevision > p.began.Number:
		return p.v.r.AwaitOutcome(ctx, gone)
	}
	return nil
}
