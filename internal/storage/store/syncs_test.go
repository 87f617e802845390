package store_test

import (
	"net/http"
	"sync"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// syncWatcher is a file system that notes what POSIX would let a power cut lose.
//
// A cut of ext4's power cannot show a missing sync of a pack. The store writes the pack out in any case, to
// drop it from the page cache, and ext4 then commits all of its journal for the sync of the pack's folder.
type syncWatcher struct {
	fuse.RawFileSystem

	mu sync.Mutex
	// These have the files that were written to, and the folders that a file was moved to, since their last sync.
	unsyncedFiles, unsyncedFolders map[uint64]bool
	written                        int // bytes
	renames, earlyRenames          int // the early ones came while a file was not synced
}

func mountSyncWatcher(t *testing.T) (dir string, w *syncWatcher) {
	root, err := fs.NewLoopbackRoot(t.TempDir())
	Must(t, err)
	w = &syncWatcher{RawFileSystem: fs.NewNodeFS(root, nil), unsyncedFiles: map[uint64]bool{}, unsyncedFolders: map[uint64]bool{}}
	dir = t.TempDir()
	// With passthrough, the kernel would do the writes by itself, unseen.
	server, err := fuse.NewServer(w, dir, &fuse.MountOptions{DirectMountStrict: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH})
	Must(t, err)
	go server.Serve()
	t.Cleanup(func() { Must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	Must(t, server.WaitMount())
	return dir, w
}

func (w *syncWatcher) note(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *syncWatcher) Writev(cancel <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	w.note(func() {
		w.unsyncedFiles[in.NodeId] = true
		w.written += int(in.Size)
	})
	return w.RawFileSystem.Writev(cancel, in, data)
}

func (w *syncWatcher) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	w.note(func() { delete(w.unsyncedFiles, in.NodeId) })
	return w.RawFileSystem.Fsync(cancel, in)
}

func (w *syncWatcher) Rename(cancel <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	w.note(func() {
		w.unsyncedFolders[in.Newdir] = true
		w.renames++
		if len(w.unsyncedFiles) > 0 {
			w.earlyRenames++
		}
	})
	return w.RawFileSystem.Rename(cancel, in, oldName, newName)
}

func (w *syncWatcher) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	w.note(func() { delete(w.unsyncedFolders, in.NodeId) })
	return w.RawFileSystem.FsyncDir(cancel, in)
}

func TestFolderSyncsAPackAndThenItsName(t *testing.T) {
	dir, w := mountSyncWatcher(t)
	id := NewID()
	Must(t, open(t, dir).Put(t.Context(), id, Pack(id, 1<<20)))
	w.note(func() {
		if w.written < 1<<20 || w.renames == 0 {
			t.Errorf("the watcher saw only %d bytes and %d renames", w.written, w.renames)
		}
		if w.earlyRenames > 0 || len(w.unsyncedFiles) > 0 {
			t.Errorf("%d of %d files got their names before they were synced, and %d never were", w.earlyRenames, w.renames, len(w.unsyncedFiles))
		}
		if len(w.unsyncedFolders) > 0 {
			t.Error("the pack's name was not synced")
		}
	})
}

// The bucket answers for its own syncs. All that the store can do wrong is not to hear it.
func TestS3ReportsAPutThatFailed(t *testing.T) {
	bucket := NewBucket(t)
	st := open(t, bucket.URL)
	bucket.SetFront(Answers(http.StatusForbidden, ""))
	id := NewID()
	if st.Put(t.Context(), id, Pack(id, 1<<10)) == nil {
		t.Error("a put that the bucket refused has succeeded")
	}
}
