package actor

import "time"

// Timer is something to be done to an actor at a time.
type Timer struct {
	Name string    `json:"name"`
	At   time.Time `json:"at"`
	Do   Action    `json:"do"`
	// Seq is the request in whose answer the guest asked for it. It is zero
	// for the runtime's own timers, whose names are apart from the guest's.
	Seq Seq `json:"seq,omitempty"`

	// The registry sets the rest.
	Nonce  string `json:"nonce"`            // no other timer has it
	Failed int    `json:"failed,omitempty"` // how often it has been fired in vain
	Undone int    `json:"undone,omitempty"` // how many of those calls a crash has undone
}

// Action is what a timer does.
type Action string

// The actions. A guest's timers only call it.
const (
	DoCall   Action = "call"
	DoPause  Action = "pause"
	DoDelete Action = "delete"
)
