package pager

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/pager/memimage"
	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// Lowering is the one time when a page becomes absent again. It copies a frozen guest's pages to the image, and
// frees them. Three rules keep that safe.
//
//   - Only a page that equals what Memory holds is taken, so the image is never the only copy. Any other page stays.
//   - A page that is loading or streaming stays too. Its load may have fetched it before it last changed, and must not find it absent.
//   - It happens inside a call of the sentry's, which uses no page meanwhile. The sentry then removes every
//     mapping of the guest's, since one that nobody watches would read an absent page as zeros.
//
// The other end is patch 0020-pager.
const (
	// lowerThreads leaves most processors to the guests that are awake.
	lowerThreads = 4
	// One call frees at most maxPunch pages, so that a lowering that is cancelled stops within a few milliseconds.
	maxPunch = 8 << 20 / pageSize
	// maxUnfreedImage bounds the part of a new image in RAM whose pages have not been freed yet, since nobody knows
	// beforehand how well they will compress. It is the margin that the smallest node, of 512 MiB, keeps.
	maxUnfreedImage = 32 << 20
)

// Lower moves the guest's pages to an image in RAM, or, if dir is not empty, to one on the disk that holds dir.
// ask makes the sentry send opLower. A page that is absent and in no image is not fetched.
// After an error, some pages may have been taken all the same. That only makes the next run slower.
//
// Preconditions: The guest is frozen. No Save or other Lower is in progress.
func (p *Pager) Lower(ctx context.Context, dir string, ask func() error) error {
	return p.whileSentryWaits(ask, func() (bool, error) { return p.lower(ctx, dir) })
}

// Unload is Lower without an image, and drops any image that there is. The pages are loaded from Memory when they are needed.
//
// Preconditions: They are those of Lower.
func (p *Pager) Unload(ctx context.Context, ask func() error) error {
	return p.whileSentryWaits(ask, func() (bool, error) { return p.unload(ctx) })
}

// whileSentryWaits runs work inside the opLower that ask makes the sentry send.
func (p *Pager) whileSentryWaits(ask func() error, work func() (took bool, err error)) error {
	p.stopStream()
	p.isResting.Store(true)
	p.endSweep()
	done := make(chan error, 1)
	p.pendingLower <- func() (took bool) {
		took, err := work()
		done <- err
		return took
	}
	err := ask()
	select {
	case <-p.pendingLower: // The work is still there, so the sentry never sent opLower.
		return cmp.Or(err, errors.New("the sandbox did not give up its memory"))
	default:
		return errors.Join(err, <-done)
	}
}

// serveLower serves opLower. The reply is 0 if no page was taken.
func (p *Pager) serveLower() (reply byte, err error) {
	select {
	case lower := <-p.pendingLower:
		p.busy.Add(1)
		defer p.busy.Add(-1)
		if lower() {
			return opLower, nil
		}
		return 0, nil
	default:
		return 0, errors.New("the sandbox began a lowering that nobody asked for")
	}
}

// A lowerBlock is one block on its way to the image.
type lowerBlock struct {
	n       uint32
	b       *block
	present uint64 // These pages are in the memory file.

	// copyBlock sets the rest.
	inImage uint64                      // The image has these pages, as Memory has them.
	zeros   uint64                      // These pages are present, and all zeros.
	labels  [blockPieces]memimage.Label // labels says what each piece of the image should hold.
}

// lower does the work of Lower while the sentry waits. It copies some blocks to the image, frees their pages, and
// repeats. took reports whether any page has become absent.
func (p *Pager) lower(ctx context.Context, dir string) (took bool, err error) {
	p.setLowering(true)
	defer p.setLowering(false)
	target, err := p.imageFile(dir)
	if err != nil {
		return false, err
	}
	work, err := p.planLowering()
	if err != nil || len(work) == 0 {
		return false, err
	}
	if err := p.growFiller(work); err != nil {
		return false, err
	}
	before := target.Bytes()
	for left := work; len(left) > 0 && err == nil; {
		var count int
		count, err = p.copySome(ctx, left, target, dir == "")
		if err != nil {
			if ctx.Err() == nil {
				p.dropUnneededPieces(target) // The disk may be full, and others need the space more.
			}
			return took, err
		}
		part := left[:count]
		left = left[count:]
		if len(left) == 0 {
			p.dropStalePieces(work)
		}
		// Estimate the size of the finished image from the part that is done.
		expectedBytes := before + (target.Bytes()-before)*int64(len(work))/int64(len(work)-len(left))
		var tookPart bool
		tookPart, err = p.freePages(ctx, part, expectedBytes)
		took = took || tookPart
	}
	if dir != "" {
		p.image.ram.Swap(nil).Close()
	}
	return took, err
}

// unload does the work of Unload while the sentry waits. It frees the pages that lower would, and then forgets the image.
func (p *Pager) unload(ctx context.Context) (took bool, err error) {
	p.setLowering(true)
	defer p.setLowering(false)
	work, err := p.planLowering()
	if err != nil || len(work) == 0 {
		return false, err
	}
	if err := p.growFiller(work); err != nil {
		return false, err
	}
	plain, freePlain := buffer.Get(blockPages * pageSize)
	defer freePlain()
	for i := range work {
		if err := cmp.Or(context.Cause(ctx), p.ctx.Err()); err != nil {
			return false, err
		}
		if _, err := p.compareBlock(&work[i], plain); err != nil {
			return false, err
		}
	}
	took, err = p.freePages(ctx, work, 0)
	p.dropImage()
	return took, err
}

// dropImage frees the image. A load that is reading from it finds its pages lost, and gets them from Memory.
func (p *Pager) dropImage() {
	p.mu.Lock()
	for _, b := range p.blocks.all() {
		p.setInImageLocked(b, 0)
	}
	p.mu.Unlock()
	p.image.ram.Swap(nil).Close()
	p.image.disk.Swap(nil).Close()
}

// growFiller lets the filler reach all the pages of work.
func (p *Pager) growFiller(work []lowerBlock) error {
	if p.filler == nil {
		return nil
	}
	end := int64(work[len(work)-1].n+1) * blockPages * pageSize
	if err := p.filler.Grow(end); err != nil {
		return fmt.Errorf("map the guest's memory: %w", err)
	}
	return nil
}

// copySome brings target up to date for the first blocks of work, and returns how many. That is all
// of them, unless target is in RAM and might grow by more than maxUnfreedImage before their pages are freed.
func (p *Pager) copySome(ctx context.Context, work []lowerBlock, target *memimage.File, inRAM bool) (count int, err error) {
	if !inRAM {
		return len(work), p.copyBlocks(ctx, work, target)
	}
	before := target.Bytes()
	for part := range slices.Chunk(work, maxUnfreedImage/2/(blockPages*pageSize)) {
		if err := p.copyBlocks(ctx, part, target); err != nil {
			return 0, err
		}
		count += len(part)
		if target.Bytes()-before >= maxUnfreedImage/2 {
			break
		}
	}
	return count, nil
}

// setLowering says whether a lowering is in progress.
func (p *Pager) setLowering(lowering bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lowering = lowering
}

// imageFile returns the file in RAM or the one on disk, and makes it if need be.
func (p *Pager) imageFile(dir string) (file *memimage.File, err error) {
	slot := &p.image.ram
	if dir != "" {
		slot = &p.image.disk
	}
	if file = slot.Load(); file != nil {
		return file, nil
	}
	if dir == "" {
		file, err = memimage.InRAM()
	} else {
		file, err = memimage.OnDisk(dir)
	}
	if err == nil {
		slot.Store(file)
	}
	return file, err
}

// planLowering lists, in order, the blocks that have pages in the memory file or in the image.
func (p *Pager) planLowering() (work []lowerBlock, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range p.blocks.all() {
		p.awaitWritesLocked(b, b.writing)
	}
	defer p.blocks.prune()
	found, err := p.presentLocked()
	if err != nil {
		return nil, err
	}
	for n, b := range p.blocks.all() {
		w := lowerBlock{n: n, b: b}
		if len(found) > 0 && found[0].n == n {
			w.present = found[0].pages
			found = found[1:]
		}
		if w.present|b.inImage != 0 {
			work = append(work, w)
		}
	}
	return work, nil
}

// copyBlocks brings target up to date for some blocks, on several threads.
func (p *Pager) copyBlocks(ctx context.Context, work []lowerBlock, target *memimage.File) error {
	defer target.FreeReplaced()
	// Each thread takes several blocks at a time, so that neighbouring pieces lie together in target.
	const step = 8
	parts := make(chan []lowerBlock, len(work)/step+1)
	for part := range slices.Chunk(work, step) {
		parts <- part
	}
	close(parts)
	threads, ctx := errgroup.WithContext(ctx)
	for range threadsFor(ctx, lowerThreads) {
		threads.Go(func() error {
			out := target.NewWriter()
			defer out.Close()
			for part := range parts {
				for i := range part {
					if err := cmp.Or(context.Cause(ctx), p.ctx.Err()); err != nil {
						return err
					}
					if err := p.copyBlock(&part[i], target, out); err != nil {
						return err
					}
				}
			}
			return out.Flush()
		})
	}
	return threads.Wait()
}

// copyBlock writes to out the pieces of a block that target lacks, or has an old version of.
func (p *Pager) copyBlock(w *lowerBlock, target *memimage.File, out *memimage.Writer) error {
	plain, freePlain := buffer.Get(blockPages * pageSize)
	defer freePlain()
	into, freeInto := pieceBuffers.Get()
	defer freeInto()
	sums, err := p.compareBlock(w, plain)
	if err != nil {
		return err
	}
	for number := range piecesOf(w.n, w.inImage) {
		index := number % blockPieces
		pieceSums := (*[piecePages]digest)(sums[index*piecePages:])
		w.labels[index] = labelFor(ofPiece(number, w.inImage), pieceSums)
		if target.Label(number) == w.labels[index] {
			continue
		}
		piece := p.makePiece(w, number, pieceSums, plain[index*pieceBytes:][:pieceBytes], into)
		if piece.Pages == 0 {
			continue
		}
		if err := out.Add(piece); err != nil {
			return err
		}
		p.toImage.Add(int64(len(piece.Data)))
	}
	return nil
}

// compareBlock reads a block's present pages into plain, and sets w.inImage and w.zeros. It returns the digests of what Memory holds.
func (p *Pager) compareBlock(w *lowerBlock, plain []byte) (sums [blockPages]digest, err error) {
	p.mu.Lock()
	stored := w.b.stored
	w.inImage = w.b.inImage
	w.b.sums.copyTo(sums[:], 0)
	p.mu.Unlock()
	for lo, hi := range runs(w.present) {
		if _, err := p.file.ReadAt(plain[lo*pageSize:hi*pageSize], (int64(w.n)*blockPages+int64(lo))*pageSize); err != nil {
			return sums, fmt.Errorf("read the guest's memory: %w", err)
		}
		for i := lo; i < hi; i++ {
			page := plain[i*pageSize:][:pageSize]
			if bytes.Equal(page, zeroPage[:]) {
				w.zeros |= 1 << i
			} else if stored>>i&1 != 0 && digestOf(page) == sums[i] {
				w.inImage |= 1 << i
			}
		}
	}
	return sums, nil
}

// labelFor returns the label of a piece that holds a set of pages with these digests.
func labelFor(set uint16, sums *[piecePages]digest) memimage.Label {
	const oddMultiplier = 0x9e3779b97f4a7c15 // It makes the order of the pages count.
	label := memimage.Label{Pages: set}
	for i, d := range sums {
		if set>>i&1 != 0 {
			label.Version[0] = label.Version[0]*oddMultiplier + d[0]
			label.Version[1] = label.Version[1]*oddMultiplier + d[1]
		}
	}
	return label
}

// makePiece returns a piece, with its data in into. plain has the piece's present pages, and the rest come from
// an older piece. If that is damaged, makePiece takes those pages out of w.inImage, and out of the label.
func (p *Pager) makePiece(w *lowerBlock, number uint32, sums *[piecePages]digest, plain, into []byte) memimage.Piece {
	label := &w.labels[number%blockPieces]
	lacking := w.inImage &^ w.present & pieceMask(number)
	var data []byte
	for _, file := range p.image.files() {
		if data != nil || lacking == 0 {
			break
		}
		file.Read([]uint32{number}, func(old memimage.Piece) {
			if old.Label == *label { // The piece is unchanged, and only moves between RAM and the disk.
				data = append(into[:0], old.Data...)
				return
			}
			good := decodePiece(into, old, sums) & lacking
			for lo, hi := range runs(uint64(ofPiece(number, good))) {
				copy(plain[lo*pageSize:hi*pageSize], into[lo*pageSize:])
			}
			lacking &^= good
		})
	}
	if data == nil {
		w.inImage &^= lacking
		*label = labelFor(ofPiece(number, w.inImage), sums)
		data = encodePiece(into, plain, label.Pages)
	}
	return memimage.Piece{Number: number, Label: *label, Data: data}
}

// dropStalePieces removes, from both files, each piece that differs from what copyBlocks has put in its target.
func (p *Pager) dropStalePieces(work []lowerBlock) {
	for _, file := range p.image.files() {
		file.RemoveIf(func(number uint32, label memimage.Label) bool {
			i, ok := slices.BinarySearchFunc(work, number/blockPieces, func(w lowerBlock, n uint32) int { return cmp.Compare(w.n, n) })
			return !ok || work[i].labels[number%blockPieces] != label
		})
	}
}

// dropUnneededPieces removes from a file the pieces that no absent page needs. The file on disk also loses those that
// are in RAM.
func (p *Pager) dropUnneededPieces(file *memimage.File) {
	needed := map[uint32]bool{}
	p.mu.Lock()
	for n, b := range p.blocks.all() {
		for number := range piecesOf(n, b.inImage) {
			needed[number] = true
		}
	}
	p.mu.Unlock()
	ram := p.image.ram.Load()
	if file != ram {
		for number := range needed {
			needed[number] = ram.Label(number).Pages == 0
		}
	}
	file.RemoveIf(func(number uint32, _ memimage.Label) bool { return !needed[number] })
}

// freePages makes absent the pages that are now in the image, and frees them and the pages of zeros. imageBytes is the
// expected size of the whole image. took reports whether any page has become absent.
func (p *Pager) freePages(ctx context.Context, work []lowerBlock, imageBytes int64) (took bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recordPeriodLocked(imageBytes)
	for _, b := range p.blocks.all() {
		b.restored &= b.stored | b.loading | b.streaming // Otherwise prune would keep every block that was ever lowered.
	}
	for i := range work {
		b := work[i].b
		p.setInImageLocked(b, b.inImage&work[i].inImage)
	}
	for batch := range slices.Chunk(work, maxPunch/blockPages) {
		if err = context.Cause(ctx); err != nil {
			break
		}
		var holes []span
		for i := range batch {
			w := &batch[i]
			free := w.inImage & w.present &^ (w.b.loading | w.b.streaming)
			gone := free &^ w.b.kept
			p.markUnusedLocked(w.n, w.b, free)
			holes = appendSpans(holes, w.n, gone|w.zeros)
			p.makeAbsentLocked(w.n, w.b, gone)
			took = took || gone != 0
		}
		if err = p.punch(holes); err != nil {
			p.failUnlessClosed(err) // A page that is both absent and in the file cannot be loaded.
			break
		}
	}
	if took {
		p.forgetMappings()
	}
	resident, _ := p.Size()
	p.uncharged.Add(max(0, p.Charged()-resident))
	return took, err
}

// markUnusedLocked forgets that the guest has used a set of block n's pages, so that the next awake period shows whether it does.
//
// Preconditions: p.mu is held.
func (p *Pager) markUnusedLocked(n uint32, b *block, set uint64) {
	b.restored |= set
	b.used &^= set
	b.faulted &^= set
	b.probes &^= set
	p.shared.cold[n].Or(set)
}

// makeAbsentLocked makes a set of block n's pages absent, as after a restore, except that they keep their digests and
// are in the image.
//
// Preconditions: p.mu is held.
func (p *Pager) makeAbsentLocked(n uint32, b *block, set uint64) {
	b.absent |= set
	p.setInImageLocked(b, b.inImage|set)
	p.shared.absent[n].Store(b.absent)
	p.shared.likely[n].And(^set)
	p.absent.Add(int64(bits.OnesCount64(set)))
}

// punch frees spans of the memory file, which become holes.
func (p *Pager) punch(holes []span) (err error) {
	conn, _ := p.file.SyscallConn() // Only a nil file fails.
	closed := conn.Control(func(fd uintptr) {
		for _, s := range holes {
			start, size := int64(s.start)*pageSize, int64(s.end-s.start)*pageSize
			if err = unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, size); err != nil {
				return
			}
		}
	})
	if err = cmp.Or(closed, err); err != nil {
		return fmt.Errorf("free the guest's memory: %w", err)
	}
	return nil
}

// forgetMappings makes room for the mappings that the sentry will make afresh.
func (p *Pager) forgetMappings() {
	p.spacesMu.Lock()
	defer p.spacesMu.Unlock()
	for _, s := range p.spaces {
		s.mu.Lock()
		s.mappings = nil
		s.mu.Unlock()
	}
}

// Charged returns an upper bound on the bytes of the memory file that the host charges to the node, and not to the
// sandbox. The host charges a page to whoever made it, and the pager made these.
func (p *Pager) Charged() int64 {
	return p.prefetched.Load() + p.faulted.Load() + p.zeroed.Load() - p.uncharged.Load()
}
