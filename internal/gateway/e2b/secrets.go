package e2b

import (
	"context"
	"net/http"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
)

// secretIDPrefix and a secret's name make its id. The SDK's calls take either.
const secretIDPrefix = "sec_"

// secretCall is a call about the secrets of its token's owner. They are the same secrets as those of Torpor's own API.
type secretCall func(w http.ResponseWriter, r *http.Request, owner string) error

// handleSecrets adds a call about secrets, which needs only the registry.
func (s *Server) handleSecrets(pattern string, call secretCall) {
	s.handle(pattern, func(w http.ResponseWriter, r *http.Request, g token.Grant) error {
		owner, err := vault.ChooseOwner(g, "")
		if err != nil {
			return err
		}
		return callRegistry(r.Context(), actor.Unconfirmed, func(ctx context.Context) error { return call(w, r.WithContext(ctx), owner) })
	})
}

// secretName returns the name of the secret that a call's path means.
func secretName(r *http.Request) string {
	return strings.TrimPrefix(strings.ToLower(r.PathValue("secret")), secretIDPrefix)
}

func describeSecret(secret actor.Secret) any {
	if secret.Metadata == nil {
		secret.Metadata = map[string]string{}
	}
	return map[string]any{
		"secretID":       secretIDPrefix + secret.Name,
		"name":           secret.Name,
		"currentVersion": secret.Version,
		"metadata":       secret.Metadata,
		"placeholder":    "${e2b.secrets." + secret.Name + "}",
		"createdAt":      secret.Created,
		"updatedAt":      secret.Updated,

		"randomizedPlaceholder": false,
	}
}

func (s *Server) createSecret(w http.ResponseWriter, r *http.Request, owner string) error {
	var body struct {
		Name, Value string
		Metadata    map[string]string

		RandomizedPlaceholder bool
	}
	if err := decode(r, &body); err != nil {
		return err
	}
	if body.RandomizedPlaceholder {
		return actor.Errorf(unsupported, "Torpor does not support randomizedPlaceholder: see docs/e2b.md")
	}
	name := strings.ToLower(body.Name)
	if strings.HasPrefix(name, secretIDPrefix) {
		return actor.Errorf(actor.BadRequest, "a secret's name cannot begin with %s, which is for ids", secretIDPrefix)
	}
	write := vault.Write{Owner: owner, Name: name, Value: body.Value, Metadata: body.Metadata, When: vault.OnlyIfNew}
	return s.writeSecret(w, r, write, http.StatusCreated)
}

func (s *Server) updateSecret(w http.ResponseWriter, r *http.Request, owner string) error {
	var body struct {
		Value    string
		Metadata map[string]string
	}
	if err := decode(r, &body); err != nil {
		return err
	}
	write := vault.Write{Owner: owner, Name: secretName(r), Value: body.Value, Metadata: body.Metadata, When: vault.OnlyIfExists}
	return s.writeSecret(w, r, write, http.StatusOK)
}

func (s *Server) writeSecret(w http.ResponseWriter, r *http.Request, write vault.Write, status int) error {
	secret, err := s.Vault.Set(r.Context(), write)
	if err != nil {
		return err
	}
	s.Log.Info("set a secret", "owner", secret.Owner, "name", secret.Name, "version", secret.Version)
	return httpx.Reply(w, status, describeSecret(secret))
}

func (s *Server) getSecret(w http.ResponseWriter, r *http.Request, owner string) error {
	secret, err := s.Vault.Describe(r.Context(), owner, secretName(r))
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, describeSecret(secret))
}

func (s *Server) listSecrets(w http.ResponseWriter, r *http.Request, owner string) error {
	limit, err := pageSizeOf(r.URL.Query())
	if err != nil {
		return err
	}
	secrets, next, err := s.Vault.List(r.Context(), owner, r.URL.Query().Get("nextToken"), limit)
	if err != nil {
		return err
	}
	page := []any{}
	for _, secret := range secrets {
		page = append(page, describeSecret(secret))
	}
	return replyPage(w, page, next)
}

func (s *Server) deleteSecret(w http.ResponseWriter, r *http.Request, owner string) error {
	if err := s.Vault.Delete(r.Context(), owner, secretName(r)); err != nil {
		return err
	}
	s.Log.Info("deleted a secret", "owner", owner, "name", secretName(r))
	w.WriteHeader(http.StatusNoContent)
	return nil
}
