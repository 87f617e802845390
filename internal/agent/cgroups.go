package agent

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const cgroupFolder = "/sys/fs/cgroup"

// MountCgroups mounts the cgroups that Docker needs, if the guest is privileged.
func MountCgroups() error {
	const flags = unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC
	err := unix.Mount("cgroups", cgroupFolder, "tmpfs", flags, "mode=755")
	if err == unix.EPERM {
		return nil
	}
	if err != nil {
		return err
	}
	for _, controller := range []string{"cpu", "cpuacct", "cpuset", "devices", "memory", "pids"} {
		folder := cgroupFolder + "/" + controller
		err = errors.Join(err, os.Mkdir(folder, 0o755), unix.Mount("cgroup", folder, "cgroup", flags, controller))
	}
	return err
}
