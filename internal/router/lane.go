package router

import (
	"context"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/mailbox"
)

// laneLinger is how long an unused lane remembers where its actor runs.
const laneLinger = 2 * time.Second

// lane keeps one router's requests for one actor in order. A request is sent only
// when it is first, or when the one before it is in a mailbox, and then to that
// same mailbox. Router.mu guards every field.
type lane struct {
	waiting []*trip // not yet delivered or answered, oldest first
	users   int     // those, and requests whose answers are on their way
	expiry  *time.Timer

	rec   actor.Record // the newest seen
	fresh bool         // nothing has shown rec to be out of date
}

// route is where an attempt goes.
type route struct {
	rec      actor.Record
	to       *member
	patience time.Duration
	ifWarm   bool
	after    uint64
}

func (r *Router) enter(t *trip) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.lanes[t.ID]
	if l == nil {
		l = new(lane)
		r.lanes[t.ID] = l
	}
	if len(l.waiting) >= mailbox.MaxLetters {
		return actor.Errorf(actor.Overloaded, "%d requests are waiting for this actor: send fewer at once", len(l.waiting))
	}
	if l.expiry != nil {
		l.expiry.Stop()
	}
	r.counter++
	t.lane, t.counter = l, r.counter
	l.waiting, l.users = append(l.waiting, t), l.users+1
	return nil
}

// exit follows the end of a request's answer.
func (r *Router) exit(t *trip) {
	r.stepAside(t)
	r.mu.Lock()
	defer r.mu.Unlock()
	l := t.lane
	if l.users--; l.users > 0 {
		return
	}
	l.expiry = time.AfterFunc(laneLinger, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if l.users == 0 && r.lanes[t.ID] == l {
			delete(r.lanes, t.ID)
		}
	})
}

// stepAside follows a request's delivery, or its final refusal.
func (r *Router) stepAside(t *trip) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(t.lane.waiting, t); i >= 0 {
		t.lane.nudge(i + 1)
		t.lane.waiting = slices.Delete(t.lane.waiting, i, i+1)
	}
}

// setQueued says which mailbox t is in, or nil if it is in none.
func (r *Router) setQueued(t *trip, at *route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.queued = at
	if i := slices.Index(t.lane.waiting, t); i >= 0 {
		t.lane.nudge(i + 1)
	}
}

func (l *lane) nudge(i int) {
	if i < len(l.waiting) {
		select {
		case l.waiting[i].nudged <- struct{}{}:
		default:
		}
	}
}

// awaitTurn returns the route of the request that t may follow, or nil once t is first.
func (r *Router) awaitTurn(ctx context.Context, t *trip, mayFollow bool) (*route, error) {
	for {
		r.mu.Lock()
		var follow *route
		i := slices.Index(t.lane.waiting, t)
		if i > 0 && mayFollow {
			if before := t.lane.waiting[i-1]; before.queued != nil {
				follow = new(*before.queued)
				follow.after = before.counter
			}
		}
		r.mu.Unlock()
		if i <= 0 || follow != nil {
			return follow, nil
		}
		select {
		case <-t.nudged:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// remembered returns the lane's record, if that names a holder that is worth a try.
func (r *Router) remembered(l *lane) (actor.Record, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return l.rec, l.fresh && l.rec.Held()
}

// remember returns the newer of rec and what the lane has seen, so that its fences never fall.
func (r *Router) remember(l *lane, rec actor.Record) actor.Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	if rec.Revision >= l.rec.Revision {
		l.rec, l.fresh = rec, true
	}
	return l.rec
}

func (r *Router) doubtRecord(l *lane) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l.fresh = false
}

// undone reports whether the lane has seen a rollback since rec.
func (r *Router) undone(l *lane, rec actor.Record) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return l.rec.UID == rec.UID && l.rec.Rollbacks > rec.Rollbacks
}
