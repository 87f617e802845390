package main

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// marked is a page that a test can know by its bytes. Its neighbours are never read, so no other fault loads it.
var marked []byte

func threadTime() time.Duration {
	var now unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

func init() {
	// mark/TEXT begins the marked page with a text.
	ops["mark"] = func(a args) any {
		const size = 8 << 20
		region := mmap(size)
		for i := 0; i < size; i += page {
			region[i] = 1
		}
		marked = region[size/2:][:page]
		copy(marked, a[0])
		// Go itself must not make other goroutines wait for one that is in a fault.
		runtime.GOMAXPROCS(16)
		debug.SetGCPercent(-1)
		return "ok"
	}
	// read-marked/N has N threads read that page, and returns the milliseconds of processor time that they were charged.
	ops["read-marked"] = func(a args) any {
		var threads sync.WaitGroup
		var charged atomic.Int64
		for range a.int(0) {
			threads.Go(func() {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				before := threadTime()
				if marked[0] == 0 {
					panic("the marked page is empty")
				}
				charged.Add((threadTime() - before).Milliseconds())
			})
		}
		threads.Wait()
		return charged.Load()
	}
}
