package agent

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// segmentSize is the output after which a backlog begins a new file, and deletes the one before the last. It holds a full stream.
const segmentSize = capacity

const recordHeadSize = 13

// backlog keeps the latest output of a process in two files, so that it costs the agent's heap nothing. They are open only
// while they are used, since an open file slows each wake. Each is a run of records:
//
//	channel  1 byte
//	end      8 bytes, big-endian
//	length   4 bytes, big-endian
//	output
type backlog struct {
	// path begins the names of the files. If it is empty, all output is dropped.
	path string
	// number is in the name of the newer file. The older has the number before it.
	number       int
	older, newer segment
	// dropped counts the bytes of output that were too old, or that the disk had no room for.
	dropped int64
}

// segment has the length of one file's whole records, and that of the output in them.
type segment struct{ size, output int64 }

// size returns how much output is kept.
func (b *backlog) size() int64 { return b.older.output + b.newer.output }

func (b *backlog) file(number int) string { return b.path + "." + strconv.Itoa(number) }

func (b *backlog) add(pieces ...chunk) {
	for _, piece := range inOrder(pieces, 0) {
		if b.newer.output >= segmentSize {
			_ = os.Remove(b.file(b.number - 1)) // The first has none before it.
			b.dropped += b.older.output
			b.older, b.newer = b.newer, segment{}
			b.number++
		}
		if b.path == "" || b.write(piece) != nil {
			b.dropped += int64(len(piece.bytes))
		}
	}
}

// write adds a record. If it fails, the next one goes in the same place.
func (b *backlog) write(piece chunk) error {
	open := func() (*os.File, error) { return os.OpenFile(b.file(b.number), os.O_WRONLY|os.O_CREATE, 0o600) }
	f, err := open()
	if errors.Is(err, fs.ErrNotExist) && os.MkdirAll(filepath.Dir(b.path), 0o700) == nil {
		f, err = open()
	}
	if err != nil {
		return err
	}
	head := [recordHeadSize]byte{byte(piece.channel)}
	binary.BigEndian.PutUint64(head[1:], uint64(piece.end))
	binary.BigEndian.PutUint32(head[9:], uint32(len(piece.bytes)))
	if _, err = f.WriteAt(head[:], b.newer.size); err == nil {
		_, err = f.WriteAt(piece.bytes, b.newer.size+recordHeadSize)
	}
	if err = cmp.Or(err, f.Close()); err == nil {
		b.newer.size += int64(recordHeadSize + len(piece.bytes))
		b.newer.output += int64(len(piece.bytes))
	}
	return err
}

// read returns what is kept. If root has deleted or cut a file, what it lacks counts as dropped.
func (b *backlog) read() (pieces []chunk) {
	for i, s := range []*segment{&b.older, &b.newer} {
		if s.size == 0 {
			continue
		}
		records, _ := os.ReadFile(b.file(b.number - 1 + i))
		found := parseRecords(records[:min(int64(len(records)), s.size)])
		b.dropped += s.output - lengthOf(found)
		s.output = lengthOf(found)
		s.size = s.output + int64(len(found)*recordHeadSize)
		pieces = append(pieces, found...)
	}
	return pieces
}

// parseRecords stops at the first that is not whole.
func parseRecords(records []byte) (pieces []chunk) {
	for len(records) >= recordHeadSize {
		length := int(binary.BigEndian.Uint32(records[9:]))
		if records[0] == 0 || length > min(chunkSize, len(records)-recordHeadSize) {
			break
		}
		output := records[recordHeadSize:][:length]
		pieces = append(pieces, chunk{output, protocol.Channel(records[0]), int64(binary.BigEndian.Uint64(records[1:]))})
		records = records[recordHeadSize+length:]
	}
	return pieces
}

// delete removes the files, and has any later output dropped.
func (b *backlog) delete() {
	if b.path != "" && (b.size() > 0 || b.dropped > 0) {
		_ = os.Remove(b.file(b.number - 1)) // Either file may be missing.
		_ = os.Remove(b.file(b.number))
	}
	*b = backlog{}
}
