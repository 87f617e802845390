package agent

import (
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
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
	name      string
	file      *os.File
	info      fs.FileInfo
	responses int
	lastUsed  time.Time
}

// open returns the file of the download that is called name, or else the one at path. The caller must call done.
func (t *downloads) open(name, path string) (_ *os.File, _ fs.FileInfo, done func(), _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.kept, func(k *keptFile) bool { return k.name == name })
	if i < 0 {
		f, info, err := openFile(path, os.O_RDONLY)
		if err != nil || name == "" || len(name) > maxStreamName || info.Size() <= protocol.KeptAbove {
			return f, info, func() { f.Close() }, err
		}
		i = len(t.kept)
		t.kept = append(t.kept, &keptFile{name: name, file: f, info: info})
	}
	k := t.kept[i]
	k.responses++
	return k.file, k.info, func() {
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
