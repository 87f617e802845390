package pager

import (
	"bytes"
	"cmp"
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

// A guest that fills much new memory in one awake period is loading data, and will not want all of it next time.
// So that memory is kept out of the working set. It takes more than bulkLoadPages of new memory, or
// more than minBulkLoadPages if that is also more than the guest needed of its old memory.
const (
	bulkLoadPages    = 32 << 20 / pageSize
	minBulkLoadPages = 4 << 20 / pageSize
)

// A save takes another thread for each blocksPerSaveThread blocks, up to maxSaveThreads. Both are judgements.
const (
	blocksPerSaveThread = 32
	maxSaveThreads      = 8
)

// Save writes the pages that have changed to Memory, and returns the page map
// for Restore. save makes the sentry save, and alongside runs while the pages
// are compared. After an error, the next Save writes what this one did not.
func (p *Pager) Save(save, alongside func() error) (pageMap []byte, err error) {
	p.endSweep()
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
	case <-p.pendingSave: // The work is still there, so the sentry never sent opSave.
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

// savePages does the work of Save while the sentry waits, with the guest stopped.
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

	err = p.saveBlocks(work)
	p.markUsedLocked(<-touched)
	if err != nil {
		return nil, fmt.Errorf("save memory: %w", err)
	}
	if err := p.discardLocked(work); err != nil {
		return nil, fmt.Errorf("discard freed memory: %w", err)
	}
	p.memory.MarkUsed(p.usedLocked())
	return p.blocks.encode(), nil
}

// saveBlocks calls saveBlock on several threads, each of which takes the next block in turn.
func (p *Pager) saveBlocks(work []presentBlock) error {
	var next atomic.Int64
	var wg sync.WaitGroup
	errs := make([]error, min(len(work)/blocksPerSaveThread+1, runtime.GOMAXPROCS(0), maxSaveThreads))
	for thread := range errs {
		wg.Go(func() {
			buf, free := buffer.Get(blockPages * pageSize)
			defer free()
			for errs[thread] == nil {
				i := next.Add(1) - 1
				if i >= int64(len(work)) {
					return
				}
				errs[thread] = p.saveBlock(&work[i], buf)
			}
		})
	}
	wg.Wait()
	return cmp.Or(errs...)
}

// presentLocked lists, in order, the blocks that have pages in the memory file. It fails if those and the absent pages
// together are over the limit.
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
			inFile := mask(n, s.start, s.end)
			pages := inFile &^ w.b.absent
			if p.filler != nil && inFile&w.b.absent&^w.b.writing != 0 {
				err := fmt.Errorf("block %d has a page that the pager did not put there", n)
				p.failUnlessClosed(err) // The guest may have read that page.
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
	b := w.b
	base := int64(w.n) * blockPages * pageSize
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
				continue
			}
			sums[i] = digestOf(page)
			if b.stored>>i&1 == 0 || b.sums.get(i) != sums[i] {
				changed |= 1 << i
			}
		}
	}
	b.used |= changed
	for lo, hi := range runs(changed) {
		err := p.memory.WriteAt(buf[lo*pageSize:hi*pageSize], base+int64(lo)*pageSize)
		for i := lo; i < hi; i++ {
			if err != nil {
				sums[i] = digest{} // The write may have happened in part, so the next save repeats it.
			}
			b.stored |= 1 << i
			b.sums.put(i, sums[i])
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
				b.sums = digests{} // The discard may have happened in part.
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
	bulkLoad := fresh > bulkLoadPages || old > 0 && fresh > max(minBulkLoadPages, old)
	for n, b := range p.blocks.all() {
		used := b.stored &^ b.absent
		if used == 0 {
			continue
		}
		if bulkLoad && p.amidFreshLocked(n) {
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
