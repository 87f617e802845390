// Package varint reads and writes the fields of stored records.
package varint

import (
	"encoding/binary"
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Writer is a record being written.
type Writer []byte

// Uint appends an unsigned varint.
func (w *Writer) Uint(v uint64) { *w = binary.AppendUvarint(*w, v) }

// Uint32 appends an unsigned varint.
func (w *Writer) Uint32(v uint32) { w.Uint(uint64(v)) }

// Len appends a count as an unsigned varint.
func (w *Writer) Len(n int) { w.Uint(uint64(n)) }

// Delta appends v - from, modulo 2^32, as a signed varint.
func (w *Writer) Delta(from, v uint32) { *w = binary.AppendVarint(*w, int64(int32(v-from))) }

// Fixed appends eight bytes, lowest first.
func (w *Writer) Fixed(v uint64) { *w = binary.LittleEndian.AppendUint64(*w, v) }

// Bytes appends b as it is.
func (w *Writer) Bytes(b []byte) { *w = append(*w, b...) }

// Reader reads what Writer wrote. After its first failure it returns zeros,
// so a decoder need only check End.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads data.
func NewReader(data []byte) *Reader { return &Reader{rest: data} }

// Require makes the reader fail unless ok, and reports whether it is still free of failures.
func (r *Reader) Require(ok bool) bool {
	if !ok {
		r.failed = true
		r.rest = nil
	}
	return !r.failed
}

// Uint reads a number, and fails if it is above limit.
func (r *Reader) Uint(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if !r.Require(n > 0 && v <= limit) {
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Uint32 reads a number that fits 32 bits.
func (r *Reader) Uint32() uint32 { return uint32(r.Uint(1<<32 - 1)) }

// Len reads a count of things that each take at least a byte. It fails if fewer bytes are left, so that a false count
// cannot exhaust memory.
func (r *Reader) Len() int { return int(r.Uint(uint64(len(r.rest)))) }

// Delta reads a difference, and adds it to from.
func (r *Reader) Delta(from uint32) uint32 {
	v := r.Uint32()
	// This undoes the zigzag encoding of a signed varint.
	return from + (v>>1 ^ -(v & 1))
}

// Fixed reads eight bytes.
func (r *Reader) Fixed() uint64 {
	if b := r.Bytes(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Bytes returns the next n bytes without copying them, or nil.
func (r *Reader) Bytes(n int) []byte {
	if !r.Require(n <= len(r.rest)) {
		return nil
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

// End returns an error that wraps actor.ErrDamaged unless all the data was read without failure.
func (r *Reader) End(what string) error {
	if !r.Require(len(r.rest) == 0) {
		return fmt.Errorf("malformed %s: %w", what, actor.ErrDamaged)
	}
	return nil
}
