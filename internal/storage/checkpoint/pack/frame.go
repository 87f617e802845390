package pack

import (
	"fmt"
	"math/bits"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A frame is the unit of reading:
//
//	size  field
//	   1  codec: 0 raw, 1 zstd, 2 sparse
//	   n  payload, in AES-256-GCM
//	  16  tag, which covers the codec and the payload
//
// The key and the nonce bind the bytes to the reference that leads to them. Intact bytes from
// another offset, another pack or an older pack of the same name all fail to open.
const (
	codecRaw = iota
	codecZstd
	codecSparse

	tagSize       = 16
	frameOverhead = 1 + tagSize

	// FramePages is the most pages that share a frame.
	FramePages = 16
	// FrameSize is the most bytes that a frame decodes to, unless it holds a manifest.
	FrameSize = FramePages * actor.PageSize
)

// Ref locates a frame, and holds what is needed to check it.
type Ref struct {
	Pack           actor.PackID
	Salt           uint64
	Offset, Length uint32
}

// End is the offset just past the frame.
func (r Ref) End() int { return int(r.Offset) + int(r.Length) }

// Body returns the codec and payload of a frame that has been opened.
func (r Ref) Body(frame []byte) []byte {
	return frame[:len(frame)-tagSize]
}

// Body is the contents of a frame, before it is encrypted and given a place in a pack.
type Body struct {
	codec   byte
	payload []byte
}

// Raw returns a body that holds data as it is, without copying it.
func Raw(data []byte) Body { return Body{codecRaw, data} }

// Compressed reports whether the body is smaller than its data.
func (b Body) Compressed() bool { return b.codec != codecRaw }

// Compress returns a compressed body, or Raw(data) if that would not save an eighth.
func Compress(data []byte) Body {
	if len(data) < 256 {
		return Raw(data)
	}
	out := encoder().EncodeAll(data, make([]byte, 0, len(data)/2))
	if len(out) > len(data)-len(data)/8 {
		return Raw(data)
	}
	return Body{codecZstd, out}
}

// LooksRandom guesses from 256 of a page's bytes whether the page is incompressible. That many random bytes take 162
// different values, with a standard deviation of 5.
func LooksRandom(page []byte) bool {
	var seen [4]uint64
	for i := range 256 {
		// The step is uneven, so that the samples do not all hit the same field of an array's elements.
		v := page[i*(actor.PageSize-1)/255]
		seen[v/64] |= 1 << (v % 64)
	}
	n := 0
	for _, word := range seen {
		n += bits.OnesCount64(word)
	}
	return 138 <= n && n <= 186
}

// Decode returns the data in the result of Ref.Body. It fails if that is more than limit bytes. The data may be a part
// of frame.
func Decode(frame []byte, limit int) ([]byte, error) { return DecodeInto(nil, frame, limit) }

// DecodeSlack is how far past the end of its data DecodeInto may write. With less room than this,
// the zstd decoder takes a slower path. It needs 32 bytes today, and once needed 16.
const DecodeSlack = 64

// DecodeInto is like Decode, but decompresses into the capacity of the empty slice into, if that has room for the data
// and DecodeSlack.
func DecodeInto(into, frame []byte, limit int) ([]byte, error) {
	if len(frame) == 0 {
		return nil, fmt.Errorf("frame is too short: %w", actor.ErrDamaged)
	}
	payload := frame[1:]
	switch frame[0] {
	case codecRaw:
		if len(payload) <= limit {
			return payload, nil
		}
	case codecSparse:
		if data := decodeSparse(into, payload, limit); data != nil {
			return data, nil
		}
	case codecZstd:
		var h zstd.Header
		if h.Decode(payload) == nil && h.HasFCS && h.FrameContentSize <= uint64(limit) {
			room := int(h.FrameContentSize) + DecodeSlack
			if cap(into) < room {
				into = make([]byte, 0, room)
			}
			data, err := decoder().DecodeAll(payload, into[:0])
			if err == nil && uint64(len(data)) == h.FrameContentSize {
				return data, nil
			}
		}
	}
	return nil, fmt.Errorf("frame of codec %d does not decode: %w", frame[0], actor.ErrDamaged)
}

// Shares reports whether Decode would return a part of this frame, and not a copy.
func Shares(frame []byte) bool { return frame[0] == codecRaw }

var encoder = sync.OnceValue(func() *zstd.Encoder {
	// Each encoder keeps 700 kB of a heap that may be small, and one save uses at most 8.
	procs := runtime.GOMAXPROCS(0)
	encoders := min(procs, max(8, procs/4))
	return must(zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderCRC(false),
		zstd.WithSingleSegment(true),
		zstd.WithWindowSize(2*FrameSize),
		zstd.WithEncoderConcurrency(encoders),
	))
})

var decoder = sync.OnceValue(func() *zstd.Decoder {
	return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true)))
})

func must[T any](v T, err error) T {
	if err != nil {
		panic(err) // This cannot happen, because the options and the lengths of keys are constants.
	}
	return v
}
