package agent

import (
	"hash/crc32"
	"io"
	"io/fs"
	"net/http"
	"os"
	"strconv"
)

// A program may change a file while it is being downloaded. So a download notes what it reads, and ends well only if the file
// still has those bytes. That lets a log grow meanwhile.

// readLog reads a file, and notes what it has read.
type readLog struct {
	from  io.ReaderAt
	spans []span
	sum   uint32
}

type span struct{ start, end int64 }

func (l *readLog) ReadAt(p []byte, offset int64) (int, error) {
	n, err := l.from.ReadAt(p, offset)
	if len(l.spans) == 0 || l.spans[len(l.spans)-1].end != offset {
		l.spans = append(l.spans, span{offset, offset})
	}
	l.spans[len(l.spans)-1].end += int64(n)
	l.sum = crc32.Update(l.sum, crc32.IEEETable, p[:n])
	return n, err
}

// isStillIn reports whether f has all that was read. before describes f as of the download's beginning.
func (l *readLog) isStillIn(f *os.File, before fs.FileInfo) bool {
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

// checkedEnd is a response of known length, whose last bytes are sent only if check returns nil.
type checkedEnd struct {
	http.ResponseWriter
	check   func() error
	written int64
}

func (w *checkedEnd) Write(p []byte) (int, error) {
	w.written += int64(len(p))
	if strconv.FormatInt(w.written, 10) == w.Header().Get("Content-Length") {
		if err := w.check(); err != nil {
			return 0, err
		}
	}
	return w.ResponseWriter.Write(p)
}
