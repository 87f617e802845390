package checkpoint

import (
	"context"
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

// A farActor has memory that is only in a store on another machine.
type farActor struct {
	*rig
	root   actor.Root
	memory []byte
}

func newFarActor(t *testing.T, memory []byte, linkHasRoom bool) farActor {
	r := newRig(t, 64*mib, 0)
	r.cfg.LinkHasRoom = func() bool { return linkHasRoom }
	r.restart()
	im := r.open(alice, actor.Root{})
	r.write(im.Memory, 0, memory)
	return farActor{r, r.sleep(im), memory}
}

// wake opens the actor, and waits until it has read what every wake does.
func (a farActor) wake() *Image {
	im := a.open(alice, a.root)
	<-im.prefetched
	return im
}

func (a farActor) fault(im *Image, page int) {
	a.Helper()
	a.expect(im.Memory, uint32(page), a.memory[page*pageSize:][:pageSize])
}

// faultEverywhere reads one page in every 16, one at a time and in a random order, and returns what that cost.
func (a farActor) faultEverywhere() Stats {
	im := a.wake()
	defer im.Close()
	return a.cost(func() {
		for _, frame := range newRand(2).Perm(len(a.memory) / pack.FrameSize) {
			a.fault(im, frame*pack.FramePages)
		}
	})
}

// frameOf returns where a page of memory is stored.
func (a farActor) frameOf(im *Image, page uint32) pack.Ref {
	loc, _ := im.parent.index.Get(index.Memory, page)
	ref, err := im.parent.index.Ref(loc.Place)
	a.must(err)
	return ref
}

// farPages take five regions, which all fit among the recent ones. So these tests pass however slowly the disk cache is written.
const farPages = 1024

func TestFaultsShareTheRegionsOfAFarPack(t *testing.T) {
	memory := prose(newRand(1), farPages)
	exact := newFarActor(t, memory, false).faultEverywhere()
	if exact.StoreReads != farPages/pack.FramePages {
		t.Errorf("on a link with no room, %d frames took %d requests", farPages/pack.FramePages, exact.StoreReads)
	}
	a := newFarActor(t, memory, true)
	wide := a.faultEverywhere()
	if wide.StoreReads > exact.StoreReads/4 || wide.Fetched > exact.Fetched*5/4 {
		t.Errorf("want far fewer requests for about the same bytes: %+v with regions, and %+v without", wide, exact)
	}

	a.reader.WaitForCacheWrites()
	a.Drop(alice, false)
	if again := a.faultEverywhere(); again.Fetched > 0 {
		t.Errorf("the disk cache missed: %+v", again)
	}
	a.Drop(alice, true)
	if again := a.faultEverywhere(); again.Fetched < exact.Fetched {
		t.Errorf("after Drop the faults fetched %d bytes, and their frames take %d", again.Fetched, exact.Fetched)
	}
}

func TestOnlyAFaultOnACompressedFrameOfAFarPackReadsARegion(t *testing.T) {
	text := prose(newRand(1), farPages)
	local := newFarActor(t, text, true)
	local.reader.Local = func(actor.PackID) bool { return true }
	for name, c := range map[string]struct {
		actor farActor
		class iopriority.Class
	}{
		"a prefetch":   {newFarActor(t, text, true), iopriority.Prefetch},
		"a raw page":   {newFarActor(t, noise(newRand(1), farPages), true), iopriority.Fault},
		"a local pack": {local, iopriority.Fault},
	} {
		im := c.actor.wake()
		cost := c.actor.cost(func() {
			c.actor.must(im.Memory.Load(iopriority.With(t.Context(), c.class), []uint32{0}, func(uint32, []byte) error { return nil }))
		})
		if want := c.actor.frameOf(im, 0).Length; cost.Fetched != int64(want) {
			t.Errorf("%s: fetched %d bytes for a frame of %d", name, cost.Fetched, want)
		}
	}
}

func TestDamageInARegionHarmsOnlyItsOwnFrame(t *testing.T) {
	const damaged = pack.FramePages
	a := newFarActor(t, prose(newRand(1), farPages), true)
	im := a.wake()
	frame := a.frameOf(im, damaged)
	stored := a.st.packs[frame.Pack]
	stored[frame.Offset+5] ^= 1

	a.fault(im, 0) // This brings the damaged frame into RAM and the disk cache.
	a.reader.WaitForCacheWrites()
	if err := im.Memory.ReadAt(make([]byte, pageSize), damaged*pageSize); !errors.Is(err, actor.ErrDamaged) {
		t.Errorf("reading the damaged frame: %v", err)
	}
	a.fault(im, 2*pack.FramePages)

	stored[frame.Offset+5] ^= 1 // Repair has mended the copy.
	a.fault(im, damaged)
}

func TestAFaultIsServedWhenItsRegionCannotBeRead(t *testing.T) {
	a := newFarActor(t, prose(newRand(1), farPages), true)
	im := a.wake()
	failed := false
	a.st.setHook(func(context.Context, string, actor.PackID) error {
		if failed {
			return nil
		}
		failed = true
		return actor.ErrDamaged
	})
	a.fault(im, 0)
}
