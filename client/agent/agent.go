// Package agent runs commands and handles files in an actor whose template has the guest agent.
//
// Everything carries on across a pause, a move or a router's restart, with nothing lost or done
// twice. If a crash undoes part of the work, the error is ErrRolledBack.
package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These types are those of the guest agent's protocol, which docs/agent.md describes.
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
	// retryLimit is how long a call is tried, unless Client.Wait says otherwise.
	retryLimit = 5 * time.Minute
	// A router is asked to hold one try for what is left of that, within these bounds. The upper one is the API's default.
	shortestHold = time.Second
	longestHold  = 10 * time.Second
	// maxAnswer bounds what a hostile guest can make us hold.
	maxAnswer = 256 << 20
)

// Client reaches one actor's agent. It is safe for concurrent use.
type Client struct {
	API   *client.Client // API reaches the cluster.
	Actor string         // Actor is the actor's id.
	User  string         // User is the guest's user to act as. It is empty for the default.
	// OnAnswer, if it is set, is shown the headers of each of the agent's answers. They have the actor's counters.
	OnAnswer func(http.Header)
	// Wait is how long each call is tried while the cluster holds it, refuses it or is out of reach. Zero means five minutes.
	Wait time.Duration
	// OnRetry, if it is set, is told why a call is about to be tried again.
	OnRetry func(error)

	// expectedRollbacks is the rollback count that every call expects. It is set only in a copy that Expecting made.
	expectedRollbacks string
	// isBound is set in a copy that BoundTo made. uid is then the Torpor-Uid of every call, unless its status had none.
	isBound bool
	uid     string
}

// New returns a client of the actor with this id.
func New(api *client.Client, id string) *Client { return &Client{API: api, Actor: id} }

// request is one call of the agent.
type request struct {
	method, path string
	header       http.Header
	body         []byte
	// err is set if the call cannot be made.
	err error
}

func post(path, contentType string, body []byte) request {
	return request{method: http.MethodPost, path: path, header: http.Header{"Content-Type": {contentType}}, body: body}
}

// errAnswerLost means that the agent has had a request, and its answer is lost.
var errAnswerLost = errors.New("the call was made, but its answer was lost")

// errBodyLost is errAnswerLost for an answer that began with a success.
var errBodyLost = fmt.Errorf("%w", errAnswerLost)

// send delivers a request once, under one id however often it has to try, and returns when the agent's answer has begun.
func (c *Client) send(ctx context.Context, req request) (*http.Response, error) {
	if req.err != nil {
		return nil, req.err
	}
	h := req.header.Clone()
	h.Set("Idempotency-Key", cmp.Or(h.Get("Idempotency-Key"), rand.Text()))
	h.Set("Torpor-Port", strconv.Itoa(protocol.Port))
	if c.User != "" {
		h.Set(protocol.HeaderUser, c.User)
	}
	if c.expectedRollbacks != "" {
		h.Set("Torpor-Expect-Rollbacks", c.expectedRollbacks)
	}
	if c.uid != "" {
		h.Set("Torpor-Uid", c.uid)
	}
	ctx = client.Resumable(ctx) // Every caller copes with an answer that is broken off, since a move does that too.
	deadline := time.Now().Add(c.waitLimit())
	var b backoff
	var doubt error  // doubt is the error of the latest attempt that may have been delivered.
	var reached bool // reached is set once such an attempt has had a connection.
	for {
		h.Set("Torpor-Wait", min(max(time.Until(deadline), shortestHold), longestHold).Round(time.Millisecond).String())
		resp, err := c.API.Open(ctx, req.method, client.ActorPath(c.Actor, req.path), h, bytes.NewReader(req.body))
		if err == nil && (&client.Response{Status: resp.StatusCode, Header: resp.Header}).Err() == nil {
			if c.OnAnswer != nil {
				c.OnAnswer(resp.Header)
			}
			return resp, nil
		}
		if err == nil {
			body, _ := io.ReadAll(resp.Body) // A failed read does no harm, because the header has the error's code.
			resp.Body.Close()
			err = (&client.Response{Status: resp.StatusCode, Header: resp.Header, Body: body}).Err()
			switch client.Code(err) {
			case client.AlreadyRan:
				return nil, errAnswerLost
			case client.RolledBack, client.StateLost:
				return nil, c.explainUndone(ctx, err)
			case "port_closed":
				if reached {
					return nil, mayHaveRun(ErrNoAgent)
				}
				return nil, ErrNoAgent
			case client.NotDelivered, client.Overloaded, client.Unconfirmed:
			// Try again. The request's id keeps it from running twice.
			case client.Interrupted:
				// Try again, because the answer to a repeat tells whether the request was undone.
			default:
				if reached {
					err = mayHaveRun(err)
				}
				return nil, err
			}
		}
		failure, ok := errors.AsType[*net.OpError](err)
		code := client.Code(err)
		switch {
		case code == client.NotDelivered || code == client.Overloaded:
		case code != "" || !ok || failure.Op != "dial":
			doubt = err
			reached = true
		case reached: // A failure to connect says nothing of the earlier attempts.
			doubt = mayHaveRun(err)
		default:
			doubt = err
		}
		if refusal, ok := errors.AsType[*client.Error](err); ok && (refusal.NeedsReboot || refusal.PutBack) || !time.Now().Before(deadline) {
			return nil, cmp.Or(doubt, err)
		}
		if c.OnRetry != nil {
			c.OnRetry(err)
		}
		if err := wait.Sleep(ctx, b.next()); err != nil {
			return nil, err
		}
	}
}

// mayHaveRun returns the error of a call whose last refusal says nothing of its earlier attempts.
func mayHaveRun(refusal error) error {
	detail := "it is not known whether the call had its effect: " + refusal.Error()
	return &client.Error{Status: http.StatusGatewayTimeout, Code: client.Unconfirmed, Detail: detail}
}

// explainUndone returns ErrRolledBack, unless the refusal is of a call that was cut off before its answer, with no crash.
func (c *Client) explainUndone(ctx context.Context, refusal error) error {
	if e, ok := errors.AsType[*client.Error](refusal); ok && e.InPart {
		a, err := c.API.Actor(ctx, c.Actor)
		if err == nil && strconv.FormatUint(a.Rollbacks, 10) == cmp.Or(c.expectedRollbacks, "0") {
			return mayHaveRun(refusal)
		}
	}
	return ErrRolledBack
}

func (c *Client) waitLimit() time.Duration { return cmp.Or(c.Wait, retryLimit) }

// forCleanup returns the context of a short call that is made even if ctx has ended, and whose error is dropped.
func forCleanup(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(client.Unheeded(context.WithoutCancel(ctx)), 5*time.Second)
}

// backoff spaces out the tries of something that fails.
type backoff struct{ waited time.Duration }

// sleep pauses before the next try. It returns cause when it is time to give up.
func (b *backoff) sleep(ctx context.Context, cause error) error {
	if b.waited > retryLimit {
		return cause
	}
	return wait.Sleep(ctx, b.next())
}

// next returns the length of the next pause.
func (b *backoff) next() time.Duration {
	pause := min(10*time.Millisecond+b.waited/2, 2*time.Second)
	b.waited += pause
	return pause
}

// readRefusal reads an answer that is not a success.
func readRefusal(resp *http.Response) error {
	var body struct {
		Code    any // Code is a name for a call of the Connect protocol, and an HTTP status for any other.
		Message string
	}
	if json.NewDecoder(io.LimitReader(resp.Body, 1<<20)).Decode(&body) != nil {
		// The status alone is not enough: an older agent answers 404 to a call that it does not have.
		return &Error{Code: protocol.Internal, Message: "the agent answered " + strconv.Itoa(resp.StatusCode)}
	}
	code, named := body.Code.(string)
	if !named {
		code = string(protocol.CodeOf(resp.StatusCode))
	}
	return &Error{Code: protocol.Code(code), Message: body.Message}
}

// callOnce makes a call that must not be made twice. out may be nil.
func (c *Client) callOnce(ctx context.Context, req request, out any) error {
	resp, err := c.send(ctx, req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 != 2 {
		return readRefusal(resp)
	}
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswer))
	if err != nil {
		return fmt.Errorf("%w: %w", errBodyLost, err)
	}
	if out == nil {
		return nil
	}
	return json.Unmarshal(body, out)
}

// callRepeatable makes a call that is harmless to repeat, and makes it again if its answer is lost.
// The tries are limited, because a slow call that always fails also looks like a lost answer.
func (c *Client) callRepeatable(ctx context.Context, req request, out any) error {
	const maxTries = 10
	for tries := 1; ; tries++ {
		err := c.callOnce(ctx, req, out)
		if tries > 1 {
			err = afterBeginning(ctx, err)
		}
		if !errors.Is(err, errAnswerLost) || tries == maxTries || ctx.Err() != nil {
			return err
		}
	}
}

func jsonRequest(path string, message any) request {
	return post(path, "application/json", encode(message))
}

// checkText refuses what JSON would change into other text.
func checkText(texts ...string) error {
	for _, text := range texts {
		if !utf8.ValidString(text) {
			return fmt.Errorf("%.80q is not UTF-8, which the agent's protocol needs", text)
		}
	}
	return nil
}

func encode(message any) []byte {
	b, _ := json.Marshal(message) // None of the protocol's types can fail to encode.
	return b
}

func hasCode(err error, code protocol.Code) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == code
}
