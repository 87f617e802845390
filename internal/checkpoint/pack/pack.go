// Package pack lays out packs, and the frames in them. docs/format.md has the whole format.
//
//	offset  size  field (numbers are little-endian)
//	     0     8  "TORPORPK"
//	     8     2  format version: 1
//	    10     2  cipher: 0, none
//	    12     4  the pack's number
//	    16    16  its owner
//	    32     8  its fence
//	    40     8  salt
//	    48    16  zeros, kept for a key's name
//	    64        frames
//	   -16    16  XXH3-128 of all that comes before, big-endian
package pack

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// Size is how large a pack is meant to get. Only a manifest takes one past it.
	Size = 4 << 20
	// Version is the format of packs and of all that is in them.
	Version = 1

	magic       = "TORPORPK"
	headerSize  = 64
	trailerSize = 16
	zstdMagic   = 0xfd2fb528
)

var le = binary.LittleEndian

// Sum is the checksum of a whole pack, and of a manifest's frame.
func Sum(data []byte) [16]byte { return xxh3.Hash128(data).Bytes() }

// Builder makes one pack.
type Builder struct {
	id   actor.PackID
	salt uint64
	data []byte
}

// NewBuilder starts a pack, in buf if it fits. salt should be random.
func NewBuilder(id actor.PackID, salt uint64, buf []byte) *Builder {
	data := append(buf[:0], magic...)
	data = le.AppendUint16(data, Version)
	data = le.AppendUint16(data, 0)
	data = appendName(data, id, salt)
	data = append(data, make([]byte, headerSize-len(data))...)
	return &Builder{id, salt, data}
}

func appendName(b []byte, id actor.PackID, salt uint64) []byte {
	b = le.AppendUint32(b, id.N)
	b = append(b, id.Owner[:]...)
	b = le.AppendUint64(b, uint64(id.Fence))
	return le.AppendUint64(b, salt)
}

// ID names the pack.
func (b *Builder) ID() actor.PackID { return b.id }

// Len is the size that the pack would have if it ended here.
func (b *Builder) Len() int { return len(b.data) + trailerSize }

// Fits reports whether there is room for a frame with this body.
func (b *Builder) Fits(body Body) bool { return b.Len()+len(body.payload)+frameOverhead <= Size }

// Add appends a frame, whether or not it fits.
func (b *Builder) Add(body Body) Ref {
	start := len(b.data)
	ref := Ref{b.id, b.salt, uint32(start), uint32(len(body.payload) + frameOverhead)}
	b.data = append(append(b.data, body.codec), body.payload...)
	b.data = le.AppendUint64(b.data, ref.tag(b.data[start:]))
	return ref
}

// AddRoot appends a manifest's frame.
func (b *Builder) AddRoot(body Body) actor.Root {
	ref := b.Add(body)
	return actor.Root{Pack: b.id, Offset: ref.Offset, Length: ref.Length, Sum: Sum(b.data[ref.Offset:])}
}

// Finish returns the whole pack.
func (b *Builder) Finish() []byte {
	sum := Sum(b.data)
	return append(b.data, sum[:]...)
}

// Check checks a whole pack, and returns the name in its header.
func Check(data []byte) (actor.PackID, error) {
	end := len(data) - trailerSize
	if end < headerSize || string(data[:len(magic)]) != magic {
		return actor.PackID{}, fmt.Errorf("not a pack: %w", actor.ErrDamaged)
	}
	if Sum(data[:end]) != [16]byte(data[end:]) {
		return actor.PackID{}, fmt.Errorf("pack fails its checksum: %w", actor.ErrDamaged)
	}
	// Every version keeps the name and the checksum in these places, so that
	// an old node can repair a new node's packs.
	return actor.PackID{N: le.Uint32(data[12:]), Owner: actor.UID(data[16:32]), Fence: actor.Fence(le.Uint64(data[32:]))}, nil
}

// Last finds the last frame of a pack that Check has accepted. Nothing records where
// a frame begins, but its tag fits only one offset.
func Last(id actor.PackID, data []byte) (Ref, bool) {
	end := len(data) - trailerSize
	for start := end - frameOverhead; start >= headerSize; start-- {
		if data[start] != codecRaw && (data[start] != codecZstd || le.Uint32(data[start+1:]) != zstdMagic) {
			continue
		}
		if ref := (Ref{id, le.Uint64(data[40:]), uint32(start), uint32(end - start)}); ref.Matches(data[start:end]) {
			return ref, true
		}
	}
	return Ref{}, false
}
