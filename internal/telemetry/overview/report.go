// Package overview shows the whole cluster: its workers, tiers, wakes and queues.
//
// Nothing is gathered until somebody looks. Then one node, the first by name, asks every node for a
// Report, and the other routers ask that one. So the cost does not grow with the viewers, or with the
// routers that they use. Where a count would grow with the actors, it comes from a sample of their uids.
package overview

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Report is what one node says of itself.
type Report struct {
	actor.NodeOverview
	Saving, Held int
	Longest      []actor.Mailbox
	Wakes        Histograms
	Refusals     []actor.Refusals
	Rollbacks    []actor.Rollback

	// Copies has the sampled actors that the node runs or caches.
	Sample Sample
	Copies []Copy
}

// Place is where on a node an actor is.
type Place uint8

// These are the places, with the quickest to wake from first.
const (
	Awake Place = iota // An awake actor is running or waiting. Those are counted exactly, and not from the sample.
	InMemory
	OnDisk
)

// Copy is an actor, as one node has it. Nobody tells a node that its copy is out of date: one with a higher Fence shows that.
type Copy struct {
	UID   actor.UID
	Fence actor.Fence
	Place Place
}

// Sample is the actors whose uids, which are random, begin with this many zero bits.
type Sample uint8

// Has reports whether an actor is in the sample.
func (s Sample) Has(uid actor.UID) bool { return binary.BigEndian.Uint64(uid[:])>>(64-s) == 0 }

const maxLongest = 5

// Longest sorts the mailboxes, fullest first, and returns the first few.
func Longest(boxes []actor.Mailbox) []actor.Mailbox {
	slices.SortFunc(boxes, func(a, b actor.Mailbox) int { return cmp.Or(b.Requests-a.Requests, cmp.Compare(b.Oldest, a.Oldest)) })
	return boxes[:min(len(boxes), maxLongest)]
}
