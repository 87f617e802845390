package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A folder or a bucket may be a copy that was made just before a node committed a checkpoint to the original. No segment has that
// commit yet, so a check cannot tell the two stores apart. So a writer finds a commit's packs in its own store before it puts
// that commit in the catalog. If they are not there it stops, and the mark stays where the original passes its check.

// savesAtOnce hides the round trips to a bucket.
const savesAtOnce = 64

// doubtedUpTo returns the latest revision whose commits may have their packs in another copy of the store.
func (w *Writer) doubtedUpTo() int64 {
	_, single := w.Store.(store.Scanner)
	switch {
	case w.SharesStore:
		return math.MaxInt64
	case w.StandsAlone && single:
		return w.began // All later commits are this process's own.
	}
	return 0
}

// noteSave remembers the save that a change names, if findSaves must look for it.
func (o *output) noteSave(c kv.Change) {
	if o.doubtedUpTo == 0 {
		return
	}
	delete(o.saves, c.Key)
	if s, found := registry.SaveAfter(c, o.reg.CatalogMark()); found && s.Revision <= o.doubtedUpTo {
		o.saves[c.Key] = s
	}
}

// findSaves returns ErrStoreBehind if the store lacks a pack of a commit that has been added, and is beyond the mark.
func (o *output) findSaves(ctx context.Context) error {
	finding, ctx := errgroup.WithContext(ctx)
	finding.SetLimit(savesAtOnce)
	for _, s := range o.saves {
		if s.Revision > o.reg.CatalogMark() {
			finding.Go(func() error { return o.findSave(ctx, s) })
		}
	}
	return finding.Wait()
}

func (o *output) findSave(ctx context.Context, s registry.Save) error {
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	if err := checkpoint.FindSave(ctx, o.Store, o.Key, s.Root); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	// No pack is collected before the mark has passed its commit. If it has by now, another writer has found the packs.
	state, err := o.reg.Catalog().State(ctx)
	if err != nil || state.Reached >= s.Revision {
		return err
	}
	return fmt.Errorf("%w: it lacks a part of the checkpoint %s, which was committed after its catalog ends. Bring the real store back. "+
		"If that is lost for good, run `torpor registry rebuild --force`", ErrStoreBehind, s.Root.Pack)
}
