package checkpoint

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// The disk cache is only a copy. Once the store has synced a save's packs, a cache whose disk is stuck must not hold it up.
func TestASaveEndsWhileTheCachesDiskIsStuck(t *testing.T) {
	if knownbug.Open(t, "STO-5") {
		return
	}
	r := newRig(t, 64*mib, 64*mib)
	disk := storetest.NewDisk(t)
	r.cfg.Dir = disk.Dir
	r.restart()
	im := r.open(alice, actor.Root{})
	r.write(im.Memory, 0, noise(newRand(1), 10))

	disk.Stall()
	saved := make(chan error, 1)
	go func() {
		_, err := im.Cut().Save(t.Context(), r.fence)
		saved <- err
	}()
	select {
	case err := <-saved:
		r.must(err)
	case <-time.After(70 * time.Second):
		packs, _ := r.st.held(alice)
		t.Fatalf("the store has had the save's %d pack for 70 s, and the save has not ended", packs)
	}
}
