package buffer

import (
	"reflect"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// Huge returns n bytes outside Go's heap, in huge pages if the host has them. They take RAM only once they are used.
// Nothing may refer to them after free.
//
// A direct read into a huge page is one segment for the disk, and three times as fast as one into small pages. See journal/sweeps.md.
func Huge(n int) (data []byte, free func(), err error) {
	all, err := unix.Mmap(-1, 0, n+hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, nil, err
	}
	data = all[-reflect.ValueOf(all).Pointer()%hugePage:][:n:n]
	_ = unix.Madvise(data, unix.MADV_HUGEPAGE) // It is only advice.
	return data, func() { _ = unix.Munmap(all) }, nil
}
