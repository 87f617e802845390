package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// process is known by its start as well as its pid, because pids are used again.
type process struct {
	pid, parent int
	start       uint64
	argv        []string
}

func processes(t *testing.T) (all []process) {
	procs, err := procfs.AllProcs()
	rig.Check(t, err)
	for _, p := range procs {
		if stat, err := p.Stat(); err == nil && stat.State != "Z" {
			argv, _ := p.CmdLine()
			all = append(all, process{p.PID, stat.PPID, stat.Starttime, argv})
		}
	}
	return all
}

func (p process) alive() bool {
	proc, _ := procfs.NewProc(p.pid)
	stat, err := proc.Stat()
	return err == nil && stat.Starttime == p.start && stat.State != "Z"
}

func (p process) kill(t *testing.T) {
	handle, err := os.FindProcess(p.pid) // The handle is a pidfd.
	rig.Check(t, err)
	if !p.alive() {
		t.Fatalf("%v has ended by itself", p.argv)
	}
	rig.Check(t, handle.Kill())
}

func find(t *testing.T, match func(process) bool) process {
	t.Helper()
	found := slices.DeleteFunc(processes(t), func(p process) bool { return !match(p) })
	if len(found) != 1 {
		t.Fatalf("found %v, want one process", found)
	}
	return found[0]
}

func nodeProcess(t *testing.T, r *testCluster) process {
	node := r.node().PID
	return find(t, func(p process) bool { return p.pid == node })
}

func volumeServer(t *testing.T, r *testCluster) process {
	node := r.node().PID
	return find(t, func(p process) bool {
		return p.parent == node && slices.ContainsFunc(p.argv, func(arg string) bool { return strings.HasSuffix(arg, "volume-server") })
	})
}

// footprint is what a cluster's nodes have on the host at one moment.
type footprint struct {
	processes []process
	// loops maps each loop device's folder in /sys to a number that is new each time the device is used.
	loops   map[string]string
	cgroups []string
}

func (r *testCluster) footprint(t *testing.T) footprint {
	t.Helper()
	f := footprint{loops: map[string]string{}}
	all, ours := processes(t), map[int]bool{}
	for _, p := range r.Info().Role(localcluster.RoleNode) {
		ours[p.PID] = true
	}
	slices.SortFunc(all, func(a, b process) int { return int(a.start - b.start) })
	for range 2 { // A parent and its child can start in the same tick.
		for _, p := range all {
			ours[p.pid] = ours[p.pid] || ours[p.parent]
		}
	}
	ownGroups := cgroupsOf(os.Getpid())
	for _, p := range all {
		if !ours[p.pid] {
			continue
		}
		f.processes = append(f.processes, p)
		f.cgroups = append(f.cgroups, slices.DeleteFunc(cgroupsOf(p.pid), func(g string) bool { return slices.Contains(ownGroups, g) })...)
		fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.pid))
		for _, fd := range fds {
			if dir := loopBehind(fd); dir != "" {
				// The second look shows that the device did not pass to another cluster meanwhile.
				if use := loopUse(dir); use != "" && loopBehind(fd) == dir {
					f.loops[dir] = use
				}
			}
		}
	}
	delete(f.loops, loopBehind(os.TempDir())) // The test's own disk may be one.
	return f
}

// loopBehind returns the folder in /sys of the loop device that a file is, or is on.
func loopBehind(path string) string {
	const loopMajor = 7
	var s unix.Statx_t
	switch {
	case unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &s) != nil:
	case s.Dev_major == loopMajor:
		return fmt.Sprintf("/sys/dev/block/%d:%d", s.Dev_major, s.Dev_minor)
	case s.Mode&unix.S_IFMT == unix.S_IFBLK && s.Rdev_major == loopMajor:
		return fmt.Sprintf("/sys/dev/block/%d:%d", s.Rdev_major, s.Rdev_minor)
	}
	return ""
}

func loopUse(dir string) string {
	if _, err := os.Stat(dir + "/loop"); err != nil {
		return ""
	}
	use, _ := os.ReadFile(dir + "/diskseq")
	return string(use)
}

func cgroupsOf(pid int) (dirs []string) {
	proc, _ := procfs.NewProc(pid)
	groups, _ := proc.Cgroups()
	for _, g := range groups {
		dirs = append(dirs, filepath.Join("/sys/fs/cgroup", strings.Join(g.Controllers, ","), g.Path))
	}
	return dirs
}

func mountsUnder(t *testing.T, dir string) (found []string) {
	mounts, err := procfs.GetMounts()
	rig.Check(t, err)
	for _, m := range mounts {
		if strings.HasPrefix(m.MountPoint, dir+"/") {
			found = append(found, m.MountPoint)
		}
	}
	return found
}

// awaitGone waits for the end of the processes and loop devices.
func (f footprint) awaitGone(t *testing.T) {
	t.Helper()
	poll.Eventually(t, func() (left error) {
		for _, p := range f.processes {
			if p.alive() {
				left = errors.Join(left, fmt.Errorf("process %d is left: %q", p.pid, p.argv))
			}
		}
		for dir, use := range f.loops {
			if loopUse(dir) == use {
				left = errors.Join(left, fmt.Errorf("the loop device %s is left", dir))
			}
		}
		return left
	})
}

// stopCleanly sends SIGTERM to `torpor up`, and checks that nothing of the cluster stays on the host.
//
// Preconditions: an actor is awake.
func (r *testCluster) stopCleanly(t *testing.T) {
	t.Helper()
	f := r.footprint(t)
	if len(f.loops) == 0 || len(f.processes) < 3 {
		t.Fatalf("the test cannot see the cluster's loop devices and processes: %+v", f)
	}
	rig.Check(t, r.Stop())
	for _, p := range processes(t) {
		if strings.Contains(strings.Join(p.argv, "/ ")+"/", r.Dir()+"/") {
			f.processes = append(f.processes, p)
		}
	}
	f.awaitGone(t)
	for _, mount := range mountsUnder(t, r.Dir()) {
		t.Errorf("the mount %s is left", mount)
	}
	for _, group := range f.cgroups {
		if _, err := os.Stat(group); err == nil {
			t.Errorf("the cgroup %s is left", group)
		}
	}
}
