package e2b

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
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
	return u.reply()
}

// download asks for the rest of a file if the answer is broken off. The guest agent keeps the file open meanwhile, under the
// download's name. The answer is never compressed, so a range of bytes can be asked for.
func (c *agentCall) download(ctx context.Context, out *clientResponse, req peer.Request) error {
	name := rand.Text()
	if req.Method == http.MethodGet {
		req.Header.Set(protocol.HeaderDownload, name)
	}
	d := &download{out: out, progressAt: time.Now()}
	err := c.fetch(ctx, d, req)
	if req.Method == http.MethodGet && d.mayBeKept() {
		// This comes before the client sees the end. Otherwise it could follow the client's pause, and wake the actor.
		c.releaseName(ctx, name)
	}
	if d.last != nil {
		return out.pass(*d.last)
	}
	return err
}

// download is the answer to a client that reads a file. It may be made of any number of the guest agent's.
type download struct {
	out *clientResponse
	// first begins the answer, and length is what it says of its body, or -1.
	first  peer.Event
	length int64
	// got counts the bytes of the body that have come. The last of them are in last, and not yet passed on.
	got        int64
	last       *peer.Event
	progressAt time.Time
}

// take passes on part of an answer, unless that completes it.
func (d *download) take(e peer.Event) (err error) {
	if e.Stage == peer.Begun && !d.out.begun {
		d.first = e
		if d.length, err = strconv.ParseInt(e.Header.Get("Content-Length"), 10, 64); err != nil {
			d.length = -1
		}
	} else if e.Stage == peer.Begun && e.Status != http.StatusPartialContent {
		return actor.Errorf(actor.Conflict, "the file changed while it was being read")
	}
	if d.last != nil {
		return nil
	}
	d.got += int64(len(e.Body))
	if d.got == d.length {
		e.Body = slices.Clone(e.Body)
		d.last = &e
		return nil
	}
	err = d.out.pass(e)
	d.progressAt = time.Now() // The time that the client takes to read does not count.
	return err
}

// mayBeKept reports whether the guest agent may have kept the file open.
func (d *download) mayBeKept() bool {
	_, whole, _ := strings.Cut(d.first.Header.Get("Content-Range"), "/")
	size, _ := strconv.ParseInt(whole, 10, 64)
	return max(size, d.length) > protocol.KeptAbove
}

// fetch gets all of a download. Once that has begun, it gives up only when it has got no further for resumeTimeout.
// It has begun when the guest agent has had the request, even if moves have kept every byte from the client so far.
func (c *agentCall) fetch(ctx context.Context, d *download, req peer.Request) error {
	begun := false
	for {
		before := d.got
		a, err := c.ask(ctx, req, d.take)
		if err == nil && d.got == before {
			return d.take(a)
		}
		// AlreadyRan means here that ask has had several answers broken off, each before it had passed on a byte.
		alreadyRan := actor.CodeOf(err) == actor.AlreadyRan
		begun = begun || d.out.begun || a.Status != 0 || alreadyRan
		limit := stepTimeout(ctx)
		if begun {
			limit = max(limit, resumeTimeout)
		}
		brokenOff := answerWasLost(ctx, err) || alreadyRan
		refused := wasRefused(err) && begun
		if !brokenOff && !refused || d.last != nil || time.Since(d.progressAt) > limit {
			return err
		}
		if d.out.begun && !askForRest(req.Header, d.first, d.got) {
			return err
		}
		_ = wait.Sleep(ctx, pollEvery) // Both calls below report the end of ctx.
		if refused {
			err = c.stillRunning(ctx)
		} else {
			err = c.awaitNextNode(ctx, a.Header.Get(peer.HeaderNode))
		}
		if err != nil {
			return err
		}
	}
}

// list serves ListDir, whose answer cannot be resumed. So it is gathered, and asked for again if it is broken off.
// One that does not fit in maxListing, or in the token's share, is passed on as it comes.
func (c *agentCall) list(out *clientResponse, r *http.Request, req peer.Request) error {
	ctx := r.Context()
	reserved := 0
	for tries := 1; ; tries++ {
		var whole peer.Event
		a, err := c.ask(ctx, req, func(e peer.Event) error {
			switch {
			case out.begun:
				return out.pass(e)
			case e.Stage == peer.Begun:
				whole = e
			default:
				whole.Body = append(whole.Body, e.Body...)
			}
			more := cap(whole.Body) - reserved
			if len(whole.Body) > maxListing || more > 0 && c.Streamed(r, int64(more)) != nil {
				return out.pass(whole)
			}
			reserved += max(more, 0)
			return nil
		})
		// AlreadyRan means here that ask has had several answers broken off, each before it had passed on a byte.
		brokenOff := answerWasLost(ctx, err) && whole.Status != 0 || actor.CodeOf(err) == actor.AlreadyRan
		switch {
		case out.begun:
			return err
		case err == nil && whole.Status != 0:
			return out.pass(whole)
		case err == nil:
			return out.passPlain(a)
		case !brokenOff || tries == 2*maxAttempts:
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
