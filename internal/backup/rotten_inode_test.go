package backup

import (
	"context"
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// withRottenInode returns a folder whose only pack can be neither opened nor removed.
func withRottenInode(t *testing.T, id actor.PackID, data []byte) *store.Folder {
	disk := NewDisk(t)
	folder, err := store.NewFolder(disk.Dir)
	Must(t, err)
	Must(t, errors.Join(folder.Put(t.Context(), id, data), folder.Close()))
	disk.RotInode(filepath.Join(disk.Dir, "packs", id.Owner.String()[:2], store.Name(id)))
	folder, err = store.NewFolder(disk.Dir)
	Must(t, err)
	t.Cleanup(func() { folder.Close() })
	return folder
}

func TestAPackWithARottenInodeIsDamageThatARereadMends(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	key, id := new(pack.Key), NewID()
	data := pack.NewBuilder(key, id, 1, nil).Finish()
	cluster := newFolder(t)
	Must(t, cluster.Put(ctx, id, data))
	folder := withRottenInode(t, id, data)
	if _, err := folder.Read(ctx, id, 0, -1, nil); !errors.Is(err, syscall.EBADMSG) || !errors.Is(err, actor.ErrDamaged) {
		t.Fatalf("a read gives: %v", err)
	}
	damageOfCopy := func(from, to store.Store, reread bool) []string {
		c := newCopier(from, to, key, new(Progress))
		if reread {
			c.reread = true
			c.has[id] = false
		}
		Must(t, c.copyPacks(ctx, "actor a", []actor.PackID{id}))
		return c.takeDamage()
	}
	dest := spared{folder}
	if damage := damageOfCopy(dest, newFolder(t), false); len(damage) != 1 {
		t.Errorf("a restore finds the damage %q", damage)
	}
	if damage := damageOfCopy(cluster, dest, true); len(damage) > 0 {
		t.Errorf("a backup that rereads leaves the damage %q", damage)
	}
	if damage := damageOfCopy(dest, newFolder(t), false); len(damage) > 0 {
		t.Errorf("the next restore finds the damage %q", damage)
	}
}

// undeletable is a store in which the deletion of one pack fails as it does if the file's inode has rotted.
type undeletable struct {
	store.Scanner
	id actor.PackID
}

func (s undeletable) Delete(ctx context.Context, id actor.PackID) (bool, error) {
	if id == s.id {
		return false, store.Damaged(id, syscall.EBADMSG) // A folder's plain error would be tried again for 30 s.
	}
	return s.Scanner.Delete(ctx, id)
}

func isListed(t *testing.T, d Destination, id actor.PackID) bool {
	stock, err := stockOf(t.Context(), d.Store)
	Must(t, err)
	_, listed := stock[id]
	return listed
}

func TestAPrunePassesOverARottenInode(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	rotten, sound := NewID(), NewID()
	d := newDestination(t)
	d.Store = spared{withRottenInode(t, rotten, Pack(rotten, 1000))}
	Must(t, d.Store.Put(ctx, sound, Pack(sound, 1000)))
	for _, deleted := range []int{1, 0} {
		pruned, err := d.Prune(ctx, 1, new(Progress))
		if err != nil || pruned.Packs != deleted || pruned.Stuck != 1 || isListed(t, d, sound) {
			t.Fatalf("a prune that should delete %d packs gives %+v: %v", deleted, pruned, err)
		}
		if !isListed(t, d, flawOf(rotten).ID()) {
			t.Fatal("a later backup would trust the pack that is left")
		}
	}
}

func TestAPruneEndsThoughAnOldSummaryHasARottenInode(t *testing.T) {
	d := newDestination(t)
	old := addBackup(t, d)
	addBackup(t, d)
	d.Store.Scanner = undeletable{d.Store.Scanner, old.object().ID()}
	_, err := d.Prune(t.Context(), 1, new(Progress))
	page := store.Object{Kind: store.KindPart, Number: old.Pages[0]}
	if isListed(t, d, old.object().ID()) && !isListed(t, d, page.ID()) {
		t.Error("a backup is listed without its packs")
	}
	knownbug.Expect(t, "MNT-1", err)
}
