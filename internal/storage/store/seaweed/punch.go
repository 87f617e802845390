package seaweed

import (
	"context"
	"net/http"
)

// Punch has the server give back the space of its deleted packs, by punching holes in its volumes. It copies nothing.
// The server syncs the deletions first. What it cannot punch stays garbage, for a vacuum.
func (c *Client) Punch(ctx context.Context) error {
	_, err := c.call(c.request(ctx, http.MethodPost, "punch"))
	return err
}

// WithoutHoles returns the volume with only the bytes and the garbage that take space on the disk.
func (v Volume) WithoutHoles() Volume {
	v.Holes = min(v.Holes, v.Garbage)
	v.Bytes -= v.Holes
	v.Garbage -= v.Holes
	return v
}
