// Package actor holds the types and errors that the rest of Torpor shares. It imports no
// other package of ours. docs/glossary.md defines each word.
package actor

import (
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strings"
)

// ID is the name that a user gives an actor. It can be deleted and used again,
// so nothing but the registry's record is keyed by it.
type ID string

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// CheckName refuses a name that is no valid actor id or template name. kind
// says which of them it is meant to be.
func CheckName(kind, name string) error {
	if namePattern.MatchString(name) {
		return nil
	}
	const rule = "use 1 to 63 lower-case letters, digits and hyphens, and do not start with a hyphen"
	return Errorf(BadRequest, "%.80q is not a valid %s: %s", name, kind, rule)
}

// UID identifies one actor or template, and is never used again. Packs, caches and request ids are keyed by it.
type UID [16]byte

// Heir returns the uid of the actor that an import makes, given that of the template which holds its checkpoint.
// No other actor has that uid, and only the heir takes over the request ids in a template's checkpoint.
func (u UID) Heir() UID {
	u[0] ^= 1
	return u
}

func (u UID) String() string { return hex.EncodeToString(u[:]) }

// MarshalText implements encoding.TextMarshaler.
func (u UID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, u[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (u *UID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(u)) {
		return fmt.Errorf("uid %q has the wrong length", text)
	}
	_, err := hex.Decode(u[:], text)
	return err
}

type (
	// Epoch orders an actor's checkpoints. It only rises, and is never used twice.
	Epoch uint64
	// Fence orders an actor's incarnations. It rises when one begins and when it ends.
	Fence uint64
	// Seq is a request's place in an actor's order. It is never used twice.
	Seq uint64
)

// TemplateFence is the fence of a template's packs. No incarnation has it.
const TemplateFence Fence = 0

// PageSize is the unit in which memory and disks are tracked.
const PageSize = 4096

// A PageRun is the bytes of consecutive pages.
type PageRun struct {
	First uint32 // First is the number of the first page.
	Data  []byte
}

// Nonce is a random number that an incarnation draws. A registry that has been put back gives out
// fences again, and then only their nonces keep the packs of two incarnations apart. A template has none.
type Nonce uint32

// NewNonce draws a nonce, which is never zero.
func NewNonce() Nonce { return 1 + rand.N[Nonce](math.MaxUint32) }

// PackID names a pack. Only the incarnation that has Fence and Nonce writes it, and only
// once, so a fenced incarnation can make garbage but cannot overwrite anything.
type PackID struct {
	Owner UID
	Fence Fence
	Nonce Nonce
	// N counts the packs of one incarnation, from 0.
	N uint32
}

func (p PackID) String() string { return p.Owner.String() + "/" + p.withinOwner() }

// FileName returns the name of the pack's file, in a store or in a cache.
func (p PackID) FileName() string { return p.Owner.String() + "-" + p.withinOwner() }

func (p PackID) withinOwner() string {
	if p.Nonce == 0 {
		return fmt.Sprintf("%d-%d", p.Fence, p.N)
	}
	return fmt.Sprintf("%d-%d-%08x", p.Fence, p.N, p.Nonce)
}

// ParseFileName is the reverse of PackID.FileName.
func ParseFileName(name string) (p PackID, ok bool) {
	owner, rest, _ := strings.Cut(name, "-")
	if p.Owner.UnmarshalText([]byte(owner)) != nil {
		return p, false
	}
	_, _ = fmt.Sscanf(rest, "%d-%d-%x", &p.Fence, &p.N, &p.Nonce) // The nonce may be absent, and the comparison finds any other fault.
	return p, p.FileName() == name
}

// Root locates a checkpoint's manifest. The zero Root is the empty checkpoint.
type Root struct {
	// Pack is the highest-numbered pack of the save that made the checkpoint.
	Pack PackID
	// Offset and Length locate the manifest in that pack.
	Offset, Length uint32
	// Sum is the checksum of the manifest's frame.
	Sum [16]byte
}

// IsZero reports whether r is the empty checkpoint.
func (r Root) IsZero() bool { return r == Root{} }
