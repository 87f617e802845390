package overlay

import (
	"crypto/subtle"
	"os"
	"sync"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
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

	// repairing keeps writes out during a repair, so that the sums agree with the file. It is taken before mu.
	repairing sync.RWMutex

	mu      sync.Mutex
	written pageset.Set // written has the pages that may be other than zeros.
	sums    map[int64]*[pageSize]byte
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

// read gives zeros for what cannot be read, which is then damage like any other.
func (p *parity) read(into []byte, off int64) {
	n, _ := p.file.ReadAt(into, off)
	clear(into[n:])
}

// markWritten notes that some pages are about to be written, and reports whether any has been before.
func (p *parity) markWritten(off int64, size int) (before bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for page := off / pageSize; page < (off+int64(size))/pageSize; page++ {
		before = !p.written.Add(uint32(page)) || before
	}
	return before
}

// write writes whole pages. No two calls may have the same page at once.
func (p *parity) write(run []byte, off int64) error {
	p.repairing.RLock()
	defer p.repairing.RUnlock()
	if p.markWritten(off, len(run)) {
		old, free := buffer.Get(len(run))
		defer free()
		p.read(old, off)
		p.add(old, off) // This takes them out of the sums.
	}
	_, err := p.file.WriteAt(run, off)
	if err != nil { // A part may have been written.
		run = make([]byte, len(run))
		p.read(run, off)
	}
	p.add(run, off)
	return err
}

// add adds whole pages to their sums.
func (p *parity) add(run []byte, off int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := 0; i < len(run); i += pageSize {
		sum := p.sumLocked(off + int64(i))
		subtle.XORBytes(sum, sum, run[i:])
	}
}

// repair makes the page at off again from the rest of its column, and returns it decrypted.
// It returns nil if another page of that column is damaged too.
func (p *parity) repair(off int64, s *seal) []byte {
	p.repairing.Lock()
	defer p.repairing.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	sealed := [pageSize]byte(p.sumLocked(off))
	page := make([]byte, pageSize, pageSize+tagSize)
	for at := column(off); at < column(off)+stripeSize; at += rowSize {
		if at != off {
			p.read(page, at)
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
