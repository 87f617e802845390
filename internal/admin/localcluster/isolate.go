package localcluster

import (
	"fmt"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// IsolatedVariable is set in the environment of a process that Isolate has moved, and so in that of its children.
const IsolatedVariable = "TORPOR_ISOLATED"

// Isolate moves this process to a new network namespace that has no route out. It is for a program that
// is both the parent and the client of a cluster with Netns. Such a cluster's addresses are reached through its bridge,
// so a client that outlived the bridge would send its requests, with their token, to the machine's default route.
//
// Only one thread can move, so Isolate runs the same command again, and returns nil in that second run.
// Call it before the process has done anything that must not be repeated. Without root it does nothing,
// since no such cluster can then be started.
func Isolate() error {
	if os.Getenv(IsolatedVariable) != "" || os.Geteuid() != 0 {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET | unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("make a network namespace: %w", err)
	}
	if err := hideNamedNamespaces(); err != nil {
		return fmt.Errorf("mount a private %s: %w", netnsDir, err)
	}
	// Some tests need an address of their machine that is not a loopback address. This one is on a bridge with no ports.
	err = ipBatch("", "link set dev lo up", "link add name own up type bridge", "address add 10.0.0.1/32 dev own")
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, append(os.Environ(), IsolatedVariable+"=1"))
}

// hideNamedNamespaces gives this thread its own names for namespaces. The names derive from
// a cluster's subnet, and clusters that cannot see each other may pick the same one.
func hideNamedNamespaces() error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return err
	}
	if err := os.MkdirAll(netnsDir, 0o755); err != nil {
		return err
	}
	return unix.Mount("torpor-netns", netnsDir, "tmpfs", 0, "mode=0755")
}
