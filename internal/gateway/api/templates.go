package api

import (
	"bufio"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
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
	var spec actor.Spec
	line, err := body.ReadSlice('\n')
	if err == nil {
		err = json.Unmarshal(line, &spec)
	}
	if err != nil {
		return actor.Errorf(actor.BadRequest, "the body must be one line of JSON and then a tar stream (%v): use torpor template create", err)
	}
	if spec.EgressHeaders, err = vault.Accept(grantOf(r), spec.EgressHeaders); err != nil {
		return err
	}
	t, err := s.Build(r.Context(), name, spec, body)
	if err != nil && actor.CodeOf(err) == "" {
		return actor.Errorf(actor.Unconfirmed, "the template could not be built: %v", err)
	}
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusCreated, t)
}

// listTemplates also names, as offered, the ready-made template if it can be made and does not exist yet.
func (s *server) listTemplates(w http.ResponseWriter, r *http.Request) error {
	all, err := s.Registry.Templates(r.Context())
	if err != nil {
		return err
	}
	for i := range all {
		all[i].EgressHeaders = actor.Redacted(all[i].EgressHeaders)
	}
	offered := []string{}
	if s.Base.Available() && !slices.ContainsFunc(all, func(t actor.Template) bool { return t.Name == base.Name }) {
		offered = append(offered, base.Name)
	}
	return httpx.Reply(w, http.StatusOK, map[string]any{"templates": append([]actor.Template{}, all...), "offered": offered})
}

func (s *server) deleteTemplate(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	if err := actor.CheckName("template name", name); err != nil {
		return err
	}
	if err := s.mayDeleteTemplate(r, name); err != nil {
		return s.Registry.AwaitOutcome(r.Context(), err)
	}
	return httpx.NoContent(w, s.Registry.DeleteTemplate(r.Context(), name))
}
