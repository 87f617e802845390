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
	perWorker  atomic.Int64 // perWorker is the actors' RAM, divided among the workers.
	processors cgroup.BusyMeter
}

// has reports whether every worker could run a guest with so many bytes of its own, and half as many again for its tools.
func (r *wholeRoom) has(bytes int64) bool {
	return sandboxMemory+bytes*3/2 <= r.perWorker.Load() && !r.processors.IsBusy()
}
