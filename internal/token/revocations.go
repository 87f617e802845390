package token

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// While tokens that can be revoked are in use, the registry is asked this often.
	refreshEvery = time.Second
	// They are in use for this long after the last one was seen. A cluster without them pays nothing.
	inUseFor = 10 * time.Minute
	// A copy lets requests in for freshFor after it was asked for, and lets those that are in go on for graceFor.
	freshFor, graceFor = 5 * time.Second, time.Minute
	// forgetEvery is the time between looks for revocations that have outlived their tokens.
	forgetEvery = time.Hour
)

var errStale = actor.Errorf(actor.NotDelivered,
	"this router cannot reach the registry, to see if the token has been revoked: try again, or use another")

// revocations is a router's copy of the revoked ids.
type revocations struct {
	registry Registry
	wanted   chan struct{} // has a value when a request waits for a fresh copy

	mu        sync.Mutex
	ids       map[string]bool
	asOf      time.Time     // ids has all that were revoked before this
	refreshed chan struct{} // closed and replaced when asOf moves
	used      time.Time
	users     map[*user]bool
}

// user is something that goes on only while its grant holds.
type user struct {
	Grant
	end context.CancelCauseFunc
}

func newRevocations(r Registry) *revocations {
	return &revocations{
		registry:  r,
		wanted:    make(chan struct{}, 1),
		ids:       map[string]bool{},
		refreshed: make(chan struct{}),
		users:     map[*user]bool{},
	}
}

// refusal says why g no longer holds, as far as this copy knows.
func (r *revocations) refusal(g Grant, now time.Time) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.refusalLocked(g, now)
}

func (r *revocations) refusalLocked(g Grant, now time.Time) error {
	switch {
	case !g.Expires.IsZero() && !now.Before(g.Expires):
		return actor.Errorf(actor.Unauthenticated, "this token expired at %s: get a new one", g.Expires.Format(time.RFC3339))
	case slices.ContainsFunc(g.Lineage, func(id string) bool { return r.ids[id] }):
		return actor.Errorf(actor.Unauthenticated, "this token has been revoked: get a new one")
	}
	return nil
}

// await returns once the copy is fresh.
func (r *revocations) await(ctx context.Context) error {
	for began := time.Now(); ; {
		r.mu.Lock()
		fresh := began.Sub(r.asOf) < freshFor
		refreshed := r.refreshed
		r.used = time.Now()
		r.mu.Unlock()
		if fresh {
			return nil
		}
		select {
		case r.wanted <- struct{}{}:
		default:
		}
		select {
		case <-refreshed:
		case <-ctx.Done():
			return errStale
		}
	}
}

func (r *revocations) while(ctx context.Context, g Grant) (context.Context, func()) {
	ctx, end := context.WithCancelCause(ctx)
	u := &user{g, end}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.users[u] = true
	return ctx, func() {
		end(nil)
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.users, u)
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
	refreshing.Go(func() { r.keepFresh(ctx) }) // apart, so that tokens expire while the registry is silent
	review := time.Tick(refreshEvery)
	forget := time.Tick(forgetEvery)
	for {
		select {
		case <-ctx.Done():
			return
		case <-review:
			r.review(time.Now())
		case <-forget:
			horizon := ForgetHorizon(time.Now())
			r.mu.Lock()
			maps.DeleteFunc(r.ids, func(id string, _ bool) bool { return id < horizon })
			r.mu.Unlock()
		}
	}
}

// review ends the users whose grants no longer hold.
func (r *revocations) review(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for u := range r.users {
		err := r.refusalLocked(u.Grant, now)
		if len(u.Lineage) > 0 {
			r.used = now
			if err == nil && now.Sub(r.asOf) > graceFor {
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
	for tick := time.Tick(refreshEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-r.wanted:
		case <-tick:
			r.mu.Lock()
			idle := time.Since(r.used) > inUseFor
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
		r.asOf = asked
		r.refreshed = make(chan struct{})
		r.mu.Unlock()
	}
}
