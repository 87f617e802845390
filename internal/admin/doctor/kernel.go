package doctor

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/internal/sandbox/gvisor"
	"github.com/torpor-dev/torpor/internal/sandbox/pager/userfault"
)

func processor() (string, error) {
	if err := gvisor.CheckProcessor(); err != nil {
		return "", err
	}
	if lacking := gvisor.LackingCPUFeatures(); len(lacking) > 0 {
		return "", warnf("it lacks %s, so it cannot join a cluster whose first node had them: "+
			"make it the first node, or give the virtual machine its host's processor model",
			strings.Join(lacking, ", "))
	}
	return "has every feature that guests may use", nil
}

func kernel() (string, error) {
	var name unix.Utsname
	if err := unix.Uname(&name); err != nil {
		return "", err
	}
	release := unix.ByteSliceToString(name.Release[:])
	version := make([]int, 2)
	_, _ = fmt.Sscanf(release, "%d.%d", &version[0], &version[1]) // A release that cannot be parsed counts as too old.
	switch {
	case slices.Compare(version, []int{5, 16}) < 0:
		return "", fmt.Errorf("this is Linux %s: install 5.16 or later", release)
	case slices.Compare(version, []int{5, 19}) < 0:
		return "", warnf("on Linux %s wakes fetch more than they need: install 5.19 or later", release)
	}
	return "Linux " + release, nil
}

// seccomp asks the kernel to install a filter from address 0. A kernel that supports filters answers EFAULT, and installs nothing.
func seccomp() (string, error) {
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, 0); errno != unix.EFAULT {
		return "", fmt.Errorf("sandboxes cannot filter their system calls (%w): "+
			"use a kernel with CONFIG_SECCOMP_FILTER; a container must be privileged", errno)
	}
	return "filters can be installed", nil
}

func userfaults() (string, error) {
	if err := userfault.Check(); err != nil {
		return "", warnf("wakes will be slower (%w): use a kernel with CONFIG_USERFAULTFD and no seccomp profile against it, "+
			"and set /sys/kernel/mm/transparent_hugepage/shmem_enabled to never", err)
	}
	return "works", nil
}

func cgroups() (string, error) {
	own, err := cgroup.Own()
	if own.V2 {
		return "v2, with memory, cpu and pids delegated to " + own.Memory, err
	}
	return "v1, with memory, cpu and pids", err
}
