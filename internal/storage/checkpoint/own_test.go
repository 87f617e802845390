package checkpoint

import (
	"math"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// smallActor returns the checkpoint of an actor that has written 12 MiB in the middle of each space of a larger template.
func smallActor(r *rig) actor.Root {
	rng := newRand(1)
	template := r.open(bob, actor.Root{})
	r.must(template.Disk.WriteAt(prose(rng, 4096), 0))
	r.must(template.Memory.WriteAt(prose(rng, 4096), 0))
	saved, err := template.Cut().Save(r.Context(), actor.TemplateFence)
	r.must(err)
	im := r.open(alice, saved.Root)
	r.must(im.Disk.WriteAt(prose(rng, 3072), 100*pageSize))
	r.must(im.Memory.WriteAt(prose(rng, 3072), 100*pageSize))
	return r.save(im)
}

func TestOwnListsNoneOfTheTemplatesPages(t *testing.T) {
	t.Parallel()
	r := newRig(t, 64*mib, 0)
	own, err := r.open(alice, smallActor(r)).Disk.Own(t.Context())
	if err != nil || !slices.Equal(own, pageRange(100, 3072)) {
		t.Errorf("it has %d pages of its own (error: %v)", len(own), err)
	}
}

func TestOnePeriodOfManyMissesHasTheNextThreeSweptFromTheStart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 64*mib, 0)
	root := smallActor(r)
	var eager []bool
	for period, misses := range []uint32{0, 0, 2, 60, 0, 0, 0, 0} {
		im := r.open(alice, root)
		after := im.Disk.OwnSweepAfter()
		if after > minOwnMisses || (after == 0) != (im.Memory.OwnSweepAfter() == 0) {
			t.Errorf("period %d sweeps its disk after %d misses, and its memory after %d", period, after, im.Memory.OwnSweepAfter())
		}
		eager = append(eager, after == 0)
		used := pageRange(0, 50)
		for i := range misses {
			used = append(used, 100+20*i+2*uint32(period))
		}
		im.Disk.MarkUsed(used)
		im.Memory.MarkUsed(used)
		root = r.save(im)
	}
	if want := []bool{false, false, false, false, true, true, true, false}; !slices.Equal(eager, want) {
		t.Errorf("the periods that are swept from the start are %v, and should be %v", eager, want)
	}
}

func TestOwnPagesAreSweptOnlyFromNearbyAndAsFarAsTheNodeHasRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 0)
	root := smallActor(r)
	for _, c := range []struct {
		near         bool
		room         int64
		memory, disk bool
	}{{true, 24 * mib, true, true}, {true, 12 * mib, true, false}, {true, 11 * mib, false, false}, {false, 24 * mib, false, false}} {
		r.cfg.Local = func(actor.PackID) bool { return c.near }
		r.cfg.LinkHasRoom = func() bool { return true }
		r.cfg.MayLoadWhole = func(bytes int64) bool { return bytes <= c.room }
		r.restart()
		im := r.open(alice, root)
		<-im.prefetched // The count is exact once the leaves have been read.
		memory, disk := im.Memory.OwnSweepAfter(), im.Disk.OwnSweepAfter()
		if (memory < math.MaxInt) != c.memory || (disk < math.MaxInt) != c.disk {
			t.Errorf("with %+v, memory is swept after %d misses, and the disk after %d", c, memory, disk)
		}
	}
}

func TestASmallSpacesSweptPagesAreForAFillAndNotForAWake(t *testing.T) {
	t.Parallel()
	r := newRig(t, 64*mib, 0)
	im := r.open(alice, smallActor(r))
	im.Disk.MarkUsed(pageRange(0, 50))
	im.Disk.SweptMarker()(pageRange(100, 1000))
	im = r.open(alice, r.save(im))
	if predicted, recalled := len(im.Disk.working()), len(slices.Concat(im.Disk.Recent()...)); predicted != 50 || recalled != 1050 {
		t.Errorf("%d pages are predicted, and %d recalled", predicted, recalled)
	}
}

func TestALargeSpaceHasNoSweepOfItsOwnPages(t *testing.T) {
	t.Parallel()
	r := newRig(t, 256*mib, 0)
	im := r.open(alice, actor.Root{})
	r.must(im.Disk.WriteAt(slices.Repeat([]byte{1}, (smallSpace+1)*pageSize), 0))
	r.save(im)
	if after := im.Disk.OwnSweepAfter(); after != math.MaxInt {
		t.Errorf("a sweep begins after %d misses", after)
	}
}
