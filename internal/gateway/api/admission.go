package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
)

// Some calls are let in only after a look at the registry: for their token (life.go), their revision (revision.go) or
// their series (series.go). An ordered call would hold up all others while it waited for that, so the router takes its
// steps, once it has its place in the order.

// An admissionStep refuses a call, or returns nil. It is itself nil if there is nothing to ask the registry.
type admissionStep func(context.Context) error

// allOf returns the step that takes each of steps in turn.
func allOf(steps ...admissionStep) admissionStep {
	steps = slices.DeleteFunc(steps, func(step admissionStep) bool { return step == nil })
	if len(steps) == 0 {
		return nil
	}
	return func(ctx context.Context) error {
		for _, step := range steps {
			if err := step(ctx); err != nil {
				return orNotDelivered(err)
			}
		}
		return nil
	}
}

// orNotDelivered returns an error that has a code as it is. Any other means that the registry did not answer.
func orNotDelivered(err error) error {
	if err == nil || actor.CodeOf(err) != "" {
		return err
	}
	return actor.Errorf(actor.NotDelivered, "the registry could not be reached (%v): try again", err)
}

// serveAdmitted serves a call with h, if it is let in. The handler of an ordered call must use admitInOrder.
func (s *server) serveAdmitted(w http.ResponseWriter, r *http.Request, h handler) error {
	if isOrdered(r) {
		return h(w, r)
	}
	if admit := allOf(s.revisionStep(w), s.lifeStep(r), s.seriesStep(w, r), s.uidStep(r)); admit != nil {
		check := func(_ http.ResponseWriter, r *http.Request) error { return admit(r.Context()) }
		if err := s.withRegistryTimeout(check)(w, r); err != nil {
			return err
		}
	}
	if series := seriesOf(r); series.Name != "" {
		r = r.WithContext(registry.InSeries(r.Context(), series))
	}
	return h(w, r)
}

// admitInOrder has the router take the steps of an ordered call.
func (s *server) admitInOrder(w http.ResponseWriter, r *http.Request, req *router.Request) {
	last := s.seriesStep(w, r)
	if req.Kind == peer.Call { // A request for a guest has no series.
		last = s.firstRevisionStep(req)
	}
	req.Admit = allOf(s.revisionStep(w), s.bindStep(r, req), last)
}
