package ownership

import (
	"cmp"

	"github.com/torpor-dev/torpor/internal/actor"
)

// ForkPlan is the part of a step that makes forks or a snapshot of the record's head.
type ForkPlan struct {
	actor.ForkTargets
	Spec actor.Spec // Spec is what the source runs with.
	// Own is the own limits of each fork, and Inherited is as in its actor.Usage.
	Own       actor.Limits
	Inherited int64
	// Root is the checkpoint that the targets start from, and Packs lists every pack that it names.
	// Both are zero for forks of an actor that has no head.
	Root  actor.Root
	Packs []actor.PackID
	// These are as in actor.Head.
	Build   string
	Lasting int64
	// HasRun and Timers are as in actor.Template.
	HasRun bool
	Timers []actor.Timer
	// Series is that of the client's call, if it has one. Once it has ended, the step makes no targets.
	Series actor.Series
	// Counted has the packs that a snapshot counts for.
	Counted   actor.PackSizes
	Admission Admission
}

// Admission is the terms on which a tenant may have more actors. It is zero for actors that have no tenant.
type Admission struct {
	Tenant, TenantID string
	Actors           int
	// Most has the highest value that each of the tenant's counters of creations may have. It is empty if there is no quota.
	Most []int64
}

// Fork pins r's head for the targets of a plan. Since this is a step of r's, none of the head's packs can have been
// dropped, and every later step knows that they are lent. If r is held, only its holder may take this step.
func Fork(r actor.Record, plan ForkPlan) Step {
	if last := r.Head.Root.Pack; last.Owner == r.UID {
		r.Lent = last
	}
	return Step{Record: r, Alive: r.Holder, ForkPlan: &plan}
}

// repinned has a fork hold only the pin that its new head needs, since a pin keeps even a deleted template's packs.
// A rebased head names nothing of the fork's ancestors. One that a rewind brings back may name them again.
func repinned(s Step, by actor.Reboot) Step {
	r := &s.Record
	var pin actor.PackID
	switch toSnapshot := !by.Rewind.IsZero() && !by.ToFallback; {
	case r.Origin.Source == actor.UID{}:
		return s
	case by.Rebases() && actor.WrittenFormat() >= 11: // A process of format 10 would rewind it, and take no pin.
	case !toSnapshot || r.HasFirstPin():
		return s
	case by.Inherited > 0:
		pin = by.Rewind.Root.Pack
	}
	if old := r.Origin.Pin; old != pin && old != (actor.PackID{}) {
		s.Garbage = cmp.Or(s.Garbage, &actor.Garbage{Owner: r.UID})
		s.Garbage.Unpin = old
	}
	r.Origin.Pin, r.Usage.Inherited = pin, by.Inherited
	return s
}
