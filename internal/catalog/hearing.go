package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// checkAsIfPutBack makes a check of a registry whose members may have been given old disks.
//
// If two holders of the catalog's end are down and the third has an old disk, the servers that answer look as they would
// beside a current registry. So the check does without no more than one machine or zone, besides the servers in Without.
// It needs fewer once the mark is seen to rise, because the writer that raises it has passed this check.
//
// Preconditions: no other call is in progress.
func (w *Writer) checkAsIfPutBack(ctx context.Context, check func(context.Context, store.Quorum) error) error {
	// Both tries have HearOneOfTwo, because an interim segment may be all that shows the registry to be old.
	err := check(ctx, store.Quorum{HearOneOfTwo: true, HearMost: true, Without: w.Without})
	if !errors.Is(err, store.ErrUnheard) {
		return err
	}
	state, stateErr := w.Registry.Catalog().State(ctx)
	if stateErr == nil && w.rises.note(state) {
		return check(ctx, store.Quorum{HearOneOfTwo: true})
	}
	return fmt.Errorf("%w. Bring those servers back. If they are lost for good, add others, and name them in one node's --without", err)
}

// markRises counts the times that the mark has passed a revision which was the latest when this process read it.
type markRises struct {
	toPass int64
	count  int
}

// note takes in a state, and reports whether the registry has a writer at work.
// One rise is not enough: it may be the last call of a writer that has yet to notice that the members have restarted.
func (m *markRises) note(state kv.CatalogState) bool {
	switch {
	case m.toPass == 0 || state.Revision < m.toPass:
		*m = markRises{toPass: state.Revision}
	case m.toPass < state.Reached && state.Reached <= state.Revision:
		m.toPass = state.Revision
		m.count++
	}
	return m.count >= 2
}
