// Package clients plays the clients of a fault test, and records all that they
// send and get. It speaks plain HTTP, and shares no code with Torpor's own client.
package clients

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify/chain"
	"github.com/torpor-dev/torpor/internal/lab/verify/record"
)

const (
	defaultWait = 10 * time.Second
	// hangTimeout is how long after its wait a request counts as hung.
	hangTimeout = 45 * time.Second
)

// Client sends ops to a cluster. It is safe for concurrent use.
type Client struct {
	Routers  []string
	Token    string
	Template string // also the prefix of the actors' ids
	Record   *record.Recorder

	ops, keys atomic.Int64
}

// Each request has a connection of its own. On a shared one, net/http would repeat it unseen.
var transport = &http.Transport{DisableKeepAlives: true, DisableCompression: true,
	DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return &notifyingConn{Conn: conn}, nil
	}}

// notifyingConn reports when bytes have really been sent. net/http reports a request as written while it is still in a
// buffer.
type notifyingConn struct {
	net.Conn
	wrote func() // may be nil
}

func (w *notifyingConn) Write(p []byte) (int, error) {
	if w.wrote != nil {
		defer w.wrote()
	}
	return w.Conn.Write(p)
}

func (c *Client) newKey() string { return fmt.Sprint("k", c.keys.Add(1)) }

func (c *Client) actor(name string) checker.Actor { return checker.Actor{ID: c.Template + "-" + name} }

// Do sends op, records it, and returns it with its outcome. If ctx ends first, op is abandoned.
func (c *Client) Do(ctx context.Context, op checker.Op) checker.Op {
	op.N = int(c.ops.Add(1))
	op.Wait = cmp.Or(op.Wait, defaultWait)
	var connected atomic.Bool
	var wrote atomic.Int64
	flushed := func() {
		if wrote.Load() > 0 { // so this was the last of it
			wrote.Store(int64(c.Record.Now()))
		}
	}
	limited, cancel := context.WithTimeout(ctx, op.Wait+hangTimeout)
	defer cancel()
	req, err := c.request(httptrace.WithClientTrace(limited, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			connected.Store(true)
			if conn, plain := got.Conn.(*notifyingConn); plain {
				conn.wrote = flushed
			}
		},
		WroteRequest: func(httptrace.WroteRequestInfo) { wrote.Store(int64(c.Record.Now())) },
	}), &op)
	op.Sent = c.Record.Now()
	var resp *http.Response
	if err == nil {
		resp, err = transport.RoundTrip(req)
	}
	if err == nil {
		op.Answered = c.Record.Now()
		err = c.read(resp, &op)
		resp.Body.Close()
	}
	op.Wrote = checker.Time(wrote.Load())
	op.Ended = c.Record.Now()
	if err != nil {
		op.Detail = err.Error()
		switch {
		case ctx.Err() != nil:
			op.Failure = checker.Abandoned
		case !connected.Load():
			op.Failure = checker.Unreachable
		case errors.Is(limited.Err(), context.DeadlineExceeded):
			op.Failure = checker.TimedOut
		default:
			op.Failure = checker.Broken
		}
	}
	c.Record.Add(checker.Event{Op: &op})
	return op
}

func (c *Client) request(ctx context.Context, op *checker.Op) (*http.Request, error) {
	method, path, body := c.target(op)
	req, err := http.NewRequestWithContext(ctx, method, op.Router+"/v1/actors/"+op.Actor.ID+path+op.Query, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	h := req.Header
	h.Set("Authorization", "Bearer "+c.Token)
	if op.Wait != defaultWait {
		h.Set("Torpor-Wait", op.Wait.String())
	}
	if op.Expect != nil {
		h.Set("Torpor-Expect-Rollbacks", strconv.FormatUint(*op.Expect, 10))
	}
	if op.Durable {
		h.Set("Torpor-Durable", "true")
	}
	if op.Key != "" {
		h.Set("Idempotency-Key", op.Key)
	}
	if op.Kind == checker.Call {
		h.Set(chain.OpHeader, strconv.Itoa(op.N))
		h.Set(chain.ActorHeader, string(encode(op.Actor)))
		h.Set(chain.KnownHeader, strings.Join(c.Record.Known(op.Actor), ","))
		h.Set("Torpor-Seq", chain.Forged)
		h.Set("Torpor-Epoch", chain.Forged)
	}
	switch op.Invalid {
	case "unauthenticated":
		h.Set("Authorization", "Bearer wrong")
	case "bad_request":
		h.Set("Torpor-Wait", "soon")
	}
	return req, nil
}

// target returns the HTTP method, the path after the actor's id, and the body of an op.
func (c *Client) target(op *checker.Op) (method, path string, body []byte) {
	switch op.Kind {
	case checker.Create:
		return http.MethodPut, "", encode(map[string]string{"template": c.templateOf(op.Actor)})
	case checker.Get:
		return http.MethodGet, "", nil
	case checker.Delete:
		return http.MethodDelete, "", nil
	case checker.Pause, checker.Resume:
		return http.MethodPost, "/" + string(op.Kind), nil
	}
	// Each variant differs from the first in one way.
	method = http.MethodPost
	path = "/http/step"
	order := chain.Order{Work: op.Work}
	switch op.Variant {
	case 1:
		order.Variant = 1
	case 2:
		path = "/http/other"
	case 3:
		method = http.MethodPut
	}
	return method, path, encode(order)
}

func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // all of them are plain data
	}
	return data
}
