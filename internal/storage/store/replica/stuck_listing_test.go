package replica_test

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// A node gives a check against the catalog 20 s, and can neither start nor write the catalog without one. So a listing
// must not wait out the minute that a call to a stuck server takes to fail.
func TestAListingGoesRoundAStuckDisk(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 2)
	disk := NewDisk(t)
	stuck := c.Add(filepath.Join(disk.Dir, "store"))
	stuck.Start()
	st := c.Store("")
	want := store.Object{Kind: store.KindSegment, Number: 1}
	Must(t, store.PutObject(t.Context(), st, want, nil))

	// One write that waits for the disk keeps the volume from being listed.
	disk.Stall()
	next := store.Object{Kind: store.KindSegment, Number: 2}.ID()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if stuck.Put(ctx, next, Pack(next, 4096)) == nil {
		t.Fatal("the disk is not stuck")
	}

	ctx, cancel = context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	objects, err := st.Objects(ctx)
	if err != nil || !slices.Contains(objects, want) {
		t.Fatalf("the listing gave %v, %v", objects, err)
	}

	// A rebuild must hear from every server, however long that takes.
	ctx, cancel = context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	if _, err := st.Under(store.Quorum{HearAll: true}).Objects(ctx); err == nil || strings.Contains(err.Error(), "may be stuck") {
		t.Fatalf("a listing that must hear all did not wait for the stuck server: %v", err)
	}
}

// A listing does without two servers that are down, so it must do without two that are stuck.
func TestAListingGoesRoundTwoStuckDisks(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 1)
	disk := NewDisk(t)
	for _, name := range []string{"one", "two"} {
		c.Add(filepath.Join(disk.Dir, name)).Start()
	}
	st := c.Store("")
	want := store.Object{Kind: store.KindSegment, Number: 1}
	Must(t, store.PutObject(t.Context(), st, want, nil))

	disk.Stall()
	next := store.Object{Kind: store.KindSegment, Number: 2}.ID()
	for _, stuck := range c.Servers[1:] {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if stuck.Put(ctx, next, Pack(next, 4096)) == nil {
			t.Fatal("the disk is not stuck")
		}
	}

	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	objects, err := st.Objects(ctx)
	if err != nil || !slices.Contains(objects, want) {
		t.Fatalf("the listing gave %v, %v", objects, err)
	}
}
