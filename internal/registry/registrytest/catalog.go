package registrytest

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
)

// Catalog stands in for the writer of the store's catalog. It stores nothing, and only raises the mark.
type Catalog struct {
	mu      sync.Mutex
	stalled bool // stalled is guarded by mu, which is held while the mark is raised
}

// StartCatalog gives the registry a mark, and raises that after each claim until the test ends.
func (s Server) StartCatalog(t testing.TB) *Catalog {
	t.Helper()
	reg, c := s.Connect(t), new(Catalog)
	if _, err := reg.Catalog().Begin(t.Context()); err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		var served uint64
		for t.Context().Err() == nil {
			served = c.serve(t, reg, served)
			time.Sleep(time.Millisecond)
		}
	})
	return c
}

// serve answers the claims that came after the first served, and returns how many have been answered in all.
// Its calls fail only when the test is ending.
func (c *Catalog) serve(t testing.TB, reg *registry.Registry, served uint64) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	state, err := reg.Catalog().State(t.Context())
	if err != nil || state.Claims == served {
		return served
	}
	if !c.stalled {
		_ = reg.Catalog().RaiseMark(t.Context(), kv.Mark{Reached: state.Revision})
		return state.Claims
	}
	if state.Trouble == "" {
		_ = reg.Catalog().ReportTrouble(t.Context(), state.Revision, errors.New("the test has stalled it"))
	}
	return served
}

// Stall keeps the mark where it is, as a store that refuses writes would, until resume is called.
func (c *Catalog) Stall() (resume func()) {
	c.setStalled(true)
	return func() { c.setStalled(false) }
}

func (c *Catalog) setStalled(stalled bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stalled = stalled
}
