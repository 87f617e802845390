package api

import (
	"cmp"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/router"
)

// rebaseJSON is the body of a reboot that gives the actor another template.
type rebaseJSON struct {
	Template string   `json:"template"`
	Keep     []string `json:"keep"`
}

// planRebase makes req a rebase, as the request's body asks. key is the request's id.
func (s *server) planRebase(r *http.Request, req *router.Request, key string) error {
	var body rebaseJSON
	if err := decodeJSON(r, &body, `nothing, or {"template": "NAME", "keep": ["/home/user"]}`); err != nil {
		return err
	}
	if g := grantOf(r); !g.Manages() { // A template brings its own limits and secrets.
		return actor.Errorf(actor.Forbidden, "this token is %v: a change of template needs an admin's or a tenant's", g)
	}
	keep, err := actor.CleanKept(body.Keep)
	if err := cmp.Or(actor.CheckName("template name", body.Template), err); err != nil {
		return err
	}
	req.Reboot.Key = actor.RebootKey(key + "\x00onto " + body.Template)
	err = s.withRegistryTimeout(func(_ http.ResponseWriter, r *http.Request) error {
		rec, err := s.record(r)
		if err != nil {
			return err
		}
		req.UID = cmp.Or(req.UID, rec.UID)
		if repeat, err := s.Registry.Actors().HasRebooted(r.Context(), rec, req.Reboot.Key); repeat || err != nil {
			return err // The router answers a repeat from the record.
		}
		return s.withTemplate(r, body.Template, func(r *http.Request) (err error) {
			req.Reboot.Onto, err = s.Registry.Templates().PlanRebase(r.Context(), rec, body.Template)
			return err
		})
	})(nil, r)
	req.Reboot.Onto.Keep = keep
	req.Reboot.Onto.Snapshot = actor.SnapshotBefore(req.ID, req.Reboot.Key)
	return err
}
