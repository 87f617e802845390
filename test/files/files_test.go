// Package files tests the guest's file tree, with real sandboxes on real volumes.
// third_party/gvisor/README.md says which story needs which patch.
package files

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/rootfs"
	"github.com/torpor-dev/torpor/internal/sandbox"
	"github.com/torpor-dev/torpor/internal/volume"
	"github.com/torpor-dev/torpor/internal/volume/volumetest"
	"github.com/torpor-dev/torpor/internal/wire"
)

var (
	builds = flag.String("builds", "../../bin/sandbox", "the sandbox builds to test")
	seeds  = flag.Int("seeds", 3, "how many runs of random calls to compare with Linux")
)

const (
	diskSize = 448 << 20
	patience = 3 * time.Minute // only ends a test that hangs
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

func TestStories(t *testing.T) {
	r := newRig(t)
	for _, story := range []string{
		"deleted_files", "metadata", "stat_by_name", "tmpfile", "xattrs", "deleted_folders", "full_volume", "fifos_and_sockets",
		"sparse_files", "rename_onto_link", "setuid", "other_users", "renamed_folders", "locks_and_watches", "races",
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			r.tell(t, story)
		})
	}
	t.Run("fsync_often", func(t *testing.T) {
		t.Parallel()
		if written := r.tell(t, "fsync_often")[0].Counts().BytesWritten; written > 2<<20 {
			t.Errorf("a log of 5,000 bytes cost %d bytes of writes", written)
		}
	})
	for seed := range *seeds {
		t.Run(fmt.Sprint("random_calls/", seed), func(t *testing.T) {
			t.Parallel()
			r.compareWithLinux(t, fmt.Sprint("SEED=", seed))
		})
	}
}

// compareWithLinux makes the same random calls in a sandbox that keeps sleeping, and on the host.
func (r *rig) compareWithLinux(t *testing.T, seed string) {
	mount := func(disk *volumetest.Disk) string {
		v, err := r.volumes.Attach(disk, diskSize)
		must(t, err)
		t.Cleanup(func() { v.Close() })
		return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), v.Root.Fd())
	}
	calls := func(root string) []string {
		log, err := os.ReadFile(root + "/calls.log")
		must(t, err)
		return strings.Split(string(log), "\n")
	}
	linux := mount(r.template.Clone())
	cmd := exec.Command("/usr/sbin/chroot", linux, "/usr/bin/python3", "/guest.py", "random_calls", "/story")
	cmd.Env, cmd.Stderr = []string{seed}, t.Output()
	must(t, cmd.Run())
	disks := r.tell(t, "random_calls", seed)
	got, want := calls(mount(disks[len(disks)-1])), calls(linux)
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("after\n%s\ngot  %s\nwant %s", strings.Join(want[max(0, i-10):i], "\n"), got[i], want[i])
		}
	}
}

// A hard limit cannot be raised again, so this test runs in a process of its own.
func TestFewDescriptors(t *testing.T) {
	const limit = 1024
	var now unix.Rlimit
	must(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &now))
	if now.Max <= limit {
		newRig(t).tell(t, "many_files")
		return
	}
	t.Parallel()
	self, err := os.Executable()
	must(t, err)
	if out, err := exec.Command("prlimit", "--nofile=1024", self, "-test.run=^TestFewDescriptors$", "-builds", *builds).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// rig is a node's parts, and a template's image.
type rig struct {
	volumes  *volume.Host
	pool     *sandbox.Pool
	template *volumetest.Disk
}

func newRig(t *testing.T) *rig {
	dir := t.TempDir()
	volumes, err := volume.NewHost(dir, nil)
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(volumes.Close(), volume.Clean(dir))) })
	pool, err := sandbox.NewPool(sandbox.Config{Builds: *builds, Dir: filepath.Join(dir, "pool"), Spares: 2})
	must(t, err)
	t.Cleanup(func() { must(t, pool.Close()) })

	fifo := filepath.Join(dir, "fifo")
	must(t, unix.Mkfifo(fifo, 0o644))
	files, _, err := rootfs.Open(t.Context(), rootfs.Source{
		Path: "../../build/rootfs.tar", Copies: []string{"testdata/guest.py:/", fifo + ":/template-fifo"}})
	must(t, err)
	defer files.Close()
	r := &rig{volumes, pool, new(volumetest.Disk)}
	must(t, volumes.Build(t.Context(), r.template, diskSize, files))
	return r
}

// state is a guest between two sandboxes.
type state struct {
	disk, memory *volumetest.Disk
	kernel       []byte
	build        string
}

// tell runs a story to its end, and returns the disk of each stay, and then the last cut.
func (r *rig) tell(t *testing.T, story string, env ...string) []*volumetest.Disk {
	spec := actor.Spec{Command: []string{"/usr/bin/python3", "/guest.py", story}, Env: env, Memory: 1 << 30, CPUs: 2, Processes: 256}
	s := &state{disk: r.template.Clone(), memory: new(volumetest.Disk)}
	disks := []*volumetest.Disk{s.disk}
	for more := true; more; {
		s, more = r.stay(t, spec, s)
		disks = append(disks, s.disk)
	}
	s.disk.Fsck(t, diskSize)
	return disks
}

// stay wakes the guest, has it take one step, and saves it.
func (r *rig) stay(t *testing.T, spec actor.Spec, s *state) (next *state, more bool) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	v, err := r.volumes.Attach(s.disk, diskSize)
	must(t, err)
	defer v.Close()
	box, err := r.pool.Start(ctx, sandbox.Options{
		Spec:   spec,
		Memory: memory{s.memory},
		Files:  func() (root, unlinked *os.File, err error) { return v.Root, v.Unlinked, nil },
		Kernel: func() ([]byte, error) { return s.kernel, nil },
		Build:  s.build,
		Output: t.Output(),
	})
	must(t, err)
	defer box.Close()
	defer context.AfterFunc(ctx, box.Kill)()

	answer, err := step(ctx, box)
	if err != nil || answer != "sleep" && answer != "done" {
		t.Fatalf("%s%v (sandbox: %v)", answer, err, box.Err())
	}
	// The guest runs on after a periodic checkpoint, so the one that we wake from is the second.
	next = &state{build: box.Build()}
	for range 2 {
		next.kernel, err = box.Save(func() error {
			if err := v.Settle(); err != nil {
				return err
			}
			defer v.Hold()()
			next.disk = s.disk.Clone()
			return nil
		})
		must(t, err)
	}
	next.memory = s.memory.Clone()
	return next, answer == "sleep"
}

func step(ctx context.Context, box *sandbox.Sandbox) (string, error) {
	w, err := wire.New(box.Link(), nil)
	if err != nil {
		return "", err
	}
	defer w.Close()
	defer context.AfterFunc(ctx, w.Close)()
	for {
		conn, err := w.Dial(ctx, 8080)
		if errors.Is(err, syscall.ECONNREFUSED) { // it is booting
			time.Sleep(10 * time.Millisecond)
			continue
		} else if err != nil {
			return "", err
		}
		defer conn.Close()
		answer, err := io.ReadAll(conn)
		return string(answer), err
	}
}

// memory is a sandbox.Memory that predicts nothing.
type memory struct{ *volumetest.Disk }

func (memory) WorkingSet(context.Context) ([]uint32, error) { return nil, nil }
func (memory) MarkUsed([]uint32)                            {}

func (m memory) Load(_ context.Context, pages []uint32, fn func(uint32, []byte) error) error {
	page := make([]byte, actor.PageSize)
	for _, n := range pages {
		if err := errors.Join(m.ReadAt(page, int64(n)*actor.PageSize), fn(n, page)); err != nil {
			return err
		}
	}
	return nil
}
