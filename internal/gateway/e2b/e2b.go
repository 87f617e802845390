// Package e2b serves the API that E2B's SDKs speak, as docs/e2b.md describes it. In this package "sandbox" always means an
// E2B sandbox, and never gVisor.
//
// An E2B sandbox is an actor with a registry.Workspace. Calls about it, such as create and pause, come with an API key,
// which is any token (sandboxes.go). Calls into it, such as a command or a file, come with its access token, and become
// ordinary requests to the guest agent (agentcall.go). The SDK sends no request ids and never tries again, so this
// package does for it what a careful client would.
package e2b

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog/gather"
	"github.com/torpor-dev/torpor/internal/template/base"
)

const (
	headerAPIKey  = "X-Api-Key"
	headerAccess  = "X-Access-Token"
	headerTraffic = "E2b-Traffic-Access-Token"
	headerID      = "E2b-Sandbox-Id"
	headerPort    = "E2b-Sandbox-Port"

	// keyPrefix may stand before any token, since some packages refuse an API key that does not begin with it.
	keyPrefix = "e2b_"

	// minStepTimeout is the least time that the registry gets, whatever Torpor-Wait says.
	minStepTimeout = 10 * time.Second
)

// These error codes add to those of package actor.
const (
	unsupported actor.Code = "unsupported"
	paused      actor.Code = "paused"
)

// Config holds the parts of the node that the server uses.
type Config struct {
	Tokens   *token.Authority
	Vault    *vault.Vault
	Registry *registry.Registry
	Router   *router.Router
	// EnvKey encrypts the environment variables of E2B sandboxes. All routers have the same key.
	EnvKey [32]byte
	// Background makes new E2B sandboxes go on with their work while no call is open. Without it they sleep then, as other actors do.
	Background bool
	// TrustedProxies have the addresses whose X-Forwarded-For and X-Forwarded-Proto are passed on to guests.
	TrustedProxies []net.IPNet
	// Admit gives a request its share of the router's memory, and a context that ends with its grant. The caller must call
	// stop when the request ends.
	Admit func(*http.Request, token.Grant) (_ *http.Request, stop func(), _ error)
	// Wait returns how long a request may be held.
	Wait func(*http.Request) (time.Duration, error)
	// Streamed says that the handler holds at most keeps bytes of an admitted request's body at a time.
	Streamed func(r *http.Request, keeps int64) error
	// ChargeList charges an admitted request for a page of a list. It may wait for room.
	ChargeList func(*http.Request) error
	// Charge charges the admitted request that ctx belongs to for n more bytes, until it ends.
	Charge func(ctx context.Context, n int64) error
	// CheckLimits refuses limits that no sandbox can have.
	CheckLimits func(actor.Limits) error
	Logs        gather.Sources
	// Base makes a ready-made template when it is first wanted.
	Base *base.Maker
	// Builds is nil on a node that cannot build templates.
	Builds *Builds
	// Copy returns once an owner has its copy of a template.
	Copy func(context.Context, registry.CopyNeeded) error
	// DialFor connects to a HOST:PORT, if a tenant's guests could reach it.
	DialFor func(ctx context.Context, t actor.Tenant, address string) (net.Conn, error)
	// Forward hands an admitted request to a guest, as Torpor's own API does.
	// It reports every error itself, but for one of which IsNotRunning is true, which it returns.
	Forward func(w http.ResponseWriter, r *http.Request, id actor.ID, target string, way Way) error
	// FilterFor returns the filter for a guest's answer to a request, which must have no credentials but Torpor's.
	FilterFor func(r *http.Request, id actor.ID, entry Entry) Filter
	// Count is told how each request to an actor ended, and whether its answer had begun.
	Count func(err error, begun bool)
	Log   *slog.Logger
}

// Server is an http.Handler for the requests that Handles picks. Its http.Server must serve a listener.Listener.
type Server struct {
	Config
	mux      *http.ServeMux
	signers  signers
	streams  streams
	tellings tellings
	// building has a *buildLine for each tenant's id.
	building sync.Map
	// keepEvery is protocol.KeepEvery, but in tests.
	keepEvery time.Duration
}

// New returns a Server.
func New(cfg Config) *Server {
	s := &Server{Config: cfg, mux: http.NewServeMux(), keepEvery: protocol.KeepEvery}
	s.signers.turn = make(chan struct{}, 1)
	s.signers.oldTurn = make(chan struct{}, 1)
	s.signers.waiting = map[string]*line{}
	s.tellings.open = map[actor.ID]map[chan struct{}]bool{}
	s.streams.open = map[actor.UID]map[*stream]bool{}
	s.handleOnce("POST /sandboxes", s.create)
	s.handleOnce("POST /v2/sandboxes", s.create)
	s.handle("GET /v2/sandboxes", s.list)
	s.handle("GET /sandboxes/{id}", s.info)
	s.handle("DELETE /sandboxes/{id}", s.kill)
	s.handle("POST /sandboxes/{id}/connect", s.connect)
	s.handle("POST /v2/sandboxes/{id}/connect", s.connect)
	s.handle("POST /sandboxes/{id}/timeout", s.setTimeout)
	s.handle("POST /sandboxes/{id}/pause", s.pause)
	s.handleOnce("POST /sandboxes/{id}/fork", s.fork)
	s.handleOnce("POST /sandboxes/{id}/snapshots", s.snapshot)
	s.handle("PUT /sandboxes/{id}/network", s.updateNetwork)
	s.handle("PUT /sandboxes/{id}/paused-retention", s.setRetention)
	s.handle("GET /sandboxes/{id}/metrics", s.metrics)
	s.handle("GET /sandboxes/{id}/logs", s.logs)
	s.handle("GET /snapshots", s.listSnapshots)
	s.handle("DELETE /templates/{name}", s.deleteTemplate)
	s.handle("GET /templates", s.listTemplates)
	s.handle("GET /v2/templates", s.listTemplates)
	s.handle("GET /v2/templates/{name}", s.templateInfo)
	s.handle("GET /templates/{first}/{second}", s.aboutTemplate)
	s.handleBuilds("POST /templates/tags", s.assignTags)
	s.handleBuilds("POST /v3/templates", s.requestBuild)
	s.handleBuilds("GET /templates/{name}/files/{hash}", s.linkForUpload)
	s.mux.HandleFunc("PUT "+uploadsPath+"{link}", s.receiveUpload)
	s.handleBuilds("POST /v2/templates/{name}/builds/{build}", s.startBuild)
	s.handleBuilds("GET /templates/{name}/builds/{build}/status", s.buildStatus)
	s.handleSecrets("POST /secrets", s.createSecret)
	s.handleSecrets("GET /secrets", s.listSecrets)
	s.handleSecrets("GET /secrets/{secret}", s.getSecret)
	s.handleSecrets("POST /secrets/{secret}", s.updateSecret)
	s.handleSecrets("DELETE /secrets/{secret}", s.deleteSecret)
	s.handle("/", unsupportedCall)
	return s
}

// unsupportedCall does not answer 404, which the SDK would take for a thing that does not exist.
func unsupportedCall(_ http.ResponseWriter, r *http.Request, _ token.Grant) error {
	return actor.Errorf(unsupported, "Torpor does not support %s %.200s: see docs/e2b.md", r.Method, r.URL.Path)
}

// Handles reports whether a request is for this server, and not for Torpor's own API.
func Handles(r *http.Request) bool {
	if _, ok := addressOf(r); ok {
		return true
	}
	path := r.URL.Path
	if strings.HasPrefix(path, "/v1/") {
		return false
	}
	return r.Header[headerAPIKey] != nil || path == filesPath || TakesAPIKey(path)
}

// keyedPath matches the paths of the calls that take an API key.
var keyedPath = regexp.MustCompile(`^/(v[23]/)?(sandboxes|snapshots|templates|secrets)(/|$)`)

// TakesAPIKey reports whether a path is that of a call which takes an API key. The key may be in Authorization.
func TakesAPIKey(path string) bool { return keyedPath.MatchString(path) }

// apiKeyOf returns the API key of such a call.
func apiKeyOf(r *http.Request) string {
	return cmp.Or(r.Header.Get(headerAPIKey), httpx.BearerOf(r))
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	wait, err := s.waitOf(r)
	r = r.WithContext(context.WithValue(r.Context(), waitKey{}, wait))
	switch to, ok := addressOf(r); {
	case err != nil:
		s.report(w, r, err)
	case ok && to.port != protocol.Port:
		s.report(w, r, s.servePort(w, r, to))
	case ok || r.URL.Path == filesPath:
		s.serveAgent(w, r, to.id)
	default:
		listener.ConnOf(r).Pass()
		s.mux.ServeHTTP(w, r)
	}
}

type waitKey struct{}

// waitFrom returns the Torpor-Wait of the call that ctx comes from.
func waitFrom(ctx context.Context) time.Duration { return ctx.Value(waitKey{}).(time.Duration) }

// withStepTimeout returns the context for a step that should not take long.
func withStepTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, stepTimeout(ctx))
}

func stepTimeout(ctx context.Context) time.Duration { return max(waitFrom(ctx), minStepTimeout) }

// handle adds a call that takes an API key. h returns an error only if it has written nothing.
func (s *Server) handle(pattern string, h func(http.ResponseWriter, *http.Request, token.Grant) error) {
	s.mux.HandleFunc(pattern, s.keyed(h))
}

func (s *Server) keyed(h func(http.ResponseWriter, *http.Request, token.Grant) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		g, err := s.check(r.Context(), apiKeyOf(r),
			"set E2B_API_KEY to the token from cluster.json, or to one from torpor token create")
		if err == nil {
			err = s.serveWithGrant(r, g, func(r *http.Request) error { return h(w, r, g) })
		}
		s.report(w, r, err)
	}
}

// serveWithGrant admits a request under a grant, and then calls serve.
func (s *Server) serveWithGrant(r *http.Request, g token.Grant, serve func(*http.Request) error) error {
	r, stop, err := s.Admit(r, g)
	if err != nil {
		return err
	}
	defer stop()
	if err = serve(r); errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(r.Context()), err) // The cause may be that the token has expired or been revoked.
	}
	return err
}

// tokenIn returns the token in an API key or an access token. A key may have it in hexadecimal, since some SDKs take no other.
func (s *Server) tokenIn(text string) string {
	return unwrapToken(text, s.Tokens.IsOurs)
}

func unwrapToken(text string, isToken func(string) bool) string {
	text, _, _ = strings.Cut(strings.TrimPrefix(text, keyPrefix), clientMark)
	if decoded, err := hex.DecodeString(text); err == nil && isToken(string(decoded)) {
		return string(decoded)
	}
	return text
}

// check returns a token's grant. If the token is no good, the error ends in advice.
func (s *Server) check(ctx context.Context, text, advice string) (token.Grant, error) {
	checking, cancel := withStepTimeout(ctx)
	defer cancel()
	g, err := s.Tokens.Check(checking, s.tokenIn(text))
	if g.ForOneLife {
		g.ForOneLife = false // This check is enough, since no other sandbox ever has the same id.
		err = callRegistry(ctx, actor.NotDelivered, func(ctx context.Context) error {
			_, _, err := s.Registry.Tokens().ActorOf(ctx, g)
			return err
		})
	}
	if actor.CodeOf(err) == actor.Unauthenticated {
		err = actor.Errorf(actor.Unauthenticated, "the token is missing, wrong, expired or revoked: %s", advice)
	}
	if err != nil {
		return token.Grant{}, err
	}
	return g, nil
}

// callRegistry runs a step that only needs the registry. If the registry does not answer in time, the error has the given code.
func callRegistry(ctx context.Context, code actor.Code, step func(context.Context) error) error {
	return httpx.CallRegistry(ctx, stepTimeout(ctx), step, func(err error) error {
		if ctx.Err() != nil {
			return err // The call itself has ended, so the registry is not to blame.
		}
		return actor.Errorf(code, "the registry did not answer (%v): try again", err)
	})
}

// statuses gives the HTTP status of each error code, as the SDK expects it.
var statuses = map[actor.Code]int{
	actor.BadRequest:      http.StatusBadRequest,
	actor.Unauthenticated: http.StatusUnauthorized,
	actor.Forbidden:       http.StatusForbidden,
	actor.OverQuota:       http.StatusForbidden,
	actor.NotFound:        http.StatusNotFound,
	actor.Conflict:        http.StatusConflict,
	actor.StateLost:       http.StatusGone,
	actor.TooLarge:        http.StatusRequestEntityTooLarge,
	// 429 is the only status after which the SDK tries again, and both these codes promise that nothing was done.
	actor.NotDelivered: http.StatusTooManyRequests,
	actor.Overloaded:   http.StatusTooManyRequests,
	actor.Unconfirmed:  http.StatusGatewayTimeout,
	keyMismatch:        http.StatusConflict,
	keyInProgress:      http.StatusConflict,
	keyUnknown:         http.StatusUnprocessableEntity,
	unsupported:        http.StatusNotImplemented,
	paused:             http.StatusBadGateway,
}

type errorJSON struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	// ErrorCode is set only to the codes that E2B has too.
	ErrorCode actor.Code `json:"error_code,omitempty"`
}

func (s *Server) describeError(err error) errorJSON {
	status, known := statuses[actor.CodeOf(err)]
	if !known {
		status = http.StatusInternalServerError
	}
	if actor.CodeOf(err) == "" && !errors.Is(err, context.Canceled) {
		s.Log.Error("an E2B call failed", "error", err)
	}
	e := errorJSON{Code: status, Message: err.Error()}
	if code := actor.CodeOf(err); code == keyMismatch || code == keyInProgress || code == keyUnknown {
		e.ErrorCode = code
	}
	return e
}

// report writes err as the response, unless it is nil.
func (s *Server) report(w http.ResponseWriter, r *http.Request, err error) {
	if err == nil {
		return
	}
	httpx.CloseIfBodyUnread(w, r)
	defer s.beginTelling(w, r, err)()
	e := s.describeError(err)
	if e.Code == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	if e.ErrorCode != "" {
		w.Header().Set("Should-Retry", strconv.FormatBool(e.ErrorCode == keyInProgress))
	}
	if e.Code == http.StatusGatewayTimeout && makesSomething(r) {
		w.Header().Set("Should-Retry", "false") // The newest SDK would try again, and so make a second one.
	}
	replyWhole(w, e.Code, e)
}

// makesSomething reports whether a call makes a sandbox or a snapshot.
func makesSomething(r *http.Request) bool {
	return r.Method == http.MethodPost && slices.Contains([]string{"sandboxes", "fork", "snapshots"}, path.Base(r.URL.Path))
}

// replyWhole answers with body as JSON. The answer has a length, so that a flush completes it.
func replyWhole(w http.ResponseWriter, status int, body any) {
	text := append(encode(body), '\n')
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	w.WriteHeader(status)
	_, _ = w.Write(text) // If this fails, the client has gone.
}

// decode reads a JSON body, which may be empty. It refuses a field that it does not know, since that may be an option
// that somebody relies on.
func decode(r *http.Request, into any) error {
	body, err := readBody(r, httpx.MaxJSON)
	if err == nil {
		err = httpx.ChargeJSON(r, body)
	}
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

func readBody(r *http.Request, limit int64) ([]byte, error) {
	return httpx.ReadBody(r, limit, "send less at a time")
}
