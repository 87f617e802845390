package node

import (
	"sync/atomic"
	"time"
)

// The end of an exchange is not the end of its handler. A crash, a stop or the template's limit may cut a serial request, and leave
// the guest at work on it. The next serial request waits until the guest has written that answer's header, or closed its connection.
//
// Only the guest's kernel sees that, so it keeps the mark, which awaitAnswers makes. Any checkpoint may have one, whoever's it was.
// So each incarnation asks before its first serial request.

// These times are judgements.
const (
	askHandlerEvery = 20 * time.Millisecond
	// A handler counts as hung once requests have waited for it for the template's limit, and for leastHandlerWait.
	// Only time in which the guest is awake counts.
	leastHandlerWait = 30 * time.Second
)

// cutHandlers is what an incarnation knows of the handlers of serial requests that have been cut.
type cutHandlers struct {
	// none is set once the guest is known to have none at work.
	none atomic.Bool
	// askedAt is the reading of incarnation.awake when one was last found at work, or zero. It belongs to the actor's goroutine.
	askedAt time.Duration
}

// awaitsCutHandler reports whether a serial request must wait for an earlier one's handler. If so, it is tried again later.
func (a *localActor) awaitsCutHandler() bool {
	inc := a.inc
	h := &inc.cutHandlers
	keeper, ok := a.instance.(AnswerKeeper)
	if !ok || h.none.Load() {
		return false
	}
	now := inc.awake.read()
	var ran time.Duration
	if h.askedAt != 0 {
		ran = now - h.askedAt
	}
	var atWork bool
	err := a.interruptibly(func() (err error) {
		atWork, err = keeper.HandlerAtWork(ran, max(inc.spec.MaxBusy, leastHandlerWait))
		return err
	})
	if err == nil && !atWork {
		h.none.Store(true)
		h.askedAt = 0
		return false
	}
	h.askedAt = now
	a.refusedAt = time.Now() // Otherwise it would keep a wanted worker for as long as a guest that boots.
	inc.dialAt = time.Now().Add(askHandlerEvery)
	inc.obstacle = "the guest was still at work on an earlier request, which had been cut off"
	return true
}
