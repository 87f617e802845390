package api

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
)

// admitTemplate holds a tenant's new template to its ceiling and its quota, and waits for its turn.
// The caller must call done once the template has been made, unless there is an error.
func (s *server) admitTemplate(r *http.Request, req *actor.TemplateRequest) (done func(), _ error) {
	g := grantOf(r)
	if g.Admin() {
		return func() {}, nil
	}
	t, err := s.ownTenant(r)
	if err != nil {
		return nil, err
	}
	req.Memory = cmp.Or(req.Memory, min(actor.DefaultMemory, t.Ceiling.Memory))
	req.CPUs = cmp.Or(req.CPUs, min(actor.DefaultCPUs, t.Ceiling.CPUs))
	if req.From != "" && req.Disk == 0 {
		if req.Disk, err = s.diskOf(r, req.From); err != nil {
			return nil, err
		}
	}
	req.Disk = cmp.Or(req.Disk, min(actor.DefaultDisk, t.Ceiling.Disk))
	req.AllowEgress = t.Ceiling.Narrow(req.AllowEgress, nil)
	if err := cmp.Or(t.Ceiling.CheckSpec(req.Spec, vault.OwnerOf(g)), t.CheckStored()); err != nil {
		return nil, err
	}
	turns := s.stateOf(t).importing
	return func() { <-turns }, awaitTurn(r.Context(), turns)
}

// diskOf returns the size of a template's disk.
func (s *server) diskOf(r *http.Request, template string) (disk int64, err error) {
	err = s.withRegistryTimeout(func(_ http.ResponseWriter, r *http.Request) error {
		t, err := s.Registry.Templates().Get(r.Context(), template)
		disk = t.Disk
		return err
	})(nil, r)
	return disk, err
}

// shareTemplate sets who else may use a template.
func (s *server) shareTemplate(w http.ResponseWriter, r *http.Request) error {
	const shape = `{"shared": false}, {"shared": true} or {"shared": true, "share_pages": true}`
	var body struct {
		Shared     *bool `json:"shared"`
		SharePages bool  `json:"share_pages"`
	}
	if err := decodeJSON(r, &body, shape); err != nil {
		return err
	}
	if body.Shared == nil || body.SharePages && !*body.Shared {
		return actor.Errorf(actor.BadRequest, "send %s", shape)
	}
	name := r.PathValue("name")
	return s.withTemplate(r, name, func(r *http.Request) error {
		t, err := s.Registry.Templates().Share(r.Context(), name, actor.Sharing{Shared: *body.Shared, SharePages: body.SharePages})
		if err != nil {
			return err
		}
		return httpx.Reply(w, http.StatusOK, s.describeTemplate(r, t))
	})
}

// describeTemplate returns what the caller may see of a template that it may know of.
func (s *server) describeTemplate(r *http.Request, t actor.Template) actor.Template {
	g := grantOf(r)
	if !g.Manages() || vault.CheckTemplate(g, t) != nil { // Whoever may make an actor of it could read its variables there.
		t.Env = namesOf(t.Env)
	}
	t.Tenant = s.Registry.Tenants().Known().OfTemplate(t.Name).Name
	t.EgressHeaders = actor.Redacted(t.EgressHeaders)
	return t
}

// eachVisibleTemplate is eachTemplate for those that the caller may know of. A tenant gets its own, and then those that are shared.
func (s *server) eachVisibleTemplate(r *http.Request, visit func(actor.Template) error) error {
	ctx, g := r.Context(), grantOf(r)
	sharings, err := s.Registry.Templates().Sharings(ctx)
	if err != nil {
		return err
	}
	show := func(t actor.Template) (err error) {
		t.Sharing, err = sharings.Of(t)
		if err != nil || !t.Shared && !g.SeesTemplate(t) {
			return err
		}
		return visit(s.describeTemplate(r, t))
	}
	if err := s.eachTemplate(ctx, g.Name, show); err != nil || g.Observer() {
		return err
	}
	others := slices.AppendSeq(slices.Clone(actor.ReadyNames), maps.Keys(sharings))
	slices.Sort(others)
	for _, name := range slices.Compact(others) {
		t, err := s.Registry.Templates().Get(ctx, name)
		if err == nil && !g.Sees(actor.ID(name)) {
			err = show(t)
		}
		if err != nil && actor.CodeOf(err) != actor.NotFound {
			return err
		}
	}
	return nil
}
