package api

import (
	"net/http"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/registry"
)

func (s *server) listTimers(w http.ResponseWriter, r *http.Request) error {
	type timerJSON struct {
		Name   string       `json:"name"`
		At     time.Time    `json:"at"`
		Do     actor.Action `json:"do"`
		Failed int          `json:"failed,omitempty"`
	}
	rec, err := s.record(r)
	if err != nil {
		return err
	}
	timers, err := s.Registry.Timers().ListLive(r.Context(), rec)
	if err != nil {
		return err
	}
	timers = slices.DeleteFunc(timers, func(t actor.Timer) bool { return !t.Away.Since.IsZero() }) // That one only guards a hold.
	out := make([]timerJSON, len(timers))
	for i, t := range timers {
		out[i] = timerJSON{Name: t.Name, At: t.At.UTC(), Do: t.Do, Failed: t.Failed}
	}
	return httpx.Reply(w, http.StatusOK, map[string]any{"timers": out})
}

func (s *server) deleteTimer(w http.ResponseWriter, r *http.Request) error {
	rec, err := s.record(r)
	if err != nil {
		return err
	}
	name := r.PathValue("name")
	if err := s.checkRepeat(r, func(p registry.Repeat) error { return p.CheckTimer(r.Context(), rec, name) }); err != nil {
		return err
	}
	err = s.Registry.HolderTimers().DropGuestTimers(r.Context(), rec, []string{name})
	return httpx.NoContent(w, s.Registry.AwaitOutcome(r.Context(), err))
}
