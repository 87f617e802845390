package pagecache

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"reflect"

	"golang.org/x/sys/unix"
)

// sector is what direct I/O must be aligned to, on any disk that we know of.
const sector = 4096

// Open is os.OpenFile for a regular file, less the five system calls that offer it to Go's poller.
func Open(path string, flags int) (*os.File, error) {
	for {
		fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		} else if err != unix.EINTR {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// ReadPast returns n bytes of a file, or io.EOF, and leaves none of them in the page cache. It uses direct I/O. An
// ordinary read followed by Drop would also work, but that copies each byte, and a drop may interrupt every processor.
func ReadPast(path string, off, n int) ([]byte, error) {
	return ReadPastWith(func(flags int) (*os.File, error) { return Open(path, flags) }, off, n)
}

// ReadPastWith is ReadPast for the file that open opens.
func ReadPastWith(open func(flags int) (*os.File, error), off, n int) ([]byte, error) {
	data, err := ReadInto(open, aligned(covering(off, n)), off, n)
	if !errors.Is(err, unix.EINVAL) {
		return data, err
	}
	// This file system has no direct I/O.
	file, err := open(unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	defer Drop(file)
	NoReadAhead(file)
	data = make([]byte, n)
	_, err = file.ReadAt(data, int64(off))
	return data, err
}

// covering returns the length of the sectors that hold n bytes at off.
func covering(off, n int) int { return (off%sector + n + sector - 1) / sector * sector }

// ReadInto returns n bytes of the file that open opens, as a part of buf. It fails on a file system that has no direct I/O.
//
// Preconditions: buf begins at a page, and has room for the whole pages that hold the bytes.
func ReadInto(open func(flags int) (*os.File, error), buf []byte, off, n int) ([]byte, error) {
	file, err := open(unix.O_RDONLY | unix.O_DIRECT)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	skip := off % sector
	buf = buf[:covering(off, n)]
	for got := 0; got < skip+n; {
		more, err := unix.Pread(int(file.Fd()), buf[got:], int64(off-skip+got))
		switch {
		case err == unix.EINTR:
		case err != nil:
			return nil, &fs.PathError{Op: "read", Path: file.Name(), Err: err}
		case more == 0 || more%sector != 0 && got+more < skip+n:
			return nil, io.EOF
		default:
			got += more
		}
	}
	return buf[skip:][:n:n], nil
}

// aligned returns n bytes that begin at a multiple of sector.
func aligned(n int) []byte {
	buf := make([]byte, n+sector)
	return buf[-reflect.ValueOf(buf).Pointer()%sector:][:n]
}
