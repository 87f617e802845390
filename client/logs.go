package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

// Logs returns the latest of what an actor has written to its stdout and stderr, without waking it: tail
// lines, or all that is kept if tail is negative. With follow, it goes on until the actor is deleted.
// The bytes are the guest's own, escape sequences and all. The caller closes the result.
func (c *Client) Logs(ctx context.Context, id string, tail int, follow bool) (io.ReadCloser, error) {
	path := fmt.Sprint(actorPath(id), "/logs?follow=", follow)
	if tail >= 0 {
		path += fmt.Sprint("&tail=", tail)
	}
	resp, err := c.Open(ctx, http.MethodGet, path, nil, nil)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	return nil, readRefusal(resp)
}
