package api

import (
	"context"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// headerSeries names a call's actor.Series. In a refusal, it names the current one.
	headerSeries = "Torpor-Series"
	// headerEndSeries has that series ended, so that the call is refused together with all the earlier attempts at it.
	headerEndSeries = "Torpor-End-Series"
)

func seriesOf(r *http.Request) actor.Series {
	name := r.Header.Get(headerSeries)
	if name == "" {
		return actor.Series{}
	}
	g := grantOf(r)
	return actor.Series{Caller: actor.CallerOf(g.TenantID, callerOf(g)), Name: name}
}

// seriesStep returns the step that checks a call's series, if it names one and may change something.
func (s *server) seriesStep(w http.ResponseWriter, r *http.Request) admissionStep {
	if r.Header.Get(headerSeries) == "" || r.Method == http.MethodGet || r.Method == http.MethodHead {
		return nil
	}
	return func(ctx context.Context) error { return s.checkSeries(ctx, w, r) }
}

// checkSeries refuses a call that names a series which has ended, or which it asks to have ended.
func (s *server) checkSeries(ctx context.Context, w http.ResponseWriter, r *http.Request) (err error) {
	series := seriesOf(r)
	if len(series.Name) > maxKey {
		return actor.Errorf(actor.BadRequest, "%s must be %s, or as in the last refusal", headerSeries, actor.FirstSeries)
	}
	if r.Header.Get(headerEndSeries) != "" {
		err = s.Registry.Series().End(ctx, series)
	}
	var current string
	if err == nil {
		current, err = s.Registry.Series().Current(ctx, series.Caller)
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
