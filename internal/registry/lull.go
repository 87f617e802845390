package registry

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// lullLength is the longest that a lull lasts, and the least time between two tries at one. It is a judgement.
const lullLength = 10 * time.Second

// Lull spares a loop its polls while they would find nothing. It reads once, and then watches for the first change.
// A registry that keeps changing is thus polled, and one that does not is left alone. The zero Lull is ready for one goroutine's use.
type Lull struct {
	watched []schema.Span
	until   time.Time       // until is by the wall clock, as timers are.
	lasting context.Context // lasting ends with the lull.
}

// NoTimerIsDue reports whether Timers.Due is known to have nothing for some consecutive shares.
func (l *Lull) NoTimerIsDue(ctx context.Context, r *Registry, shares []int) bool {
	all := schema.Span{From: dueAt(shares[0], time.Time{}), To: dueAt(shares[len(shares)-1]+1, time.Time{})}
	return l.lasts(ctx, r, []schema.Span{all}, func() (soon []schema.Span) {
		for _, share := range shares {
			soon = append(soon, schema.Span{From: dueAt(share, time.Time{}), To: dueAt(share, l.until)})
		}
		return soon
	})
}

// NothingNeedsTheClock reports whether the registry is known to have nothing that ends by the service clock.
func (l *Lull) NothingNeedsTheClock(ctx context.Context, r *Registry) bool {
	spans := []schema.Span{schema.Prefixed(schema.WorkspacePrefix), schema.Prefixed(schema.ExpiringPrefix)}
	return l.lasts(ctx, r, spans, func() []schema.Span { return spans })
}

// lasts reports whether nothing in watched has changed since the spans that empty returns were found to have no keys.
func (l *Lull) lasts(ctx context.Context, r *Registry, watched []schema.Span, empty func() []schema.Span) bool {
	if left := time.Until(l.until); left <= 0 || left > lullLength {
		l.watched = watched
		l.until = time.Now().Add(lullLength).Round(0)
		l.lasting = r.beginLull(ctx, watched, empty())
	}
	return l.lasting.Err() == nil && slices.Equal(l.watched, watched)
}

// beginLull returns a context that ends with the lull. Any failure ends that, and so does a member that falls silent.
func (r *Registry) beginLull(ctx context.Context, watched, empty []schema.Span) context.Context {
	ctx, end := context.WithTimeout(ctx, lullLength)
	context.AfterFunc(ctx, end)
	since, err := r.List(ctx, schema.Span{From: schema.IdentityKey})
	hasKeys := func(s schema.Span) bool {
		kvs, _, err := r.Peek(ctx, s, 1)
		return err != nil || len(kvs) > 0
	}
	if err != nil || slices.ContainsFunc(empty, hasKeys) {
		end()
		return ctx
	}
	for _, s := range watched {
		go func() {
			defer end()
			_ = r.Follow(ctx, s, since, func(events []*mvccpb.Event) {
				if len(events) > 0 {
					end()
				}
			})
		}()
	}
	return ctx
}
