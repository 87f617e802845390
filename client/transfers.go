package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// Exported says which checkpoint of an actor was exported.
type Exported = Forked

// Export writes an actor to w as one file, with its memory, processes, files, command, limits, labels and timers. The actor goes on.
// The file is not encrypted. After an error, what has been written is of no use.
func (c *Client) Export(ctx context.Context, id string, w io.Writer) (Exported, error) {
	return c.export(ctx, actorPath(id)+"/export", w)
}

// ExportFiles is Export for a tar of all the actor's files, as they are at one instant.
func (c *Client) ExportFiles(ctx context.Context, id string, w io.Writer) (Exported, error) {
	return c.export(ctx, actorPath(id)+"/export?files=true", w)
}

func isExport(path string) bool {
	_, verb := splitActorPath(path)
	return verb == "export"
}

func (c *Client) export(ctx context.Context, path string, w io.Writer) (Exported, error) {
	resp, err := c.Open(ctx, http.MethodPost, path, nil, nil)
	if err != nil {
		return Exported{}, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return Exported{}, readRefusal(resp)
	}
	if _, err := io.Copy(w, resp.Body); err != nil {
		return Exported{}, fmt.Errorf("the export was broken off: %w", err)
	}
	head := Response{Header: resp.Header}
	return Exported{Checkpoint: head.Number("Torpor-Checkpoint"), Rollbacks: head.Number(headerRollbacks)}, nil
}

// Import makes a new actor from a file of Export, which may be another cluster's. Only an admin may, and must trust the file.
// If the id is taken, or the cluster lacks the sandbox build that the memory needs, the code is Conflict.
func (c *Client) Import(ctx context.Context, id string, file io.Reader) error {
	return c.importWith(ctx, id, "", file)
}

// ImportWithoutMemory is Import for an actor that starts its command afresh, on any sandbox build.
func (c *Client) ImportWithoutMemory(ctx context.Context, id string, file io.Reader) error {
	return c.importWith(ctx, id, "?memory=false", file)
}

// ImportFiles makes a new actor that has just the files of a tar, and the command and the limits of a template. A tenant may too.
func (c *Client) ImportFiles(ctx context.Context, id, template string, tar io.Reader) error {
	return c.importWith(ctx, id, "?template="+url.QueryEscape(template), tar)
}

func (c *Client) importWith(ctx context.Context, id, query string, body io.Reader) error {
	_, err := c.callAPI(ctx, http.MethodPost, actorPath(id)+"/import"+query, body, nil)
	return err
}
