package gvisor

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// mappingsOf returns the mappings of some of the host's processes.
func mappingsOf(pids ...int) (all []*procfs.ProcMap) {
	for _, pid := range pids {
		process, _ := procfs.NewProc(pid)
		mappings, _ := process.ProcMaps() // It may have ended.
		all = append(all, mappings...)
	}
	return all
}

func mapsFile(name string, pids ...int) bool {
	return slices.ContainsFunc(mappingsOf(pids...), func(m *procfs.ProcMap) bool { return filepath.Base(m.Pathname) == name })
}

// writableCopies counts the pages of the guest's memory that its stubs can write at an address, with no fault.
func writableCopies(g *guest, address uintptr) int {
	offsets := map[int64]bool{}
	for _, m := range mappingsOf(g.group.Processes()...) {
		if m.StartAddr == address && m.Perms.Write && m.Perms.Shared {
			offsets[m.Offset] = true
		}
	}
	return len(offsets)
}

func TestAForkCopiesFreshPagesAtOnceUnlessAThreadCouldChangeThem(t *testing.T) {
	const alone, amongThreads = 0x200000, 0x300000 // These lie below the program.
	g := newRig(t).boot()
	g.do("fork-alone", alone)
	if n := writableCopies(g, alone); n != 2 {
		t.Errorf("after the fork of a process with one thread, %d copies of its page can be written, want 2", n)
	}
	g.do("fork-among-threads", amongThreads)
	if n := writableCopies(g, amongThreads); n != 0 {
		t.Errorf("after the fork of a process with threads, %d copies of its page can be written, want 0", n)
	}
}

func TestTheSentryKeepsItsMappingOfAFileUntilItClosesIt(t *testing.T) {
	g := newRig(t).boot()
	g.do("touch", "program")
	g.do("copy-a-page", "program")
	if !mapsFile("program", g.sentry.pid) {
		t.Error("the sentry has unmapped the file")
	}
	check(t, g.Freeze())
	g.save() // This closes the files that are only cached.
	if mapsFile("program", g.sentry.pid) {
		t.Error("the sentry still maps the file")
	}
}

func TestASmallFileIsMappedBeforeItIsTouched(t *testing.T) {
	r := newRig(t)
	for name, size := range map[string]int{"small": 5000, "large": mib} {
		check(t, os.WriteFile(filepath.Join(r.dir, "root", name), make([]byte, size), 0o644))
	}
	g := r.boot()
	for name, want := range map[string]bool{"small": true, "large": false} {
		g.do("map-whole", name)
		if mapsFile(name, g.group.Processes()...) != want {
			t.Errorf("the %s file is mapped: %v", name, !want)
		}
	}
}

// openFiles returns the flags of each of the sentry's descriptors, for each file in the folder "many".
func openFiles(t *testing.T, g *guest) map[string][]int64 {
	sentry, err := procfs.NewProc(g.sentry.pid)
	check(t, err)
	fds, err := sentry.FileDescriptors()
	check(t, err)
	files := map[string][]int64{}
	for _, fd := range fds {
		if path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", g.sentry.pid, fd)); strings.Contains(path, "/many/") {
			info, err := sentry.FDInfo(fmt.Sprint(fd))
			check(t, err)
			flags, err := strconv.ParseInt(info.Flags, 8, 64)
			check(t, err)
			files[path] = append(files[path], flags)
		}
	}
	return files
}

func TestFilesAreOpenedOnceAndClosedInBatches(t *testing.T) {
	const overfull, more, batch = 1100, 20, 16
	r := newRig(t)
	check(t, os.Mkdir(filepath.Join(r.dir, "root/many"), 0o755))
	for i := range overfull + more {
		check(t, os.WriteFile(filepath.Join(r.dir, "root/many", fmt.Sprint(i)), []byte("text"), 0o644))
	}
	g := r.boot()
	g.do("read-files", "many", 0, overfull)
	// Only a lookup opens with O_NONBLOCK, and a copy of its descriptor has that too.
	for path, flags := range openFiles(t, g) {
		for _, f := range flags {
			if f&unix.O_NONBLOCK == 0 {
				t.Fatalf("the descriptors of %s have the flags %o", path, flags)
			}
		}
	}
	var counts []int
	for i := overfull; i < overfull+more; i++ {
		g.do("read-files", "many", i, i+1)
		counts = append(counts, len(openFiles(t, g)))
	}
	if slices.Max(counts)-slices.Min(counts) < batch/2 {
		t.Errorf("so many files were open after each read: %v", counts)
	}
}

func TestAWaitingProcessGetsNoStubUntilItRuns(t *testing.T) {
	const idlers = 12
	bothWays(t, func(t *testing.T, r *rig) {
		g := r.boot()
		g.do("add-idlers", idlers)
		// An idler that has yet to begin its wait runs once more, after the first wake.
		eventually(t, "a wake leaves the idlers out", func() bool {
			g = g.cycle()
			g.do("ping")
			return len(stubCalls(g)) < idlers/2
		})
		g = g.cycle() // This one saves processes that have no stub.
		if got := g.number("rouse-idlers", idlers); got != idlers {
			t.Errorf("%d idlers passed their byte on, want %d", got, idlers)
		}
		if n := len(stubCalls(g)); n <= idlers {
			t.Errorf("there are %d stub threads, after %d idlers have run", n, idlers)
		}
	})
}
