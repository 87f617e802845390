package peer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// frame is one message of a call's response.
//
// Each call is one HTTP/2 stream, so that two nodes share one connection, and a client that goes away resets the stream.
// The request's body is the argument, followed by the bytes of Attempt.Upstream. The response is a series of frames.
type frame struct {
	// Each frame but the last has one of these: an event of Serve, the result of Load, or a Question's encoded answer.
	Event  *Event
	Load   Load
	Answer []byte

	// The last frame has End set, and at most one of the errors. Failure is the text of an error of any other type.
	End        bool
	Error      *actor.Error
	TurnedBack *TurnedBack
	Failure    string
}

// http2Config returns the settings of both ends. They send no pings: see watchedConn.
func http2Config(lease time.Duration) *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams: 1 << 16,
		WriteByteTimeout:     lease,
		// Bytes that a slow client or guest has not taken count against the whole connection's
		// window. It takes thousands of them to fill this one, and so hold up the rest.
		MaxReceiveBufferPerStream:     512 << 10,
		MaxReceiveBufferPerConnection: 1<<31 - 1<<20,
	}
}

func onlyHTTP2() *http.Protocols {
	p := new(http.Protocols)
	p.SetHTTP2(true)
	return p
}

// NewServer returns a server for n. Run it with ServeTLS and no file names.
func NewServer(n Node, records RecordCodec, cfg *tls.Config, lease time.Duration, logger *slog.Logger) *http.Server {
	mux := &methods{http.NewServeMux(), codec{records}}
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
	mux.HandleFunc("POST "+pathOf("ping"), func(http.ResponseWriter, *http.Request) {})
	s := &http.Server{
		Handler:           mux,
		TLSConfig:         cfg,
		Protocols:         onlyHTTP2(),
		HTTP2:             http2Config(lease),
		ReadHeaderTimeout: lease,
		ErrorLog:          log.New(io.Discard, "", 0),
	}
	acceptLifelines(s, lease)
	watchCallers(s, lease)
	return s
}

// methods is the handler of a server.
type methods struct {
	*http.ServeMux
	codec codec
}

// handle registers one method. fn gets the decoded argument, the rest of the body, and a function that sends a frame.
func handle[Arg any](mux *methods, method string, fn func(context.Context, *Arg, io.Reader, func(frame) error) error) {
	argType := argumentOf(method)
	mux.HandleFunc("POST "+pathOf(method), func(w http.ResponseWriter, r *http.Request) {
		if conn, ok := r.Context().Value(watchedConnKey{}).(*watchedConn); ok {
			conn.beginCall()
			defer conn.endCall()
		}
		body := bufio.NewReader(r.Body)
		var arg Arg
		if err := mux.codec.read(body, argType, &arg); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		control := http.NewResponseController(w)
		err := fn(r.Context(), &arg, body, func(f frame) error {
			if err := mux.codec.write(w, frameType, &f); err != nil {
				return err
			}
			return control.Flush()
		})
		end := frame{End: true}
		if err != nil && !errors.As(err, &end.Error) && !errors.As(err, &end.TurnedBack) {
			end.Failure = err.Error()
		}
		_ = mux.codec.write(w, frameType, &end) // If this fails, the caller sees a response with no end, and reports that.
	})
}

// remote implements Node for a node in another process.
type remote struct {
	transport *http.Transport
	addr      string
	codec     codec
}

func (r remote) urlOf(method string) string { return "https://" + r.addr + pathOf(method) }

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
	err = r.call(ctx, "load", true, nil, func(f frame) error {
		load = f.Load
		return nil
	})
	return load, err
}

// call sends arg and then rest, which may be nil. It passes every frame of the response but the last to each.
func (r remote) call(ctx context.Context, method string, arg any, rest io.Reader, each func(frame) error) error {
	var message bytes.Buffer
	if err := r.codec.write(&message, argumentOf(method), arg); err != nil {
		return fmt.Errorf("%w: %v", ErrUnsent, err)
	}
	// A plain reader also keeps net/http from sending the request twice.
	var body io.Reader = io.MultiReader(&message)
	if rest != nil {
		body = readCloser{io.MultiReader(&message, rest), rest}
	}
	// Until there is a connection, a failure cannot have delivered anything.
	var connected atomic.Bool
	lasting, end := context.WithCancel(context.Background())
	defer end()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		connected.Store(true)
		conn := got.Conn.(*tls.Conn).NetConn().(*watchedConn)
		conn.beginCall()
		context.AfterFunc(lasting, conn.endCall)
	}})
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, r.urlOf(method), body)
	if err != nil {
		return fmt.Errorf("%w: %v", ErrUnsent, err)
	}
	resp, err := r.transport.RoundTrip(req)
	if err != nil && !connected.Load() {
		return fmt.Errorf("%w: %v", ErrUnsent, err)
	}
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if err := versionErrorOf(resp); err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("node at %s answered %s", r.addr, resp.Status)
	}
	return r.readFrames(resp.Body, each)
}

// readFrames reads a response to its end, and returns the error that its last frame carries.
func (r remote) readFrames(body io.Reader, each func(frame) error) error {
	frames := bufio.NewReader(body)
	for {
		var f frame
		if err := r.codec.read(frames, frameType, &f); err != nil {
			return fmt.Errorf("read from node at %s: %w", r.addr, err)
		}
		switch {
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
