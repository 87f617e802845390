package main

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// guardedAfterFork returns two pages that a child shares. The second has since been made read-only.
func guardedAfterFork() (open, guarded []byte) {
	both := mmap(2 * page)
	both[0], both[page] = 1, 1
	if errno := fork(); errno != 0 {
		panic(errno)
	}
	check(unix.Mprotect(both[page:], unix.PROT_READ))
	return both[:page], both[page:]
}

func init() {
	// beside-guarded stores to the open page, and returns the error of a read into the guarded one.
	ops["beside-guarded"] = func(args) any {
		open, guarded := guardedAfterFork()
		open[0] = 2
		_, err := unix.Getrandom(guarded[:8], 0)
		return err
	}
	// poke-guarded writes to the guarded page as a debugger does, then stores to the open one, and returns what both hold.
	ops["poke-guarded"] = func(args) any {
		open, guarded := guardedAfterFork()
		mem := must(os.OpenFile("/proc/self/mem", os.O_WRONLY, 0))
		defer mem.Close()
		must(mem.WriteAt([]byte{3}, int64(uintptr(unsafe.Pointer(&guarded[0])))))
		open[0] = 2
		return fmt.Sprint(open[0], guarded[0])
	}
}
