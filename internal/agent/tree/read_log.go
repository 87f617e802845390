package tree

import (
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
)

// A program may change a file while it is being copied. So a copy notes what it reads, and ends well only if the file
// still has those bytes. That lets a log grow meanwhile. The file's times cannot tell, since a store through a mapping changes none.

// ReadLog reads a file, and notes what it has read. It is safe for concurrent use.
type ReadLog struct {
	From io.ReaderAt

	mu    sync.Mutex
	reads int
	spans []span
	sum   uint32
}

type span struct{ start, end int64 }

// ReadAt implements io.ReaderAt.
func (l *ReadLog) ReadAt(p []byte, offset int64) (int, error) {
	n, err := l.From.ReadAt(p, offset)
	if n == 0 {
		return 0, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reads++
	if len(l.spans) == 0 || l.spans[len(l.spans)-1].end != offset {
		l.spans = append(l.spans, span{offset, offset})
	}
	l.spans[len(l.spans)-1].end += int64(n)
	l.sum = crc32.Update(l.sum, crc32.IEEETable, p[:n])
	return n, err
}

// IsStillIn reports whether f has all that was read. before describes f as of the copy's beginning.
func (l *ReadLog) IsStillIn(f *os.File, before fs.FileInfo) bool {
	now, err := f.Stat()
	if err != nil || now.Size() < before.Size() {
		return false
	}
	l.mu.Lock()
	reads := l.reads
	spans := slices.Clone(l.spans)
	want := l.sum
	l.mu.Unlock()
	if reads <= 1 && now.Size() == before.Size() && now.ModTime().Equal(before.ModTime()) {
		return true // One read is as near to one moment as a second could show.
	}
	sum := crc32.NewIEEE()
	for _, s := range spans {
		if _, err := io.Copy(sum, io.NewSectionReader(f, s.start, s.end-s.start)); err != nil {
			return false
		}
	}
	return sum.Sum32() == want
}
