package backup

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// faulty is a store whose disk fails each read that fails picks.
type faulty struct {
	store.Scanner
	fails func(id actor.PackID, off, n int) bool
}

func (s faulty) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	data, err := s.Scanner.Read(ctx, id, off, n, check)
	if err == nil && s.fails(id, off, n) {
		return nil, store.ErrUnreadable
	}
	return data, err
}

// addStoppedCluster gives a folder the catalog of an empty cluster, and one pack, which it returns.
func addStoppedCluster(t *testing.T, d Destination, folder store.Scanner) (actor.PackID, []byte) {
	none := func(context.Context, func(kv.Change) error) error { return nil }
	Must(t, catalog.Catalog{Store: folder, Key: d.Key}.Seed(t.Context(), "cluster", 1, 1, none))
	_, _, err := ReadStopped(t.Context(), folder, d.keys) // The shared decompressor must not be made on fake time.
	Must(t, err)
	id := NewID()
	builder := pack.NewBuilder(d.Key, id, 1, nil)
	builder.AddRoot(pack.Body{})
	data := builder.Finish()
	Must(t, folder.Put(t.Context(), id, data))
	return id, data
}

func TestAGrowthMovesNoZerosForADiskThatIsAway(t *testing.T) {
	for name, isCached := range map[string]bool{"a cache has the pack's start": true, "nothing can be read": false} {
		t.Run(name, func(t *testing.T) {
			d := newDestination(t)
			id, want := addStoppedCluster(t, d, d.Store.Scanner)
			synctest.Test(t, func(t *testing.T) {
				ctx, to := t.Context(), newFolder(t)
				back := time.Now().Add(2 * retryFor)
				from := faulty{d.Store.Scanner, func(read actor.PackID, off, n int) bool {
					return read == id && time.Now().Before(back) && !(isCached && off == 0 && n >= 0)
				}}
				damaged, err := Move(ctx, from, to, d.keys, new(Progress))
				if !isCached && errors.Is(err, errDiskAway) {
					time.Sleep(time.Until(back))
					damaged, err = Move(ctx, from, to, d.keys, new(Progress))
				} else if !isCached {
					t.Errorf("while the disk was away, the growth gave %v", err)
				}
				Must(t, err)
				if got, err := to.Read(ctx, id, 0, -1, nil); !bytes.Equal(got, want) || len(damaged) > 0 {
					t.Errorf("the new store has %x (error: %v), and the damage is %q", got, err, damaged)
				}
			})
		})
	}
}

func TestAPruneKeepsABackupWhoseSummaryCannotBeRead(t *testing.T) {
	d := newDestination(t)
	original, drill := addBackup(t, d), addBackup(t, d)
	drill.Restore = "drill"
	Must(t, d.delete(t.Context(), []actor.PackID{drill.object().ID()}))
	Must(t, d.putSummary(t.Context(), drill))
	id := original.object().ID()
	spare, _ := spareOf(id)
	d.Store.Scanner = faulty{d.Store.Scanner, func(read actor.PackID, _, _ int) bool { return read == id || read == spare }}
	if pruned, err := d.Prune(t.Context(), 1, new(Progress)); !errors.Is(err, store.ErrUnreadable) || !isListed(t, d, id) {
		t.Errorf("the prune gave %+v: %v", pruned, err)
	}
}

func TestAPackThatGetsASpareIsNotDeletedForOneFailedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, id := newDestination(t), NewID()
		Must(t, d.Store.Put(t.Context(), id, pack.NewBuilder(d.Key, id, 1, nil).Finish()))
		var first sync.Once
		d.Store.Scanner = faulty{d.Store.Scanner, func(actor.PackID, int, int) (fails bool) {
			first.Do(func() { fails = true })
			return fails
		}}
		d.Store.Scanner = hooked{d.Store.Scanner, func(changed actor.PackID) {
			if changed == id {
				t.Error("the only copy was replaced")
			}
		}}
		Must(t, d.keepTwice(t.Context(), d.Store, id))
	})
}
