package e2b

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/door"
	"github.com/torpor-dev/torpor/internal/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/token"
)

const (
	filesPath = "/files"
	// tries bounds how often a call is sent while its fate is unknown.
	tries = 4
	// maxMessage bounds a call's body, such as a command's input.
	maxMessage = 32 << 20
	// An answer is held back until it is whole or this large, so that the client never sees one that is cut.
	maxHeld = 256 << 10
)

// visit is one call of a client into a sandbox. It may take any number of requests to the guest agent.
type visit struct {
	*Server
	ws   registry.Workspace
	door router.Door // until the first request has its place
}

func (s *Server) serveAgent(w http.ResponseWriter, r *http.Request, id actor.ID) {
	out := &frames{w: guarded{ResponseWriter: w}}
	id, g, err := s.agentGrant(r, id)
	if err == nil {
		err = s.as(r, g, func(r *http.Request) error { return s.enter(out, r, id) })
	}
	if errors.Is(err, context.Canceled) { // or else nobody is listening
		err = actor.Errorf(actor.Unconfirmed, "the router is stopping. The call may have run, and its process may still be there")
	}
	switch {
	case isStream(r):
		if err != nil {
			_ = out.write(protocol.FlagLast, encode(protocol.Last{Error: connectError(err)})) // nobody is left to tell
		}
	case err == nil:
	case out.begun:
		panic(http.ErrAbortHandler) // so that the client cannot take part of an answer for the whole
	case isConnect(r):
		e := connectError(err)
		_ = reply(w, connectStatus(e.Code), e)
	case actor.CodeOf(err) == actor.NotFound: // 404 would mean the file
		s.report(w, r, actor.Errorf(paused, "%v", err))
	default:
		s.report(w, r, err)
	}
}

func isConnect(r *http.Request) bool { return strings.Contains(path.Dir(r.URL.Path), ".") }
func isStream(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), "application/connect+") && isConnect(r)
}

// agentGrant returns the sandbox that a call is for, and what lets it in.
func (s *Server) agentGrant(r *http.Request, id actor.ID) (_ actor.ID, g token.Grant, err error) {
	text := r.Header.Get(headerAccess)
	if text == "" && r.URL.Path == filesPath {
		door.ConnOf(r).Pass()
		if text, err = s.signedBy(r, id); err != nil {
			return "", g, err
		}
	}
	if g, err = s.checkInside(r.Context(), text, "connect to the sandbox again, for a new "+headerAccess); err != nil {
		return "", g, err
	}
	if id == "" && g.Scope == token.ScopeActor {
		id = actor.ID(g.Name)
	}
	if !g.Allows(id) {
		return "", g, forbidden(g, id)
	}
	return id, g, nil
}

func (s *Server) enter(out *frames, r *http.Request, id actor.ID) error {
	ctx := r.Context()
	ws, _, err := s.load(ctx, id)
	if err != nil {
		return err
	}
	if r.URL.Path == "/health" { // it wakes nothing
		if isPaused(ws) {
			return pausedError(ws)
		}
		return noContent(out.w, nil)
	}
	if ws, err = s.running(ctx, ws); err != nil {
		return err
	}
	s.signers.note(ws)
	v := &visit{Server: s, ws: ws, door: door.ConnOf(r)}
	req := peer.Request{Method: r.Method, Target: r.URL.EscapedPath(), Header: headerFor(r)}
	if r.URL.Path == filesPath {
		return v.files(out, r, req)
	}
	if req.Body, err = readBody(r, maxMessage); err != nil {
		return err
	}
	if isStream(r) && path.Base(r.URL.Path) != "StreamInput" {
		return v.stream(ctx, out, req)
	}
	return v.relay(ctx, out, req)
}

// headerFor returns what the agent is told of a client's headers. No credentials are among it.
func headerFor(r *http.Request) http.Header {
	h := http.Header{}
	for name, values := range r.Header {
		if strings.HasPrefix(name, "X-Metadata-") ||
			slices.Contains([]string{"Content-Type", "Content-Encoding", "Range", "If-Range", protocol.HeaderTimeout}, name) {
			h[name] = values
		}
	}
	if user, _, ok := r.BasicAuth(); ok && !strings.ContainsFunc(user, func(c rune) bool { return c < ' ' }) {
		h.Set(protocol.HeaderUser, user)
	}
	return h
}

// send makes one request of the agent.
func (v *visit) send(ctx context.Context, req peer.Request, emit func(peer.Event) error) error {
	h := http.Header{"Host": {"localhost"}}
	maps.Copy(h, req.Header)
	req.Header = h
	req.Port = protocol.Port
	trip, begun := requestFor(ctx, v.ws, req), false
	trip.Door = v.door
	v.door = nil
	var enough error
	err := v.Router.Do(ctx, trip, func(e peer.Event) error {
		begun, enough = true, emit(e)
		return enough
	})
	if enough != nil {
		v.Count(nil, begun)
		return enough
	}
	v.Count(err, begun)
	return err
}

// lostOnTheWay reports whether a request may have been delivered, and its answer lost. A repeat of its id finds out.
func lostOnTheWay(ctx context.Context, err error) bool {
	code := actor.CodeOf(err)
	return err != nil && ctx.Err() == nil && (code == "" || code == actor.Unconfirmed || code == actor.Interrupted)
}

// mayRunTwice reports whether a call does no harm if it is run again.
func mayRunTwice(req peer.Request) bool {
	target, _, _ := strings.Cut(req.Target, "?")
	return req.Method != http.MethodPost || slices.Contains([]string{
		"files",
		"init",
		"List",
		"Update",
		"Stat",
		"ListDir",
		"Remove",
	}, path.Base(target))
}

// ask returns the agent's answer to a call, which runs once, or at most once if there is an error.
// If the answer is large and spill is set, spill gets all of it, and ask returns only the header.
func (v *visit) ask(ctx context.Context, req peer.Request, spill func(peer.Event) error) (peer.Event, error) {
	a, err := v.insist(ctx, req, spill)
	return a, v.explain(ctx, v.ws, err)
}

// insist is ask, with the router's own errors.
func (v *visit) insist(ctx context.Context, req peer.Request, spill func(peer.Event) error) (a peer.Event, err error) {
	req.Key = rand.Text()
	spilt, doubt := false, false
	for range tries {
		err = v.send(ctx, req, func(e peer.Event) error {
			switch {
			case spilt:
				return spill(e)
			case e.Stage == peer.Begun:
				a = e
			default:
				a.Body = append(a.Body, e.Body...)
			}
			if len(a.Body) <= maxHeld {
				return nil
			} else if spill == nil {
				return actor.Errorf(actor.TooLarge, "the guest agent's answer is too large")
			}
			e = a
			a.Body = nil
			spilt = true
			return spill(e)
		})
		if actor.CodeOf(err) == actor.AlreadyRan && mayRunTwice(req) {
			req.Key = rand.Text()
			continue
		}
		if actor.CodeOf(err) == actor.AlreadyRan && a.Status == http.StatusOK && path.Base(req.Target) == "SendInput" {
			// its answer begins once the input is queued
			a.Body = []byte("{}")
			err = nil
		}
		if spilt || !lostOnTheWay(ctx, err) {
			break
		}
		doubt, err = true, cmp.Or(v.regain(ctx, a.Header.Get(peer.HeaderNode)), err)
		if !lostOnTheWay(ctx, err) {
			break
		}
	}
	if code := actor.CodeOf(err); doubt && (code == actor.NotDelivered || code == actor.Overloaded) {
		err = actor.Errorf(actor.Unconfirmed, "%v", err)
	}
	return a, err
}

// relay passes a plain call on, and its answer back.
func (v *visit) relay(ctx context.Context, out *frames, req peer.Request) error {
	a, err := v.ask(ctx, req, out.pass)
	if err != nil || out.begun {
		return err
	}
	if a.Status == http.StatusTooManyRequests || a.Status == http.StatusServiceUnavailable {
		a.Status = http.StatusInternalServerError // see connectStatus
	}
	return out.pass(a)
}

// explain turns the error of a request into one for a client that knows nothing of ids or rollbacks.
// It notes a crash as told, so that the next call goes through.
func (s *Server) explain(ctx context.Context, ws registry.Workspace, err error) error {
	switch actor.CodeOf(err) {
	case actor.StateLost, actor.RolledBack:
	case actor.AlreadyRan:
		return actor.Errorf(actor.AlreadyRan, "the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly")
	case actor.Unconfirmed, actor.Interrupted:
		return actor.Errorf(actor.Unconfirmed, "it is not known whether the call ran: %v", err)
	case actor.PortClosed:
		return actor.Errorf(actor.PortClosed, "no guest agent runs in this sandbox: make its template, %q, with --agent", ws.Template)
	default:
		return err
	}
	// If this fails, the next call is told again.
	_ = briefly(ctx, actor.NotDelivered, func(ctx context.Context) error {
		rec, err := s.Router.Lookup(ctx, ws.ID)
		if err == nil {
			err = s.restoreEnv(ctx, ws, rec)
		}
		if err == nil {
			_, err = s.Registry.Workspaces().Change(ctx, ws, func(ws *registry.Workspace) error {
				ws.Told = max(ws.Told, rec.Rollbacks)
				return nil
			})
		}
		return err
	})
	return errCrashed
}

var errCrashed = actor.Errorf(actor.StateLost, "the sandbox crashed, and was rolled back to its last checkpoint: "+
	"what it did in its last seconds is undone, so check its files and processes before you go on. "+
	"If it was rebooted instead, it has all its files and none of its processes")

// The SDK takes unavailable for "the sandbox is gone", and not_found for a file or a process.
var connectCodes = map[actor.Code]protocol.Code{
	actor.NotFound:        "unavailable",
	paused:                "unavailable",
	actor.NotDelivered:    protocol.ResourceExhausted,
	actor.Overloaded:      protocol.ResourceExhausted,
	actor.StateLost:       protocol.DataLoss,
	actor.BadRequest:      protocol.InvalidArgument,
	actor.TooLarge:        protocol.InvalidArgument,
	actor.Unauthenticated: protocol.Unauthenticated,
	actor.Forbidden:       protocol.PermissionDenied,
	actor.PortClosed:      protocol.FailedPrecondition,
}

func connectError(err error) *protocol.Error {
	if e, ok := errors.AsType[*protocol.Error](err); ok {
		return e
	}
	return &protocol.Error{Code: cmp.Or(connectCodes[actor.CodeOf(err)], protocol.Internal), Message: err.Error()}
}

// connectStatus is never 429 or 503. A client that goes by the status alone takes those, like 502 and 504, for a sandbox that is gone.
func connectStatus(code protocol.Code) int {
	switch code {
	case "unavailable":
		return http.StatusBadGateway
	case protocol.ResourceExhausted:
		return http.StatusInternalServerError
	}
	return code.Status()
}

func encode(v any) []byte {
	text, _ := json.Marshal(v) // ours always can be
	return text
}
