package e2b

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// files serves a download or an upload. It passes on only the parameters that a signature covers.
func (c *agentCall) files(out *clientResponse, r *http.Request, req peer.Request) error {
	params := url.Values{}
	for _, name := range []string{"path", "username"} {
		if value := r.URL.Query().Get(name); value != "" {
			params.Set(name, value)
		}
	}
	req.Target = filesPath + "?" + params.Encode()
	req.Header.Del(protocol.HeaderUser)
	ctx := r.Context()
	switch {
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return c.download(ctx, out, req)
	case r.Method != http.MethodPost:
		return actor.Errorf(actor.BadRequest, "a file is read with GET, and written with POST")
	case r.ContentLength >= 0 && r.ContentLength <= partSize:
		var err error
		if req.Body, err = readBody(r, partSize); err != nil {
			return err
		}
		return c.relay(ctx, out, req)
	}
	listener.ConnOf(r).Pass()
	if err := c.Streamed(r, 2*partSize); err != nil {
		return err
	}
	u := &upload{agentCall: c, out: out, header: req.Header, params: params}
	if err := u.run(ctx, r.Body); err != nil || out.begun {
		return err
	}
	return httpx.Reply(out.w, http.StatusOK, u.written)
}

// download asks for the rest of a file if the answer is broken off, as long as the file stays the same. It gives up once
// it has got no further for as long as a step may take. The answer is never compressed, so a range of bytes can be asked for.
func (c *agentCall) download(ctx context.Context, out *clientResponse, req peer.Request) error {
	var first peer.Event
	var sent int64
	progressAt := time.Now()
	pass := func(e peer.Event) error {
		if e.Stage == peer.Begun && !out.begun {
			first = e
		} else if e.Stage == peer.Begun && e.Status != http.StatusPartialContent {
			return actor.Errorf(actor.Conflict, "the file changed while it was being read")
		}
		sent += int64(len(e.Body))
		err := out.pass(e)
		progressAt = time.Now() // The time that the client takes to read does not count.
		return err
	}
	for {
		before := sent
		a, err := c.ask(ctx, req, pass)
		if err == nil && sent == before {
			return pass(a)
		}
		// AlreadyRan means here that ask has had several answers broken off, each before it had passed on a byte.
		brokenOff := answerWasLost(ctx, err) || actor.CodeOf(err) == actor.AlreadyRan
		if !brokenOff || time.Since(progressAt) > stepTimeout(ctx) {
			return err
		}
		if out.begun && !askForRest(req.Header, first, sent) {
			return err
		}
		if err := c.awaitNextNode(ctx, a.Header.Get(peer.HeaderNode)); err != nil {
			return err
		}
	}
}

// askForRest makes h ask for what follows the first sent bytes of the answer that began with first. It reports whether that is possible.
func askForRest(h http.Header, first peer.Event, sent int64) bool {
	var from, to int64
	if first.Status == http.StatusOK {
		length, _ := strconv.ParseInt(first.Header.Get("Content-Length"), 10, 64)
		to = length - 1
	} else if _, err := fmt.Sscanf(first.Header.Get("Content-Range"), "bytes %d-%d", &from, &to); err != nil {
		return false
	}
	if from+sent > to || first.Header.Get("Etag") == "" {
		return false
	}
	h.Set("If-Range", first.Header.Get("Etag"))
	h.Set("Range", fmt.Sprintf("bytes=%d-%d", from+sent, to))
	return true
}
