package main

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// extendedFeatures returns EBX of CPUID's leaf 7.
func extendedFeatures() (features uint32)

func init() {
	// features returns every bit that any of so many busy threads has seen.
	ops["features"] = func(a args) any {
		var seen atomic.Uint32
		allAtOnce(a.int(0), func(int) {
			for range 100 {
				seen.Or(extendedFeatures())
				computeFor(time.Millisecond)
			}
		})
		return seen.Load()
	}

	// relay passes some bytes round a ring of threads. Each thread computes for about as long as gVisor polls.
	ops["relay"] = func(a args) any {
		threads := a.int(0)
		bytes := a.int(1)
		laps := a.int(2)
		pipes := make([][2]int, threads)
		for i := range pipes {
			check(unix.Pipe(pipes[i][:]))
			defer unix.Close(pipes[i][0])
			defer unix.Close(pipes[i][1])
		}
		must(unix.Write(pipes[0][1], make([]byte, bytes)))
		var passed atomic.Int64
		allAtOnce(threads, func(i int) {
			buf := make([]byte, 1)
			for range bytes * laps {
				must(unix.Read(pipes[i][0], buf))
				must(unix.Write(pipes[(i+1)%threads][1], buf))
				passed.Add(1)
				computeFor(rand.N(200 * time.Microsecond))
			}
		})
		return passed.Load()
	}

	// take-turns has threads count in turn. Each waits by computing, or by making system calls that do not sleep.
	ops["take-turns"] = func(a args) any {
		threads := a.int(0)
		laps := a.int(1)
		var count atomic.Int64
		allAtOnce(threads, func(i int) {
			for lap := range laps {
				for count.Load() != int64(lap*threads+i) {
					if a[2] == "calling" {
						unix.Getppid()
					}
				}
				count.Add(1)
			}
		})
		return count.Load()
	}
}

// allAtOnce runs work in so many threads at once, however few processors there are.
func allAtOnce(threads int, work func(i int)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads))
	var all sync.WaitGroup
	for i := range threads {
		all.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			work(i)
		})
	}
	all.Wait()
}

func computeFor(d time.Duration) {
	for begin := time.Now(); time.Since(begin) < d; {
	}
}
