package main

import (
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func init() {
	// fork-alone has a process with one thread write a page at an address, and fork. Both sides then only wait.
	ops["fork-alone"] = func(a args) any {
		r, w, err := os.Pipe()
		check(err)
		defer r.Close()
		defer w.Close()
		forkAlone(uintptr(a.int(0)), w.Fd())
		for range 2 {
			must(r.Read(make([]byte, 1)))
		}
		return "ok"
	}

	// fork-among-threads does the same in this process.
	ops["fork-among-threads"] = func(a args) any {
		writePage(uintptr(a.int(0)))
		return fork()
	}

	// copy-a-page writes to a private mapping of a file, and removes the mapping.
	ops["copy-a-page"] = func(a args) any {
		m := mapFile(a[0], unix.PROT_READ|unix.PROT_WRITE)
		m[0]++
		check(unix.Munmap(m))
		return "ok"
	}

	// map-whole maps a file, and does not touch it.
	ops["map-whole"] = func(a args) any { return len(mapFile(a[0], unix.PROT_READ)) }

	// read-files reads the files of a folder that are named from one number up to another.
	ops["read-files"] = func(a args) any {
		for i := a.int(1); i < a.int(2); i++ {
			must(os.ReadFile(fmt.Sprintf("/%s/%d", a[0], i)))
		}
		return "ok"
	}
}

func mapFile(name string, prot int) []byte {
	f := must(os.Open("/" + name))
	defer f.Close()
	return must(unix.Mmap(int(f.Fd()), 0, int(must(f.Stat()).Size()), prot, unix.MAP_PRIVATE))
}

// writePage maps a page at an address, and has the kernel write to it.
//
//go:nosplit
func writePage(address uintptr) {
	syscall.RawSyscall6(unix.SYS_MMAP, address, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_FIXED, 0, 0)
	syscall.RawSyscall(unix.SYS_GETRANDOM, address, 8, 0)
}

//go:nosplit
func forkAlone(address, done uintptr) {
	if pid, _, _ := syscall.RawSyscall(unix.SYS_FORK, 0, 0, 0); pid != 0 {
		return
	}
	writePage(address)
	syscall.RawSyscall(unix.SYS_FORK, 0, 0, 0)
	syscall.RawSyscall(unix.SYS_WRITE, done, uintptr(unsafe.Pointer(&touched)), 1)
	for {
		syscall.RawSyscall(unix.SYS_PAUSE, 0, 0, 0)
	}
}
