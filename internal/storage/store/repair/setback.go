package repair

import (
	"cmp"
	"context"
	"fmt"

	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// A server whose machine is put back with its RAM has an old disk, and no new start. But the counters of its volumes fall,
// which they never do within one start. A node that sees that takes the start off the record of those that have been made up for.

// NoteStatus is for a caller that has a server's status, and will then read that record. It may be called on a nil Census.
func (c *Census) NoteStatus(ctx context.Context, name string, status seaweed.Status) error {
	if c == nil {
		return nil
	}
	r, named := c.repairer.Load(), among(c.Store.Servers(), []string{name})
	if r == nil || len(named) == 0 {
		return nil
	}
	return r.noteStatus(ctx, named[0], status)
}

// noteStatus compares a server's status with the last that this node has seen. After an error, the next call tries again.
func (r *repairer) noteStatus(ctx context.Context, server *replica.Server, status seaweed.Status) error {
	if r.Starts == nil {
		return nil
	}
	seen, _ := r.lastStatus.Load(server.Addr)
	if last, _ := seen.(seaweed.Status); isBehind(status, last) {
		// That status may have been overtaken by the last one, or been made in the middle of a vacuum. A new one is neither.
		err := server.Do(ctx, func(ctx context.Context) (err error) {
			status, err = server.Status(ctx)
			return err
		})
		if err == nil && isBehind(status, last) {
			r.Log.Warn("a store server's disk has gone back under its process", "server", server.Name)
			err = r.forgetStart(ctx, server.Addr)
		}
		if err != nil {
			return fmt.Errorf("its disk may have gone back: %w", err)
		}
	}
	r.lastStatus.Store(server.Addr, status)
	return nil
}

// isBehind reports whether a status is of the same start as another, and has a volume in an earlier state.
func isBehind(status, other seaweed.Status) bool {
	if status.Start != other.Start {
		return false
	}
	for i, v := range status.Volumes {
		o := other.Volumes[i]
		if v.Open() && o.Open() && cmp.Or(cmp.Compare(v.Vacuums, o.Vacuums), cmp.Compare(v.Puts, o.Puts)) < 0 {
			return true
		}
	}
	return false
}

func (r *repairer) forgetStart(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, deadTimeout)
	defer cancel()
	filled, err := r.Starts.FilledStarts(ctx)
	if err != nil || filled[addr] == "" {
		return err
	}
	delete(filled, addr)
	return r.Starts.PutFilledStarts(ctx, filled)
}
