package api

import (
	"cmp"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
)

// maxStepsUsed bounds the steps that one call reports.
const maxStepsUsed = 1000

func (s *server) listCachedSteps(w http.ResponseWriter, r *http.Request) error {
	steps, err := s.Registry.TemplateBuilds().CachedSteps(r.Context(), cachePrefix(r))
	if err != nil {
		return err
	}
	return replySteps(w, r, steps)
}

// useCachedSteps looks steps up, and notes that a build uses them now.
func (s *server) useCachedSteps(w http.ResponseWriter, r *http.Request) error {
	var body struct {
		Steps []struct {
			Name  string `json:"name"`
			Step  string `json:"step"`
			Bytes int64  `json:"bytes"`
		} `json:"steps"`
	}
	if err := decodeJSON(r, &body, `{"steps": [{"name": "NAME", "step": "RUN make", "bytes": 0}, ...]}`); err != nil {
		return err
	}
	if len(body.Steps) > maxStepsUsed {
		return actor.Errorf(actor.TooLarge, "send at most %d steps at a time", maxStepsUsed)
	}
	var reports []actor.CachedStep
	for _, given := range body.Steps {
		report := actor.CachedStep{Name: given.Name, Step: given.Step, Bytes: given.Bytes}
		if err := cmp.Or(report.Check(), grantOf(r).CheckSnapshotName(report.Name)); err != nil {
			return err
		}
		reports = append(reports, report)
	}
	steps, err := s.Registry.TemplateBuilds().UseSteps(r.Context(), reports, time.Now().UTC())
	if err != nil {
		return err
	}
	return replySteps(w, r, steps)
}

// replySteps adds this router's time, so that a client's own clock has no say in how long a step has been idle.
func replySteps(w http.ResponseWriter, r *http.Request, steps []actor.CachedStep) error {
	steps = append([]actor.CachedStep{}, steps...)
	return httpx.Reply(w, http.StatusOK, map[string]any{"steps": steps, "now": time.Now().UTC(), "prefix": cachePrefix(r)})
}

// cachePrefix returns what the names in the caller's build cache begin with. Each tenant has its own.
func cachePrefix(r *http.Request) string { return grantOf(r).Name + actor.BuilderPrefix }
