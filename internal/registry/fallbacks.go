package registry

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// tagFallback is the tag of one of a record's fallbacks: epoch root lasting outlived, in nanoseconds. It follows the head's build.
const tagFallback = 30

func (e *encoder) fallbacks(r *actor.Record) {
	for _, f := range r.Fallbacks {
		e.Uint(tagFallback)
		e.Uint(uint64(f.Epoch))
		e.root(r.UID, f.Root)
		e.Uint(uint64(f.Lasting))
		e.Uint(uint64(f.Outlived))
	}
}

func (d *decoder) fallback(r *actor.Record) (f actor.Fallback) {
	f.Epoch = actor.Epoch(d.number())
	f.Root = d.root(r.UID)
	if !f.Root.IsZero() {
		f.Build = r.Head.Build
	}
	f.Lasting = int64(d.number())
	f.Outlived = time.Duration(d.number())
	return f
}
