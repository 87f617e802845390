// Package api is the front door: Torpor's HTTP API, as docs/api.md describes it.
package api

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/door"
	"github.com/torpor-dev/torpor/internal/metrics"
	"github.com/torpor-dev/torpor/internal/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
)

// Config is what the API stands on.
type Config struct {
	Token    string
	Registry *registry.Registry
	Router   *router.Router
	// Build makes and publishes a template from a tar stream.
	Build   func(ctx context.Context, name string, spec actor.Spec, tar io.Reader) (actor.Template, error)
	Metrics *metrics.Metrics
	Log     *slog.Logger
}

type server struct {
	Config
	mux      *http.ServeMux
	buffered atomic.Int64 // bytes of the requests' bodies
}

// New returns the API's handler. Its server must serve a door.Door.
func New(cfg Config) http.Handler {
	s := &server{Config: cfg, mux: http.NewServeMux()}
	for pattern, h := range map[string]func(http.ResponseWriter, *http.Request) error{
		"PUT /v1/actors/{id}":                  s.bounded(s.createActor),
		"GET /v1/actors/{id}":                  s.bounded(s.getActor),
		"DELETE /v1/actors/{id}":               s.bounded(s.deleteActor),
		"POST /v1/actors":                      s.bounded(s.createActors),
		"GET /v1/actors":                       s.bounded(s.listActors),
		"POST /v1/actors/{id}/pause":           s.pause,
		"POST /v1/actors/{id}/resume":          s.resume,
		"GET /v1/actors/{id}/timers":           s.bounded(s.listTimers),
		"DELETE /v1/actors/{id}/timers/{name}": s.bounded(s.deleteTimer),
		"PUT /v1/templates/{name}":             s.createTemplate,
		"GET /v1/templates":                    s.bounded(s.listTemplates),
		"DELETE /v1/templates/{name}":          s.bounded(s.deleteTemplate),
		"GET /v1/nodes":                        s.listNodes,
		"/":                                    noSuchCall,
	} {
		s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { s.report(w, h(w, r)) })
	}
	s.mux.Handle("GET /metrics", cfg.Metrics.Handler())
	s.mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	s.mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	s.mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return s
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/healthz" {
		_, _ = io.WriteString(w, "ok\n")
		return
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(token), []byte(s.Token)) != 1 {
		w.Header().Set("WWW-Authenticate", "Bearer")
		s.report(w, actor.Errorf(actor.Unauthenticated, `send the header "Authorization: Bearer TOKEN", with the token from cluster.json`))
		return
	}
	// The guest's path is none of our business, so it goes round the mux, which would clean it.
	if id, target, ok := splitCall(r); ok {
		s.report(w, s.call(w, r, id, target))
		return
	}
	// Only a pause or a resume has a place in an actor's order.
	if r.Method != http.MethodPost || !strings.HasPrefix(r.URL.Path, "/v1/actors/") {
		door.Of(r).Pass()
	}
	s.mux.ServeHTTP(w, r)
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

func noSuchCall(_ http.ResponseWriter, r *http.Request) error {
	return actor.Errorf(actor.NotFound, "there is no call %s %.200s: to reach an actor, use /v1/actors/ID/http/PATH", r.Method, r.URL.Path)
}

// bounded gives a call that only needs the registry its Torpor-Wait to reach it.
func (s *server) bounded(h func(http.ResponseWriter, *http.Request) error) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) error {
		wait, err := waitOf(r)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(r.Context(), max(wait, 500*time.Millisecond))
		defer cancel()
		if err = h(w, r.WithContext(ctx)); err == nil || actor.CodeOf(err) != "" {
			return err
		}
		if r.Method == http.MethodGet {
			return actor.Errorf(actor.NotDelivered, "the registry could not be reached (%v): try again", err)
		}
		return actor.Errorf(actor.Unconfirmed, "the registry did not answer (%v): it is safe to make the same call again", err)
	}
}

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
	actor.NotFound:        http.StatusNotFound,
	actor.TooLarge:        http.StatusRequestEntityTooLarge,
	actor.Conflict:        http.StatusConflict,
	actor.PortClosed:      http.StatusBadGateway,
}

// report is the one place where an error becomes a response.
func (s *server) report(w http.ResponseWriter, err error) {
	if err == nil {
		return
	}
	code := actor.CodeOf(err)
	if code == "" { // the one code that promises nothing
		if code = actor.Unconfirmed; !errors.Is(err, context.Canceled) {
			s.Log.Error("request failed", "err", err)
		}
	}
	if code == actor.NotDelivered || code == actor.Overloaded || code == actor.Unconfirmed {
		// Spread out, so that those refused together do not all come back together.
		w.Header().Set("Retry-After", strconv.Itoa(1+rand.IntN(2)))
	}
	status := statuses[code]
	w.Header().Set(peer.HeaderError, string(code))
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]any{"type": "urn:torpor:error:" + code, "title": http.StatusText(status),
		"status": status, "code": code, "detail": err.Error()})
}

func reply(w http.ResponseWriter, status int, body any) error {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // nobody is left to tell
	return nil
}
