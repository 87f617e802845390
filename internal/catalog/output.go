package catalog

import (
	"context"
	"log/slog"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

const (
	// partBytes is how much of a segment or a snapshot goes in one object, before compression.
	// It keeps an object within the size of a pack, even if it ends with a large value.
	partBytes = 2 << 20
	// putTimeout is as long as a part takes on a link of 1 Mbit/s.
	putTimeout = 20 * time.Second
)

// output writes one segment or snapshot. If that is large, its earlier changes go in parts, each under a claim of its own.
// The object that names the parts is put last, so a reader finds all or nothing.
type output struct {
	Catalog
	reg        *registry.Registry
	log        *slog.Logger
	generation uint64
	partBytes  int
	era        era
	// checkTenure is set for a snapshot that needs a notice. See notice.go.
	checkTenure func(context.Context) error

	// markRises is set for a snapshot that is written beside the segments. The mark stands still for a term's first.
	markRises bool

	doubtedUpTo int64                    // doubtedUpTo is zero if findSaves has nothing to do. See saves.go.
	saves       map[string]registry.Save // saves has, by key, what findSaves must look for.

	header  header
	changes []byte // changes has the encoded changes that no part holds yet.
	stored  int    // stored counts the bytes that have been put in the store.
}

// add adds a change, and puts a part if there are enough for one.
func (o *output) add(ctx context.Context, c kv.Change) error {
	o.header.Changed = max(o.header.Changed, c.Revision)
	o.noteSave(c)
	o.changes = appendChange(o.changes, c)
	if len(o.changes) < o.partBytes {
		return nil
	}
	return o.putPart(ctx)
}

// putPart puts the changes that no part holds yet, under a new claim.
func (o *output) putPart(ctx context.Context) error {
	claim, err := o.reg.Catalog().ClaimNumber(ctx)
	if err != nil {
		return err
	}
	number := numberOf(o.generation, claim.Number)
	o.header.Parts = append(o.header.Parts, number)
	return o.flush(ctx, store.Object{Kind: kindPart, Number: number}, header{})
}

func (o *output) addAll(ctx context.Context, changes changeSet) error {
	for _, c := range changes.sorted() {
		if err := o.add(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// finish puts the segment or the snapshot itself, which covers the revisions after from, up to the claim to.
func (o *output) finish(ctx context.Context, kind store.Kind, claim uint64, from int64, to kv.Claim) error {
	point, err := o.reg.Catalog().PointAfter(ctx, to.Revision)
	if err != nil {
		return err
	}
	o.header.Cluster = o.reg.Identity()
	o.header.Lineage = o.reg.Catalog().Lineage()
	o.header.From = from
	o.header.To = to.Revision
	o.header.Claim = to.ID
	o.header.Point = point
	return o.flush(ctx, store.Object{Kind: kind, Number: numberOf(o.generation, claim)}, o.header)
}

// flush puts the changes that no part holds in the store, as one object.
func (o *output) flush(ctx context.Context, object store.Object, h header) error {
	if err := o.era.check(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	size, err := o.put(ctx, object, h, o.changes)
	o.stored += size
	o.changes = o.changes[:0]
	return err
}
