// Package buffer lends large buffers.
//
// A sync.Pool alone does badly on a node whose heap is near its limit. The collector empties
// it, the new buffers bring the next collection nearer, and so on: a small wake made
// 55 MB of garbage, and cost two collections. So a few buffers are kept permanently.
package buffer

import (
	"math/bits"
	"sync"
)

// Pool lends buffers of one size. They are not cleared between uses.
type Pool struct {
	size int
	kept chan *[]byte // These buffers survive garbage collection.
	more sync.Pool    // The collector may free these.
}

// NewPool returns a pool that keeps up to keep buffers through any collection.
func NewPool(size, keep int) *Pool { return &Pool{size: size, kept: make(chan *[]byte, keep)} }

// Get returns a buffer, and a function to call, once, when nothing refers to it any more.
func (p *Pool) Get() (data []byte, free func()) {
	var buf *[]byte
	select {
	case buf = <-p.kept:
	default:
		buf, _ = p.more.Get().(*[]byte)
		if buf == nil {
			buf = new(make([]byte, p.size))
		}
	}
	return *buf, func() {
		select {
		case p.kept <- buf:
		default:
			p.more.Put(buf)
		}
	}
}

// keptBytesPerSize bounds the bytes that each shared pool keeps permanently. The value is a judgement.
const keptBytesPerSize = 2 << 20

// bySize has a pool for each power of two.
var bySize = func() (pools [bits.UintSize - 1]*Pool) {
	for class := range pools {
		pools[class] = NewPool(1<<class, min(keptBytesPerSize>>class, 32))
	}
	return pools
}()

// Get is Pool.Get for n bytes, from pools that the whole process shares.
func Get(n int) (data []byte, free func()) {
	data, free = bySize[bits.Len(uint(max(n, 1)-1))].Get()
	return data[:n], free
}
