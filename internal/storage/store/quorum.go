package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// ErrUnheard means that a listing lacks an answer that its Quorum demands.
var ErrUnheard = errors.New("a store server that may have a newer catalog does not answer")

// UnheardError is ErrUnheard, with the servers that a listing has lacked.
type UnheardError struct {
	Names    []string
	Failures []error
}

func (e *UnheardError) Error() string { return fmt.Sprintf("%v: %v", ErrUnheard, e.Failures) }

// Unwrap returns ErrUnheard.
func (e *UnheardError) Unwrap() error { return ErrUnheard }

// A Quorum says which store servers the put or the listing of objects may do without. Under the zero Quorum a put makes
// three copies, and a listing trusts any one holder of an object to have it still, which a server with an old disk does not.
type Quorum struct {
	// SettleForTwo lets a put succeed with two copies, if no third server will take one.
	// The two must be on servers that a listing under HearOneOfTwo cannot do without.
	SettleForTwo bool
	// SkipSilent has a listing skip a silent server as soon as a put would. The listing still fails if it could have missed an object.
	SkipSilent bool
	// HearOneOfTwo fails a listing that could miss an object which was put under SettleForTwo.
	HearOneOfTwo bool
	// HearMost fails a listing that lacks more than one server, or one machine or zone among several.
	// So it does not rest on one holder, whose disk may be old.
	HearMost bool
	// HearEach makes HearMost do without none of the catalog's servers, since one may be the only holder whose disk is not old.
	HearEach bool
	// HearAll fails a listing unless every server that could hold an object answers.
	HearAll bool
	// Without has the names of the servers that HearMost and HearAll do not need. HearAll accepts their addresses too.
	Without []string
}

// MustHear reports whether q has HearAll, and makes no exception for a server.
func (q Quorum) MustHear(server actor.StoreServer) bool {
	return q.HearAll && !slices.Contains(q.Without, server.Name) && !slices.Contains(q.Without, server.Addr)
}

// CountsAsAbsent reports whether q has HearMost, and makes no exception for a server.
func (q Quorum) CountsAsAbsent(server actor.StoreServer) bool {
	return q.HearMost && !slices.Contains(q.Without, server.Name)
}

// DoubtsDisks reports whether a listing must allow for servers with old disks.
func (q Quorum) DoubtsDisks() bool { return q.HearAll || q.HearMost }

// SkippingSilent returns q with SkipSilent set.
func (q Quorum) SkippingSilent() Quorum {
	q.SkipSilent = true
	return q
}

// Replicated is an ObjectStore that keeps several copies. A type that wraps one must implement this too, if it is given to Under.
type Replicated interface {
	// Under returns the same store, whose puts and listings of objects use q and no other Quorum.
	Under(q Quorum) ObjectStore
}

// Under is Replicated.Under for any store. A folder or a bucket has one copy, which meets every Quorum.
func Under(st ObjectStore, q Quorum) ObjectStore {
	if replicated, ok := st.(Replicated); ok {
		return replicated.Under(q)
	}
	return st
}
