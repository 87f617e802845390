package seaweed

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// ErrRottenRow means that a volume's index lists a key that no needle has. A row has no checksum, so one rotten bit makes such a key.
var ErrRottenRow = errors.New("a row of the index has rotted")

// CheckRow returns nil if a listed key belongs to a needle, even a damaged one, and ErrRottenRow if it does not.
// It returns store.ErrNotFound if the key's row has gone or changed meanwhile.
func (c *Client) CheckRow(ctx context.Context, volume int, key Key) error {
	_, err := c.Identify(ctx, volume, key)
	if !errors.Is(err, store.ErrNotFound) && !errors.Is(err, actor.ErrDamaged) {
		return err
	}
	// A deletion or a vacuum gives the same answers as rot, so they count only if the row was the same before and after them.
	before, err := c.liveRow(ctx, volume, key)
	if err != nil {
		return err
	}
	verdict := c.compareWithNeedle(ctx, volume, before)
	after, err := c.liveRow(ctx, volume, key)
	if err != nil {
		return err
	}
	if after != before {
		return store.ErrNotFound
	}
	return verdict
}

func (c *Client) compareWithNeedle(ctx context.Context, volume int, r row) error {
	switch _, err := c.Identify(ctx, volume, r.key); {
	case errors.Is(err, store.ErrNotFound), errors.Is(err, ErrMisfiled):
		return ErrRottenRow
	case !errors.Is(err, actor.ErrDamaged):
		return err
	}
	header, err := c.needleAt(ctx, volume, row{offset: r.offset})
	if err == nil && !r.isKeyOf(header) {
		return ErrRottenRow
	}
	return err
}

// isKeyOf reports whether the needle that begins with these bytes has the row's key.
func (r row) isKeyOf(needle []byte) bool {
	return len(needle) >= needleHeaderSize && Key(binary.BigEndian.Uint64(needle[4:])) == r.key
}
