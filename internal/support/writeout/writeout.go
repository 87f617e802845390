// Package writeout keeps a process's large writes from filling a disk's queue.
//
// A disk serves its queue in order, so a log's sync and a fault's read wait for every byte that was handed to it before them.
// Large writes therefore go a piece at a time, and only a few pieces are on their way to each disk. Syncs of a few bytes,
// and reads, take no turn. journal/disk-stalls.md has the measurements.
//
// The store server is built with a copy of this package, so it imports none of ours.
package writeout

import (
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// Piece is the most bytes that one turn may write.
	Piece = 1 << 20
	// turns is how many pieces may be on their way to one disk.
	turns = 3
	// small is the most bytes that Sync writes with no turn. The catalog's segments, which answers wait for, are smaller.
	small = 256 << 10
)

// disks has a semaphore for each file system, so that one which hangs holds up no other.
var disks sync.Map

// InTurn calls write, which puts at most a Piece of f on its disk, and waits for that.
func InTurn(f *os.File, write func() error) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	entry, _ := disks.LoadOrStore(info.Sys().(*syscall.Stat_t).Dev, make(chan struct{}, turns))
	disk := entry.(chan struct{})
	disk <- struct{}{}
	defer func() { <-disk }()
	return write()
}

// PieceAt writes out the changed pages of the Piece at off. It does not make them durable.
// The kernel reports a failed write only once, so a later sync of f will not repeat this error.
func PieceAt(f *os.File, off int64) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	return InTurn(f, func() (failure error) {
		err := raw.Control(func(fd uintptr) {
			failure = unix.SyncFileRange(int(fd), off, Piece, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		})
		if err != nil {
			return err
		}
		return os.NewSyscallError("sync_file_range", failure)
	})
}

// Sync is f.Sync for a file whose bytes from start to end are new. It writes those out piece by piece first.
func Sync(f *os.File, start, end int64) error {
	for off := start; end-off > small; off += Piece {
		if err := PieceAt(f, off); err != nil {
			return err
		}
	}
	return f.Sync()
}
