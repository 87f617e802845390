package seaweed_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
)

// The disk is a sparse image whose own file system fills. So each write of the vacuum succeeds, and only its sync fails.
func TestAVacuumWhoseSyncFailsLosesNothing(t *testing.T) {
	t.Parallel()
	below := SmallDisk(t, 256<<20)
	disk := NewDiskIn(t, below)
	s := NewCluster(t, 0).Add(disk.Dir)
	s.Start()
	kept, large := putWithGarbage(t, s), idIn(1)
	vacuumWithAPause(t, s, func() {}) // After this the server's master knows the volume, and ignores no call.
	Must(t, s.Put(t.Context(), large, Pack(large, 4<<20)))
	putWithGarbage(t, s)

	filler := filepath.Join(below, "filler")
	room, err := diskroom.Of(below)
	Must(t, err)
	Must(t, os.WriteFile(filler, make([]byte, room.Free-1<<20), 0o600))
	s.Vacuum(t.Context(), 1, 0)
	status, err := s.Status(t.Context())
	Must(t, err)
	if v := status.Volumes[0]; v.Open() && v.Garbage == 0 {
		t.Error("the vacuum was committed")
	}
	Must(t, os.Remove(filler))
	disk.CutPower()
	s.Kill()
	disk.RestorePower()
	s.Start()
	mustHave(t, s, kept, large)
}

// The kernel reports a failed write only once, and goes on serving the bytes from its cache. Repair counts a copy
// that its server lists, and trims a spare once a put of the same bytes has succeeded.
func TestARowThatNeverReachedTheDiskIsNotCounted(t *testing.T) {
	t.Parallel()
	disk := NewDisk(t)
	s := NewCluster(t, 0).Add(disk.Dir)
	s.Start()
	var confirmed []actor.PackID
	for i, forgetTheError := range []func(volume int){
		func(int) { s.Kill(); s.Start() },
		func(volume int) { Must(t, s.Reopen(t.Context(), volume, false)) },
	} {
		volume := i + 1
		earlier, doubtful := idIn(volume), idIn(volume)
		Must(t, s.Put(t.Context(), earlier, Pack(earlier, 1000)))
		Must(t, s.Put(t.Context(), doubtful, Pack(doubtful, 1000)))
		const secondRow = 16
		disk.LoseWrite(s.File(volume, ".idx"), secondRow)
		forgetTheError(volume)
		Must(t, s.Put(t.Context(), doubtful, Pack(doubtful, 1000)))
		confirmed = append(confirmed, earlier, doubtful)
	}
	disk.CutPower()
	s.Kill()
	disk.RestorePower()
	s.Start()
	mustHave(t, s, confirmed...)
}
