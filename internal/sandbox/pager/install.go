package pager

// chutePages is the least for which a load opens a chute.
const chutePages = 8 << 20 / pageSize

// install writes those of a run of pages, all in one block, that are still absent.
// It holds no lock while it does, so installs run side by side, and faults pass them.
func (p *Pager) install(c *chute, first uint32, data []byte) (err error) {
	var sums [blockPages]digest
	n, base, count := first/blockPages, int(first%blockPages), len(data)/pageSize
	for i := range count {
		sums[base+i] = sum(data[i*pageSize:][:pageSize])
	}
	b, set := p.claim(n, mask(n, first, first+uint32(count)))
	if set == 0 {
		return nil
	}
	for lo, hi := range runs(set) {
		run, off := data[(lo-base)*pageSize:(hi-base)*pageSize], (int64(n)*blockPages+int64(lo))*pageSize
		if err == nil && !c.write(run, off) {
			_, err = p.file.WriteAt(run, off)
		}
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	b.writing &^= set
	p.installed.Broadcast()
	if err != nil {
		return err
	}
	for lo, hi := range runs(set) {
		for i := lo; i < hi; i++ {
			b.setSum(i, sums[i])
		}
	}
	p.settleLocked(n, b, set)
	return nil
}

// claim marks as writing those of a set of block n's pages that are absent, and returns them.
func (p *Pager) claim(n uint32, set uint64) (*block, uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.blocks.find(n)
	if b == nil {
		return nil, 0
	}
	p.awaitWritesLocked(b, set)
	set &= b.absent
	b.writing |= set
	return b, set
}

// awaitWritesLocked lets go of p.mu until none of a set of b's pages is being written.
func (p *Pager) awaitWritesLocked(b *block, set uint64) {
	for b.writing&set != 0 {
		p.installed.Wait()
	}
}

// reach makes the memory file long enough for the stored pages, as a chute needs. The sentry
// will make it longer still, so this must come before its restore. A failure costs only time.
func (p *Pager) reach(blocks table) {
	var size int64
	for n, b := range blocks.all() {
		if b.stored != 0 {
			size = int64(n+1) * blockPages * pageSize
		}
	}
	if info, err := p.file.Stat(); err == nil && info.Size() < size {
		_ = p.file.Truncate(size)
	}
}
