package peer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Each call is one HTTP/2 stream, so that two nodes share one connection, and a
// client that goes away resets the stream. The request is a gob, followed by
// Attempt.Upstream. The response is a run of frames.
type frame struct {
	Event  *Event
	Load   Load
	Answer []byte // see Ask
	// The last frame has End set, and at most one of the errors.
	End        bool
	Error      *actor.Error
	TurnedBack *TurnedBack
	Failure    string
}

// http2 gives up on a silent peer by the time that its lease has run out.
func http2(lease time.Duration) *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams: 1 << 16,
		SendPingTimeout:      lease / 5, PingTimeout: lease * 4 / 5, WriteByteTimeout: lease,
		// Bytes that a slow client or guest has not taken count against the whole connection's
		// window. It takes thousands of them to fill this one, and so hold up the rest.
		MaxReceiveBufferPerStream: 512 << 10, MaxReceiveBufferPerConnection: 1<<31 - 1<<20,
	}
}

func onlyHTTP2() *http.Protocols {
	p := new(http.Protocols)
	p.SetHTTP2(true)
	return p
}

// NewServer returns a server for n. Run it with ServeTLS and no file names.
func NewServer(n Node, cfg *tls.Config, lease time.Duration, logger *slog.Logger) *http.Server {
	mux := http.NewServeMux()
	mux.Handle("/", &refuser{log: logger})
	handle(mux, "serve", func(ctx context.Context, a *Attempt, rest io.Reader, send func(frame) error) error {
		a.Upstream = rest
		return n.Serve(ctx, a, func(e Event) error { return send(frame{Event: &e}) })
	})
	handle(mux, "drop", func(ctx context.Context, d *Drop, _ io.Reader, _ func(frame) error) error {
		return n.Drop(ctx, *d)
	})
	handle(mux, "prefetch", func(ctx context.Context, p *Prefetch, _ io.Reader, _ func(frame) error) error {
		return n.Prefetch(ctx, *p)
	})
	handle(mux, "drain", func(ctx context.Context, d *Drain, _ io.Reader, _ func(frame) error) error {
		return n.Drain(ctx, *d)
	})
	handle(mux, "load", func(ctx context.Context, _ *bool, _ io.Reader, send func(frame) error) error {
		load, err := n.Load(ctx)
		if err != nil {
			return err
		}
		return send(frame{Load: load})
	})
	return &http.Server{
		Handler: mux, TLSConfig: cfg, Protocols: onlyHTTP2(), HTTP2: http2(lease),
		ReadHeaderTimeout: lease, ErrorLog: log.New(io.Discard, "", 0),
	}
}

func handle[Arg any](mux *http.ServeMux, method string, fn func(context.Context, *Arg, io.Reader, func(frame) error) error) {
	mux.HandleFunc("POST "+pathOf(method), func(w http.ResponseWriter, r *http.Request) {
		body := bufio.NewReader(r.Body) // so that gob reads no further than its message
		var arg Arg
		if err := gob.NewDecoder(body).Decode(&arg); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		enc := gob.NewEncoder(w)
		control := http.NewResponseController(w)
		err := fn(r.Context(), &arg, body, func(f frame) error {
			if err := enc.Encode(f); err != nil {
				return err
			}
			return control.Flush()
		})
		end := frame{End: true}
		if err != nil && !errors.As(err, &end.Error) && !errors.As(err, &end.TurnedBack) {
			end.Failure = err.Error()
		}
		_ = enc.Encode(end) // the caller takes a missing end for what it is
	})
}

// Above this many nodes, a router seldom calls the same one twice in a minute. To keep
// each connection for that long would cost memory and a ping a second, and save nothing.
const fewNodes = 64

// Dialer reaches other nodes. It connects on first use, and hangs up when idle.
type Dialer struct {
	lasting, brief *http.Transport
	many           atomic.Bool
}

// NewDialer returns a Dialer for a cluster whose leases last this long.
func NewDialer(cfg *tls.Config, lease time.Duration) *Dialer {
	transport := func(idle time.Duration) *http.Transport {
		return &http.Transport{
			TLSClientConfig: cfg.Clone(), Protocols: onlyHTTP2(), HTTP2: http2(lease), DisableCompression: true,
			DialContext:         (&net.Dialer{Timeout: lease / 2}).DialContext,
			TLSHandshakeTimeout: lease / 2, IdleConnTimeout: idle,
			MaxConnsPerHost: 1, // or a burst of first calls would dial once each
		}
	}
	return &Dialer{lasting: transport(time.Minute), brief: transport(lease / 6)} // before the first ping
}

// SetCount says how many nodes the cluster has.
func (d *Dialer) SetCount(nodes int) { d.many.Store(nodes > fewNodes) }

// Node returns the node at addr.
func (d *Dialer) Node(addr string) Node {
	if d.many.Load() {
		return remote{d.brief, addr}
	}
	return remote{d.lasting, addr}
}

// Close hangs up.
func (d *Dialer) Close() {
	d.lasting.CloseIdleConnections()
	d.brief.CloseIdleConnections()
}

type remote struct {
	transport *http.Transport
	addr      string
}

func (r remote) Serve(ctx context.Context, a *Attempt, emit func(Event) error) error {
	plain := *a
	plain.Upstream = nil
	return r.call(ctx, "serve", &plain, a.Upstream, func(f frame) error {
		if f.Event == nil {
			return errors.New("frame without an event")
		}
		return emit(*f.Event)
	})
}

func (r remote) Drop(ctx context.Context, d Drop) error {
	return r.call(ctx, "drop", d, nil, func(frame) error { return nil })
}

func (r remote) Prefetch(ctx context.Context, p Prefetch) error {
	return r.call(ctx, "prefetch", p, nil, func(frame) error { return nil })
}

func (r remote) Drain(ctx context.Context, d Drain) error {
	return r.call(ctx, "drain", d, nil, func(frame) error { return nil })
}

func (r remote) Load(ctx context.Context) (load Load, err error) {
	err = r.call(ctx, "load", true, nil, func(f frame) error { load = f.Load; return nil })
	return load, err
}

func (r remote) call(ctx context.Context, method string, arg any, rest io.Reader, each func(frame) error) error {
	var message bytes.Buffer
	if err := gob.NewEncoder(&message).Encode(arg); err != nil {
		return fmt.Errorf("%w: %v", ErrUnsent, err)
	}
	// A plain reader also keeps net/http from sending the request twice.
	var body io.Reader = io.MultiReader(&message)
	if rest != nil {
		body = readCloser{io.MultiReader(&message, rest), rest}
	}
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+r.addr+pathOf(method), body)
	if err != nil {
		return fmt.Errorf("%w: %v", ErrUnsent, err)
	}
	resp, err := r.transport.RoundTrip(req)
	if err != nil && !connected.Load() {
		return fmt.Errorf("%w: %v", ErrUnsent, err)
	} else if err != nil {
		return err
	}
	defer resp.Body.Close()
	if err := versionErrorOf(resp); err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("node at %s answered %s", r.addr, resp.Status)
	}
	for dec := gob.NewDecoder(resp.Body); ; {
		var f frame
		switch err := dec.Decode(&f); {
		case err != nil:
			return fmt.Errorf("read from node at %s: %w", r.addr, err)
		case f.Error != nil:
			return f.Error
		case f.TurnedBack != nil:
			return f.TurnedBack
		case f.Failure != "":
			return errors.New(f.Failure)
		case f.End:
			return nil
		}
		if err := each(f); err != nil {
			return err
		}
	}
}

// readCloser lets net/http unblock its own read of a request's body.
type readCloser struct {
	io.Reader
	source io.Reader
}

func (r readCloser) Close() error {
	if c, ok := r.source.(io.Closer); ok {
		return c.Close()
	}
	return nil
}
