package client

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	headerWait = "Torpor-Wait"
	// defaultWait is how long a router holds a request that names no wait.
	defaultWait = 10 * time.Second
)

// sendUntilNotPassed is Open for a plain client. A request that a later one has passed is sent again at once, under the same id,
// with what is left of its wait. The refusal is returned if nothing is left, or if the body can be read only once.
func (c *Client) sendUntilNotPassed(ctx context.Context, method, path string, header http.Header, body io.Reader) (*http.Response, error) {
	wait, err := time.ParseDuration(header.Get(headerWait))
	if err != nil {
		wait = defaultWait
	}
	deadline := time.Now().Add(wait)
	copyBody, canResend := bodyCopier(body)
	for {
		resp, err := c.send(ctx, method, path, header, copyBody())
		if err != nil || !canResend || !wasPassed(resp) {
			return resp, err
		}
		left := time.Until(deadline).Truncate(time.Millisecond)
		if left <= 0 {
			return resp, nil
		}
		header = cloneHeader(header)
		header.Set(headerWait, left.String())
		if header.Get(headerKey) == "" {
			header.Set(headerKey, resp.Header.Get(headerKey))
		}
	}
}

// wasPassed reports whether an answer is actor.ErrPassed. It leaves the body to be read again.
func wasPassed(resp *http.Response) bool {
	return resp.Header.Get(headerError) == NotDelivered && peekRefusal(resp).Detail == actor.ErrPassed.Detail
}
