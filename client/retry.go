package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// A connection that fails is tried again after a pause, which doubles from the one to the other.
	firstPause, longestPause = 50 * time.Millisecond, 2 * time.Second
	// While an answer is awaited, its router is asked this often if it lives, and has this long to say so.
	probeEvery = 2 * time.Second
)

var errSilentRouter = errors.New("the router has stopped answering")

// routers is what a client that retries goes round. It keeps to one until that fails, since only one router keeps requests in order.
type routers struct {
	urls    []string
	current atomic.Int64
}

// Retrying returns a client that tries each call until it has an answer or its context ends, so give that a deadline.
// It goes round c.URL and the other routers, and heeds Retry-After.
//
// A request to an actor gets an id, unless it has an Idempotency-Key, and so runs at most once. Other calls are
// repeated only if that is harmless, or the last attempt surely did nothing. Nothing is repeated whose body cannot be read
// twice: use a bytes.Reader or a strings.Reader. If it cannot find out whether a call had its effect, the error's code is Unconfirmed.
func (c *Client) Retrying(otherURLs ...string) *Client {
	retrying := *c
	retrying.routers = &routers{urls: []string{c.URL}}
	for _, url := range otherURLs {
		retrying.routers.urls = append(retrying.routers.urls, strings.TrimRight(url, "/"))
	}
	return &retrying
}

// repeatable reports whether a call that may have had its effect can be made again.
func repeatable(method, path string) (repeatable, toGuest bool) {
	path, _, _ = strings.Cut(path, "?")
	parts := strings.Split(path, "/")
	if len(parts) > 4 && parts[2] == "actors" && parts[4] == "http" {
		return true, true
	}
	ofActors := strings.HasPrefix(path, "/v1/actors")
	return method == http.MethodGet || method == http.MethodDelete || ofActors && len(parts) <= 4 ||
		ofActors && len(parts) == 5 && slices.Contains([]string{"pause", "resume", "prefetch"}, parts[4]), false
}

// retry is Open for a client that retries. If whole is set, an answer only counts once all of it has been read.
func (c *Client) retry(ctx context.Context, method, path string, header http.Header, body io.Reader, whole bool) (*http.Response, error) {
	again, toGuest := repeatable(method, path)
	if header = header.Clone(); header == nil {
		header = http.Header{}
	}
	if toGuest && header.Get(headerKey) == "" {
		header.Set(headerKey, rand.Text())
	}
	if strings.HasSuffix(strings.Split(path, "?")[0], "/reboot") && header.Get(headerKey) != "" {
		again = true // its id keeps it from happening twice
	}
	fresh, rewinds := copier(body)
	doubt := false // an attempt may have had its effect
	giveUp := func(err error) error {
		if !doubt {
			return err
		}
		return &Error{Status: http.StatusGatewayTimeout, Code: Unconfirmed, Key: header.Get(headerKey), Detail: fmt.Sprintf("it is not known whether the call had its effect: %v", err), cause: err}
	}
	since := time.Now()
	for tries, pause := 1, firstPause; ; tries, pause = tries+1, min(2*pause, longestPause) {
		turn, sure := c.routers.current.Load(), !doubt
		resp, sent, err := c.attempt(ctx, turn, method, path, header, fresh(), whole)
		wait := pause/2 + mathrand.N(pause/2)
		if err == nil {
			switch code := resp.Header.Get(headerError); {
			case code == NotDelivered || code == Overloaded || code == Unconfirmed:
				doubt = doubt || code == Unconfirmed
				if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil {
					wait = time.Duration(seconds) * time.Second
				}
			case doubt && code == NotFound && method == http.MethodDelete && !toGuest: // by the earlier attempt
				resp.Body.Close()
				return &http.Response{StatusCode: http.StatusNoContent, Status: "204 No Content", Header: http.Header{}, Body: http.NoBody}, nil
			case doubt && (toGuest || method != http.MethodGet) && slices.Contains([]string{Unauthenticated, Forbidden, NotFound, StateLost}, code):
				return nil, giveUp(refusal(resp)) // these say only that this attempt did nothing
			default:
				return resp, nil
			}
			refused := refusal(resp)
			if refused.NeedsReboot {
				return nil, giveUp(refused)
			}
			err = refused
		} else if sent {
			doubt = true
		} else if !passing(err) {
			return nil, giveUp(err)
		}
		if doubt && !again || !rewinds {
			return nil, giveUp(err)
		}
		c.routers.current.CompareAndSwap(turn, turn+1)
		if sure && doubt {
			since = time.Now()
		}
		if c.KeepTrying != nil && ctx.Err() == nil && !c.KeepTrying(err, tries, time.Since(since)) {
			return nil, giveUp(err)
		}
		select {
		case <-ctx.Done():
			return nil, giveUp(errors.Join(ctx.Err(), err))
		case <-time.After(wait):
		}
	}
}

// copier gives each attempt a reader of its own, if it can: net/http may still be reading the last one's.
func copier(body io.Reader) (_ func() io.Reader, ok bool) {
	switch b := body.(type) {
	case nil:
		return func() io.Reader { return nil }, true
	case *bytes.Buffer:
		return func() io.Reader { return bytes.NewReader(b.Bytes()) }, true
	case *bytes.Reader:
		return func() io.Reader { return new(*b) }, true
	case *strings.Reader:
		return func() io.Reader { return new(*b) }, true
	}
	return func() io.Reader { return body }, false
}

// refusal reads an answer that is one, and closes it.
func refusal(resp *http.Response) *Error {
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return (&Response{Status: resp.StatusCode, Header: resp.Header, Body: body}).problem()
}

// passing reports whether a failure to connect may mend itself, as a bad certificate or header will not.
func passing(err error) bool {
	_, network := errors.AsType[*net.OpError](err)
	return network || errors.Is(err, io.EOF) || errors.Is(err, errSilentRouter) || os.IsTimeout(err)
}

// attempt gives up on a router that is frozen or cut off. Silence alone does not show that, since a guest may take an hour.
func (c *Client) attempt(ctx context.Context, turn int64, method, path string, header http.Header, body io.Reader, whole bool) (_ *http.Response, sent bool, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	watching, stop := context.WithCancel(ctx)
	defer stop()
	at := func(i int64) *Client {
		return &Client{URL: c.routers.urls[int(turn+i)%len(c.routers.urls)], Token: c.Token, HTTP: c.HTTP}
	}
	go func() {
		for other := int64(1); len(c.routers.urls) > 1; other = other%int64(len(c.routers.urls)-1) + 1 {
			select {
			case <-watching.Done():
				return
			case <-time.After(probeEvery):
			}
			if at(0).silent(watching) && !at(other).silent(watching) && watching.Err() == nil {
				cancel(errSilentRouter)
			}
		}
	}()
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	resp, err := at(0).Open(httptrace.WithClientTrace(ctx, trace), method, path, header, body)
	if err == nil && whole {
		err = buffer(resp)
	}
	if err != nil {
		cancel(nil)
		return nil, connected.Load(), err
	}
	resp.Body = cancelling{resp.Body, cancel}
	return resp, true, nil
}

// silent is not true of a router that refuses connections: it may be stopping, and still answer those that it has.
func (c *Client) silent(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeEvery)
	defer cancel()
	return c.Healthy(ctx) != nil && ctx.Err() != nil
}

func buffer(resp *http.Response) error {
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	resp.Body = io.NopCloser(bytes.NewReader(data))
	return err
}

type cancelling struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (c cancelling) Close() error {
	defer c.cancel(nil)
	return c.ReadCloser.Close()
}
