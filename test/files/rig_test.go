package files

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/gvisor"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/volumetest"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
	"github.com/torpor-dev/torpor/test/rig"
)

// nodeParts is a node's parts, and a template's image.
type nodeParts struct {
	volumes  *volume.Host
	pool     *gvisor.Pool
	template *volumetest.Disk
	shared   *volume.Volume // shared is the template's read-only mount.
}

func newNodeParts(t testing.TB) *nodeParts {
	dir := t.TempDir()
	volumes, err := volume.NewHost(dir, nil)
	rig.Check(t, err)
	t.Cleanup(func() { rig.Check(t, errors.Join(volumes.Close(), volume.Clean(dir))) })
	pool, err := gvisor.NewPool(gvisor.Config{Builds: *builds, Dir: filepath.Join(dir, "pool"), Spares: 2})
	rig.Check(t, err)
	t.Cleanup(func() { rig.Check(t, pool.Close()) })

	fifo := filepath.Join(dir, "fifo")
	rig.Check(t, unix.Mkfifo(fifo, 0o644))
	files, _, err := rootfs.Open(t.Context(), rootfs.Source{
		Path: rig.Rootfs, Copies: []string{"testdata/guest.py:/", fifo + ":/template-fifo"}})
	rig.Check(t, err)
	defer files.Close()
	r := &nodeParts{volumes: volumes, pool: pool, template: new(volumetest.Disk)}
	rig.Check(t, volumes.Build(t.Context(), r.template, diskSize, files))
	r.shared, err = volumes.AttachReadOnly(r.template.Clone(), diskSize)
	rig.Check(t, err)
	t.Cleanup(func() { rig.Check(t, r.shared.Close()) })
	return r
}

// story is a function of testdata/guest.py.
type story struct {
	name     string
	env      []string
	attached func(*volume.Volume)
	started  func(v *volume.Volume, took time.Duration) // started is called after each boot or restore.
	device   func(*volumetest.Disk) volume.Device
}

func (s story) spec() actor.Spec {
	return actor.Spec{Command: []string{"/usr/bin/python3", "/guest.py", s.name}, Env: s.env, Memory: 1 << 30, CPUs: 2, Processes: 256}
}

// state is a guest between two sandboxes.
type state struct {
	disk, memory *volumetest.Disk
	kernel       []byte
	build        string
}

// tell runs a story to its end, and returns the disk of each awake period, and then the last cut.
func (r *nodeParts) tell(t testing.TB, story story) []*volumetest.Disk {
	s := &state{disk: r.template.Clone(), memory: new(volumetest.Disk)}
	disks := []*volumetest.Disk{s.disk}
	for more := true; more; {
		s, more = r.runOnce(t, story, s)
		disks = append(disks, s.disk)
	}
	s.disk.Fsck(t, diskSize)
	return disks
}

// runOnce wakes the guest, has it take one step, and saves it.
func (r *nodeParts) runOnce(t testing.TB, story story, s *state) (next *state, more bool) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var device volume.Device = s.disk
	if story.device != nil {
		device = story.device(s.disk)
	}
	v, err := r.volumes.Attach(device, diskSize)
	rig.Check(t, err)
	defer v.Close()
	if story.attached != nil {
		story.attached(v)
	}
	began := time.Now()
	box, err := r.pool.Start(ctx, gvisor.Options{
		Spec:     story.spec(),
		Memory:   memory{s.memory},
		Files:    func() (root, unlinked *os.File, err error) { return v.Root, v.Unlinked, nil },
		Template: func() *os.File { return r.shared.Root },
		Kernel:   func() ([]byte, error) { return s.kernel, nil },
		Build:    s.build,
		Output:   t.Output(),
	})
	rig.Check(t, err)
	defer box.Close()
	defer context.AfterFunc(ctx, box.Kill)()
	if story.started != nil {
		story.started(v, time.Since(began))
	}

	answer, err := step(ctx, box)
	if err != nil || answer != "sleep" && answer != "done" {
		t.Fatalf("%s%v (sandbox: %v)", answer, err, box.Err())
	}
	// The guest runs on after a periodic checkpoint, so the one that we wake from is the second.
	next = &state{build: box.Build()}
	for range 2 {
		next.kernel, err = box.Save(func() error {
			if err := v.SyncAndTrim(); err != nil {
				return err
			}
			defer v.HoldWrites()()
			next.disk = s.disk.Clone()
			return nil
		})
		rig.Check(t, err)
	}
	next.memory = s.memory.Clone()
	return next, answer == "sleep"
}

func step(ctx context.Context, box *gvisor.Sandbox) (string, error) {
	w, err := network.New(box.Link(), nil)
	if err != nil {
		return "", err
	}
	defer w.Close()
	defer context.AfterFunc(ctx, w.Close)()
	for abandoned := false; ; {
		conn, err := w.Dial(ctx, 8080)
		if errors.Is(err, syscall.ECONNREFUSED) { // The guest is booting.
			time.Sleep(10 * time.Millisecond)
			continue
		} else if err != nil {
			return "", err
		}
		if !abandoned { // Dial itself abandons a connection when a handshake is slow.
			abandoned = true
			conn.Close()
			continue
		}
		defer conn.Close()
		if _, err := conn.Write([]byte("\n")); err != nil {
			return "", err
		}
		answer, err := io.ReadAll(conn)
		return string(answer), err
	}
}

// memory is a gvisor.Memory that predicts nothing.
type memory struct{ *volumetest.Disk }

func (memory) WorkingSet(context.Context) ([]uint32, error) { return nil, nil }
func (memory) MarkUsed([]uint32)                            {}

func (m memory) LoadRuns(_ context.Context, pages []uint32, fn func([]actor.PageRun) error) error {
	page := make([]byte, actor.PageSize)
	for _, n := range pages {
		if err := errors.Join(m.ReadAt(page, int64(n)*actor.PageSize), fn([]actor.PageRun{{First: n, Data: page}})); err != nil {
			return err
		}
	}
	return nil
}
