package pager

import "fmt"

// install writes those of a run of pages, all in one block, that are still absent. It holds no lock while it writes, so
// installs run side by side, and a fault does not wait for one that has other pages.
func (p *Pager) install(first uint32, data []byte) error {
	var sums [blockPages]digest
	n := first / blockPages
	base := int(first % blockPages)
	count := len(data) / pageSize
	for i := range count {
		sums[base+i] = digestOf(data[i*pageSize:][:pageSize])
	}
	return p.installSet(n, mask(n, first, first+uint32(count)), base, data, &sums)
}

// installSet is install for any set of block n's pages. data begins at the block's page base.
func (p *Pager) installSet(n uint32, set uint64, base int, data []byte, sums *[blockPages]digest) error {
	b, set := p.beginInstall(n, set)
	if set == 0 {
		return nil
	}
	for lo, hi := range runs(set) {
		run := data[(lo-base)*pageSize : (hi-base)*pageSize]
		off := (int64(n)*blockPages + int64(lo)) * pageSize
		if err := p.write(run, off); err != nil {
			// Some may have been written, and the guest may be changing them already.
			p.failUnlessClosed(fmt.Errorf("write to the guest's memory: %w", err))
			p.mu.Lock()
			defer p.mu.Unlock()
			b.writing &^= set
			p.installed.Broadcast()
			return err
		}
	}
	p.finishInstall(n, b, set, sums)
	return nil
}

// finishInstall makes a set of pages present once they have been written, and keeps their digests.
func (p *Pager) finishInstall(n uint32, b *block, set uint64, sums *[blockPages]digest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	b.writing &^= set
	p.installed.Broadcast()
	for lo, hi := range runs(set) {
		for i := lo; i < hi; i++ {
			b.sums.put(i, sums[i])
		}
	}
	p.clearAbsentLocked(n, b, set)
}

// beginInstall marks as writing those of a set of block n's pages that are absent, and returns them.
func (p *Pager) beginInstall(n uint32, set uint64) (*block, uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.blocks.find(n)
	if b == nil {
		return nil, 0
	}
	p.awaitWritesLocked(b, set)
	set &= b.absent
	b.writing |= set
	p.stopLendingLocked(n, b, set)
	return b, set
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
