package actor

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// maxRetryDelay bounds a failing timer's delay, before the random part is added. The value is a judgement: a broken guest
// then costs a wake every few minutes.
const maxRetryDelay = 2 * time.Minute

// WakeCheck is how often the wake timer of a background actor is due while the actor is awake.
// So it is how long the actor may stand still once its node is lost. Each check costs two writes to the registry.
const WakeCheck = 30 * time.Second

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
	// Epoch is that request's epoch. ReplacedIn is the epoch of the request that moved or cancelled the timer, or zero.
	// So the guest remembers the timer in the checkpoints from Epoch to just before ReplacedIn, unless a crash has undone either request.
	Epoch      Epoch `json:"epoch,omitempty"`
	ReplacedIn Epoch `json:"replaced_in,omitempty"`
	// AtCut is set if the request was open at the last cut, and its response may have come just before that. That checkpoint may
	// then remember the timer, even once the request counts as lost. Epoch is the number of that checkpoint.
	AtCut bool `json:"at_cut,omitempty"`
	// ReplacedBy is the seq of the request that moved or cancelled the timer. Releases before format 8 did not set it.
	ReplacedBy Seq `json:"replaced_by,omitempty"`

	// Away is set only in the timer of an actor that sleeps in the middle of a hold.
	Away Absence `json:"gave_way,omitzero"`

	// Nonce is unique to this timer. The registry sets it, and the fields below.
	Nonce string `json:"nonce"`
	// Claimed is set once the timer's call has been delivered, and has proved slow. The timer is not fired again before that time.
	Claimed time.Time `json:"claimed,omitzero"`
	// Failed counts the times that the timer has fired without success.
	Failed int `json:"failed,omitempty"`
	// Undone counts the failed calls that used up their request ids.
	Undone int `json:"undone,omitempty"`
	// Suspended is set on a guest's timer that came due while its E2B sandbox was paused. It fires when that pause ends.
	Suspended bool `json:"suspended,omitempty"`
}

// TimerChange is what one response does to its guest's timers.
type TimerChange struct {
	// Set has the new timers. Names has their names, and those of the timers that are cancelled.
	Set   []Timer
	Names []string
	// Epoch and Seq are the request's.
	Epoch Epoch
	Seq   Seq
	// Checkpoints has every checkpoint before that epoch to which a crash or a rebuild can still take the guest back.
	Checkpoints []Epoch
}

// TimerRefusals is the error for some changes that were refused, while the others were made. Each key is the index of a change.
type TimerRefusals map[int]error

func (r TimerRefusals) Error() string { return errors.Join(r.Unwrap()...).Error() }

// Unwrap returns the reasons.
func (r TimerRefusals) Unwrap() []error { return slices.Collect(maps.Values(r)) }

// Absence is the sleep of an actor in the middle of a hold. It began at Since, and the hold ends at Limit.
type Absence struct {
	Since time.Time `json:"since"`
	Limit time.Time `json:"limit"`
	// Fence is that of the incarnation whose release begins the sleep.
	Fence Fence `json:"fence,omitempty"`
}

// CallIDPrefix begins the request id of every timer's call.
const CallIDPrefix = "timer-"

// CallID returns the request id of the timer's call.
func (t Timer) CallID() string { return fmt.Sprintf("%s%s-%d", CallIDPrefix, t.Nonce, t.Undone) }

// RetryDelay returns how long the timer waits after it has failed once more. The delay doubles
// with each failure. It has a random part, so that timers which failed together do not come back together.
func (t Timer) RetryDelay() time.Duration {
	delay := min(time.Second<<min(t.Failed, 20), maxRetryDelay)
	return delay + rand.N(delay)
}

// Action is what a timer does.
type Action string

// These are the actions of a timer. A timer that a guest sets is always DoCall.
const (
	DoCall   Action = "call"
	DoPause  Action = "pause"
	DoDelete Action = "delete"
	DoWake   Action = "wake"
)
