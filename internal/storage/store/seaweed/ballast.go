package seaweed

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
)

// A deletion appends to a volume, and a vacuum copies one, so a disk with no byte free can never be
// emptied. A server therefore holds ballast, which it gives up when that happens. No process of Torpor's runs
// beside SeaweedFS, so the ballast is something that a node can create and delete remotely: an empty volume
// with space allocated past its end. A status does not show that space, so the volume's number says how much it is.
const (
	firstBallast = 200 // This is well above the volumes that hold data.
	// lastBallast is 64 GiB, which is enough to vacuum the largest volume that there can be.
	lastBallast = firstBallast + 13
)

// ballastSize returns how many bytes the ballast with that volume number holds. Each is twice the one before.
func ballastSize(volume int) int64 { return store.Ballast << (volume - firstBallast) }

// wantedBallast returns the smallest ballast that is a hundredth of what the server holds, and so enough for a vacuum.
func (s Status) wantedBallast() (volume int) {
	held := s.held()
	volume = firstBallast
	for volume < lastBallast && ballastSize(volume) < held/100 {
		volume++
	}
	return volume
}

// missingBallast returns how much more ballast the server should hold.
func (s Status) missingBallast() int64 {
	missing := ballastSize(s.wantedBallast())
	for _, volume := range s.Ballast {
		missing -= ballastSize(volume)
	}
	return max(missing, 0)
}

// AdjustBallast deletes the server's ballast if its disk has too little space left for deletions
// and vacuums. Otherwise it gives the server the right amount, once there is room for that. s is its status.
func (c *Client) AdjustBallast(ctx context.Context, s Status) error {
	disk := s.Disk()
	wanted := s.wantedBallast()
	if disk.Free < min(ballastSize(wanted), disk.Reserve()/2) {
		return c.deleteVolumes(ctx, s.Ballast)
	}
	others := slices.DeleteFunc(slices.Clone(s.Ballast), func(volume int) bool { return volume == wanted })
	if slices.Contains(s.Ballast, wanted) {
		return c.deleteVolumes(ctx, others)
	}
	// Puts leave room for the ballast that is missing, but they may overrun that a little.
	if disk.Free-s.missingBallast() < disk.Reserve()*3/4 {
		return nil
	}
	if err := c.deleteVolumes(ctx, others); err != nil {
		return err
	}
	const volumeID, preallocate, replication, version = 1, 3, 4, 8 // These are the numbers of the request's fields.
	req := message{}.
		uint(volumeID, uint64(wanted)).
		uint(preallocate, uint64(ballastSize(wanted))).
		text(replication, "000").
		uint(version, 3)
	return refusal(c.volume.Invoke(ctx, volumeService+"AllocateVolume", req, new(message)))
}

// deleteVolumes deletes volumes, which must be empty.
func (c *Client) deleteVolumes(ctx context.Context, volumes []int) error {
	const volumeID, onlyEmpty = 1, 2
	for _, volume := range volumes {
		req := message{}.uint(volumeID, uint64(volume)).uint(onlyEmpty, 1)
		if err := c.volume.Invoke(ctx, volumeService+"VolumeDelete", req, new(message)); err != nil {
			return refusal(err)
		}
	}
	return nil
}

// removeBallast deletes the ballast of a server that is not running. That makes room for the start, and leaves no file
// that could be corrupt.
func removeBallast(dir string) error {
	var errs []error
	for volume := firstBallast; volume <= lastBallast; volume++ {
		for _, ext := range []string{".dat", ".idx", ".vif"} {
			errs = append(errs, os.RemoveAll(filepath.Join(dir, strconv.Itoa(volume)+ext)))
		}
	}
	return errors.Join(errs...)
}

// prepareBallast gives the smallest ballast to a server that is about to start, if its disk has room.
func prepareBallast(dir string, log *slog.Logger) error {
	disk, err := diskroom.Of(dir)
	if err != nil || disk.ForPacks() < store.Ballast {
		return err
	}
	base := filepath.Join(dir, strconv.Itoa(firstBallast))
	if err := prepareVolume(base, log); err != nil {
		return err
	}
	dat, err := os.OpenFile(base+".dat", os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer dat.Close()
	return unix.Fallocate(int(dat.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, store.Ballast)
}
