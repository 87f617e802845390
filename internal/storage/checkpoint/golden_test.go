package checkpoint

import (
	"bytes"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

var writeGolden = flag.Bool("write-golden", false, "save a checkpoint in today's format. Add a file for a new version; never replace one")

// oldestVersion is the first format that a release may have stored.
const oldestVersion = 3

type golden struct {
	Root  actor.Root
	Packs map[actor.PackID][]byte
}

// Actors sleep through upgrades, so what an earlier release stored must always be readable.
func TestReadsACheckpointOfEveryVersion(t *testing.T) {
	for version := oldestVersion; version <= pack.Version; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) { testVersion(t, version) })
	}
}

func testVersion(t *testing.T, version int) {
	text := bytes.Repeat([]byte("torpor\n\n"), 2*pageSize/8)
	random := make([]byte, pageSize)
	rand.NewChaCha8([32]byte{}).Read(random)
	entry := actor.Entry{Key: [16]byte{7}, Print: 8, Origin: 9, Seq: 10, Epoch: 11, Undone: true}
	r := newRig(t, mib, 0)

	if *writeGolden && version == pack.Version {
		actor.NoteClusterFormat(actor.Format)
		im := r.open(alice, actor.Root{})
		save := func() actor.Root {
			cut := im.Cut()
			cut.SetNonce(0x89abcdef)
			saved, err := cut.Save(t.Context(), 1)
			r.must(err)
			cut.Committed()
			return saved.Root
		}
		r.must(im.Memory.WriteAt(slices.Concat([]byte("T"), text[1:]), 5*pageSize))
		save()
		r.must(im.Memory.WriteAt(text[:pageSize], 5*pageSize)) // This page becomes a patch.
		r.must(im.Disk.WriteAt(random, 5<<30))
		im.Memory.MarkUsed([]uint32{5})
		im.SetKernel([]byte("kernel"), "build")
		im.Ledger.Add(entry)
		im.Ledger.Keep(entry.Seq, []byte("answer"))
		root := save()
		var file bytes.Buffer
		r.must(gob.NewEncoder(&file).Encode(golden{root, r.st.packs}))
		r.must(os.WriteFile(goldenPath(version), file.Bytes(), 0o644))
		return
	}

	g := readGolden(r, version)
	r.st.packs = g.Packs
	im := r.open(alice, g.Root)
	if version >= patchesSince && !im.parent.index.Has(index.Patches, 5) {
		t.Error("the checkpoint has no patch")
	}
	memory := make([]byte, len(text))
	disk := make([]byte, len(random))
	r.must(im.Memory.ReadAt(memory, 5*pageSize))
	r.must(im.Disk.ReadAt(disk, 5<<30))
	kernel, build, err := im.Kernel(t.Context())
	r.must(err)
	found, _, err := im.Ledger.Lookup(t.Context(), entry.Key)
	r.must(err)
	answer, _, err := im.Ledger.Answer(t.Context(), entry.Seq)
	r.must(err)
	if !bytes.Equal(memory, text) || !bytes.Equal(disk, random) {
		t.Error("the pages differ")
	}
	if string(kernel) != "kernel" || build != "build" || found != entry || string(answer) != "answer" {
		t.Errorf("got %q of %q, and %+v with %q", kernel, build, found, answer)
	}

	// Its next checkpoint has packs of both versions.
	r.must(im.Memory.WriteAt(random, 900*pageSize))
	root := r.save(im)
	r.must(Verify(t.Context(), r.st, testKey, root))
	r.must(r.open(alice, root).Disk.ReadAt(disk, 5<<30))
	if !bytes.Equal(disk, random) {
		t.Error("a page differs after a save")
	}
}

// No release has stored formats 1 and 2, so nothing reads them. The files were written by the code of their time.
// Such a checkpoint must not pass for a damaged one, because a node may boot a damaged actor afresh, and repair replaces damaged packs.
func TestAnOlderFormatIsRefusedAndLeftAlone(t *testing.T) {
	for version := 1; version < oldestVersion; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			r := newRig(t, 1<<20, 0)
			old := readGolden(r, version)
			r.st.packs = readGolden(r, version).Packs

			_, openErr := r.Open(t.Context(), alice, old.Root)
			// The collector and the scrubber delete none of a checkpoint's packs unless Packs succeeds or finds damage.
			_, listErr := Packs(t.Context(), r.st, testKey, old.Root)
			verifyErr := Verify(t.Context(), r.st, testKey, old.Root)
			for _, err := range []error{openErr, listErr, verifyErr} {
				if !errors.Is(err, ErrVersion) || errors.Is(err, actor.ErrDamaged) {
					t.Errorf("got %v, want ErrVersion and no damage", err)
				}
			}

			for id, data := range old.Packs {
				if name, err := CheckPack(data); err != nil || name != id {
					t.Errorf("repair would take pack %v for damaged: it names itself %v: %v", id, name, err)
				}
			}
			if !maps.EqualFunc(r.st.packs, old.Packs, bytes.Equal) {
				t.Error("the store has changed")
			}
		})
	}
}

func goldenPath(version int) string { return fmt.Sprintf("testdata/version%d.gob", version) }

func readGolden(r *rig, version int) golden {
	file, err := os.ReadFile(goldenPath(version))
	r.must(err)
	var g golden
	r.must(gob.NewDecoder(bytes.NewReader(file)).Decode(&g))
	return g
}

// Repair has no other proof of such a pack.
func TestEachFrameOfAPackOfFormat3IsProved(t *testing.T) {
	for id, data := range readGolden(newRig(t, mib, 0), oldestVersion).Packs {
		if !testKey.HasOnlyTrueFrames(data) || (&Key{99}).HasOnlyTrueFrames(data) {
			t.Errorf("pack %s is not proved under its own key alone", id)
		}
		body := len(data) - 16
		for at := pack.Margin; at < body; at += 37 {
			forged := bytes.Clone(data[:body])
			forged[at] ^= 1
			sum := pack.Sum(forged)
			if testKey.HasOnlyTrueFrames(append(forged, sum[:]...)) {
				t.Errorf("pack %s is proved with byte %d changed", id, at)
			}
		}
	}
}
