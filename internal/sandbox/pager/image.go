package pager

import (
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"github.com/torpor-dev/torpor/internal/sandbox/pager/memimage"
	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// The image is a copy of pages that Memory has too, in a form that loads much faster. lower.go makes it.
//
// A page from the image is used only if it matches the digest of what Memory holds. So a piece
// that is damaged, missing or out of date costs only time: its pages are loaded from Memory.
const (
	// A piece is 16 neighbouring pages, which are compressed together and loaded together. Its size is an estimate, and
	// journal/parking.md has the reasons. Pieces are numbered from the start of the memory file.
	piecePages  = 16
	pieceBytes  = piecePages * pageSize
	blockPieces = blockPages / piecePages
	// A piece stays in RAM after it has been loaded, so that the next lowering need not compress it again.
	// One that is larger than this does not, or a guest whose memory does not compress would hold all of it twice.
	largestKept = pieceBytes / 2
)

// An image has its pieces in RAM, on disk, or in both places. Either file may be nil.
type image struct {
	ram, disk atomic.Pointer[memimage.File]
}

func (im *image) files() [2]*memimage.File { return [2]*memimage.File{im.ram.Load(), im.disk.Load()} }

// ImageBytes returns the space that the image takes in RAM, and on disk.
func (p *Pager) ImageBytes() (ram, disk int64) {
	return p.image.ram.Load().Bytes(), p.image.disk.Load().Bytes()
}

// Lowered returns the bytes of the absent pages that the image has.
func (p *Pager) Lowered() int64 { return p.lowered.Load() * pageSize }

// setInImageLocked replaces b.inImage, and keeps the count of lowered pages in step.
//
// Preconditions: p.mu is held.
func (p *Pager) setInImageLocked(b *block, set uint64) {
	p.lowered.Add(int64(bits.OnesCount64(set) - bits.OnesCount64(b.inImage)))
	b.inImage = set
}

// pieceMask returns the pages of a piece, as a set of its block's.
func pieceMask(number uint32) uint64 {
	return (1<<piecePages - 1) << (number % blockPieces * piecePages)
}

// ofPiece returns the part of a set of a block's pages that is in a piece, with the piece's first page as bit 0.
func ofPiece(number uint32, set uint64) uint16 {
	return uint16(set >> (number % blockPieces * piecePages))
}

// piecesOf yields the numbers of the pieces that have some of a set of block n's pages.
func piecesOf(n uint32, set uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for number := n * blockPieces; number < (n+1)*blockPieces; number++ {
			if set&pieceMask(number) != 0 && !yield(number) {
				return
			}
		}
	}
}

// pieceBuffers each have room for a piece, even one that compression has made larger.
var pieceBuffers = buffer.NewPool(2*pieceBytes, 16)

// encodePiece returns a piece's data, which is a set of its pages one after another, compressed with s2. The pages are
// at their places in plain, which encodePiece overwrites.
func encodePiece(into, plain []byte, set uint16) []byte {
	size := 0
	for lo, hi := range runs(uint64(set)) {
		size += copy(plain[size:], plain[lo*pageSize:hi*pageSize])
	}
	return s2.Encode(into, plain[:size])
}

// decodePiece puts each page of a piece at its place in plain, and returns the pages that match sums, as a set of the block's.
func decodePiece(plain []byte, piece memimage.Piece, sums *[piecePages]digest) (good uint64) {
	count := bits.OnesCount16(piece.Pages)
	if size, err := s2.DecodedLen(piece.Data); err != nil || size != count*pageSize {
		return 0
	}
	if _, err := s2.Decode(plain, piece.Data); err != nil {
		return 0
	}
	// The pages are now packed at the start of plain. The last one moves first, so that none is overwritten before it has moved.
	for i := piecePages - 1; i >= 0; i-- {
		if piece.Pages>>i&1 == 0 {
			continue
		}
		count--
		page := plain[i*pageSize:][:pageSize]
		if count != i {
			copy(page, plain[count*pageSize:])
		}
		if digestOf(page) == sums[i] {
			good |= 1 << i
		}
	}
	return good << (piece.Number % blockPieces * piecePages)
}

// A pieceLoad is the loading of some pages of one piece. They are marked as loading.
type pieceLoad struct {
	number uint32
	b      *block
	pages  uint64             // These pages are yet to be found in the image.
	marked uint64             // These were marked for this load, which must clear the marks.
	sums   [piecePages]digest // sums is a copy of the piece's digests, for use without the lock.
}

// beginPieceLocked marks as loading those pages of a piece that the image has, and that nobody else is loading. The
// load also covers the set ours, which the caller has marked already. ok is false if there is nothing to load.
//
// Preconditions: p.mu is held.
func (p *Pager) beginPieceLocked(number uint32, ours uint64) (l pieceLoad, ok bool) {
	b := p.blocks.find(number / blockPieces)
	if b == nil || b.sums.set == 0 {
		return l, false
	}
	wanted := b.inImage & pieceMask(number)
	l = pieceLoad{number: number, b: b, marked: wanted &^ b.loading}
	l.pages = l.marked | wanted&ours
	if l.pages == 0 {
		return l, false
	}
	b.sums.copyTo(l.sums[:], int(number%blockPieces*piecePages))
	b.loading |= l.marked
	p.shared.likely[number/blockPieces].Or(l.pages)
	return l, true
}

// loadFromImage loads the whole pieces that have some of the sorted pages, which the caller has marked as loading. It
// adds the bytes to count, and returns the pages that must still come from Memory.
func (p *Pager) loadFromImage(pages []uint32, count *atomic.Int64) (rest []uint32, err error) {
	if p.image.files() == [2]*memimage.File{} {
		return pages, nil
	}
	for left := pages; len(left) > 0; {
		var loads []pieceLoad
		p.mu.Lock()
		for len(left) > 0 && len(loads) < memimage.MaxBatch {
			number := left[0] / piecePages
			var ours uint64
			for len(left) > 0 && left[0]/piecePages == number {
				ours |= 1 << (left[0] % blockPages)
				left = left[1:]
			}
			if l, ok := p.beginPieceLocked(number, ours); ok {
				loads = append(loads, l)
			}
		}
		if isFault := count == &p.faulted; isFault {
			p.noteFaultLocked(loads)
		}
		p.mu.Unlock()
		if err := p.loadPieces(loads, count); err != nil {
			return nil, err
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(pages), func(page uint32) bool { return !p.blocks.has(page, absent) }), nil
}

// loadPieces carries out loads that beginPieceLocked has begun. A page that it cannot read is no longer in the image,
// and is left for a load from Memory. It fails only if the guest's memory cannot be written.
func (p *Pager) loadPieces(loads []pieceLoad, count *atomic.Int64) (err error) {
	if len(loads) == 0 {
		return nil
	}
	p.busy.Add(1)
	defer p.busy.Add(-1)
	plain, free := pieceBuffers.Get()
	defer free()
	for _, file := range p.image.files() {
		var numbers []uint32
		for i := range loads {
			if loads[i].pages != 0 {
				numbers = append(numbers, loads[i].number)
			}
		}
		file.Read(numbers, func(piece memimage.Piece) {
			l := &loads[slices.IndexFunc(loads, func(l pieceLoad) bool { return l.number == piece.Number })]
			good := decodePiece(plain, piece, &l.sums) & l.pages
			if err == nil {
				err = p.installPiece(l, good, plain)
			}
			l.pages &^= good
			count.Add(int64(bits.OnesCount64(good)) * pageSize)
			p.fromImage.Add(int64(bits.OnesCount64(good)) * pageSize)
		})
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range loads {
		l := &loads[i]
		lost := l.b.inImage & l.pages
		p.setInImageLocked(l.b, l.b.inImage&^lost)
		l.b.loading &^= l.marked
		if l.b.inImage&pieceMask(l.number) == 0 && !p.lowering {
			p.image.ram.Load().RemoveIfLarger(l.number, largestKept)
		}
		p.imageLost.Add(int64(bits.OnesCount64(lost)) * pageSize)
	}
	p.arrived.Broadcast()
	return err
}

// installPiece writes a set of a piece's pages, whose digests are known.
func (p *Pager) installPiece(l *pieceLoad, set uint64, plain []byte) error {
	base := int(l.number % blockPieces * piecePages)
	return p.installParts([]blockInstall{{l.number / blockPieces, set, base, plain, l.sums[:]}})
}
