// Package guestlog holds what guests write to their stdout and stderr.
//
// Every byte has a position that is never used again, not even after a rollback. So the parts that are
// held by a running guest, a checkpoint and a crash record can be merged, and a reader can ask for what is new.
package guestlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Max is about how many of an actor's latest bytes are kept.
const Max = 256 << 10

// Position orders an actor's output.
type Position struct {
	Fence  actor.Fence
	Offset uint64
}

func (p Position) compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Fence, q.Fence), cmp.Compare(p.Offset, q.Offset))
}

// Chunk is a run of output. Its text is never changed.
type Chunk struct {
	Position
	Text []byte
}

// End is the position after its last byte.
func (c Chunk) End() Position { return Position{c.Fence, c.Offset + uint64(len(c.Text))} }

// skip returns the chunk without its first n bytes.
func (c Chunk) skip(n int) Chunk { return Chunk{Position{c.Fence, c.Offset + uint64(n)}, c.Text[n:]} }

// Since returns the bytes from a position on, each once and in order.
func Since(from Position, chunks []Chunk) (fresh []Chunk) {
	for _, c := range slices.SortedFunc(slices.Values(chunks), func(a, b Chunk) int { return a.compare(b.Position) }) {
		if c.End().compare(from) <= 0 || len(c.Text) == 0 {
			continue
		}
		if c.compare(from) < 0 {
			c = c.skip(int(from.Offset - c.Offset))
		}
		fresh = append(fresh, c)
		from = c.End()
	}
	return fresh
}

// Last returns the last n bytes of chunks that are in order. It may change the slice.
func Last(n int, chunks []Chunk) []Chunk {
	for i, c := range slices.Backward(chunks) {
		n -= len(c.Text)
		if n <= 0 {
			chunks[i] = c.skip(-n)
			return chunks[i:]
		}
	}
	return chunks
}

// Text joins chunks that are in order.
func Text(chunks []Chunk) (text []byte) {
	for _, c := range chunks {
		text = append(text, c.Text...)
	}
	return text
}

// LastLines returns the last n lines of text.
func LastLines(n int, text []byte) []byte {
	start := len(text)
	for ; n > 0 && start > 0; n-- {
		start = bytes.LastIndexByte(text[:start-1], '\n') + 1
	}
	return text[start:]
}

// maxHeader is the most bytes that the three numbers before a chunk's text can take.
const maxHeader = 3 * binary.MaxVarintLen64

// Fill appends chunks to page until it has about size bytes, and returns what did not fit. A chunk is:
//
//	uvarint  the fence. Zero ends the page
//	uvarint  the offset
//	uvarint  the length
//	         the text
func Fill(page []byte, size int, chunks []Chunk) (_ []byte, rest []Chunk) {
	for i, c := range chunks {
		n := min(len(c.Text), max(0, size-len(page)-maxHeader))
		if n > 0 {
			for _, number := range []uint64{uint64(c.Fence), c.Offset, uint64(n)} {
				page = binary.AppendUvarint(page, number)
			}
			page = append(page, c.Text[:n]...)
		}
		if n < len(c.Text) {
			return page, append([]Chunk{c.skip(n)}, chunks[i+1:]...)
		}
	}
	return page, nil
}

// Parse returns the chunks of a page, and how many bytes they take.
func Parse(page []byte) (chunks []Chunk, used int) {
	for {
		var numbers [3]uint64
		at := used
		for i := range numbers {
			var n int
			numbers[i], n = binary.Uvarint(page[at:])
			if n <= 0 {
				return chunks, used
			}
			at += n
		}
		fence := numbers[0]
		offset := numbers[1]
		length := numbers[2]
		if fence == 0 || length > uint64(len(page)-at) {
			return chunks, used
		}
		used = at + int(length)
		chunks = append(chunks, Chunk{Position{actor.Fence(fence), offset}, page[at:used:used]})
	}
}
