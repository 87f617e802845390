package instance

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/templatemount"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

const (
	// mountPatience is how long a start waits for its template's mount, once its own is there. Both take milliseconds,
	// unless the store is away. An actor whose own packs are cached then wakes without sharing.
	mountPatience = time.Second
	// leavePatience tells a guest that waits for a damaged page from one that is only busy, as it is during a large save.
	leavePatience = 10 * time.Second
	// chargeLife is how long an estimate of sharedCharge is used. The kernel adds up its statistics for each.
	chargeLife = 100 * time.Millisecond
)

// OpenTemplate is for templatemount.Config.
func (rt *Runtime) OpenTemplate(ctx context.Context, t actor.Template) (templatemount.Image, error) {
	image, err := rt.Engine.Open(ctx, t.UID, t.Root)
	if err != nil {
		return nil, err
	}
	return templateImage{image.Disk, timedDisk{image.Disk, rt.Metrics, new(progress)}, image}, nil
}

// templateImage implements templatemount.Image.
type templateImage struct {
	*checkpoint.Space
	timed volume.Device
	image *checkpoint.Image
}

func (t templateImage) ReadAt(p []byte, off int64) error { return t.timed.ReadAt(p, off) }
func (t templateImage) Close()                           { t.image.Close() }

// If a guest shares its template's files, the kernel state of its checkpoint begins with a hint for the next mount of that template:
//
//	"TSH1"
//	the hint's length, in 4 bytes, little-endian
//	what templatemount.Share.Hint returned
//	the rest, as names.go describes
const hintMagic = "TSH1"

func joinHint(hint, rest []byte) []byte {
	if len(hint) == 0 {
		return rest
	}
	return slices.Concat(binary.LittleEndian.AppendUint32([]byte(hintMagic), uint32(len(hint))), hint, rest)
}

func splitHint(state []byte) (hint, rest []byte) {
	rest, ok := bytes.CutPrefix(state, []byte(hintMagic))
	if !ok || len(rest) < 4 {
		return nil, state
	}
	size := min(int(binary.LittleEndian.Uint32(rest)), len(rest)-4)
	return rest[4:][:size], rest[4+size:]
}

// templateRoot is for sandbox.Options.
func (g *guest) templateRoot(ctx context.Context) *os.File {
	ctx, cancel := context.WithTimeout(ctx, mountPatience)
	defer cancel()
	return g.share.Root(ctx, g)
}

// LeaveTemplate implements templatemount.User.
func (g *guest) LeaveTemplate(cause error) {
	g.mu.Lock()
	box := g.sandbox
	g.mu.Unlock()
	if box == nil {
		// The start fails, and the next one does not share. It may have no need of the damaged page, so this is not %w.
		g.FailIO(fmt.Errorf("%v", cause))
		return
	}
	stuck := time.AfterFunc(leavePatience, func() { g.FailIO(cause) })
	defer stuck.Stop()
	if err := box.LeaveTemplate(); err != nil && box.Err() == nil {
		g.FailIO(cause)
	}
}

// diskErr returns the failure, if any, of the two mounts that the guest reads from.
func (g *guest) diskErr() error {
	if err := g.volume.Err(); err != nil {
		return err
	}
	return g.share.Err()
}

// ownResident returns the bytes of RAM that the sandbox holds, apart from the template's pages.
func (g *guest) ownResident() int64 { return max(g.sandbox.Resident()-g.sharedCharge(), 0) }

// ownFileCache returns the bytes of the sandbox's file cache that are of the guest's own volume.
func (g *guest) ownFileCache() int64 {
	return max(g.sandbox.FileCache()-g.sharedCharge(), 0)
}

// charge is a recent result of sharedCharge.
type charge struct {
	mu    sync.Mutex
	bytes int64
	at    time.Time
}

// sharedCharge returns the bytes of the template's pages that the kernel charges to this sandbox, because it was the first to
// touch them. The node counts those once for all. The result errs low, since the volume's own cache is taken at its highest.
func (g *guest) sharedCharge() int64 {
	shared := g.share.Cached()
	if shared == 0 {
		return 0
	}
	c := &g.charge
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.at) > chargeLife {
		c.bytes = max(g.sandbox.FileCache()-g.sandbox.UnwrittenFiles()-g.volume.Cached(), 0)
		c.at = time.Now()
	}
	return min(c.bytes, shared)
}

// dropFileCache frees the cache of the guest's own files. The kernel also frees the template's pages that it charges
// to this sandbox. Other actors want those, so the node reads them again, and from then on they are charged to it.
func (g *guest) dropFileCache() {
	hadShared := g.sharedCharge() > 0
	g.volume.ForgetCached()
	g.sandbox.DropFileCache()
	g.charge.mu.Lock()
	g.charge.at = time.Time{}
	g.charge.mu.Unlock()
	if hadShared {
		g.share.Refill()
	}
}
