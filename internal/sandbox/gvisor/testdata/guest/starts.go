package main

import (
	"bytes"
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

	// add-idlers starts processes that each wait to pass one byte on. rouse-idlers sends the bytes, and counts those that come back.
	var in, out [2]int
	ops["add-idlers"] = func(a args) any {
		check(unix.Pipe(in[:]))
		check(unix.Pipe(out[:]))
		for range a.int(0) {
			forkIdler(uintptr(in[0]), uintptr(out[1]))
			must(unix.Read(out[0], make([]byte, 1)))
		}
		return "ok"
	}
	ops["rouse-idlers"] = func(a args) any {
		must(unix.Write(in[1], bytes.Repeat([]byte("x"), a.int(0))))
		got := make([]byte, a.int(0))
		for i := range got {
			must(unix.Read(out[0], got[i:i+1]))
		}
		return bytes.Count(got, []byte("x"))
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

	// hold-files makes files and keeps them open, until that fails.
	ops["hold-files"] = func(args) any {
		for i := 0; ; i++ {
			if _, err := unix.Open(fmt.Sprint("/held-", i), unix.O_RDWR|unix.O_CREAT, 0o600); err != nil {
				return err
			}
		}
	}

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

//go:nosplit
func forkIdler(in, out uintptr) {
	if pid, _, _ := syscall.RawSyscall(unix.SYS_FORK, 0, 0, 0); pid != 0 {
		return
	}
	var b byte
	syscall.RawSyscall(unix.SYS_WRITE, out, uintptr(unsafe.Pointer(&b)), 1)
	syscall.RawSyscall(unix.SYS_READ, in, uintptr(unsafe.Pointer(&b)), 1)
	syscall.RawSyscall(unix.SYS_WRITE, out, uintptr(unsafe.Pointer(&b)), 1)
	for {
		syscall.RawSyscall(unix.SYS_PAUSE, 0, 0, 0)
	}
}
