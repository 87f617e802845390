package step

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// A guest can mount only in a user namespace of its own. So a helper makes the read-only mounts in one, and the command
// takes that helper's root for its own. It then sees those mounts, and stays in the first user namespace.

// readOnlyView returns the root in which some of the mounts are read-only, or "" if none is to be. The helper ends with the command.
func readOnlyView(mounts []Mount) (root string, err error) {
	var args []string
	for _, m := range mounts {
		isReadOnlyAbove := func(outer Mount) bool { return outer.ReadOnly && strings.HasPrefix(m.Target, outer.Target+"/") }
		if m.ReadOnly {
			args = append(args, "ro:"+m.Target)
		} else if slices.ContainsFunc(mounts, isReadOnlyAbove) {
			args = append(args, "rw:"+m.Target)
		}
	}
	if len(args) == 0 {
		return "", nil
	}
	helper := exec.Command(protocol.Program, append([]string{"view"}, args...)...)
	everybody := []syscall.SysProcIDMap{{Size: math.MaxUint32}}
	helper.SysProcAttr = &syscall.SysProcAttr{UidMappings: everybody, GidMappings: everybody}
	helper.SysProcAttr.Cloneflags = unix.CLONE_NEWUSER | unix.CLONE_NEWNS
	said, err := helper.StderrPipe()
	if err == nil {
		err = helper.Start()
	}
	if err != nil {
		return "", err
	}
	if complaint, _ := io.ReadAll(said); len(complaint) > 0 {
		return "", errors.New(string(complaint))
	}
	go helper.Wait()
	return fmt.Sprintf("/proc/%d/root", helper.Process.Pid), nil
}

// ServeView is the helper of readOnlyView. It closes its stderr once the mounts are made, and then waits until it is killed.
func ServeView(args []string) error {
	for _, arg := range args {
		mode, target, _ := strings.Cut(arg, ":")
		var flags uintptr = unix.MS_BIND | unix.MS_REMOUNT
		if mode == "ro" {
			flags |= unix.MS_RDONLY
		}
		if err := cmp.Or(unix.Mount(target, target, "", unix.MS_BIND, ""), unix.Mount("", target, "", flags, "")); err != nil {
			return fmt.Errorf("%s: %w", target, err)
		}
	}
	os.Stderr.Close()
	for {
		_ = unix.Pause()
	}
}
