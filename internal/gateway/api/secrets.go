package api

import (
	"net/http"

	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
)

// secretsOwner returns whose secrets a call is about: its token's, or for an admin those that the parameter owner names.
func secretsOwner(r *http.Request) (string, error) {
	return vault.ChooseOwner(grantOf(r), r.URL.Query().Get("owner"))
}

// setSecret makes a secret, or replaces its value.
func (s *server) setSecret(w http.ResponseWriter, r *http.Request) error {
	owner, err := secretsOwner(r)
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
	owner, err := secretsOwner(r)
	if err != nil {
		return err
	}
	limit, err := pageSizeOf(r)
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
	owner, err := secretsOwner(r)
	if err != nil {
		return err
	}
	name := r.PathValue("name")
	if err := s.Vault.Delete(r.Context(), owner, name); err != nil {
		return err
	}
	s.Log.Info("deleted a secret", "owner", owner, "name", name)
	w.WriteHeader(http.StatusNoContent)
	return nil
}
