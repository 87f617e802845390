package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// Rebooted is the outcome of a reboot.
type Rebooted struct {
	Checkpoint uint64 `json:"checkpoint"` // This checkpoint holds the actor's files, and no memory.
	Rollbacks  uint64 `json:"rollbacks"`
	// Started says whether the new command was seen to listen. If it was not, Problem says why, and the next request tries again.
	Started bool   `json:"started"`
	Problem string `json:"problem,omitempty"`
	// Snapshot is set by Rebase. It names the snapshot of the actor as it was, to which Rewind can take it back.
	Snapshot string `json:"snapshot,omitempty"`
}

// Reboot ends an actor's processes, and starts its template's command afresh on the same files and the newest sandbox build.
// It works even if the actor's memory cannot be restored. A client that retries reboots the actor only once.
func (c *Client) Reboot(ctx context.Context, id string) (Rebooted, error) {
	return c.reboot(ctx, actorPath(id)+"/reboot")
}

// RebootIfOnBuild is Reboot for an actor whose memory needs a certain sandbox build. Any other is left alone, with the code Conflict.
func (c *Client) RebootIfOnBuild(ctx context.Context, id, build string) (Rebooted, error) {
	return c.reboot(ctx, actorPath(id)+"/reboot"+optionalQuery("build", build))
}

// Rescue is Reboot for an actor whose command no longer starts on its files. It starts only the guest agent,
// through which the files can be read and mended. The next Reboot starts the template's command again.
func (c *Client) Rescue(ctx context.Context, id string) (Rebooted, error) {
	return c.reboot(ctx, actorPath(id)+"/reboot?rescue=true")
}

// Rebase is Reboot onto another template. The actor gets that template's files, command and guest agent, but for the paths in keep.
// If the command does not start on those files, the actor stays as it was, and the error has the code Conflict.
func (c *Client) Rebase(ctx context.Context, id, template string, keep ...string) (Rebooted, error) {
	body, _ := json.Marshal(map[string]any{"template": template, "keep": keep}) // Strings always encode.
	return c.rebootWith(ctx, actorPath(id)+"/reboot", bytes.NewReader(body))
}

func (c *Client) reboot(ctx context.Context, path string) (Rebooted, error) {
	return c.rebootWith(ctx, path, nil)
}

func (c *Client) rebootWith(ctx context.Context, path string, body io.Reader) (r Rebooted, err error) {
	resp, err := c.Do(ctx, http.MethodPost, path, http.Header{headerKey: {rand.Text()}}, body)
	if err != nil {
		return r, err
	}
	if resp.Status != http.StatusOK {
		return r, resp.asError()
	}
	if err := json.Unmarshal(resp.Body, &r); err != nil {
		return r, fmt.Errorf("decode the answer to a reboot: %w", err)
	}
	r.Rollbacks = resp.Number("Torpor-Rollbacks")
	return r, nil
}
