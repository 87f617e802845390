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
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
)

const (
	filesPath = "/files"
	// maxAttempts bounds how often a call is sent while its outcome is unknown. It is a judgement.
	maxAttempts = 4
	// maxMessage bounds a call's body, such as a command's input.
	maxMessage = 32 << 20
	// maxBuffered is how much of an answer is held back. The client never sees part of an answer that is smaller.
	maxBuffered = 256 << 10
)

// agentCall is one call of a client into a sandbox. It may take any number of requests to the guest agent.
type agentCall struct {
	*Server
	// ws is the workspace as the call found it, but that its Told is the count that this client has been told of.
	ws     registry.Workspace
	client client
	// conn is handed to the call's first request, which takes the call's place in the order. Then it is nil.
	conn router.ArrivalOrder
	// evenIfPaused is set for the runtime's own errands that may have to wake a paused sandbox.
	evenIfPaused bool
}

func (s *Server) newAgentCall(r *http.Request, ws registry.Workspace, caller client) *agentCall {
	ws.Told = caller.told(ws)
	return &agentCall{Server: s, ws: ws, client: caller, conn: listener.ConnOf(r)}
}

// serveAgent serves a call into an E2B sandbox, and reports any error in the form that the call's protocol has.
func (s *Server) serveAgent(w http.ResponseWriter, r *http.Request, id actor.ID) {
	out := &clientResponse{w: w, filter: s.FilterFor(r, id, Agent)}
	id, g, caller, err := s.agentGrant(r, id)
	if err == nil {
		err = s.serveWithGrant(r, g, func(r *http.Request) error { return s.serveAgentCall(out, r, id, caller) })
	}
	if errors.Is(err, context.Canceled) {
		// Either the router is stopping, or the client has gone and will not see this.
		err = actor.Errorf(actor.Unconfirmed, "the router is stopping. The call may have run, and its process may still be there")
	}
	if actor.CodeOf(err) == actor.NotFound {
		err = actor.Errorf(actor.NotFound, "the sandbox %s: %v", wasNotFound, err)
		if out.begun { // Programs know this end of a handle by E2B's words.
			err = actor.Errorf(actor.NotFound, "the call ended before the stream completed, since %v", err)
		}
	}
	s.endAgentCall(out, r, id, err)
}

// endAgentCall reports the error of a call into an E2B sandbox, unless it is nil.
func (s *Server) endAgentCall(out *clientResponse, r *http.Request, id actor.ID, err error) {
	w := out.w
	switch {
	case isStream(r):
		if err != nil {
			httpx.CloseIfBodyUnread(w, r)
			defer s.beginTelling(w, r, err)()
			_ = out.write(protocol.FlagLast, encode(protocol.Last{Error: connectError(err)})) // If this fails, the client has gone.
		}
	case err == nil:
	case out.begun:
		if r.Context().Err() == nil && !errors.Is(err, errClientGone) {
			s.Log.Warn("broke off an answer", "actor", id, "path", r.URL.Path, "error", err) // The client cannot be told why.
		}
		panic(http.ErrAbortHandler) // The connection is aborted, so that the client cannot take part of an answer for the whole.
	case isConnect(r):
		defer s.beginTelling(w, r, err)()
		e := connectError(err)
		replyWhole(w, connectStatus(e.Code), e)
	case actor.CodeOf(err) == actor.NotFound:
		// The SDK would take a 404 to mean that the file does not exist.
		s.report(w, r, actor.Errorf(paused, "%v", err))
	default:
		s.report(w, r, err)
	}
}

// isConnect reports whether a call uses the Connect protocol, whose paths are /package.Service/Method.
func isConnect(r *http.Request) bool { return strings.Contains(path.Dir(r.URL.Path), ".") }

// isStream reports whether a Connect call is made of frames.
func isStream(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), "application/connect+") && isConnect(r)
}

// agentGrant returns the E2B sandbox that a call is for, the grant that lets it in, and its client. id may be empty.
func (s *Server) agentGrant(r *http.Request, id actor.ID) (_ actor.ID, g token.Grant, caller client, err error) {
	text := r.Header.Get(headerAccess)
	isSigned := text == "" && r.URL.Path == filesPath
	if isSigned {
		listener.ConnOf(r).Pass()
		if text, err = s.signedBy(r, id); err != nil {
			return "", g, anyClient, err
		}
	}
	if g, err = s.checkAccessToken(r.Context(), text, "connect to the sandbox again, for a new "+headerAccess); err != nil {
		return "", g, anyClient, err
	}
	if id == "" && g.Scope == token.ScopeActor {
		id = actor.ID(g.Name)
	}
	if !g.Allows(id) {
		return "", g, anyClient, forbidden(g, id)
	}
	caller = clientOf(text, g)
	if isSigned {
		caller = caller.links()
	}
	return id, g, caller, nil
}

// serveAgentCall serves a call that has been admitted.
func (s *Server) serveAgentCall(out *clientResponse, r *http.Request, id actor.ID, caller client) error {
	ctx := r.Context()
	s.tellings.await(r, id)
	ws, _, err := s.load(ctx, id)
	if err != nil {
		return err
	}
	if r.URL.Path == "/health" {
		// A health check does not wake the actor.
		if ws.IsPaused() {
			return pausedError(ws)
		}
		return httpx.NoContent(out.w, nil)
	}
	if ws, err = s.ensureRunning(ctx, ws); err != nil {
		return err
	}
	s.signers.remember(ws)
	c := s.newAgentCall(r, ws, caller)
	req := peer.Request{Method: r.Method, Target: r.URL.EscapedPath(), Header: headerFor(r)}
	if r.URL.Path == filesPath {
		return c.files(out, r, req)
	}
	if isStream(r) && path.Base(r.URL.Path) == "StreamInput" {
		return c.streamInput(out, r, req)
	}
	if req.Body, err = readBody(r, maxMessage); err != nil {
		return err
	}
	if isStream(r) {
		return c.stream(ctx, out, req)
	}
	if path.Base(r.URL.Path) == "ListDir" && len(req.Body) > 0 {
		return c.list(out, r, req)
	}
	return c.relay(ctx, out, req)
}

// headerFor returns those of a client's headers that the guest agent gets. No credentials are among them.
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

// send makes one request of the guest agent. If emit returns an error, send stops and returns that.
func (c *agentCall) send(ctx context.Context, req peer.Request, emit func(peer.Event) error) error {
	h := http.Header{"Host": {"localhost"}}
	maps.Copy(h, req.Header)
	h.Set(protocol.HeaderPauses, strconv.FormatUint(c.ws.Pauses, 10))
	h.Set(protocol.HeaderSandbox, string(c.ws.ID))
	req.Header = h
	req.Port = protocol.Port
	routed := requestFor(ctx, c.ws, req)
	begun := false
	if c.conn != nil { // The router may have stalled since the call's last byte came.
		routed.ArrivalOrder = c.conn
		routed.Arrived = c.conn.Arrival().Latest
	}
	routed.MayBePassed = Agent.MayBePassed(req)
	if !c.evenIfPaused {
		// Only a call's first request may end a pause. A pause ends every stream that began before it.
		routed.BeforeWake = c.wakeCheck(c.ws.ID, c.conn != nil && !req.Resumable)
	}
	c.conn = nil
	var emitErr error
	err := c.Router.Do(ctx, routed, func(e peer.Event) error {
		begun = true
		emitErr = emit(e)
		return emitErr
	})
	if emitErr != nil {
		c.Count(nil, begun)
		return emitErr
	}
	c.Count(err, begun)
	return err
}

// answerWasLost reports whether a request may have been delivered, and its answer lost. A repeat of its id finds out.
func answerWasLost(ctx context.Context, err error) bool {
	code := actor.CodeOf(err)
	return err != nil && ctx.Err() == nil && (code == "" || code == actor.Unconfirmed || code == actor.Interrupted)
}

// wasRefused reports whether an error promises that the request was not delivered, and may be sent again.
func wasRefused(err error) bool {
	code := actor.CodeOf(err)
	return code == actor.NotDelivered || code == actor.Overloaded
}

// MayBePassed is router.Request.MayBePassed for a request that has come by an entry.
// Neither E2B's SDK nor a browser sends a refused request again, so one that only reads is delivered late instead.
func (e Entry) MayBePassed(req peer.Request) bool {
	target, _, _ := strings.Cut(req.Target, "?")
	reads := slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodOptions}, req.Method) ||
		e == Agent && slices.Contains([]string{"List", "Stat", "ListDir", "Connect"}, path.Base(target))
	return reads && e != OtherAPI
}

// mayRunTwice reports whether a call does no harm if it is sent again with a new id.
// For a Remove and an upload, protocol.HeaderRemoval and protocol.HeaderWrite see to that.
func mayRunTwice(req peer.Request) bool {
	target, _, _ := strings.Cut(req.Target, "?")
	repeatable := []string{"files", "init", "List", "Update", "Stat", "ListDir", "Remove"}
	return req.Method != http.MethodPost || slices.Contains(repeatable, path.Base(target))
}

// ask returns the guest agent's answer to a call, which runs once, or at most once if there is an error. If the answer
// is larger than maxBuffered and onLarge is set, onLarge gets all of it, and ask returns only the header.
func (c *agentCall) ask(ctx context.Context, req peer.Request, onLarge func(peer.Event) error) (peer.Event, error) {
	a, err := c.askWithRetries(ctx, req, onLarge)
	return a, c.translateError(ctx, c.ws, c.client, err)
}

// askWithRetries does the work of ask, and returns the router's errors as they are. If an answer is lost, it repeats
// the request with the same id, to which the node replays the first answer.
func (c *agentCall) askWithRetries(ctx context.Context, req peer.Request, onLarge func(peer.Event) error) (a peer.Event, err error) {
	req.Key = rand.Text()
	isInput := path.Base(req.Target) == "SendInput"
	if isInput {
		req.Header.Set(protocol.HeaderInput, rand.Text())
	}
	if path.Base(req.Target) == "Remove" {
		req.Header.Set(protocol.HeaderRemoval, rand.Text())
	}
	if req.Method == http.MethodPost && strings.HasPrefix(req.Target, filesPath) {
		req.Header.Set(protocol.HeaderWrite, rand.Text())
	}
	streaming := false  // Part of the answer has gone to onLarge, so the request cannot be repeated.
	mayHaveRun := false // An earlier attempt may have been delivered.
	for range maxAttempts {
		err = c.send(ctx, req, func(e peer.Event) error {
			switch {
			case streaming:
				return onLarge(e)
			case e.Stage == peer.Begun:
				a = e
			default:
				a.Body = append(a.Body, e.Body...)
			}
			if len(a.Body) <= maxBuffered {
				return nil
			}
			if onLarge == nil {
				return actor.Errorf(actor.TooLarge, "the guest agent's answer is too large")
			}
			e = a
			a.Body = nil
			streaming = true
			return onLarge(e)
		})
		if (actor.CodeOf(err) == actor.AlreadyRan || actor.IsInPart(err)) && mayRunTwice(req) { // The next attempt meets any rollback.
			req.Key = rand.Text()
			continue
		}
		if actor.CodeOf(err) == actor.AlreadyRan && a.Status == http.StatusOK && isInput {
			// This answer begins only once the input is queued, so the call succeeded.
			a.Body = []byte("{}")
			err = nil
		}
		if actor.CodeOf(err) == actor.AlreadyRan && isInput {
			// The answer that was lost may have been a refusal. The guest agent drops the input if it has it.
			req.Key = rand.Text()
			req.Target = protocol.ResendInput
			mayHaveRun = true
			continue
		}
		if err == nil && req.Target == protocol.ResendInput && a.Status == http.StatusNotFound {
			return a, actor.Errorf(actor.AlreadyRan, "the process has ended since, or the guest agent is too old to tell")
		}
		if streaming || !answerWasLost(ctx, err) {
			break
		}
		mayHaveRun = true
		err = cmp.Or(c.awaitNextNode(ctx, a.Header.Get(peer.HeaderNode)), err)
		if !answerWasLost(ctx, err) {
			break
		}
	}
	if mayHaveRun && wasRefused(err) {
		err = actor.Errorf(actor.Unconfirmed, "%v", err)
	}
	return a, err
}

// relay passes a plain call on, and its answer back.
func (c *agentCall) relay(ctx context.Context, out *clientResponse, req peer.Request) error {
	a, err := c.ask(ctx, req, out.pass)
	if err != nil || out.begun {
		return err
	}
	return out.passPlain(a)
}

// passPlain writes the whole answer to a plain call.
func (f *clientResponse) passPlain(a peer.Event) error {
	if a.Status == http.StatusTooManyRequests || a.Status == http.StatusServiceUnavailable {
		a.Status = http.StatusInternalServerError // connectStatus says why.
	}
	return f.pass(a)
}

// translateError turns the error of a request into one for a client that knows nothing of ids or rollbacks.
func (s *Server) translateError(ctx context.Context, ws registry.Workspace, to client, err error) error {
	switch actor.CodeOf(err) {
	case actor.StateLost, actor.RolledBack:
		crash := s.reportCrash(ctx, ws, to)
		if report, ok := crash.(*crashReport); ok && actor.IsInPart(err) && report.rollbacks == ws.Told {
			return actor.Errorf(actor.Unconfirmed, "it is not known whether the call ran: it was cut off before its answer")
		}
		return crash
	case actor.AlreadyRan:
		return actor.Errorf(actor.AlreadyRan, "the call ran, but its answer was lost when the sandbox slept or moved: do not repeat it blindly")
	case actor.Unconfirmed, actor.Interrupted:
		return actor.Errorf(actor.Unconfirmed, "it is not known whether the call ran: %v", err)
	case actor.PortClosed:
		return actor.Errorf(actor.PortClosed, "no guest agent runs in this sandbox: make its template, %q, with --agent", ws.Template)
	}
	return err
}

// connectCodes gives the Connect code of each error code. The SDK takes "unavailable" to mean that the E2B sandbox is
// gone, and "not_found" to be about a file or a process.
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

// connectStatus returns the HTTP status of a Connect code. It is never 429 or 503: a client that goes by the status
// alone takes those, like 502 and 504, to mean that the E2B sandbox is gone.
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
	text, _ := json.Marshal(v) // None of our types can fail.
	return text
}
