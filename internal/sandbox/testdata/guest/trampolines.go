package main

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"
)

// spin fills gVisor's table of trampolines, and forks. The child's threads
// go through the table's last page for ever, and no other, and count their turns.
func spin(turns *byte, threads int) (pid int)

func init() {
	var turns []byte
	var child int
	ops["spin"] = func(a args) any {
		turns = must(unix.Mmap(-1, 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS))
		child = spin(&turns[0], a.int(0))
		return "ok"
	}
	// spun waits until the child has made some more turns, or has ended.
	ops["spun"] = func(args) any {
		for from := binary.NativeEndian.Uint64(turns); binary.NativeEndian.Uint64(turns) < from+1000; time.Sleep(time.Millisecond) {
			var status unix.WaitStatus
			if must(unix.Wait4(child, &status, unix.WNOHANG, nil)) == child {
				panic(status.Signal())
			}
		}
		return "ok"
	}
}
