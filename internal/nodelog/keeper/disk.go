package keeper

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"github.com/torpor-dev/torpor/internal/nodelog/wire"
)

const (
	// minFileSize holds about 3,000 entries, which is what a keeper can count on when its disk is full.
	minFileSize = 512 << 10
	// slack is how many times larger than its snapshot a file is made, so that snapshots are a small part of what is written.
	slack = 4
)

// A disk is a keeper's two files. One is in use: it begins with a snapshot of all logs, and has a block for each batch since.
// When it is nearly full, the next snapshot goes to the start of the other file, in a higher generation.
//
// Both files are written in full before they are used. So a batch is one system call that changes no metadata, and needs no room.
//
// A block is written only when all before it are synced. So a broken block with nothing after it is taken for a write that a
// crash has torn, and was never acknowledged. If it was damaged later, the keeper is like one with an old disk, which seals allow for.
// A broken block with a later one after it is damage, and the keeper then knows no log at all.
type disk struct {
	dir        string
	files      [2]*os.File
	size       int64 // size is how much both files have room for.
	unread     bool  // unread is set if the files must be emptied before they are used.
	current    int
	generation uint64
	// The next block goes at offset, and must end by limit. After a start or a failed write, limit is 0.
	offset, limit int64
}

// load returns the logs that the files have.
func (d *disk) load() (map[wire.Name][]byte, error) {
	var found [2]contents
	var sizes [2]int64
	for i := range found {
		data, err := readSynced(d.path(i))
		if err != nil {
			// If the file could be read at a later start, its generations would be mixed up with those to come.
			d.unread = true
			return nil, err
		}
		found[i] = scan(data)
		sizes[i] = int64(len(data))
	}
	if found[1].generation > found[0].generation {
		d.current = 1
	}
	newest := found[d.current]
	stray := max(found[0].stray, found[1].stray)
	d.size = min(sizes[0], sizes[1])
	d.generation = max(newest.generation, stray)
	if d.generation > 0 && (stray >= newest.generation || d.size < minFileSize) {
		return nil, errors.New("their files are damaged")
	}
	logs := map[wire.Name][]byte{}
	for _, b := range newest.chain {
		if err := b.apply(logs); err != nil {
			return nil, err
		}
	}
	return logs, nil
}

// readSynced reads a file, which may not exist. It syncs it too, since the last process may have died in the middle of a write.
func readSynced(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return data, errors.Join(err, syncPath(path))
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

func (d *disk) path(i int) string { return filepath.Join(d.dir, fmt.Sprintf("logs-%d", i)) }

// create opens the files for writing, unless they are open. A disk that is full may not allow that at first.
func (d *disk) create() error {
	if d.files[0] != nil {
		return nil
	}
	if err := os.Mkdir(d.dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	flags := os.O_WRONLY | os.O_CREATE | syscall.O_DSYNC
	if d.unread {
		flags |= os.O_TRUNC
	}
	var errs [2]error
	for i := range d.files {
		d.files[i], errs[i] = os.OpenFile(d.path(i), flags, 0o600)
	}
	if err := errors.Join(errs[0], errs[1], syncPath(d.dir), syncPath(filepath.Dir(d.dir))); err != nil {
		d.close()
		return err
	}
	return nil
}

func (d *disk) close() {
	for i, f := range d.files {
		f.Close() // Every write has been synced, and a nil file only returns an error.
		d.files[i] = nil
	}
}

// grow gives both files room for size bytes. It writes zeros, since the first write to space that is only allocated changes metadata.
func (d *disk) grow(size int64) error {
	if err := d.create(); err != nil || size <= d.size {
		return err
	}
	zeros := make([]byte, minFileSize)
	for _, f := range d.files {
		end, err := f.Seek(0, io.SeekEnd)
		for ; err == nil && end < size; end += minFileSize {
			_, err = f.WriteAt(zeros[:min(minFileSize, size-end)], end)
		}
		if err != nil {
			return err
		}
	}
	d.size = size
	return nil
}

// fits reports whether append may be given these records.
func (d *disk) fits(records []record) bool { return d.offset+blockSize(records) <= d.limit }

// append adds records to the file that is in use, and syncs them.
func (d *disk) append(records []record) error {
	n, err := d.files[d.current].WriteAt(encodeBlock(d.generation, records), d.offset)
	d.offset += int64(n)
	if err != nil {
		d.limit = 0 // Nobody knows what a failed sync has left, so nothing is built on it.
	}
	return err
}

// replace makes these records all that the disk has, and syncs them. If it fails, the disk has either them or what it had.
func (d *disk) replace(records []record) error {
	need := blockSize(records)
	wanted := (slack*need/minFileSize + 1) * minFileSize
	err := d.create()
	if err != nil {
		return err
	}
	// Files grow by steps, so that both get their share of a disk that fills up.
	for err == nil && d.size < wanted {
		err = d.grow(d.size + minFileSize - d.size%minFileSize)
	}
	if need > d.size*3/4 || d.size < minFileSize {
		return err
	}
	d.limit = 0
	d.generation++
	next := 1 - d.current
	if _, err := d.files[next].WriteAt(encodeBlock(d.generation, records), 0); err != nil {
		return err
	}
	d.current = next
	d.offset = need
	if d.size > slack*wanted {
		d.size = wanted
		for _, f := range d.files {
			_ = f.Truncate(wanted) // A file that stays long does no harm.
		}
	}
	// The keepers of a log fill their files at the same rate. A quorum hides a snapshot's time only if they do not all take it at once.
	d.limit = d.size - rand.Int64N(d.size/8)
	return nil
}
