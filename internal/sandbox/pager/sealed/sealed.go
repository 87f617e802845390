// Package sealed makes files in RAM that the host's kernel lets nobody change, so that sandboxes can be given the same one.
package sealed

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A File can be read and mapped, but not written, punched, cut or lengthened, by any descriptor or mapping.
type File struct{ file *os.File }

// Make returns a sparse file of size bytes, which holds what fill has written.
func Make(size int64, fill func(io.WriterAt) error) (*File, error) {
	fd, err := unix.MemfdCreate("shared-pages", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("make a file in RAM: %w", err)
	}
	draft := os.NewFile(uintptr(fd), "shared-pages")
	defer draft.Close()
	if err := draft.Truncate(size); err != nil {
		return nil, err
	}
	if err := fill(draft); err != nil {
		return nil, err
	}
	const seals = unix.F_SEAL_WRITE | unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_SEAL
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, seals); err != nil {
		return nil, fmt.Errorf("seal a file in RAM: %w", err)
	}
	// Linux before 6.7 maps a sealed file as shared only through a descriptor that cannot write.
	file, err := os.Open(fmt.Sprint("/proc/self/fd/", fd))
	if err != nil {
		return nil, err
	}
	return &File{file}, nil
}

// Descriptor returns the open file, which only Close may close.
func (f *File) Descriptor() *os.File { return f.file }

// Close frees the pages, unless a sandbox still has the file.
func (f *File) Close() { f.file.Close() }
