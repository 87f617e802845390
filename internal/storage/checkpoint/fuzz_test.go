package checkpoint

import (
	"bytes"
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

// FuzzManifest puts a sound checksum on any manifest, over real packs, and uses the result.
// It covers the decoders of the index, the working sets and the list of answers.
func FuzzManifest(f *testing.F) {
	seed, rng := newRig(f, mib, 0), newRand(1)
	im := seed.open(alice, actor.Root{})
	base := prose(rng, 3)
	for i := range uint32(3) {
		seed.write(im.Memory, 500*i, prose(rng, 20))
		seed.write(im.Memory, 2000, nudged(rng, base))
		seed.write(im.Disk, 3*i, noise(rng, 2))
		im.Memory.MarkUsed([]uint32{i, 500})
		im.SetKernel([]byte("kernel"), "build")
		im.Ledger.Add(actor.Entry{Key: keyOf(int(i))})
		im.Ledger.Keep(1, []byte("200 OK"))
		seed.save(im)
		f.Add(im.parent.encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := decodeManifest(data)
		if err != nil {
			if !isPermanent(err) {
				t.Fatal(err)
			}
			return
		}
		if again, err := decodeManifest(m.encode()); err != nil || !bytes.Equal(again.encode(), m.encode()) {
			t.Fatalf("it does not survive encoding: %v", err)
		}
		for _, h := range m.used {
			h.Predict()
		}
		b := pack.NewBuilder(testKey, actor.PackID{Owner: alice, Fence: 99}, 0, nil)
		root := b.AddRoot(pack.Raw(data))
		seed.st.packs[root.Pack] = b.Finish()
		if err := Verify(t.Context(), seed.st, testKey, root); err != nil && !errors.Is(err, actor.ErrDamaged) {
			t.Fatal(err)
		}
	})
}

func TestANewerFormatIsNotDamage(t *testing.T) {
	if _, err := decodeManifest([]byte{pack.Version + 1}); !errors.Is(err, ErrVersion) || errors.Is(err, actor.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}
