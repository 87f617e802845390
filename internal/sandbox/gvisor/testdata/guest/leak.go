package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// leakThreads is how many threads of one process allocate at once.
const leakThreads = 8

func touch(memory []byte, step int) {
	for i := 0; i < len(memory); i += step {
		memory[i] = 1
	}
}

func inThreads(size int, work func(size int)) {
	var all sync.WaitGroup
	for range leakThreads {
		all.Go(func() { work(size / leakThreads) })
	}
	all.Wait()
}

// fillTogether has the sentry map so many bytes. So many threads then fill them, and make no system call meanwhile.
func fillTogether(size, threads int) {
	runtime.GOMAXPROCS(threads + 1)
	debug.SetGCPercent(-1)
	memory := mmap(size)
	touch(memory, 2<<20)
	var start [2]int
	check(unix.Pipe(start[:]))
	var ready, all sync.WaitGroup
	for part := range slices.Chunk(memory, size/threads) {
		ready.Add(1)
		all.Go(func() {
			ready.Done()
			must(unix.Read(start[0], make([]byte, 1)))
			touch(part, page)
		})
	}
	ready.Wait()
	check(unix.Close(start[1]))
	all.Wait()
}

// fillBuffers leaves so many bytes unread in new pipes or sockets.
func fillBuffers(size int, open func() [2]int) {
	for data := make([]byte, 64<<10); size > 0; {
		size -= must(unix.Write(open()[1], data))
	}
}

// ways take so many bytes of memory, and keep them.
var ways = map[string]func(size int){
	"touch": func(size int) { touch(mmap(size), page) },
	"slow": func(size int) {
		for range size >> 20 {
			touch(mmap(1<<20), page)
			time.Sleep(5 * time.Millisecond)
		}
	},
	"threads": func(size int) { inThreads(size, func(size int) { touch(mmap(size), page) }) },
	// After the first pass the sentry has mapped it all, and sees no more faults.
	"sparse": func(size int) {
		inThreads(size, func(size int) {
			memory := mmap(size)
			touch(memory, 2<<20)
			touch(memory, page)
		})
	},
	"shared": func(size int) {
		touch(must(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS)), page)
	},
	"populate": func(size int) {
		for range 2 { // gVisor never commits more than 1 GiB at once
			flags := unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_POPULATE
			touch(must(unix.Mmap(-1, 0, size/2, unix.PROT_READ|unix.PROT_WRITE, flags)), page)
		}
	},
	"read": func(size int) {
		if n := must(unix.Read(must(unix.Open("/dev/zero", 0, 0)), mmap(size))); n != size {
			panic(fmt.Sprint("read only ", n))
		}
	},
	"random": func(size int) {
		for rest := mmap(size); len(rest) > 0; {
			rest = rest[must(unix.Getrandom(rest, 0)):]
		}
	},
	"copy": func(size int) {
		memory := mmap(size)
		local := []unix.Iovec{{Base: &memory[0], Len: uint64(size / 2)}}
		remote := []unix.RemoteIovec{{Base: uintptr(unsafe.Pointer(&memory[size/2])), Len: size / 2}}
		must(unix.ProcessVMReadv(os.Getpid(), local, remote, 0))
	},
	"pipes": func(size int) {
		fillBuffers(size, func() (ends [2]int) {
			check(unix.Pipe2(ends[:], unix.O_NONBLOCK))
			return ends
		})
	},
	"sockets": func(size int) {
		fillBuffers(size, func() [2]int { return must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)) })
	},
	"large-pipes": func(size int) {
		data := make([]byte, 1<<20)
		for range size >> 20 {
			var ends [2]int
			check(unix.Pipe(ends[:]))
			must(unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, len(data)))
			must(unix.Write(ends[1], data))
		}
	},
	// This one leaves one byte unread in each of so many sockets.
	"idle-sockets": func(count int) {
		for range count >> 20 {
			must(unix.Write(must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0))[0], []byte{0}))
		}
	},
	// This one answers first, and then fills pages that the sentry has mapped already, with no system call.
	"unseen": func(size int) {
		memory := mmap(size)
		touch(memory, 2<<20)
		fmt.Println("ok")
		computeFor(3 * time.Second)
		touch(memory, page)
	},
	"unseen-threads": func(size int) { fillTogether(size, leakThreads) },
	"unseen-crowd":   func(size int) { fillTogether(size, 200) },
	"memfd": func(size int) {
		fd := must(unix.MemfdCreate("leak", 0))
		data := make([]byte, 1<<20)
		for range size >> 20 {
			must(unix.Write(fd, data))
		}
	},
	// This one is large only by the measure of /proc/PID/status.
	"thin":    func(size int) { touch(mmap(size), 2<<20) },
	"address": func(size int) { fmt.Println(uintptr(unsafe.Pointer(&mmap(size)[0]))) },
	"adjust": func(score int) {
		check(os.WriteFile("/proc/self/oom_score_adj", fmt.Append(nil, score>>20), 0))
	},
}

// leaker is a child that takes memory when it is told to.
type leaker struct {
	cmd     *exec.Cmd
	orders  *os.File
	answers *bufio.Reader
}

var (
	leakersMu sync.Mutex
	leakers   = map[string]*leaker{}
)

func leakerNamed(name string) *leaker {
	leakersMu.Lock()
	defer leakersMu.Unlock()
	if leakers[name] == nil {
		cmd := exec.Command("/bin/guest", "leaker")
		cmd.Stderr = os.Stderr
		theirs, orders, err := os.Pipe()
		check(err)
		defer theirs.Close()
		cmd.Stdin = theirs
		leakers[name] = &leaker{cmd, orders, bufio.NewReader(must(cmd.StdoutPipe()))}
		check(cmd.Start())
	}
	return leakers[name]
}

func init() {
	children["leaker"] = func() {
		for {
			var way string
			var size int
			must(fmt.Scan(&way, &size))
			ways[way](size << 20)
			fmt.Println("ok")
		}
	}
	// leak/NAME/WAY/MIB has the child of that name take more memory. The answer is "ok", or how the child ended.
	ops["leak"] = func(a args) any {
		l := leakerNamed(a[0])
		fmt.Fprintln(l.orders, a[1], a[2]) // if this fails, so does the read
		if answer, err := l.answers.ReadString('\n'); err == nil {
			return strings.TrimSpace(answer)
		}
		return l.cmd.Wait()
	}
	// peek/NAME/MIB has pid 1 read so much of a child's untouched memory, which commits it. The answer is how the child ended.
	ops["peek"] = func(a args) any {
		l, size := leakerNamed(a[0]), a.int(1)<<20
		fmt.Fprintln(l.orders, "address", a[1])
		var address uintptr
		must(fmt.Fscanln(l.answers, &address))
		scratch := make([]byte, 2<<20)
		local := slices.Repeat([]unix.Iovec{{Base: &scratch[0], Len: uint64(len(scratch))}}, size/len(scratch))
		must(unix.ProcessVMReadv(l.cmd.Process.Pid, local, []unix.RemoteIovec{{Base: address, Len: size}}, 0))
		return l.cmd.Wait()
	}
	// fill/MIB/PATH... writes a file, and returns how many MiB fitted.
	ops["fill"] = func(a args) any {
		f := must(os.Create("/" + strings.Join(a[1:], "/")))
		defer f.Close()
		data := make([]byte, 1<<20)
		for i := range a.int(0) {
			if _, err := f.Write(data); errors.Is(err, unix.ENOSPC) {
				return i
			} else {
				check(err)
			}
		}
		return a.int(0)
	}
	ops["remove"] = func(a args) any { check(os.Remove("/" + strings.Join(a, "/"))); return "ok" }
	// copy writes the heap to a file in one call, and reads it back in another.
	ops["copy"] = func(args) any {
		fd := must(unix.Open("/copy", unix.O_CREAT|unix.O_RDWR, 0o600))
		defer unix.Close(fd)
		written := must(unix.Write(fd, heap))
		clear(heap)
		return written + must(unix.Pread(fd, heap, 0))
	}
}
