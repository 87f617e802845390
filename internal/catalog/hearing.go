package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// checkAsIfPutBack makes a check of a registry whose members may have been given old disks.
//
// If one holder of the catalog's end is down and the others have old disks, the servers that answer look as they would
// beside a current registry. So once every member has stopped, the check needs each of the catalog's servers, besides those
// in Without. While a member has run ever since some check passed, it does without one machine or zone.
// It needs fewer once the mark is seen to rise, because the writer that raises it has passed this check.
//
// Preconditions: no other call is in progress.
func (w *Writer) checkAsIfPutBack(ctx context.Context, check func(context.Context, store.Quorum) error) error {
	// All the tries have HearOneOfTwo, because an interim segment may be all that shows the registry to be old.
	q := store.Quorum{HearOneOfTwo: true, HearMost: true, Without: w.Without}
	err := check(ctx, q) // The servers that answer may be enough to show that the registry is old.
	if err == nil && w.hasServers() && !w.Registry.IsVouchedFor(ctx) {
		q.HearEach = true
		err = check(ctx, q)
	}
	if !errors.Is(err, store.ErrUnheard) {
		return err
	}
	state, stateErr := w.Registry.Catalog().State(ctx)
	if stateErr == nil && w.rises.note(state) {
		return check(ctx, store.Quorum{HearOneOfTwo: true})
	}
	names := slices.Clone(w.Without)
	if unheard, ok := errors.AsType[*store.UnheardError](err); ok {
		names = append(names, unheard.Names...)
	}
	slices.Sort(names)
	return fmt.Errorf("%w. Bring those servers back. If they are lost for good, and you have put no disk back from a copy, "+
		"see that three others are up, and start one node with `--without %s`", err, strings.Join(slices.Compact(names), ","))
}

// hasServers reports whether the catalog is on store servers.
func (c Catalog) hasServers() bool {
	_, replicated := c.Store.(store.Replicated)
	return replicated
}

// keepVouching tells nodes that start later which of the members' processes have passed a check, until ctx ends.
func keepVouching(ctx context.Context, v *kv.Voucher) {
	for wait.Tick(ctx, retryEvery) == nil {
		_ = v.VouchForChecked(ctx) // The next tick tries again.
	}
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
