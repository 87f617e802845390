package actor

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// maxRetryDelay is about the longest that a failing timer waits. It is a guess: a broken guest then costs a wake every few minutes.
const maxRetryDelay = 2 * time.Minute

// Timer is something to be done to an actor at a time.
type Timer struct {
	Name string    `json:"name"`
	At   time.Time `json:"at"`
	Do   Action    `json:"do"`
	// NotBefore is a time on the service clock. A timer that deletes waits for that, as well as for At.
	NotBefore time.Duration `json:"not_before,omitempty"`
	// Seq is the request in whose answer the guest asked for it. It is zero
	// for the runtime's own timers, whose names are apart from the guest's.
	Seq Seq `json:"seq,omitempty"`

	// The registry sets the rest.
	Nonce  string `json:"nonce"`            // no other timer has it
	Failed int    `json:"failed,omitempty"` // how often it has been fired in vain
	Undone int    `json:"undone,omitempty"` // how many of those calls spent their ids
}

// CallID returns the request id of the timer's call.
func (t Timer) CallID() string { return fmt.Sprintf("timer-%s-%d", t.Nonce, t.Undone) }

// RetryDelay returns how long the timer waits after it has failed once more. The delay doubles
// with each failure. It has a random part, so that timers which failed together do not come back together.
func (t Timer) RetryDelay() time.Duration {
	delay := min(time.Second<<min(t.Failed, 20), maxRetryDelay)
	return delay + rand.N(delay)
}

// Action is what a timer does.
type Action string

// The actions. A guest's timers only call it.
const (
	DoCall   Action = "call"
	DoPause  Action = "pause"
	DoDelete Action = "delete"
)
