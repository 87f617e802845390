package templatemount

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/volumetest"
)

const (
	diskSize = 128 << 20
	fileSize = 20 << 20
)

func TestMain(m *testing.M) {
	volume.Main()
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// await waits for what a pool does in the background. The limit only ends a test that hangs.
func await(t *testing.T, what string, met func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !met(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

// rig is a pool, and a template with the files a and b.
type rig struct {
	*Pool
	volumes  *volume.Host
	template actor.Template
	disk     *volumetest.Disk
	data     []byte // of each file

	open    atomic.Int64 // images
	read    atomic.Int64 // bytes, by the kernel
	begun   atomic.Int64 // reads, by the kernel
	damaged atomic.Bool
	noLoads atomic.Bool  // Nothing is read ahead while it is set.
	away    sync.RWMutex // Reads wait while it is locked.
}

func newRig(t *testing.T, linger time.Duration, more ...func(*tar.Writer)) *rig {
	t.Parallel()
	dir := t.TempDir()
	volumes, err := volume.NewHost(dir, nil)
	must(t, err)
	r := &rig{volumes: volumes, disk: new(volumetest.Disk), data: make([]byte, fileSize)}
	r.template.Disk = diskSize
	rand.Read(r.data)
	var files bytes.Buffer
	w := tar.NewWriter(&files)
	for _, name := range []string{"a", "b"} {
		must(t, w.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: fileSize}))
		_, err := w.Write(r.data)
		must(t, err)
	}
	must(t, w.WriteHeader(&tar.Header{Name: "folder/", Typeflag: tar.TypeDir, Mode: 0o755}))
	for _, add := range more {
		add(w)
	}
	must(t, w.Close())
	must(t, volumes.Build(t.Context(), r.disk, diskSize, &files))
	r.Pool = NewPool(Config{Volumes: volumes, Linger: linger, Open: func(context.Context, actor.Template) (Image, error) {
		r.open.Add(1)
		return image{r.disk.Clone(), r}, nil
	}})
	t.Cleanup(func() { must(t, errors.Join(r.Close(), volumes.Close(), volume.Clean(dir))) })
	return r
}

type image struct {
	*volumetest.Disk
	rig *rig
}

func (image) Latest() []uint32 { return nil }
func (i image) Close()         { i.rig.open.Add(-1) }

func (i image) ReadAt(p []byte, off int64) error {
	i.rig.begun.Add(1)
	i.rig.away.RLock()
	defer i.rig.away.RUnlock()
	if i.rig.damaged.Load() {
		return actor.ErrDamaged
	}
	i.rig.read.Add(int64(len(p)))
	return i.Disk.ReadAt(p, off)
}

func (i image) Load(_ context.Context, blocks []uint32, fn func(uint32, []byte) error) error {
	if i.rig.noLoads.Load() {
		return errors.ErrUnsupported
	}
	data := make([]byte, actor.PageSize)
	for _, n := range blocks {
		if err := errors.Join(i.Disk.ReadAt(data, int64(n)*actor.PageSize), fn(n, data)); err != nil {
			return err
		}
	}
	return nil
}

// user is a User whose LeaveTemplate returns when the test has taken two values from leaving.
type user struct {
	*Handle
	root    string
	leaving chan error
	failed  atomic.Bool
}

func (u *user) LeaveTemplate(cause error) {
	u.leaving <- cause
	u.leaving <- cause
}

func (u *user) FailIO(error) { u.failed.Store(true) }

func (r *rig) join(t *testing.T) *user {
	t.Helper()
	u := &user{Handle: r.Join(r.template), leaving: make(chan error)}
	root := u.Root(t.Context(), u)
	if root == nil {
		t.Fatal("the template is not shared")
	}
	u.root = fmt.Sprintf("/proc/self/fd/%d/", root.Fd())
	return u
}

func (r *rig) wantFile(t *testing.T, u *user, name string) {
	t.Helper()
	if got, err := os.ReadFile(u.root + name); err != nil || !bytes.Equal(got, r.data) {
		t.Fatalf("%s has other data (error: %v)", name, err)
	}
}

func (r *rig) filesCached() int64 { return r.Cached() / fileSize }

func TestAMountGoesAfterItsLastUserAndComesBackWarm(t *testing.T) {
	r := newRig(t, time.Millisecond)
	first, second := r.join(t), r.join(t)
	r.wantFile(t, first, "a")
	first.Release()
	r.wantFile(t, second, "a")
	if r.read.Load()/fileSize != 1 || r.filesCached() != 1 {
		t.Errorf("two users of a file of %d bytes had %d read, and %d counted", fileSize, r.read.Load(), r.Cached())
	}
	hint := second.Hint()
	second.Release()
	await(t, "the image is closed", func() bool { return r.open.Load() == 0 && r.Cached() == 0 })
	r.join(t).ReadAhead(hint)
	await(t, "most of the file is read ahead", func() bool { return r.Cached() > fileSize*3/4 })
}

func TestShrinkLeavesOnlyMappedPages(t *testing.T) {
	r := newRig(t, time.Hour)
	u := r.join(t)
	r.wantFile(t, u, "a")
	b, err := os.Open(u.root + "b")
	must(t, err)
	defer b.Close()
	mapped, err := unix.Mmap(int(b.Fd()), 0, fileSize, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	must(t, err)
	defer unix.Munmap(mapped)

	r.SetLimit(0)
	await(t, "the eviction has ended", func() bool { return !u.mount.evicting.Load() })
	before := r.read.Load()
	cached := r.filesCached()
	r.wantFile(t, u, "a")
	r.wantFile(t, u, "b")
	// A few pages may be busy when they are to be evicted.
	if again := r.read.Load() - before; cached != 1 || again < fileSize*9/10 || again > fileSize*11/10 {
		t.Errorf("%d files were counted after the eviction, and %d bytes were read again", cached, again)
	}

	u.Release()
	r.SetLimit(0)
	await(t, "the idle mount is closed", func() bool { return r.open.Load() == 0 })
}

func TestRefillReadsWhatTheKernelHasEvicted(t *testing.T) {
	r := newRig(t, time.Hour)
	u := r.join(t)
	r.wantFile(t, u, "a")
	a, err := os.Open(u.root + "a")
	must(t, err)
	defer a.Close()
	must(t, unix.Fadvise(int(a.Fd()), 0, 0, unix.FADV_DONTNEED))
	u.Refill()
	await(t, "the file is read again", func() bool { return r.read.Load() >= fileSize*19/10 })
}

func TestAFailedReadWaitsUntilEveryUserHasLeft(t *testing.T) {
	r := newRig(t, time.Hour)
	u := r.join(t)
	b, err := os.Open(u.root + "b")
	must(t, err)
	defer b.Close()
	r.damaged.Store(true)
	read := make(chan error, 1)
	go func() {
		_, err := os.ReadFile(u.root + "a")
		read <- err
	}()
	if cause := <-u.leaving; !errors.Is(cause, actor.ErrDamaged) {
		t.Errorf("the user was told %v", cause)
	}
	r.damaged.Store(false)
	if _, err := b.Read(make([]byte, 1)); err != nil {
		t.Errorf("a sound page cannot be read meanwhile: %v", err)
	}
	if len(read) > 0 {
		t.Error("the read ended before the user had left")
	}
	<-u.leaving
	if err := <-read; err == nil || u.failed.Load() || u.Err() != nil {
		t.Errorf("the read gave %v, and the user that left has the error %v", err, u.Err())
	}
	if r.Join(r.template) != nil {
		t.Error("the damaged template is shared again at once")
	}
}

func TestAKilledUserCanDieWhileTheStoreIsAway(t *testing.T) {
	r := newRig(t, time.Minute)
	dying := r.join(t)
	r.join(t)
	r.away.Lock()
	defer r.away.Unlock()
	lookup := exec.Command("test", "-e", strings.Replace(dying.root, "self", fmt.Sprint(os.Getpid()), 1)+"folder/name")
	must(t, lookup.Start())
	await(t, "the lookup reads the folder", dying.Reading)
	must(t, lookup.Process.Kill())
	dying.Release()
	died := make(chan error, 1)
	go func() { died <- lookup.Wait() }()
	select {
	case <-died:
	case <-time.After(15 * time.Second):
		t.Error("the process is still there, 15 s after it was killed")
	}
}

// The processes wait for an inode, for a folder with an extent tree, and for a file with one.
func TestKilledUsersDieAndTheLivingSeeNoError(t *testing.T) {
	const names, pieces, pieceSize = 1000, 8, 2 << 20
	long := strings.Repeat("n", 200)
	r := newRig(t, time.Minute, func(w *tar.Writer) {
		add := func(name string, data []byte) {
			must(t, w.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(data))}))
			_, err := w.Write(data)
			must(t, err)
		}
		piece := make([]byte, pieceSize)
		piece[0] = 1
		add("sparse", bytes.Repeat(piece, pieces))
		for i := range names {
			add(fmt.Sprint("folder/", i), nil)
			add(fmt.Sprint("large/", long, i), []byte{1})
		}
	})
	r.noLoads.Store(true) // Otherwise a process could wait for a block that was asked for earlier, and make no read of its own.
	dying, living := r.join(t), r.join(t)
	root := strings.Replace(dying.root, "self", fmt.Sprint(os.Getpid()), 1)
	_, err := os.ReadDir(root + "folder")
	must(t, err)
	_, err = os.Stat(root + "large")
	must(t, err)
	sparse, err := os.Open(root + "sparse")
	must(t, err)
	defer sparse.Close()

	r.away.Lock()
	storeReturns := sync.OnceFunc(r.away.Unlock)
	defer storeReturns()
	read := make(chan error, 1)
	go func() {
		_, err := sparse.ReadAt(make([]byte, 1), (pieces-1)*pieceSize)
		read <- err
	}()
	await(t, "the living user reads", living.Reading)
	paths := []string{fmt.Sprint(root, "folder/", names/2), root + "large/" + long + "1", root + "sparse"}
	var died atomic.Int64
	for _, path := range paths {
		before := r.begun.Load()
		reader := exec.Command("cat", path)
		must(t, reader.Start())
		await(t, "a process reads "+path, func() bool { return r.begun.Load() > before })
		must(t, reader.Process.Kill())
		go func() {
			_ = reader.Wait()
			died.Add(1)
		}()
	}
	dying.Release()
	await(t, "the processes have died", func() bool { return died.Load() == int64(len(paths)) })

	storeReturns()
	must(t, errors.Join(<-read, living.Err()))
	for _, path := range paths {
		// An open may be abandoned again on a slow machine, but it must work in the end.
		await(t, path+" can be read", func() bool {
			_, err := os.ReadFile(path)
			return err == nil
		})
	}
	r.wantFile(t, living, "a")
	if living.failed.Load() || r.Join(r.template) == nil {
		t.Error("the mount has been given up")
	}
}

func TestTheVolumeServersDeathFailsTheUsers(t *testing.T) {
	r := newRig(t, time.Hour)
	u := r.join(t)
	must(t, unix.Kill(r.volumes.Pid(), unix.SIGKILL))
	await(t, "the user has failed", u.failed.Load)
	if u.Err() == nil {
		t.Error("the handle has no error")
	}
	u.Release()
	r.wantFile(t, r.join(t), "a")
}

func TestOnlyALargeGuestTakesTheRoomOfTheTemplates(t *testing.T) {
	const limit = 4 * fileSize
	r := newRig(t, time.Hour)
	u := r.join(t)
	r.wantFile(t, u, "a")
	r.wantFile(t, u, "b")
	r.SetLimit(limit)
	for _, step := range []struct{ guest, filesLeft int64 }{{limit, 2}, {limit + 1, 0}} {
		r.MakeRoomFor(step.guest)
		await(t, "any eviction has ended", func() bool { return !u.mount.evicting.Load() })
		if got := r.filesCached(); got != step.filesLeft {
			t.Errorf("a guest of %d bytes left %d files cached, want %d", step.guest, got, step.filesLeft)
		}
	}
}
