package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
)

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

// checkRoom returns an error unless the folder may be given so many bytes of packs. The store's objects may use the reserve
// (see package diskroom), because without them no deletion could be recorded.
func (f *Folder) checkRoom(bytes int, mayBorrow bool) error {
	disk, err := f.Disk()
	if err != nil {
		return err
	}
	room := disk.ForPacks()
	if mayBorrow {
		room += disk.Loan()
	}
	if room >= int64(bytes) {
		return nil
	}
	if disk.LacksFiles() {
		return f.orFull(fmt.Errorf("%w (it has too few free inodes)", syscall.ENOSPC))
	}
	return f.orFull(syscall.ENOSPC)
}

// leaveSlack gives up ballast before an object takes the disk's last bytes, since a registry on that disk needs some too.
func (f *Folder) leaveSlack(ctx context.Context, bytes int) {
	hasSlack := func() bool {
		disk, err := f.Disk()
		return err != nil || disk.Free >= int64(bytes)+Ballast/2
	}
	if !hasSlack() {
		f.ballast.giveUp(ctx, f, hasSlack)
	}
}

// orFull returns the error of a put for which there is no room, if err says that. Otherwise it returns err.
func (f *Folder) orFull(err error) error {
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		err = failed.Err
	}
	err = fmt.Errorf("the store is full: %s has %w: delete actors, or give it more disk", f.root.path, err)
	return &actor.StoreError{Cause: actor.StoreFull, Err: err}
}

// TendBallast implements Ballasted.
func (f *Folder) TendBallast(ctx context.Context) (hasRoom bool) {
	if !f.prepared.Load() {
		return true
	}
	disk, err := f.Disk()
	return f.ballast.tend(ctx, f) && (err != nil || !disk.LacksFiles())
}

// allocateBallast takes every piece anew, as far as there is room, since a copy of a folder has the pieces without their space.
func (f *Folder) allocateBallast() {
	f.root.remove("torpor-ballast") // Up to format 10, the ballast was that one file.
	for i := range ballastPieces {
		if f.takePiece(context.Background(), pieceName(i)) != nil {
			return
		}
	}
}

func (f *Folder) listPieces(context.Context) ([]string, error) {
	names, err := f.root.list(ballastFolder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (f *Folder) takePiece(_ context.Context, name string) error {
	if err := f.checkRoom(pieceBytes, false); err != nil {
		return err
	}
	if err := f.root.mkdir(ballastFolder); err != nil {
		return f.orFull(err)
	}
	name = filepath.Join(ballastFolder, name)
	file, err := f.root.open(name, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return f.orFull(err)
	}
	err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, pieceBytes)
	if errors.Is(err, unix.EOPNOTSUPP) {
		_, err = file.Write(pieceContent())
	}
	// A network file system may report a quota only at the close.
	if err = cmp.Or(err, file.Close()); err != nil {
		f.root.remove(name)
	}
	return f.orFull(err)
}

func (f *Folder) dropPiece(_ context.Context, name string) error {
	return f.root.remove(filepath.Join(ballastFolder, name))
}
