package agent

import (
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/agent/tree"
)

// A download that its client has not released is forgotten once it has had no response for downloadTimeout, or once
// mostDownloads are newer. Both are judgements.
const (
	downloadTimeout = 10 * time.Minute
	mostDownloads   = 256
)

// downloads keeps the files of named downloads open. So the rest of one is read from the same file, and up to the same
// length, as if its response had never been cut.
type downloads struct {
	mu   sync.Mutex
	kept []*keptFile
}

// keptFile is the file of one download. Its last two fields are guarded by downloads.mu.
type keptFile struct {
	name string
	file *os.File
	info fs.FileInfo
	ends uint32 // This is what sumOfEnds gave at first.
	// read has what all of the download's responses have read.
	read tree.ReadLog
	// hasChanged is set once check has failed. rewrites counts the earlier versions that this download has met.
	hasChanged atomic.Bool
	rewrites   int
	responses  int
	lastUsed   time.Time
}

// check returns an error unless the file still has all that the download has read.
func (k *keptFile) check() error {
	if k.read.IsStillIn(k.file, k.info) {
		return nil
	}
	k.hasChanged.Store(true) // A request for the rest then gets another ETag.
	return errOverwritten
}

// version is the file's ETag, without its quotes.
func (k *keptFile) version() string {
	text := fmt.Sprintf("%x-%x-%x", k.info.ModTime().UnixNano(), k.info.Size(), k.info.Sys().(*syscall.Stat_t).Ino)
	if k.rewrites > 0 { // A rewrite may have changed none of those.
		text += fmt.Sprint("-", k.rewrites)
	}
	return text
}

// sumOfEnds returns a checksum of the first and the last page of a file's first size bytes.
func sumOfEnds(f *os.File, size int64) uint32 {
	var ends [2 << 12]byte
	// After a short read the sum differs, which is all that matters.
	_, _ = f.ReadAt(ends[:len(ends)/2], 0)
	_, _ = f.ReadAt(ends[len(ends)/2:], size-int64(len(ends)/2))
	return crc32.ChecksumIEEE(ends[:])
}

// wasRewritten reports whether the file is known to have been written to, other than by appending to it. Only check can tell for sure.
func (k *keptFile) wasRewritten() bool {
	now, err := k.file.Stat()
	switch size := k.info.Size(); {
	case err != nil || now.Size() < size || k.hasChanged.Load():
		return true
	case now.Size() == size:
		return !now.ModTime().Equal(k.info.ModTime())
	default:
		return sumOfEnds(k.file, size) != k.ends
	}
}

// identify describes the file that open would return, and keeps nothing.
func (t *downloads) identify(name, path string) (fs.FileInfo, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.kept, func(k *keptFile) bool { return k.name == name }); i >= 0 && !t.kept[i].wasRewritten() {
		return t.kept[i].info, nil
	}
	f, info, err := openFile(path, os.O_RDONLY)
	if err == nil {
		f.Close()
	}
	return info, err
}

// open returns the file of the download that is called name, or else the one at path. The caller must call done.
// A file that was rewritten is opened afresh, so its ETag shows that the download cannot go on.
func (t *downloads) open(name, path string) (_ *keptFile, done func(), _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.kept, func(k *keptFile) bool { return k.name == name })
	rewrites := 0
	if i >= 0 && t.kept[i].wasRewritten() {
		rewrites = t.kept[i].rewrites + 1
		t.kept[i].file.Close()
		t.kept = slices.Delete(t.kept, i, i+1)
		i = -1
	}
	if i < 0 {
		f, info, err := openFile(path, os.O_RDONLY)
		if err != nil {
			return nil, nil, err
		}
		k := &keptFile{name: name, file: f, info: info, read: tree.ReadLog{From: f}, rewrites: rewrites}
		if name == "" || len(name) > maxStreamName || info.Size() <= protocol.KeptAbove {
			return k, func() { f.Close() }, nil
		}
		k.ends = sumOfEnds(f, info.Size())
		i = len(t.kept)
		t.kept = append(t.kept, k)
	}
	k := t.kept[i]
	k.responses++
	return k, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		k.responses--
		k.lastUsed = time.Now()
	}, nil
}

// forget closes the file of the download that is called name, if there is one, and those that were abandoned.
func (t *downloads) forget(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	newer := len(t.kept)
	t.kept = slices.DeleteFunc(t.kept, func(k *keptFile) bool {
		newer--
		abandoned := k.responses == 0 && (newer >= mostDownloads || time.Since(k.lastUsed) > downloadTimeout)
		if k.name != name && !abandoned {
			return false
		}
		k.file.Close()
		return true
	})
}
