package pack

import (
	"bytes"
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// FuzzSparse takes its input for pages, and then for the payload of a frame.
func FuzzSparse(f *testing.F) {
	f.Add([]byte{codecRaw, 1, 0xff, 0x01, 1, 2, 3, 4, 5, 6, 7, 8}, uint16(0))
	f.Add([]byte{codecRaw, 1, 0x00, 0x02, 1, 2, 3, 4, 5, 6, 7, 8}, uint16(FrameSize-1))
	f.Add(bytes.Repeat([]byte{codecSparse}, FrameSize), uint16(0))
	f.Fuzz(func(t *testing.T, input []byte, at uint16) {
		pages := make([]byte, min((int(at)+len(input))/actor.PageSize+1, FramePages)*actor.PageSize)
		copy(pages[at:], input)
		body := Sparse(pages)
		dirty := bytes.Repeat([]byte{0xff}, FrameSize)
		got, err := DecodeInto(dirty[:0], append([]byte{body.codec}, body.payload...), FrameSize)
		if err != nil || !bytes.Equal(got, pages) {
			t.Fatalf("the pages do not survive encoding: %v", err)
		}

		got, err = Decode(append([]byte{codecSparse}, input...), FrameSize)
		if err != nil && !errors.Is(err, actor.ErrDamaged) || len(got) > FrameSize {
			t.Fatalf("got %d bytes: %v", len(got), err)
		}
	})
}
