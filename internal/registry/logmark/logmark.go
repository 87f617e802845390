// Package logmark lets the registry's clients be witnesses of how far its log has come.
//
// Each answer says where the log stood. A client remembers the furthest such point, and names
// it in each call. That takes no calls of its own, and since clients keep trying while there is
// no quorum, it reaches a member just when that is deciding whether its disk can be trusted.
//
// Such a member also needs the point that the store has, which outlasts a power cut. It refuses a call with a
// question, which is a random string. A node then reads the store, and sends the answer with its later calls.
package logmark

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strings"

	"google.golang.org/grpc/metadata"
)

// Key is the name of a Point in a call's metadata, and in its answer's trailer.
const Key = "torpor-seen"

// QuestionKey is the name of a member's question in a trailer. AnswerKey is that of the answer in a call's metadata.
const (
	QuestionKey = "torpor-question"
	AnswerKey   = "torpor-answer"
)

// ProcessKey is in the trailer of each answer. Its value is random, and is new whenever the member starts.
const ProcessKey = "torpor-process"

// StartKey is in the trailer too. Its value is the latest process whose start the member has seen in the registry, or NoStart.
const StartKey = "torpor-start"

// NoStart says that the registry has recorded no start.
const NoStart = "none"

// HoldKey is in the metadata of a read that asks only to be held until the mark has reached its value, a revision.
const HoldKey = "torpor-hold-for-mark"

// FullKey is in the trailer of each answer of a member that has Room bytes in use, or more.
const FullKey = "torpor-full"

// Room is how many bytes the registry may have in use before it is full. It is twenty times what 2,000,000 new actors take.
const Room = 8 << 30

// IdentityKey is the registry's key whose value is random, and new after a rebuild.
const IdentityKey = "i"

// Raised follows the identity in the value of IdentityKey, and is followed by a format. It is added with each record of the format.
// Each transaction is conditional on that value. So a process of an earlier release stops, as it does after a rebuild, whichever
// release its member runs.
const Raised = " raised to "

// IdentityIn returns the registry's identity, given the value of IdentityKey.
func IdentityIn(value []byte) string {
	identity, _, _ := strings.Cut(string(value), Raised)
	return identity
}

// FormatKey is the registry's key whose value is the format that the cluster writes, in decimal.
const FormatKey = "c/checkpoint-format"

// FormatAgent begins the user agent of a client, and is followed by its format. A client from before format 9 names none.
const FormatAgent = "torpor-format/"

// Rebuilding begins the value of IdentityKey while a rebuild has not finished.
const Rebuilding = "rebuilding "

// ClusterKey is the registry's key whose value is random, and stays the same through a rebuild. A new registry gets it
// together with IdentityKey. So one that has only that key, and is not being rebuilt, is in an old format.
const ClusterKey = "c/cluster"

// ErrOldFormat means that an older Torpor wrote the registry.
var ErrOldFormat = errors.New("an older Torpor wrote this registry, in a format that this one cannot read. Nothing has been changed: " +
	"run that Torpor to reach its actors, or start a new cluster with new folders and a new store")

// MarkKey is the registry's key whose value begins with the revision that the store's catalog has reached, in 8 big-endian bytes.
const MarkKey = "m/mark"

// Point is a place in a raft log. The zero Point says nothing.
type Point struct {
	Registry    uint64 // Registry is a hash of the identity of the registry that the log belongs to.
	Term, Index uint64
}

// String returns the three numbers as 48 hexadecimal digits.
func (p Point) String() string {
	b := make([]byte, 0, 24)
	b = binary.BigEndian.AppendUint64(b, p.Registry)
	b = binary.BigEndian.AppendUint64(b, p.Term)
	b = binary.BigEndian.AppendUint64(b, p.Index)
	return hex.EncodeToString(b)
}

// Parse is the reverse of String. It returns the zero Point for anything else.
func Parse(text string) Point {
	b, err := hex.DecodeString(text)
	if err != nil || len(b) != 24 {
		return Point{}
	}
	return Point{
		Registry: binary.BigEndian.Uint64(b),
		Term:     binary.BigEndian.Uint64(b[8:]),
		Index:    binary.BigEndian.Uint64(b[16:]),
	}
}

// In returns the Point in some metadata.
func In(md metadata.MD) Point {
	if values := md[Key]; len(values) > 0 {
		return Parse(values[0])
	}
	return Point{}
}

// Answer returns the answer to a question, from a client that has since found p in the store.
func Answer(question string, p Point) string { return question + " " + p.String() }

// AnswerIn returns the Point with which some metadata answers a question, or the zero Point.
func AnswerIn(md metadata.MD, question string) Point {
	for _, answer := range md[AnswerKey] {
		if text, ok := strings.CutPrefix(answer, question+" "); ok {
			return Parse(text)
		}
	}
	return Point{}
}

// IsZero reports whether p names no place in a log.
func (p Point) IsZero() bool { return p.Index == 0 }

// Compare orders the ends of logs as an election does.
func (p Point) Compare(q Point) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Reaches reports whether a log that ends at p can hold the entry at q.
func (p Point) Reaches(q Point) bool { return p.Term >= q.Term && p.Index >= q.Index }

// Then returns what a witness of p knows once it has also seen q. That is the further
// of the two in one registry, and q if it is from another, since the registry has then been rebuilt.
func (p Point) Then(q Point) Point {
	if q.Registry == 0 || q.Registry == p.Registry && q.Index <= p.Index {
		return p
	}
	return q
}
