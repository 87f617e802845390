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
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// The pause between two attempts begins at firstPause, and doubles up to longestPause. These values are judgements.
	firstPause   = 50 * time.Millisecond
	longestPause = 2 * time.Second
)

// routers is the list that a retrying client goes round. The client keeps to one router
// until that fails, because requests stay in order only if they go through the same router.
type routers struct {
	urls    []string
	current atomic.Int64 // current only grows. Modulo len(urls), it is the index of the router in use.
	// series is the last that a router has named, as a string.
	series atomic.Value
	seen   *seen
}

// Retrying returns a client that tries each call until it has an answer or its context ends, so give that a deadline.
// It goes round c.URL and the other routers, and heeds Retry-After.
//
// A request to an actor, a fork or a snapshot gets an id, unless it has an Idempotency-Key, and so runs at most once. Other calls are
// repeated only if that is harmless, or the last attempt surely did nothing. Nothing is sent again whose body cannot be read
// twice: use a bytes.Reader or a strings.Reader. If it cannot find out whether a call had its effect, the error's code is Unconfirmed.
//
// The client remembers the count of rollbacks of the last 100,000 actors that it has called. Once one has changed, its next request, pause,
// fork or snapshot is refused as StateLost, and those after it go through. A Session stays stopped, and says what was lost.
func (c *Client) Retrying(otherURLs ...string) *Client {
	retrying := *c
	retrying.routers = &routers{urls: []string{c.URL}, seen: newSeen()}
	retrying.routers.series.Store(actor.FirstSeries)
	for _, url := range otherURLs {
		retrying.routers.urls = append(retrying.routers.urls, strings.TrimRight(url, "/"))
	}
	return &retrying
}

// classify reports whether a call can be made again although it may have had its effect, and whether it is a request for a guest.
func classify(method, path string, header http.Header) (repeatable, toGuest bool) {
	path, _, _ = strings.Cut(path, "?")
	parts := strings.Split(path, "/") // The parts of an actor's path are "", "v1", "actors", its id, and a verb.
	if len(parts) > 4 && parts[2] == "actors" && parts[4] == "http" {
		return true, true
	}
	switch {
	case method == http.MethodGet || method == http.MethodDelete || path == buildCachePath:
		return true, false
	case (strings.HasSuffix(path, "/reboot") || strings.HasSuffix(path, "/rewind")) && header.Get(headerKey) != "":
		return true, false // Its id keeps it from happening twice.
	case !strings.HasPrefix(path, "/v1/actors"):
		return false, false
	case len(parts) <= 4:
		return true, false // It creates actors or sets their limits.
	}
	return len(parts) == 5 && slices.Contains([]string{"pause", "resume", "prefetch", "fork", "snapshot", "export"}, parts[4]), false
}

// deletesByName matches the paths whose DELETE could hit something that was made after the call began.
var deletesByName = regexp.MustCompile(`^/v1/(actors/|templates/|secrets/|tenants/|webhook)`)

// firstRevision returns the revision that keeps the repeat of a deletion from what has been created since. It is empty for other calls.
func (c *Client) firstRevision(ctx context.Context, method, path string, toGuest bool) (string, error) {
	if method != http.MethodDelete || toGuest || !deletesByName.MatchString(path) || strings.Contains(path, "?uid=") {
		return "", nil
	}
	var answer struct{ Revision string }
	_, err := c.callAPI(ctx, http.MethodGet, "/v1/revision", nil, &answer)
	return answer.Revision, err
}

// saysNothingOfEarlierAttempts lists the refusals that show only that this attempt did nothing.
var saysNothingOfEarlierAttempts = []string{Unauthenticated, Forbidden, NotFound, StateLost, OverQuota}

// retry is Open for a client that retries. If whole is set, an answer only counts once all of it has been read.
//
// A call is "in doubt" once some attempt may have had its effect: the connection broke after it was made, or the router
// answered Unconfirmed. From then on the call is repeated only if that is harmless. If it is given up, the error is
// Unconfirmed, whatever the last attempt said, so that the caller never takes it for a call that did nothing.
//
// An attempt that is in doubt may also still be on its way. So that it cannot undo a later call, the next attempt ends its series.
// The router refuses that one, and names the series in which the call goes on.
func (c *Client) retry(ctx context.Context, method, path string, header http.Header, body io.Reader, whole bool) (*http.Response, error) {
	header = cloneHeader(header)
	repeatable, toGuest := classify(method, path, header)
	makesCopies := strings.HasSuffix(path, "/fork") || strings.HasSuffix(path, "/snapshot")
	if (toGuest || makesCopies) && header.Get(headerKey) == "" {
		header.Set(headerKey, rand.Text())
	}
	mayChangeState := toGuest || method != http.MethodGet && !isExport(path)
	copyBody, canResend := bodyCopier(body)
	// A guest's request has no series. Its id keeps a late attempt from running twice in one actor,
	// and its revision keeps it from an actor that has been created since.
	// A late hint does no harm, and nor does a late report to the build cache.
	hasSeries := repeatable && canResend && mayChangeState && !toGuest && !strings.HasSuffix(path, "/prefetch") && path != buildCachePath
	if hasSeries {
		header.Set(headerSeries, c.routers.series.Load().(string))
	}

	firstRevision, err := c.firstRevision(ctx, method, path, toGuest)
	if err != nil {
		return nil, err
	}
	seen := c.routers.seen
	seen.expectRollbacks(path, header)
	if toGuest && (!canResend || seen.hasNoRevision() && isLarge(body)) {
		// The request would be refused if its revision were older than its actor.
		_, _ = c.Do(ctx, http.MethodGet, "/v1/revision", nil, nil) // If this fails, the request itself shows why.
	}

	inDoubt := false
	giveUp := func(err error) error {
		if inDoubt {
			return unconfirmed(header.Get(headerKey), err)
		}
		return err
	}
	wasSent := false
	defer func() {
		if closer, ok := body.(io.Closer); ok && !wasSent {
			closer.Close()
		}
	}()
	since := time.Now()
	pause := firstPause
	for tries := 1; ; tries++ {
		wasInDoubt := inDoubt
		delay := pause/2 + mathrand.N(pause/2)
		pause = min(2*pause, longestPause)

		revision, err := seen.nextRevision()
		if err != nil {
			return nil, giveUp(err)
		}
		header.Set(headerRevision, revision)
		if inDoubt && firstRevision != "" {
			header.Set(headerFirstRevision, firstRevision)
		}
		router := c.routers.current.Load()
		resp, sent, err := c.sendOnce(ctx, router, method, path, header, copyBody(), whole)
		wasSent = wasSent || sent
		mayBeLate := sent && (err != nil || errorCode(resp.StatusCode, resp.Header) == Unconfirmed)
		if hasSeries && mayBeLate {
			header.Set(headerEndSeries, "true")
		}
		if err == nil {
			if putBack := seen.noteRevision(resp); putBack != nil {
				return nil, giveUp(putBack)
			}
			code := errorCode(resp.StatusCode, resp.Header)
			series := resp.Header.Get(headerSeries)
			switch {
			case hasSeries && series != "" && series != header.Get(headerSeries):
				_ = readRefusal(resp)
				c.routers.series.Store(series)
				header.Set(headerSeries, series)
				header.Del(headerEndSeries)
				tries-- // This was no failure.
				continue
			case code == NotDelivered && resp.Header.Get("Retry-After") == "0" && canResend && isNewRevision(resp, revision):
				_ = readRefusal(resp)
				tries-- // The actor is newer than the revision, and that was no failure.
				continue
			case code == NotDelivered || code == Overloaded || code == Unconfirmed:
				inDoubt = inDoubt || code == Unconfirmed
				if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil {
					delay = time.Duration(seconds) * time.Second
				}
			case inDoubt && code == NotFound && method == http.MethodDelete && !toGuest:
				// An earlier attempt has deleted it, so the call has succeeded.
				resp.Body.Close()
				resp = &http.Response{StatusCode: http.StatusNoContent, Status: "204 No Content", Header: http.Header{}, Body: http.NoBody}
				c.noteAnswer(ctx, method, path, header, resp)
				return resp, nil
			case inDoubt && mayChangeState && slices.Contains(saysNothingOfEarlierAttempts, code):
				return nil, giveUp(readRefusal(resp))
			default:
				c.noteAnswer(ctx, method, path, header, resp)
				return resp, nil
			}
			refused := readRefusal(resp)
			if refused.NeedsReboot {
				return nil, giveUp(refused)
			}
			err = refused
		} else if sent {
			inDoubt = true
		} else if !isTransient(err) {
			return nil, giveUp(err)
		}

		if !canResend && sent || (inDoubt && !repeatable) {
			return nil, giveUp(err)
		}
		c.routers.current.CompareAndSwap(router, router+1) // Another call may have moved on already.
		if inDoubt && !wasInDoubt {
			since = time.Now()
		}
		if c.KeepTrying != nil && ctx.Err() == nil && !c.KeepTrying(err, tries, time.Since(since)) {
			return nil, giveUp(err)
		}
		if ended := wait.Sleep(ctx, delay); ended != nil {
			return nil, giveUp(errors.Join(ended, err))
		}
	}
}

// cloneHeader returns a copy of header that can be written to, even if header is nil.
func cloneHeader(header http.Header) http.Header {
	if header == nil {
		return http.Header{}
	}
	return header.Clone()
}

// unconfirmed returns the error of a call that was given up while it was in doubt. key is the request's id.
func unconfirmed(key string, cause error) *Error {
	return &Error{
		Status: http.StatusGatewayTimeout,
		Code:   Unconfirmed,
		Key:    key,
		Detail: fmt.Sprintf("it is not known whether the call had its effect: %v", cause),
		cause:  cause,
	}
}

// bodyCopier returns a function that gives each attempt a reader of its own, because net/http may still be reading the last attempt's.
// ok is false if the body can be read only once.
func bodyCopier(body io.Reader) (_ func() io.Reader, ok bool) {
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

// readRefusal reads the error in an answer, and closes the answer's body.
func readRefusal(resp *http.Response) *Error {
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return (&Response{Status: resp.StatusCode, Header: resp.Header, Body: body}).asError()
}

// peekRefusal reads the error in an answer, and leaves the answer's body to be read again.
func peekRefusal(resp *http.Response) *Error {
	body, _ := io.ReadAll(resp.Body) // A failed read does no harm, because the header has the error's code.
	resp.Body.Close()
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return (&Response{Status: resp.StatusCode, Header: resp.Header, Body: body}).asError()
}

// isTransient reports whether a failure to connect may go away by itself. A bad certificate or header will not.
func isTransient(err error) bool {
	_, network := errors.AsType[*net.OpError](err)
	cut := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	return network || cut || errors.Is(err, errSilentRouter) || os.IsTimeout(err)
}

type resumableKey struct{}

// Resumable marks the calls whose caller can ask again for the rest of an answer. A retrying client breaks such an answer off
// if its router freezes, and makes its next call through another. Any other answer waits for the router that it began with.
func Resumable(ctx context.Context) context.Context {
	return context.WithValue(ctx, resumableKey{}, true)
}

// sendOnce sends a request once, to the router with the given number. sent reports whether the router may have received it.
func (c *Client) sendOnce(
	ctx context.Context, router int64, method, path string, header http.Header, body io.Reader, whole bool,
) (_ *http.Response, sent bool, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	watching, stop := context.WithCancel(ctx)
	defer stop()
	if ctx.Value(resumableKey{}) != nil {
		watching = ctx // It ends when the answer's body is closed.
	}
	go c.watchRouter(watching, router, cancel)

	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	if closer, ok := body.(io.ReadCloser); ok && body != http.NoBody {
		body = keptUnlessSent{closer, &connected}
	}
	resp, err := c.plainClient(router).send(httptrace.WithClientTrace(ctx, trace), method, path, header, body)
	if err == nil && whole {
		err = bufferBody(resp)
	}
	if err != nil {
		cancel(nil)
		return nil, connected.Load(), err
	}
	resp.Body = cancelOnClose{resp.Body, cancel}
	return resp, true, nil
}

// keptUnlessSent is a request's body that stays open for the next attempt, if this one gets no connection.
type keptUnlessSent struct {
	io.ReadCloser
	connected *atomic.Bool
}

func (k keptUnlessSent) Close() error {
	if !k.connected.Load() {
		return nil
	}
	return k.ReadCloser.Close()
}

// plainClient returns a plain client of the router with the given number.
func (c *Client) plainClient(router int64) *Client {
	urls := c.routers.urls
	return &Client{URL: urls[int(router)%len(urls)], Token: c.Token, HTTP: c.HTTP}
}

// bufferBody reads all of an answer's body, and replaces it with a copy in RAM.
func bufferBody(resp *http.Response) error {
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	resp.Body = io.NopCloser(bytes.NewReader(data))
	return err
}

// cancelOnClose is an answer's body that ends its attempt's context when it is closed.
type cancelOnClose struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (c cancelOnClose) Close() error {
	defer c.cancel(nil)
	return c.ReadCloser.Close()
}
