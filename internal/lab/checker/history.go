// Package checker holds the record of a fault test, and judges it against
// Torpor's promises. It uses no clock and no network, so a saved history can be
// judged again, and a simulator can make one. docs/promises.md lists the checks.
//
// The guest under test adds a Link to a hash chain for all that it does, and
// each of its outputs names the newest link. A crash takes the chain back to a
// checkpoint, so the links of one actor form a tree. Its shape says what was
// lost, whatever the runtime's headers claim.
package checker

import (
	"fmt"
	"time"
)

// Time is the time since Run.Start.
type Time = time.Duration

// History is all that the clients and the witness saw in one run.
type History struct {
	Run     Run
	Ops     []Op
	Links   []Link
	Outputs []Output
	Calls   []OutboundCall
	Faults  []Fault
	// Lags are the times when the recorder itself was kept from running.
	Lags []Span
}

// Run holds what the checker must know of the cluster and the test.
type Run struct {
	Name            string        `json:"name"`
	Start           time.Time     `json:"start"`
	Seed            uint64        `json:"seed"`
	Lease           time.Duration `json:"lease"`
	CheckpointEvery time.Duration `json:"checkpoint_every"`
	// Skew bounds how far a guest's clock may be from the recorder's.
	Skew time.Duration `json:"skew"`
	// MinAnswers is the least load that makes the run count.
	MinAnswers int `json:"min_answers"`
	// Calm is set if the run was meant to have no fault.
	Calm bool `json:"calm,omitempty"`
	// Harmless is set if the run's faults must roll back no actor.
	Harmless bool `json:"harmless,omitempty"`
	// Gentle is set if the run's faults must also fail no request, except in ways that can be retried.
	Gentle bool `json:"gentle,omitempty"`
	// Strict is set if the run must also meet the demands that a right system can miss on a swamped machine.
	Strict bool `json:"strict,omitempty"`
	// Workers is how many each node has. It is set only if the run has actors that make outbound calls and take turns.
	Workers int `json:"workers,omitempty"`
}

// Actor names one actor. Life rises when an id is used again after a deletion.
type Actor struct {
	ID   string `json:"id"`
	Life int    `json:"life,omitempty"`
}

func (a Actor) String() string { return fmt.Sprintf("%s#%d", a.ID, a.Life) }

// Kind is the API call that an Op made.
type Kind string

// These are the kinds of Op.
const (
	Create Kind = "create"
	Call   Kind = "call"
	Pause  Kind = "pause"
	Resume Kind = "resume"
	Get    Kind = "get"
	Delete Kind = "delete"
)

// Op is one HTTP request and what came of it. A retry is another Op.
type Op struct {
	N      int    `json:"n"` // unique in the run, from 1
	Actor  Actor  `json:"actor"`
	Kind   Kind   `json:"kind"`
	Router string `json:"router"`
	Query  string `json:"query,omitempty"`

	Key     string        `json:"key,omitempty"`
	Variant int           `json:"variant,omitempty"` // differs if method, path or body do
	Wait    time.Duration `json:"wait"`
	Durable bool          `json:"durable,omitempty"`
	Expect  *uint64       `json:"expect,omitempty"`
	Work    Work          `json:"work,omitzero"`
	// Invalid is the error code that a request made wrong on purpose deserves.
	Invalid string `json:"invalid,omitempty"`

	// Sent is a time before the request's first byte left.
	Sent Time `json:"sent"`
	// Wrote is a time after the request's last byte left.
	Wrote Time `json:"wrote,omitempty"`
	// Answered is a time after the response's headers came.
	Answered Time `json:"answered,omitempty"`
	Ended    Time `json:"ended"`

	Failure Failure `json:"failure,omitempty"`
	Answer  `json:"answer,omitzero"`
}

// Work is what a call asks of the guest, beyond one link.
type Work struct {
	Sleep   time.Duration `json:"sleep,omitempty"`   // before its response begins
	Hold    time.Duration `json:"hold,omitempty"`    // ask for a hold, and tick through half of it
	Stream  int           `json:"stream,omitempty"`  // ticks to stream
	Pace    time.Duration `json:"pace,omitempty"`    // more time between them
	Crash   bool          `json:"crash,omitempty"`   // exit without an answer
	Audit   bool          `json:"audit,omitempty"`   // check every byte of the state
	Compute time.Duration `json:"compute,omitempty"` // before its response begins
	Calls   int           `json:"calls,omitempty"`   // outbound calls to make, which outlast its response
}

// Failure says why an Op has no whole answer.
type Failure string

// After any Failure but Unreachable, the request may or may not have run.
const (
	Unreachable Failure = "unreachable" // no connection was made
	Broken      Failure = "broken"      // the connection ended early
	Abandoned   Failure = "abandoned"   // the client left on purpose
	TimedOut    Failure = "timed_out"   // the client left long after the wait
)

// Answer is a response, as far as it came.
type Answer struct {
	Status int    `json:"status,omitempty"`
	Code   string `json:"code,omitempty"`
	Detail string `json:"detail,omitempty"`
	// RanInPart is the field in_part of an error.
	RanInPart  bool   `json:"ran_in_part,omitempty"`
	Epoch      uint64 `json:"epoch,omitempty"`
	Checkpoint uint64 `json:"checkpoint,omitempty"`
	Seq        uint64 `json:"seq,omitempty"`
	Rollbacks  uint64 `json:"rollbacks,omitempty"`
	Replayed   bool   `json:"replayed,omitempty"`
	Node       string `json:"node,omitempty"`
	WokeFrom   string `json:"woke_from,omitempty"`
	// Held is the time before delivery, according to Server-Timing.
	Held time.Duration `json:"held,omitempty"`

	Link    string `json:"link,omitempty"` // the link that the guest made for the request
	BodySum string `json:"body_sum,omitempty"`
	BodyLen int    `json:"body_len,omitempty"`

	State  string  `json:"state,omitempty"`
	Holder string  `json:"holder,omitempty"`
	Lost   []Range `json:"lost,omitempty"`
	InPart []Range `json:"in_part,omitempty"`

	// Flaws lists headers and fields that were missing, malformed or forged.
	Flaws []string `json:"flaws,omitempty"`
}

// Range is a run of seqs, both ends included.
type Range struct {
	First uint64 `json:"first_seq"`
	Last  uint64 `json:"last_seq"`
}

// OK reports whether the response began with success.
func (a Answer) OK() bool { return a.Status/100 == 2 }

// Refused reports whether the client was told that o had no effect, and never will.
func (o *Op) Refused() bool {
	return o.Failure == Unreachable || o.Status/100 == 4 || o.Code == "not_delivered"
}

// Unsettled reports whether o may yet take effect after its end.
func (o *Op) Unsettled() bool {
	return !o.OK() && !o.Refused() && o.Code != "interrupted"
}

func (o *Op) String() string {
	outcome := fmt.Sprintf("%d %s%s", o.Status, o.Code, o.Failure)
	if o.OK() {
		outcome += fmt.Sprintf("seq %d epoch %d checkpoint %d rollbacks %d %s", o.Seq, o.Epoch, o.Checkpoint, o.Rollbacks, o.Node)
	}
	return fmt.Sprintf("op %d (%s %s at %.3fs to %.3fs: %s)", o.N, o.Kind, o.Key, o.Sent.Seconds(), o.Ended.Seconds(), outcome)
}

// Link is one change to a guest's state: a delivered request, or a tick of
// later work for one.
type Link struct {
	Actor  Actor  `json:"actor"`
	Hash   string `json:"hash"`
	Parent string `json:"parent,omitempty"`
	Op     int    `json:"op"` // the attempt that was delivered
	Tick   bool   `json:"tick,omitempty"`
	Nonce  string `json:"nonce"` // from the guest's kernel
	Made   Time   `json:"made"`  // by the guest's clock
	// AuditTime is how long the guest spent checking all of its state, after it had the request and before Made.
	AuditTime time.Duration `json:"audit_time,omitempty"`

	// The request's headers, as the guest saw them.
	Key   string `json:"key,omitempty"`
	Seq   uint64 `json:"seq,omitempty"`
	Epoch uint64 `json:"epoch,omitempty"`
}

// Via is the way by which an output left the guest.
type Via string

// These are the ways by which an output can leave the guest.
const (
	ViaAnswer  Via = "answer"
	ViaStream  Via = "stream"
	ViaWitness Via = "witness"
)

// Output is something that a guest said, and that got out.
type Output struct {
	Actor Actor  `json:"actor"`
	Via   Via    `json:"via"`
	Link  string `json:"link"`
	Made  Time   `json:"made"` // by the guest's clock
	Seen  Time   `json:"seen"`
	// Damage lists what the guest found wrong with its memory and files.
	Damage []string `json:"damage,omitempty"`
	// Flaws lists what it found wrong with the way the request came.
	Flaws []string `json:"flaws,omitempty"`
	// Ran lists the stretches in which the request computed with no gap, by the guest's clock.
	Ran []Span `json:"ran,omitempty"`
}

// OutboundCall is a call of a guest's that the witness got and answered.
type OutboundCall struct {
	Actor Actor `json:"actor"`
	Op    int   `json:"op"` // the request that asked for it
	N     int   `json:"n"`  // its place among that request's calls, from 0
	Seen  Time  `json:"seen"`
	// Answered is a time before the answer's first byte left.
	Answered Time `json:"answered"`
}

// Span is a stretch of time.
type Span struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
}

func (s Span) overlaps(from, to Time) bool { return s.Start <= to && from <= s.End }

// Fault is one injected fault. It ends when its cause has been removed.
type Fault struct {
	Span
	Kind   string `json:"kind"`
	Target string `json:"target,omitempty"`
	// Node is set if the target is a node.
	Node bool `json:"node,omitempty"`
	// Registry is set if the target is a member of the registry.
	Registry bool `json:"registry,omitempty"`
	// Routers lists the routers that were dead, frozen or out of the clients' reach.
	Routers []string `json:"routers,omitempty"`
}

// The checker gives these kinds of fault a meaning.
const (
	FaultKill  = "kill"  // Failover is timed from the start of a node's kill.
	FaultClock = "clock" // guests' clocks prove nothing from its start on
	// FaultNoSaves lies within other faults, and marks when they keep the store from taking checkpoints.
	FaultNoSaves = "no-saves"
)
