// Package api serves Torpor's HTTP API, as docs/api.md describes it.
//
// server.ServeHTTP is where every request begins. It hands E2B's calls to package e2b, checks the token (access.go),
// and reserves memory for the request (budget.go). A request for an actor then goes to the router (call.go). Any other
// goes to a handler in the table in New.
package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/pprof"
	"path"
	"slices"
	"strconv"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/dashboard"
	"github.com/torpor-dev/torpor/internal/gateway/e2b"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog/gather"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// Config holds the parts of the node that the API uses.
type Config struct {
	Tokens   *token.Authority
	Vault    *vault.Vault
	Registry *registry.Registry
	Router   *router.Router
	// Revisions is for the clients that send a revision.
	Revisions *registry.Revisions
	// E2BBackground is e2b.Config.Background.
	E2BBackground bool
	// TrustedProxies is e2b.Config.TrustedProxies.
	TrustedProxies []net.IPNet
	// E2BBuilds is e2b.Config.Builds.
	E2BBuilds *e2b.Builds
	// EnvKey encrypts the environment variables of E2B sandboxes. All routers have the same key.
	EnvKey   [32]byte
	Overview func() actor.Overview
	Logs     gather.Sources
	// Memory bounds the bytes of the requests in progress.
	Memory int64
	// Strained, if set, reports whether the node is short of memory. Tokens that have many requests then get no more.
	Strained func() bool
	// Build makes and publishes a template from a tar stream.
	Build func(ctx context.Context, name string, req actor.TemplateRequest, tar io.Reader) (actor.Template, error)
	// Base makes the ready-made template. It may be nil.
	Base *base.Maker
	// Transfers does the work of exports and imports.
	Transfers Transfers
	// ProveRewind returns an error unless a checkpoint is whole, and can be restored. head is the one that it would replace.
	ProveRewind func(ctx context.Context, to actor.Rewind, head actor.Root) error
	// Copy returns once an owner has its copy of a template.
	Copy func(context.Context, registry.CopyNeeded) error
	// DialFor is e2b.Config.DialFor. CheckEgress refuses a HOST:PORT that some --allow-egress entries can never allow.
	DialFor     func(ctx context.Context, t actor.Tenant, address string) (net.Conn, error)
	CheckEgress func(allow []string, address string) error
	// WebhookSecret returns the secret that signs a webhook's requests.
	WebhookSecret func(registry.Hook) string
	// CheckLimits refuses limits that no sandbox can have.
	CheckLimits func(actor.Limits) error
	// ServedTimers is registry.Forks.ServedByFallback.
	ServedTimers func(context.Context, actor.Record, actor.Rewind) ([]actor.Timer, error)
	// CatchUp, if set, brings the epochs and the seqs of held records up to date. They lag while their holders have logs.
	// It returns the actors for which it could not.
	CatchUp func(context.Context, []actor.Record) (stale map[actor.UID]bool)
	// Members examines every process of the cluster.
	Members func(ctx context.Context) ([]actor.Member, error)
	// FinishUpgrade raises the cluster's format to this program's, or says who is behind.
	FinishUpgrade func(context.Context) error
	// WakeTimes asks the nodes of an actor's timeline how long its latest wakes took.
	WakeTimes func(context.Context, actor.UID, []actor.TimelineEntry) (_ []actor.WakeTimes, untimedOn []string)
	// MayStop is like Members, and also returns the reasons why a machine, or else a zone, may not stop.
	MayStop func(ctx context.Context, machine, zone string) ([]actor.Member, []string, error)
	// CheckCopies says why not, unless a census that begins now finds every pack with all its copies.
	CheckCopies func(context.Context) error
	// DialNode is set in a router that is no node's. It returns a connection to some node's API, for the calls in nodeCalls.
	DialNode func(context.Context) (NodeConn, error)
	// WhyNotReady says why a load balancer should use another node. It is empty if this one is ready.
	WhyNotReady func() string
	Metrics     *metrics.Metrics
	Log         *slog.Logger
}

type server struct {
	Config
	mux *http.ServeMux
	// inputs has those of each pattern in mux, so that tests can compare them with docs/openapi.yaml.
	inputs map[string][]input
	budget *budget
	e2b    *e2b.Server
	// actorOfToken has the actors of tokens for one actor, by the id of the token.
	actorOfToken *lru.Cache[string, actor.UID]
	tenants      *lru.Cache[string, *tenantState]
}

// New returns the API's handler. Its server must serve a listener.Listener.
func New(cfg Config) http.Handler {
	s := &server{Config: cfg, mux: http.NewServeMux(), inputs: map[string][]input{}, budget: newBudget(cfg.Memory)}
	s.budget.strained = cfg.Strained
	s.actorOfToken, _ = lru.New[string, actor.UID](boundTokens) // New fails only for a size below 1.
	s.tenants, _ = lru.New[string, *tenantState](tenantsKept)
	cfg.Metrics.Gauge("torpor_request_bytes", "Memory that is held for the requests in progress.", s.budget.used)
	s.e2b = s.newE2B()
	s.handle("PUT /v1/actors/{id}", owners, s.withRegistryTimeout(s.createActor), aBody)
	s.handle("GET /v1/actors/{id}", viewers, s.withRegistryTimeout(s.getActor))
	s.handle("PATCH /v1/actors/{id}", owners, s.patchActor, aBody)
	s.handle("DELETE /v1/actors/{id}", owners, s.withRegistryTimeout(s.deleteActor), "uid")
	s.handle("POST /v1/actors", anyToken, s.withRegistryTimeout(s.createActors), aBody)
	s.handle("GET /v1/actors", anyToken, asList(s.withRegistryTimeout(s.listActors)),
		"limit", "after", "prefix", "build", "labels", "template", "state", "unused_for")
	s.handle("GET /v1/actors/{id}/timeline", viewers, s.withRegistryTimeout(s.getTimeline))
	s.handle("GET /v1/actors/{id}/logs", owners, s.getLogs, "tail", "follow")
	s.handle("POST /v1/actors/{id}/pause", owners, s.pause, "drop")
	s.handle("POST /v1/actors/{id}/resume", owners, s.resume, "node")
	s.handle("POST /v1/actors/{id}/prefetch", owners, s.withRegistryTimeout(s.prefetch))
	s.handle("POST /v1/actors/{id}/reboot", owners, s.reboot, aBody, "rescue", "build")
	s.handle("POST /v1/actors/{id}/rewind", owners, s.rewind, aBody)
	s.handle("POST /v1/actors/{id}/fork", owners, s.fork, aBody)
	s.handle("POST /v1/actors/{id}/snapshot", owners, s.snapshot, aBody)
	s.handle("POST /v1/actors/{id}/export", owners, s.export, "files")
	s.handle("POST /v1/actors/{id}/import", owners, s.importActor, aBody, "memory", "template")
	s.handle("GET /v1/actors/{id}/timers", owners, s.withRegistryTimeout(s.listTimers))
	s.handle("DELETE /v1/actors/{id}/timers/{name}", owners, s.withRegistryTimeout(s.deleteTimer))

	s.handle("PUT /v1/templates/{name}", templateOwners, s.createTemplate, aBody)
	s.handle("PATCH /v1/templates/{name}", admins, s.withRegistryTimeout(s.shareTemplate), aBody)
	s.handle("GET /v1/templates", observersAndTenants, asList(s.withRegistryTimeout(s.listTemplates)))
	s.handle("DELETE /v1/templates/{name}", anyToken, s.withRegistryTimeout(s.deleteTemplate))
	s.handle("GET /v1/build-cache", managers, asList(s.withRegistryTimeout(s.listCachedSteps)))
	s.handle("POST /v1/build-cache", managers, s.withRegistryTimeout(s.useCachedSteps), aBody)

	s.handle("GET /v1/builds", observers, asList(s.withRegistryTimeout(s.listBuilds)))
	s.handle("POST /v1/builds/{build}/retire", admins, s.withRegistryTimeout(s.retireBuild))
	s.handle("DELETE /v1/builds/{build}/retire", admins, s.withRegistryTimeout(s.retireBuild))

	s.handle("POST /v1/tokens", managers, s.withRegistryTimeout(s.createToken), aBody)
	s.handle("GET /v1/tokens", managers, s.withRegistryTimeout(s.listTokens), "limit", "after")
	s.handle("DELETE /v1/tokens/{token}", managers, s.withRegistryTimeout(s.revokeToken))

	s.handle("PUT /v1/tenants/{tenant}", admins, s.withRegistryTimeout(s.createTenant), aBody)
	s.handle("PATCH /v1/tenants/{tenant}", admins, s.withRegistryTimeout(s.patchTenant), aBody)
	s.handle("DELETE /v1/tenants/{tenant}", admins, s.withRegistryTimeout(s.deleteTenant))
	s.handle("GET /v1/tenants", observers, asList(s.withRegistryTimeout(s.listTenants)), "limit", "after")
	s.handle("GET /v1/tenants/{tenant}", tenantViewers, s.withRegistryTimeout(s.getTenant))
	s.handle("GET /v1/tenants/{tenant}/usage", tenantViewers, asList(s.withRegistryTimeout(s.getTenantUsage)))

	s.handle("PUT /v1/webhook", managers, s.withRegistryTimeout(s.setWebhook), aBody, "tenant")
	s.handle("GET /v1/webhook", managers, s.withRegistryTimeout(s.getWebhook), "tenant")
	s.handle("DELETE /v1/webhook", managers, s.withRegistryTimeout(s.deleteWebhook), "tenant")

	s.handle("PUT /v1/secrets/{name}", anyToken, s.withRegistryTimeout(s.setSecret), aBody, "owner")
	s.handle("GET /v1/secrets", anyToken, s.withRegistryTimeout(s.listSecrets), "limit", "after", "owner")
	s.handle("DELETE /v1/secrets/{name}", anyToken, s.withRegistryTimeout(s.deleteSecret), "owner")

	s.handle("GET /v1/nodes", observers, s.listNodes)
	s.handle("GET /v1/nodes/{name}", observers, s.getNode)
	s.handle("POST /v1/nodes/{name}/drain", admins, s.drainNode, "streams", "force")
	s.handle("DELETE /v1/nodes/{name}/drain", admins, s.drainNode)
	s.handle("GET /v1/members", observers, s.withRegistryTimeout(s.listMembers), "machine", "zone", "census")
	s.handle("POST /v1/upgrade/finish", admins, s.withRegistryTimeout(s.finishUpgrade))
	s.handle("GET /v1/revision", anyToken, s.withRegistryTimeout(s.getRevision))
	s.handle("GET /v1/overview", observers, s.getOverview)
	s.handle("GET /metrics", observers, infallible(cfg.Metrics.Handler().ServeHTTP))
	s.handle("GET /debug/pprof/", admins, infallible(pprof.Index), "debug", "gc", "seconds")
	s.handle("GET /debug/pprof/profile", admins, infallible(pprof.Profile), "seconds")
	s.handle("GET /debug/pprof/trace", admins, infallible(pprof.Trace), "seconds")
	s.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { s.fail(w, r, noSuchCall(r)) })
	return s
}

// handler serves one call. It returns an error only if it has written nothing.
type handler = func(http.ResponseWriter, *http.Request) error

// handle adds a call, the rule that says which tokens may make it, and all that it takes. docs/openapi.yaml must say the same.
func (s *server) handle(pattern string, allows rule, h handler, inputs ...input) {
	s.inputs[pattern] = inputs
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if g := grantOf(r); !allows(g, r) {
			s.fail(w, r, actor.Errorf(actor.Forbidden, "this token is %v: use one that allows %s %.200s", g, r.Method, r.URL.Path))
			return
		}
		if err := checkInputs(r, inputs); err != nil {
			s.fail(w, r, err)
			return
		}
		s.fail(w, r, s.serveAdmitted(w, r, h))
	})
}

// infallible adapts a handler that writes its own errors.
func infallible(h http.HandlerFunc) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		h(w, r)
		return nil
	}
}

// fail reports a handler's error, if there is one. If the cause was that the token ended, or that the body could not be
// read, it reports that instead.
func (s *server) fail(w http.ResponseWriter, r *http.Request, err error) {
	if err == nil {
		return
	}
	if cause := context.Cause(r.Context()); errors.Is(err, context.Canceled) && actor.CodeOf(cause) != "" {
		// The token expired or was revoked while the request ran.
		err = actor.Errorf(actor.Unconfirmed, "the request was given up half way: %v", cause)
	}
	httpx.CloseIfBodyUnread(w, r)
	s.report(w, r, cmp.Or(bodyError(r), err))
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if e2b.Handles(r) {
		// This comes first, since any path may be a guest's.
		if id := e2b.Addressee(r); id != "" {
			listener.ConnOf(r).SetActor(id)
		}
		markWhole := beginStream(r)
		s.e2b.ServeHTTP(w, r) // If the answer breaks off, this panics.
		markWhole()
		return
	}
	// The probes and the dashboard need no token, so nothing that their clients do may hold up the others.
	if r.URL.Path == "/healthz" || r.URL.Path == "/readyz" {
		listener.ConnOf(r).Pass()
		s.report(w, r, s.probe(w, r))
		return
	}
	if dashboard.Handles(r) {
		listener.ConnOf(r).Pass()
		dashboard.Serve(w, r)
		return
	}
	s.e2b.ShortenID(r)
	narrowOrder(r)
	admitted, stop, err := s.authenticate(r)
	if err != nil {
		s.fail(w, r, err)
		return
	}
	defer stop()
	r = admitted
	if s.needsAnotherNode(r) {
		s.fail(w, r, s.passToNode(w, r))
		return
	}
	if w, err = s.withRevision(w, r); err != nil {
		s.fail(w, r, err)
		return
	}
	// A request for an actor bypasses the mux, which would clean the guest's path.
	if id, target, ok := splitCall(r); ok {
		filter := answerFilter(r, actor.ID(id), e2b.OtherAPI)
		r.Header.Del("Authorization") // The guest never sees the token.
		s.fail(w, r, s.call(w, r, id, target, e2b.Way{Entry: e2b.OtherAPI, Filter: filter}))
		return
	}
	if at := r.URL.EscapedPath(); path.Clean("/"+at) != strings.TrimSuffix(at, "/") {
		s.fail(w, r, noSuchCall(r)) // The path is not clean, so the mux would redirect, or answer in its own words.
		return
	}
	s.mux.ServeHTTP(w, r)
}

// narrowOrder has a request hold up only those whose order it shares. It comes before anything that may wait for the registry.
func narrowOrder(r *http.Request) {
	id, _, isCall := splitCall(r)
	switch {
	case isCall:
		listener.ConnOf(r).SetActor(actor.ID(id))
	case isOrdered(r):
		listener.ConnOf(r).SetActor(actor.ID(path.Base(path.Dir(r.URL.Path))))
	default:
		listener.ConnOf(r).Pass()
	}
}

// orderedCalls lists the calls that take a place in an actor's order. Any other call must not hold up those that do.
var orderedCalls = []string{"pause", "resume", "fork", "snapshot"}

func isOrdered(r *http.Request) bool {
	return r.Method == http.MethodPost && slices.Contains(orderedCalls, path.Base(r.URL.Path))
}

// splitCall takes /v1/actors/ID/http/PATH?QUERY apart, and leaves PATH as it was sent.
func splitCall(r *http.Request) (id, target string, ok bool) {
	uri := r.RequestURI
	if !strings.HasPrefix(uri, "/") {
		uri = r.URL.RequestURI()
	}
	rest, ok := strings.CutPrefix(uri, "/v1/actors/")
	if !ok {
		return "", "", false
	}
	id, rest, _ = strings.Cut(rest, "/")
	if target, ok = strings.CutPrefix(rest, "http"); !ok || strings.Contains(id, "?") {
		return "", "", false
	}
	if target == "" || target[0] == '?' {
		target = "/" + target
	}
	return id, target, target[0] == '/'
}

func noSuchCall(r *http.Request) error {
	return actor.Errorf(actor.NotFound, "there is no call %s %.200s: to reach an actor, use /v1/actors/ID/http/PATH", r.Method, r.URL.Path)
}

// withRegistryTimeout wraps a call that only needs the registry, and gives it the request's Torpor-Wait to finish.
func (s *server) withRegistryTimeout(h handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		wait, err := waitOf(r)
		if err != nil {
			return err
		}
		serve := func(ctx context.Context) error { return h(w, r.WithContext(ctx)) }
		unanswered := func(err error) error {
			if r.Method == http.MethodGet {
				return actor.Errorf(actor.NotDelivered, "the registry could not be reached (%v): try again", err)
			}
			return actor.Errorf(actor.Unconfirmed, "the registry did not answer (%v): it is safe to make the same call again", err)
		}
		return httpx.CallRegistry(r.Context(), max(wait, minRegistryWait), serve, unanswered)
	}
}

// statuses gives the HTTP status of each error code.
var statuses = map[actor.Code]int{
	actor.NotDelivered:    http.StatusServiceUnavailable,
	actor.Overloaded:      http.StatusTooManyRequests,
	actor.Unconfirmed:     http.StatusGatewayTimeout,
	actor.Interrupted:     http.StatusBadGateway,
	actor.RolledBack:      http.StatusGone,
	actor.AlreadyRan:      http.StatusConflict,
	actor.StateLost:       http.StatusPreconditionFailed,
	actor.KeyReused:       http.StatusUnprocessableEntity,
	actor.BadRequest:      http.StatusBadRequest,
	actor.Unauthenticated: http.StatusUnauthorized,
	actor.Forbidden:       http.StatusForbidden,
	actor.OverQuota:       http.StatusForbidden,
	actor.NotFound:        http.StatusNotFound,
	actor.TooLarge:        http.StatusRequestEntityTooLarge,
	actor.Conflict:        http.StatusConflict,
	actor.PortClosed:      http.StatusBadGateway,
}

// report is the one place where an error becomes a response.
func (s *server) report(w http.ResponseWriter, r *http.Request, err error) {
	if err == nil {
		return
	}
	code := actor.CodeOf(err)
	if code == "" {
		// Unconfirmed is the one code that promises nothing.
		code = actor.Unconfirmed
		if !errors.Is(err, context.Canceled) {
			s.Log.Error("request failed", "error", err)
		}
	}
	s.noteIfRefusal(r, statuses[code], code, err)
	Refuse(w, code, err)
}

// Refuse writes an error in the API's form.
func Refuse(w http.ResponseWriter, code actor.Code, err error) {
	if code == actor.NotDelivered || code == actor.Overloaded || code == actor.Unconfirmed {
		// The delay is random, so that clients who were refused together do not all come back together.
		w.Header().Set("Retry-After", strconv.Itoa(1+rand.IntN(2)))
	}
	if errors.Is(err, router.ErrCreatedSince) || actor.WasPassed(err) {
		w.Header().Set("Retry-After", "0")
	}
	if code == actor.Unauthenticated {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	status := statuses[code]
	w.Header().Set(peer.HeaderError, string(code))
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(status)
	problem := map[string]any{
		"type":   "urn:torpor:error:" + code,
		"title":  http.StatusText(status),
		"status": status,
		"code":   code,
		"detail": err.Error(),
	}
	if e, ok := errors.AsType[*actor.Error](err); ok && e.NeedsReboot {
		problem["needs_reboot"] = true
	}
	if actor.IsInPart(err) {
		problem["in_part"] = true
	}
	if errors.Is(err, registry.ErrPutBack) {
		problem["put_back"] = true
	}
	_ = json.NewEncoder(w).Encode(problem)
}
