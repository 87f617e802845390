package checkpoint

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// Two disks have been replaced, and the last copy of a pack has a flipped bit in a page that the actor has since
// rewritten. The actor is whole, because a node checks each frame by itself. Routine upkeep must not destroy it.
func TestAVacuumKeepsTheLastCopyOfAPackWhoseLivePagesAreSound(t *testing.T) {
	if knownbug.Open(t, "STO-11") {
		return
	}
	t.Parallel()
	servers := storetest.NewCluster(t, 3)
	r := newRig(t, 0, 0)
	r.cfg.Store = servers.Store("")
	r.restart()
	rng := newRand(1)
	want := noise(rng, 900)
	im := r.open(alice, actor.Root{})
	r.write(im.Memory, 0, want)
	first := r.save(im).Pack
	copy(want, noise(rng, 1))
	r.write(im.Memory, 0, want[:pageSize])
	root := r.sleep(im)

	volume := seaweed.PlaceOf(first).Volume
	last := servers.Servers[0]
	f, err := os.OpenFile(last.File(volume, ".dat"), os.O_WRONLY, 0)
	r.must(err)
	_, err = f.WriteAt([]byte("rot"), 1000) // The pack is the volume's first, and page 0 was its first frame.
	r.must(errors.Join(err, f.Close()))
	for _, s := range servers.Servers[1:] {
		r.must(s.Erase(t.Context(), volume, seaweed.PlaceOf(first).Key))
	}
	r.must(Verify(t.Context(), r.cfg.Store, testKey, root))

	// Some other actor's pack in that volume is collected, so repair has the volume vacuumed.
	garbage := storetest.NewID()
	for seaweed.PlaceOf(garbage).Volume != volume {
		garbage = storetest.NewID()
	}
	r.must(last.Put(t.Context(), garbage, storetest.Pack(garbage, mib)))
	_, err = last.Delete(t.Context(), garbage)
	r.must(err)
	storetest.Eventually(t, func() error {
		r.must(last.Vacuum(t.Context(), volume, 0))
		status, err := last.Status(t.Context())
		if err != nil || status.Volumes[volume-1].Vacuums == 0 {
			return fmt.Errorf("there has been no vacuum: %v", err)
		}
		return nil
	})
	if err := Verify(t.Context(), r.cfg.Store, testKey, root); err != nil {
		t.Fatalf("every page could be read before the vacuum, and after it: %v", err)
	}
}
