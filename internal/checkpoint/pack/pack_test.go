package pack

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

var name = actor.PackID{Owner: actor.UID{1, 2, 3}, Fence: 1 << 40, N: 7}

func frameOf(body Body) []byte {
	b := NewBuilder(name, 5, nil)
	ref := b.Add(body)
	return b.Finish()[ref.Offset:ref.End()]
}

func FuzzCheck(f *testing.F) {
	b := NewBuilder(name, 5, nil)
	b.Add(Raw([]byte("frame")))
	sound := b.Finish()
	f.Add(sound)
	f.Add(sound[:70])
	f.Fuzz(func(t *testing.T, data []byte) {
		id, err := Check(data)
		if same := bytes.Equal(data, sound); same && (err != nil || id != name) || !same && !errors.Is(err, actor.ErrDamaged) {
			t.Fatalf("got %v, %v", id, err)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(frameOf(Raw([]byte("frame"))))
	f.Add(frameOf(Compress(bytes.Repeat([]byte("frame"), 1000))))
	f.Add(frameOf(Compress(make([]byte, 2*FrameSize))))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if data, err := Decode(frame, FrameSize); len(data) > FrameSize || err != nil && !errors.Is(err, actor.ErrDamaged) {
			t.Fatalf("got %d bytes, %v", len(data), err)
		}
		if data, err := Decode(frameOf(Compress(frame)), len(frame)); err != nil || !bytes.Equal(data, frame) {
			t.Fatalf("as data, it does not come back: %v", err)
		}
	})
}

func TestAManifestMayOutgrowTheWindow(t *testing.T) {
	want := bytes.Repeat([]byte("a row of the table"), 200_000)
	if got, err := Decode(frameOf(Compress(want)), len(want)); err != nil || !bytes.Equal(got, want) {
		t.Fatal(err)
	}
}

func TestLooksRandom(t *testing.T) {
	page, source := make([]byte, actor.PageSize), rand.NewChaCha8([32]byte{})
	for range 1000 {
		if source.Read(page); !LooksRandom(page) {
			t.Fatal("noise does not look random")
		}
	}
	if clear(page[:actor.PageSize/2]); LooksRandom(page) {
		t.Error("a half-empty page looks random")
	}
}
