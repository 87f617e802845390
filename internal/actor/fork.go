package actor

import (
	"bytes"
	"cmp"
)

// MaxForks is how many forks one call may make.
const MaxForks = 100

// Offspring is what is to be made of an actor's checkpoint: forks, or else a snapshot.
type Offspring struct {
	Forks    []ID
	Snapshot string // a template's name
}

// Empty reports whether there is nothing to make.
func (o Offspring) Empty() bool { return len(o.Forks) == 0 && o.Snapshot == "" }

// Origin is where a fork or a snapshot came from. It is zero for any other actor or template.
type Origin struct {
	Source UID
	// These were the source's at the time.
	Checkpoint Epoch
	Rollbacks  uint64
	// Pin names the pin that it holds, by the pack of the checkpoint's manifest. It is zero if it needs none.
	Pin PackID
}

// Compare orders packs by owner, and one owner's by age.
func (p PackID) Compare(q PackID) int {
	return cmp.Or(bytes.Compare(p.Owner[:], q.Owner[:]), cmp.Compare(p.Fence, q.Fence), cmp.Compare(p.N, q.N))
}

// Home returns the owner of the packs beside which the actor wakes fastest. For a fork, that is its source until it has saved.
func (r Record) Home() UID {
	if p := r.Head.Root.Pack; p.Fence != TemplateFence {
		return p.Owner
	}
	return r.UID
}

// MayBePinned reports whether a fork or a snapshot may need one of the owner's packs.
func (g Garbage) MayBePinned(p PackID) bool { return g.Lent != PackID{} && p.Compare(g.Lent) <= 0 }
