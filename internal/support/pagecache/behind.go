package pagecache

import (
	"maps"
	"os"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/support/writeout"
)

// The kernel writes out whatever has been unwritten for 30 s, all at once, and that stalls the disk. So a Budget does it
// first, a piece at a time. It waits for writeAfter, because most spilled pages are gone by then.
const writeAfter = 10 * time.Second

// TrackWritten is Track for a file that is also written. with should call use with the file, if that still exists.
func (b *Budget) TrackWritten(with func(use func(*os.File))) *File {
	f := &File{budget: b, with: with}
	f.drop = func() {
		f.writeOut()
		with(Drop)
	}
	return f
}

// Wrote is Used for a write, to a file that TrackWritten has returned.
func (f *File) Wrote(off, n int64) {
	b := f.budget
	b.mu.Lock()
	if f.unwritten == nil {
		f.unwritten = map[int64]struct{}{}
		f.due = time.Now().Add(writeAfter)
		f.behind = b.behind.PushBack(f)
		b.wakeWriterLocked()
	}
	for piece := off / writeout.Piece; piece*writeout.Piece < off+n; piece++ {
		f.unwritten[piece] = struct{}{}
	}
	b.mu.Unlock()
	f.Used(off, n)
}

// wakeWriterLocked sees to it that writeBehind runs when the first file is due.
func (b *Budget) wakeWriterLocked() {
	if first := b.behind.Front(); first != nil && !b.writing {
		b.writing = true
		time.AfterFunc(time.Until(first.Value.(*File).due), b.writeBehind)
	}
}

// writeBehind writes out the first file, if that is due.
func (b *Budget) writeBehind() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if first := b.behind.Front(); first != nil && !first.Value.(*File).due.After(time.Now()) {
		f := first.Value.(*File)
		b.mu.Unlock()
		f.writeOut()
		b.mu.Lock()
	}
	b.writing = false
	b.wakeWriterLocked()
}

// writeOut writes out what Wrote has been told of. Errors are ignored, because whoever reads these files checks them.
func (f *File) writeOut() {
	f.budget.mu.Lock()
	pieces := slices.Sorted(maps.Keys(f.unwritten))
	f.forgetWritesLocked()
	f.budget.mu.Unlock()
	if len(pieces) == 0 {
		return
	}
	f.with(func(file *os.File) {
		for _, piece := range pieces {
			_ = writeout.PieceAt(file, piece*writeout.Piece)
		}
	})
}

func (f *File) forgetWritesLocked() {
	if f.behind != nil {
		f.budget.behind.Remove(f.behind)
	}
	f.behind = nil
	f.unwritten = nil
}
