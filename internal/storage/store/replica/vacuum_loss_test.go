package replica_test

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
)

func newIDOfVolume(volume int) actor.PackID {
	for {
		if id := NewID(); seaweed.PlaceOf(id).Volume == volume {
			return id
		}
	}
}

// A vacuum ends by copying the packs that were put while it ran. Here each disk has room for the vacuum, and for one
// such pack, but not for that pack's second copy. The vacuum may fail, but the pack was acknowledged and must stay.
func TestAPackThatIsPutDuringAVacuumSurvivesAFullDisk(t *testing.T) {
	// On a busy machine a vacuum can get too far before its server is stopped. Each attempt has its own servers.
	arranged := false
	for attempt := 0; attempt < 20 && !arranged && !t.Failed(); attempt++ {
		t.Run("attempt", func(t *testing.T) { arranged = putDuringVacuums(t) })
	}
	if !arranged && !t.Failed() {
		t.Fatal("no put was acknowledged during the vacuums")
	}
}

// putDuringVacuums reports whether its put fell into the vacuums, and was acknowledged.
func putDuringVacuums(t *testing.T) bool {
	const (
		volume = 1
		mib    = 1 << 20
		live   = 96 * mib
	)
	c := NewCluster(t, 0)
	for range 3 {
		c.Add(filepath.Join(SmallDisk(t, 256*mib), "store")).Start()
	}
	st := c.Store("")
	for range live / (4 * mib) {
		id := newIDOfVolume(volume)
		Must(t, st.Put(t.Context(), id, Pack(id, 4*mib)))
	}
	garbage := newIDOfVolume(volume)
	Must(t, st.Put(t.Context(), garbage, Pack(garbage, 1000)))
	_, err := st.Delete(t.Context(), garbage)
	Must(t, err)

	// Another program takes the rest. A server starts a vacuum only with room for seventeen sixteenths of what is live.
	for _, s := range c.Servers {
		disk, err := diskroom.Of(s.Config.Dir)
		Must(t, err)
		Must(t, os.WriteFile(filepath.Join(s.Config.Dir, "filler"), make([]byte, disk.Free-live-live/16-mib/2), 0o600))
	}
	id := newIDOfVolume(volume)
	data := Pack(id, 4*mib)

	// Each server is stopped as its vacuum begins, so that one put falls into all three.
	var vacuums sync.WaitGroup
	for _, s := range c.Servers {
		copying := func() bool {
			_, err := os.Stat(s.File(volume, ".cpd"))
			return err == nil
		}
		var ended atomic.Bool
		vacuums.Go(func() {
			defer ended.Store(true)
			// The server's master ignores the call until it has heard of the volume.
			for range 300 {
				if s.Vacuum(t.Context(), volume, 0) != nil {
					return
				}
				if status, err := s.Status(t.Context()); err != nil || status.Volumes[volume-1].Deletes == 0 {
					return
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
		for !copying() {
			if ended.Load() {
				t.Log("the vacuum was missed")
				return false
			}
		}
		s.Freeze()
	}
	put := make(chan error)
	go func() { put <- st.Put(t.Context(), id, data) }()
	time.Sleep(50 * time.Millisecond)
	for _, s := range c.Servers {
		s.Thaw()
	}
	err = <-put
	vacuums.Wait()
	if err != nil {
		t.Logf("the put was refused, which is harmless: %v", err)
		return false
	}

	for _, s := range c.Servers {
		Must(t, os.Remove(filepath.Join(s.Config.Dir, "filler")))
		s.Kill()
		s.Start()
	}
	if copies, _ := st.Copies(t.Context(), id, Check(id)); copies < 3 {
		_, err := st.Read(t.Context(), id, 0, -1, Check(id))
		t.Fatalf("an acknowledged pack has %d good copies, and a read of it gives: %v", copies, err)
	}
	return true
}
