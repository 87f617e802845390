// Package record puts what clients, the witness and faults see on one clock, and saves it.
package record

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify/chain"
)

// Recorder writes a history. It is safe for concurrent use.
type Recorder struct {
	*checker.Writer
	start time.Time

	mu     sync.Mutex
	parent map[string]string
	newest map[checker.Actor]string
	lastID map[checker.Actor]string
	turns  map[string]*Turn
}

// New starts the history of run in w.
func New(w io.Writer, run checker.Run) *Recorder {
	r := &Recorder{Writer: checker.NewWriter(w), start: run.Start,
		parent: map[string]string{}, newest: map[checker.Actor]string{}, lastID: map[checker.Actor]string{},
		turns: map[string]*Turn{}}
	r.Add(checker.Event{Run: &run})
	return r
}

// Now returns the time since the run's start.
func (r *Recorder) Now() checker.Time { return time.Since(r.start) }

// Report saves a guest's output, and those of its links that are new.
func (r *Recorder) Report(report chain.Report, via checker.Via) {
	report.Via = via
	report.Seen = r.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, link := range report.Links {
		if _, ok := r.parent[link.Hash]; !ok {
			r.parent[link.Hash] = link.Parent
			r.newest[link.Actor] = link.Hash
			if !link.Tick {
				r.lastID[link.Actor] = link.Key
			}
			r.Add(checker.Event{Link: &link})
		}
	}
	r.Add(checker.Event{Output: &report.Output})
}

// Known returns an actor's newest link and a few ancestors, so that one is likely to outlive a rollback.
func (r *Recorder) Known(a checker.Actor) (hashes []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for back, hash := 1, r.newest[a]; hash != "" && back <= 512; back, hash = back+1, r.parent[hash] {
		if back&(back-1) == 0 { // Take the ancestors whose distance is a power of two.
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// LastID returns the id of the request that an actor was last heard to have got.
func (r *Recorder) LastID(a checker.Actor) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lastID[a]
}

// WatchLag records, until ctx ends, when this process was kept from running.
// A late answer then says nothing about the cluster.
func (r *Recorder) WatchLag(ctx context.Context) {
	const (
		interval = 10 * time.Millisecond
		minLag   = 100 * time.Millisecond
	)
	for due := r.Now(); ctx.Err() == nil; {
		now := r.Now()
		if now-due > minLag {
			r.Add(checker.Event{Lag: &checker.Span{Start: due, End: now}})
		}
		due = now + interval
		time.Sleep(interval)
	}
}
