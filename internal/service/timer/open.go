package timer

import (
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// maxOpenCalls is how many timers' calls a node keeps open to one actor. It is as many as an actor may have names.
	// No client's share pays for these calls, so a guest that repeats a timer, and ends no answer, could otherwise fill the node's RAM.
	maxOpenCalls = 64
	// crowdedDelay is for how long a further call is put off. It is a judgement.
	crowdedDelay = 2 * time.Second
)

// openCalls counts the timers' calls in progress, for each actor that has any. The zero value is ready.
type openCalls struct {
	mu    sync.Mutex
	count map[actor.UID]int
}

// add counts a call, unless the actor has too many. If it returns true, remove must follow.
func (o *openCalls) add(uid actor.UID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.count[uid] == maxOpenCalls {
		return false
	}
	if o.count == nil {
		o.count = make(map[actor.UID]int)
	}
	o.count[uid]++
	return true
}

func (o *openCalls) remove(uid actor.UID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.count[uid]--
	if o.count[uid] == 0 {
		delete(o.count, uid)
	}
}
