package node

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

const (
	maxHeader = 64 << 10 // of a guest's response
	maxKept   = 64 << 10 // the largest body that is kept for repeats

	// The guest may run this far ahead of the gate. One confirmation covers it all.
	chunkSize, chunksAhead = 32 << 10, 32

	// A response's body is awaited for this long, so that it passes the gate with its header.
	bodyWait = 5 * time.Millisecond
	// A cut awaits it for longer, so as to leave nothing unsaved, and so does an actor that should give up its worker.
	finishWait = 250 * time.Millisecond
	// One whose client has gone is read for this long, for a repeat to find.
	clientGoneWait = time.Second
	// A guest that hangs up may be exiting. No cut is made for this long, because it could only crash again.
	exitWait = time.Second
	// The client hears of a crash after the registry, unless that takes longer than this.
	endRecordedWait = 2 * time.Second
)

var (
	errClientGone = errors.New("the client has gone")
	// These do not say what was wrong, since that would quote bytes that have not passed the gate.
	errNoResponse = errors.New("the guest hung up, or did not answer in HTTP")
	errBrokenOff  = errors.New("the guest broke its response off")
)

// call hands a delivered request to the guest, and lets its answer out through the gate.
func (x *exchange) call(conn net.Conn) error {
	defer x.cancel(nil)
	defer conn.Close()
	defer context.AfterFunc(x.lifetime, func() { conn.Close() })()
	limit := time.AfterFunc(x.inc.spec.MaxBusy, func() {
		x.cancel(fmt.Errorf("it lasted longer than the template's limit of %v", x.inc.spec.MaxBusy))
	})
	defer limit.Stop()

	turn := time.Now()
	x.guestSpan = x.span.Child("guest", turn)
	x.local.scope.Move(x.guestSpan)
	sent := make(chan struct{})
	go func() { // a guest may answer before it has read everything
		defer close(sent)
		x.writeRequest(conn)
	}()
	_ = x.emit(peer.Event{Stage: peer.Delivered}) // the id is spent, so it goes on without its client
	unanswered := func(err error) error {
		x.guestSpan.End(err)
		x.update(func() { x.inc.awaitingResponse = false })
		x.finishWork()
		return x.interrupted(err)
	}
	resp, body, err := x.readResponse(conn)
	if err != nil {
		x.awaitExit()
		x.retryTimer()
		return unanswered(errNoResponse)
	}
	x.guestSpan.SetNumber("status", int64(resp.StatusCode))
	timers, refusal := x.addTimers(resp.Header)
	if refusal != nil && actor.CodeOf(refusal) == "" {
		return unanswered(refusal)
	}
	x.durable = x.Durable || len(timers) > 0

	hold, holds := x.holdOf(resp.Header)
	first := x.describe(resp, turn)
	if refusal != nil {
		first.Header.Set(peer.HeaderTimerError, refusal.Error())
	}
	upgraded := resp.StatusCode == http.StatusSwitchingProtocols
	if upgraded && x.Upstream != nil {
		go func() {
			<-sent
			_, _ = io.Copy(conn, x.Upstream) // it ends when either side does
		}()
	}
	stream := upgraded || strings.HasPrefix(resp.Header.Get("Content-Type"), "text/event-stream")
	endWithClient := func() (stop func() bool) {
		return context.AfterFunc(x.ctx, func() {
			if !stream {
				x.sleep(clientGoneWait)
			}
			x.cancel(errClientGone)
		})
	}
	if len(timers) == 0 { // or else the old ones must go first
		defer endWithClient()()
	}

	finishBy := time.Now().Add(finishWait)
	begin := func() {
		x.update(func() {
			inc := x.inc
			x.began = time.Now()
			if !stream {
				x.finishBy = finishBy
			}
			inc.unsavedAt, inc.uncutAt = cmp.Or(inc.unsavedAt, x.began), cmp.Or(inc.uncutAt, x.began)
			inc.awaitingResponse = false
			if x.durable {
				inc.awaited = max(inc.awaited, x.entry.Epoch)
			}
		})
	}
	if holds { // before anything can find the guest idle
		x.update(func() { x.inc.holdUntil = hold })
	}
	out := x.readBody(body, first, !upgraded)
	if !x.durable {
		begin()
	}
	if !stream {
		linger := bodyWait
		if x.durable {
			linger = finishWait
		}
		out.linger(linger)
	}
	if x.durable {
		begin()
		if err := x.awaitDurable(first.Header, out); err != nil {
			return x.interrupted(err)
		}
	}
	if len(timers) > 0 {
		if err := x.dropOldTimers(timers); err != nil {
			return x.interrupted(err)
		}
		defer endWithClient()()
	}
	return x.relay(first, out)
}

// awaitDurable returns once the request's effects are in a complete checkpoint.
func (x *exchange) awaitDurable(h http.Header, out *bodyBuffer) error {
	head, err := x.awaitCheckpoint(x.lifetime, x.entry.Epoch)
	if err != nil || head == x.entry.Epoch {
		return err
	}
	// The checkpoint that the header foretold failed, and a later one took its place.
	peer.SetNumber(h, peer.HeaderCheckpoint, head)
	if closed(x.finished) && out.keep {
		x.instance.Ledger().Keep(x.entry.Seq, encodeAnswer(out.status, h, out.kept))
	}
	return nil
}

// relay passes the answer through the gate, as much at a time as the guest has made.
func (x *exchange) relay(e peer.Event, out *bodyBuffer) error {
	for wait := false; ; wait = true {
		body, more := out.take(wait)
		if !more && out.err != nil && (len(body) == 0 || e.Stage == peer.Begun) {
			return x.interrupted(errBrokenOff)
		}
		// The end of an answer is output too, so it is confirmed even if it has no bytes.
		if err := x.instance.Err(); err != nil {
			x.inc.end(err)
		}
		if err := x.inc.confirm(x.lifetime); err != nil {
			return x.interrupted(err)
		}
		e.Body = body
		if len(body) > 0 || e.Stage == peer.Begun {
			if err := x.emit(e); err != nil {
				<-x.finished // for a repeat to find
				return err
			}
		}
		if !more && out.err == nil {
			return nil
		}
		e = peer.Event{Stage: peer.Flowing}
	}
}

// interrupted is the error for a delivered request whose answer cannot get out.
func (x *exchange) interrupted(err error) error {
	if cause := context.Cause(x.lifetime); cause != nil {
		err = cause
	}
	x.cancel(err)
	<-x.finished
	if errors.Is(err, errClientGone) {
		// The gate may not have decided yet. That is how it goes after this node has been stopped for long: the router has
		// left, and the registry is slow to reach. The answer must still count as fenced, if the incarnation is.
		_ = x.inc.confirm(x.inc.ctx)
	}
	if cause := context.Cause(x.inc.ctx); cause != nil {
		err = cause
		if errors.Is(cause, actor.ErrFenced) {
			x.local.node.cfg.Metrics.Fenced.WithLabelValues("answer").Inc()
		}
		select {
		case <-x.inc.endRecorded:
		case <-time.After(endRecordedWait):
		}
	}
	message := fmt.Sprintf("request %d was delivered, but its answer did not get out: %v", x.entry.Seq, err)
	return actor.Errorf(actor.Interrupted, "%s", x.local.withAdvice(message, err))
}

// sleep returns early if the exchange is cut short.
func (x *exchange) sleep(d time.Duration) {
	select {
	case <-x.lifetime.Done():
	case <-time.After(d):
	}
}

// awaitExit keeps the next request from being spent on a guest that is dying, however slowly.
func (x *exchange) awaitExit() {
	for linger := time.After(exitWait); ; linger = nil {
		select {
		case <-x.instance.Done():
			if err := x.instance.Err(); err != nil { // or else it has been halted
				x.inc.end(err)
			}
		case <-x.lifetime.Done():
		case <-linger:
			if g, ok := x.instance.(Exiter); ok && g.Exiting() {
				continue
			}
		}
		return
	}
}

func (x *exchange) finishWork() {
	x.guestSpan.End(nil)
	x.update(func() {
		x.working = false
		x.inc.working--
	})
	close(x.finished)
}

// writeRequest sends the request as it came, on a connection of its own. An error shows when the response is read.
func (x *exchange) writeRequest(conn net.Conn) {
	h := x.Header.Clone()
	if h == nil {
		h = http.Header{}
	}
	if p := cmp.Or(x.guestSpan, x.span).Parent(); p != (tracing.Parent{}) { // or else the client's own goes through
		h.Set("Traceparent", p.Span)
	}
	h.Set(peer.HeaderActor, string(x.rec.ID))
	h.Set(peer.HeaderKey, x.Key)
	peer.SetNumber(h, peer.HeaderEpoch, x.entry.Epoch)
	peer.SetNumber(h, peer.HeaderSeq, x.entry.Seq)
	if h.Get("Upgrade") == "" {
		h.Set("Connection", "close")
	}
	if len(x.Body) > 0 {
		peer.SetNumber(h, "Content-Length", len(x.Body))
	}
	w := bufio.NewWriterSize(conn, min(len(x.Body), chunkSize)+4096)
	fmt.Fprintf(w, "%s %s HTTP/1.1\r\n", x.Method, x.Target)
	_ = h.Write(w)
	_, _ = w.WriteString("\r\n")
	_, _ = w.Write(x.Body)
	_ = w.Flush()
}

func (x *exchange) readResponse(conn net.Conn) (*http.Response, io.Reader, error) {
	limited := &io.LimitedReader{R: conn, N: maxHeader}
	reader := bufio.NewReader(limited)
	for {
		resp, err := http.ReadResponse(reader, &http.Request{Method: x.Method})
		switch {
		case err != nil:
			return nil, nil, err
		case resp.StatusCode == http.StatusSwitchingProtocols && x.Header.Get("Upgrade") != "":
			limited.N = math.MaxInt64
			return resp, reader, nil
		case resp.StatusCode >= 200:
			limited.N = math.MaxInt64
			if d, ok := conn.(CrashAwareConn); ok && resp.Body != http.NoBody && resp.ContentLength < 0 && resp.TransferEncoding == nil {
				return resp, untilClosed{resp.Body, d}, nil
			}
			return resp, resp.Body, nil
		}
	}
}

// untilClosed is a body that has neither a length nor chunks. It ends when the guest hangs up, which a crash does too.
type untilClosed struct {
	io.Reader
	conn CrashAwareConn
}

func (b untilClosed) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if err == io.EOF && b.conn.Dropped() {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// holdOf returns until when the guest asks to stay awake. A hold is never
// shortened by another, but one of zero ends it.
func (x *exchange) holdOf(h http.Header) (until time.Time, asked bool) {
	d, err := time.ParseDuration(h.Get(peer.HeaderKeepAwake))
	if err != nil || d <= 0 {
		return time.Time{}, err == nil
	}
	x.update(func() { until = later(x.inc.holdUntil, time.Now().Add(min(d, x.inc.spec.MaxBusy))) })
	return until, true
}

// describe replaces whatever the guest said in the runtime's headers.
func (x *exchange) describe(resp *http.Response, turn time.Time) peer.Event {
	h := resp.Header
	peer.Scrub(h)
	if resp.StatusCode != http.StatusSwitchingProtocols {
		h.Del("Connection")
		h.Del("Upgrade")
	}
	if h.Get("Date") == "" { // or a repeat would get a new one
		h.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	}
	head := x.entry.Epoch // by the time that a durable answer gets out
	if !x.durable {
		mark := x.local.node.cfg.Registry.CatalogMark()
		x.update(func() { head = x.inc.committed.Complete(mark) })
	}
	h.Set(peer.HeaderKey, x.Key)
	peer.SetNumber(h, peer.HeaderEpoch, x.entry.Epoch)
	peer.SetNumber(h, peer.HeaderSeq, x.entry.Seq)
	peer.SetNumber(h, peer.HeaderCheckpoint, head)
	peer.SetNumber(h, peer.HeaderRollbacks, x.rec.Rollbacks)
	x.describeWake(h, turn, time.Since(turn))
	return peer.Event{Stage: peer.Begun, Status: resp.StatusCode, Header: h}
}

// bodyBuffer is a response's body, on its way from the guest to the gate.
type bodyBuffer struct {
	chunks chan []byte
	taken  []byte
	ended  bool // chunks was seen to be closed

	// These are complete once chunks is closed.
	status int
	keep   bool
	kept   []byte
	err    error
}

// readBody reads a body until the guest has finished it, and keeps a small one for repeats.
func (x *exchange) readBody(body io.Reader, first peer.Event, keep bool) *bodyBuffer {
	out := &bodyBuffer{chunks: make(chan []byte, chunksAhead), status: first.Status, keep: keep}
	header := first.Header.Clone()
	go func() {
		defer close(out.chunks)
		defer x.finishWork()
		buf := make([]byte, chunkSize)
		for out.err == nil {
			var n int
			n, out.err = body.Read(buf)
			if n == 0 {
				continue
			}
			out.keep = out.keep && len(out.kept)+n <= maxKept
			if out.keep {
				out.kept = append(out.kept, buf[:n]...)
			}
			select {
			case out.chunks <- bytes.Clone(buf[:n]):
			case <-x.ctx.Done(): // nobody is listening
			case <-x.lifetime.Done():
				out.err = context.Cause(x.lifetime)
			}
		}
		if out.err != io.EOF {
			out.keep = false
			x.awaitExit()
			return
		}
		out.err = nil
		if out.keep {
			x.instance.Ledger().Keep(x.entry.Seq, encodeAnswer(out.status, header, out.kept))
		}
	}()
	return out
}

// linger waits a little for the body to end.
func (o *bodyBuffer) linger(d time.Duration) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	for !o.ended && len(o.taken) < chunkSize*chunksAhead {
		select {
		case chunk, ok := <-o.chunks:
			o.add(chunk, ok)
		case <-timer.C:
			return
		}
	}
}

// take returns what the guest has made so far, and whether more may follow.
func (o *bodyBuffer) take(wait bool) (body []byte, more bool) {
	if wait && !o.ended {
		chunk, ok := <-o.chunks
		o.add(chunk, ok)
	}
	for n := 0; n <= chunksAhead && !o.ended; n++ {
		select {
		case chunk, ok := <-o.chunks:
			o.add(chunk, ok)
		default:
			n = chunksAhead
		}
	}
	body = o.taken
	o.taken = nil
	return body, !o.ended
}

func (o *bodyBuffer) add(chunk []byte, ok bool) {
	o.taken = append(o.taken, chunk...)
	o.ended = !ok
}
