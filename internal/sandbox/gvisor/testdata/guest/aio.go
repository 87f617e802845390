package main

import (
	"errors"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

func init() {
	// aio-contexts makes and destroys contexts from several threads. It then tries to destroy one that is only a page of memory.
	ops["aio-contexts"] = func(args) any {
		var wg sync.WaitGroup
		var errs [4]error
		for i := range errs {
			wg.Go(func() {
				for range 500 {
					var id uintptr
					if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&id)), 0); errno != 0 {
						errs[i] = errno
						return
					}
					unix.Syscall(unix.SYS_IO_DESTROY, id, 0, 0)
				}
			})
		}
		wg.Wait()
		check(errors.Join(errs[:]...))
		other := mmap(page)
		unix.Syscall(unix.SYS_IO_DESTROY, uintptr(unsafe.Pointer(&other[0])), 0, 0)
		check(unix.Mprotect(other, unix.PROT_READ)) // It fails if the page has gone.
		return "ok"
	}
}
