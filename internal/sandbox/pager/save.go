package pager

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// ErrOverLimit means that a guest held more memory than its limit when it was saved.
var ErrOverLimit = errors.New("over the memory limit")

// bulkLoadPages is the most new memory that counts as used. A guest that fills more
// than this in one wake is loading data, and will not want all of it next time.
// So is one that fills more than minBulkLoadPages, and more than it needed of its old memory.
const bulkLoadPages, minBulkLoadPages = 32 << 20 / pageSize, 4 << 20 / pageSize

// Save writes the pages that have changed to Memory, and returns the page map
// for Restore. save makes the sentry save, and alongside runs while the pages
// are compared. After an error, the next Save writes what this one did not.
func (p *Pager) Save(save, alongside func() error) (pageMap []byte, err error) {
	done := make(chan error, 1)
	p.pendingSave <- func() {
		other := make(chan error, 1)
		go func() { other <- alongside() }()
		var err error
		pageMap, err = p.savePages()
		done <- errors.Join(err, <-other)
	}
	err = save()
	select {
	case <-p.pendingSave:
		if err == nil {
			err = errors.New("the sandbox did not save its memory")
		}
		return nil, err
	default:
	}
	if err := errors.Join(err, <-done); err != nil {
		return nil, err
	}
	return pageMap, nil
}

// presentBlock is the pages of one block that are in the memory file.
type presentBlock struct {
	n     uint32
	b     *block
	pages uint64
}

func (p *Pager) savePages() (pageMap []byte, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A page that is being written still counts as absent, yet the guest may have changed it.
	// Installs that begin meanwhile do no harm, since the guest is stopped.
	for _, b := range p.blocks.all() {
		p.awaitWritesLocked(b, b.writing)
	}
	defer p.blocks.prune()
	work, err := p.presentLocked()
	if err != nil {
		return nil, err
	}

	touched := make(chan []span, 1)
	go func() { touched <- p.touchedLocked() }()

	var next atomic.Int64
	var wg sync.WaitGroup
	errs := make([]error, min(len(work)/32+1, runtime.GOMAXPROCS(0), 8))
	for w := range errs {
		wg.Go(func() {
			buf, free := buffer.Get(blockPages * pageSize)
			defer free()
			for i := next.Add(1) - 1; i < int64(len(work)) && errs[w] == nil; i = next.Add(1) - 1 {
				errs[w] = p.saveBlock(&work[i], buf)
			}
		})
	}
	wg.Wait()
	p.markUsedLocked(<-touched)
	for _, err := range errs {
		if err != nil {
			return nil, fmt.Errorf("save memory: %w", err)
		}
	}
	if err := p.discardLocked(work); err != nil {
		return nil, fmt.Errorf("discard freed memory: %w", err)
	}
	p.memory.MarkUsed(p.usedLocked())
	return p.blocks.encode(), nil
}

// presentLocked lists, in order, the blocks that have pages in the memory file.
func (p *Pager) presentLocked() (work []presentBlock, err error) {
	total := p.absent.Load() * pageSize
	for end := int64(0); ; {
		start, err := p.file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return work, nil
		}
		if err == nil {
			end, err = p.file.Seek(start, unix.SEEK_HOLE)
		}
		if err != nil {
			return nil, err
		}
		if end <= start || end > maxPages*pageSize || (start|end)%pageSize != 0 {
			return nil, fmt.Errorf("the memory file has data at %#x to %#x", start, end)
		}
		s := span{uint32(start / pageSize), uint32(end / pageSize)}
		for n := s.start / blockPages; n*blockPages < s.end; n++ {
			if len(work) == 0 || work[len(work)-1].n != n {
				work = append(work, presentBlock{n: n, b: p.blocks.at(n)})
			}
			w := &work[len(work)-1]
			pages := mask(n, s.start, s.end) &^ w.b.absent
			if p.filler != nil && mask(n, s.start, s.end)&w.b.absent&^w.b.writing != 0 {
				err := fmt.Errorf("block %d has a page that the pager did not put there", n)
				p.failUnlessClosed(err) // the guest may have read it
				return nil, err
			}
			w.pages |= pages
			total += int64(bits.OnesCount64(pages)) * pageSize
			if total > p.limit {
				return nil, ErrOverLimit
			}
		}
	}
}

var zeroPage [pageSize]byte

// saveBlock writes the pages that have changed, and takes those of zeros out of w.pages.
func (p *Pager) saveBlock(w *presentBlock, buf []byte) error {
	b, base := w.b, int64(w.n)*blockPages*pageSize
	var changed uint64
	var sums [blockPages]digest
	for lo, hi := range runs(w.pages) {
		if _, err := p.file.ReadAt(buf[lo*pageSize:hi*pageSize], base+int64(lo)*pageSize); err == io.EOF {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		for i := lo; i < hi; i++ {
			page := buf[i*pageSize:][:pageSize]
			if bytes.Equal(page, zeroPage[:]) {
				w.pages &^= 1 << i
			} else if sums[i] = digestOf(page); b.stored>>i&1 == 0 || b.sums == nil || b.sums[i] != sums[i] {
				changed |= 1 << i
			}
		}
	}
	b.used |= changed
	for lo, hi := range runs(changed) {
		err := p.memory.WriteAt(buf[lo*pageSize:hi*pageSize], base+int64(lo)*pageSize)
		for i := lo; i < hi; i++ {
			if err != nil {
				sums[i] = digest{} // the write may have happened in part
			}
			b.stored |= 1 << i
			b.setSum(i, sums[i])
		}
		if err != nil {
			return err
		}
		p.written.Add(int64(hi-lo) * pageSize)
	}
	return nil
}

// discardLocked discards the stored pages that are neither absent nor among kept.
func (p *Pager) discardLocked(kept []presentBlock) error {
	var gone []span
	for n, b := range p.blocks.all() {
		set := b.stored &^ b.absent
		if len(kept) > 0 && kept[0].n == n {
			set &^= kept[0].pages
			kept = kept[1:]
		}
		gone = appendSpans(gone, n, set)
	}
	for _, s := range gone {
		size := int64(s.end-s.start) * pageSize
		err := p.memory.Discard(int64(s.start)*pageSize, size)
		for n, b := range p.blocks.within(s.start, s.end) {
			if err == nil {
				b.stored &^= mask(n, s.start, s.end)
			} else {
				b.sums = nil // the discard may have happened in part
			}
		}
		if err != nil {
			return err
		}
		p.discarded.Add(size)
	}
	return nil
}

// usedLocked returns the stored pages that the guest has used since it woke.
func (p *Pager) usedLocked() (pages []uint32) {
	fresh, old := 0, 0
	for _, b := range p.blocks.all() {
		fresh += bits.OnesCount64(b.stored &^ b.restored)
		old += bits.OnesCount64(b.stored & b.restored &^ b.absent)
	}
	loading := fresh > bulkLoadPages || old > 0 && fresh > max(minBulkLoadPages, old)
	for n, b := range p.blocks.all() {
		used := b.stored &^ b.absent
		if used == 0 {
			continue
		}
		if loading && p.amidFreshLocked(n) {
			continue
		}
		pages = appendPages(pages, n, used&(b.used|^p.shared.cold[n].Load()))
	}
	return pages
}

// amidFreshLocked reports whether block n is part of 2 MiB that is all new.
func (p *Pager) amidFreshLocked(n uint32) bool {
	const blocks = 2 << 20 / pageSize / blockPages
	fresh := func(n uint32) bool {
		b := p.blocks.find(n)
		return b != nil && b.stored&^b.restored == ^uint64(0)
	}
	start, end := n, n
	for end-start < blocks && fresh(end) {
		end++
	}
	for end > n && end-start < blocks && start > 0 && fresh(start-1) {
		start--
	}
	return end-start == blocks
}
