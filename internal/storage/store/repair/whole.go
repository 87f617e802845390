package repair

import (
	"context"
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

// wholeLooks is how many answers in a row must find a pack short. One that is only in the middle of a put is soon whole.
const wholeLooks = 4

// CheckWhole returns nil if every pack has all its copies, by a census that begins now. So it sees a loss that has left no sign
// in a server's status, as when a machine is put back with its RAM. If few packs are short, it has them repaired at once.
func (c *Census) CheckWhole(ctx context.Context) error {
	servers := c.Store.Servers()
	var series shortfall
	left := 0
	for range wholeLooks {
		short, err := c.take(ctx, servers, actor.ShortageQuery{Need: replica.Copies, Mend: true})
		if err != nil {
			return fmt.Errorf("the copies of the store's packs cannot be counted: %w", err)
		}
		left = series.narrow(short)
		if left == 0 {
			return nil
		}
	}
	return fmt.Errorf("%d packs have fewer than %d copies, until repair has replaced those that are missing", left, replica.Copies)
}
