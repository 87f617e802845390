package agent

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/torpor-dev/torpor/client"
)

// Expecting returns a client whose calls fail with ErrRolledBack unless the actor's rollback count is still rollbacks.
func (c *Client) Expecting(rollbacks uint64) *Client {
	bound := *c
	bound.expectedRollbacks = strconv.FormatUint(rollbacks, 10)
	return &bound
}

// BoundTo is Expecting for the count in a status. Its calls are also not_found once that actor has been deleted, whatever has its id then.
func (c *Client) BoundTo(status client.Actor) *Client {
	bound := c.Expecting(status.Rollbacks)
	bound.uid = status.UID
	bound.isBound = true
	return bound
}

// UntilRollback returns a client that is BoundTo the actor's present status. It keeps a count that c expects already.
// If c.API is retrying, and has yet to tell of a rollback, the error is ErrRolledBack.
func (c *Client) UntilRollback(ctx context.Context) (*Client, error) {
	if c.isBound {
		return c, nil
	}
	if c.expectedRollbacks != "" {
		status, err := c.API.Actor(ctx, c.Actor)
		status.Rollbacks = c.ExpectedRollbacks()
		return c.BoundTo(status), err
	}
	status, err := c.API.ActorToBuildOn(ctx, c.Actor)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == client.StateLost && !refusal.PutBack {
		err = ErrRolledBack
	}
	return c.BoundTo(status), err
}

// ExpectedRollbacks returns the count that a client from Expecting or UntilRollback expects.
func (c *Client) ExpectedRollbacks() uint64 {
	rollbacks, _ := strconv.ParseUint(c.expectedRollbacks, 10, 64)
	return rollbacks
}

// Save returns once a checkpoint holds all that the actor has done so far. The work and the Save must be done with one client
// from Expecting or UntilRollback, since a crash between them would otherwise go unseen.
func (c *Client) Save(ctx context.Context) error {
	if c.expectedRollbacks == "" {
		return errors.New("only a client from Expecting or UntilRollback can tell that its work is saved")
	}
	// A durable answer is held for its checkpoint whatever its Torpor-Wait, so the wait needs a bound of its own.
	limit := c.waitLimit() + longestHold
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("no checkpoint was complete after %v", limit))
	defer cancel()
	err := c.callRepeatable(ctx, request{method: http.MethodGet, path: "health", header: http.Header{"Torpor-Durable": {"true"}}}, nil)
	if err == nil || errors.Is(err, ErrRolledBack) {
		return err
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return &client.Error{
		Status: http.StatusGatewayTimeout,
		Code:   client.Unconfirmed,
		Detail: fmt.Sprintf("the work is done, but it may not be saved: %v", err),
	}
}
