package replica_test

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// sunkenLink returns a link that has learnt to take reads in its smallest parts.
func sunkenLink(t *testing.T) *iopriority.Link {
	link := new(iopriority.Link)
	for range 100 {
		Must(t, link.Do(t.Context(), 1, func() error { return nil }))
	}
	var reads sync.WaitGroup
	for range 20 {
		reads.Go(func() {
			_ = link.Do(iopriority.With(t.Context(), iopriority.Prefetch), 1, func() error { time.Sleep(300 * time.Millisecond); return nil })
		})
	}
	reads.Wait()
	return link
}

func TestAReadInPartsIsCheckedAsAWhole(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 3)
	st := c.Store("")
	id := NewID()
	pack := Pack(id, 1<<20)
	Must(t, st.Put(t.Context(), id, pack))
	ranges := []store.Range{{Off: 10, N: 100_000}, {Off: 200_000, N: 1}, {Off: 300_000, N: 500_000}}
	want := slices.Concat(pack[10:100_010], pack[200_000:200_001], pack[300_000:800_000])
	gather := func() (checks int, err error) {
		st.Link = sunkenLink(t)
		got, err := st.Gather(iopriority.With(t.Context(), iopriority.Prefetch), id, ranges, func(data []byte) error {
			checks++
			if !bytes.Equal(data, want) {
				return actor.ErrDamaged
			}
			return nil
		})
		if err == nil && !bytes.Equal(got, want) {
			t.Error("wrong bytes")
		}
		return checks, err
	}
	if checks, err := gather(); checks != 1 || err != nil {
		t.Errorf("%d checks: %v", checks, err)
	}
	for i, s := range c.Order(st, id.Owner) {
		Rot(t, s.File(seaweed.PlaceOf(id).Volume, ".dat"), id, AtData)
		if _, err := gather(); i < 2 && err != nil || i == 2 && !errors.Is(err, actor.ErrDamaged) {
			t.Errorf("with %d bad copies: %v", i+1, err)
		}
	}
}
