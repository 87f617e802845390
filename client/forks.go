package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"strconv"
)

// Forked is the outcome of a fork or a snapshot.
type Forked struct {
	// Checkpoint is the checkpoint of the source that was copied.
	Checkpoint uint64 `json:"checkpoint"`
	// Rollbacks is the source's count at the time.
	Rollbacks uint64 `json:"rollbacks"`
}

// Fork makes up to 100 new actors, each with the memory, processes and files that id has once its earlier
// requests have run. The source runs on. If one of the ids is taken, none is made, and the code is Conflict.
//
// Each fork knows the keys that its source has made. docs/sandbox.md says which random generators are seeded again in it.
func (c *Client) Fork(ctx context.Context, id string, forks ...string) (Forked, error) {
	return c.ForkWithLimits(ctx, id, Limits{}, forks...)
}

// ForkWithLimits is Fork for forks that have other limits than their source. Only an admin may raise one.
func (c *Client) ForkWithLimits(ctx context.Context, id string, limits Limits, forks ...string) (Forked, error) {
	return c.fork(ctx, actorPath(id)+"/fork", nil, struct {
		IDs []string `json:"ids"`
		Limits
	}{forks, limits})
}

// Snapshot is like Fork, but makes a warm template, which any number of actors can start from.
func (c *Client) Snapshot(ctx context.Context, id, template string) (Forked, error) {
	return c.fork(ctx, actorPath(id)+"/snapshot", nil, map[string]any{"name": template})
}

// SnapshotExpecting is Snapshot, but makes none, and has the code StateLost, unless the actor's rollback count is still rollbacks.
func (c *Client) SnapshotExpecting(ctx context.Context, id, template string, rollbacks uint64) (Forked, error) {
	expect := http.Header{"Torpor-Expect-Rollbacks": {strconv.FormatUint(rollbacks, 10)}}
	return c.fork(ctx, actorPath(id)+"/snapshot", expect, map[string]any{"name": template})
}

func (c *Client) fork(ctx context.Context, path string, header http.Header, want any) (f Forked, err error) {
	body, err := json.Marshal(want)
	if err != nil {
		return Forked{}, err
	}
	resp, err := c.callAPIWith(ctx, http.MethodPost, path, header, bytes.NewReader(body), &f)
	if err != nil {
		return Forked{}, err
	}
	f.Rollbacks = resp.Number("Torpor-Rollbacks")
	return f, nil
}
