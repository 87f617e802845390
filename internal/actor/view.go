package actor

import "time"

// This file has what the API shows of an actor's past, and of the whole cluster. docs/dashboard.md explains the fields.

// Tiers are where an actor can wake from, nearest first.
var Tiers = [...]string{"memory", "disk", "remote", "template"}

// TimelineEntry is an incarnation, or several in a row on one node that all ended in sleep.
type TimelineEntry struct {
	Node      string            `json:"node"`
	MovedFrom string            `json:"moved_from,omitempty"`
	Began     time.Time         `json:"began"`
	Ended     time.Time         `json:"ended,omitzero"`
	Wakes     map[string]uint64 `json:"wakes"` // by tier

	FirstEpoch Epoch     `json:"first_epoch"`
	LastEpoch  Epoch     `json:"last_epoch"`
	Requests   *SeqRange `json:"requests,omitempty"`
	// Checkpoints counts the checkpoints that were completed during the entry.
	Checkpoints uint64 `json:"checkpoints"`
	// Checkpoint is the actor's newest checkpoint at the end of the entry.
	Checkpoint Epoch `json:"checkpoint"`

	// End says how the entry ended. It is empty while the incarnation lasts.
	End        string    `json:"end,omitempty"`
	Cause      string    `json:"cause,omitempty"`
	RolledBack bool      `json:"rolled_back"`
	Lost       *SeqRange `json:"lost,omitempty"`
}

// Overview is the whole cluster at one moment.
type Overview struct {
	// Age is the time since the overview was gathered, in milliseconds.
	Age int64 `json:"age_ms"`
	// Every is the time between updates, in milliseconds. A client that asks more often gets the same answer.
	Every  int64          `json:"every_ms"`
	Actors Census         `json:"actors"`
	Wakes  []Wakes        `json:"wakes"`
	Queues Queues         `json:"queues"`
	Nodes  []NodeOverview `json:"nodes"`
	// Outage says what the whole cluster cannot do, if its registry or its store has too few processes left.
	Outage string `json:"outage,omitempty"`
	// Problems has each process that is down or full.
	Problems  []Member   `json:"problems"`
	Refusals  []Refusals `json:"refusals"`
	Rollbacks []Rollback `json:"rollbacks"`
}

// Refusals counts the last minute's calls that failed with one code. Detail and At are of the latest.
type Refusals struct {
	Code   Code      `json:"code"`
	Count  int64     `json:"count"`
	Detail string    `json:"detail"`
	At     time.Time `json:"at"`
}

// Rollback is one actor's loss of work. Node is where it ran, and At is when the loss was recorded.
type Rollback struct {
	ID    ID        `json:"id"`
	Node  string    `json:"node"`
	At    time.Time `json:"at"`
	Cause string    `json:"cause"`
}

// WakeTimes is where the time of a request that woke an actor went, in milliseconds, as in its Server-Timing.
type WakeTimes struct {
	At      time.Time `json:"at"`
	Node    string    `json:"node"`
	From    string    `json:"from"`
	Queue   float64   `json:"queue_ms"`
	Lease   float64   `json:"lease_ms"`
	Restore float64   `json:"restore_ms"`
	Actor   float64   `json:"actor_ms"`
}

// Census counts each actor once, in its nearest tier.
type Census struct {
	Registered int64 `json:"registered"`
	Running    int64 `json:"running"`
	Waiting    int64 `json:"waiting"` // in the middle of their work, with no worker
	Memory     int64 `json:"memory"`
	Disk       int64 `json:"disk"`
	Stored     int64 `json:"stored"` // only in the store, or never run
	// Estimated names the counts that come from a sample.
	Estimated []string `json:"estimated"`
	// Stale is set if the registry has not answered lately. Registered and Stored are then old, or zero.
	Stale bool `json:"stale"`
}

// Wakes describes the last minute's wakes from one tier, or from "all".
type Wakes struct {
	From  string  `json:"from"`
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
}

// Queues counts the requests and actors that are waiting.
type Queues struct {
	// Held counts the requests that routers have not yet had delivered.
	Held int `json:"held"`
	// Waiting counts the actors that stand in line for a worker.
	Waiting int `json:"waiting"`
	// Saving counts the actors that wait for a save.
	Saving  int       `json:"saving"`
	Longest []Mailbox `json:"longest"`
}

// Mailbox is the requests that wait for one actor.
type Mailbox struct {
	ID       ID     `json:"id"`
	Node     string `json:"node"`
	Requests int    `json:"requests"`
	Oldest   int64  `json:"oldest_ms"`
}

// NodeOverview is a node's part of an Overview. Unless its State is "up", only its name and workers are known.
type NodeOverview struct {
	Name        string   `json:"name"`
	State       string   `json:"state"` // "up", "pending", "silent" or "gone"
	Draining    bool     `json:"draining"`
	Workers     int      `json:"workers"`
	Running     []Worker `json:"running"`
	Stopped     int      `json:"stopped"` // Stopped counts the actors whose state is "waiting".
	Waiting     int      `json:"waiting"` // Waiting counts the actors that stand in line for a worker.
	Frozen      int      `json:"frozen"`
	Memory      int64    `json:"memory_bytes"`
	MemoryLimit int64    `json:"memory_limit_bytes"`
}

// Worker is an actor that occupies a worker.
type Worker struct {
	ID   ID   `json:"id"`
	Idle bool `json:"idle"`
}
