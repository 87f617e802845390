package router

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
)

// lane is this router's requests for one actor. Router.mu guards every field.
type lane struct {
	mailbox.RouterQueue[route]
	users  int // those that wait in it, and those whose answers are on their way
	expiry *time.Timer
	// obstacle is why a node last turned one of them back as busy. It is empty once one has been delivered.
	obstacle string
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
	r.counter++
	t.lane = l
	t.place = &mailbox.Place[route]{Counter: r.counter, Nudge: t.nudge}
	if l.Enter(t.place) != nil {
		return actor.Errorf(actor.Overloaded, "%d requests are waiting for this actor: send fewer at once", mailbox.MaxRequests)
	}
	if l.expiry != nil {
		l.expiry.Stop()
	}
	l.users++
	return nil
}

// exit follows the end of a request's answer.
func (r *Router) exit(t *trip) {
	r.stepAside(t)
	r.mu.Lock()
	defer r.mu.Unlock()
	l := t.lane
	l.users--
	if l.users > 0 {
		return
	}
	l.expiry = time.AfterFunc(mailbox.RouterQueueLinger, func() {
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
	t.lane.Leave(t.place)
}

// setQueued says which mailbox t is in, or nil if it is in none.
func (r *Router) setQueued(t *trip, at *route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.lane.SetQueued(t.place, at)
}

// noteObstacle records what holds up the first request of a lane, and so all those behind it.
func (r *Router) noteObstacle(l *lane, obstacle string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l.obstacle = obstacle
}

// whyQueued says why a request did not get its turn.
func (r *Router) whyQueued(l *lane) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.obstacle == "" {
		return "earlier requests were still waiting"
	}
	return "earlier requests were still waiting: " + l.obstacle
}

func (t *trip) nudge() {
	select {
	case t.nudged <- struct{}{}:
	default:
	}
}

// awaitTurn returns the route of the request that t may follow, or nil once t is first.
func (r *Router) awaitTurn(ctx context.Context, t *trip, mayFollow bool) (*route, error) {
	for {
		r.mu.Lock()
		follow, after, ok := t.lane.Turn(t.place, mayFollow)
		r.mu.Unlock()
		if follow != nil {
			follow.after = after
		}
		if ok {
			return follow, nil
		}
		select {
		case <-t.nudged:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Held returns how many of this router's requests have been neither delivered nor refused.
func (r *Router) Held() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.lanes {
		n += l.Len()
	}
	return n
}

func (r *Router) remembered(l *lane) (actor.Record, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return l.Remembered()
}

func (r *Router) remember(l *lane, rec actor.Record) actor.Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return l.Remember(rec)
}

func (r *Router) doubtRecord(l *lane) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l.Doubt()
}

func (r *Router) undone(l *lane, rec actor.Record) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return l.Undone(rec)
}
