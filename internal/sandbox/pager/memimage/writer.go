package memimage

import (
	"fmt"

	"github.com/torpor-dev/torpor/internal/support/writeout"
)

// A Writer adds pieces to a file, in place of any that have the same numbers. It is not safe for concurrent use.
//
// A file system appends to a file, or punches a hole in it, for one caller at a time, and each append waits for the disk.
// So a Writer gathers pieces into large writes, and leaves the holes to FreeReplaced, which joins those that meet.
type Writer struct {
	file    *File
	buf     []byte
	free    func()
	size    int64    // size is how much of buf is in use.
	numbers []uint32 // numbers has the number of each pending piece.
	pending []entry  // The offsets of these pieces are places in buf, until Flush.
}

// NewWriter returns a writer, which the caller must close.
func (f *File) NewWriter() *Writer {
	w := &Writer{file: f}
	w.buf, w.free = ioBuffers.Get()
	return w
}

// Close drops the pieces that have not been flushed.
func (w *Writer) Close() { w.free() }

// overhead returns how many bytes encryption adds to a piece.
func (f *File) overhead() int {
	if f.aead == nil {
		return 0
	}
	return f.aead.Overhead()
}

// Add copies a piece, which is in the file after the next Flush at the latest.
func (w *Writer) Add(p Piece) error {
	e := entry{Label: p.Label, size: int32(len(p.Data) + w.file.overhead())}
	if w.size+e.space() > maxIO {
		if err := w.Flush(); err != nil {
			return err
		}
	}
	e.offset = w.size
	place := w.buf[e.offset:e.end()]
	copy(place, p.Data)
	clear(place[len(p.Data):]) // The buffer may have held another guest's plain text.
	w.size = e.end()
	w.numbers = append(w.numbers, p.Number)
	w.pending = append(w.pending, e)
	return nil
}

// Flush writes the pieces that have been added since the last one. After an error, the file has none of them.
func (w *Writer) Flush() error {
	f := w.file
	size := w.size
	numbers := w.numbers
	added := w.pending
	w.size = 0
	w.numbers = nil
	w.pending = nil
	if size == 0 {
		return nil
	}
	f.mu.Lock()
	start := f.end
	f.end += size
	f.mu.Unlock()

	for i := range added {
		e := &added[i]
		data := w.buf[e.offset:][:int(e.size)-f.overhead()]
		e.offset += start
		if f.aead != nil {
			f.aead.Seal(data[:0], nonceFor(e.offset), data, nil)
		}
	}
	if err := f.write(w.buf[:size], start); err != nil {
		f.punch(start, start+size)
		return fmt.Errorf("write to the image: %w", err)
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	for i, number := range numbers {
		if old, ok := f.entries[number]; ok {
			f.replaced = append(f.replaced, old)
		}
		f.entries[number] = added[i]
	}
	f.bytes += size
	return nil
}

// write takes a turn at the disk, which direct I/O reaches at once. An image in RAM has no disk, and is not encrypted.
func (f *File) write(data []byte, off int64) error {
	write := func() error {
		_, err := f.file.WriteAt(data, off)
		return err
	}
	if f.aead == nil {
		return write()
	}
	return writeout.InTurn(f.file, write)
}

// FreeReplaced gives back the space of the pieces that writers have replaced.
func (f *File) FreeReplaced() {
	f.mu.Lock()
	replaced := f.replaced
	f.replaced = nil
	f.mu.Unlock()
	f.free(replaced)
}
