package ownership

import (
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A move writes the head of a sleeping actor anew, in other packs. It does not hold the actor, so a wake never waits for it.
//
// The packs are named with the fence that the record has while nobody holds it. No incarnation has that fence, and IsDead spares
// such packs until the fence rises. It rises only with a change of the record, after which the move's own step fails.
// That step raises the fence too, so that the packs of one fence still have only one nonce, and Record.Lent still orders them.

// MayMove reports whether r has a head of its own, which nobody is using or about to use.
func MayMove(r actor.Record) bool {
	last := r.Head.Root.Pack
	return !r.Held() && r.Hold.IsZero() && last.Owner == r.UID && last.Fence < r.Fence
}

// FirstMoved returns the name of a move's first pack. Each try draws a nonce of its own.
func FirstMoved(r actor.Record, nonce actor.Nonce, to actor.CoolingStage) actor.PackID {
	first := actor.PackID{Owner: r.UID, Fence: r.Fence, Nonce: nonce}
	if to == actor.InBucket {
		first.N = actor.FirstColdPack
	}
	return first
}

// Move gives the head a new root, which has the same contents. dropped lists the packs that only the old roots name.
// fallbacks has the new roots of the fallbacks, in the order of Record.FallbackRoots.
// It changes nothing else that a client can see.
//
// Preconditions: MayMove(r); the store's catalog has reached r.CommitRevision.
func Move(r actor.Record, root actor.Root, dropped []actor.PackID, fallbacks ...actor.Root) Step {
	garbage := &actor.Garbage{Owner: r.UID, Packs: dropped, Lent: r.LastKept()}
	r.Fallbacks = slices.Clone(r.Fallbacks)
	for i, moved := range fallbacks {
		r.Fallbacks[len(fallbacks)-1-i].Root = moved
	}
	r.Cooled = r.Cooling()
	r.Cooled.Moves++
	r.Fence++
	r.Head.Root = root
	r.PreviousCheckpoint = r.Head.Epoch
	r.CommitRevision = 0
	return Step{Record: r, Garbage: garbage}
}
