package guestlog

import (
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// pieceSize bounds a chunk that is growing, so that old bytes can be let go in small steps.
	pieceSize = 16 << 10
	// maxChunks bounds the overhead of a guest that writes a byte in each incarnation.
	maxChunks = 1024
)

// Buffer has the latest output of one guest. It is safe for concurrent use.
type Buffer struct {
	mu   sync.Mutex
	next Position
	// taken is the position up to which Take has returned the output.
	taken  Position
	chunks []Chunk
	size   int
}

// SetFence names the incarnation that writes the next bytes.
func (b *Buffer) SetFence(f actor.Fence) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.next.Fence = f
}

// Write appends p, and drops the oldest output beyond Max. It never fails, and never waits for a reader.
func (b *Buffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := len(b.chunks)
	if n == 0 || b.chunks[n-1].End() != b.next || len(b.chunks[n-1].Text)+len(p) > pieceSize {
		b.chunks = append(b.chunks, Chunk{Position: b.next})
	}
	last := &b.chunks[len(b.chunks)-1]
	last.Text = append(last.Text, p...)
	b.next = last.End()
	b.size += len(p)
	for b.size-len(b.chunks[0].Text) >= Max || len(b.chunks) > maxChunks {
		b.size -= len(b.chunks[0].Text)
		b.chunks = slices.Delete(b.chunks, 0, 1)
	}
	return len(p), nil
}

// Since returns the buffered output from a position on.
func (b *Buffer) Since(from Position) []Chunk {
	b.mu.Lock()
	defer b.mu.Unlock()
	return Since(from, b.chunks)
}

// Take returns the output that no earlier call of Take returned. A template has no fence, and keeps none of its output.
func (b *Buffer) Take() []Chunk {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next.Fence == actor.TemplateFence {
		return nil
	}
	fresh := Since(b.taken, b.chunks)
	b.taken = b.next
	return fresh
}

// Size returns the number of bytes in the buffer.
func (b *Buffer) Size() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return int64(b.size)
}
