package repair

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

const testVolume = 7

func idInTestVolume() actor.PackID {
	for {
		if id := storetest.NewID(); seaweed.PlaceOf(id).Volume == testVolume {
			return id
		}
	}
}

// wholeView returns a view in which every server is up.
func wholeView(t *testing.T, st *replica.Store) (v *view) {
	storetest.Eventually(t, func() error {
		v = survey(t.Context(), st.Servers())
		for name, s := range v.states {
			if _, known := s.packs(); !known {
				return fmt.Errorf("%s is not up", name)
			}
		}
		return nil
	})
	return v
}

func TestAReviewReadsOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	st := c.Store("")
	r := &repairer{store: st, repairing: newPace(1 << 30), Config: Config{
		Check: storetest.CheckPack, Stats: new(Stats), Log: storetest.Log(t), Link: new(iopriority.Link),
		Dead: func(context.Context, actor.PackID) (bool, error) { return false, nil }}}
	r.view.Store(wholeView(t, st))
	rowsAfter := func(puts int) int64 {
		for range puts {
			id := idInTestVolume()
			for _, s := range c.Servers {
				storetest.Must(t, s.Put(t.Context(), id, storetest.Pack(id, 100)))
			}
		}
		r.review(t.Context(), r.view.Load(), testVolume, &allowance{applies: r.Link.InUse})
		return r.Stats.ReviewedRows.Swap(0)
	}
	rowsAfter(20)
	// A listing that fails on a busy machine is read whole the next time.
	storetest.Eventually(t, func() error {
		if rows := rowsAfter(1); rows != replica.Copies {
			return fmt.Errorf("the review read %d rows for one new pack", rows)
		}
		return nil
	})
}

func TestAMirrorAgreesWithAWholeListing(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c := storetest.NewCluster(t, 5)
	st := c.Store("")
	random := rand.New(rand.NewPCG(1, 1))
	ids := []actor.PackID{idInTestVolume(), idInTestVolume(), idInTestVolume(), idInTestVolume()}
	var ms mirrors
	for step := range 150 {
		id, s := ids[random.IntN(len(ids))], c.Servers[random.IntN(len(c.Servers))]
		down := ""
		switch random.IntN(8) {
		case 0:
			s.Retiring = !s.Retiring && step%3 == 0
			st.SetServers(c.List())
		case 1:
			down = s.Name
		case 2:
			storetest.Must(t, s.Put(ctx, id, storetest.Pack(id, 100)))
		case 3, 4:
			for _, s := range c.Order(st, id.Owner)[:replica.Copies] {
				storetest.Must(t, s.Put(ctx, id, storetest.Pack(id, 100)))
			}
		default:
			_, err := s.Delete(ctx, id)
			storetest.Must(t, err)
		}
		v := wholeView(t, st).without(func(s *replica.Server) bool { return s.Name == down })
		want, complete := v.list(ctx, testVolume)
		maps.DeleteFunc(want, func(key seaweed.Key, holders replica.Servers) bool {
			return v.settled(testVolume, key, holders) || v.spread(testVolume, key, holders)
		})
		m := ms.lock(testVolume, v.servers)
		_, failed := m.refresh(ctx, v, step%2 == 0)
		got := m.misplaced(v)
		m.Unlock()
		sameServers := func(a, b replica.Servers) bool {
			return len(a) == len(b) && !slices.ContainsFunc(a, func(s *replica.Server) bool { return !holds(b, s) })
		}
		if complete && len(failed) == 0 && !maps.EqualFunc(got, want, sameServers) {
			t.Fatalf("after step %d the mirror has %v out of place, and a listing %v", step, got, want)
		}
	}
}

func TestAShortfallEndsThoughOtherPacksAreAlwaysShort(t *testing.T) {
	var s shortfall
	for i, step := range []struct {
		short   actor.ShortVolume
		unheard []string
		left    int
	}{
		{short: actor.ShortVolume{Volume: 1, Packs: 999}, left: 999},
		{short: actor.ShortVolume{Volume: 1, Packs: 2, Keys: []uint64{1, 2}}, left: 2},
		{short: actor.ShortVolume{Volume: 1, Packs: 999}, left: 999},
		{short: actor.ShortVolume{Volume: 1, Packs: 2, Keys: []uint64{2, 3}}, left: 1},
		{short: actor.ShortVolume{Volume: 2, Packs: 1, Keys: []uint64{2}}, left: 0},
		{short: actor.ShortVolume{Volume: 2, Packs: 1, Keys: []uint64{2}}, unheard: []string{"a"}, left: 1},
	} {
		if left := s.narrow(actor.Shortage{Short: []actor.ShortVolume{step.short}, Unheard: step.unheard}); left != step.left {
			t.Errorf("answer %d leaves %d packs, and not %d", i, left, step.left)
		}
	}
}
