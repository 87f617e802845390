package store

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
)

// Ballast is the least space that a folder or a store server allocates and does not use. The reserve (see package
// diskroom) is only an agreement among Torpor's own writers. If another program takes it, the store gives up its
// ballast, and so can still record deletions and carry them out. It is enough to vacuum a volume that holds one pack.
const Ballast = 2 * UsualPack

// Disk measures the folder's file system.
func (f *Folder) Disk() (disk diskroom.Disk, err error) {
	err = f.root.use(func(dir int) error {
		disk, err = diskroom.OfFile(dir)
		return err
	})
	return disk, err
}

// NearlyFull implements Bounded.
func (f *Folder) NearlyFull() (room int64, nearlyFull bool) {
	disk, err := f.Disk()
	if err != nil || !disk.NearlyFull() {
		return 0, false
	}
	return disk.ForPacks(), true
}

// checkRoom returns an error unless the folder may be given so many bytes. It also drops the ballast, or takes it back,
// as the free space requires. The store's objects may use the reserve, because without them no deletion could be
// recorded.
func (f *Folder) checkRoom(bytes int, useReserve, mayBorrow bool) error {
	disk, err := f.Disk()
	if err != nil {
		return err
	}
	switch {
	case useReserve && disk.Free < int64(bytes)+Ballast/2:
		f.dropBallast()
	case useReserve:
	case mayBorrow && disk.ForPacks()+disk.Loan() >= int64(bytes):
	case disk.ForPacks() < int64(bytes):
		return f.full()
	case f.ballastDropped.Load():
		f.takeBallast()
	}
	return nil
}

// full returns the error of a put for which there is no room.
func (f *Folder) full() error {
	err := fmt.Errorf("the store is full: %s has %w: delete actors, or give it more disk", f.root.path, syscall.ENOSPC)
	return &actor.StoreError{Cause: actor.StoreFull, Err: err}
}

const ballastFile = "torpor-ballast"

// takeBallast allocates the ballast if there is room. The folder works without it.
func (f *Folder) takeBallast() {
	disk, err := f.Disk()
	if err != nil || disk.ForPacks() < Ballast {
		f.ballastDropped.Store(true)
		return
	}
	f.ballastDropped.Store(false)
	file, err := f.root.open(ballastFile, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return
	}
	defer file.Close()
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, Ballast) // Not every file system can do this.
}

func (f *Folder) dropBallast() {
	f.root.remove(ballastFile)
	f.ballastDropped.Store(true)
}
