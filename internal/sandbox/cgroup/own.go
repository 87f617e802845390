package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// leaf is where, on v2, the processes of a group go when it gets children.
const leaf = "torpor-host"

var controllers = []string{"memory", "cpu", "pids"}

// Own returns the group that this process was started in, even if Delegate or Prioritize has moved it further down.
func Own() (Group, error) {
	g, err := locate(read("/proc/self", "cgroup"), read("/proc/self", "mountinfo"))
	if err != nil {
		return Group{}, err
	}
	if unix.Access(g.Meter, unix.W_OK) != nil {
		g.Meter = "" // Only KeepShare needs it.
	}
	if g.V2 {
		have := strings.Fields(read(g.Memory, "cgroup.controllers"))
		for _, c := range controllers {
			if !slices.Contains(have, c) {
				return Group{}, fmt.Errorf("cgroup %s lacks the %s controller: "+
					"under systemd, set Delegate=yes or use `systemd-run --scope -p Delegate=yes`", g.Memory, c)
			}
		}
	}
	for _, dir := range g.dirs() {
		if err := unix.Access(dir, unix.W_OK); err != nil {
			return Group{}, fmt.Errorf("cannot make cgroups in %s (%w): run as root, and in a container use --privileged", dir, err)
		}
	}
	return g, nil
}

// locate finds a process's group, given its cgroup and mountinfo files.
func locate(cgroups, mounts string) (Group, error) {
	g := Group{
		Memory: cgroupFolder(cgroups, mounts, "memory"),
		CPU:    cgroupFolder(cgroups, mounts, "cpu"),
		Pids:   cgroupFolder(cgroups, mounts, "pids"),
	}
	if g.Memory != "" && g.CPU != "" && g.Pids != "" {
		if meter := cgroupFolder(cgroups, mounts, "cpuacct"); meter != g.CPU {
			g.Meter = meter
		}
		return g, nil
	}
	dir := cgroupFolder(cgroups, mounts, "")
	if dir == "" {
		return Group{}, errors.New("the memory, cpu and pids cgroups are not mounted: " +
			"mount cgroup2 on /sys/fs/cgroup (`ip netns exec` hides it, `nsenter --net` does not)")
	}
	if filepath.Base(dir) == leaf {
		dir = filepath.Dir(dir)
	}
	return Group{Memory: dir, CPU: dir, Pids: dir, V2: true}, nil
}

// cgroupFolder returns the process's folder for a v1 controller, or for v2 if controller is empty.
func cgroupFolder(cgroups, mounts, controller string) string {
	lists := func(list string) bool { return slices.Contains(strings.Split(list, ","), controller) }
	for line := range strings.Lines(cgroups) {
		own := strings.SplitN(strings.TrimSpace(line), ":", 3) // The fields are an id, the controllers and the path.
		if len(own) < 3 || !lists(own[1]) {
			continue
		}
		for mount := range strings.Lines(mounts) {
			before, after, _ := strings.Cut(mount, " - ")
			where := strings.Fields(before)
			what := strings.Fields(after)
			if len(where) < 5 || len(what) < 3 {
				continue
			}
			// proc_pid_mountinfo(5) has the fields.
			mountRoot, mountPoint := where[3], where[4]
			fsType, options := what[0], what[2]
			if controller == "" && fsType == "cgroup2" || fsType == "cgroup" && lists(options) {
				if rel, err := filepath.Rel(mountRoot, own[2]); err == nil && filepath.IsLocal(rel) {
					return beforePrioritize(filepath.Join(mountPoint, rel))
				}
			}
		}
	}
	return ""
}

// Delegate lets g's children have limits. On v2 a group cannot hold both
// processes and such children, so its processes move one level down, where the
// same limits bind them.
func (g Group) Delegate() error {
	if !g.V2 {
		return nil
	}
	return delegate(g.Memory, "+"+strings.Join(controllers, " +"))
}

func delegate(dir, enable string) error {
	for tries := 0; ; tries++ { // A process may fork while it is being moved.
		err := write(dir, "cgroup.subtree_control", enable)
		if !errors.Is(err, unix.EBUSY) || tries == 100 {
			return err
		}
		if err := os.Mkdir(filepath.Join(dir, leaf), 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		for _, pid := range processes(dir) {
			if err := write(filepath.Join(dir, leaf), "cgroup.procs", pid); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
}
