package backup

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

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

func TestAPrunePassesOverARottenInode(t *testing.T) {
	t.Parallel()
	id := NewID()
	d := Destination{Store: spared{withRottenInode(t, id, Pack(id, 1000))}}
	var err error
	synctest.Test(t, func(t *testing.T) { err = d.delete(t.Context(), []actor.PackID{id}) })
	knownbug.Expect(t, "MNT-1", err)
}
