// Package agent runs commands and handles files in an actor whose template has the guest agent.
//
// Everything carries on across a pause, a move or a router's restart, with nothing lost or done
// twice. If a crash undoes part of the work, the error is ErrRolledBack.
package agent

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// The protocol's nouns. docs/agent.md describes them.
type (
	Config      = protocol.Config
	Size        = protocol.Size
	Selector    = protocol.Selector
	ProcessInfo = protocol.Process
	End         = protocol.End
	Entry       = protocol.Entry
	Change      = protocol.Change
	// Error is a refusal by the agent. One by the runtime is a *client.Error.
	Error = protocol.Error
)

var (
	// ErrRolledBack means that the actor crashed during the work, and went back to its last checkpoint.
	ErrRolledBack = errors.New("the actor crashed, and was rolled back to its last checkpoint")
	// ErrNoAgent means that nothing listens on the agent's port.
	ErrNoAgent = errors.New("the actor has no agent: use the template base, or one made with `torpor template create --agent`")
)

const (
	// patience is how long one call is tried for.
	patience = 5 * time.Minute
	// maxAnswer bounds what a hostile guest can make us hold.
	maxAnswer = 256 << 20
)

// Client reaches one actor's agent. It is safe for concurrent use.
type Client struct {
	API   *client.Client
	Actor string
	User  string // empty for the default

	expects string // the rollback count, in a copy that serves one piece of work
}

// New returns a client of the actor with this id.
func New(api *client.Client, id string) *Client { return &Client{API: api, Actor: id} }

// pinned returns a client whose calls fail after the next rollback.
func (c *Client) pinned(ctx context.Context) (*Client, error) {
	status, err := c.API.Actor(ctx, c.Actor)
	pinned := *c
	pinned.expects = strconv.FormatUint(status.Rollbacks, 10)
	return &pinned, err
}

// request is one call of the agent.
type request struct {
	method, path string
	header       http.Header
	body         []byte
}

func post(path, contentType string, body []byte) request {
	return request{http.MethodPost, path, http.Header{"Content-Type": {contentType}}, body}
}

// errAlreadyRan means that the agent has had a request, and its answer is lost.
var errAlreadyRan = errors.New("the call was made, but its answer was lost")

// send delivers a request once, under one id however often it has to try, and returns when the agent's answer has begun.
func (c *Client) send(ctx context.Context, req request) (*http.Response, error) {
	h := req.header.Clone()
	h.Set("Idempotency-Key", rand.Text())
	h.Set("Torpor-Port", strconv.Itoa(protocol.Port))
	for name, value := range map[string]string{protocol.HeaderUser: c.User, "Torpor-Expect-Rollbacks": c.expects} {
		if value != "" {
			h.Set(name, value)
		}
	}
	var b backoff
	for {
		resp, err := c.API.Open(ctx, req.method, client.ActorPath(c.Actor, req.path), h, bytes.NewReader(req.body))
		if err == nil && resp.Header.Get("Torpor-Error") == "" {
			return resp, nil
		} else if err == nil {
			body, _ := io.ReadAll(resp.Body) // the header has the code
			resp.Body.Close()
			err = (&client.Response{Status: resp.StatusCode, Header: resp.Header, Body: body}).Err()
			switch resp.Header.Get("Torpor-Error") {
			case "already_ran":
				return nil, errAlreadyRan
			case "rolled_back", "state_lost":
				return nil, ErrRolledBack
			case "port_closed":
				return nil, ErrNoAgent
			case "not_delivered", "overloaded", "unconfirmed":
			case "interrupted": // a repeat tells whether it was undone
			default:
				return nil, err
			}
		}
		if err := b.wait(ctx, err); err != nil {
			return nil, err
		}
	}
}

// backoff spaces out the tries of something that fails.
type backoff struct{ waited time.Duration }

// wait returns cause when it is time to give up.
func (b *backoff) wait(ctx context.Context, cause error) error {
	if b.waited > patience {
		return cause
	}
	pause := min(10*time.Millisecond+b.waited/2, 2*time.Second)
	b.waited += pause
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(pause):
		return nil
	}
}

// refusal reads an answer that is not a success.
func refusal(resp *http.Response) error {
	var body struct {
		Code    any // a status, if the call is not Connect's
		Message string
	}
	if json.NewDecoder(io.LimitReader(resp.Body, 1<<20)).Decode(&body) != nil {
		body.Message = "the agent answered " + strconv.Itoa(resp.StatusCode)
	}
	code, named := body.Code.(string)
	if !named {
		code = string(protocol.CodeOf(resp.StatusCode))
	}
	return &Error{Code: protocol.Code(code), Message: body.Message}
}

// once makes a call that must not be made twice. out may be nil.
func (c *Client) once(ctx context.Context, req request, out any) error {
	resp, err := c.send(ctx, req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 != 2 {
		return refusal(resp)
	}
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswer))
	if err != nil {
		return fmt.Errorf("%w: %w", errAlreadyRan, err)
	} else if out == nil {
		return nil
	}
	return json.Unmarshal(body, out)
}

// repeatable makes a call again if its answer is lost.
func (c *Client) repeatable(ctx context.Context, req request, out any) error {
	for tries := 1; ; tries++ {
		// A slow call that fails looks the same, each time.
		if err := c.once(ctx, req, out); !errors.Is(err, errAlreadyRan) || tries == 10 || ctx.Err() != nil {
			return err
		}
	}
}

func plain(path string, message any) request { return post(path, "application/json", encode(message)) }

func encode(message any) []byte {
	b, _ := json.Marshal(message) // none of our types can fail
	return b
}

func hasCode(err error, code protocol.Code) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == code
}
