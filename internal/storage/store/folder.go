package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

// Folder is a Store that keeps one copy of each pack, as the file
//
//	packs/<first two digits of the owner>/<owner>-<fence>-<n>
//
// Objects have such names too, and are all in catalog/.
// A pack is written under tmp/, and gets its name only once it is synced.
type Folder struct {
	dir string
	// ballastDropped is set while the file named torpor-ballast is missing. See Ballast.
	ballastDropped atomic.Bool
}

// NewFolder opens the store in dir, which it makes if need be.
func NewFolder(dir string) (*Folder, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{dir: dir}
	if err := f.prepare(); err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	return f, nil
}

// prepare makes the folders, syncs their names, and clears up after an earlier run.
func (f *Folder) prepare() error {
	if err := os.MkdirAll(filepath.Join(f.dir, "tmp"), 0o700); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(f.dir, objectFolder), 0o700); err != nil {
		return err
	}
	for i := range 256 {
		if err := os.MkdirAll(f.shard(byte(i)), 0o700); err != nil {
			return err
		}
	}
	for _, dir := range []string{filepath.Join(f.dir, "packs"), f.dir, filepath.Dir(f.dir)} {
		if err := syncDir(dir); err != nil {
			return err
		}
	}
	f.takeBallast()
	return f.removeAbandoned()
}

// removeAbandoned removes the temporary files of dead writers. A live writer holds a lock on its own.
func (f *Folder) removeAbandoned() error {
	entries, err := os.ReadDir(filepath.Join(f.dir, "tmp"))
	for _, e := range entries {
		file, err := os.Open(filepath.Join(f.dir, "tmp", e.Name()))
		if err != nil {
			continue // Its writer has just finished.
		}
		if tryLock(file) == nil {
			os.Remove(file.Name())
		}
		file.Close()
	}
	return err
}

// shard returns the folder for the owners that begin with a byte.
func (f *Folder) shard(first byte) string {
	return filepath.Join(f.dir, "packs", fmt.Sprintf("%02x", first))
}

func (f *Folder) path(id actor.PackID) string {
	if IsObject(id) {
		return filepath.Join(f.dir, objectFolder, Name(id))
	}
	return filepath.Join(f.shard(id.Owner[0]), Name(id))
}

// Put implements Store.
func (f *Folder) Put(ctx context.Context, id actor.PackID, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := f.checkRoom(len(data), IsObject(id)); err != nil {
		return err
	}
	err := f.publish(f.path(id), data)
	if errors.Is(err, syscall.ENOSPC) {
		return f.full()
	}
	if err != nil {
		return fmt.Errorf("put pack %s: %w", id, err)
	}
	return nil
}

// publish writes and syncs a temporary file, renames it to path, and syncs the new name.
func (f *Folder) publish(path string, data []byte) error {
	tmp, err := os.CreateTemp(filepath.Join(f.dir, "tmp"), "")
	if err != nil {
		return err
	}
	defer tmp.Close()
	err = tryLock(tmp)
	if err == nil {
		_, err = tmp.Write(data)
	}
	if err == nil {
		err = tmp.Sync()
	}
	if err == nil {
		pagecache.Drop(tmp) // The node has caches of its own, and this keeps the kernel from adding to them.
		err = os.Rename(tmp.Name(), path)
	}
	if err != nil {
		os.Remove(tmp.Name())
		return err
	}
	return syncDir(filepath.Dir(path))
}

// Read implements Store.
func (f *Folder) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data, err := readFile(f.path(id), off, n)
	return readResult(id, data, err, check)
}

// Gather implements Gatherer.
func (f *Folder) Gather(ctx context.Context, id actor.PackID, ranges []Range, check func([]byte) error) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data, err := gatherFile(f.path(id), ranges)
	return readResult(id, data, err, check)
}

// gatherFile reads ranges of a file, end to end. It goes through the page cache, which lets the disk work on all the
// ranges at once.
func gatherFile(path string, ranges []Range) ([]byte, error) {
	file, err := pagecache.Open(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	pagecache.NoReadAhead(file)
	first := ranges[0]
	last := ranges[len(ranges)-1]
	defer pagecache.DropPart(file, first.Off, last.Off+last.N-first.Off)
	for _, r := range ranges {
		pagecache.Want(file, r.Off, r.N)
	}
	data := make([]byte, 0, Total(ranges))
	for _, r := range ranges {
		data = data[:len(data)+r.N]
		if _, err := file.ReadAt(data[len(data)-r.N:], int64(r.Off)); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// readResult turns the result of reading a pack's file into the result of Store.Read.
func readResult(id actor.PackID, data []byte, err error, check func([]byte) error) ([]byte, error) {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, ErrNotFound
	case errors.Is(err, io.EOF):
		return nil, Damaged(id, ErrShort)
	case errors.Is(err, syscall.EIO): // This is a bad sector, or a failure of the file system's own checksum.
		return nil, Damaged(id, err)
	case err != nil:
		return nil, fmt.Errorf("read pack %s: %w", id, err)
	}
	return checked(id, data, check)
}

// readFile reads n bytes at off, or the whole file if n < 0. It leaves nothing in the page cache.
func readFile(path string, off, n int) ([]byte, error) {
	if n >= 0 {
		return pagecache.ReadPast(path, off, n)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	defer pagecache.Drop(file)
	return io.ReadAll(file)
}

// Delete implements Store.
func (f *Folder) Delete(ctx context.Context, id actor.PackID) (found bool, err error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	// The removal is not synced. A pack that comes back after a power cut is garbage that the next Scan finds.
	err = os.Remove(f.path(id))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Copies implements Counter.
func (f *Folder) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	return countOne(f.Read(ctx, id, 0, -1, check))
}

// Scan implements Scanner.
func (f *Folder) Scan(ctx context.Context, fn func(actor.PackID) error) error {
	for i := range 256 {
		entries, err := os.ReadDir(f.shard(byte(i)))
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for _, e := range entries {
			if id, ok := ParseName(e.Name()); ok {
				if err := fn(id); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// Objects implements ObjectStore.
func (f *Folder) Objects(ctx context.Context) ([]Object, error) {
	entries, err := os.ReadDir(filepath.Join(f.dir, objectFolder))
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, fmt.Errorf("list the store's objects: %w", err)
	}
	var names []string
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return objectsNamed(names), nil
}

func tryLock(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
