package store

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/priority"
)

// UsualPack is the size to expect of a whole pack.
const UsualPack = 4 << 20

// Ordered makes a store's reads and puts take turns on a link. A read's class is in its context.
type Ordered struct {
	Gatherer
	Link *priority.Link
}

// Read implements Store.
func (o Ordered) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) (data []byte, err error) {
	size := n
	if n < 0 {
		size = UsualPack
	}
	err = o.Link.Do(ctx, size, func() (err error) {
		data, err = o.Gatherer.Read(ctx, id, off, n, check)
		return err
	})
	return data, err
}

// Gather implements Gatherer.
func (o Ordered) Gather(ctx context.Context, id actor.PackID, ranges []Range, check func([]byte) error) (data []byte, err error) {
	err = o.Link.Do(ctx, Total(ranges), func() (err error) {
		data, err = o.Gatherer.Gather(ctx, id, ranges, check)
		return err
	})
	return data, err
}

// Put implements Store.
func (o Ordered) Put(ctx context.Context, id actor.PackID, data []byte) error {
	return o.Link.Do(priority.With(ctx, priority.Upload), len(data), func() error { return o.Gatherer.Put(ctx, id, data) })
}
