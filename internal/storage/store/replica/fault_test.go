package replica_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func put(t *testing.T, st *replica.Store) actor.PackID {
	t.Helper()
	id := NewID()
	Must(t, st.Put(t.Context(), id, Pack(id, 1<<20)))
	return id
}

func read(t *testing.T, st *replica.Store, id actor.PackID) error {
	_, err := st.Read(t.Context(), id, 0, -1, Check(id))
	return err
}

// passing reports whether err is one that tells the caller to try again.
func passing(err error) bool {
	return err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, actor.ErrDamaged)
}

var faults = map[string]struct{ strike, lift func(*Server) }{
	"frozen": {(*Server).Freeze, (*Server).Thaw},
	"killed": {(*Server).Kill, (*Server).Start},
}

func TestOneServerDownUnderLoad(t *testing.T) {
	t.Parallel()
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := NewCluster(t, 4)
			st := c.Store(c.Servers[0].Machine)
			writers := Write(t, st.Put)
			writers.Await(t, 50)
			fault.strike(c.Servers[0])
			writers.Await(t, 50)
			acked, err := writers.Stop()
			Must(t, err)
			unaware := c.Store(c.Servers[0].Machine)
			for _, id := range acked {
				Must(t, read(t, unaware, id))
				Must(t, read(t, st, id))
			}
			if found, err := st.Delete(t.Context(), acked[0]); !found || err != nil {
				t.Errorf("delete: %v, %v", found, err)
			}
			if err := read(t, st, NewID()); !passing(err) {
				t.Errorf("a pack that the missing server might have: %v", err)
			}
			if stats := st.Stats(); stats.Detours == 0 || stats.Silent == 0 {
				t.Errorf("the fault went unnoticed: %+v", stats)
			}

			fault.lift(c.Servers[0])
			Eventually(t, func() error {
				if st.Stats().Silent > 0 {
					return errors.New("the server is still shunned")
				}
				return nil
			})
			for _, id := range acked[1:] {
				if n, err := st.Copies(t.Context(), id, Check(id)); n < 3 {
					t.Fatalf("%d copies of an acknowledged pack: %v", n, err)
				}
			}
		})
	}
}

func TestTwoServersDownOfFour(t *testing.T) {
	t.Parallel()
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := NewCluster(t, 4)
			st := c.Store("")
			old := put(t, st)
			down := c.Order(st, old.Owner)[:2]
			for _, s := range down {
				fault.strike(s)
			}
			// No deadline of ours ends this.
			if err := st.Put(t.Context(), NewID(), make([]byte, 1<<20)); !errors.Is(err, replica.ErrTooFew) {
				t.Errorf("a put with two servers: %v", err)
			}
			Must(t, read(t, st, old))
			for _, s := range down {
				fault.lift(s)
			}
			put(t, st)
		})
	}
}

func TestReadGoesPastBadCopies(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 4)
	st := c.Store("")
	id := NewID()
	order := c.Order(st, id.Owner)
	volume := seaweed.PlaceOf(id).Volume
	// The first has nothing, the second a copy that fails our check, the third one that fails the server's.
	Must(t, order[1].Put(t.Context(), id, Pack(NewID(), 1000)))
	for _, s := range order[2:] {
		Must(t, s.Put(t.Context(), id, Pack(id, 1000)))
	}
	Rot(t, order[2].File(volume, ".dat"), id, AtData)
	Must(t, read(t, st, id))
	if n, err := st.Copies(t.Context(), id, Check(id)); n != 1 {
		t.Errorf("%d good copies: %v", n, err)
	}
	if got := <-st.NeedsRepair(); got != id {
		t.Errorf("reported %s", got)
	}

	order[3].Kill()
	if err := read(t, st, id); !passing(err) {
		t.Errorf("with the good copy out of reach: %v", err)
	}
	order[3].Start()
	Rot(t, order[3].File(volume, ".dat"), id, AtData)
	if err := read(t, st, id); !errors.Is(err, actor.ErrDamaged) {
		t.Errorf("with no good copy: %v", err)
	}
}

func TestStaleListNeverSaysNotFound(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 2)
	id := NewID()
	Must(t, c.Servers[1].Put(t.Context(), id, Pack(id, 1000)))
	st := c.Store("")
	st.Lister = func(context.Context) ([]actor.StoreServer, error) { return c.List(), nil }
	for _, stale := range [][]actor.StoreServer{nil, c.List()[:1]} {
		st.SetServers(stale)
		if err := read(t, st, id); !passing(err) {
			t.Errorf("with %d servers known: %v", len(stale), err)
		}
	}
	st.SetServers(c.List())
	Must(t, read(t, st, id))
	if err := read(t, st, NewID()); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("a missing pack: %v", err)
	}
}

func TestOneServerUnderThreeNamesIsOneCopy(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 1)
	st := c.Store("")
	var list []actor.StoreServer
	for i := range 3 {
		list = append(list, actor.StoreServer{Name: fmt.Sprint(i), Addr: c.Servers[0].Addr})
	}
	st.SetServers(list)
	if err := st.Put(t.Context(), NewID(), []byte("x")); !errors.Is(err, replica.ErrTooFew) {
		t.Errorf("got %v", err)
	}
}

func TestStalledDiskIsGoneRound(t *testing.T) {
	t.Parallel()
	c, disk := NewCluster(t, 3), NewDisk(t)
	c.Add(filepath.Join(disk.Dir, "store")).Start()
	st := c.Store("")
	disk.Stall()
	for range 30 {
		put(t, st)
	}
	if st.Stats().Detours == 0 {
		t.Error("no put met the stalled disk")
	}
}

// In a large cluster some servers are always down.
func TestDeleteLeavesUnlikelyServersAlone(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 6)
	for range 3 {
		c.Add(t.TempDir()) // never started
	}
	st, id := c.Store(""), NewID()
	for slices.ContainsFunc(c.Order(st, id.Owner)[:6], func(s *Server) bool { return slices.Contains(c.Servers[6:], s) }) {
		id = NewID()
	}
	Eventually(t, func() error { // a live server may seem silent on a busy machine
		_, err := st.Delete(t.Context(), id)
		return err
	})
}
