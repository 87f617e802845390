package token

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// These times are judgements.
const (
	// refreshEvery is how often the registry is asked, while tokens that can be revoked are in use.
	refreshEvery = time.Second
	// inUseFor is how long such tokens count as in use after the last was seen. A cluster without them asks nothing.
	inUseFor = 10 * time.Minute
	// freshFor is how long a copy of the revocations admits new requests, from when it was asked for.
	freshFor = 5 * time.Second
	// graceFor is how long it lets the requests in progress go on.
	graceFor = time.Minute
)

var errStale = actor.Errorf(actor.NotDelivered,
	"this router cannot reach the registry, to see if the token has been revoked: try again, or use another")

// revocations is a router's copy of the revoked ids.
type revocations struct {
	registry Registry
	// refreshWanted has a value when a request waits for a fresh copy.
	refreshWanted chan struct{}

	mu  sync.Mutex
	ids map[string]bool
	// freshAsOf is a time before which every revocation is in ids.
	freshAsOf time.Time
	// refreshed is closed and replaced when freshAsOf moves.
	refreshed chan struct{}
	// lastUsed is when a token that can be revoked was last in use.
	lastUsed time.Time
	watched  map[*watchedGrant]bool
}

// watchedGrant is the grant of a request in progress, which must end if the grant does.
type watchedGrant struct {
	Grant
	end context.CancelCauseFunc
}

func newRevocations(r Registry) *revocations {
	return &revocations{
		registry:      r,
		refreshWanted: make(chan struct{}, 1),
		ids:           map[string]bool{},
		refreshed:     make(chan struct{}),
		watched:       map[*watchedGrant]bool{},
	}
}

// checkGrant returns an error if g has expired or, as far as this copy knows, been revoked.
func (r *revocations) checkGrant(g Grant, now time.Time) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checkGrantLocked(g, now)
}

func (r *revocations) checkGrantLocked(g Grant, now time.Time) error {
	switch {
	case !g.Expires.IsZero() && !now.Before(g.Expires):
		return actor.Errorf(actor.Unauthenticated, "this token expired at %s: get a new one", g.Expires.Format(time.RFC3339))
	case r.ids[g.TenantID]:
		return actor.Errorf(actor.Unauthenticated, "this token has ended, since tenant %q has been deleted", g.Tenant)
	case slices.ContainsFunc(g.Lineage, func(id string) bool { return r.ids[id] }):
		return actor.Errorf(actor.Unauthenticated, "this token has been revoked: get a new one")
	}
	return nil
}

// awaitFresh returns once the copy is fresh.
func (r *revocations) awaitFresh(ctx context.Context) error {
	began := time.Now()
	for {
		r.mu.Lock()
		fresh := began.Sub(r.freshAsOf) < freshFor
		refreshed := r.refreshed
		r.lastUsed = time.Now()
		r.mu.Unlock()
		if fresh {
			return nil
		}
		select {
		case r.refreshWanted <- struct{}{}:
		default:
		}
		select {
		case <-refreshed:
		case <-ctx.Done():
			return errStale
		}
	}
}

func (r *revocations) watch(ctx context.Context, g Grant) (context.Context, func()) {
	ctx, end := context.WithCancelCause(ctx)
	u := &watchedGrant{g, end}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watched[u] = true
	return ctx, func() {
		end(nil)
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.watched, u)
	}
}

func (r *revocations) add(ids []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		r.ids[id] = true
	}
}

func (r *revocations) run(ctx context.Context) {
	var refreshing sync.WaitGroup
	defer refreshing.Wait()
	// It has its own goroutine, so that tokens still expire while the registry does not answer.
	refreshing.Go(func() { r.keepFresh(ctx) })
	endInvalid := time.Tick(refreshEvery)
	for {
		select {
		case <-ctx.Done():
			return
		case <-endInvalid:
			r.endInvalid(time.Now())
		}
	}
}

// endInvalid ends the requests whose grants no longer hold.
func (r *revocations) endInvalid(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for u := range r.watched {
		err := r.checkGrantLocked(u.Grant, now)
		if len(u.Lineage) > 0 {
			r.lastUsed = now
			if err == nil && now.Sub(r.freshAsOf) > graceFor {
				err = errStale
			}
		}
		if err != nil {
			u.end(err)
		}
	}
}

func (r *revocations) keepFresh(ctx context.Context) {
	var revision int64
	tick := time.Tick(refreshEvery)
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.refreshWanted:
		case <-tick:
			r.mu.Lock()
			idle := time.Since(r.lastUsed) > inUseFor
			r.mu.Unlock()
			if idle {
				continue
			}
		}
		asked := time.Now()
		ids, upTo, err := r.registry.Revoked(ctx, revision)
		if err != nil {
			continue
		}
		revision = upTo
		r.add(ids)
		r.mu.Lock()
		close(r.refreshed)
		r.freshAsOf = asked
		r.refreshed = make(chan struct{})
		r.mu.Unlock()
	}
}
