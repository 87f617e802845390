package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/door"
	"github.com/torpor-dev/torpor/internal/peer"
	"github.com/torpor-dev/torpor/internal/router"
)

const (
	defaultWait, maxWait = 10 * time.Second, 5 * time.Minute
	minWait              = 500 * time.Millisecond // for the registry
	maxKey               = 128
	maxHead              = 64 << 10

	// A body is held in RAM until it is delivered, because it may have to be sent twice.
	maxBody = 64 << 20
)

func waitOf(r *http.Request) (time.Duration, error) {
	text := r.Header.Get(peer.HeaderWait)
	if text == "" {
		return defaultWait, nil
	}
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 || wait > maxWait {
		return 0, actor.Errorf(actor.BadRequest, "%s must be a duration of at most 5m, such as 2s, not %.40q", peer.HeaderWait, text)
	}
	return wait, nil
}

// parse reads the headers that calls, pauses and resumes share.
func parse(r *http.Request, kind peer.Kind, id string) (req *router.Request, err error) {
	req = &router.Request{Kind: kind, Arrived: door.ConnOf(r).Arrived()}
	if req.ID, err = checkID(id); err != nil {
		return nil, err
	}
	if req.Wait, err = waitOf(r); err != nil {
		return nil, err
	}
	if text := r.Header.Get(peer.HeaderDurable); text != "" {
		if req.Durable, err = strconv.ParseBool(text); err != nil {
			return nil, actor.Errorf(actor.BadRequest, "%s must be true or false, not %.40q", peer.HeaderDurable, text)
		}
	}
	if text := r.Header.Get(peer.HeaderExpectRollbacks); text != "" {
		req.Expects = true
		if req.Rollbacks, err = strconv.ParseUint(text, 10, 64); err != nil {
			return nil, actor.Errorf(actor.BadRequest, "%s must be a count, as in the last %s, not %.40q", peer.HeaderExpectRollbacks, peer.HeaderRollbacks, text)
		}
	}
	return req, nil
}

func (s *server) pause(w http.ResponseWriter, r *http.Request) error {
	req, err := parse(r, peer.Pause, r.PathValue("id"))
	if err != nil {
		return err
	}
	switch drop := r.URL.Query().Get("drop"); drop {
	case "", "false":
	case "true", "memory":
		req.Drop = &peer.Drop{Disk: drop == "true", Park: drop == "memory"}
	default:
		return actor.Errorf(actor.BadRequest, "drop must be true, memory or false, not %.40q", drop)
	}
	return s.route(w, r, req)
}

func (s *server) resume(w http.ResponseWriter, r *http.Request) error {
	req, err := parse(r, peer.Resume, r.PathValue("id"))
	if err != nil {
		return err
	}
	req.Node = r.URL.Query().Get("node")
	return s.route(w, r, req)
}

func (s *server) prefetch(w http.ResponseWriter, r *http.Request) error {
	id, err := checkID(r.PathValue("id"))
	if err != nil {
		return err
	}
	if err := s.Router.Prefetch(r.Context(), id); err != nil {
		return err
	}
	w.WriteHeader(http.StatusAccepted)
	return nil
}

// call is the main job.
func (s *server) call(w http.ResponseWriter, r *http.Request, id, target string) error {
	if err := mayUse(r, actor.ID(id)); err != nil {
		return err
	}
	req, err := parse(r, peer.Call, id)
	if err != nil {
		return err
	}
	if req.Key, err = keyOf(w, r); err != nil {
		return err
	}
	if text := r.Header.Get(peer.HeaderPort); text != "" {
		if req.Port, err = strconv.Atoi(text); err != nil || req.Port < 1 || req.Port > 65535 {
			return actor.Errorf(actor.BadRequest, "%s must be from 1 to 65535, not %.40q", peer.HeaderPort, text)
		}
	}
	if headSize(r) > maxHead {
		return actor.Errorf(actor.TooLarge, "the path and headers are larger than %d KiB: send that data in the body", maxHead>>10)
	}

	if req.Body, err = readBody(r); err != nil {
		return err
	}
	if whole := door.ConnOf(r).Arrived(); whole.Sub(req.Arrived) > req.Wait/2 { // a slow upload was not being held
		req.Arrived = whole
	}
	req.Method, req.Target, req.Header = r.Method, target, r.Header.Clone()
	peer.Scrub(req.Header)
	req.Header.Del("Expect")
	req.Header.Set("Host", cmp.Or(r.Host, "localhost"))
	if r.ContentLength < 0 {
		peer.SetNumber(req.Header, "Content-Length", len(req.Body))
	}
	return s.route(w, r, req)
}

func headSize(r *http.Request) int {
	size := len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value)
		}
	}
	return size
}

func readBody(r *http.Request) (body []byte, err error) {
	if r.ContentLength == 0 {
		return nil, nil
	} else if r.ContentLength <= maxBody {
		body, err = io.ReadAll(io.LimitReader(r.Body, maxBody+1))
	}
	if r.ContentLength > maxBody || len(body) > maxBody {
		return nil, actor.Errorf(actor.TooLarge, "the body is larger than %d MiB: send it in parts", maxBody>>20)
	}
	return body, err
}

// route takes a request to its actor, and writes the answer.
func (s *server) route(w http.ResponseWriter, r *http.Request, req *router.Request) error {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	a := &answer{w: w, control: http.NewResponseController(w), gone: cancel}
	if req.Header.Get("Upgrade") != "" {
		req.Upstream = a
	}
	req.Door = door.ConnOf(r)
	err := s.Router.Do(ctx, req, func(e peer.Event) error {
		if e.Stage == peer.Begun {
			s.Metrics.RequestSeconds.WithLabelValues(req.Kind.String()).Observe(time.Since(req.Arrived).Seconds())
		}
		return a.write(e)
	})
	s.Metrics.Requests.WithLabelValues(outcome(err, a.begun)).Inc()
	switch {
	case a.conn != nil:
		a.conn.Close()
		return nil
	case a.begun && err != nil:
		if !r.ProtoAtLeast(1, 1) { // it gets no chunks, and would take a clean close for the end
			door.ConnOf(r).Reset()
		}
		panic(http.ErrAbortHandler) // so that the client cannot take part of an answer for the whole
	}
	return err
}

func outcome(err error, begun bool) string {
	switch {
	case err == nil:
		return "ok"
	case begun:
		return "broken_off"
	}
	return cmp.Or(string(actor.CodeOf(err)), "client_gone")
}

// answer writes a guest's response, which may take the connection over.
type answer struct {
	w       http.ResponseWriter
	control *http.ResponseController
	gone    func()
	begun   bool

	conn     net.Conn // after an upgrade
	upstream io.Reader
}

func (a *answer) write(e peer.Event) error {
	if e.Stage == peer.Begun {
		a.begun = true
		if err := a.begin(e); err != nil {
			return err
		}
	}
	if a.conn != nil {
		_, err := a.conn.Write(e.Body)
		return err
	}
	if len(e.Body) > 0 {
		if _, err := a.w.Write(e.Body); err != nil {
			return err
		}
	}
	return a.control.Flush()
}

func (a *answer) begin(e peer.Event) error {
	if e.Status != http.StatusSwitchingProtocols {
		a.w.Header()["Content-Type"] = nil // or net/http would guess one
		maps.Copy(a.w.Header(), e.Header)
		a.w.WriteHeader(e.Status)
		return nil
	}
	conn, buffered, err := a.control.Hijack()
	if err != nil {
		return err
	}
	a.conn = conn
	a.upstream = buffered
	fmt.Fprintf(buffered, "HTTP/1.1 %d %s\r\n", e.Status, http.StatusText(e.Status))
	_ = e.Header.Write(buffered) // Flush has the error
	_, _ = buffered.WriteString("\r\n")
	return buffered.Flush()
}

// Read returns what the client sends after an upgrade.
func (a *answer) Read(p []byte) (int, error) {
	if a.upstream == nil { // the guest declined it
		return 0, io.EOF
	}
	n, err := a.upstream.Read(p)
	if err != nil {
		// Long enough for the guest's last words, such as a WebSocket's close frame.
		time.AfterFunc(time.Second, a.gone)
	}
	return n, err
}
