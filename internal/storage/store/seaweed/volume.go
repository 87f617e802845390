package seaweed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

// A volume is two files that only grow, until a vacuum replaces both. Numbers are big-endian.
//
//	N.dat  version (1 byte: 3), replication (1), TTL (2), count of vacuums (2), extra length (2), and then needles:
//	       cookie (4), key (8), size (4), that many bytes, CRC (4), time (8), and 1 to 8 bytes of padding
//	N.idx  rows: key (8), offset in N.dat in units of 8 bytes (4), size (4; negative for a deletion)
//
// A put is acknowledged once its needle, and then its row, are synced. A deletion adds an empty needle and a row, unsynced.
const (
	superBlockSize   = 8
	needleHeaderSize = 16
	rowSize          = 16
	volumeInfo       = `{"version":3,"bytesOffset":4}` // volumeInfo is the contents of N.vif.
)

// A row is an entry of a volume's index. It locates one needle, or records a deletion.
type row struct {
	key    Key
	offset int64
	size   int32
}

func (r row) deleted() bool { return r.size < 0 || r.offset == 0 }

// end returns where the row's needle ends.
func (r row) end() int64 { return (r.offset+needleHeaderSize+int64(max(r.size, 0))+12)&^7 + 8 }

// decodeRows decodes an index's file. It ignores a torn last row.
func decodeRows(idx []byte) []row {
	rows := make([]row, 0, len(idx)/rowSize)
	for ; len(idx) >= rowSize; idx = idx[rowSize:] {
		be := binary.BigEndian
		rows = append(rows, row{
			key:    Key(be.Uint64(idx)),
			offset: int64(be.Uint32(idx[8:])) * 8,
			size:   int32(be.Uint32(idx[12:])),
		})
	}
	return rows
}

func encodeRows(rows []row) (idx []byte) {
	for _, r := range rows {
		idx = binary.BigEndian.AppendUint64(idx, uint64(r.key))
		idx = binary.BigEndian.AppendUint32(idx, uint32(r.offset/8))
		idx = binary.BigEndian.AppendUint32(idx, uint32(r.size))
	}
	return idx
}

// HoldsData reports whether anything has been put on the server whose folder is dir. The server need not run.
func HoldsData(dir string) bool {
	for v := 1; v <= Volumes; v++ {
		index, err := os.Stat(filepath.Join(dir, "volumes", strconv.Itoa(v)+".idx"))
		if err == nil && index.Size() > 0 {
			return true
		}
	}
	return false
}

// prepareVolumes makes the volumes that are missing, and repairs the others.
//
// SeaweedFS recovers from a killed process, but not from all that a power cut or a corrupt disk can leave. It will not
// start if a volume's first byte is wrong, and it makes a volume read-only for good if its two files do not end
// together. This runs before SeaweedFS does, so nothing else is using the files.
func prepareVolumes(dir string, log *slog.Logger) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for v := 1; v <= Volumes; v++ {
		// After a failure the other volumes are still worth serving, and package repair avoids this one.
		if err := prepareVolume(filepath.Join(dir, strconv.Itoa(v)), log); err != nil {
			log.Error("cannot prepare a volume", "volume", v, "error", err)
		}
	}
	if err := prepareBallast(dir, log); err != nil {
		log.Warn("cannot allocate ballast, so deletions may fail if another program fills the disk", "error", err)
	}
	return errors.Join(syncPath(dir), syncPath(filepath.Dir(dir)), syncPath(filepath.Dir(filepath.Dir(dir))))
}

// prepareVolume makes or repairs the volume whose files' paths are base and an extension.
func prepareVolume(base string, log *slog.Logger) error {
	if err := recoverVacuum(base); err != nil {
		return err
	}
	dat, err := os.OpenFile(base+".dat", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer dat.Close()
	size, err := repairSuperBlock(dat)
	if err != nil {
		return err
	}
	if info, _ := os.ReadFile(base + ".vif"); string(info) != volumeInfo {
		if err := os.WriteFile(base+".vif", []byte(volumeInfo), 0o600); err != nil {
			return err
		}
	}
	idx, err := readFromDisk(base + ".idx")
	if errors.Is(err, fs.ErrNotExist) {
		if size > superBlockSize {
			return nil // SeaweedFS rebuilds the index.
		}
		err = os.WriteFile(base+".idx", nil, 0o600)
	}
	if err != nil {
		return err
	}

	rows, end, err := validRows(decodeRows(idx), dat, size)
	if err != nil {
		return err
	}
	if len(rows)*rowSize != len(idx) {
		log.Warn("dropping index rows that lead nowhere", "file", base+".idx", "bytes", len(idx)-len(rows)*rowSize)
		if err := replaceFile(base+".idx", encodeRows(rows)); err != nil {
			return err
		}
	}
	if end < size {
		log.Info("dropping a write that was never acknowledged", "file", base+".dat", "bytes", size-end)
		if err := errors.Join(dat.Truncate(end), dat.Sync()); err != nil {
			return err
		}
	}
	// SeaweedFS leaves this marker when it cannot take a failed write back, and serves nothing until the files are checked.
	return os.RemoveAll(base + ".unavailable")
}

// readFromDisk returns what the disk has of a file. After a failed sync the page cache keeps the bytes that were not written,
// and no later sync writes them or fails. A row that is only there would pass for a synced copy.
func readFromDisk(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	pagecache.Drop(f)
	return io.ReadAll(f)
}

// recoverVacuum finishes a vacuum that was interrupted after it wrote its marker, N.cpc, and undoes any other.
func recoverVacuum(base string) error {
	_, err := os.Stat(base + ".cpc")
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(os.RemoveAll(base+".cpd"), os.RemoveAll(base+".cpx"))
	}
	if err != nil {
		return err
	}
	// The vacuum may have stopped before its marker was synced.
	if err := syncPath(filepath.Dir(base)); err != nil {
		return err
	}
	for _, ext := range [][2]string{{".cpd", ".dat"}, {".cpx", ".idx"}} {
		if err := os.Rename(base+ext[0], base+ext[1]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := syncPath(filepath.Dir(base)); err != nil {
		return err
	}
	return os.Remove(base + ".cpc")
}

// repairSuperBlock rewrites the header of a volume's data file if it is wrong, and returns the file's size.
func repairSuperBlock(dat *os.File) (int64, error) {
	var block [superBlockSize]byte
	n, err := dat.ReadAt(block[:], 0)
	if err != nil && err != io.EOF {
		return 0, err
	}
	if want := [...]byte{3, 0, 0, 0, block[4], block[5], 0, 0}; n < len(block) || block != want {
		if _, err := dat.WriteAt(want[:], 0); err != nil {
			return 0, err
		}
	}
	return dat.Seek(0, io.SeekEnd)
}

// validRows drops the rows that point outside dat, and then those at its end that do not match the needle there. It
// returns the rest, and where the last needle ends. Corruption further in is left to the scrubber.
func validRows(rows []row, dat io.ReaderAt, size int64) (_ []row, end int64, _ error) {
	rows = slices.DeleteFunc(rows, func(r row) bool { return r.offset == 0 || r.end() > size })
	for len(rows) > 0 {
		last := slices.MaxFunc(rows, func(a, b row) int { return cmp.Compare(a.end(), b.end()) })
		var header [needleHeaderSize]byte
		if _, err := dat.ReadAt(header[:], last.offset); err != nil {
			return nil, 0, fmt.Errorf("read the last needle: %w", err)
		}
		want := binary.BigEndian.AppendUint64(nil, uint64(last.key))
		want = binary.BigEndian.AppendUint32(want, uint32(max(last.size, 0)))
		if bytes.Equal(header[4:], want) {
			return rows, last.end(), nil
		}
		rows = slices.DeleteFunc(rows, func(r row) bool { return r == last })
	}
	return nil, superBlockSize, nil
}

// replaceFile changes a file's contents atomically, and syncs it.
func replaceFile(path string, data []byte) error {
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	if err := syncPath(path + ".new"); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}
