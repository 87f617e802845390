package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// ErrOldAgent means that the actor's agent lacks a feature. An actor keeps the agent of the template that it was made from.
var ErrOldAgent = errors.New("the actor's guest agent is too old")

// isCurrent reports whether an answer is from an agent that has all that this client uses.
func isCurrent(answer http.Header) bool { return answer.Get(protocol.HeaderVersion) != "" }

// hasCurrentAgent asks the agent what isCurrent tells.
func (c *Client) hasCurrentAgent(ctx context.Context) (bool, error) {
	for {
		resp, err := c.send(ctx, request{method: http.MethodGet, path: "health", header: http.Header{}})
		if errors.Is(err, errAnswerLost) {
			continue
		}
		if err != nil {
			return false, err
		}
		_, _ = io.CopyN(io.Discard, resp.Body, 1<<10) // This only lets the connection be used again.
		resp.Body.Close()
		return isCurrent(resp.Header), nil
	}
}

// requireCurrent comes before a call that an old agent would misread, or would not know.
func (c *Client) requireCurrent(ctx context.Context, purpose string) error {
	current, err := c.hasCurrentAgent(ctx)
	if err == nil && !current {
		err = fmt.Errorf("%w to %s: use an actor of a template that was made by this release", ErrOldAgent, purpose)
	}
	return err
}
