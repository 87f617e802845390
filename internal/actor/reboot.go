package actor

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

// Reboot is a request to give up an actor's memory, and keep its files.
type Reboot struct {
	Key     uint64   // see RebootKey
	Command []string // as in Record
	// Rewind, unless it is zero, gives up the files too. The actor gets a snapshot's memory and files in their place.
	Rewind Rewind `json:",omitzero"`
	// Split is the snapshot's Template.Split. No fallback is split.
	Split Split `json:",omitempty"`
	// ToFallback is set if Rewind is one of the actor's fallbacks. No pin keeps that, so the node must find it in the record.
	ToFallback bool `json:",omitempty"`
	// Hold is the registry's key that keeps the snapshot's checkpoint. The rewind is committed only while that exists.
	Hold []byte `json:",omitempty"`
	// Timers is the snapshot's Template.Timers. The registry has a fallback's, and Timers then has those of them that it has served.
	Timers []Timer `json:",omitzero"`
	// Onto, unless it is zero, gives the actor another template.
	Onto Onto `json:",omitzero"`
	// Inherited is set if Rewind names packs of the actor's ancestors, which no pin of its own keeps since a rebase.
	// The actor then takes the snapshot's pin, and this is its Usage.Inherited.
	Inherited int64 `json:",omitempty"`
}

// Rewind is the checkpoint that a snapshot or a fallback keeps. Its Epoch is the number that it had as the actor's head.
// If it has no Build, the actor gets only that checkpoint's files.
type Rewind Head

// IsZero reports whether there is no rewind.
func (r Rewind) IsZero() bool { return r.Root.IsZero() }

// RebootKey returns the hash of a reboot's request id that Record.LastReboot holds. It is never zero.
func RebootKey(requestID string) uint64 {
	sum := sha256.Sum256([]byte(requestID))
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

// requestBits are the bits of a reboot's key that depend on what it asks for. Two ids then look alike once in 2^44 pairs,
// and two requests with one id once in 2^19.
const requestBits = 1<<20 - 2

// RebootKeyFor is RebootKey for a reboot or a rewind that asks for more than a plain reboot does. request says what.
func RebootKeyFor(requestID string, request ...string) uint64 {
	return RebootKey(requestID) ^ RebootKey(fmt.Sprintf("%q", request))&requestBits
}

// RebootKeysLike returns the range of the keys that have the same request id as key.
func RebootKeysLike(key uint64) (first, last uint64) { return key &^ requestBits, key | requestBits }

// ErrUnrestorable means that the sandbox refused a checkpoint's memory, or hung while it restored it.
var ErrUnrestorable = errors.New("the sandbox cannot restore the actor's memory")

// ErrMemoryDamaged comes with ErrDamaged if the store has every copy of some of an actor's memory, and each is bad.
var ErrMemoryDamaged = errors.New("some of the actor's memory is lost")

// RebootAdvice ends the message of an error that shows that the actor's memory is of no more use. A reboot destroys
// that memory, so no other error may advise one.
func RebootAdvice(id ID) string {
	return fmt.Sprintf("To give up its memory and keep its files, reboot it: POST /v1/actors/%s/reboot, or torpor actor reboot %[1]s", id)
}

// NeedsReboot is the error for a request whose actor cannot be woken with its memory.
func NeedsReboot(id ID, why string) *Error {
	return &Error{Code: NotDelivered, Detail: why + ". " + RebootAdvice(id), NeedsReboot: true}
}

// Build returns the sandbox build that the actor's next wake needs. It is empty if any will do.
func (r Record) Build(t Template) string {
	switch {
	case !r.Head.Root.IsZero():
		return r.Head.Build
	case t.HoldsAnActor():
		return t.Build
	}
	return ""
}

// HoldsAnActor reports whether the template is a snapshot of an actor that had run. The memory of any other template is only
// that of a boot, or of an idle guest agent between two steps of a build. So nothing is lost if an actor boots its files instead.
func (t Template) HoldsAnActor() bool {
	return (t.HasRun || t.Root.Pack.Fence != TemplateFence) && !IsBuilders(t.Name)
}

// StartOf returns t as an actor of owner's starts from it while it has no head. Without a Build, the actor gets only the files.
// A guest keeps what its boot has let it open, and lacks what that has withheld. So it gets warm memory only if its own boot would
// have had the same privilege.
func (t Template) StartOf(r Record, owner Tenant) Template {
	privileged := r.Spec(t).Privileged && owner.MayBePrivileged()
	if privileged != t.Privileged && !t.HoldsAnActor() {
		t.Build, t.Lasting = "", 0
	}
	return t
}
