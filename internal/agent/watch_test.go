package agent

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

func TestAWatchReportsAFileThatReplacesOneThatItHadFound(t *testing.T) {
	dir := t.TempDir()
	s, err := New("", "").streams.open("watch", "")
	check(t, err)
	var created []string
	note := func(change *protocol.Change) any {
		created = append(created, change.Name)
		return change
	}
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	check(t, err)
	w := &watch{
		Files:   protocol.Files{Path: dir, Recursive: true},
		stream:  s,
		wrap:    note,
		inotify: os.NewFile(uintptr(fd), "inotify"),
		folders: map[int]string{},
		found:   map[string]foundFile{},
	}
	defer w.inotify.Close()
	check(t, os.WriteFile(filepath.Join(dir, "kept"), nil, 0o600))
	check(t, os.WriteFile(filepath.Join(dir, "replaced"), nil, 0o600))
	check(t, w.add(".", true))

	other := filepath.Join(t.TempDir(), "other")
	check(t, os.WriteFile(other, nil, 0o600))
	check(t, os.Rename(other, filepath.Join(dir, "replaced")))
	for wd := range w.folders {
		check(t, w.handle(wd, unix.IN_MOVED_TO, "kept")) // This is the event of a file that the scan has reported already.
		check(t, w.handle(wd, unix.IN_MOVED_TO, "replaced"))
	}
	if want := []string{"kept", "replaced", "replaced"}; !slices.Equal(created, want) {
		t.Errorf("the watch reported %q, want %q", created, want)
	}
}
