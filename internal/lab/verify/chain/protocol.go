// Package chain is the guest of `torpor verify`, and the little that it and its clients agree on.
//
// The guest adds a link to a hash chain for each request and each tick of later
// work. It keeps the chain in memory and in a file, and rewrites some of both
// with each link, so that saves, compaction and collection have work to do. It
// checks memory and files against each other at every step, and tells both its
// client and an outside witness.
package chain

import "github.com/torpor-dev/torpor/internal/lab/checker"

// These request headers are no part of a request's identity, so a repeat may change them.
const (
	OpHeader    = "Verify-Op"    // checker.Op.N
	ActorHeader = "Verify-Actor" // checker.Actor, as JSON
	// KnownHeader lists hashes that the client has seen, with all their ancestors.
	KnownHeader = "Verify-Known"
)

// Forged is what the guest and its clients put in headers that are not theirs to set.
const Forged = "999999999"

// Order is a request's body.
type Order struct {
	checker.Work
	Variant int `json:",omitempty"`
}

// Call is the body of an outbound call to the witness.
type Call struct {
	Report
	// Op and Key name the request that asked for the calls.
	Op  int
	Key string
	// N is the call's place among them, from 0.
	N    int
	Last bool
}

// Report is one line of a response, or one line to the witness.
type Report struct {
	checker.Output
	// Links leads from one that the client knows up to Output.Link.
	Links []checker.Link
}
