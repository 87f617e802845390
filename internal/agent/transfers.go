package agent

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"syscall"
)

var errOverwritten = errors.New("the file has been overwritten")

// transfers keeps a download from mixing what a file held before an upload overwrote it with what it holds after.
// A download that begins during the overwrite waits for its end. One that had begun earlier is broken off.
type transfers struct {
	mu    sync.Mutex
	files map[fileID]*sharedFile
}

type fileID struct{ device, number uint64 }

// sharedFile is a file that some transfer is using.
type sharedFile struct {
	users int // users is guarded by transfers.mu.

	contents   sync.RWMutex // contents is held by an upload for a whole overwrite, and by a download for one read.
	overwrites int          // overwrites is guarded by contents.
}

// join returns the file that info describes. The caller must call leave.
func (t *transfers) join(info fs.FileInfo) (_ *sharedFile, leave func()) {
	stat := info.Sys().(*syscall.Stat_t)
	key := fileID{stat.Dev, stat.Ino}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.files == nil {
		t.files = map[fileID]*sharedFile{}
	}
	if t.files[key] == nil {
		t.files[key] = new(sharedFile)
	}
	file := t.files[key]
	file.users++
	return file, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		file.users--
		if file.users == 0 {
			delete(t.files, key)
		}
	}
}

// overwrite calls write, which changes in place the file that info describes.
func (t *transfers) overwrite(info fs.FileInfo, write func() error) error {
	file, leave := t.join(info)
	defer leave()
	file.contents.Lock()
	defer file.contents.Unlock()
	file.overwrites++
	return write()
}

// oneVersion reads a file, and fails once an upload has overwritten it.
type oneVersion struct {
	file       io.ReaderAt
	shared     *sharedFile
	overwrites int
}

func (v oneVersion) ReadAt(p []byte, offset int64) (int, error) {
	v.shared.contents.RLock()
	defer v.shared.contents.RUnlock()
	if v.shared.overwrites != v.overwrites {
		return 0, errOverwritten
	}
	return v.file.ReadAt(p, offset)
}
