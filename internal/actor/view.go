package actor

import "time"

// This file has what the API shows of an actor's past, and of the whole cluster. docs/dashboard.md explains the fields.

// Tiers are where an actor can wake from, nearest first.
var Tiers = [...]string{"memory", "disk", "remote", "template"}

// Stay is an incarnation, or several in a row on one node that all ended in sleep.
type Stay struct {
	Node      string            `json:"node"`
	MovedFrom string            `json:"moved_from,omitempty"`
	Began     time.Time         `json:"began"`
	Ended     time.Time         `json:"ended,omitzero"`
	Wakes     map[string]uint64 `json:"wakes"` // by tier

	FirstEpoch  Epoch     `json:"first_epoch"`
	LastEpoch   Epoch     `json:"last_epoch"`
	Requests    *SeqRange `json:"requests,omitempty"`
	Checkpoints uint64    `json:"checkpoints"` // how many it completed
	Checkpoint  Epoch     `json:"checkpoint"`  // the head at its end

	End        string    `json:"end,omitempty"` // empty while it lasts
	Cause      string    `json:"cause,omitempty"`
	RolledBack bool      `json:"rolled_back"`
	Lost       *SeqRange `json:"lost,omitempty"`
}

// Overview is the whole cluster at one moment.
type Overview struct {
	Age    int64          `json:"age_ms"`   // since it was gathered
	Every  int64          `json:"every_ms"` // asking more often gets the same answer
	Actors Census         `json:"actors"`
	Wakes  []Wakes        `json:"wakes"`
	Queues Queues         `json:"queues"`
	Nodes  []NodeOverview `json:"nodes"`
}

// Census counts each actor once, in its nearest tier.
type Census struct {
	Registered int64 `json:"registered"`
	Running    int64 `json:"running"`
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

// Queues is what waits.
type Queues struct {
	Held    int       `json:"held"`    // requests that routers have not yet got delivered
	Waiting int       `json:"waiting"` // actors, for a worker
	Saving  int       `json:"saving"`  // actors that wait for a save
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
	Waiting     int      `json:"waiting"`
	Frozen      int      `json:"frozen"`
	Memory      int64    `json:"memory_bytes"`
	MemoryLimit int64    `json:"memory_limit_bytes"`
}

// Worker is an actor that has one.
type Worker struct {
	ID   ID   `json:"id"`
	Idle bool `json:"idle"`
}
