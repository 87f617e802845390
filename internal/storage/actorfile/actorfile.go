// Package actorfile writes and reads the file that an actor is exported as. It is not encrypted, and needs nothing of its cluster.
//
//	file:    "TORPOR ACTOR 2\n" record...
//	record:  a length in 4 bytes, and a zstd frame of that length with its checksum. The frame holds a kind in 1 byte, and then:
//	  1      the Header, in JSON. This record is the first
//	  2      the next part of the kernel's state
//	  3, 4   a count in 4 bytes, so many numbers of pages in 4 bytes each, and those pages: of memory, or of the disk
//	  5      the count of all earlier records, in 8 bytes. This record is the last
//	  6      some spent request ids, as a bucket of package ledger. A later entry for an id replaces an earlier one
//	  7      a seq in 8 bytes, and the answer that is kept for repeats of that request. The oldest comes first
//
// Numbers are little-endian. A page that is in no record is zeros. A file of version 1 is the same, and has no ids or answers.
package actorfile

import (
	"encoding/binary"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	family = "TORPOR ACTOR "
	magic  = family + "2\n"
	// magicWithoutIDs begins the files of formats 6 to 8.
	magicWithoutIDs = family + "1\n"
)

const (
	kindHeader = iota + 1
	kindKernel
	kindMemory
	kindDisk
	kindEnd
	kindIDs
	kindAnswer
)

const (
	// A record has up to pagesPerRecord pages, and recordsAtOnce are in work, which hides the round trips to the store.
	pagesPerRecord = 256
	recordsAtOnce  = 6
	maxRecord      = 2 * pagesPerRecord * actor.PageSize
	// maxKernel is the most of a kernel's state that a checkpoint can hold.
	maxKernel = 1 << 30
)

var le = binary.LittleEndian

// Header is all of an exported actor but its checkpoint.
type Header struct {
	// Template is the name that its template had, and Spec is that template's, with the actor's own limits.
	Template string     `json:"template"`
	Spec     actor.Spec `json:"spec"`
	// Build and Lasting are as in actor.Head.
	Build   string `json:"build,omitempty"`
	Lasting int64  `json:"lasting,omitempty"`
	// Split is as in actor.Template.
	Split actor.Split `json:"split,omitzero"`
	// Seq is the last request that the guest can remember.
	Seq    actor.Seq         `json:"seq"`
	Labels map[string]string `json:"labels,omitempty"`
	Timers []actor.Timer     `json:"timers,omitempty"`
}
