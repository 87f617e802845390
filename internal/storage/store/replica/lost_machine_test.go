package replica_test

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// docs/store.md tells a large machine to run several servers with one --machine. That machine has only one copy of
// anything. A node lists the objects before it starts, to find the data key and the catalog.
func TestObjectsCanBeListedWithoutOneMachineOfThreeServers(t *testing.T) {
	if knownbug.Open(t, "STO-3") {
		return
	}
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
