package record

import (
	"context"
)

// Turn is a request that has its guest call the witness. Through it, the client and the witness wait for each other.
type Turn struct {
	// Begun ends when the client has its answer, or has given up. The witness answers no call before that.
	Begun context.Context
	Begin context.CancelFunc
	// Finished ends when the witness has answered the last call.
	Finished context.Context
	Finish   context.CancelFunc
}

// Turn returns the turn of a request id.
func (r *Recorder) Turn(key string) *Turn {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.turns[key] == nil {
		t := &Turn{}
		t.Begun, t.Begin = context.WithCancel(context.Background())
		t.Finished, t.Finish = context.WithCancel(context.Background())
		r.turns[key] = t
	}
	return r.turns[key]
}
