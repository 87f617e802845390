package front

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/e2b"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// lingerFor is how long a client that is still sending has to read its answer. It is a judgement.
const lingerFor = 5 * time.Second

// call is one request on its way to a cell.
type call struct {
	w       http.ResponseWriter
	r       *http.Request
	arrived time.Time
	cell    *cell
	// check, if it is set, may return an error in place of the cell's answer.
	check func(*http.Response) error

	link *link
	sent bool
	// hasEnded is set once the body has been read to its end.
	hasEnded atomic.Bool
	// withheld is the refusal of a call to a guest whose last bytes were not sent.
	withheld atomic.Pointer[error]
}

var (
	guestPath   = regexp.MustCompile(`^/v1/actors/[^/]+/http(/|$)`)
	errTunneled = errors.New("the connection was upgraded, and has ended")
	quiet       = log.New(io.Discard, "", 0)
)

// pass sends the call to its cell, at most once, and writes the answer. holding bounds only the wait for a connection.
// It returns an error only if it has written nothing.
func (c *call) pass(holding context.Context) (err error) {
	if c.link, err = linkTo(holding, c.cell); err != nil {
		return err
	}
	defer c.breakOffIfStranded()()
	if c.isForGuest() && c.r.Header.Get(peer.HeaderKey) == "" {
		c.r.Header.Set(peer.HeaderKey, rand.Text()) // If the cell falls silent, the client needs this id to find out what happened.
	}
	client := listener.ConnOf(c.r)
	// From here on the cell bounds the call: it refuses a bad token at once, and paces the body.
	client.MarkAuthenticated()
	client.AllowIdleBody()
	defer func() {
		if client.HasUnreadBody() {
			time.AfterFunc(lingerFor, func() { client.Close() })
		}
	}()
	_ = http.NewResponseController(c.w).EnableFullDuplex() // A cell may answer before the body has ended.
	endsAtClose := !c.r.ProtoAtLeast(1, 1)
	if endsAtClose {
		client.ResetOnClose(true)
	}
	proxy := httputil.ReverseProxy{
		Rewrite:        c.rewrite,
		Transport:      c,
		ModifyResponse: c.begin,
		FlushInterval:  -1,
		BufferPool:     buffers,
		ErrorHandler:   func(_ http.ResponseWriter, _ *http.Request, failure error) { err = failure },
		ErrorLog:       quiet,
	}
	r := *c.r
	r.Body = io.NopCloser(&checkedBody{c: c}) // The proxy's close would wait for the rest of the body.
	proxy.ServeHTTP(c.w, &r)                  // If the answer breaks off, this panics, and so breaks the client's connection.
	if endsAtClose {
		client.ResetOnClose(false)
	}
	switch {
	case errors.Is(err, errTunneled):
		return nil
	case err != nil && c.withheld.Load() != nil:
		return *c.withheld.Load()
	case err != nil && !c.sent && actor.CodeOf(err) != actor.NotDelivered:
		return actor.Errorf(actor.BadRequest, "this request cannot be passed on: %.200v", err)
	}
	return err
}

// isForGuest reports whether the call is of the kind that a router reads whole before it acts.
func (c *call) isForGuest() bool { return guestPath.MatchString(c.r.URL.Path) && !e2b.Handles(c.r) }

var (
	errHungUp  = actor.Errorf(actor.NotDelivered, "the client hung up before the front had passed the call on")
	errOverdue = actor.Errorf(actor.NotDelivered, "the call's wait was over before the front had passed it on: try again")
)

// checkWanted refuses a call that its client may have given up, as after a stall of the front. The cell would take it for a fresh one.
func (c *call) checkWanted(arrived time.Time) error {
	switch {
	case listener.ConnOf(c.r).HasHungUp():
		return errHungUp
	case time.Now().After(deadlineOf(c.r, arrived)):
		return errOverdue
	}
	return nil
}

// checkedBody is a call's body, whose last bytes go on only if the call is still wanted.
type checkedBody struct {
	c *call
	// sending is the time between reads, in which the cell was given the earlier bytes.
	sending  time.Duration
	lastRead time.Time
}

func (b *checkedBody) Read(p []byte) (int, error) {
	began := time.Now()
	if !b.lastRead.IsZero() {
		b.sending += began.Sub(b.lastRead)
	}
	n, err := b.c.r.Body.Read(p)
	b.lastRead = time.Now()
	if err != io.EOF || b.c.hasEnded.Swap(true) {
		return n, err
	}
	// As at a router, the time of an upload does not count, even where the last bytes have waited here for a slow way to the cell.
	arrived := listener.ConnOf(b.c.r).Arrived()
	waited := min(b.sending, max(began.Sub(arrived), 0))
	refusal := b.c.checkWanted(arrived.Add(waited))
	switch {
	case refusal != nil && b.c.isForGuest():
		b.c.withheld.Store(&refusal)
		return 0, refusal
	case refusal == errHungUp: // Any other body may be a stream, which the cell has begun to act on, and takes at its own pace.
		return 0, refusal
	}
	return n, err
}

// rewrite undoes what the proxy would change in a request, since a guest gets it as it was sent.
func (c *call) rewrite(p *httputil.ProxyRequest) {
	in, out := p.In, p.Out
	out.URL.Scheme = c.link.router.url.Scheme
	out.URL.Host = c.link.router.url.Host
	out.URL.RawQuery = in.URL.RawQuery
	if path, _, _ := strings.Cut(in.RequestURI, "?"); strings.HasPrefix(path, "/") && !strings.HasPrefix(path, "//") {
		out.URL.Opaque = path
	}
	out.Trailer = in.Trailer // Its values come with the end of the body.
	for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
		if values := in.Header[name]; values != nil {
			out.Header[name] = slices.Clone(values)
		}
	}
	if e2b.Handles(in) {
		// A cell believes the earlier addresses only as far as it trusts the proxies that have added them.
		from, _, _ := net.SplitHostPort(in.RemoteAddr)
		out.Header.Add("X-Forwarded-For", from)
		scheme := "https"
		if in.TLS == nil { // Then the front is on loopback, or behind the proxy that ends TLS.
			scheme = cmp.Or(in.Header.Get("X-Forwarded-Proto"), "http")
		}
		out.Header.Set("X-Forwarded-Proto", scheme)
	}
	wait := waitOf(in)
	asked := in.Header.Get(peer.HeaderWait)
	parsed, err := time.ParseDuration(asked)
	isKnown := asked == "" || err == nil && parsed == wait // A wrong wait is for the cell to refuse.
	if asked == "" && e2b.Handles(in) {
		wait, isKnown = e2b.SandboxWait(in) // E2B's other calls have defaults that only the cell knows.
	}
	if held := time.Since(c.arrived); isKnown && held > retryEvery {
		out.Header.Set(peer.HeaderWait, max(0, wait-held).Round(time.Millisecond).String())
	}
}

// breakOffIfStranded ends the call if its router is silent while another of the cell's is ready. A client would leave such a router
// by itself, but its probes reach only the front. While no other is ready, a stream waits, since it could not go on elsewhere.
func (c *call) breakOffIfStranded() (stop func()) {
	at := c.link.router
	var mu sync.Mutex // It keeps a late close from the link's next call.
	ctx, cancel := context.WithCancel(c.r.Context())
	detach := context.AfterFunc(*at.heard.Load(), func() {
		isReady := func(r *router) bool { return r != at && r.health.Load() == ready }
		for wait.Sleep(ctx, probeEvery) == nil {
			mu.Lock()
			if ctx.Err() == nil && (*at.heard.Load()).Err() != nil && slices.ContainsFunc(c.cell.routers, isReady) {
				c.link.socket.Close()
			}
			mu.Unlock()
		}
	})
	return func() {
		detach()
		mu.Lock()
		defer mu.Unlock()
		cancel()
	}
}

// RoundTrip gives up if the router falls silent before its answer begins.
func (c *call) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, detach := c.link.router.untilSilent(r.Context())
	defer detach()
	if err := c.checkWanted(c.arrived); err != nil {
		return nil, err
	}
	c.sent = true
	answer, err := c.link.RoundTrip(r.WithContext(ctx))
	if err != nil {
		c.link.Close()
		// The error loses any code, such as that of a body which could not be read, since the cell may have acted on the call.
		return nil, fmt.Errorf("%s: %v", c.cell.name, cmp.Or(context.Cause(ctx), err))
	}
	c.link.router.answered.Store(true)
	return answer, nil
}

// begin is given the cell's answer, before any of it is written.
func (c *call) begin(answer *http.Response) error {
	if answer.StatusCode == http.StatusSwitchingProtocols {
		return c.tunnel(answer)
	}
	if c.check != nil {
		if err := c.check(answer); err != nil {
			return err
		}
	}
	if answer.StatusCode == http.StatusCreated && e2b.AsksForLink(c.r) {
		// An upload has no token but what is sealed in its link, so the link must name its cell.
		text, err := io.ReadAll(io.LimitReader(answer.Body, httpx.MaxJSON))
		if err != nil {
			return err
		}
		answer.Body.Close()
		answer.Body = io.NopCloser(bytes.NewReader(e2b.PrefixLink(text, c.cell.name+cellMark)))
		answer.Header.Del("Content-Length")
	}
	httpx.CloseIfBodyUnread(c.w, c.r)
	c.w.Header()["Content-Type"] = nil // Otherwise net/http would guess one.
	return nil
}

// tunnel carries an upgraded connection to its end. The proxy's own way would lose the bytes that a client has sent early,
// and pass a reset on as a clean close.
func (c *call) tunnel(answer *http.Response) error {
	inward, ok := answer.Body.(halfCloser)
	if !ok {
		return errors.New("its answer 101 names no protocol")
	}
	conn, buffered, err := http.NewResponseController(c.w).Hijack()
	if err != nil {
		return err
	}
	client := listener.ConnOf(c.r)
	client.ResetOnClose(true)
	c.link.resetOnClose(true)
	cut := func() {
		c.link.socket.Close()
		client.Reset()
	}
	defer context.AfterFunc(c.r.Context(), cut)()
	early, _ := buffered.Peek(buffered.Reader.Buffered()) // These bytes are there, so this cannot fail.
	head := bytes.NewBufferString("HTTP/1.1 101 Switching Protocols\r\n")
	_ = answer.Header.Write(head) // A buffer takes all.
	head.WriteString("\r\n")
	var both sync.WaitGroup
	carry := func(to halfCloser, from io.Reader) {
		if _, err := io.Copy(to, from); err != nil {
			cut()
		}
		_ = to.CloseWrite() // If this fails, so does the other direction's read.
	}
	both.Go(func() { carry(inward, io.MultiReader(bytes.NewReader(early), conn)) })
	carry(client, io.MultiReader(head, inward))
	both.Wait()
	client.ResetOnClose(false)
	c.link.resetOnClose(false)
	conn.Close()
	return errTunneled
}

type halfCloser interface {
	io.ReadWriter
	CloseWrite() error
}

// bufferPool spares each answer a new buffer.
type bufferPool struct{ pool sync.Pool }

const bufferSize = 32 << 10

var buffers = &bufferPool{sync.Pool{New: func() any { return new([bufferSize]byte) }}}

func (b *bufferPool) Get() []byte     { return b.pool.Get().(*[bufferSize]byte)[:] }
func (b *bufferPool) Put(used []byte) { b.pool.Put((*[bufferSize]byte)(used)) }
