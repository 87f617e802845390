package replica_test

import (
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// The catalog's writer tries again and again, each time under a new name.
func TestThePutOfAnObjectThatIsBoundToFailLeavesNoCopy(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 4)
	st := c.Store("")
	c.Servers[0].Kill()
	c.Servers[1].Kill()
	put := func(number uint64) error {
		return store.PutObject(t.Context(), st, store.Object{Kind: store.KindSegment, Number: number}, nil)
	}
	for number := range uint64(5) { // Only the first finds out that the servers are down.
		if err := put(number); !errors.Is(err, replica.ErrTooFew) {
			t.Fatalf("with two servers of four, a put gave %v", err)
		}
	}
	c.Servers[0].Start()
	Must(t, put(5))
	objects, err := st.Objects(t.Context())
	Must(t, err)
	for _, o := range objects {
		if o.Number != 0 && o.Number != 5 {
			t.Errorf("a put that failed has left %v", o)
		}
	}
}
