package daemon

import (
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
)

// sandboxMemory is about what a small guest holds beside its own pages: its sentry, and what it uses of its template's memory.
const sandboxMemory = 32 << 20

// wholeRoom says whether a small actor may be loaded whole. That spares it some tens of milliseconds, and a wake that finds
// no RAM or no processor for it loses seconds. journal/small-actors.md has the figures.
type wholeRoom struct {
	free       atomic.Int64 // free is the RAM that the guests could have, less what the busy ones need.
	processors cgroup.BusyMeter
}

// has reports whether there is RAM for two more guests with so many bytes of their own: this one, and the next to wake.
func (r *wholeRoom) has(bytes int64) bool {
	return 2*(sandboxMemory+bytes) <= r.free.Load() && !r.processors.IsBusy()
}
