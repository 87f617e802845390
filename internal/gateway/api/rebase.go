package api

import (
	"bytes"
	"cmp"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/router"
)

// rebaseJSON is the body of a reboot that gives the actor another template.
type rebaseJSON struct {
	Template *string  `json:"template"`
	Keep     []string `json:"keep"`
}

// planRebase makes req a rebase, if the request's body asks for one. key is the request's id.
func (s *server) planRebase(r *http.Request, req *router.Request, key string) error {
	const shape = `no body, or {"template": "NAME", "keep": ["/home/user"]}`
	text, err := readJSON(r, shape)
	if err != nil || len(bytes.TrimSpace(text)) == 0 {
		return err
	}
	var body rebaseJSON
	if err := decodeStrictly(text, &body, shape); err != nil || body.Template == nil && body.Keep == nil {
		return err // Many clients send {} or null with each call.
	}
	if query := r.URL.Query(); query.Has("rescue") || query.Has("build") {
		return actor.Errorf(actor.BadRequest, "a reboot with another template takes neither rescue nor build")
	}
	template := *cmp.Or(body.Template, new(string))
	if g := grantOf(r); !g.Manages() { // A template brings its own limits and secrets.
		return actor.Errorf(actor.Forbidden, "this token is %v: a change of template needs an admin's or a tenant's", g)
	}
	keep, err := actor.CleanKept(body.Keep)
	if err := cmp.Or(actor.CheckName("template name", template), err); err != nil {
		return err
	}
	whole := actor.RebootKeyFor(key, append([]string{"onto", template}, keep...)...)
	earlier := actor.RebootKey(key + "\x00onto " + template)
	var snapshot string
	err = s.withRegistryTimeout(func(_ http.ResponseWriter, r *http.Request) error {
		rec, err := s.record(r)
		if err != nil {
			return err
		}
		req.UID = cmp.Or(req.UID, rec.UID)
		repeat, err := s.findRepeat(r.Context(), rec, req, whole, earlier)
		snapshot = actor.SnapshotBefore(req.ID, req.Reboot.Key) // Template.IsWayBack goes by this name.
		if repeat || err != nil {
			return err
		}
		return s.withTemplate(r, template, func(r *http.Request) (err error) {
			req.Reboot.Onto, err = s.Registry.Templates().PlanRebase(r.Context(), rec, template, snapshot)
			return err
		})
	})(nil, r)
	req.Reboot.Onto.Keep = keep
	req.Reboot.Onto.Snapshot = snapshot
	return err
}
