package checkpoint

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// A deletion frees room for a save that is waiting, and a new actor is saved before that save is tried again.
func TestTheRoomThatADeletionFreesGoesToTheSaveThatHasWaited(t *testing.T) {
	if knownbug.Open(t, "NEW-126") {
		return
	}
	disk := storetest.SmallDisk(t, 64*mib)
	folder, err := store.NewFolder(filepath.Join(disk, "store"))
	storetest.Must(t, err)
	r := newRig(t, 0, 64*mib)
	r.cfg.Store = folder
	r.restart()
	space, err := folder.Disk()
	r.must(err)
	r.must(os.WriteFile(filepath.Join(disk, "deleted"), make([]byte, 16*mib), 0o600))
	r.must(os.WriteFile(filepath.Join(disk, "other actors"), make([]byte, space.ForPacks()-16*mib), 0o600))

	rng := newRand(1)
	waiting, late := r.open(actor.UID{1}, actor.Root{}), r.open(actor.UID{2}, actor.Root{})
	r.write(waiting.Memory, 0, noise(rng, 12*mib/pageSize))
	_, err = waiting.Cut().Save(t.Context(), r.fence)
	if refusal, ok := errors.AsType[*actor.StoreError](err); !ok || refusal.Cause != actor.StoreFull {
		t.Fatalf("a save with no room got: %v", err)
	}

	r.must(os.Remove(filepath.Join(disk, "deleted")))
	r.write(late.Memory, 0, noise(rng, 6*mib/pageSize))
	_, _ = late.Cut().Save(t.Context(), r.fence) // The two do not both fit, so this one may be refused.
	if _, err := waiting.Cut().Save(t.Context(), r.fence); err != nil {
		t.Fatalf("the deletion freed 16 MiB, and a save of 12 MiB still waits: %v", err)
	}
}
