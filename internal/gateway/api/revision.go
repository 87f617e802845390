package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
)

// headerRevision has an actor.Revision. A client asks for one by sending one, which is actor.NoRevision at first.
const headerRevision = "Torpor-Revision"

// headerFirstRevision is in the repeat of a deletion. It has what getRevision gave just before the first attempt.
const headerFirstRevision = "Torpor-First-Revision"

// checkRepeat keeps the repeat of a deletion from deleting what has been created since its first attempt.
func (s *server) checkRepeat(r *http.Request, check func(registry.Repeat) error) error {
	text := r.Header.Get(headerFirstRevision)
	if text == "" {
		return nil
	}
	began, ok := actor.ParseRevision(text)
	if !ok || text == actor.NoRevision {
		return actor.Errorf(actor.BadRequest, "%s must be as GET /v1/revision gave it, not %.80q", headerFirstRevision, text)
	}
	return check(s.Revisions.RepeatSince(began))
}

// withRevision returns the writer for a request's answer. It adds the present revision, if the request has one.
func (s *server) withRevision(w http.ResponseWriter, r *http.Request) (http.ResponseWriter, error) {
	text := r.Header.Get(headerRevision)
	if text == "" {
		return w, nil
	}
	seen, ok := actor.ParseRevision(text)
	if !ok {
		return w, actor.Errorf(actor.BadRequest, "%s must be %s, or as in the last answer, not %.80q", headerRevision, actor.NoRevision, text)
	}
	return &revisionWriter{ResponseWriter: w, revisions: s.Revisions, seen: seen}, nil
}

// revisionWriter takes the revision as late as it can, so that the answer to a creation has one that covers it.
type revisionWriter struct {
	http.ResponseWriter
	revisions *registry.Revisions
	// seen is the client's revision, and checked is set once that has been compared with the registry.
	seen    actor.Revision
	checked bool
	begun   bool
}

func (w *revisionWriter) WriteHeader(status int) {
	w.begun = true
	// A refusal may come before the check. The client must then keep its revision, which may be all that shows a loss.
	if w.checked || w.revisions.Knows(w.seen) {
		w.Header().Set(headerRevision, w.revisions.Present().String())
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *revisionWriter) Write(p []byte) (int, error) {
	if !w.begun {
		w.WriteHeader(http.StatusOK)
	}
	return w.ResponseWriter.Write(p)
}

// Unwrap is for http.ResponseController.
func (w *revisionWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// revisionStep returns the step that refuses a client which has seen what the cluster has lost. It is nil if no read is needed.
func (s *server) revisionStep(w http.ResponseWriter) admissionStep {
	answer, hasRevision := w.(*revisionWriter)
	if !hasRevision || s.Revisions.Knows(answer.seen) {
		return nil
	}
	return func(ctx context.Context) error {
		err := s.Revisions.Check(ctx, answer.seen)
		answer.checked = err == nil || errors.Is(err, registry.ErrPutBack)
		return err
	}
}

// firstRevisionStep returns the step that refuses a request whose revision covers no actor at all. The router would refuse it
// only at its turn, and it would then lose its place to the later ones.
func (s *server) firstRevisionStep(req *router.Request) admissionStep {
	if req.CreatedUpTo != registry.BeforeEveryActor {
		return nil
	}
	return func(ctx context.Context) error {
		_, err := s.Registry.Catalog().State(ctx) // After this read, the refusal's revision covers the actor.
		return cmp.Or(err, error(router.ErrCreatedSince))
	}
}

// getRevision reads the registry, so that the revision of its answer covers every actor that exists.
func (s *server) getRevision(w http.ResponseWriter, r *http.Request) error {
	if _, err := s.Registry.Catalog().State(r.Context()); err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, map[string]string{"revision": s.Revisions.Present().String()})
}
