package agent

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
		folders: map[int]*folder{},
		found:   map[place]foundFile{},
	}
	defer w.inotify.Close()
	check(t, os.WriteFile(filepath.Join(dir, "kept"), nil, 0o600))
	check(t, os.WriteFile(filepath.Join(dir, "replaced"), nil, 0o600))
	check(t, w.add(place{}, ".", true, false))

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

// lateWatch is a recursive watch of the folder w in a temporary folder. It reads events only when it is told to.
type lateWatch struct {
	*watch
	t       *testing.T
	top     string
	created []string
}

func newLateWatch(t *testing.T, top string) *lateWatch {
	s, err := New("", "").streams.open("watch", "")
	check(t, err)
	s.finish(nil) // The changes are noted below, so the stream need not keep them.
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	check(t, err)
	w := &lateWatch{t: t, top: top}
	w.watch = &watch{
		Files:   protocol.Files{Path: filepath.Join(top, "w"), Recursive: true},
		stream:  s,
		inotify: os.NewFile(uintptr(fd), "inotify"),
		folders: map[int]*folder{},
		found:   map[place]foundFile{},
		wrap: func(change *protocol.Change) any {
			if change.Type == protocol.Created {
				w.created = append(w.created, change.Name)
			}
			return change
		},
	}
	check(t, w.add(place{}, ".", false, false))
	return w
}

// read handles up to size bytes of events, and reports whether there were any.
func (w *lateWatch) read(size int) bool {
	var waiting int
	check(w.t, control(w.inotify, func(fd int) (err error) {
		waiting, err = unix.IoctlGetInt(fd, unix.TIOCINQ)
		return err
	}))
	if waiting > 0 {
		check(w.t, w.readEvents(make([]byte, size)))
	}
	return waiting > 0
}

// allFolders returns the paths of the folders below top, whether they are in the watched tree or not.
func (w *lateWatch) allFolders() (paths []string) {
	check(w.t, filepath.WalkDir(w.top, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths[1:]
}

// The folders share a few names, and move in and out of the tree, while the watch is behind by a random number of events.
func TestAWatchThatIsBehindKeepsTrackOfItsFolders(t *testing.T) {
	inMemory, err := os.MkdirTemp("/dev/shm", "watch-") // On a busy disk, so many renames take minutes.
	check(t, err)
	defer os.RemoveAll(inMemory)
	seeds := []uint64{852, 1142, 1256, 2420, 2546, 2823, 3614, 4835, 4999, 5505, 5607} // These found faults in a first version.
	for seed := range uint64(50) {
		seeds = append(seeds, seed)
	}
	for i, seed := range seeds {
		top := filepath.Join(inMemory, fmt.Sprint(i))
		for _, path := range []string{"w/a/b", "w/b", "outside/a/b"} {
			check(t, os.MkdirAll(filepath.Join(top, path), 0o700))
		}
		w := newLateWatch(t, top)
		random := rand.New(rand.NewPCG(seed, 0))
		for range 60 {
			folders := w.allFolders()
			from := folders[random.IntN(len(folders))]
			to := filepath.Join(folders[random.IntN(len(folders))], string("abc"[random.IntN(3)]))
			// A step that cannot be taken, such as the move of a folder into itself, fails and changes nothing.
			switch step := random.IntN(10); {
			case step < 2:
				_ = os.Mkdir(to, 0o700)
			case step < 4:
				w.read(32 << random.IntN(4))
			case filepath.Dir(from) != top:
				_ = unix.Rename(from, to)
			}
		}

		// Events are queued behind the renames, so the watch has no chance to catch up first.
		var want []string
		for i, path := range w.allFolders() {
			path = filepath.Join(path, fmt.Sprint("file", i))
			check(t, os.WriteFile(path+"-early", nil, 0o600))
			if name, _ := filepath.Rel(w.Path, path); filepath.IsLocal(name) {
				want = append(want, name)
			} else {
				want = append(want, "")
			}
		}
		for w.read(8 << 10) {
		}
		for _, name := range w.created {
			if name, early := strings.CutSuffix(name, "-early"); early && !slices.Contains(want, name) {
				t.Errorf("seed %d: the watch reported %s, which was never there", seed, name)
			}
		}

		w.created = nil
		for i, path := range w.allFolders() {
			check(t, os.WriteFile(filepath.Join(path, fmt.Sprint("file", i)), nil, 0o600))
		}
		for w.read(8 << 10) {
		}
		if want = slices.DeleteFunc(want, func(name string) bool { return name == "" }); !slices.Equal(w.created, want) {
			t.Errorf("seed %d: the watch reported %q, want %q", seed, w.created, want)
		}
		go w.inotify.Close() // Linux takes many milliseconds over that.
	}
}
