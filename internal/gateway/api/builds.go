package api

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
)

// oldBuilds is the name that stands for every sandbox build that is no live node's newest.
const oldBuilds = "old"

// buildJSON describes one build of gVisor.
type buildJSON struct {
	ID        string   `json:"id"`
	NewestOn  []string `json:"newest_on"`
	Retired   bool     `json:"retired"`
	Templates []string `json:"templates"`
}

// newestOn returns the live nodes that boot guests on a build.
func (s *server) newestOn(build string) []string {
	names := []string{}
	for _, n := range s.Router.Nodes() {
		if n.Build == build {
			names = append(names, n.Node)
		}
	}
	return names
}

// listBuilds leaves the actors out, since there may be millions. GET /v1/actors?build= has them.
func (s *server) listBuilds(w http.ResponseWriter, r *http.Request) error {
	retired, err := s.Registry.SandboxBuilds().Retired(r.Context())
	if err != nil {
		return err
	}
	builds := map[string]*buildJSON{}
	entry := func(id string) *buildJSON {
		if builds[id] == nil {
			builds[id] = &buildJSON{ID: id, NewestOn: s.newestOn(id), Templates: []string{}}
		}
		return builds[id]
	}
	for _, n := range s.Router.Nodes() {
		entry(n.Build)
	}
	for _, id := range retired {
		entry(id).Retired = true
	}
	if err := s.eachTemplate(r.Context(), "", func(t actor.Template) error {
		b := entry(t.Build)
		b.Templates = append(b.Templates, t.Name)
		return charge(r.Context(), 32+3*int64(len(t.Name)))
	}); err != nil {
		return err
	}
	delete(builds, "") // Templates that hold only files need no build.
	list := slices.SortedFunc(maps.Values(builds), func(a, b *buildJSON) int { return cmp.Compare(a.ID, b.ID) })
	return httpx.Reply(w, http.StatusOK, map[string]any{"builds": append([]*buildJSON{}, list...)})
}

// retireBuild retires a sandbox build, or undoes that.
func (s *server) retireBuild(w http.ResponseWriter, r *http.Request) error {
	build := r.PathValue("build")
	retire := r.Method == http.MethodPost
	if err := actor.CheckName("sandbox build", build); err != nil {
		return err
	}
	if build == oldBuilds {
		return actor.Errorf(actor.BadRequest, "name one build: GET /v1/builds lists them")
	}
	if err := s.Registry.SandboxBuilds().SetRetired(r.Context(), build, retire); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// filterByBuild returns those of recs whose next wake needs a build. If build is empty, it returns them all.
func (s *server) filterByBuild(ctx context.Context, recs []actor.Record, build string) (found []actor.Record, _ error) {
	if build == "" {
		return recs, nil
	}
	newest := map[string]bool{}
	for _, n := range s.Router.Nodes() {
		newest[n.Build] = true
	}
	for _, rec := range recs {
		t, err := s.Registry.Templates().Of(ctx, rec)
		if actor.CodeOf(err) == actor.NotFound { // The actor has just been deleted.
			continue
		}
		if err != nil {
			return nil, err
		}
		needs := rec.Build(t)
		isOld := needs != "" && !newest[needs]
		if needs == build || build == oldBuilds && isOld {
			found = append(found, rec)
		}
	}
	return found, nil
}
