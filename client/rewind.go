package client

import (
	"context"
	"crypto/rand"
	"net/http"
)

// Rewound is the outcome of a rewind.
type Rewound struct {
	// Checkpoint is a new one, which holds the snapshot's memory and files.
	Checkpoint uint64 `json:"checkpoint"`
	Rollbacks  uint64 `json:"rollbacks"`
}

// Rewind takes an actor back to a snapshot that was made of it. It keeps its id, URLs, tokens and limits.
// That counts as a rollback, and the ids of the requests that it undoes stay spent. A client that retries rewinds only once.
func (c *Client) Rewind(ctx context.Context, id, snapshot string) (Rewound, error) {
	return c.rewind(ctx, id, map[string]any{"snapshot": snapshot})
}

// RewindToCheckpoint is Rewind to one of the earlier checkpoints that CrashLoop.Fallbacks lists.
func (c *Client) RewindToCheckpoint(ctx context.Context, id string, checkpoint uint64) (Rewound, error) {
	return c.rewind(ctx, id, map[string]any{"checkpoint": checkpoint})
}

func (c *Client) rewind(ctx context.Context, id string, to map[string]any) (Rewound, error) {
	f, err := c.fork(ctx, actorPath(id)+"/rewind", http.Header{headerKey: {rand.Text()}}, to)
	return Rewound(f), err
}
