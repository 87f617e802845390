package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// nodeCalls lists the calls that need sandboxes, volumes, a lease or a part in repair. None has a place in an actor's order.
// A router that is no node's checks the token, and passes such a call whole to a node's API, which checks it again.
var nodeCalls = []string{
	"PUT /v1/templates/{name}",
	"POST /v1/actors/{id}/export",
	"POST /v1/actors/{id}/import",
	rewindCall,
	"GET /v1/members",
	"POST /v1/upgrade/finish",
}

const rewindCall = "POST /v1/actors/{id}/rewind"

// Once a rewind's wait is over, its node is asked every askNodeEvery, and may be silent for nodeSilence, as in a save.
const askNodeEvery, nodeSilence = 150 * time.Millisecond, 900 * time.Millisecond

// NodeConn is a connection to a node's API.
type NodeConn struct {
	net.Conn
	// Ping returns nil once that node has answered a question of no consequence.
	Ping func(context.Context) error
}

// untilSilent returns a context that ends if the node is silent after a deadline. One that is not keeps the deadline by itself.
func (c NodeConn) untilSilent(ctx context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	ctx, end := context.WithCancelCause(ctx)
	go func() {
		for pause := time.Until(deadline); wait.Sleep(ctx, pause) == nil; pause = askNodeEvery {
			asking, cancel := context.WithTimeout(ctx, nodeSilence)
			if c.Ping(asking) != nil && asking.Err() != nil {
				end(errors.New("it has fallen silent"))
			}
			cancel()
		}
	}()
	return ctx, func() { end(nil) }
}

// needsAnotherNode reports whether this router must pass a call on.
func (s *server) needsAnotherNode(r *http.Request) bool {
	if _, _, isCall := splitCall(r); s.DialNode == nil || isCall {
		return false
	}
	_, pattern := s.mux.Handler(r)
	return slices.Contains(nodeCalls, pattern)
}

// passToNode has a node answer an admitted call. It returns an error only if it has written nothing.
func (s *server) passToNode(w http.ResponseWriter, r *http.Request) error {
	patience, err := waitOf(r)
	if err != nil {
		return err
	}
	markStreamed(r)
	client := listener.ConnOf(r)
	client.AllowSlowBody()
	deadline := client.Arrived().Add(max(patience, minRegistryWait))
	dialing, cancel := context.WithDeadline(r.Context(), deadline)
	defer cancel()
	conn, err := s.DialNode(dialing)
	if err != nil {
		return actor.Errorf(actor.NotDelivered, "this call needs a node, and none has taken it (%.300v): try again", err)
	}
	defer conn.Close()
	passed := r
	if _, pattern := s.mux.Handler(r); pattern == rewindCall {
		watched, cancel := conn.untilSilent(r.Context(), deadline)
		defer cancel()
		passed = r.Clone(watched)
		key, err := keyOf(w, r) // The client needs it for a repeat, even if the node never answers.
		if err != nil {
			return err
		}
		passed.Header.Set(peer.HeaderKey, key)
	}

	// A node may refuse an upload before its end.
	_ = http.NewResponseController(w).EnableFullDuplex()
	var failure error
	proxy := httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host = "http", "node"
			p.Out.URL.RawQuery = r.URL.RawQuery // The node refuses what cannot be parsed.
		},
		Transport: &http.Transport{
			DialContext:           func(context.Context, string, string) (net.Conn, error) { return conn.Conn, nil },
			DisableKeepAlives:     true,
			DisableCompression:    true,
			ExpectContinueTimeout: time.Second,
		},
		ModifyResponse: func(*http.Response) error {
			w.Header().Del(peer.HeaderKey) // The node's answer has it.
			httpx.CloseIfBodyUnread(w, r)
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) { failure = err },
		ErrorLog:     log.New(io.Discard, "", 0),
	}
	markWhole := beginStream(r)
	proxy.ServeHTTP(w, passed) // If the answer breaks off, this panics, and so breaks the client's connection.
	markWhole()
	if failure != nil && r.Context().Err() == nil {
		failure = cmp.Or(context.Cause(passed.Context()), failure)
	}
	if failure == nil || errors.Is(failure, context.Canceled) {
		return failure
	}
	return actor.Errorf(actor.Unconfirmed, "the node that had this call did not answer (%.300v)", failure)
}
