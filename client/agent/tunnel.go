package agent

import (
	"context"
	"fmt"
	"io"
	"strings"
)

// Tunnel connects to a HOST:PORT from inside the actor, and joins conn to that, until the other end has sent its last byte.
// It is a command, so a connection to the actor's own server carries on across a pause or a move.
func (c *Client) Tunnel(ctx context.Context, address string, conn io.ReadWriter) error {
	err := c.runAgentProgram(ctx, "/", conn, conn, "connect", address)
	if err != nil && strings.Contains(err.Error(), "this program runs inside an actor") { // That is its answer to a verb that it lacks.
		return fmt.Errorf("%w to forward a port: use an actor of a template that was made by this release", ErrOldAgent)
	}
	return err
}
