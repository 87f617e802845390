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

// These values are judgements.
const (
	// templateMountTimeout is how long a start waits for its template's mount, once its own is there.
	// Both take milliseconds, unless the store is away.
	// An actor whose own packs are cached then wakes without sharing.
	templateMountTimeout = time.Second
	// leaveTemplateTimeout tells a guest that waits for a damaged page from one that is only busy,
	// as it is during a large save.
	leaveTemplateTimeout = 10 * time.Second
	// chargeMaxAge is how long an estimate of sharedCharge is used. The kernel adds up its statistics for each.
	chargeMaxAge = 100 * time.Millisecond
	// steadyChargeMaxAge takes its place while the sandbox's size stays within chargeSlack.
	steadyChargeMaxAge = 10 * time.Second
	chargeSlack        = 1 << 20
)

// OpenTemplate opens a template's disk, for the mount that its actors share. See templatemount.Config.
func (rt *Runtime) OpenTemplate(ctx context.Context, t actor.Template) (templatemount.Image, error) {
	image, err := rt.Engine.Open(ctx, t.UID, t.Root)
	if err != nil {
		return nil, err
	}
	timed := timedDisk{Device: image.Disk, metrics: rt.Metrics, reads: new(progress)}
	return templateImage{Space: image.Disk, timed: timed, image: image}, nil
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
//	what templatemount.Handle.Hint returned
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

// templateRoot returns the root of the template's mount for gvisor.Options, or nil if the guest is not to share it.
func (inst *instance) templateRoot(ctx context.Context) *os.File {
	ctx, cancel := context.WithTimeout(ctx, templateMountTimeout)
	defer cancel()
	return inst.share.Root(ctx, inst)
}

// LeaveTemplate implements templatemount.User.
func (inst *instance) LeaveTemplate(cause error) {
	inst.mu.Lock()
	sandbox := inst.sandbox
	inst.mu.Unlock()
	if sandbox == nil {
		// The start fails, and the next one does not share. It may have no need of the damaged page, so this is not %w.
		inst.FailIO(fmt.Errorf("%v", cause))
		return
	}
	stuck := time.AfterFunc(leaveTemplateTimeout, func() { inst.FailIO(cause) })
	defer stuck.Stop()
	if err := sandbox.LeaveTemplate(); err != nil && sandbox.Err() == nil {
		inst.FailIO(cause)
	}
}

// diskErr returns the failure, if any, of the two mounts that the guest reads from.
func (inst *instance) diskErr() error {
	if err := inst.volume.Err(); err != nil {
		return err
	}
	return inst.share.Err()
}

// ownResident returns the bytes of RAM that the sandbox holds, apart from the template's pages.
func (inst *instance) ownResident() int64 { return max(inst.sandbox.Resident()-inst.sharedCharge(), 0) }

// ownFileCache returns the bytes of the sandbox's file cache that are of the guest's own volume.
func (inst *instance) ownFileCache() int64 {
	return max(inst.sandbox.FileCache()-inst.sharedCharge(), 0)
}

// charge is a recent result of sharedCharge.
type charge struct {
	mu       sync.Mutex
	bytes    int64
	at       time.Time
	resident int64 // resident is what the sandbox held then.
}

// sharedCharge returns the bytes of the template's pages that the kernel charges to this sandbox, because it was the first to
// touch them. The node counts those once for all. The result errs low, since the volume's own cache is taken at its highest.
func (inst *instance) sharedCharge() int64 {
	shared := inst.share.Cached()
	if shared == 0 {
		return 0
	}
	c := &inst.charge
	c.mu.Lock()
	defer c.mu.Unlock()
	resident := inst.sandbox.Resident()
	changed := max(resident-c.resident, c.resident-resident) > chargeSlack
	if age := time.Since(c.at); age > chargeMaxAge && changed || age > steadyChargeMaxAge {
		c.resident = resident
		c.bytes = max(inst.sandbox.FileCache()-inst.sandbox.UnwrittenFiles()-inst.volume.Cached(), 0)
		c.at = time.Now()
	}
	return min(c.bytes, shared)
}

// dropFileCache frees the cache of the guest's own files. The kernel also frees the template's pages that it charges
// to this sandbox. Other actors want those, so the node reads them again, and from then on they are charged to it.
func (inst *instance) dropFileCache() {
	hadShared := inst.sharedCharge() > 0
	inst.volume.ForgetCached()
	inst.sandbox.DropFileCache()
	inst.charge.mu.Lock()
	inst.charge.at = time.Time{}
	inst.charge.mu.Unlock()
	if hadShared {
		inst.share.Refill()
	}
}
