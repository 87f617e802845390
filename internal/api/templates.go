package api

import (
	"bufio"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/base"
	"github.com/torpor-dev/torpor/internal/door"
)

// createTemplate takes one line of JSON, and then a tar stream.
func (s *server) createTemplate(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	if err := actor.CheckName("template name", name); err != nil {
		return err
	}
	streamed(r)
	door.ConnOf(r).AllowSlowBody() // the client may be fetching an image as it goes
	body := bufio.NewReaderSize(r.Body, maxJSON)
	var spec actor.Spec
	line, err := body.ReadSlice('\n')
	if err == nil {
		err = json.Unmarshal(line, &spec)
	}
	if err != nil {
		return actor.Errorf(actor.BadRequest, "the body must be one line of JSON and then a tar stream (%v): use torpor template create", err)
	}
	t, err := s.Build(r.Context(), name, spec, body)
	if err != nil && actor.CodeOf(err) == "" {
		return actor.Errorf(actor.Unconfirmed, "the template could not be built: %v", err)
	} else if err != nil {
		return err
	}
	return reply(w, http.StatusCreated, t)
}

func (s *server) listTemplates(w http.ResponseWriter, r *http.Request) error {
	all, err := s.Registry.Templates(r.Context())
	if err != nil {
		return err
	}
	offered := []string{}
	if s.Base.Available() && !slices.ContainsFunc(all, func(t actor.Template) bool { return t.Name == base.Name }) {
		offered = append(offered, base.Name)
	}
	return reply(w, http.StatusOK, map[string]any{"templates": append([]actor.Template{}, all...), "offered": offered})
}

func (s *server) deleteTemplate(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	if err := actor.CheckName("template name", name); err != nil {
		return err
	}
	if err := s.mayDeleteTemplate(r, name); err != nil {
		return err
	}
	if err := s.Registry.DeleteTemplate(r.Context(), name); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
