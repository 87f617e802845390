package listener

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// minBodyRate is the slowest that a body may arrive, in bytes a second.
const minBodyRate = 1 << 10

var errSlowBody = actor.Errorf(actor.BadRequest, "the body came too slowly: send at least 1 KiB a second")

// body is a request's body, which may fall behind minBodyRate by no more than its slack.
// Only the time in which the server waits for it counts.
type body struct {
	io.ReadCloser
	conn  *Conn
	slack time.Duration
	left  time.Duration // This much of the slack is unused. Bytes that arrive earn it back.
	err   error         // The first error is kept, and io.EOF counts as one.
}

// paceBody returns a copy of r whose body must arrive at minBodyRate.
func paceBody(r *http.Request) *http.Request {
	c := ConnOf(r)
	c.body = &body{ReadCloser: r.Body, conn: c, slack: c.listener.StallTimeout, left: c.listener.StallTimeout}
	c.bodyUnread.Store(true)
	// The deadline is set now, because net/http may read the body itself, to discard it.
	_ = c.SetReadDeadline(time.Now().Add(c.listener.StallTimeout))
	paced := *r
	paced.Body = c.body
	return &paced
}

// AllowSlowBody gives the request's body three times the usual slack.
func (c *Conn) AllowSlowBody() {
	if b := c.body; b != nil {
		b.slack = 3 * b.slack
		b.left = 3 * b.left
	}
}

// AllowIdleBody lets the request's body pause for any time. It is for a request that has been admitted, and is a stream.
func (c *Conn) AllowIdleBody() {
	if b := c.body; b != nil {
		b.slack = 100 * 365 * 24 * time.Hour
		b.left = b.slack
	}
}

// HasUnreadBody reports whether some of the request's body may be still to come.
func (c *Conn) HasUnreadBody() bool { return c.bodyUnread.Load() }

// Read returns io.EOF or an *actor.Error.
func (b *body) Read(p []byte) (n int, _ error) {
	if b.err != nil {
		// The read deadline now belongs to net/http's watch for a client that leaves.
		return 0, b.err
	}
	began := time.Now()
	_ = b.conn.SetReadDeadline(began.Add(b.left))
	n, b.err = b.ReadCloser.Read(p)
	b.left = min(b.slack, b.left+time.Duration(n)*time.Second/minBodyRate-time.Since(began))
	if b.left < 0 && b.err == nil {
		// The bytes were in time. It was this process that was slow.
		b.left = b.slack
	}
	switch {
	case errors.Is(b.err, os.ErrDeadlineExceeded):
		b.err = errSlowBody
	case b.err == io.EOF:
		b.conn.bodyUnread.Store(false)
	case b.err != nil:
		b.err = actor.Errorf(actor.BadRequest, "the body could not be read: %v", b.err)
	}
	return n, b.err
}
