package api

import (
	"net/http"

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
		rec.Lost, err = s.Registry.Lost(r.Context(), rec)
	}
	if err != nil {
		return err
	}
	recs := []actor.Record{rec}
	status := s.describe(r.Context(), recs...)[0]
	return httpx.Reply(w, http.StatusOK, struct {
		Actor actorJSON             `json:"actor"`
		Stays []actor.TimelineEntry `json:"stays"`
	}{status, timeline.Entries(recs[0])})
}
