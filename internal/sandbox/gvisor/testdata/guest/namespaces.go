package main

import (
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// visitNamespace runs a child that makes connections in a new network namespace, which ends with it.
func visitNamespace() {
	root := []syscall.SysProcIDMap{{Size: 1}}
	child := exec.Command("/bin/guest", "connect")
	child.Stderr = os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNET, UidMappings: root, GidMappings: root}
	check(child.Run())
}

func init() {
	children["connect"] = func() {
		loopback := must(unix.NewIfreq("lo"))
		loopback.SetUint16(unix.IFF_UP)
		check(unix.IoctlIfreq(must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)), unix.SIOCSIFFLAGS, loopback))
		ops["churn"](args{"10"})
		client, _ := connect("[::1]", false)
		must(client.Write(message))
	}

	// namespaces keeps making them until namespaces-end, which says how many there were. Any error ends the guest.
	var ending atomic.Bool
	var visits atomic.Int64
	var workers sync.WaitGroup
	ops["namespaces"] = func(args) any {
		ending.Store(false)
		for range 2 {
			workers.Go(func() {
				for i := 0; i < 10 || !ending.Load(); i++ {
					visitNamespace()
					visits.Add(1)
				}
			})
		}
		return "ok"
	}
	ops["namespaces-end"] = func(args) any {
		ending.Store(true)
		workers.Wait()
		return visits.Load()
	}
}
