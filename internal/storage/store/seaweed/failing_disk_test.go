package seaweed_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// putWithGarbage puts a pack in volume 1, and gives that volume a reason for a vacuum.
func putWithGarbage(t *testing.T, s *Server) actor.PackID {
	kept, garbage := idIn(1), idIn(1)
	Must(t, s.Put(t.Context(), kept, Pack(kept, 1000)))
	Must(t, s.Put(t.Context(), garbage, Pack(garbage, 1000)))
	_, err := s.Delete(t.Context(), garbage)
	Must(t, err)
	return kept
}

// vacuumWithAPause vacuums volume 1. If the vacuum gets as far as its new index, it waits there while meanwhile runs.
func vacuumWithAPause(t *testing.T, s *Server, meanwhile func()) {
	// Whoever opens a file to write it waits until a lease on it is given up.
	index, err := os.OpenFile(s.File(1, ".cpx"), os.O_RDONLY|os.O_CREATE, 0o600)
	Must(t, err)
	defer index.Close()
	_, err = unix.FcntlInt(index.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	Must(t, err)

	ended := make(chan struct{})
	go func() {
		defer close(ended)
		// The server's master ignores the call until it has heard of the volume. Any vacuum renames or removes the file.
		for _, err := os.Stat(index.Name()); err == nil && t.Context().Err() == nil; _, err = os.Stat(index.Name()) {
			s.Vacuum(t.Context(), 1, 0)
			time.Sleep(50 * time.Millisecond)
		}
	}()
	Eventually(t, func() error {
		lease, err := unix.FcntlInt(index.Fd(), unix.F_GETLEASE, 0)
		if _, statErr := os.Stat(index.Name()); lease == unix.F_RDLCK && statErr == nil {
			return errors.New("the vacuum has neither ended nor reached its index")
		}
		return err
	})
	meanwhile()
	_, err = unix.FcntlInt(index.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	Must(t, err)
	<-ended
}

func TestAVacuumWithNoRoomForALatePackLeavesItsVolumeInService(t *testing.T) {
	t.Parallel()
	disk := SmallDisk(t, 32<<20)
	s := NewCluster(t, 0).Add(filepath.Join(disk, "store"))
	s.Start()
	kept, late := putWithGarbage(t, s), idIn(1)
	vacuumWithAPause(t, s, func() {
		Must(t, s.Put(t.Context(), late, Pack(late, 1<<20)))
		status, err := s.Status(t.Context())
		Must(t, err)
		Must(t, os.WriteFile(filepath.Join(disk, "filler"), make([]byte, status.Disk().Free-256<<10), 0o600))
	})
	mustHave(t, s, kept, late)
	s.Kill()
	s.Start()
	mustHave(t, s, kept, late)
}

// A server that is out of descriptors fails to open a file, and opens it a moment later.
func TestAVacuumThatCannotOpenTheIndexDoesNotEmptyItsVolume(t *testing.T) {
	t.Parallel()
	s := NewCluster(t, 1).Servers[0]
	kept := putWithGarbage(t, s)
	Must(t, os.Rename(s.File(1, ".idx"), s.File(1, ".away")))
	vacuumWithAPause(t, s, func() { Must(t, os.Rename(s.File(1, ".away"), s.File(1, ".idx"))) })
	mustHave(t, s, kept)
}

// The CRC covers none of these bits, and the pack's own bytes are sound.
func TestAVacuumKeepsAPackWhoseNeedleHasAFlippedBit(t *testing.T) {
	t.Parallel()
	s := NewCluster(t, 1).Servers[0]
	for _, at := range []int{AtKey, AtSize} {
		kept := putWithGarbage(t, s)
		Rot(t, s.File(1, ".dat"), kept, at)
		vacuumWithAPause(t, s, func() {})
		s.Kill()
		s.Start()
		mustHave(t, s, kept)
	}
}

// closeVolume fails the last step of a vacuum, which leaves the volume closed.
// The server must be on a Disk, and the volume must have garbage.
func closeVolume(t *testing.T, s *Server, volume int) error {
	RefuseWrites(t, s.File(volume, ".dat"))
	defer Run(t, "chattr", "-i", s.File(volume, ".dat"))
	return s.Vacuum(t.Context(), volume, 0)
}

func TestAVolumeThatIsNotOpenGivesNoVerdict(t *testing.T) {
	t.Parallel()
	s := NewCluster(t, 0).Add(NewDisk(t).Dir)
	s.Start()
	ctx := t.Context()
	id := putWithGarbage(t, s)
	mustRefuse := func(state string) {
		_, getErr := s.Get(ctx, id, 0, -1)
		_, rangesErr := s.GetRanges(seaweed.CallerChecks(ctx), id, []store.Range{{Off: 0, N: 10}, {Off: 100, N: 10}})
		_, identifyErr := s.Identify(ctx, 1, seaweed.PlaceOf(id).Key)
		_, deleteErr := s.Delete(ctx, id)
		for i, err := range []error{getErr, rangesErr, identifyErr, deleteErr} {
			if !errors.Is(err, seaweed.ErrRefused) || errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged) {
				t.Errorf("call %d to a volume that is %s: %v", i, state, err)
			}
		}
	}
	Eventually(t, func() error {
		harmErr := closeVolume(t, s, 1)
		if status, err := s.Status(ctx); err != nil || status.Volumes[0].Open() {
			return fmt.Errorf("the vacuum has not failed: %v", errors.Join(err, harmErr))
		}
		return nil
	})
	mustRefuse("closed")
	Must(t, s.Order(ctx, "VolumeUnmount", 1))
	mustRefuse("unmounted")
	Must(t, s.Reopen(ctx, 1, false))
	mustHave(t, s, id)
}

func TestADiskThatFailsAReadGivesNoVerdict(t *testing.T) {
	t.Parallel()
	disk := NewDisk(t)
	s := NewCluster(t, 0).Add(disk.Dir)
	s.Start()
	id := putWithGarbage(t, s)
	disk.CutPower()
	if _, err := s.Get(t.Context(), id, 0, -1); !errors.Is(err, seaweed.ErrUnreadable) || errors.Is(err, actor.ErrDamaged) {
		t.Errorf("a read gives: %v", err)
	}
}

// Ext4 keeps some blocks for root, and says that no space is available once those are in use.
func TestAVacuumGoesOnWhileRootsBlocksAreInUse(t *testing.T) {
	t.Parallel()
	disk := NewDisk(t)
	s := NewCluster(t, 0).Add(disk.Dir)
	s.Start()
	kept := putWithGarbage(t, s)
	vacuumWithAPause(t, s, func() {}) // After this the server's master knows the volume, and ignores no call.
	putWithGarbage(t, s)
	status, err := s.Status(t.Context())
	Must(t, err)
	Run(t, "fallocate", "-l", fmt.Sprint(status.Disk().Free+8<<20), filepath.Join(disk.Dir, "filler"))
	Eventually(t, func() error {
		Must(t, s.Vacuum(t.Context(), 1, 0))
		if status, err = s.Status(t.Context()); err != nil || status.Volumes[0].Garbage > 0 {
			return fmt.Errorf("the garbage is still there: %v", err)
		}
		return nil
	})
	mustHave(t, s, kept)
}
