package catalog

import (
	"context"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Keys calls its function once with each of a registry's lasting keys. It stops at the first error.
type Keys func(context.Context, func(kv.Change) error) error

// PutPages stores keys as parts, which are numbered from first on. It returns their numbers.
func (c Catalog) PutPages(ctx context.Context, first uint64, keys Keys) (numbers []uint64, _ error) {
	var changes []byte
	flush := func() error {
		number := first + uint64(len(numbers))
		numbers = append(numbers, number)
		_, err := c.put(ctx, store.Object{Kind: kindPart, Number: number}, header{}, changes)
		changes = changes[:0]
		return err
	}
	err := keys(ctx, func(change kv.Change) error {
		changes = appendChange(changes, change)
		if len(changes) < partBytes {
			return nil
		}
		return flush()
	})
	if err == nil {
		err = flush()
	}
	return numbers, err
}

// Pages returns the keys that PutPages has stored.
func (c Catalog) Pages(numbers []uint64) Keys { return (&Copy{catalog: c, pages: numbers}).Each }

// Seed gives a store that has no catalog one snapshot, so that an empty registry is rebuilt with these keys.
func (c Catalog) Seed(ctx context.Context, cluster string, generation uint64, revision int64, keys Keys) error {
	o := store.Object{Kind: kindSnapshot, Number: numberOf(generation, 1)}
	pages, err := c.PutPages(ctx, o.Number+1, keys)
	if err == nil {
		_, err = c.put(ctx, o, header{Cluster: cluster, To: revision, Parts: pages, Pages: len(pages)}, nil)
	}
	return err
}
