package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A disk serves reads in turn, so a fault waits for all that the sweeps have asked for: 5 ms behind twelve stretches.
// Large sweeps therefore keep only as many in flight as the disk needs, and fewer while other guests have faults.
// journal/sweeps.md has the measurements.
const (
	// LargeSweep is the fewest pages of a large sweep.
	LargeSweep = 64 << 20 / actor.PageSize
	// Large sweeps have usualDepth reads in flight, or politeDepth for politeFor after the fault of a guest that has no such sweep.
	usualDepth  = 14
	politeDepth = 2
	politeFor   = 5 * time.Millisecond

	// The disk's rate is the best of its last rateSamples, each over rateBytes. It is forgotten after rateLife, so that a
	// disk which was only busy is tried again. All three are judgements.
	rateSamples = 8
	rateBytes   = 32 << 20
	rateLife    = 10 * time.Minute
	// quickDisk is the rate, in bytes a second, below which a sweep's time is the disk's and not the processors'.
	quickDisk = 800e6
)

// A sweepDisk paces the reads of large sweeps, and measures how quick they are. The zero value is ready.
type sweepDisk struct {
	mu        sync.Mutex
	owners    map[actor.UID]int // owners counts the large sweeps in progress that read each owner's packs.
	lastFault time.Time         // lastFault is that of any other owner.
	reads     int               // reads counts those in flight.
	waiting   []chan struct{}   // waiting has the reads that are held back, the oldest first.

	busy     time.Duration // busy is how long reads have been in flight, up to lastMove, since the last sample.
	bytes    int           // bytes is what they have brought in that time.
	lastMove time.Time
	rates    []float64 // rates has the latest samples, the oldest first.
}

type largeSweepKey struct{}

// begin counts a large sweep until end is called. Its reads must be made under the new context.
func (d *sweepDisk) begin(ctx context.Context, stretches []Stretch) (_ context.Context, end func()) {
	count := func(change int) {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.owners == nil {
			d.owners = map[actor.UID]int{}
		}
		for _, s := range stretches {
			d.owners[s.Pack.Owner] += change
			if d.owners[s.Pack.Owner] == 0 {
				delete(d.owners, s.Pack.Owner)
			}
		}
	}
	count(1)
	return context.WithValue(ctx, largeSweepKey{}, true), func() { count(-1) }
}

// noteFault says that a guest waits for one of owner's packs.
func (d *sweepDisk) noteFault(owner actor.UID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.owners[owner] == 0 {
		d.lastFault = time.Now()
	}
}

// do calls read, which brings n bytes, when its turn has come. Only the reads of large sweeps wait for one.
func (d *sweepDisk) do(ctx context.Context, n int, read func() error) (err error) {
	if ctx.Value(largeSweepKey{}) == nil {
		return read()
	}
	turn := make(chan struct{})
	d.move(func() { d.waiting = append(d.waiting, turn) })
	select {
	case <-turn:
		err = read()
	case <-ctx.Done():
		err = ctx.Err()
	}
	d.move(func() {
		if i := slices.Index(d.waiting, turn); i >= 0 {
			d.waiting = slices.Delete(d.waiting, i, i+1)
			return
		}
		d.reads--
		if err == nil {
			d.bytes += n
		}
	})
	return err
}

// move calls change with the lock held. It keeps the measurement up to date, and begins the reads that may go.
func (d *sweepDisk) move(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if d.reads > 0 {
		d.busy += now.Sub(d.lastMove)
	}
	d.lastMove = now
	change()
	if d.bytes >= rateBytes {
		d.rates = append(d.rates[max(0, len(d.rates)+1-rateSamples):], float64(d.bytes)/d.busy.Seconds())
		d.bytes = 0
		d.busy = 0
	}
	depth := usualDepth
	if now.Sub(d.lastFault) < politeFor {
		depth = politeDepth
	}
	for d.reads < depth && len(d.waiting) > 0 {
		d.reads++
		close(d.waiting[0])
		d.waiting = d.waiting[1:]
	}
}

// slowness returns how many times as long as on a quick disk a sweep is expected to take. It is at least 1.
func (d *sweepDisk) slowness() float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.rates) == 0 || time.Since(d.lastMove) > rateLife {
		return 1
	}
	return max(quickDisk/slices.Max(d.rates), 1)
}

// DiskSlowness returns how many times as long as on a quick disk a sweep of this machine's disk has lately taken. It is at least 1.
func (r *Reader) DiskSlowness() float64 {
	if r.sweeps == nil {
		return 1
	}
	return r.sweeps.large.slowness()
}
