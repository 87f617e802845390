package store

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"
)

// ErrLocked means that another process holds the lock that Folder.Lock was asked for.
var ErrLocked = errors.New("another process has locked the store")

// Lock takes the folder's lock of that number, until it is closed or the process ends. Each number is one byte of
// the file torpor-lock, which stays empty.
func (f *Folder) Lock(number int64) (io.Closer, error) {
	file, err := f.root.open("torpor-lock", unix.O_RDWR|unix.O_CREAT)
	if err != nil {
		return nil, fmt.Errorf("lock the store: %w", err)
	}
	err = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: number, Len: 1})
	if err == nil {
		return file, nil
	}
	file.Close()
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
		return nil, ErrLocked
	}
	return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
}
