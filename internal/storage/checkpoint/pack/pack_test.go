package pack

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

var name = actor.PackID{Owner: actor.UID{1, 2, 3}, Fence: 1 << 40, N: 7}

var key = &Key{9}

// frameOf returns a frame that has been opened.
func frameOf(body Body) []byte {
	b := NewBuilder(key, name, 5, nil)
	ref := b.Add(body)
	frame := b.Finish()[ref.Offset:ref.End()]
	if !key.Cipher(name, 5).Open(ref, frame) {
		panic("a frame does not open")
	}
	return ref.Body(frame)
}

func FuzzCheck(f *testing.F) {
	b := NewBuilder(key, name, 5, nil)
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
	page := make([]byte, actor.PageSize)
	source := rand.NewChaCha8([32]byte{})
	for range 1000 {
		source.Read(page)
		if !LooksRandom(page) {
			t.Fatal("noise does not look random")
		}
	}
	clear(page[:actor.PageSize/2])
	if LooksRandom(page) {
		t.Error("a half-empty page looks random")
	}
}

func TestAFrameOpensOnlyWhereItWasSealed(t *testing.T) {
	secret := []byte("sk-a-users-secret-key")
	b := NewBuilder(key, name, 5, nil)
	ref := b.Add(Raw(secret))
	twin := b.Add(Raw(secret))
	root := b.AddRoot(Raw(secret))
	data := b.Finish()
	frame := data[ref.Offset:ref.End()]
	if bytes.Contains(data, secret) || bytes.Equal(frame[:8], data[twin.Offset:][:8]) {
		t.Fatal("the pack shows what it holds")
	}
	opens := func(k *Key, r Ref, frame []byte) bool { return k.Cipher(r.Pack, r.Salt).Open(r, bytes.Clone(frame)) }
	if !opens(key, ref, frame) || key.OpenManifest(root, data[root.Offset:][:root.Length]) == nil {
		t.Fatal("it does not open")
	}
	if opens(&Key{10}, ref, frame) {
		t.Error("it opens in another cluster")
	}
	for what, change := range map[string]func(*Ref){
		"owner": func(r *Ref) { r.Pack.Owner[15]++ }, "fence": func(r *Ref) { r.Pack.Fence++ }, "number": func(r *Ref) { r.Pack.N++ },
		"salt": func(r *Ref) { r.Salt++ }, "offset": func(r *Ref) { r.Offset = twin.Offset },
	} {
		other := ref
		change(&other)
		if opens(key, other, frame) {
			t.Errorf("it opens with another %s", what)
		}
	}
	for bit := range 8 * len(frame) {
		changed := bytes.Clone(frame)
		changed[bit/8] ^= 1 << (bit % 8)
		if opens(key, ref, changed) {
			t.Errorf("it opens with bit %d flipped", bit)
		}
	}
	if key.OpenManifest(ref.root(), frame) != nil {
		t.Error("a page passes for a manifest")
	}
}

func BenchmarkPage(b *testing.B) {
	page := make([]byte, actor.PageSize)
	buf := make([]byte, 2*Size)
	fill := func() (*Builder, []Ref) {
		pack := NewBuilder(key, name, 5, buf)
		refs := make([]Ref, 1000)
		for i := range refs {
			refs[i] = pack.Add(Raw(page))
		}
		return pack, refs
	}
	b.Run("seal", func(b *testing.B) {
		b.SetBytes(1000 * actor.PageSize)
		for b.Loop() {
			fill()
		}
	})
	b.Run("open", func(b *testing.B) {
		b.SetBytes(1000 * actor.PageSize)
		for b.Loop() {
			b.StopTimer()
			pack, refs := fill()
			b.StartTimer()
			cipher := key.Cipher(name, 5)
			for _, r := range refs {
				cipher.Open(r, pack.data[r.Offset:r.End()])
			}
		}
	})
	b.Run("key", func(b *testing.B) {
		for b.Loop() {
			key.Cipher(name, 5)
		}
	})
}

func TestDataWrappedInPlacePassesForAPack(t *testing.T) {
	id := actor.PackID{Owner: actor.UID{1, 2}, Fence: 3, N: 4}
	padded := make([]byte, 4+2*Margin)
	copy(padded[Margin:], "data")
	data := WrapInPlace(id, padded)
	if got, err := Check(data); got != id || err != nil || len(data) != len(padded) || string(data[Margin:][:4]) != "data" {
		t.Errorf("%q is taken for %v, %v", data, got, err)
	}
}
