package pager

import (
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A blockInstall is the pages of one block that an install writes.
type blockInstall struct {
	n    uint32
	set  uint64
	base int      // base is the page of the block at which data and sums begin.
	data []byte   // data has the pages' bytes.
	sums []digest // sums has their digests.
}

// install writes those pages of some runs that are still absent. No page is in two of the runs.
//
// It takes p.mu twice, however many runs there are. An old actor's pages lie in tens of thousands of runs, and the threads
// of its sweep would otherwise queue for that lock, with the faults behind them: see journal/aging.md.
func (p *Pager) install(runs ...actor.PageRun) error {
	parts := make([]blockInstall, 0, len(runs)+1)
	sums := make([]digest, 0, blockPages)
	for _, run := range runs {
		for first, data := run.First, run.Data; len(data) > 0; {
			n, base := first/blockPages, int(first%blockPages)
			count := min(len(data)/pageSize, blockPages-base)
			for page := range slices.Chunk(data[:count*pageSize], pageSize) {
				sums = append(sums, digestOf(page))
			}
			parts = append(parts, blockInstall{n, mask(n, first, first+uint32(count)), base, data, sums[len(sums)-count:]})
			first += uint32(count)
			data = data[count*pageSize:]
		}
	}
	return p.installParts(parts)
}

// installParts is install for pages whose digests are known. It holds no lock while it writes, so installs run side by
// side, and a fault does not wait for one that has other pages.
func (p *Pager) installParts(parts []blockInstall) error {
	p.beginInstall(parts)
	for _, part := range parts {
		for lo, hi := range runs(part.set) {
			run := part.data[(lo-part.base)*pageSize : (hi-part.base)*pageSize]
			off := (int64(part.n)*blockPages + int64(lo)) * pageSize
			if err := p.write(run, off); err != nil {
				// Some may have been written, and the guest may be changing them already.
				p.failUnlessClosed(fmt.Errorf("write to the guest's memory: %w", err))
				p.abandonInstall(parts)
				return err
			}
		}
	}
	p.finishInstall(parts)
	return nil
}

// beginInstall leaves in each part's set only the pages that are absent, and marks those as writing.
// It marks none while it waits for another install, so no two can wait for each other.
func (p *Pager) beginInstall(parts []blockInstall) {
	p.mu.Lock()
	defer p.mu.Unlock()
	isBeingWritten := func(part blockInstall) bool {
		b := p.blocks.find(part.n)
		return b != nil && b.writing&part.set != 0
	}
	for slices.ContainsFunc(parts, isBeingWritten) {
		p.installed.Wait()
	}
	for i := range parts {
		part := &parts[i]
		b := p.blocks.find(part.n)
		if b == nil {
			part.set = 0
			continue
		}
		part.set &= b.absent
		b.writing |= part.set
		p.stopLendingLocked(part.n, b, part.set)
	}
}

// finishInstall makes pages present once they have been written, and keeps their digests.
func (p *Pager) finishInstall(parts []blockInstall) {
	p.endWriting(parts, func(part blockInstall, b *block) {
		for lo, hi := range runs(part.set) {
			for i := lo; i < hi; i++ {
				b.sums.put(i, part.sums[i-part.base])
			}
		}
		p.clearAbsentLocked(part.n, b, part.set)
	})
}

// abandonInstall leaves absent the pages that could not be written.
func (p *Pager) abandonInstall(parts []blockInstall) {
	p.endWriting(parts, func(blockInstall, *block) {})
}

// endWriting clears the marks that beginInstall has set. It calls then, with p.mu held, for each part that had any.
func (p *Pager) endWriting(parts []blockInstall, then func(blockInstall, *block)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, part := range parts {
		if part.set != 0 {
			b := p.blocks.find(part.n)
			b.writing &^= part.set
			then(part, b)
		}
	}
	p.installed.Broadcast()
}

// awaitWritesLocked lets go of p.mu until none of a set of b's pages is being written.
func (p *Pager) awaitWritesLocked(b *block, set uint64) {
	for b.writing&set != 0 {
		p.installed.Wait()
	}
}

// write puts pages into the memory file. Without a filler the guest has no mapping of an absent page, so a plain write
// is safe.
func (p *Pager) write(data []byte, off int64) error {
	if p.filler != nil {
		return p.filler.Fill(data, off)
	}
	_, err := p.file.WriteAt(data, off)
	return err
}
