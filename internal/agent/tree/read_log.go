package tree

import (
	"hash/crc32"
	"io"
	"io/fs"
	"os"
)

// A program may change a file while it is being copied. So a copy notes what it reads, and ends well only if the file
// still has those bytes. That lets a log grow meanwhile.

// ReadLog reads a file, and notes what it has read.
type ReadLog struct {
	From  io.ReaderAt
	spans []span
	sum   uint32
}

type span struct{ start, end int64 }

// ReadAt implements io.ReaderAt.
func (l *ReadLog) ReadAt(p []byte, offset int64) (int, error) {
	n, err := l.From.ReadAt(p, offset)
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
	if now.Size() == before.Size() && now.ModTime().Equal(before.ModTime()) {
		return true
	}
	sum := crc32.NewIEEE()
	for _, s := range l.spans {
		if _, err := io.Copy(sum, io.NewSectionReader(f, s.start, s.end-s.start)); err != nil {
			return false
		}
	}
	return sum.Sum32() == l.sum
}
