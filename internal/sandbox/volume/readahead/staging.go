package readahead

import (
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// linger is how long a chunk is kept for the kernel after its last read of it. The kernel reads nothing of a file that has been
// deleted, or that it has cached. A read that comes later still goes to the device. The value is a judgement.
const linger = 20 * time.Millisecond

var chunkBuffers = buffer.NewPool(chunkBlocks*blockSize, 0)

// staging holds the chunks that a sweep has loaded, until the kernel has read them. The zero staging is empty.
//
// This is the one part of reading ahead in which a mistake would give a wrong byte. A chunk is listed before it is loaded, and each write
// is noted after it has reached the device and before it is acknowledged. So a write is either in what is loaded, or is noted in the chunk.
type staging struct {
	mu     sync.RWMutex // mu is held for writing to list or unlist a chunk, so a buffer is never read after it has been given back.
	chunks []*stagedChunk
}

// A stagedChunk is a copy of some of a chunk's blocks.
type stagedChunk struct {
	first uint32
	data  []byte
	read  chan struct{} // read gets a value after each read.

	mu       sync.Mutex // mu guards all that follows.
	loaded   [chunkBlocks]bool
	written  [chunkBlocks]bool
	expected [chunkBlocks]bool // expected marks the blocks that the kernel has been asked for, and has not read.
}

// open lists an empty chunk that begins at a block, until done is called.
func (s *staging) open(first uint32) (c *stagedChunk, done func()) {
	data, free := chunkBuffers.Get()
	clear(data) // A Source leaves out zeros.
	c = &stagedChunk{first: first, data: data, read: make(chan struct{}, 1)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.chunks = append(s.chunks, c)
	return c, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.chunks = slices.DeleteFunc(s.chunks, func(other *stagedChunk) bool { return other == c })
		free()
	}
}

// readAt fills p and reports true, if one chunk has all of its blocks as they are now.
func (s *staging) readAt(p []byte, off int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, c := range s.chunks {
		start := off - int64(c.first)*blockSize
		if start >= 0 && start+int64(len(p)) <= int64(len(c.data)) && c.take(int(start/blockSize), len(p)/blockSize) {
			copy(p, c.data[start:])
			return true
		}
	}
	return false
}

// noteWrite says that n bytes at off may have changed.
func (s *staging) noteWrite(off, n int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, c := range s.chunks {
		start := off/blockSize - int64(c.first)
		c.mu.Lock()
		for i := max(start, 0); i < min(start+n/blockSize, chunkBlocks); i++ {
			c.written[i] = true
		}
		c.mu.Unlock()
	}
}

// take reports whether count blocks, from the chunk's ith on, may be read from it.
func (c *stagedChunk) take(i, count int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Contains(c.loaded[i:i+count], false) || slices.Contains(c.written[i:i+count], true) {
		return false
	}
	clear(c.expected[i : i+count])
	select {
	case c.read <- struct{}{}:
	default:
	}
	return true
}

// put is for Source.Load.
func (c *stagedChunk) put(first uint32, data []byte) error {
	copy(c.data[(first-c.first)*blockSize:], data)
	return nil
}

func (c *stagedChunk) contents(block uint32) []byte {
	return c.data[(block-c.first)*blockSize:][:blockSize]
}

// offer says that some blocks have been loaded, and that the kernel is about to read a plan of them. No put may follow.
func (c *stagedChunk) offer(blocks []uint32, plan *Plan) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, block := range blocks {
		c.loaded[block-c.first] = true
	}
	for _, block := range slices.Concat(plan.metadata, plan.data) {
		c.expected[block-c.first] = true
	}
}

// awaitReads returns when the kernel has read the plan, or seems to want no more of it.
func (c *stagedChunk) awaitReads() {
	for deadline := time.Now().Add(10 * linger); c.expectsReads() && time.Now().Before(deadline); {
		select {
		case <-c.read:
		case <-time.After(linger):
			return
		}
	}
}

func (c *stagedChunk) expectsReads() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.expected[:], true)
}
