package backup

import (
	"bytes"
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// badSector is a store whose disk refuses the second block of every pack.
type badSector struct{ store.Store }

func (s badSector) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if n < 0 || off < 8192 && off+n > 4096 {
		return nil, fmt.Errorf("%w: %w", store.ErrUnreadable, syscall.EIO)
	}
	return s.Store.Read(ctx, id, off, n, check)
}

func newFolder(t *testing.T) *store.Folder {
	folder, err := store.NewFolder(t.TempDir())
	Must(t, err)
	t.Cleanup(func() { folder.Close() })
	return folder
}

func TestAPackIsReadAroundABadSector(t *testing.T) { synctest.Test(t, readAroundABadSector) }

func readAroundABadSector(t *testing.T) {
	from, to := newFolder(t), newFolder(t)
	id := NewID()
	want := Pack(id, 20_001)
	Must(t, from.Put(t.Context(), id, want))
	c := newCopier(badSector{from}, to, new(pack.Key), new(Progress))
	Must(t, c.copyPacks(t.Context(), "actor a", []actor.PackID{id}))
	got, err := to.Read(t.Context(), id, 0, -1, nil)
	Must(t, err)
	clear(want[4096:8192])
	if !bytes.Equal(got, want) || len(c.damaged) != 1 {
		t.Errorf("the copy has %d bytes for %d, or other ones, and the damage is %v", len(got), len(want), c.damaged)
	}
}

// awayFor is a store whose disk fails every read until a moment.
type awayFor struct {
	store.Store
	until time.Time
}

func (s awayFor) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if time.Now().Before(s.until) {
		return nil, store.ErrUnreadable
	}
	return s.Store.Read(ctx, id, off, n, check)
}

func TestABackupWaitsForADiskThatIsAwayForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := newFolder(t)
		key, id := new(pack.Key), NewID()
		Must(t, from.Put(t.Context(), id, pack.NewBuilder(key, id, 1, nil).Finish()))
		c := newCopier(awayFor{from, time.Now().Add(3 * time.Second)}, newFolder(t), key, new(Progress))
		Must(t, c.copyPacks(t.Context(), "actor a", []actor.PackID{id}))
		if len(c.damaged) > 0 {
			t.Errorf("the damage is %v", c.damaged)
		}
	})
}
