// Package memimage keeps the image of a sleeping guest's memory: numbered pieces of
// compressed pages, in a file that is either in RAM or on the node's disk.
//
// The file has no name and no header, and its index is only in this process, so it ends with the
// process. Pieces are appended at multiples of 4 KiB, and the place of one that is removed becomes
// a hole. No offset is used twice. On disk, each piece is encrypted and authenticated with AES-GCM.
// The key is random and is never written anywhere, and the piece's offset is its nonce.
//
// An image is a cache. A piece that cannot be read is simply left out.
package memimage

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/buffer"
)

const (
	// alignment suits both direct I/O and the punching of holes.
	alignment = 4096
	// MaxData is the most that a piece can hold: 64 KiB that did not shrink, and a little more.
	MaxData = 64<<10 + 1024
	// MaxBatch is how many pieces of any size one read can fetch.
	MaxBatch = 8
	// maxIO is the largest read or write.
	maxIO = MaxBatch * (64<<10 + alignment)
	// Two pieces are read at once if no more than maxGap lies between them. A disk reads that in less time than a call costs.
	maxGap = 32 << 10
)

// ioBuffers are aligned for direct I/O, as all large allocations in Go are.
var ioBuffers = buffer.NewPool(maxIO, 8)

// A Label says what a piece holds.
type Label struct {
	Pages   uint16    // Pages has a bit for each of the piece's pages that is in its data.
	Version [2]uint64 // Version changes when one of those pages does.
}

// A Piece is some of 16 neighbouring pages.
type Piece struct {
	Number uint32
	Label
	Data []byte
}

// An entry says where a piece is in the file.
type entry struct {
	Label
	size   int32
	offset int64
}

func (e entry) space() int64 { return roundUp(int64(e.size)) }
func (e entry) end() int64   { return e.offset + e.space() }

func roundUp(n int64) int64 { return (n + alignment - 1) &^ (alignment - 1) }

// File holds pieces. Its methods may be called concurrently. A nil *File holds none, and takes none.
type File struct {
	file *os.File
	aead cipher.AEAD // aead is nil for a file in RAM, which is not encrypted.

	mu       sync.Mutex
	entries  map[uint32]entry // entries is the index, by the number of the piece.
	replaced []entry          // These old versions of pieces take space until FreeReplaced.
	end      int64            // end is the offset at which the next piece goes.
	bytes    int64            // bytes is the space of all entries, with the replaced ones.
}

// InRAM returns an empty file in RAM. It is outside Go's heap, so it costs the collector nothing.
func InRAM() (*File, error) {
	fd, err := unix.MemfdCreate("image", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make an image in RAM: %w", err)
	}
	return &File{file: os.NewFile(uintptr(fd), "image"), entries: map[uint32]entry{}}, nil
}

// OnDisk returns an empty file on the disk that holds dir. A crash during the call can leave an empty file in dir.
func OnDisk(dir string) (*File, error) {
	key := make([]byte, 32)
	rand.Read(key)
	block, _ := aes.NewCipher(key)  // Only a key of the wrong size fails.
	aead, _ := cipher.NewGCM(block) // Only a cipher with another block size fails.
	file, err := os.CreateTemp(dir, "image-")
	if err != nil {
		return nil, fmt.Errorf("make an image on disk: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, fmt.Errorf("make an image on disk: %w", err)
	}
	// The purpose is to free RAM, so the host must not cache the file. Few file systems refuse this, and those still work.
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return &File{file: file, aead: aead, entries: map[uint32]entry{}}, nil
}

// Close frees the file. Reads that are in progress fail.
func (f *File) Close() {
	if f != nil {
		f.file.Close()
	}
}

// Bytes returns the space that the pieces take.
func (f *File) Bytes() int64 {
	if f == nil {
		return 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bytes
}

// Label returns the label of a piece, which is zero if the file lacks it.
func (f *File) Label(number uint32) Label {
	if f == nil {
		return Label{}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.entries[number].Label
}

func nonceFor(offset int64) []byte {
	return binary.LittleEndian.AppendUint64(make([]byte, 4, 12), uint64(offset))
}

// RemoveIf removes the pieces that unwanted picks. unwanted must not call f.
func (f *File) RemoveIf(unwanted func(number uint32, label Label) bool) {
	if f == nil {
		return
	}
	var removed []entry
	f.mu.Lock()
	for number, e := range f.entries {
		if unwanted(number, e.Label) {
			removed = append(removed, e)
			delete(f.entries, number)
		}
	}
	f.mu.Unlock()
	f.free(removed)
}

// RemoveIfLarger removes a piece if it has more than size bytes.
func (f *File) RemoveIfLarger(number uint32, size int32) {
	if f == nil {
		return
	}
	f.mu.Lock()
	e := f.entries[number]
	f.mu.Unlock()
	if e.size > size {
		f.remove(number, e)
	}
}

// free gives back the space of entries that are no longer in the index.
func (f *File) free(gone []entry) {
	slices.SortFunc(gone, func(a, b entry) int { return cmp.Compare(a.offset, b.offset) })
	for len(gone) > 0 {
		n := 1
		for n < len(gone) && gone[n].offset == gone[n-1].end() {
			n++
		}
		start, end := gone[0].offset, gone[n-1].end()
		if f.punch(start, end) == nil { // Otherwise the space is still taken, and still counts.
			f.mu.Lock()
			f.bytes -= end - start
			f.mu.Unlock()
		}
		gone = gone[n:]
	}
}

func (f *File) punch(start, end int64) (err error) {
	conn, _ := f.file.SyscallConn() // Only a nil file fails.
	closed := conn.Control(func(fd uintptr) {
		err = unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start)
	})
	return errors.Join(closed, err)
}

// Read calls fn with each of the numbered pieces that it can read, in any order. The data is valid only during the call.
// A piece that proves damaged is removed, so that the next lowering writes it again.
func (f *File) Read(numbers []uint32, fn func(Piece)) {
	if f == nil {
		return
	}
	type wanted struct {
		number uint32
		entry
	}
	var all []wanted
	f.mu.Lock()
	for _, number := range numbers {
		if e, ok := f.entries[number]; ok {
			all = append(all, wanted{number, e})
		}
	}
	f.mu.Unlock()
	if len(all) == 0 {
		return
	}
	slices.SortFunc(all, func(a, b wanted) int { return cmp.Compare(a.offset, b.offset) })

	buf, free := ioBuffers.Get()
	defer free()
	for len(all) > 0 {
		start := all[0].offset
		n := 1
		for n < len(all) && all[n].offset-all[n-1].end() <= maxGap && all[n].end()-start <= maxIO {
			n++
		}
		got, _ := f.file.ReadAt(buf[:all[n-1].end()-start], start) // The count tells which pieces an error has cost
		for _, w := range all[:n] {
			data, ok := f.open(w.entry, buf[:got], w.offset-start)
			if ok {
				fn(Piece{Number: w.number, Label: w.Label, Data: data})
			} else {
				f.remove(w.number, w.entry)
			}
		}
		all = all[n:]
	}
}

// open returns the data of an entry that was read to a place in buf.
func (f *File) open(e entry, buf []byte, at int64) (data []byte, ok bool) {
	if at+int64(e.size) > int64(len(buf)) {
		return nil, false
	}
	data = buf[at:][:e.size]
	if f.aead == nil {
		return data, true
	}
	data, err := f.aead.Open(data[:0], nonceFor(e.offset), data, nil)
	return data, err == nil
}

// remove removes a piece, unless a writer has replaced e meanwhile.
func (f *File) remove(number uint32, e entry) {
	f.mu.Lock()
	current := f.entries[number] == e
	if current {
		delete(f.entries, number)
	}
	f.mu.Unlock()
	if current {
		f.free([]entry{e})
	}
}
