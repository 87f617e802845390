package seaweed_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAPunchFreesOnlyDeletedPacksAndForGood(t *testing.T) {
	t.Parallel()
	const size = 1<<20 + 123
	disk := NewDisk(t)
	s := NewCluster(t, 0).Add(filepath.Join(disk.Dir, "store"))
	s.Start()
	before, after := idIn(1), idIn(1)
	doomed, putAgain := idIn(1), idIn(1)
	for _, id := range []actor.PackID{before, doomed, putAgain, after} {
		Must(t, s.Put(t.Context(), id, Pack(id, size)))
	}
	_, err := s.Delete(t.Context(), putAgain)
	Must(t, errors.Join(err, s.Put(t.Context(), putAgain, Pack(putAgain, size))))
	_, err = s.Delete(t.Context(), doomed)
	Must(t, errors.Join(err, s.Punch(t.Context())))

	status, err := s.Status(t.Context())
	Must(t, err)
	if v := status.Volumes[0].WithoutHoles(); v.Garbage > size/20 || v.Holes < size || v.Punchable > 0 || v.Vacuums > 0 {
		t.Fatalf("after a punch, the volume is %+v", v)
	}
	check := func() {
		t.Helper()
		mustHave(t, s, before, putAgain, after)
		if _, err := s.Get(t.Context(), doomed, 0, -1); !errors.Is(err, store.ErrNotFound) {
			t.Fatalf("the deleted pack gives %v", err)
		}
	}
	check()

	disk.CutPower()
	s.Kill()
	disk.RestorePower()
	s.Start()
	check()

	// Without its index, the server walks the volume, holes and all.
	s.Stop(syscall.SIGTERM)
	Must(t, os.Remove(s.File(1, ".idx")))
	s.Start()
	check()

	Must(t, s.Vacuum(t.Context(), 1, 0))
	check()
}
