package seaweed

import (
	"context"
	"path/filepath"
)

// A server's note is one small file that another process keeps beside the volumes, and that clients can read through the server.
// It is named as a part of an erasure-coded volume 0, because SeaweedFS serves any such file, and loads none of this extension.
const noteExtension = ".servers"

// NotePath returns the path of the note in a server's folder.
func NotePath(dir string) string { return filepath.Join(dir, "volumes", "0"+noteExtension) }

// Note returns the server's note, which is empty if it has none.
func (c *Client) Note(ctx context.Context) ([]byte, error) {
	const isErasureCoded, mayBeMissing = 6, 7 // These are the numbers of the request's fields.
	return c.copyFile(ctx, noteExtension, message{}.uint(isErasureCoded, 1).uint(mayBeMissing, 1))
}
