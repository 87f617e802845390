package ownership

import "github.com/torpor-dev/torpor/internal/actor"

// ForkPlan is the part of a step that makes forks or a snapshot of the record's head.
type ForkPlan struct {
	actor.ForkTargets
	Spec actor.Spec // that the source runs with
	// Root is where they start, and Packs is all that it names. Both are zero for forks of an actor that has no head.
	Root  actor.Root
	Packs []actor.PackID
	Build string // as in actor.Head
}

// Fork pins r's head for its offspring. Since it is a step of r's, none of those packs can have been dropped, and
// every later step knows that they are lent. If r is held, only its holder may take it.
func Fork(r actor.Record, b ForkPlan) Step {
	if last := r.Head.Root.Pack; last.Owner == r.UID {
		r.Lent = last
	}
	return Step{Record: r, Alive: r.Holder, ForkPlan: &b}
}
