package main

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const ownerDied, hasWaiters = 1 << 30, 1 << 31

// robust is a thread's list of robust mutexes, which has one.
var robust struct {
	head  [3]uintptr
	link  uintptr
	mutex atomic.Uint32
	alive atomic.Uint32 // The kernel clears it at the thread's end, which is what a join waits for.
}

// dieHolding ends its thread while that holds the mutex. It sends the thread's id first, or 0 if the thread cannot end.
func dieHolding(holder chan<- uint32) {
	runtime.LockOSThread()
	tid := uint32(unix.Gettid())
	if int(tid) == unix.Getpid() {
		holder <- 0
		return
	}
	robust.link = uintptr(unsafe.Pointer(&robust.head))
	robust.head = [3]uintptr{uintptr(unsafe.Pointer(&robust.link)), unsafe.Sizeof(robust.link)}
	unix.RawSyscall(unix.SYS_SET_ROBUST_LIST, robust.link, unsafe.Sizeof(robust.head), 0)
	unix.RawSyscall(unix.SYS_SET_TID_ADDRESS, uintptr(unsafe.Pointer(&robust.alive)), 0, 0)
	robust.mutex.Store(tid | hasWaiters)
	robust.alive.Store(tid)
	holder <- tid
	time.Sleep(time.Millisecond) // If nobody waits by then, this round shows less.
}

// awaitChange waits on a shared futex, as the C libraries do.
func awaitChange(word *atomic.Uint32, from uint32) {
	for word.Load() == from {
		limit := unix.Timespec{Sec: 60}
		_, _, errno := unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), 0, uintptr(from), uintptr(unsafe.Pointer(&limit)), 0, 0)
		if errno == unix.ETIMEDOUT {
			panic(fmt.Sprintf("nothing ended a wait while the futex was %#x", from))
		}
	}
}

func init() {
	// robust/HOW has 256 threads die with a mutex in turn. It waits for the "mutex" itself, or for the thread's "end".
	ops["robust"] = func(a args) any {
		holder := make(chan uint32)
		for range 256 {
			go dieHolding(holder)
			tid := <-holder
			if tid == 0 {
				continue
			}
			if a[0] == "mutex" {
				awaitChange(&robust.mutex, tid|hasWaiters)
			}
			for robust.alive.Load() != 0 {
				runtime.Gosched()
			}
			if robust.mutex.Load()&ownerDied == 0 {
				panic(fmt.Sprintf("thread %d has ended, and its mutex is not marked", tid))
			}
		}
		return "ok"
	}
}
