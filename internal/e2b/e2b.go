// Package e2b serves the API that E2B's SDKs speak, as docs/e2b.md describes it.
//
// What E2B calls a sandbox is an actor with a registry.Workspace. Calls about it come with an API key, which is
// any token. Calls into it come with its access token, and are ordinary requests to the guest agent. The SDK
// sends no request ids and never tries again, so this package does for it what a careful client would.
package e2b

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/base"
	"github.com/torpor-dev/torpor/internal/door"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/token"
)

const (
	headerAPIKey  = "X-Api-Key"
	headerAccess  = "X-Access-Token"
	headerTraffic = "E2b-Traffic-Access-Token"
	headerID      = "E2b-Sandbox-Id"
	headerPort    = "E2b-Sandbox-Port"

	// leastWait is the least time that the registry gets, whatever Torpor-Wait says.
	leastWait = 10 * time.Second
	maxJSON   = 1 << 20
)

// These are beside the codes of package actor.
const (
	unsupported actor.Code = "unsupported"
	paused      actor.Code = "paused"
)

// Config is what the server stands on.
type Config struct {
	Tokens   *token.Authority
	Registry *registry.Registry
	Router   *router.Router
	// EnvKey seals sandboxes' environment variables. All routers have the same.
	EnvKey [32]byte
	// Admit gives a request its share of the router's memory, and a context that ends with its grant. Call stop at its end.
	Admit func(*http.Request, token.Grant) (_ *http.Request, stop func(), _ error)
	// Wait returns how long a request may be held.
	Wait func(*http.Request) (time.Duration, error)
	// Streamed says that no more than so much of an admitted request's body is kept at a time.
	Streamed func(r *http.Request, keeps int64) error
	// Base makes the ready template when it is first wanted.
	Base *base.Maker
	// Forward is the ordinary API's call to a guest, for a request that has been let in.
	Forward func(w http.ResponseWriter, r *http.Request, id actor.ID, target string)
	// Count is told how each request to an actor ended, and whether its answer had begun.
	Count func(err error, begun bool)
	Log   *slog.Logger
}

// Server is an http.Handler for the requests that it Claims. Its http.Server must serve a door.Listener.
type Server struct {
	Config
	mux     *http.ServeMux
	signers signers
	streams streams
}

// New returns a Server.
func New(cfg Config) *Server {
	s := &Server{Config: cfg, mux: http.NewServeMux()}
	s.signers.turn, s.streams.open = make(chan struct{}, 1), map[actor.UID]map[*stream]bool{}
	s.handle("POST /sandboxes", s.create)
	s.handle("POST /v2/sandboxes", s.create)
	s.handle("GET /v2/sandboxes", s.list)
	s.handle("GET /sandboxes/{id}", s.info)
	s.handle("DELETE /sandboxes/{id}", s.kill)
	s.handle("POST /sandboxes/{id}/connect", s.connect)
	s.handle("POST /v2/sandboxes/{id}/connect", s.connect)
	s.handle("POST /sandboxes/{id}/timeout", s.setTimeout)
	s.handle("POST /sandboxes/{id}/pause", s.pause)
	s.handle("POST /sandboxes/{id}/fork", s.fork)
	s.handle("POST /sandboxes/{id}/snapshots", s.snapshot)
	s.handle("GET /snapshots", s.listSnapshots)
	s.handle("DELETE /templates/{name}", s.deleteSnapshot)
	s.handle("/", func(_ http.ResponseWriter, r *http.Request, _ token.Grant) error {
		// Not 404, which the SDK would take for a thing that does not exist.
		return actor.Errorf(unsupported, "Torpor does not support %s %.200s: see docs/e2b.md", r.Method, r.URL.Path)
	})
	return s
}

// Handles reports whether a request is for this server, and not for Torpor's own API.
func Handles(r *http.Request) bool {
	if _, ok := addressOf(r); ok {
		return true
	}
	path := r.URL.Path
	return !strings.HasPrefix(path, "/v1/") && (r.Header[headerAPIKey] != nil || path == filesPath ||
		strings.HasPrefix(strings.TrimPrefix(path, "/v2"), "/sandboxes"))
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	wait, err := s.Wait(r)
	r = r.WithContext(context.WithValue(r.Context(), waitKey{}, wait))
	switch to, ok := addressOf(r); {
	case err != nil:
		s.report(w, r, err)
	case ok && to.port != protocol.Port:
		s.report(w, r, s.servePort(w, r, to))
	case ok || r.URL.Path == filesPath:
		s.serveAgent(w, r, to.id)
	default:
		door.ConnOf(r).Pass()
		s.mux.ServeHTTP(w, r)
	}
}

type waitKey struct{}

// waitIn returns the Torpor-Wait of the call that ctx comes from.
func waitIn(ctx context.Context) time.Duration { return ctx.Value(waitKey{}).(time.Duration) }

// bounded is for a step that should not take long.
func bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, max(waitIn(ctx), leastWait))
}

// handle adds a call that takes an API key. h returns an error only if it has written nothing.
func (s *Server) handle(pattern string, h func(http.ResponseWriter, *http.Request, token.Grant) error) {
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		g, err := s.check(r.Context(), r.Header.Get(headerAPIKey),
			"set E2B_API_KEY to the token from cluster.json, or to one from torpor token create")
		if err == nil {
			err = s.as(r, g, func(r *http.Request) error { return h(w, r, g) })
		}
		s.report(w, r, err)
	})
}

// as serves a request under a grant.
func (s *Server) as(r *http.Request, g token.Grant, serve func(*http.Request) error) error {
	r, stop, err := s.Admit(r, g)
	if err != nil {
		return err
	}
	defer stop()
	if err = serve(r); errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(r.Context()), err) // the grant may have ended
	}
	return err
}

// check returns a token's grant. advice is for one that is no good.
func (s *Server) check(ctx context.Context, text, advice string) (token.Grant, error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	g, err := s.Tokens.Check(ctx, text)
	if actor.CodeOf(err) == actor.Unauthenticated {
		err = actor.Errorf(actor.Unauthenticated, "the token is missing, wrong, expired or revoked: %s", advice)
	}
	return g, err
}

// briefly gives a step that only needs the registry its time to reach it. An error that has no code gets the one given.
func briefly(ctx context.Context, code actor.Code, step func(context.Context) error) error {
	limited, cancel := bounded(ctx)
	defer cancel()
	err := step(limited)
	if err != nil && actor.CodeOf(err) == "" && ctx.Err() == nil {
		return actor.Errorf(code, "the registry did not answer (%v): try again", err)
	}
	return err
}

var statuses = map[actor.Code]int{
	actor.BadRequest:      http.StatusBadRequest,
	actor.Unauthenticated: http.StatusUnauthorized,
	actor.Forbidden:       http.StatusForbidden,
	actor.NotFound:        http.StatusNotFound,
	actor.Conflict:        http.StatusConflict,
	actor.StateLost:       http.StatusGone,
	actor.TooLarge:        http.StatusRequestEntityTooLarge,
	// The SDK waits and tries again after this one alone, and both promise that nothing was done.
	actor.NotDelivered: http.StatusTooManyRequests,
	actor.Overloaded:   http.StatusTooManyRequests,
	actor.Unconfirmed:  http.StatusGatewayTimeout,
	unsupported:        http.StatusNotImplemented,
	paused:             http.StatusBadGateway,
}

type errorJSON struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func (s *Server) describeError(err error) errorJSON {
	status, known := statuses[actor.CodeOf(err)]
	if !known {
		status = http.StatusInternalServerError
	}
	if actor.CodeOf(err) == "" && !errors.Is(err, context.Canceled) {
		s.Log.Error("an E2B call failed", "error", err)
	}
	return errorJSON{status, err.Error()}
}

func (s *Server) report(w http.ResponseWriter, r *http.Request, err error) {
	if err == nil {
		return
	}
	if door.ConnOf(r).HasUnreadBody() { // or net/http would wait for the rest before it answered
		w.Header().Set("Connection", "close")
	}
	e := s.describeError(err)
	if e.Code == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	_ = reply(w, e.Code, e)
}

func reply(w http.ResponseWriter, status int, body any) error {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // nobody is left to tell
	return nil
}

func noContent(w http.ResponseWriter, err error) error {
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// decode refuses a field that it does not know, since that may be an option that somebody relies on. The body may be empty.
func decode(r *http.Request, into any) error {
	body, err := readBody(r, maxJSON)
	if err != nil {
		return err
	}
	d := json.NewDecoder(bytes.NewReader(body))
	d.DisallowUnknownFields()
	if err = d.Decode(into); err == nil || err == io.EOF {
		return nil
	}
	if field, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
		return actor.Errorf(unsupported, "Torpor does not support the option %.80s: see docs/e2b.md", field)
	}
	return actor.Errorf(actor.BadRequest, "the body is not what this call takes: %.200v", err)
}

func readBody(r *http.Request, limit int64) (body []byte, err error) {
	if r.ContentLength <= limit {
		body, err = io.ReadAll(io.LimitReader(r.Body, limit+1))
	}
	if max(r.ContentLength, int64(len(body))) > limit {
		return nil, actor.Errorf(actor.TooLarge, "the body is larger than %d MiB: send less at a time", limit>>20)
	}
	return body, err
}
