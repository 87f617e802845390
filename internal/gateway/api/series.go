package api

import (
	"context"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
)

const (
	// headerSeries names a call's actor.Series. In a refusal, it names the current one.
	headerSeries = "Torpor-Series"
	// headerEndSeries has that series ended, so that the call is refused together with all the earlier attempts at it.
	headerEndSeries = "Torpor-End-Series"
	// headerAttempt names an actor.Attempt.
	headerAttempt = "Torpor-Attempt"
)

func attemptOf(r *http.Request) actor.Attempt { return actor.ParseAttempt(r.Header.Get(headerAttempt)) }

func seriesOf(r *http.Request) actor.Series {
	name := r.Header.Get(headerSeries)
	if name == "" {
		return actor.Series{}
	}
	return actor.Series{Caller: callerOf(grantOf(r)), Name: name}
}

// inSeries serves a call with h, unless it names a series that has ended.
// An ordered call would hold up all others while it waited for the registry here, so admitInSeries has that checked later.
func (s *server) inSeries(w http.ResponseWriter, r *http.Request, h handler) error {
	series := seriesOf(r)
	if series.Name == "" || r.Method == http.MethodGet || r.Method == http.MethodHead || isOrdered(r) {
		return h(w, r)
	}
	check := func(w http.ResponseWriter, r *http.Request) error { return s.checkSeries(r.Context(), w, r) }
	if err := s.withRegistryTimeout(check)(w, r); err != nil {
		return err
	}
	ctx := registry.InAttempt(r.Context(), attemptOf(r))
	return h(w, r.WithContext(registry.InSeries(ctx, series)))
}

// admitInSeries has the series of an ordered call checked, if it names one, once the call has its place in the order.
func (s *server) admitInSeries(w http.ResponseWriter, r *http.Request, req *router.Request) {
	if r.Header.Get(headerSeries) != "" {
		req.Admit = func(ctx context.Context) error { return s.checkSeries(ctx, w, r) }
	}
}

// checkSeries refuses a call that names a series which has ended, or which it asks to have ended.
func (s *server) checkSeries(ctx context.Context, w http.ResponseWriter, r *http.Request) (err error) {
	series := seriesOf(r)
	if len(series.Name) > maxKey {
		return actor.Errorf(actor.BadRequest, "%s must be %s, or as in the last refusal", headerSeries, actor.FirstSeries)
	}
	if r.Header.Get(headerEndSeries) != "" {
		err = s.Registry.EndSeries(ctx, series)
	}
	var current string
	if err == nil {
		current, err = s.Registry.CurrentSeries(ctx, series.Caller)
	}
	if err != nil {
		return actor.Errorf(actor.NotDelivered, "the registry could not be reached (%v): try again", err)
	}
	if current != series.Name {
		w.Header().Set(headerSeries, current)
		return actor.Errorf(actor.NotDelivered, "the call's series has ended: make it again with the %s of this answer", headerSeries)
	}
	return nil
}
