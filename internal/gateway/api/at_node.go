package api

import (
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
)

// nodeCalls lists the calls that need sandboxes, volumes, a lease or a part in repair. None has a place in an actor's order.
// A router that is no node's checks the token, and passes such a call whole to a node's API, which checks it again.
var nodeCalls = []string{
	"PUT /v1/templates/{name}",
	"POST /v1/actors/{id}/export",
	"POST /v1/actors/{id}/import",
	"POST /v1/actors/{id}/rewind",
	"GET /v1/members",
	"POST /v1/upgrade/finish",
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
	wait, err := waitOf(r)
	if err != nil {
		return err
	}
	markStreamed(r)
	client := listener.ConnOf(r)
	client.AllowSlowBody()
	dialing, cancel := context.WithDeadline(r.Context(), client.Arrived().Add(max(wait, minRegistryWait)))
	defer cancel()
	conn, err := s.DialNode(dialing)
	if err != nil {
		return actor.Errorf(actor.NotDelivered, "this call needs a node, and none has taken it (%.300v): try again", err)
	}
	defer conn.Close()

	// A node may refuse an upload before its end.
	_ = http.NewResponseController(w).EnableFullDuplex()
	var failure error
	proxy := httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host = "http", "node"
			p.Out.URL.RawQuery = r.URL.RawQuery // The node refuses what cannot be parsed.
		},
		Transport: &http.Transport{
			DialContext:           func(context.Context, string, string) (net.Conn, error) { return conn, nil },
			DisableKeepAlives:     true,
			DisableCompression:    true,
			ExpectContinueTimeout: time.Second,
		},
		ModifyResponse: func(*http.Response) error {
			httpx.CloseIfBodyUnread(w, r)
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) { failure = err },
		ErrorLog:     log.New(io.Discard, "", 0),
	}
	markWhole := beginStream(r)
	proxy.ServeHTTP(w, r) // If the answer breaks off, this panics, and so breaks the client's connection.
	markWhole()
	if failure == nil || errors.Is(failure, context.Canceled) {
		return failure
	}
	return actor.Errorf(actor.Unconfirmed, "the node that had this call did not answer (%.300v)", failure)
}
