package peer

import "github.com/torpor-dev/torpor/internal/actor"

// HeldQuestion asks a node how far its actors have got, since their records lag while it has a log. It has one answer for each uid.
var HeldQuestion = Question[Held, []Progress]{"held"}

// Held names some actors of one holder. Any other process refuses the question.
type Held struct {
	Holder actor.Holder
	UIDs   []actor.UID
	// MayEnd warns the holder that those actors are about to be deleted, with no seal of its log.
	MayEnd bool
}

// Progress has those fields of an actor's record as its holder knows them. It is zero if the actor is not held there.
type Progress struct {
	Fence actor.Fence
	Epoch actor.Epoch
	Seq   actor.Seq
}
