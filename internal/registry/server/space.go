package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// etcd ends the process if a write fails, and a registry of one shares its
// process with a node and its disk with the store. So the member allocates ahead
// all that etcd will write to. On a full disk it works on for half a segment or more
// of its log, then stops cleanly, and starts again when there is room.
const (
	// segmentBytes is the size of one file of etcd's log.
	segmentBytes = 8 << 20
	// overrun is allocated past the end of a segment, because etcd starts a new one only after it has written past that end.
	overrun = 2 << 20
	// headroom is allocated past the end of the database. The server stops if not even minHeadroom can be.
	headroom    = 8 << 20
	minHeadroom = 4 << 20
	spaceEvery  = 100 * time.Millisecond
)

func init() { wal.SegmentSizeBytes = segmentBytes }

var errNoSpace = errors.New("its disk is full")

func isFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

var errNoDescriptors = errors.New("its process has run out of file descriptors")

func lacksDescriptors(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)
}

// startDescriptors is more than a server opens as it starts.
const startDescriptors = 32

// checkDescriptors returns an error unless the process could open so many more files now.
func checkDescriptors(n int) error {
	for range n {
		fd, err := unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
	}
	return nil
}

// spares are the names, used in turn, under which etcd prepares the next segment. It uses a file that it finds there.
var spares = [...]string{"0.tmp", "1.tmp"}

// awaitSpace repeats reserve for as long as the disk is full, or the process lacks descriptors.
func (m *Member) awaitSpace(ctx context.Context) error {
	for warned := false; ; warned = true {
		err := checkDescriptors(startDescriptors)
		if err == nil {
			err = m.reserve()
		}
		switch {
		case !isFull(err) && !lacksDescriptors(err):
			return err
		case warned:
		case isFull(err):
			m.cfg.Log.Error("the registry's disk is full, and it is waiting for room", "dir", m.cfg.Dir)
		default:
			m.cfg.Log.Error("the registry is waiting for file descriptors", "error", err)
		}
		if wait.Sleep(ctx, 2*spaceEvery) != nil {
			return ctx.Err()
		}
	}
}

// reserve makes sure of the space that a stopped server needs to start.
func (m *Member) reserve() error {
	dir := datadir.ToWALDir(m.dataDir())
	if !wal.Exist(dir) {
		if m.free() < 3*(segmentBytes+overrun)+headroom {
			return unix.ENOSPC
		}
		return nil
	}
	// etcd starts with the first spare, so a whole segment must be there, and none that is incomplete at the second.
	first := filepath.Join(dir, spares[0])
	second := filepath.Join(dir, spares[1])
	if info, err := os.Stat(second); err == nil && info.Size() < segmentBytes {
		os.Remove(second)
	} else if info, err := os.Stat(first); err != nil || info.Size() < segmentBytes {
		_ = os.Rename(second, first) // The second may not exist.
	}
	last, err := m.lastSegment()
	if err != nil {
		return err
	}
	if err := errors.Join(allocate(first, os.O_CREATE, 0, segmentBytes), pad(first), pad(last)); err != nil {
		return err
	}
	db := datadir.ToBackendFileName(m.dataDir())
	info, err := os.Stat(db)
	if err != nil {
		return nil // etcd will report a missing database itself.
	}
	return allocate(db, 0, unix.FALLOC_FL_KEEP_SIZE, max(info.Size(), m.dbSize+minHeadroom))
}

// keepSpace allocates ahead of s. It returns errNoSpace before s would fail.
func (m *Member) keepSpace(ctx context.Context, s *etcdserver.EtcdServer) error {
	dir := datadir.ToWALDir(m.dataDir())
	db := datadir.ToBackendFileName(m.dataDir())
	short := map[string]int{} // short counts the checks in a row that have found a spare incomplete.
	for {
		size := s.Backend().Size()
		m.dbSize = size
		if allocate(db, 0, unix.FALLOC_FL_KEEP_SIZE, size+max(headroom, size/16)) != nil {
			if err := allocate(db, 0, unix.FALLOC_FL_KEEP_SIZE, size+minHeadroom); errors.Is(err, unix.ENOSPC) {
				return errNoSpace
			}
		}
		last, err := m.lastSegment()
		if err == nil && errors.Is(pad(last), unix.ENOSPC) {
			return errNoSpace
		}
		for _, name := range spares {
			path := filepath.Join(dir, name)
			info, err := os.Stat(path)
			switch {
			case err != nil:
				// etcd keeps one spare itself. The second is needed only from the next cut on, and until then the store may want the room.
				if isHalfWritten(last) {
					m.addSpare(path)
				}
			case info.Size() >= segmentBytes:
				short[name] = 0
				_ = pad(path) // A failure matters only once this is the last segment.
			default:
				// etcd has failed to prepare a segment. It never tries again, and dies when it needs it.
				short[name]++
				if short[name] > 2 {
					return fmt.Errorf("%w, or was", errNoSpace)
				}
			}
		}
		if wait.Sleep(ctx, spaceEvery) != nil {
			return nil
		}
	}
}

// isHalfWritten reports whether etcd may have come to the middle of a segment. What it has yet to write is zeros.
func isHalfWritten(segment string) bool {
	f, err := os.Open(segment)
	if err != nil {
		return true
	}
	defer f.Close()
	var middle [4096]byte
	_, err = f.ReadAt(middle[:], segmentBytes/2)
	return err != nil || middle != [4096]byte{}
}

// addSpare puts a whole segment at path, if there is room and etcd does not get there first.
func (m *Member) addSpare(path string) {
	if m.free() < segmentBytes+overrun {
		return
	}
	temp := filepath.Join(m.cfg.Dir, "spare")
	defer os.Remove(temp)
	if allocate(temp, os.O_CREATE, 0, segmentBytes) == nil && pad(temp) == nil {
		_ = unix.Renameat2(unix.AT_FDCWD, temp, unix.AT_FDCWD, path, unix.RENAME_NOREPLACE)
	}
}

// lastSegment returns the path of the segment that etcd is writing.
func (m *Member) lastSegment() (path string, _ error) {
	dir := datadir.ToWALDir(m.dataDir())
	files, err := os.ReadDir(dir)
	for _, f := range files {
		if filepath.Ext(f.Name()) == ".wal" {
			path = filepath.Join(dir, f.Name())
		}
	}
	return path, err
}

// pad allocates a segment's overrun.
func pad(segment string) error {
	return allocate(segment, 0, unix.FALLOC_FL_KEEP_SIZE, segmentBytes+overrun)
}

// allocate calls fallocate on the first size bytes of a file. It does nothing on a file system that lacks that call.
func allocate(path string, flag int, mode uint32, size int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|flag, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	// This runs often, and on some file systems allocating again takes time in proportion to the size.
	var st unix.Stat_t
	if mode == unix.FALLOC_FL_KEEP_SIZE && unix.Fstat(int(f.Fd()), &st) == nil && st.Blocks*512 >= size {
		return nil
	}
	for err = unix.EINTR; err == unix.EINTR; {
		err = unix.Fallocate(int(f.Fd()), mode, 0, size)
	}
	if err == unix.EOPNOTSUPP {
		return nil
	}
	return err
}

// free returns how many bytes this process could still write to the member's disk, or 0 if that is unknown.
func (m *Member) free() int64 {
	var fs unix.Statfs_t
	if err := unix.Statfs(m.cfg.Dir, &fs); err != nil {
		return 0
	}
	if os.Geteuid() == 0 {
		return int64(fs.Bfree) * fs.Bsize
	}
	return int64(fs.Bavail) * fs.Bsize
}
