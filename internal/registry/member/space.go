package member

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
)

// etcd ends the process if a write fails, and a registry of one shares its
// process with a node and its disk with the store. So the member allocates ahead
// all that etcd will write to. On a full disk it works on for a segment or two
// of its log, then stops cleanly, and starts again when there is room.
const (
	segmentBytes = 16 << 20
	overrun      = 2 << 20  // etcd starts a new segment only after it has written past the end of the last
	headroom     = 16 << 20 // allocated past the end of the database
	minHeadroom  = 4 << 20
	spaceEvery   = 100 * time.Millisecond
)

func init() { wal.SegmentSizeBytes = segmentBytes }

var errNoSpace = errors.New("its disk is full")

func isFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// spares are the names, used in turn, under which etcd prepares the next segment. It uses a file that it finds there.
var spares = [...]string{"0.tmp", "1.tmp"}

func (m *Member) awaitSpace(ctx context.Context) error {
	for warned := false; ; warned = true {
		err := m.reserve()
		if !isFull(err) {
			return err
		}
		if !warned {
			m.cfg.Log.Error("the registry's disk is full, and it is waiting for room", "dir", m.cfg.Dir)
		}
		if !sleep(ctx, 2*spaceEvery) {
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
	first, second := filepath.Join(dir, spares[0]), filepath.Join(dir, spares[1])
	if info, err := os.Stat(second); err == nil && info.Size() < segmentBytes {
		os.Remove(second)
	} else if info, err := os.Stat(first); err != nil || info.Size() < segmentBytes {
		_ = os.Rename(second, first) // if there is one
	}
	if err := errors.Join(allocate(first, os.O_CREATE, 0, segmentBytes), pad(first), pad(m.lastSegment())); err != nil {
		return err
	}
	db := datadir.ToBackendFileName(m.dataDir())
	info, err := os.Stat(db)
	if err != nil {
		return nil // etcd has more to say about that
	}
	return allocate(db, 0, unix.FALLOC_FL_KEEP_SIZE, max(info.Size(), m.dbSize+minHeadroom))
}

// keepSpace allocates ahead of s. It returns errNoSpace before s would fail.
func (m *Member) keepSpace(ctx context.Context, s *etcdserver.EtcdServer) error {
	dir, db := datadir.ToWALDir(m.dataDir()), datadir.ToBackendFileName(m.dataDir())
	short := map[string]int{}
	for {
		size := s.Backend().Size()
		m.dbSize = size
		if allocate(db, 0, unix.FALLOC_FL_KEEP_SIZE, size+max(headroom, size/16)) != nil {
			if err := allocate(db, 0, unix.FALLOC_FL_KEEP_SIZE, size+minHeadroom); errors.Is(err, unix.ENOSPC) {
				return errNoSpace
			}
		}
		if errors.Is(pad(m.lastSegment()), unix.ENOSPC) {
			return errNoSpace
		}
		for _, name := range spares {
			switch info, err := os.Stat(filepath.Join(dir, name)); {
			case err != nil:
				m.addSpare(filepath.Join(dir, name))
			case info.Size() >= segmentBytes:
				short[name] = 0
				_ = pad(filepath.Join(dir, name)) // it matters only once this is the last segment
			default:
				// etcd has failed to prepare a segment. It never tries again, and dies when it needs it.
				if short[name]++; short[name] > 2 {
					return fmt.Errorf("%w, or was", errNoSpace)
				}
			}
		}
		if !sleep(ctx, spaceEvery) {
			return nil
		}
	}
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
func (m *Member) lastSegment() (path string) {
	dir := datadir.ToWALDir(m.dataDir())
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		if filepath.Ext(f.Name()) == ".wal" {
			path = filepath.Join(dir, f.Name())
		}
	}
	return path
}

func pad(segment string) error {
	return allocate(segment, 0, unix.FALLOC_FL_KEEP_SIZE, segmentBytes+overrun)
}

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
