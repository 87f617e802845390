package catalog

import (
	"context"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// RefuseLiveWriter returns ErrInUse if another process writes the catalog. It is for a node that has a registry of its own,
// whose state this is. If that names a writer, then either the node was killed, or its folder is a copy of one that still runs.
func (c Catalog) RefuseLiveWriter(ctx context.Context, state registry.CatalogState) error {
	if state.Writer == "" {
		return nil // Any writer that has begun since has put a segment, by which Check knows this registry to be old.
	}
	end, err := FindEnd(ctx, c.Store, c.Key)
	if err != nil {
		return err
	}
	asking := Rebuild{Catalog: c}
	if err := asking.inquire(ctx, state.Generation); err != nil {
		return err
	}
	if err := wait.Sleep(ctx, inquiryWait); err != nil {
		return err
	}
	if err := asking.checkUnchanged(ctx, end, ErrInUse); err != nil {
		return err
	}
	return store.DeleteObject(ctx, c.Store, inquiry(state.Generation))
}
