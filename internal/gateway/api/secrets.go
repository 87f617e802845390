package api

import (
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/registry"
)

// secretsOwner returns whose secrets a call is about: its token's, or for an admin those that the parameter owner names.
func (s *server) secretsOwner(r *http.Request) (string, error) {
	asked, err := vault.Resolve(grantOf(r), r.URL.Query().Get("owner"), s.lives(r))
	if err != nil {
		return "", err
	}
	return vault.ChooseOwner(grantOf(r), asked)
}

// deletedOwners is the value of the parameter owner that lists the secrets of all the actors that have been deleted.
const deletedOwners = "deleted"

// lives finds the lives of the actors that a call names as owners. Only an admin can give something to an actor that is not
// its own, so only an admin's write begins a life.
func (s *server) lives(r *http.Request) vault.Lives {
	lifeOf := s.Registry.Tokens().LifeIfBegun
	if grantOf(r).Admin() && r.Method != http.MethodGet && r.Method != http.MethodDelete {
		lifeOf = s.Registry.Tokens().LifeOf
	}
	return func(id actor.ID) (life string, err error) {
		err = s.withRegistryTimeout(func(_ http.ResponseWriter, r *http.Request) (err error) {
			life, err = lifeOf(r.Context(), id)
			return err
		})(nil, r)
		return life, err
	}
}

func (s *server) listSecretsOfDeleted(w http.ResponseWriter, r *http.Request, limit int) error {
	secrets, next, err := s.Registry.Secrets().OfDeletedActors(r.Context(), r.URL.Query().Get("after"), limit)
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, map[string]any{"secrets": secrets, "next": next})
}

// setSecret makes a secret, or replaces its value.
func (s *server) setSecret(w http.ResponseWriter, r *http.Request) error {
	owner, err := s.secretsOwner(r)
	if err != nil {
		return err
	}
	var body struct {
		Value string `json:"value"`
	}
	if err := decodeJSON(r, &body, `{"value": "TEXT"}`); err != nil {
		return err
	}
	secret, err := s.Vault.Set(r.Context(), vault.Write{Owner: owner, Name: r.PathValue("name"), Value: body.Value})
	if err != nil {
		return err
	}
	s.Log.Info("set a secret", "owner", owner, "name", secret.Name, "version", secret.Version)
	if secret.Version == 1 {
		return httpx.Reply(w, http.StatusCreated, secret)
	}
	return httpx.Reply(w, http.StatusOK, secret)
}

func (s *server) listSecrets(w http.ResponseWriter, r *http.Request) error {
	limit, err := pageSizeOf(r)
	if err != nil {
		return err
	}
	if r.URL.Query().Get("owner") == deletedOwners && grantOf(r).Admin() {
		return s.listSecretsOfDeleted(w, r, limit)
	}
	owner, err := s.secretsOwner(r)
	if err != nil {
		return err
	}
	secrets, next, err := s.Vault.List(r.Context(), owner, r.URL.Query().Get("after"), limit)
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, map[string]any{"secrets": secrets, "next": next})
}

func (s *server) deleteSecret(w http.ResponseWriter, r *http.Request) error {
	owner, err := s.secretsOwner(r)
	if err != nil {
		return err
	}
	name := r.PathValue("name")
	if err := s.checkRepeat(r, func(p registry.Repeat) error { return p.CheckSecret(r.Context(), owner, name) }); err != nil {
		return err
	}
	if err := s.Vault.Delete(r.Context(), owner, name); err != nil {
		return err
	}
	s.Log.Info("deleted a secret", "owner", owner, "name", name)
	w.WriteHeader(http.StatusNoContent)
	return nil
}
