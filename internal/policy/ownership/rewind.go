package ownership

import (
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// RewindPlan is what the registry needs to take an actor's timers, and its pages of lost requests, back with its head.
type RewindPlan struct {
	actor.Reboot
	Held []actor.SeqRange // Held is as in Checkpoint.
}

// rewound completes the step of a reboot whose checkpoint has a snapshot's memory and files.
// undone lists, in order, the requests since that snapshot.
func rewound(s Step, to actor.Rewind, undone []actor.SeqRange) Step {
	r := &s.Record
	s.Event = actor.EventRewound
	r.Head.Build = to.Build
	r.Head.Lasting = to.Lasting
	if len(undone) > 0 {
		undone = slices.Clone(undone)
		last := &undone[len(undone)-1]
		if n := len(r.Lost); n > 0 && r.Lost[n-1].Last == r.Seq && last.Last == r.Seq && undone[0].First < r.Lost[n-1].First {
			// A client takes a range for new only if it ends after the last that it has accepted. So this one gets a seq of no request.
			r.Seq++
			r.Settled = r.Seq
			last.Last = r.Seq
		}
	}
	r.Lost = actor.Without(r.Lost, undone)
	*r, s.LostPage = turnPage(*r)
	r.Lost = append(r.Lost, undone...)
	return s
}
