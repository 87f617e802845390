package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
)

// Forked is the outcome of a fork or a snapshot.
type Forked struct {
	// Checkpoint is the checkpoint of the source that was copied.
	Checkpoint uint64 `json:"checkpoint"`
	// Rollbacks is the source's count at the time.
	Rollbacks uint64 `json:"rollbacks"`
	// Created is false if an earlier call had already made the copy.
	Created bool `json:"created"`
}

// Fork makes up to 100 new actors, each with the memory, processes and files that id has once its earlier
// requests have run. The source runs on. It is safe to repeat: a fork that exists is left as it is.
//
// Each fork also has the state of the source's own random number generators, and should seed them again.
func (c *Client) Fork(ctx context.Context, id string, forks ...string) (Forked, error) {
	return c.fork(ctx, actorPath(id)+"/fork", map[string]any{"ids": forks})
}

// Snapshot is like Fork, but makes a warm template, which any number of actors can start from.
func (c *Client) Snapshot(ctx context.Context, id, template string) (Forked, error) {
	return c.fork(ctx, actorPath(id)+"/snapshot", map[string]any{"name": template})
}

func (c *Client) fork(ctx context.Context, path string, want map[string]any) (f Forked, err error) {
	body, _ := json.Marshal(want)
	resp, err := c.callAPI(ctx, http.MethodPost, path, bytes.NewReader(body), &f)
	if err != nil {
		return Forked{}, err
	}
	f.Rollbacks = resp.Number("Torpor-Rollbacks")
	f.Created = resp.Status == http.StatusCreated
	return f, nil
}
