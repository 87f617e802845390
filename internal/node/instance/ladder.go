package instance

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

const (
	// Until a guest has been lowered, Footprint goes by what real workspaces showed (journal/parking.md):
	// their memory shrinks to a quarter, and the sandbox holds up to 70 MiB once its sentry has collected.
	usualShrink   = 0.25
	usualOverhead = 70 << 20

	// parkedRAM is the most that a parked guest may hold and still keep cached files. We promise 100 MiB for a real workspace.
	parkedRAM = 96 << 20
)

// rungs is what an instance knows of its place on the ladder.
type rungs struct {
	// dir is Runtime.ImageDir.
	dir string

	mu   sync.Mutex
	rung schedule.Rung
	// raises counts the calls of raise, so that a Lower can tell that a Thaw or a Fill overlapped it.
	raises int
	// shrink is the image's size as a share of the memory in it, at the last lowering. It is zero before the first.
	shrink float64
	// overhead is what the sandbox held at that time, apart from memory, image and cached files.
	overhead int64
	// dropped is the bytes of cached files that parking has dropped, and that have not been asked for again.
	dropped int64
}

// Rung implements node.Instance.
func (inst *instance) Rung() schedule.Rung {
	inst.rungs.mu.Lock()
	defer inst.rungs.mu.Unlock()
	return inst.rungs.rung
}

// Lower implements node.Instance.
func (inst *instance) Lower(ctx context.Context, to schedule.Rung) error {
	dir := ""
	if to == schedule.Parked {
		dir = inst.rungs.dir
		if dir == "" {
			return errors.New("this node has no folder for parked guests")
		}
		if inst.image.Memory.IsAlwaysSwept() {
			return inst.Unload(ctx) // The packs load faster than an image, which would be as large.
		}
	}
	return inst.lower(to, func() error { return inst.sandbox.Lower(ctx, dir) })
}

// Unload implements node.Instance.
func (inst *instance) Unload(ctx context.Context) error {
	return inst.lower(schedule.Parked, func() error { return inst.sandbox.Unload(ctx) })
}

// lower puts the guest on a rung. free takes its memory from the sandbox.
func (inst *instance) lower(to schedule.Rung, free func() error) error {
	r := &inst.rungs
	r.mu.Lock()
	from := r.rung
	raises := r.raises
	r.mu.Unlock()
	if to <= from {
		return nil
	}
	defer inst.countFaults()
	if err := free(); err != nil {
		return fmt.Errorf("lower the guest to the rung %s: %w", to, err)
	}
	usage := inst.sandbox.Usage()
	overhead := inst.overhead()

	r.mu.Lock()
	if r.raises != raises {
		r.mu.Unlock()
		return errors.New("the guest was wanted while it was being lowered")
	}
	r.rung = to
	r.overhead = overhead
	if usage.Lowered > 0 {
		r.shrink = float64(max(usage.ImageInRAM, usage.ImageOnDisk)) / float64(usage.Lowered)
	}
	r.mu.Unlock()
	inst.image.Memory.BeginAwakePeriod()
	if to == schedule.Parked {
		inst.parkFiles()
	}
	return nil
}

// keepsFiles reports whether a parked guest keeps so many bytes of cached files, given all else that it holds.
// A small cache is mostly metadata, which the guest would only read again.
func keepsFiles(cached, rest int64) bool { return cached <= smallCache && cached+rest <= parkedRAM }

// parkFiles drops the cache of the guest's files, unless that is small.
func (inst *instance) parkFiles() {
	cached := inst.ownFileCache() + inst.files.resident()
	if keepsFiles(cached, inst.Resident()-cached) {
		return
	}
	inst.dropFileCache()
	inst.files.drop()
	inst.image.Disk.BeginAwakePeriod()
	inst.rungs.mu.Lock()
	defer inst.rungs.mu.Unlock()
	inst.rungs.dropped = cached
}

// raise puts the guest on the top rung, and starts to read back the files that parking dropped.
func (inst *instance) raise() {
	inst.rungs.mu.Lock()
	defer inst.rungs.mu.Unlock()
	inst.rungs.rung = schedule.Frozen
	inst.rungs.raises++
	if inst.rungs.dropped > 0 {
		inst.rungs.dropped = 0
		inst.files.startUsual()
	}
}

// Thaw implements node.Instance.
func (inst *instance) Thaw() error {
	inst.frozen.Store(false)
	inst.raise()
	defer inst.raise() // A Lower may have begun and ended in between.
	return inst.unlessHalted(inst.sandbox.Thaw())
}

// Fill implements node.Instance.
func (inst *instance) Fill(ctx context.Context) error {
	inst.raise()
	var parts errgroup.Group
	parts.Go(func() error { return inst.files.fill(ctx) })
	parts.Go(func() error {
		if err := inst.sandbox.Raise(ctx); err != nil {
			return err
		}
		return inst.sandbox.Fill(ctx)
	})
	return parts.Wait()
}

// overhead returns what the sandbox holds now, apart from the guest's memory, its image and its cached files.
func (inst *instance) overhead() int64 {
	usage := inst.sandbox.Usage()
	return max(0, inst.sandbox.Resident()-usage.Present-usage.ImageInRAM-inst.sandbox.FileCache())
}

// Footprint implements node.Instance.
func (inst *instance) Footprint(on schedule.Rung) int64 {
	r := &inst.rungs
	r.mu.Lock()
	rung := r.rung
	shrink := r.shrink
	overhead := r.overhead
	dropped := r.dropped
	r.mu.Unlock()

	resident := inst.Resident()
	usage := inst.sandbox.Usage()
	if on == schedule.Frozen {
		return resident - usage.ImageInRAM + usage.Lowered + usage.Stored + max(dropped, inst.files.unfilled())
	}
	if on == rung {
		return resident
	}
	if shrink == 0 {
		shrink = usualShrink
		overhead = usualOverhead
	}
	// This is what the node holds for the guest outside its sandbox, and the sandbox itself.
	readAhead := inst.files.resident()
	bytes := max(0, resident-inst.ownResident()-readAhead) + min(overhead, inst.overhead())
	files := inst.ownFileCache() + readAhead
	if on == schedule.Compressed {
		return bytes + files + dropped + int64(shrink*float64(usage.Present+usage.Lowered))
	}
	if keepsFiles(files, bytes) {
		bytes += files
	}
	return bytes
}

// DiskBytes implements node.Instance.
func (inst *instance) DiskBytes() int64 { return inst.sandbox.Usage().ImageOnDisk }
