package replica_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// A call to a stuck server takes a minute to fail, and the sound servers fill with garbage meanwhile.
func TestDeletionsGoRoundAStuckDisk(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 2)
	disk := NewDisk(t)
	c.Add(filepath.Join(disk.Dir, "store")).Start()
	st := c.Store("")
	var packs []actor.PackID
	for range 40 { // To wait even 2 s for each would take too long.
		id := NewID()
		Eventually(t, func() error { return st.Put(t.Context(), id, Pack(id, 4096)) })
		packs = append(packs, id)
	}

	disk.Stall()
	ctx, cancel := context.WithTimeout(t.Context(), 55*time.Second)
	defer cancel()
	for _, id := range packs {
		if found, err := st.Delete(ctx, id); !found || err != nil {
			t.Fatalf("a deletion gave %v, %v", found, err)
		}
	}
}
