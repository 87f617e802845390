package registrytest

import (
	"context"
	"testing"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
)

// Dump stands in for the store's catalog. It has a registry's lasting keys as they were at one moment.
type Dump struct {
	cluster    string
	generation uint64
	keys       []kv.Change
}

// DumpOf copies a registry that nothing is changing.
func DumpOf(t testing.TB, reg *registry.Registry) Dump {
	t.Helper()
	state, err := reg.Catalog().State(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	d := Dump{cluster: reg.Identity(), generation: max(state.Generation, 1)}
	err = reg.Catalog().LastingKeys(t.Context(), func(c kv.Change) error {
		d.keys = append(d.keys, c)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func (d Dump) each(_ context.Context, fn func(kv.Change) error) error {
	for _, c := range d.keys {
		if err := fn(c); err != nil {
			return err
		}
	}
	return nil
}

// Source returns the dump as the source of a rebuild.
func (d Dump) Source() registry.Source {
	save := func(context.Context) (int64, error) { return 1, nil }
	return registry.Source{Cluster: d.cluster, Generation: d.generation + 1, Each: d.each, Save: save}
}

// Rebuild starts a new registry, rebuilds it from the dump, and starts its catalog.
func (d Dump) Rebuild(t testing.TB) Server {
	t.Helper()
	s := Start(t)
	_, err := s.Connect(t).Rebuild(t.Context(), d.Source())
	if err != nil {
		t.Fatal(err)
	}
	s.StartCatalog(t)
	return s
}
