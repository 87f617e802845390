package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func putSegment(t *testing.T, st *replica.Store, number uint64) store.Object {
	t.Helper()
	o := store.Object{Kind: store.KindSegment, Number: number}
	Must(t, store.PutObject(t.Context(), st, o, []byte("changes")))
	return o
}

// mustFind requires that each way of finding an object does so.
func mustFind(t *testing.T, st *replica.Store, objects ...store.Object) {
	t.Helper()
	for _, o := range objects {
		has, lookErr := st.HasObject(t.Context(), o)
		listed, listErr := st.Objects(t.Context())
		_, readErr := store.ReadObject(t.Context(), st, o, nil)
		if err := errors.Join(lookErr, listErr, readErr); err != nil || !has || !slices.Contains(listed, o) {
			t.Fatalf("%s: HasObject says %v, the listing is %v, and the errors are %v", o, has, listed, err)
		}
	}
}

func TestThreeOfTheNamedServersAreAllThatObjectsNeed(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 8)
	st := c.Store("")
	early := putSegment(t, st, 1)
	Must(t, st.MoveCatalog(t.Context(), Names(c.Servers[3:])))
	KillAll(c.Servers[:4])
	c.Servers[4].Freeze()
	mustFind(t, c.Store(""), early, putSegment(t, st, 2))

	c.Servers[4].Thaw()
	c.Servers[3].Start()
	Must(t, store.DeleteObject(t.Context(), c.Store(""), early))
	if _, err := store.ReadObject(t.Context(), st, early, nil); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("with only other servers down, the read of a deleted object gave %v", err)
	}

	KillAll(c.Servers[3:6])
	if _, err := c.Store("").Objects(t.Context()); !errors.Is(err, replica.ErrTooFew) {
		t.Errorf("with three of the set down, a listing gave %v", err)
	}
	if err := store.PutObject(t.Context(), st, early, nil); !errors.Is(err, replica.ErrTooFew) {
		t.Errorf("with three of the set down, a put gave %v", err)
	}
}

func TestAProcessThatMissedAMoveFollowsIt(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 8)
	mover := c.Store("")
	putter, looker := c.Store(""), c.Store("")
	Must(t, mover.MoveCatalog(t.Context(), Names(c.Servers[:3])))
	before := putSegment(t, putter, 1)
	mustFind(t, looker, before)

	Must(t, mover.MoveCatalog(t.Context(), Names(c.Servers[3:])))
	mustFind(t, looker, putSegment(t, mover, 2))
	late := putSegment(t, putter, 3)

	oldList := c.Store("")
	oldList.SetServers(c.List()[:4])
	if objects, err := oldList.Objects(t.Context()); err == nil {
		t.Errorf("a list of servers from before the move gave the objects %v", objects)
	}
	KillAll(c.Servers[:3])
	mustFind(t, mover, before, late)
}

func TestNoPutIsLostAmongMovesThatRace(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 7)
	var moving sync.WaitGroup
	for _, sets := range [][2][]*Server{{c.Servers[:3], c.Servers[3:6]}, {c.Servers[4:], c.Servers[1:4]}} {
		st := c.Store("")
		moving.Go(func() {
			for i := range 6 {
				_ = st.MoveCatalog(t.Context(), Names(sets[i%2])) // It may give way to the other.
			}
		})
	}
	st := c.Store("")
	var all []store.Object
	for number := range uint64(30) {
		all = append(all, putSegment(t, st, number))
	}
	moving.Wait()
	Must(t, st.MoveCatalog(t.Context(), Names(c.Servers[2:5])))
	KillAll(slices.Concat(c.Servers[:2], c.Servers[5:]))
	mustFind(t, c.Store(""), all...)
}

func TestAMoverReplacesEveryServerOfTheSetAsTheyDie(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 9)
	st := c.Store("")
	first := putSegment(t, st, 1)
	mover := replica.Mover{Store: st, ReplaceAfter: time.Millisecond}
	var dead []string
	tend := func() error {
		_, err := mover.Tend(t.Context())
		alive := slices.DeleteFunc(st.CatalogServers(), func(name string) bool { return slices.Contains(dead, name) })
		if len(alive) != min(5, len(c.Servers)-len(dead)) {
			return fmt.Errorf("the set is %v, and %v are dead (%v)", st.CatalogServers(), dead, err)
		}
		return err
	}
	Eventually(t, tend)
	original, _ := c.Split(st.CatalogServers())
	for pair := range slices.Chunk(original, 2) {
		KillAll(pair)
		dead = append(dead, Names(pair)...)
		Eventually(t, tend)
	}
	mustFind(t, c.Store(""), first, putSegment(t, st, 2))
}

func TestAPackIsNeverPutInOneZoneAlone(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 6)
	c.DealZones(2)
	st := c.Store("")
	KillAll([]*Server{c.Servers[1], c.Servers[3]})
	for range 12 {
		id := NewID()
		data := Pack(id, 4096)
		Must(t, st.Put(t.Context(), id, data))
		if !c.Servers[5].Has(id) {
			t.Fatal("the last server of the second zone has no copy")
		}
	}
	c.Servers[5].Kill()
	id := NewID()
	data := Pack(id, 4096)
	if err := st.Put(t.Context(), id, data); !errors.Is(err, replica.ErrTooFew) {
		t.Errorf("with one zone left, a put gave %v", err)
	}
}

func TestPacksAreDeletedWhileAMinorityOfServersIsDown(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 7)
	st := c.Store("")
	id := NewID()
	data := Pack(id, 4096)
	KillAll(c.Order(st, id.Owner)[:3])
	Must(t, st.Put(t.Context(), id, data))
	if found, err := st.Delete(t.Context(), id); !found || err != nil {
		t.Errorf("the deletion gave %v, %v", found, err)
	}
}

func TestASetOfFourIsLeftOnceItsLostHalfRetires(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 6)
	mover, stale := c.Store(""), c.Store("")
	Must(t, mover.MoveCatalog(t.Context(), Names(c.Servers[:4])))
	before := putSegment(t, stale, 1)
	lost := c.Servers[:2]
	KillAll(lost)
	if err := mover.MoveCatalog(t.Context(), Names(c.Servers[2:])); !errors.Is(err, replica.ErrTooFew) {
		t.Fatalf("while the other half may only be cut off, a move gave %v", err)
	}
	list := c.List()
	list[1].Retiring = true
	mover.SetServers(list[1:])
	Must(t, mover.MoveCatalog(t.Context(), Names(c.Servers[2:])))
	after := putSegment(t, mover, 2)

	for _, server := range lost {
		server.Start()
	}
	late := store.Object{Kind: store.KindSegment, Number: 3}
	Eventually(t, func() error { return store.PutObject(t.Context(), stale, late, nil) })
	if got := stale.CatalogServers(); !slices.Equal(got, mover.CatalogServers()) {
		t.Errorf("a process that missed the move has put its object on %v", got)
	}
	mustFind(t, mover, before, after, late)
}

// Only the half that stayed knows of such a move, so the word of the other half proves nothing.
func TestTheRetiringHalfOfASetHidesNoMove(t *testing.T) { checkThatAHalfHidesNoMove(t, false) }

func TestAReinstatedHalfOfASetHidesNoMove(t *testing.T) { checkThatAHalfHidesNoMove(t, true) }

func checkThatAHalfHidesNoMove(t *testing.T, isReinstated bool) {
	t.Parallel()
	c := NewCluster(t, 7)
	mover, looker := c.Store(""), c.Store("")
	lister, putter := c.Store(""), c.Store("")
	Must(t, mover.MoveCatalog(t.Context(), Names(c.Servers[:4])))
	list := c.List()
	list[0].Retiring, list[1].Retiring = true, true
	for i, st := range []*replica.Store{mover, looker, lister, putter} {
		putSegment(t, st, uint64(i+1))
		st.SetServers(list)
	}
	lost := c.Servers[:2]
	KillAll(lost)
	Must(t, mover.MoveCatalog(t.Context(), Names(c.Servers[4:])))
	after := putSegment(t, mover, 5)
	for _, server := range lost {
		server.Start()
	}
	if isReinstated {
		for _, server := range lost {
			command := c.Store("")
			command.SetServers(list)
			Eventually(t, func() error { return command.Reinstate(t.Context(), server.Name, func() error { return nil }) })
		}
		for _, st := range []*replica.Store{mover, looker, lister, putter} {
			st.SetServers(c.List())
		}
	}
	KillAll(c.Servers[2:4])

	Eventually(t, func() error {
		has, err := looker.HasObject(t.Context(), after)
		if err == nil && !has {
			t.Error("HasObject has missed an object")
		}
		return err
	})
	Eventually(t, func() error {
		listed, err := lister.Objects(t.Context())
		if err == nil && !slices.Contains(listed, after) {
			t.Error("a listing has missed an object")
		}
		return err
	})
	late := store.Object{Kind: store.KindSegment, Number: 6}
	Eventually(t, func() error {
		return store.PutObject(t.Context(), putter.Under(store.Quorum{SettleForTwo: true}), late, nil)
	})
	mustFind(t, mover, late)
}
