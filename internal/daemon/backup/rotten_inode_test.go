package backup

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAPackWithARottenInodeIsDamageThatARereadMends(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	key, id := new(pack.Key), NewID()
	data := pack.NewBuilder(key, id, 1, nil).Finish()
	cluster := newFolder(t)
	Must(t, cluster.Put(ctx, id, data))
	disk := NewDisk(t)
	folder, err := store.NewFolder(disk.Dir)
	Must(t, err)
	Must(t, errors.Join(folder.Put(ctx, id, data), folder.Close()))
	disk.RotInode(filepath.Join(disk.Dir, "packs", id.Owner.String()[:2], store.Name(id)))
	folder, err = store.NewFolder(disk.Dir)
	Must(t, err)
	defer folder.Close()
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
