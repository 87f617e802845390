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

// has reports whether each worker has RAM for two guests with so many bytes of their own: one that runs, and one that is being saved.
func (r *wholeRoom) has(bytes int64) bool {
	return 2*(sandboxMemory+bytes) <= r.perWorker.Load() && !r.processors.IsBusy()
}
