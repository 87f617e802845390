package e2b

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	ownapi "github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// checkOwnerOfTags refuses tags whose templates would be another owner's than name is.
func (s *Server) checkOwnerOfTags(ctx context.Context, name string, tags []string) error {
	if !slices.ContainsFunc(tags, func(tag string) bool { return nameOfTag(name, tag) != name }) {
		return nil
	}
	return callRegistry(ctx, actor.NotDelivered, func(ctx context.Context) error {
		return s.Registry.Tenants().CheckSameOwner(ctx, name, name+tagSeparator)
	})
}

// withTags returns the name and the request that make a template under all the tags of a name, in one step.
func withTags(req ownapi.TemplateRequest, name string, tags []string) (string, ownapi.TemplateRequest) {
	req.Tag = tags[0]
	first := nameOfTag(name, req.Tag)
	req.Also = map[string]string{}
	for _, tag := range tags {
		req.Also[nameOfTag(name, tag)] = tag
	}
	delete(req.Also, first)
	return first, req
}

// addTags gives tags of name to the files, the memory and the settings of a template.
func addTags(ctx context.Context, api *ownapi.Client, t actor.Template, name string, tags []string) error {
	tags = slices.DeleteFunc(slices.Clone(tags), func(tag string) bool { return nameOfTag(name, tag) == t.Name })
	if len(tags) == 0 {
		return nil
	}
	req := ownapi.TemplateRequest{Spec: t.Spec, Provenance: t.Provenance, From: t.Name, FromID: t.UID, Replace: true, AsIs: true}
	req.E2BBuild = buildIDOf(t)
	first, req := withTags(req, name, tags)
	_, err := api.PutTemplate(ctx, first, req, http.NoBody)
	return err
}

func buildIDOf(t actor.Template) string { return cmp.Or(t.E2BBuild, t.UID.String()) }

// eachTemplate visits, by name, the templates whose names have a prefix and follow after, until visit returns false.
// It leaves out the build cache, and the builds whose names have moved on.
func (s *Server) eachTemplate(ctx context.Context, prefix, after string, visit func(actor.Template) bool) error {
	for more := true; more; {
		var some []actor.Template
		if err := callRegistry(ctx, actor.NotDelivered, func(ctx context.Context) (err error) {
			some, more, err = s.Registry.Templates().ListAfter(ctx, prefix, after)
			return err
		}); err != nil {
			return err
		}
		for _, t := range some {
			after = t.Name
			if !actor.IsBuilders(t.Name) && !t.Replaced && !visit(t) {
				return nil
			}
		}
	}
	return nil
}

// visibleTo returns the test of whether g may know of a tag of a name.
func (s *Server) visibleTo(ctx context.Context, g token.Grant, name string) (sees func(actor.Template) bool, err error) {
	var accounts registry.Accounts
	var sharings registry.Sharings
	err = callRegistry(ctx, actor.NotDelivered, func(ctx context.Context) (err error) {
		if accounts, err = s.Registry.Tenants().Owning(ctx, actor.ID(name+tagSeparator), actor.ID(g.Name)); err == nil {
			sharings, err = s.Registry.Templates().Sharings(ctx)
		}
		return err
	})
	return func(t actor.Template) bool {
		sharing, _ := sharings.Of(t) // A template whose sharing is damaged is private.
		sameOwner := accounts.OfTemplate(t.Name).ID == accounts.Of(actor.ID(g.Name)).ID
		return g.SeesTemplate(t) || !t.IsPrivate() && (sameOwner || sharing.Shared)
	}, err
}

// tagsOf returns the templates of a name's tags that g may use, the default first. It is NotFound if there are none.
func (s *Server) tagsOf(r *http.Request, g token.Grant, name string) (tags []actor.Template, _ error) {
	if err := s.ChargeList(r); err != nil {
		return nil, err
	}
	notFound := actor.Errorf(actor.NotFound, "there is no template %.80q", name)
	name, err := s.findName(r.Context(), g, name)
	if err != nil || actor.CheckName("", name) != nil {
		return nil, cmp.Or(err, error(notFound))
	}
	sees, err := s.visibleTo(r.Context(), g, name)
	if err != nil {
		return nil, err
	}
	err = s.eachTemplate(r.Context(), name, "", func(t actor.Template) bool {
		if of, _ := e2bName(t); of == name && sees(t) {
			tags = append(tags, t)
		}
		return t.Name < name+tagSeparator || strings.HasPrefix(t.Name, name+tagSeparator)
	})
	if err == nil && len(tags) == 0 {
		err = notFound
	}
	return tags, err
}

// aboutTemplate serves two calls whose patterns overlap.
func (s *Server) aboutTemplate(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	switch first, second := r.PathValue("first"), r.PathValue("second"); {
	case first == "aliases":
		return s.templateExists(w, r, g, second)
	case second == "tags":
		return s.listTags(w, r, g, first)
	}
	return unsupportedCall(w, r, g)
}

func (s *Server) templateExists(w http.ResponseWriter, r *http.Request, g token.Grant, alias string) error {
	name, tag := splitTag(alias)
	hasTag := name != alias
	tags, err := s.tagsOf(r, g, name)
	if err == nil {
		name, _ = e2bName(tags[0])
	}
	if err == nil && hasTag && !slices.ContainsFunc(tags, func(t actor.Template) bool { return t.Name == nameOfTag(name, tag) }) {
		err = actor.Errorf(actor.NotFound, "there is no template %.80q", alias)
	}
	isOffered := actor.CodeOf(err) == actor.NotFound && s.Base.Offers(nameOfTag(name, tag))
	if err != nil && !isOffered {
		return err
	}
	return httpx.Reply(w, http.StatusOK, map[string]any{"templateID": name, "public": false})
}

func (s *Server) listTags(w http.ResponseWriter, r *http.Request, g token.Grant, name string) error {
	tags, err := s.tagsOf(r, g, name)
	if err != nil {
		return err
	}
	var page []any
	for _, t := range tags {
		_, tag := e2bName(t)
		page = append(page, map[string]any{"tag": tag, "buildID": buildIDOf(t), "createdAt": t.Created})
	}
	return replyPage(w, page, "")
}

// describeTemplate takes the templates of a name's tags, and describes the first. Torpor does not count a template's sandboxes.
func describeTemplate(tags []actor.Template) map[string]any {
	t := tags[0]
	name, _ := e2bName(t)
	builds := map[string]bool{}
	for _, tag := range tags {
		builds[buildIDOf(tag)] = true
	}
	build := map[string]any{
		"buildID": buildIDOf(t), "status": "ready", "cpuCount": math.Ceil(t.CPUs), "memoryMB": t.Memory >> 20, "diskSizeMB": t.Disk >> 20,
		"envdVersion": agentVersion, "createdAt": t.Created, "updatedAt": t.Created, "finishedAt": t.Created,
	}
	names := []string{cmp.Or(t.E2BName, name)}
	all := map[string]any{
		"templateID": name, "names": names, "aliases": names, "public": false, "isDefault": name == base.Name,
		"buildStatus": "ready", "buildCount": len(builds), "spawnCount": 0, "createdBy": nil, "lastSpawnedAt": nil,
	}
	maps.Copy(all, build)
	if t.Name == name {
		all["defaultBuild"] = build
	}
	return all
}

func (s *Server) templateInfo(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	tags, err := s.tagsOf(r, g, r.PathValue("name"))
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, describeTemplate(tags))
}

// listTemplates gives one entry for all the tags of a name, and none for a snapshot.
func (s *Server) listTemplates(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	if !g.Observer() && !g.Manages() {
		return actor.Errorf(actor.Forbidden, "this token is %v: to list templates, use an admin's, a tenant's or a reading one", g)
	}
	limit, err := pageSizeOf(r.URL.Query())
	if err == nil {
		err = s.ChargeList(r)
	}
	if err != nil {
		return err
	}
	var groups [][]actor.Template
	var last, lastName, next string
	err = s.eachTemplate(r.Context(), g.Name, r.URL.Query().Get("nextToken"), func(t actor.Template) bool {
		name, _ := e2bName(t)
		switch {
		case t.Snapshot:
			return true
		case name == lastName:
			groups[len(groups)-1] = append(groups[len(groups)-1], t)
		case len(groups) == limit:
			next = last
			return false
		default:
			groups = append(groups, []actor.Template{t})
		}
		last, lastName = t.Name, name
		return true
	})
	if err != nil {
		return err
	}
	page := []any{}
	for _, tags := range groups {
		page = append(page, describeTemplate(tags))
	}
	return replyPage(w, page, next)
}

func (s *Server) assignTags(w http.ResponseWriter, r *http.Request) error {
	var body struct {
		Target string
		Tags   []string
	}
	if err := decode(r, &body); err != nil {
		return err
	}
	name, tag := splitTag(body.Target)
	name, err := s.findName(r.Context(), grantOfBuilder(r.Context()), name)
	if err := cmp.Or(err, checkTags(name, body.Tags)); err != nil {
		return err
	}
	if err := s.checkOwnerOfTags(r.Context(), name, body.Tags); err != nil {
		return err
	}
	api := s.builderFor(r).API
	t, err := api.Template(r.Context(), nameOfTag(name, tag))
	if err != nil {
		return err
	}
	if t.Snapshot || len(t.EgressHeaders) > 0 {
		return actor.Errorf(unsupported, "Torpor does not support tags of a snapshot, or of a template that has egress headers")
	}
	if err := addTags(r.Context(), api, t, name, body.Tags); err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusCreated, map[string]any{"buildID": buildIDOf(t), "tags": body.Tags})
}

func (s *Server) removeTags(w http.ResponseWriter, r *http.Request) error {
	var body struct {
		Name string
		Tags []string
	}
	if err := decode(r, &body); err != nil {
		return err
	}
	name, err := s.findName(r.Context(), grantOfBuilder(r.Context()), body.Name)
	if err := cmp.Or(err, checkTags(name, body.Tags), mayBuild(r.Context(), name)); err != nil {
		return err
	}
	var doomed []actor.Template
	err = s.eachTemplate(r.Context(), name, "", func(t actor.Template) bool {
		if slices.ContainsFunc(body.Tags, func(tag string) bool { return nameOfTag(name, tag) == t.Name }) {
			doomed = append(doomed, t)
		}
		return true
	})
	if err == nil && len(doomed) == 0 {
		err = actor.Errorf(actor.NotFound, "template %q has none of those tags", body.Name)
	}
	if err != nil {
		return err
	}
	return httpx.NoContent(w, s.deleteBuilt(r.Context(), doomed))
}

// deleteBuilt deletes templates that the SDK has made, and refuses any others.
func (s *Server) deleteBuilt(ctx context.Context, templates []actor.Template) error {
	for _, t := range templates {
		if t.E2BBuild == "" {
			return actor.Errorf(actor.Forbidden, "template %q was not built by the SDK: use torpor template delete", t.Name)
		}
	}
	return callRegistry(ctx, actor.Unconfirmed, func(ctx context.Context) error { return s.Registry.Templates().DeleteAll(ctx, templates) })
}

// deleteTemplate deletes a snapshot, a template with all its tags, or some tags. Only the last call has a body.
func (s *Server) deleteTemplate(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	if r.PathValue("name") == "tags" && r.ContentLength != 0 {
		return s.forBuilds(s.removeTags)(w, r, g)
	}
	name, err := s.findTagged(r.Context(), g, r.PathValue("name"))
	if err != nil {
		return err
	}
	if g.IsTenants() && !g.Allows(actor.ID(name)) { // The name may be that of one which an earlier call has deleted.
		none := actor.Errorf(actor.NotFound, "tenant %q has no template or snapshot %.200q of its own", g.Tenant, r.PathValue("name"))
		return callRegistry(r.Context(), actor.Unconfirmed, func(ctx context.Context) error { return s.Registry.AwaitOutcome(ctx, none) })
	}
	if !g.Manages() {
		return s.deleteSnapshot(w, r, g, name)
	}
	tags, err := s.tagsOf(r, g, name)
	if actor.CodeOf(err) == actor.NotFound || err == nil && tags[0].Snapshot {
		return s.deleteSnapshot(w, r, g, name)
	}
	if err != nil {
		return err
	}
	return httpx.NoContent(w, s.deleteBuilt(r.Context(), tags))
}
