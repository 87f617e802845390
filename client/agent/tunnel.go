package agent

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
)

// Tunnel connects to a HOST:PORT from inside the actor, and joins conn to that, until both ends have sent their last bytes.
// It is a command, so a connection to the actor's own server carries on across a pause or a move.
//
// The end of the server's bytes is passed on with conn's method CloseWrite. If conn has none, Tunnel returns then.
func (c *Client) Tunnel(ctx context.Context, address string, conn io.ReadWriter) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := &tunnel{ctx: ctx, conn: conn, connected: make(chan struct{})}
	err := c.runAgentProgram(ctx, "/", t, t, "tunnel", address)
	if lacksVerb(err) { // An older guest agent has a program whose output is bare, and which ends with that.
		err = c.runAgentProgram(ctx, "/", conn, conn, "connect", address)
	}
	switch {
	case lacksVerb(err):
		return fmt.Errorf("%w to forward a port: use an actor of a template that was made by this release", ErrOldAgent)
	case errors.Is(err, errNoHalfClose):
		return nil
	}
	return err
}

func lacksVerb(err error) bool {
	return err != nil && strings.Contains(err.Error(), "this program runs inside an actor")
}

var errNoHalfClose = errors.New("the connection cannot be closed in one direction")

// tunnel is the stdin and the stdout of the guest agent's program of that name, which describes the pieces of its output.
type tunnel struct {
	ctx       context.Context
	conn      io.ReadWriter
	connected chan struct{} // connected is closed at the first empty piece.

	begun  bool   // begun is set once connected is closed.
	length []byte // length has what has come of the next piece's length.
	left   uint32 // left is how much of the present piece has yet to come.
}

// Read takes nothing from conn until the program has shown that it exists, since an older one would need those bytes.
func (t *tunnel) Read(p []byte) (int, error) {
	select {
	case <-t.connected:
		return t.conn.Read(p)
	case <-t.ctx.Done():
		return 0, t.ctx.Err()
	}
}

func (t *tunnel) Write(output []byte) (_ int, err error) {
	for p := output; len(p) > 0 && err == nil; {
		if t.left > 0 {
			n := min(t.left, uint32(len(p)))
			_, err = t.conn.Write(p[:n])
			t.left -= n
			p = p[n:]
			continue
		}
		t.length = append(t.length, p[0])
		p = p[1:]
		if len(t.length) == 4 {
			err = t.beginPiece()
		}
	}
	return len(output), err
}

func (t *tunnel) beginPiece() error {
	t.left = binary.BigEndian.Uint32(t.length)
	t.length = t.length[:0]
	if t.left > 0 {
		return nil
	}
	if !t.begun {
		t.begun = true
		close(t.connected)
		return nil
	}
	if half, ok := t.conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // If the client has gone, the reading of its bytes says whether those are whole.
		return nil
	}
	return errNoHalfClose
}
