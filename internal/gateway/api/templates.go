package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// createTemplate takes one line of JSON, and then a tar stream.
func (s *server) createTemplate(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	if err := actor.CheckName("template name", name); err != nil {
		return err
	}
	markStreamed(r)
	listener.ConnOf(r).AllowSlowBody() // The client may be fetching an image as it sends.
	body := bufio.NewReaderSize(r.Body, httpx.MaxJSON)
	req, err := readTemplateRequest(body, name)
	if err != nil {
		return err
	}
	if err := s.checkOtherNames(r, name, req); err != nil {
		return err
	}
	if req.EgressHeaders, err = vault.Accept(grantOf(r), req.EgressHeaders, s.lives(r)); err != nil {
		return err
	}
	done, err := s.admitTemplate(r, &req)
	if err != nil {
		return err
	}
	defer done()
	t, err := s.Build(r.Context(), name, req, body)
	if err != nil && actor.CodeOf(err) == "" {
		return actor.Errorf(actor.Unconfirmed, "the template could not be built: %v", err)
	}
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusCreated, s.describeTemplate(r, t))
}

// checkOtherNames checks the names of the templates that are to have the same memory as name.
func (s *server) checkOtherNames(r *http.Request, name string, req actor.TemplateRequest) error {
	others := slices.Collect(maps.Keys(req.Also))
	if len(others) >= actor.MaxNamesAtOnce || slices.Contains(others, name) {
		return actor.Errorf(actor.BadRequest, "also may have %d names, and not the template's own", actor.MaxNamesAtOnce-1)
	}
	if req.AsIs {
		others = append(others, req.From)
	}
	for _, other := range others {
		if err := cmp.Or(actor.CheckName("template name", other), mayUse(r, actor.ID(other))); err != nil {
			return err
		}
		err := s.withRegistryTimeout(func(_ http.ResponseWriter, r *http.Request) error {
			return s.Registry.Tenants().CheckSameOwner(r.Context(), name, other)
		})(nil, r)
		if err != nil {
			return err
		}
	}
	return nil
}

// readTemplateRequest reads the first line of a template's body.
func readTemplateRequest(body *bufio.Reader, name string) (actor.TemplateRequest, error) {
	const shape = "one line of JSON and then a tar stream, as torpor template create does"
	line, err := body.ReadSlice('\n')
	if err != nil {
		return actor.TemplateRequest{}, actor.Errorf(actor.BadRequest, "the body has no first line (%v): send %s", err, shape)
	}
	var asked struct {
		Name string `json:"name"`
		actor.TemplateRequest
	}
	if err := decodeStrictly(line, &asked, shape); err != nil {
		return actor.TemplateRequest{}, err
	}
	if asked.Name != "" && asked.Name != name {
		return actor.TemplateRequest{}, actor.Errorf(actor.BadRequest, "the path names template %q, and the body %.80q", name, asked.Name)
	}
	err = asked.Provenance.Check()
	for _, tag := range asked.Also {
		err = cmp.Or(err, actor.Provenance{Tag: tag}.Check())
	}
	return asked.TemplateRequest, err
}

// listTemplates also names, as offered, the ready-made template if it can be made and does not exist yet.
func (s *server) listTemplates(w http.ResponseWriter, r *http.Request) error {
	all := []json.RawMessage{}
	hasBase := false
	err := s.eachVisibleTemplate(r, func(t actor.Template) error {
		hasBase = hasBase || t.Name == base.Name
		text, err := json.Marshal(t)
		if err != nil {
			return err
		}
		all = append(all, text)
		return charge(r.Context(), 3*int64(len(text))) // The answer's buffer takes up to twice its text.
	})
	if err != nil {
		return err
	}
	offered := []string{}
	if s.Base.Available() && !hasBase {
		offered = append(offered, base.Name)
	}
	return httpx.Reply(w, http.StatusOK, map[string]any{"templates": all, "offered": offered})
}

// namesOf returns variables without their values, which are often keys.
func namesOf(env []string) (names []string) {
	for _, variable := range env {
		name, _, _ := strings.Cut(variable, "=")
		names = append(names, name)
	}
	return names
}

// eachTemplate visits the templates whose names have a prefix, in order. It holds only a page of them at a time, since any
// token can make many large snapshots.
func (s *server) eachTemplate(ctx context.Context, prefix string, visit func(actor.Template) error) error {
	for after := ""; ; {
		some, more, err := s.Registry.Templates().ListAfter(ctx, prefix, after)
		if err != nil {
			return err
		}
		for _, t := range some {
			after = t.Name
			if actor.IsBuilders(t.Name) || t.Copy {
				continue // The build cache has its own list, and a copy goes by the name of its source.
			}
			if err := visit(t); err != nil {
				return err
			}
		}
		if !more {
			return nil
		}
	}
}

func (s *server) deleteTemplate(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	if err := actor.CheckName("template name", name); err != nil {
		return err
	}
	if err := s.mayDeleteTemplate(r, name); err != nil {
		return s.Registry.AwaitOutcome(r.Context(), err)
	}
	if err := s.checkRepeat(r, func(p registry.Repeat) error { return p.CheckTemplate(r.Context(), name) }); err != nil {
		return err
	}
	return httpx.NoContent(w, s.Registry.Templates().Delete(r.Context(), name))
}
