package actor

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// MaxForks is how many forks one call may make.
const MaxForks = 100

// ForkTargets is what is to be made of an actor's checkpoint: forks, or else a snapshot.
type ForkTargets struct {
	Forks    []ID
	Snapshot string // a template's name
	// E2BName is the snapshot's Provenance.E2BName.
	E2BName string `json:",omitempty"`
	// Export, in place of those, is the random name of an export, for which the checkpoint is only pinned.
	Export UID `json:",omitzero"`
	// SaveOnly, in place of those, asks for nothing but the checkpoint.
	SaveOnly bool `json:",omitempty"`
	// Call stands for the call, and each target has it in its Origin. So a repeat can tell its own targets from another call's.
	Call uint64 `json:",omitempty"`
	// Source is the id of the actor, if Call stands for a request id. Such a call takes effect once, whatever is deleted before its repeat.
	Source ID `json:",omitempty"`
	// Limits changes the limits that each fork takes over from its source. Its Template is filled in when the forks are planned.
	Limits LimitChange `json:",omitzero"`
	// Expiry, if it is set, gives each fork a timeout that deletes it. It is for a caller that has more to do to them, and may die first.
	Expiry Expiry `json:",omitzero"`
}

// Expiry is a time on the wall clock and on the service clock, as in Timer.
type Expiry struct {
	At        time.Time
	NotBefore time.Duration
}

// Empty reports whether there is nothing to make.
func (o ForkTargets) Empty() bool {
	return len(o.Forks) == 0 && o.Snapshot == "" && o.Export == UID{} && !o.SaveOnly
}

// Mark returns the Origin.Call of the targets. With a Source, it tells this call from all others without that actor's uid.
func (o ForkTargets) Mark() uint64 {
	if o.Source == "" {
		return o.Call
	}
	sum := sha256.Sum256([]byte(o.Source))
	return o.Call ^ binary.LittleEndian.Uint64(sum[:])
}

// Origin is where a fork or a snapshot came from. It is zero for any other actor or template.
type Origin struct {
	Source UID
	// Checkpoint and Rollbacks are the source's counters at the time of the copy.
	Checkpoint Epoch
	Rollbacks  uint64
	// Pin names the pin that keeps the source's packs from being deleted, by the pack of the checkpoint's manifest. It is zero
	// if no pin is needed. A rebase ends a fork's hold on it, and a rewind may then give the fork that of a snapshot.
	Pin PackID
	// Call is the ForkTargets.Mark of the call that made the copy.
	Call uint64 `json:",omitempty"`
}

// HasFirstPin reports whether a fork still holds the pin that it began with. That keeps all that its own snapshots have inherited.
func (r Record) HasFirstPin() bool { return r.Origin.Pin != PackID{} && r.Origin.Pin.Owner != r.UID }

// Compare orders packs by owner, and one owner's by age.
func (p PackID) Compare(q PackID) int {
	return cmp.Or(bytes.Compare(p.Owner[:], q.Owner[:]), cmp.Compare(p.Fence, q.Fence), cmp.Compare(p.Nonce, q.Nonce), cmp.Compare(p.N, q.N))
}

// Home returns the owner of the packs beside which the actor wakes fastest. For a fork, that is its source until the fork
// has saved.
func (r Record) Home() UID {
	if p := r.Head.Root.Pack; p.Fence != TemplateFence {
		return p.Owner
	}
	return r.UID
}

// MayBePinned reports whether a fork or a snapshot may need one of the owner's packs.
func (g Garbage) MayBePinned(p PackID) bool { return g.Lent != PackID{} && p.Compare(g.Lent) <= 0 }
