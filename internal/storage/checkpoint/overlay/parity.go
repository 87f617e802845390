package overlay

import (
	"crypto/subtle"
	"os"
	"sync"

	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// A spill file is divided into stripes, and each stripe into rows. RAM holds the XOR of each stripe's rows, from which any one
// row can be made again. These sizes make that 32 bytes for each page, which is about what the page's seal takes.
const (
	rowSize    = 64 << 10
	stripeSize = 8 << 20
)

// parity writes to a spill file, and repairs it. It is safe for concurrent use.
type parity struct {
	file *os.File

	mu   sync.Mutex
	size int64 // size is how far the file has been written.
	sums map[int64]*[pageSize]byte
}

func newParity(file *os.File) *parity {
	return &parity{file: file, sums: map[int64]*[pageSize]byte{}}
}

// column returns the offset of the first of the pages that share a sum with the one at off.
func column(off int64) int64 { return off - off%stripeSize + off%rowSize }

func (p *parity) sumLocked(off int64) []byte {
	if p.sums[column(off)] == nil {
		p.sums[column(off)] = new([pageSize]byte)
	}
	return p.sums[column(off)][:]
}

// readLocked gives zeros for what has never been written. It does so too for what cannot be read, which is then damage like any other.
func (p *parity) readLocked(into []byte, off int64) {
	n := 0
	if off < p.size {
		n, _ = p.file.ReadAt(into, off)
	}
	clear(into[n:])
}

// write writes whole pages.
func (p *parity) write(run []byte, off int64) error {
	change, free := buffer.Get(len(run))
	defer free()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.readLocked(change, off)
	_, err := p.file.WriteAt(run, off)
	p.size = max(p.size, off+int64(len(run)))
	if err != nil { // A part may have been written.
		run = make([]byte, len(run))
		p.readLocked(run, off)
	}
	subtle.XORBytes(change, change, run)
	for i := 0; i < len(run); i += pageSize {
		sum := p.sumLocked(off + int64(i))
		subtle.XORBytes(sum, sum, change[i:])
	}
	return err
}

// repair makes the page at off again from the rest of its column, and returns it decrypted.
// It returns nil if another page of that column is damaged too.
func (p *parity) repair(off int64, s *seal) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	sealed := [pageSize]byte(p.sumLocked(off))
	page := make([]byte, pageSize, pageSize+tagSize)
	for at := column(off); at < column(off)+stripeSize; at += rowSize {
		if at != off {
			p.readLocked(page, at)
			subtle.XORBytes(sealed[:], sealed[:], page)
		}
	}
	copy(page, sealed[:])
	if !s.open(page) {
		return nil
	}
	_, _ = p.file.WriteAt(sealed[:], off) // If this fails, the next read repairs the page again.
	return page
}
