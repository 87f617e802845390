package registry

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// tagFallback is the tag of one of a record's fallbacks: epoch root lasting outlived, in nanoseconds. It follows the head's build.
const tagFallback = 30

// tagColdFallback is the tag of the cold bytes of the fallback just before it. It is left out if there are none.
const tagColdFallback = 40

func (e *encoder) fallbacks(r *actor.Record) {
	for _, f := range r.Fallbacks {
		e.Uint(tagFallback)
		e.Uint(uint64(f.Epoch))
		e.root(r.UID, f.Root)
		e.Uint(uint64(f.Lasting))
		e.Uint(uint64(f.Outlived))
		if f.Cold != 0 {
			e.Uint(tagColdFallback)
			e.Uint(uint64(f.Cold))
		}
		if f.BeforeSplit {
			e.Uint(tagBeforeSplit)
		}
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
	if ahead := *d; ahead.more() && ahead.number() == tagColdFallback {
		*d = ahead
		f.Cold = int64(d.number())
	}
	return f
}

// markBeforeSplit marks the fallback that has just been read.
func (d *decoder) markBeforeSplit(r *actor.Record) {
	n := len(r.Fallbacks)
	d.Require(n > 0)
	if n > 0 {
		r.Fallbacks[n-1].BeforeSplit = true
	}
}
