package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/singleflight"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
	"github.com/torpor-dev/torpor/internal/support/writeout"
)

// Folder is a Store that keeps one copy of each pack, as the file
//
//	packs/<first two digits of the owner>/<owner>-<fence>-<n>
//
// Objects have such names too, and are all in catalog/.
// A pack is written under tmp/, and gets its name only once it is synced. It never replaces a file.
//
// A Folder keeps to the folder that it first found at its path, whatever comes to be there later.
type Folder struct {
	root root
	rivalry

	// preparing serializes prepare, which sets prepared once it has made the folders.
	preparing sync.Mutex
	prepared  atomic.Bool
	ballast   ballast

	probes singleflight.Group
}

// FindFolder opens the store in dir, and makes nothing there before the first Put. A missing folder is an empty store.
func FindFolder(dir string) (*Folder, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{root: root{path: dir}}
	if _, err := f.root.hold(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("open the store: %w", err)
	}
	return f, nil
}

// NewFolder opens the store in dir, which it makes if need be.
func NewFolder(dir string) (*Folder, error) {
	f, err := FindFolder(dir)
	if err != nil {
		return nil, err
	}
	if err := f.prepare(); err != nil {
		f.Close()
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	return f, nil
}

// Close implements Scanner.
func (f *Folder) Close() error { return f.root.close() }

// Hidden reports whether the folder's path now leads to another store, as it does once a late disk has been mounted over it.
func (f *Folder) Hidden() bool {
	if !f.root.isDisplaced() {
		return false
	}
	objects, _ := os.ReadDir(filepath.Join(f.root.path, objectFolder))
	return len(objects) > 0
}

// prepare makes the folders, syncs their names, and clears up after an earlier run. It does so only once.
func (f *Folder) prepare() error {
	f.preparing.Lock()
	defer f.preparing.Unlock()
	if f.prepared.Load() {
		return nil
	}
	if err := f.root.create(); err != nil {
		return err
	}
	folders := []string{"tmp", objectFolder, "packs"}
	for i := range 256 {
		folders = append(folders, shard(byte(i)))
	}
	for _, name := range folders {
		if err := f.root.mkdir(name); err != nil {
			return err
		}
	}
	for _, name := range []string{"packs", "."} {
		if err := f.root.syncDir(name); err != nil {
			return err
		}
	}
	f.allocateBallast()
	if err := f.removeAbandoned(); err != nil {
		return err
	}
	f.prepared.Store(true)
	return nil
}

// temporaryName matches the names that createLocked gives. The folder may have been in use before it became a store.
var temporaryName = regexp.MustCompile(`^[A-Z2-7]{26}$`)

// removeAbandoned removes the temporary files of dead writers. A live writer holds a lock on its own.
func (f *Folder) removeAbandoned() error {
	names, err := f.root.list("tmp")
	for _, name := range names {
		if !temporaryName.MatchString(name) {
			continue
		}
		name = filepath.Join("tmp", name)
		file, err := f.root.open(name, os.O_RDONLY)
		if err != nil {
			continue // Its writer has just finished.
		}
		if tryLock(file) == nil {
			f.root.remove(name)
		}
		file.Close()
	}
	return err
}

// shard returns the folder for the owners that begin with a byte.
func shard(first byte) string { return fmt.Sprintf("packs/%02x", first) }

// fileOf returns the path of a pack's file within the store.
func fileOf(id actor.PackID) string {
	if IsObject(id) {
		return filepath.Join(objectFolder, Name(id))
	}
	return filepath.Join(shard(id.Owner[0]), Name(id))
}

// Put implements Store.
func (f *Folder) Put(ctx context.Context, id actor.PackID, data []byte) error {
	if err := cmp.Or(ctx.Err(), f.Contested()); err != nil {
		return err
	}
	if err := f.prepare(); err != nil {
		return fmt.Errorf("make the store in %s: %w", f.root.path, err)
	}
	if IsObject(id) {
		f.leaveSlack(ctx, len(data))
		return f.ballast.putObject(ctx, f, func() error { return f.put(ctx, id, data) })
	}
	return f.ballast.putPack(ctx, f, func() error {
		if err := f.checkRoom(len(data), MayBorrow(ctx)); err != nil {
			return err
		}
		return f.put(ctx, id, data)
	})
}

// put is Put, with no regard for the room that is left.
func (f *Folder) put(ctx context.Context, id actor.PackID, data []byte) error {
	err := f.publish(fileOf(id), data)
	if errors.Is(err, fs.ErrExist) {
		// Whoever gave the file its name may not have synced that yet.
		err = f.root.syncDir(filepath.Dir(fileOf(id)))
		if err == nil {
			err = f.compare(ctx, f, id, data)
		}
	}
	if err != nil {
		return f.orFull(fmt.Errorf("put pack %s: %w", id, err))
	}
	return nil
}

// publish writes and syncs a temporary file, renames it to path, and syncs the new name.
// The error is fs.ErrExist if there is a file at path.
func (f *Folder) publish(path string, data []byte) error {
	tmp, name, err := f.createLocked()
	if err != nil {
		return err
	}
	defer tmp.Close()
	_, err = tmp.Write(data)
	if err == nil {
		err = writeout.Sync(tmp, 0, int64(len(data)))
	}
	if err == nil {
		pagecache.Drop(tmp) // The node has caches of its own, and this keeps the kernel from adding to them.
		err = f.root.rename(name, path)
	}
	if err != nil {
		f.root.remove(name)
		return err
	}
	return f.root.syncDir(filepath.Dir(path))
}

// createLocked makes a temporary file, and locks it. Between the two, another process's removeAbandoned
// may take the file for a dead writer's. It then makes another.
func (f *Folder) createLocked() (tmp *os.File, name string, err error) {
	for {
		name = filepath.Join("tmp", rand.Text())
		if tmp, err = f.root.open(name, os.O_RDWR|os.O_CREATE|os.O_EXCL); err != nil {
			return nil, "", err
		}
		if err = tryLock(tmp); err == nil {
			err = f.root.find(name)
		}
		if err == nil {
			return tmp, name, nil
		}
		tmp.Close()
		f.root.remove(name)
		if !errors.Is(err, syscall.EWOULDBLOCK) && !errors.Is(err, fs.ErrNotExist) {
			return nil, "", err
		}
	}
}

// Read implements Store.
func (f *Folder) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data, err := f.readFile(fileOf(id), off, n)
	return readResult(id, data, err, check)
}

// Gather implements Gatherer.
func (f *Folder) Gather(ctx context.Context, id actor.PackID, ranges []Range, check func([]byte) error) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data, err := f.gatherFile(fileOf(id), ranges)
	return readResult(id, data, err, check)
}

// gatherFile reads ranges of a file, end to end. It goes through the page cache, which lets the disk work on all the
// ranges at once.
func (f *Folder) gatherFile(path string, ranges []Range) ([]byte, error) {
	file, err := f.root.open(path, os.O_RDONLY)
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

// DiskFaults are the errors by which a file system reports a fault: failed I/O, a failure of its own checksum, and a broken structure.
var DiskFaults = []error{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN}

// IsDiskFault reports whether err is one of DiskFaults.
func IsDiskFault(err error) bool {
	return slices.ContainsFunc(DiskFaults, func(fault error) bool { return errors.Is(err, fault) })
}

// readResult turns the result of reading a pack's file into the result of Store.Read.
func readResult(id actor.PackID, data []byte, err error, check func([]byte) error) ([]byte, error) {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, ErrNotFound
	case errors.Is(err, io.EOF):
		return nil, Damaged(id, ErrShort)
	case errors.Is(err, syscall.EIO):
		return nil, fmt.Errorf("read pack %s: %w: %w", id, ErrUnreadable, err)
	case IsDiskFault(err): // The file system has read its own records, and has found them bad.
		return nil, Damaged(id, err)
	case err != nil:
		return nil, fmt.Errorf("read pack %s: %w", id, err)
	}
	return checked(id, data, check)
}

// readFile reads n bytes at off, or the whole file if n < 0. It leaves nothing in the page cache.
func (f *Folder) readFile(path string, off, n int) ([]byte, error) {
	if n >= 0 {
		return pagecache.ReadPastWith(func(flags int) (*os.File, error) { return f.root.open(path, flags) }, off, n)
	}
	file, err := f.root.open(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	defer pagecache.Drop(file)
	return io.ReadAll(file)
}

// Delete implements Store.
func (f *Folder) Delete(ctx context.Context, id actor.PackID) (found bool, err error) {
	if err := cmp.Or(ctx.Err(), f.Contested()); err != nil {
		return false, err
	}
	// The removal is not synced. A pack that comes back after a power cut is garbage that the next Scan finds.
	err = f.root.remove(fileOf(id))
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
		names, err := f.list(shard(byte(i)))
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for _, name := range names {
			if id, ok := ParseName(name); ok {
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
	names, err := f.list(objectFolder)
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, fmt.Errorf("list the store's objects: %w", err)
	}
	return objectsNamed(names), nil
}

// list returns the names in one of the store's folders. Until the folders have been made, a missing one is empty.
func (f *Folder) list(folder string) ([]string, error) {
	prepared := f.prepared.Load()
	names, err := f.root.list(folder)
	if errors.Is(err, fs.ErrNotExist) && !prepared {
		return nil, nil
	}
	return names, err
}

func tryLock(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}
