package pager

import (
	"context"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/pager/sealed"
	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// Guests that began from one checkpoint can borrow the pages that they have not changed from one sealed file.
//
// A lent page is an absent page that the guest's processes may read in that file, where it has the same offset. For all else
// it is absent like any other: the sentry asks for it before it uses the page itself or lets a process write to it, and a
// save skips it. So the only new rules are these:
//
//   - Only a page that has never been in the memory file is lent.
//   - The sentry is told that a page is no longer lent before that page is put in the memory file.
//   - No guess loads a lent page, but for a small working set.
//
// The other end is patch 0640-borrowed-pages. journal/shared-memory.md has the measurements.
const (
	// The pager asks for a loan before a guess of askPages or more, and after each askEvery pages of faults.
	askPages = 16 << 20 / pageSize
	askEvery = 4 << 20 / pageSize
	// The lent pages of a working set are copied ahead if there are at most copiedAhead. They are likely to be written.
	copiedAhead = 16 << 20 / pageSize

	// A fault that copies one page takes about as long as copying pagesPerCopy in bulk. So an awake period's writes copy one page
	// each, which keeps a light guest small, until they have cost as much as copying all the rest would. After that the
	// window doubles with each widerEvery faults, up to widestCopy pages.
	pagesPerCopy = 16
	widerEvery   = 32
	widestCopy   = 512
)

// A Lender finds loans for one guest.
type Lender interface {
	// Offer returns a loan, or nil if none is worth it now. wanted has pages that the guest has just loaded, or is about to
	// for lack of a loan. It is not called again once it has returned a loan.
	Offer(ctx context.Context, wanted []uint32) *Loan
}

// A Loan is a sealed file that has some of a guest's pages.
type Loan struct {
	// Pages has the pages that are the same in the file as in Memory. Its keys are the numbers of blocks of 64 pages.
	Pages map[uint32]uint64
	// Await returns the file once it is complete. The file must stay open until the pager has been closed.
	Await func(context.Context) (*sealed.File, error)
}

// loanState is the pager's side of a loan.
type loanState struct {
	asking sync.Mutex // asking is held during an Offer, and is taken before Pager.mu.
	taken  atomic.Bool

	pages atomic.Int64 // pages counts the lent pages.

	// Pager.mu guards the rest. Both file and bitmap are nil until the file is complete.
	file   *sealed.File
	bitmap *sharedWords // bitmap is the sentry's copy of each block.lent. The pager never reads it.
	copies int          // copies counts this awake period's faults on lent pages.
	missed []uint32     // missed has the pages that faults have loaded since the Lender was last told.
}

// Lent returns the bytes of the absent pages that a loan has, or soon will.
func (p *Pager) Lent() int64 { return p.loan.pages.Load() * pageSize }

// considerLoan asks for a loan, unless the guest has had one. It does not wait for the file.
func (p *Pager) considerLoan(ctx context.Context, wanted []uint32) {
	if p.Lender == nil {
		return
	}
	p.loan.asking.Lock()
	defer p.loan.asking.Unlock()
	if p.loan.taken.Load() {
		return
	}
	loan := p.Lender.Offer(ctx, wanted)
	if loan == nil {
		return
	}
	p.loan.taken.Store(true)
	p.mu.Lock()
	for n, set := range loan.Pages {
		if b := p.blocks.find(n); b != nil {
			b.lent = set & b.pristine
			p.loan.pages.Add(int64(bits.OnesCount64(b.lent)))
		}
	}
	p.mu.Unlock()
	// Close does not wait for this, since HandOver may be waiting for the caller of Close.
	go func() {
		if p.borrow(loan) != nil {
			p.endLoan() // The guest gets its pages from Memory, as if there had been no offer.
		}
	}()
}

// noteMissedLocked has a loan considered in the background, once faults have loaded enough.
//
// Preconditions: p.mu is held, by one of p.tasks.
func (p *Pager) noteMissedLocked(pages []uint32) {
	if p.Lender == nil || p.loan.taken.Load() {
		return
	}
	p.loan.missed = append(p.loan.missed, pages...)
	if missed := p.loan.missed; len(missed) >= askEvery {
		p.loan.missed = nil
		p.tasks.Go(func() { p.considerLoan(p.prefetchCtx, missed) })
	}
}

// borrow waits for a loan's file, and gives it to the sentry.
func (p *Pager) borrow(loan *Loan) error {
	file, err := loan.Await(p.ctx)
	if err != nil {
		return err
	}
	bitmap, theirs, err := newSharedWords(maxPages / blockPages)
	if err != nil {
		return err
	}
	defer theirs.Close()
	p.mu.Lock()
	if err := p.ctx.Err(); err != nil {
		p.mu.Unlock()
		bitmap.close()
		return err
	}
	for n, b := range p.blocks.all() {
		if b.lent != 0 {
			bitmap.words[n].Store(b.lent)
		}
	}
	p.loan.file, p.loan.bitmap = file, bitmap
	p.mu.Unlock()
	return p.HandOver(file.Descriptor(), theirs)
}

// endLoan makes the lent pages ordinary absent ones.
func (p *Pager) endLoan() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n, b := range p.blocks.all() {
		p.stopLendingLocked(n, b, b.lent)
	}
}

// closeLoan is the last part of Close.
func (p *Pager) closeLoan() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.loan.bitmap != nil {
		p.loan.bitmap.close()
	}
	p.loan.file, p.loan.bitmap = nil, nil
}

// stopLendingLocked keeps a set of block n's pages from being lent from now on.
//
// Preconditions: p.mu is held.
func (p *Pager) stopLendingLocked(n uint32, b *block, set uint64) {
	b.pristine &^= set
	set &= b.lent
	if set == 0 {
		return
	}
	b.lent &^= set
	p.loan.pages.Add(-int64(bits.OnesCount64(set)))
	if p.loan.bitmap != nil {
		p.loan.bitmap.words[n].Store(b.lent)
	}
}

// lentOf returns the lent ones of some sorted pages, and the others.
func (p *Pager) lentOf(pages []uint32) (borrowed, rest []uint32) {
	if p.loan.pages.Load() == 0 {
		return nil, pages
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for n, set := range setsOf(pages) {
		if b := p.blocks.find(n); b != nil {
			borrowed = appendPages(borrowed, n, set&b.lent)
			rest = appendPages(rest, n, set&^b.lent)
		}
	}
	return borrowed, rest
}

// copyLent installs those of the sorted pages that the loan's file has, and adds the bytes to count. It returns the others.
// The caller has marked them all as loading.
func (p *Pager) copyLent(pages []uint32, count *atomic.Int64) (rest []uint32, err error) {
	borrowed, rest := p.lentOf(pages)
	if len(borrowed) == 0 {
		return pages, nil
	}
	p.mu.Lock()
	file := p.loan.file
	p.mu.Unlock()
	if file == nil {
		return pages, nil
	}
	buf, free := buffer.Get(blockPages * pageSize)
	defer free()
	for n, set := range setsOf(borrowed) {
		for lo, hi := range runs(set) {
			first := n*blockPages + uint32(lo)
			data := buf[:(hi-lo)*pageSize]
			if _, err := file.Descriptor().ReadAt(data, int64(first)*pageSize); err != nil {
				return nil, fmt.Errorf("read the shared pages: %w", err)
			}
			count.Add(int64(len(data)))
			if err := p.install(actor.PageRun{First: first, Data: data}); err != nil {
				return nil, err
			}
		}
	}
	return rest, nil
}

// copyWindowLocked returns the pages of within to copy for a fault on one that is lent.
//
// Preconditions: p.mu is held.
func (p *Pager) copyWindowLocked(page uint32, within span) span {
	p.loan.copies++
	lone := int(p.loan.pages.Load() / pagesPerCopy)
	doublings := min(max(p.loan.copies-lone, 0)/widerEvery, bits.Len(widestCopy)-1)
	width := uint32(1) << doublings
	s := span{page &^ (width - 1), page&^(width-1) + width}

	// A run of writes gets half its length more.
	var below uint32
	for below < 2*maxWindow && p.blocks.has(page-below-1, faulted) {
		below++
	}
	return span{max(s.start, within.start), min(max(s.end, page+below/2), within.end)}
}
