package main

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// herd is shared with the children of gather.
var herd *struct{ ready, running, off atomic.Int32 }

func init() {
	// gather/N forks children, which wait to touch a page each.
	ops["gather"] = func(a args) any {
		shared := must(unix.Mmap(-1, 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS))
		herd = (*struct{ ready, running, off atomic.Int32 })(unsafe.Pointer(&shared[0]))
		for i := range a.int(0) {
			herd.running.Add(1)
			forkToTouch(&heap[i<<21], &heap[i<<21+100*page])
		}
		for herd.ready.Load() < herd.running.Load() {
			time.Sleep(time.Millisecond)
		}
		return "ok"
	}
	ops["stampede"] = func(args) any {
		for herd.off.Store(1); herd.running.Load() > 0; {
			time.Sleep(time.Millisecond)
		}
		return "ok"
	}
}

var touched byte

//go:nosplit
func forkToTouch(now, later *byte) {
	nap := syscall.Timespec{Nsec: 50e6}
	if pid, _, _ := syscall.RawSyscall(unix.SYS_FORK, 0, 0, 0); pid != 0 {
		return
	}
	touched = *now // has the sentry map the heap
	for herd.ready.Add(1); herd.off.Load() == 0; {
		syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&nap)), 0, 0)
	}
	touched = *later
	for herd.running.Add(-1); ; {
		syscall.RawSyscall(unix.SYS_PAUSE, 0, 0, 0)
	}
}
