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

// rungs is what a guest knows of its place on the ladder.
type rungs struct {
	dir string // see Runtime.ImageDir

	mu       sync.Mutex
	rung     schedule.Rung
	raises   int     // counts the calls of Thaw and Fill, so that a Lower can tell that one overlapped it
	shrink   float64 // the image's size as a share of the memory in it, at the last lowering; zero before that
	overhead int64   // what the sandbox held then, apart from memory, image and cached files
	dropped  int64   // the bytes of cached files that parking has dropped, and that have not been asked for again
}

// Rung implements node.Instance.
func (g *guest) Rung() schedule.Rung {
	g.rungs.mu.Lock()
	defer g.rungs.mu.Unlock()
	return g.rungs.rung
}

// Lower implements node.Instance.
func (g *guest) Lower(ctx context.Context, to schedule.Rung) error {
	r := &g.rungs
	r.mu.Lock()
	from := r.rung
	raises := r.raises
	r.mu.Unlock()
	if to <= from {
		return nil
	}
	dir := ""
	if to == schedule.Parked {
		if dir = r.dir; dir == "" {
			return errors.New("this node has no folder for parked guests")
		}
	}
	defer g.countFaults()
	if err := g.sandbox.Lower(ctx, dir); err != nil {
		return fmt.Errorf("lower the guest to the rung %s: %w", to, err)
	}
	usage := g.sandbox.Usage()
	overhead := g.overhead()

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
	g.image.Memory.BeginAwakePeriod()
	if to == schedule.Parked {
		g.parkFiles()
	}
	return nil
}

// keepsFiles reports whether a parked guest keeps so many bytes of cached files, given all else that it holds.
// A small cache is mostly metadata, which the guest would only read again.
func keepsFiles(cached, rest int64) bool { return cached <= smallCache && cached+rest <= parkedRAM }

// parkFiles drops the cache of the guest's files, unless that is small.
func (g *guest) parkFiles() {
	cached := g.ownFileCache() + g.files.resident()
	if keepsFiles(cached, g.Resident()-cached) {
		return
	}
	g.dropFileCache()
	g.files.drop()
	g.image.Disk.BeginAwakePeriod()
	g.rungs.mu.Lock()
	defer g.rungs.mu.Unlock()
	g.rungs.dropped = cached
}

// raise puts the guest on the top rung, and starts to read back the files that parking dropped.
func (g *guest) raise() {
	g.rungs.mu.Lock()
	defer g.rungs.mu.Unlock()
	g.rungs.rung = schedule.Frozen
	g.rungs.raises++
	if g.rungs.dropped > 0 {
		g.rungs.dropped = 0
		g.files.startUsual()
	}
}

// Thaw implements node.Instance.
func (g *guest) Thaw() error {
	g.frozen.Store(false)
	g.raise()
	defer g.raise() // a Lower may have begun and ended in between
	return g.unlessHalted(g.sandbox.Thaw())
}

// Fill implements node.Instance.
func (g *guest) Fill(ctx context.Context) error {
	g.raise()
	var parts errgroup.Group
	parts.Go(func() error { return g.files.fill(ctx) })
	parts.Go(func() error {
		if err := g.sandbox.Raise(ctx); err != nil {
			return err
		}
		return g.sandbox.Fill(ctx)
	})
	return parts.Wait()
}

// overhead returns what the sandbox holds now, apart from the guest's memory, its image and its cached files.
func (g *guest) overhead() int64 {
	usage := g.sandbox.Usage()
	return max(0, g.sandbox.Resident()-usage.Present-usage.ImageInRAM-g.sandbox.FileCache())
}

// Footprint implements node.Instance.
func (g *guest) Footprint(on schedule.Rung) int64 {
	r := &g.rungs
	r.mu.Lock()
	rung, shrink := r.rung, r.shrink
	overhead, dropped := r.overhead, r.dropped
	r.mu.Unlock()

	resident := g.Resident()
	usage := g.sandbox.Usage()
	if on == schedule.Frozen {
		return resident - usage.ImageInRAM + usage.Lowered + usage.Stored + max(dropped, g.files.unfilled())
	}
	if on == rung {
		return resident
	}
	if shrink == 0 {
		shrink = usualShrink
		overhead = usualOverhead
	}
	// This is what the node holds for the guest outside its sandbox, and the sandbox itself.
	readAhead := g.files.resident()
	bytes := max(0, resident-g.ownResident()-readAhead) + min(overhead, g.overhead())
	files := g.ownFileCache() + readAhead
	if on == schedule.Compressed {
		return bytes + files + dropped + int64(shrink*float64(usage.Present+usage.Lowered))
	}
	if keepsFiles(files, bytes) {
		bytes += files
	}
	return bytes
}

// DiskBytes implements node.Instance.
func (g *guest) DiskBytes() int64 { return g.sandbox.Usage().ImageOnDisk }
