package replica_test

import (
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// docs/store.md tells a large machine to run several servers with one --machine. That machine has only one copy of
// anything. A node lists the objects before it starts, to find the data key and the catalog.
func TestObjectsCanBeListedWithoutOneMachineOfThreeServers(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 6)
	large := c.Servers[:3]
	for _, s := range large {
		s.Machine = "large"
	}
	st := c.Store("")
	key := store.Object{Kind: store.KindKey, Number: 1}
	Must(t, store.PutObject(t.Context(), st, key, []byte("the wrapped key")))

	for _, s := range large {
		s.Kill()
	}
	_, err := store.ReadObject(t.Context(), st, key, nil)
	Must(t, err)
	objects, err := st.Objects(t.Context())
	if err != nil || len(objects) != 1 {
		t.Fatalf("with one machine of four down, the listing has %v: %v", objects, err)
	}
}

// A listing can do without a machine only because no object is on that machine alone.
func TestNoObjectIsPutOnOneMachineAlone(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 5)
	for _, s := range c.Servers[:3] {
		s.Machine = "large"
	}
	c.Servers[3].Kill()
	c.Servers[4].Kill()
	segment := store.Object{Kind: store.KindSegment, Number: 1}
	for _, q := range []store.Quorum{{}, {SettleForTwo: true}} {
		if err := store.PutObject(t.Context(), c.Store("").Under(q), segment, nil); !errors.Is(err, replica.ErrTooFew) {
			t.Errorf("with one machine of three up, a put gave %v", err)
		}
	}
	c.Servers[3].Start()
	Must(t, store.PutObject(t.Context(), c.Store(""), segment, nil))
}

func TestNoPackIsPutOnOneMachineAlone(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 4)
	for _, s := range c.Servers[:3] {
		s.Machine = "large"
	}
	small := c.Servers[3]
	small.Kill()
	id := NewID()
	for _, zone := range []string{"", "the only zone"} {
		for _, s := range c.Servers {
			s.Zone = zone
		}
		if err := c.Store("").Put(t.Context(), id, Pack(id, 1000)); !errors.Is(err, replica.ErrTooFew) {
			t.Errorf("with one machine up, and the zone %q, a put gave %v", zone, err)
		}
	}
	small.Start()
	Must(t, c.Store("").Put(t.Context(), id, Pack(id, 1000)))
	if !small.Has(id) {
		t.Error("the other machine has no copy")
	}
}

// Repair trims no spare copy if those that it keeps are narrower.
func TestCopiesOnOneMachineAreNarrowerThanThoseOnTwo(t *testing.T) {
	order := replica.Unconnected([]actor.StoreServer{{Machine: "large"}, {Machine: "large"}, {Machine: "large"}, {Machine: "small"}})
	if !order[:3].IsNarrowerThan(order) || order[1:].IsNarrowerThan(order) {
		t.Error("only the copies on one machine are narrower than those on two")
	}
}
