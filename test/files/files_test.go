// Package files tests the guest's file tree, with real sandboxes on real volumes.
// third_party/gvisor/README.md says which story needs which patch.
package files

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/volumetest"
	"github.com/torpor-dev/torpor/test/rig"
)

var (
	builds = flag.String("builds", "../../bin/sandbox", "the sandbox builds to test")
	seeds  = flag.Int("seeds", 3, "how many runs of random calls to compare with Linux")
)

const (
	diskSize = 448 << 20
	patience = 3 * time.Minute // patience only ends a test that hangs.
)

func TestMain(m *testing.M) {
	volume.Main()
	m.Run()
}

func TestStories(t *testing.T) {
	r := newNodeParts(t)
	t.Run("stalled_disk", func(t *testing.T) { // This comes first, because it is long and idle.
		t.Parallel()
		wait := sync.OnceFunc(func() { time.Sleep(33 * time.Second) }) // Stock gVisor gives up after 30 s.
		r.tell(t, story{name: "stalled_disk", device: func(d *volumetest.Disk) volume.Device { return stalling{d, wait} }})
	})
	for _, name := range []string{
		"deleted_files", "metadata", "tmpfile", "xattrs", "deleted_folders", "full_volume", "fifos_and_sockets",
		"waiting_on_a_fifo", "sparse_files", "punch_hole", "rename_onto_link", "setuid", "other_users",
		"renamed_folders", "locks_and_watches", "races", "cleared_setuid",
		"watched_files", "template_files", "template_races", "moved_fifos", "other_names", "deleted_fifos", "watched_last_name",
		"removed_watch_of_a_deleted_name", "root_is_a_disk", "counters", "notice_of_a_wake", "watch_races",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r.tell(t, story{name: name})
		})
	}
	t.Run("fsync_often", func(t *testing.T) {
		t.Parallel()
		if written := r.tell(t, story{name: "fsync_often"})[0].Counts().BytesWritten; written > 2<<20 {
			t.Errorf("a log of 5,000 bytes cost %d bytes of writes", written)
		}
	})
	t.Run("read_at_open", func(t *testing.T) {
		t.Parallel()
		if read := r.tell(t, story{name: "read_at_open"})[1].Counts().BytesRead; read < 400*100_000 {
			t.Errorf("only %d bytes were read of 40 MB in small files that were opened", read)
		}
	})
	t.Run("stat_by_name", func(t *testing.T) {
		t.Parallel()
		watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
		rig.Check(t, err)
		defer unix.Close(watch)
		r.tell(t, story{name: "stat_by_name", attached: func(v *volume.Volume) {
			_, err := unix.InotifyAddWatch(watch, hostPath(v)+"/usr/share/common-licenses", unix.IN_OPEN)
			rig.Check(t, err)
		}})
		events := make([]byte, 64<<10)
		if _, err := unix.Read(watch, events); err != nil || bytes.Contains(events, []byte("GPL-3")) {
			t.Errorf("the sentry opened a file only to stat it (error: %v)", err)
		}
	})
	t.Run("unchanged_files", func(t *testing.T) {
		t.Parallel()
		for period, disk := range r.tell(t, story{name: "unchanged_files"}) {
			if read := disk.Counts().BytesRead; read > 8<<20 {
				t.Errorf("awake period %d read %d MiB of its own disk, for files that it shares with its template", period, read>>20)
			}
		}
	})
	t.Run("many_watches", func(t *testing.T) {
		t.Parallel()
		const files = 2000
		periods := 0
		r.tell(t, story{name: "many_watches", env: []string{fmt.Sprint("WATCHES=", files)}, started: func(v *volume.Volume, _ time.Duration) {
			periods++
			if open := countOpenFiles(t, v); periods > 1 && open > files/10 {
				t.Errorf("a restore opened %d files, for a guest that only watches %d", open, files)
			}
		}})
	})
	for seed := range *seeds {
		t.Run(fmt.Sprint("random_calls/", seed), func(t *testing.T) {
			t.Parallel()
			r.compareWithLinux(t, "random_calls", fmt.Sprint("SEED=", seed))
		})
		t.Run(fmt.Sprint("random_watches/", seed), func(t *testing.T) {
			t.Parallel()
			r.compareWithLinux(t, "random_watches", fmt.Sprint("SEED=", seed))
		})
	}
	for _, sleeps := range []string{"SLEEPS=no", "SLEEPS=yes"} {
		t.Run("watched_links/"+sleeps, func(t *testing.T) {
			t.Parallel()
			r.compareWithLinux(t, "watched_links", sleeps)
		})
	}
}

// stalling holds up reads of the file of the story stalled_disk.
type stalling struct {
	*volumetest.Disk
	wait func()
}

func (d stalling) ReadAt(p []byte, off int64) error {
	err := d.Disk.ReadAt(p, off)
	if bytes.HasPrefix(p, []byte("stalled!stalled!")) {
		d.wait()
	}
	return err
}

// countOpenFiles counts the descriptors that the sandbox has on a volume.
func countOpenFiles(t *testing.T, v *volume.Volume) (count int) {
	var root unix.Stat_t
	rig.Check(t, unix.Fstat(int(v.Root.Fd()), &root))
	lists, err := filepath.Glob("/proc/self/task/*/children")
	rig.Check(t, err)
	for _, list := range lists {
		children, _ := os.ReadFile(list) // The thread may have ended.
		for pid := range strings.FieldsSeq(string(children)) {
			descriptors, _ := filepath.Glob("/proc/" + pid + "/fd/*")
			for _, path := range descriptors {
				var file unix.Stat_t
				if unix.Stat(path, &file) == nil && file.Dev == root.Dev {
					count++
				}
			}
		}
	}
	if count == 0 {
		t.Fatal("no sandbox was found on the volume")
	}
	return count
}

// BenchmarkRestoreWithWatches reports the median time of a restore.
func BenchmarkRestoreWithWatches(b *testing.B) {
	r := newNodeParts(b)
	for _, files := range []int{1, 2000, 10_000} {
		b.Run(fmt.Sprint(files), func(b *testing.B) {
			var times []time.Duration
			r.tell(b, story{
				name: "many_watches", env: []string{fmt.Sprint("WATCHES=", files), fmt.Sprint("SLEEPS=", b.N)},
				started: func(_ *volume.Volume, took time.Duration) { times = append(times, took) },
			})
			restores := times[1:]
			slices.Sort(restores)
			b.ReportMetric(float64(restores[len(restores)/2]), "ns/op")
			b.ReportMetric(float64(restores[0]), "least-ns")
		})
	}
}

func hostPath(v *volume.Volume) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), v.Root.Fd())
}

// compareWithLinux tells a story in a sandbox and on the host, with one variable set, and compares the logs of its calls.
func (r *nodeParts) compareWithLinux(t *testing.T, name, variable string) {
	mount := func(disk *volumetest.Disk) string {
		v, err := r.volumes.Attach(disk, diskSize)
		rig.Check(t, err)
		t.Cleanup(func() { v.Close() })
		return hostPath(v)
	}
	calls := func(root string) []string {
		log, err := os.ReadFile(root + "/calls.log")
		rig.Check(t, err)
		return strings.Split(string(log), "\n")
	}
	linux := mount(r.template.Clone())
	cmd := exec.Command("/usr/sbin/chroot", linux, "/usr/bin/python3", "/guest.py", name, "/story")
	cmd.Env, cmd.Stderr = []string{variable}, t.Output()
	rig.Check(t, cmd.Run())
	disks := r.tell(t, story{name: name, env: []string{variable}})
	got := calls(mount(disks[len(disks)-1]))
	want := calls(linux)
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
	rig.Check(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &now))
	if now.Max <= limit {
		r := newNodeParts(t)
		r.tell(t, story{name: "many_files"})
		r.tell(t, story{name: "watches_and_no_descriptors"})
		r.tell(t, story{name: "too_many_watches"})
		return
	}
	t.Parallel()
	self, err := os.Executable()
	rig.Check(t, err)
	limited := exec.Command("prlimit", "--nofile=1024", self, "-test.run=^TestFewDescriptors$", "-builds", *builds)
	if out, err := limited.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
