package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/telemetry/timeline"
)

func (s *server) getOverview(w http.ResponseWriter, _ *http.Request) error {
	return httpx.Reply(w, http.StatusOK, s.Overview())
}

func (s *server) getTimeline(w http.ResponseWriter, r *http.Request) error {
	rec, err := s.record(r)
	if err == nil {
		rec, err = s.Registry.Actors().WithLostPages(r.Context(), rec)
	}
	if err != nil {
		return err
	}
	recs := []actor.Record{rec}
	status := s.describe(r.Context(), recs...)[0]
	stays := timeline.Entries(recs[0])
	wakes, untimedOn := s.WakeTimes(r.Context(), rec.UID, stays)
	return httpx.Reply(w, http.StatusOK, struct {
		Actor     actorJSON             `json:"actor"`
		Stays     []actor.TimelineEntry `json:"stays"`
		Wakes     []actor.WakeTimes     `json:"wakes,omitempty"`
		UntimedOn []string              `json:"untimed_on,omitempty"`
	}{status, stays, wakes, untimedOn})
}

// noteIfRefusal shows an error on the dashboard, unless its client is to blame, or is the dashboard itself.
func (s *server) noteIfRefusal(r *http.Request, status int, code actor.Code, err error) {
	if r.Header.Get("X-Requested-With") == "torpor-dashboard" {
		return
	}
	if (status >= http.StatusInternalServerError || status == http.StatusTooManyRequests) && !errors.Is(err, context.Canceled) {
		s.Metrics.Recent.NoteRefusal(code, err, time.Now())
	}
}
