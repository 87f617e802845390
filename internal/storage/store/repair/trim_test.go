package repair

import (
	"context"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// sparePack is a pack on a cluster in which some servers are retiring.
type sparePack struct {
	t       *testing.T
	cluster *storetest.Cluster
	id      actor.PackID
	staying []*storetest.Server

	authentic  func([]byte) bool
	trueFrames func([]byte) bool
}

// newThreeSpares puts a pack on all of six servers, of which three are retiring.
func newThreeSpares(t *testing.T) sparePack {
	t.Parallel()
	cluster := storetest.NewCluster(t, 6)
	id := storetest.NewID()
	for _, s := range cluster.Servers {
		storetest.Must(t, s.Put(t.Context(), id, storetest.Pack(id, 1000)))
	}
	for _, s := range cluster.Servers[:3] {
		s.Retiring = true
	}
	return sparePack{t: t, cluster: cluster, id: id, staying: cluster.Servers[3:]}
}

// repair mends the pack once. Each time that the repairer checks its list of servers, it first stalls in the given function.
func (p sparePack) repair(stall func(check int)) {
	st := p.cluster.Store("")
	checks := 0
	st.Lister = func(context.Context) ([]actor.StoreServer, error) {
		checks++
		stall(checks)
		return p.cluster.List(), nil
	}
	r := p.repairer(st)
	r.repair(p.t.Context(), r.repairing, survey(p.t.Context(), st.Servers()), p.id, st.Servers())
}

func (p sparePack) repairer(st *replica.Store) *repairer {
	cfg := Config{
		Check: storetest.CheckPack,
		Dead:  func(context.Context, actor.PackID) (bool, error) { return false, nil },
		Stats: new(Stats),
		Log:   storetest.Log(p.t),
		Link:  new(iopriority.Link),

		Authentic:  p.authentic,
		TrueFrames: p.trueFrames,
	}
	return &repairer{Config: cfg, store: st, repairing: newPace(1 << 30)}
}

func (p sparePack) copies() (n int) {
	for _, s := range p.cluster.Servers {
		if s.Has(p.id) {
			n++
		}
	}
	return n
}

// During the stall the list changes, another node removes the copies that this one means to keep, and the list changes back.
func TestAStalledTrimPutsItsKeptCopiesAgain(t *testing.T) {
	p := newThreeSpares(t)
	p.repair(func(check int) {
		if check > 1 {
			return
		}
		for _, s := range p.staying {
			_, err := s.Delete(t.Context(), p.id)
			storetest.Must(t, err)
		}
	})
	for _, s := range p.staying {
		if !s.Has(p.id) {
			t.Errorf("%s has no copy, and %d are left in all", s.Name, p.copies())
		}
	}
}

func TestATrimStopsWhenTheListOfServersChanges(t *testing.T) {
	p := newThreeSpares(t)
	p.repair(func(check int) {
		if check == 2 {
			p.staying[0].Retiring = true
		}
	})
	if n := p.copies(); n != 5 {
		t.Errorf("%d of 6 copies are left, although the list changed after the first removal", n)
	}
}
