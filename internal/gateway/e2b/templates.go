package e2b

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"

	ownapi "github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/builder"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// Each tag of an E2B template is a template of Torpor's. That of the default tag has the plain name, and any other is NAME--TAG.
// The tags of one build share its files in the store.
const (
	defaultTag   = "default"
	tagSeparator = "--"
	maxTags      = actor.MaxNamesAtOnce
)

var (
	tagPattern = regexp.MustCompile(`^[\w.-]{1,64}$`)
	notInNames = regexp.MustCompile(`[^a-z0-9]+`)
)

// nameOfTag returns Torpor's name for a tag. One that a name cannot hold as it is, such as v1.0, gets a hash to tell it from v1-0.
func nameOfTag(name, tag string) string {
	if tag == defaultTag || tag == "latest" {
		return name
	}
	if plain := notInNames.ReplaceAllString(strings.ToLower(tag), "-"); plain != tag {
		sum := sha256.Sum256([]byte(tag))
		tag = fmt.Sprintf("%s-%x", plain, sum[:3])
	}
	return name + tagSeparator + tag
}

// taggedName returns Torpor's name for NAME or NAME:TAG.
func taggedName(id string) string {
	if name, tag, hasTag := strings.Cut(id, ":"); hasTag {
		return nameOfTag(name, tag)
	}
	return id
}

// e2bName returns the name and the tag by which the SDK knows a template.
func e2bName(t actor.Template) (name, tag string) {
	tag = cmp.Or(t.Tag, defaultTag)
	return strings.TrimSuffix(t.Name, nameOfTag("", tag)), tag
}

func checkTags(name string, tags []string) error {
	if err := builder.CheckName(name); err != nil {
		return err
	}
	if strings.Contains(name, tagSeparator) || len(tags) == 0 || len(tags) > maxTags {
		return actor.Errorf(actor.BadRequest, "give a name that has no %s in it, and from 1 to %d tags", tagSeparator, maxTags)
	}
	for _, tag := range tags {
		if !tagPattern.MatchString(tag) || actor.CheckName("", nameOfTag(name, tag)) != nil {
			return actor.Errorf(actor.BadRequest,
				"%.80q is not a valid tag: use letters, digits, dots, hyphens and underscores, and at most 54 with the name's", tag)
		}
	}
	return nil
}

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
		return g.Sees(actor.ID(t.Name)) || !t.IsPrivate() && (sameOwner || sharing.Shared)
	}, err
}

// tagsOf returns the templates of a name's tags that g may use, the default first. It is NotFound if there are none.
func (s *Server) tagsOf(r *http.Request, g token.Grant, name string) (tags []actor.Template, _ error) {
	if err := s.ChargeList(r); err != nil {
		return nil, err
	}
	notFound := actor.Errorf(actor.NotFound, "there is no template %.80q", name)
	if actor.CheckName("", name) != nil {
		return nil, notFound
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
	name, _, hasTag := strings.Cut(alias, ":")
	tags, err := s.tagsOf(r, g, name)
	if err == nil && hasTag && !slices.ContainsFunc(tags, func(t actor.Template) bool { return t.Name == taggedName(alias) }) {
		err = actor.Errorf(actor.NotFound, "there is no template %.80q", alias)
	}
	isOffered := actor.CodeOf(err) == actor.NotFound && s.Base.Offers(taggedName(alias))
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
	all := map[string]any{
		"templateID": name, "names": []string{name}, "aliases": []string{name}, "public": false, "isDefault": name == base.Name,
		"buildStatus": "ready", "buildCount": len(builds), "spawnCount": 0,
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
	name, _, _ := strings.Cut(body.Target, ":")
	if err := checkTags(name, body.Tags); err != nil {
		return err
	}
	if err := s.checkOwnerOfTags(r.Context(), name, body.Tags); err != nil {
		return err
	}
	api := s.builderFor(r).API
	t, err := api.Template(r.Context(), taggedName(body.Target))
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
	if err := cmp.Or(checkTags(body.Name, body.Tags), mayBuild(r.Context(), body.Name)); err != nil {
		return err
	}
	var doomed []actor.Template
	err := s.eachTemplate(r.Context(), body.Name, "", func(t actor.Template) bool {
		if slices.ContainsFunc(body.Tags, func(tag string) bool { return nameOfTag(body.Name, tag) == t.Name }) {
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
	name := templateName(r.PathValue("name"))
	if name == "tags" && r.ContentLength != 0 {
		return s.forBuilds(s.removeTags)(w, r, g)
	}
	if !g.Manages() || !g.Allows(actor.ID(name)) {
		return s.deleteSnapshot(w, r, g)
	}
	tags, err := s.tagsOf(r, g, name)
	if actor.CodeOf(err) == actor.NotFound || err == nil && tags[0].Snapshot {
		return s.deleteSnapshot(w, r, g)
	}
	if err != nil {
		return err
	}
	return httpx.NoContent(w, s.deleteBuilt(r.Context(), tags))
}
