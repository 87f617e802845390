package replica_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// docs/store.md says that a read asks the next server after about 20 ms if the first is alive, with a stuck disk.
// A guest has one page fault at a time, so these reads come one after another.
func TestReadsKeepGoingRoundAStuckDisk(t *testing.T) {
	if knownbug.Open(t, "STO-7") {
		return
	}
	t.Parallel()
	c := NewCluster(t, 3)
	disk := NewDisk(t)
	stuck := c.Add(filepath.Join(disk.Dir, "store"))
	stuck.Start()
	st := c.Store("")

	id := NewID()
	for c.Order(st, id.Owner)[0] != stuck {
		id = NewID()
	}
	Must(t, st.Put(t.Context(), id, Pack(id, 4096)))

	// One write that waits for the disk keeps every reader of its volume waiting too.
	disk.Stall()
	neighbour := NewID()
	for seaweed.PlaceOf(neighbour).Volume != seaweed.PlaceOf(id).Volume {
		neighbour = NewID()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if stuck.Put(ctx, neighbour, Pack(neighbour, 4096)) == nil {
		t.Fatal("the disk is not stuck")
	}

	slow := 0
	for i := range 100 {
		began := time.Now()
		_, err := st.Read(t.Context(), id, 0, 4096, Check(id))
		Must(t, err)
		took := time.Since(began)
		t.Logf("read %d took %v", i, took.Round(time.Millisecond))
		if took > 2*time.Second {
			slow++
		}
		if slow == 12 {
			t.Fatalf("each read now waits for the stuck server, and read %d took %v, although two good copies answer at once", i, took)
		}
	}
}
