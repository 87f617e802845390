package mailbox

import (
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// RouterQueueLinger is how long an unused lane is worth keeping, for it knows where its actor runs.
const RouterQueueLinger = 2 * time.Second

// RouterQueue is the router's half of the rule. It keeps one router's requests for one actor in order:
// a request is sent only when it is first, or when the one before it is in a mailbox, and then to
// that same mailbox. R is the route to one. The zero value is empty. It is not safe for concurrent use.
type RouterQueue[R any] struct {
	waiting []*Place[R] // not yet delivered or answered, oldest first

	rec   actor.Record // the newest seen
	fresh bool         // nothing has shown rec to be out of date
}

// Place is a request's place in a lane.
type Place[R any] struct {
	Counter uint64
	Nudge   func() // is called when its turn may have come
	queued  *R
}

// Enter puts p last, or returns ErrFull.
func (l *RouterQueue[R]) Enter(p *Place[R]) error {
	if len(l.waiting) >= MaxRequests {
		return ErrFull
	}
	l.waiting = append(l.waiting, p)
	return nil
}

// Len returns how many requests wait.
func (l *RouterQueue[R]) Len() int { return len(l.waiting) }

// Leave follows a request's delivery, or its final refusal.
func (l *RouterQueue[R]) Leave(p *Place[R]) {
	if i := l.nudgeNext(p); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
	}
}

// SetQueued says which mailbox p is in, or nil if it is in none.
func (l *RouterQueue[R]) SetQueued(p *Place[R], at *R) {
	p.queued = at
	l.nudgeNext(p)
}

func (l *RouterQueue[R]) nudgeNext(p *Place[R]) int {
	i := slices.Index(l.waiting, p)
	if i >= 0 && i+1 < len(l.waiting) {
		l.waiting[i+1].Nudge()
	}
	return i
}

// Turn reports whether p may be sent. Unless it is first, it must then take the
// route follow, and name the request after.
func (l *RouterQueue[R]) Turn(p *Place[R], mayFollow bool) (follow *R, after uint64, ok bool) {
	i := slices.Index(l.waiting, p)
	if i <= 0 {
		return nil, 0, true
	}
	if before := l.waiting[i-1]; mayFollow && before.queued != nil {
		return new(*before.queued), before.Counter, true
	}
	return nil, 0, false
}

// Remembered returns the lane's record, if that names a holder that is worth a try.
func (l *RouterQueue[R]) Remembered() (actor.Record, bool) { return l.rec, l.fresh && l.rec.Held() }

// Remember returns the newer of rec and what the lane has seen, so that its fences never fall.
func (l *RouterQueue[R]) Remember(rec actor.Record) actor.Record {
	if rec.Revision >= l.rec.Revision {
		l.rec = rec
		l.fresh = true
	}
	return l.rec
}

// Doubt has the record read again before it is next used.
func (l *RouterQueue[R]) Doubt() { l.fresh = false }

// Undone reports whether the lane has seen a rollback since rec.
func (l *RouterQueue[R]) Undone(rec actor.Record) bool {
	return l.rec.UID == rec.UID && l.rec.Rollbacks > rec.Rollbacks
}
