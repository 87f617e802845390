package door

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// leastRate is in bytes a second.
const leastRate = 1 << 10

var errSlowBody = actor.Errorf(actor.BadRequest, "the body came too slowly: send at least 1 KiB a second")

// body is a request's body that may fall behind leastRate by no more than its slack.
// Only time in which the server waits for it counts.
type body struct {
	io.ReadCloser
	conn        *Conn
	slack, left time.Duration
	err         error
}

func pace(r *http.Request) *http.Request {
	c := ConnOf(r)
	c.body = &body{ReadCloser: r.Body, conn: c, slack: c.door.StallTimeout, left: c.door.StallTimeout}
	_ = c.SetReadDeadline(time.Now().Add(c.door.StallTimeout)) // net/http may read it too, to be rid of it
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

// HasUnreadBody reports whether some of the request's body may be still to come.
func (c *Conn) HasUnreadBody() bool { return c.body != nil && c.body.err != io.EOF }

// Read returns io.EOF or an *actor.Error.
func (b *body) Read(p []byte) (n int, _ error) {
	if b.err != nil { // the deadline now belongs to the watch for a leaving client
		return 0, b.err
	}
	began := time.Now()
	_ = b.conn.SetReadDeadline(began.Add(b.left))
	n, b.err = b.ReadCloser.Read(p)
	b.left = min(b.slack, b.left+time.Duration(n)*time.Second/leastRate-time.Since(began))
	if b.left < 0 && b.err == nil { // the bytes were in time, and this process was not
		b.left = b.slack
	}
	switch {
	case errors.Is(b.err, os.ErrDeadlineExceeded):
		b.err = errSlowBody
	case b.err != nil && b.err != io.EOF:
		b.err = actor.Errorf(actor.BadRequest, "the body could not be read: %v", b.err)
	}
	return n, b.err
}
