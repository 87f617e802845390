package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/e2b"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/router"
)

const (
	// defaultWait and maxWait are the default and the limit of Torpor-Wait.
	defaultWait = 10 * time.Second
	maxWait     = 5 * time.Minute
	// minRegistryWait is the least time that the registry gets, whatever Torpor-Wait says. It is a judgement.
	minRegistryWait = 500 * time.Millisecond

	// maxKey is the size of the longest Idempotency-Key, in bytes.
	maxKey = 128
	// maxHead bounds the path and headers of a request for an actor.
	maxHead = 64 << 10
	// maxBody bounds its body. A body is held in RAM until it is delivered, because it may have to be sent twice.
	maxBody = 64 << 20
)

// waitOf returns the request's Torpor-Wait.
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

// keyOf returns the request's id, which it makes up if need be, and puts it in the answer.
func keyOf(w http.ResponseWriter, r *http.Request) (string, error) {
	key := r.Header.Get(peer.HeaderKey)
	if key == "" {
		key = rand.Text()
	}
	if len(key) > maxKey {
		return "", actor.Errorf(actor.BadRequest, "%s has %d bytes: use at most %d", peer.HeaderKey, len(key), maxKey)
	}
	w.Header().Set(peer.HeaderKey, key)
	return key, nil
}

// parse begins a request for the router, from the headers that calls, pauses, resumes and the like share.
func parse(r *http.Request, kind peer.Kind, id string) (req *router.Request, err error) {
	req = &router.Request{Kind: kind, Arrived: listener.ConnOf(r).Arrived()}
	if kind != peer.Call {
		req.Series = seriesOf(r)
	}
	if req.ID, err = checkID(id); err != nil {
		return nil, err
	}
	if req.Wait, err = waitOf(r); err != nil {
		return nil, err
	}
	if req.UID, err = uidOf(r); err != nil {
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
			return nil, actor.Errorf(actor.BadRequest,
				"%s must be a count, as in the last %s, not %.40q", peer.HeaderExpectRollbacks, peer.HeaderRollbacks, text)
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

// call is the API's main job: it hands a request to an actor as target, and writes the actor's answer.
func (s *server) call(w http.ResponseWriter, r *http.Request, id, target string, way e2b.Way) error {
	if err := mayUse(r, actor.ID(id)); err != nil {
		return err
	}
	req, err := parse(r, peer.Call, id)
	if err != nil {
		return err
	}
	req.Preview = way.Entry == e2b.OwnHost
	if req.Preview {
		req.Key = rand.Text() // Any Idempotency-Key is the guest's, and two of its visitors may send the same.
	} else if req.Key, err = keyOf(w, r); err != nil {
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

	if req.Body, err = httpx.ReadBody(r, maxBody, "send it in parts"); err != nil {
		return err
	}
	// The time of a slow upload is the client's own, so the wait of such a request counts from its last byte.
	if lastByte := listener.ConnOf(r).Arrived(); lastByte.Sub(req.Arrived) > req.Wait/2 {
		req.Arrived = lastByte
	}
	if answer, hasRevision := w.(*revisionWriter); hasRevision {
		req.CreatedUpTo = s.Revisions.CreatedUpTo(answer.seen)
	}
	req.BeforeWake = way.BeforeWake
	req.Method = r.Method
	req.Target = target
	req.MayBePassed = way.Entry.MayBePassed(req.Request)
	req.Header = r.Header.Clone()
	req.Scrub(req.Header)
	maps.Copy(req.Header, way.Added)
	req.Header.Del("Expect")
	req.Header.Set("Host", cmp.Or(r.Host, "localhost"))
	req.Trailer = req.ScrubTrailer(r.Trailer)
	if way.Visitor != nil {
		req.Visitor = way.Visitor(req.Trailer)
	}
	if r.ContentLength < 0 {
		peer.SetNumber(req.Header, "Content-Length", len(req.Body))
	}
	return s.routeThrough(way.Filter, w, r, req)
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

// route takes a request that the runtime answers, and not the guest, to its actor, and writes the answer.
func (s *server) route(w http.ResponseWriter, r *http.Request, req *router.Request) error {
	return s.routeThrough(func(int, http.Header) {}, w, r, req)
}

// routeThrough takes a request to its actor, and writes the answer, whose head first passes filter.
func (s *server) routeThrough(filter e2b.Filter, w http.ResponseWriter, r *http.Request, req *router.Request) error {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	a := &answer{w: w, control: http.NewResponseController(w), gone: cancel}
	if req.Header.Get("Upgrade") != "" {
		req.Upstream = a
	}
	req.ArrivalOrder = listener.ConnOf(r)
	s.admitInOrder(w, r, req)
	// An HTTP/1.0 client gets no chunks, nor does an upgraded connection. Either would take a clean close for the end.
	// That is how the kernel closes, if this process dies.
	var endsAtClose bool
	err := s.Router.Do(ctx, req, func(e peer.Event) error {
		if e.Stage == peer.Begun {
			if err := chargeHead(r, e.Header); err != nil {
				return err
			}
			endsAtClose = e.Status == http.StatusSwitchingProtocols || !r.ProtoAtLeast(1, 1) && e.Header.Get("Content-Length") == ""
			if endsAtClose {
				listener.ConnOf(r).ResetOnClose(true)
			}
			s.Metrics.RequestSeconds.WithLabelValues(req.Kind.String()).Observe(time.Since(req.Arrived).Seconds())
			e.Header = filter.Apply(e.Status, e.Header)
			a.status = e.Status
		}
		if e.Trailer != nil {
			e.Trailer = filterTrailer(filter, a.status, e.Trailer)
		}
		if e.Stage == peer.HalfClosed {
			return listener.ConnOf(r).CloseWrite()
		}
		return a.write(e)
	})
	if !errors.Is(err, router.ErrCreatedSince) { // That is the first half of a request, and no failure.
		s.Metrics.Requests.WithLabelValues(outcome(err, a.begun)).Inc()
	}
	if endsAtClose && err == nil {
		listener.ConnOf(r).ResetOnClose(false)
	}
	switch {
	case a.conn != nil && err != nil:
		listener.ConnOf(r).Reset()
		return nil
	case a.conn != nil:
		a.conn.Close()
		return nil
	case a.begun && err != nil:
		if !r.ProtoAtLeast(1, 1) {
			listener.ConnOf(r).Reset()
		}
		panic(http.ErrAbortHandler) // The connection is aborted, so that the client cannot take part of an answer for the whole.
	}
	return s.explainNotFound(r, err)
}

// outcome returns the label under which the metrics count a request.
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
	// gone tells the router that the client has gone.
	gone func()
	// begun is set once the guest's status and headers have come.
	begun  bool
	status int

	// conn and upstream are set after an upgrade. They write to the client and read from it.
	conn     net.Conn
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
	setTrailer(a.w, e.Trailer)
	return a.control.Flush()
}

func (a *answer) begin(e peer.Event) error {
	if e.Status != http.StatusSwitchingProtocols {
		a.w.Header()["Content-Type"] = nil // Otherwise net/http would guess one.
		maps.Copy(a.w.Header(), e.Header)
		httpx.ForbidBuffering(a.w.Header())
		a.w.WriteHeader(e.Status)
		forgetAnnounced(a.w)
		return nil
	}
	conn, buffered, err := a.control.Hijack()
	if err != nil {
		return err
	}
	a.conn = conn
	// The server's own reader would end the request at the client's end of file, before the guest had the last bytes.
	early, _ := buffered.Peek(buffered.Reader.Buffered()) // These bytes are there, so this cannot fail.
	a.upstream = io.MultiReader(bytes.NewReader(early), conn)
	fmt.Fprintf(buffered, "HTTP/1.1 %d %s\r\n", e.Status, http.StatusText(e.Status))
	_ = e.Header.Write(buffered) // Flush returns any error.
	_, _ = buffered.WriteString("\r\n")
	return buffered.Flush()
}

// Read returns what the client sends after an upgrade.
func (a *answer) Read(p []byte) (int, error) {
	if a.upstream == nil {
		// The guest declined the upgrade.
		return 0, io.EOF
	}
	n, err := a.upstream.Read(p)
	if err != nil && err != io.EOF { // After a clean end, the node lets the guest send its last bytes.
		a.gone()
	}
	return n, err
}
