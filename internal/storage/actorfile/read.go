package actorfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"math"

	"github.com/klauspost/compress/zstd"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/ledger"
)

const (
	// maxUnsaved is how much of an import is held in RAM before it is saved. It is a judgement.
	maxUnsaved = 32 << 20
	// idCost is about how many bytes an unsaved request id takes, with its bucket.
	idCost = 200
)

// Reader reads one file. Whatever is wrong with that file is an actor.BadRequest.
type Reader struct {
	Header
	in           *bufio.Reader
	decompressor *zstd.Decoder
	records      uint64
	// These are used again for each record.
	frame, contents []byte
}

func malformed(format string, args ...any) error {
	return actor.Errorf(actor.BadRequest, "the actor's file is damaged, or was cut short: "+format, args...)
}

// NewReader reads a file as far as its header.
func NewReader(in io.Reader) (*Reader, error) {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxRecord))
	if err != nil {
		return nil, err
	}
	r := &Reader{in: bufio.NewReader(in), decompressor: decompressor, frame: make([]byte, maxRecord)}
	start := make([]byte, len(magic))
	_, _ = io.ReadFull(r.in, start) // The comparison finds a file that is too short.
	switch {
	case !bytes.HasPrefix(start, []byte(family)):
		return nil, actor.Errorf(actor.BadRequest,
			"this is no file of `torpor actor export`: it begins %q. A tar of files needs a template, for its command", start)
	case string(start) != magic && string(start) != magicWithoutIDs:
		return nil, actor.Errorf(actor.BadRequest, "the actor's file is from a newer Torpor, or has been saved as text: it begins %q", start)
	}
	kind, text, err := r.next()
	if err != nil {
		return nil, err
	}
	if kind != kindHeader || json.Unmarshal(text, &r.Header) != nil {
		return nil, malformed("it has no header")
	}
	return r, nil
}

// next returns a record, whose contents are valid until the next call.
func (r *Reader) next() (kind byte, contents []byte, err error) {
	var length uint32
	if err := binary.Read(r.in, le, &length); err != nil || length > maxRecord {
		return 0, nil, malformed("record %d is missing", r.records)
	}
	if _, err = io.ReadFull(r.in, r.frame[:length]); err == nil {
		r.contents, err = r.decompressor.DecodeAll(r.frame[:length], r.contents[:0])
	}
	if err != nil || len(r.contents) == 0 {
		return 0, nil, malformed("record %d cannot be read (%v)", r.records, err)
	}
	r.records++
	return r.contents[0], r.contents[1:], nil
}

// Fill reads the rest of the file into an empty image. It calls save whenever the image holds much in RAM, but not at the end.
// It keeps what adapt makes of each answer. If Build is empty, it leaves the memory out.
func (r *Reader) Fill(image *checkpoint.Image, save func() error, adapt func(answer []byte) []byte) error {
	var state []byte
	var unsavedIDs int64
	for {
		if image.Unsaved()+unsavedIDs*idCost >= maxUnsaved {
			if err := save(); err != nil {
				return err
			}
			unsavedIDs = 0
		}
		kind, contents, err := r.next()
		switch {
		case err != nil:
		case kind == kindEnd:
			return r.finish(image, state, contents)
		case r.Build == "" && (kind == kindKernel || kind == kindMemory):
		case kind == kindKernel && len(state)+len(contents) <= maxKernel:
			state = append(state, contents...)
		case kind == kindMemory:
			err = fillPages(image.Memory, contents, math.MaxUint32)
		case kind == kindDisk:
			err = fillPages(image.Disk, contents, r.Spec.Disk/actor.PageSize)
		case kind == kindIDs:
			err = fillIDs(image.Ledger, contents)
			unsavedIDs += ledger.Capacity
		case kind == kindAnswer && len(contents) >= 8:
			image.Ledger.Keep(actor.Seq(le.Uint64(contents)), adapt(contents[8:]))
		default:
			err = malformed("record %d is out of place", r.records-1)
		}
		if err != nil {
			return err
		}
	}
}

// fillIDs adds the request ids of one record. The new actor's epochs begin afresh, so all of them belong to its checkpoint 0.
func fillIDs(to *checkpoint.Ledger, contents []byte) error {
	entries, err := ledger.Decode(contents)
	if err != nil {
		return malformed("a record of request ids is not well formed")
	}
	for _, e := range entries {
		e.Epoch = 0
		to.Add(e)
	}
	return nil
}

// fillPages writes the pages of one record to a space that has limit pages.
func fillPages(space *checkpoint.Space, contents []byte, limit int64) error {
	count := len(contents) / (4 + actor.PageSize)
	if len(contents) != 4+count*(4+actor.PageSize) || le.Uint32(contents) != uint32(count) {
		return malformed("a record of pages has the wrong length")
	}
	numbers, pages := contents[4:], contents[4+4*count:]
	for i := range count {
		n := int64(le.Uint32(numbers[4*i:]))
		if n >= limit {
			return malformed("page %d is beyond the end of the disk or the memory", n)
		}
		if err := space.WriteAt(pages[i*actor.PageSize:][:actor.PageSize], n*actor.PageSize); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) finish(image *checkpoint.Image, state, count []byte) error {
	if !bytes.Equal(count, le.AppendUint64(nil, r.records-1)) || (r.Build == "") != (len(state) == 0) {
		return malformed("it lacks some records")
	}
	if _, err := r.in.ReadByte(); err != io.EOF {
		return malformed("it goes on after its end")
	}
	if r.Build != "" {
		image.SetKernel(state, r.Build)
	}
	return nil
}
