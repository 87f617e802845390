package api

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/registry"
)

// maxNote is the size of the longest note on a token, in bytes.
const maxNote = 200

// scopeJSON says what a token is for. Exactly one field is set.
type scopeJSON struct {
	Actor  string `json:"actor,omitempty"`
	Prefix string `json:"prefix,omitempty"`
	Tenant string `json:"tenant,omitempty"`
	Read   bool   `json:"read,omitempty"`
	Admin  bool   `json:"admin,omitempty"`
}

// tokenJSON describes an issued token. Token is set only in the answer that creates it.
type tokenJSON struct {
	ID    string `json:"id"`
	Token string `json:"token,omitempty"`
	scopeJSON
	Note    string    `json:"note,omitempty"`
	Parent  string    `json:"parent,omitempty"`
	Created time.Time `json:"created"`
	Expires time.Time `json:"expires,omitzero"`
}

func describeScope(scope token.Scope, name string) scopeJSON {
	switch scope {
	case token.ScopeActor:
		return scopeJSON{Actor: name}
	case token.ScopePrefix:
		return scopeJSON{Prefix: name}
	case token.ScopeRead:
		return scopeJSON{Read: true}
	case token.ScopeAdmin:
		return scopeJSON{Admin: true}
	}
	return scopeJSON{}
}

// parse returns the scope that j asks for. That is empty unless j asks for exactly one.
func (j scopeJSON) parse() (_ token.Scope, name string) {
	if j.Tenant != "" && j == (scopeJSON{Tenant: j.Tenant}) {
		return token.ScopePrefix, actor.Tenant{Name: j.Tenant}.Prefix()
	}
	name = j.Actor + j.Prefix
	for _, scope := range []token.Scope{token.ScopeActor, token.ScopePrefix, token.ScopeRead, token.ScopeAdmin} {
		if j != (scopeJSON{}) && j == describeScope(scope, name) {
			return scope, name
		}
	}
	return "", ""
}

func describeToken(t registry.Token) tokenJSON {
	g := t.Grant
	j := tokenJSON{
		ID:        g.ID(),
		scopeJSON: describeScope(g.Scope, g.Name),
		Note:      t.Note,
		Created:   t.Created,
		Expires:   g.Expires,
	}
	if g.IsTenants() {
		j.scopeJSON = scopeJSON{Tenant: g.Tenant}
	}
	if len(g.Lineage) > 1 {
		j.Parent = g.Lineage[len(g.Lineage)-2]
	}
	return j
}

func (s *server) createToken(w http.ResponseWriter, r *http.Request) error {
	const shape = `{"actor": "ID"}, {"prefix": "TEXT"}, {"tenant": "NAME"}, {"read": true} or {"admin": true}, ` +
		`and perhaps "ttl": "24h" and a "note"`
	var body struct {
		scopeJSON
		TTL  *string `json:"ttl"`
		Note string  `json:"note"`
	}
	err := decodeJSON(r, &body, shape)
	if err != nil {
		return err
	}
	body.Actor = s.e2b.ShortID(body.Actor)
	scope, name := body.parse()
	if scope == "" {
		return actor.Errorf(actor.BadRequest, "say what the token is for, with one of %s", shape)
	}
	if len(body.Note) > maxNote {
		return actor.Errorf(actor.BadRequest, "the note has %d bytes: use at most %d", len(body.Note), maxNote)
	}
	t := registry.Token{Note: body.Note, Created: time.Now().UTC().Truncate(time.Millisecond)}
	var expires time.Time
	if body.TTL != nil {
		ttl, err := time.ParseDuration(*body.TTL)
		if err != nil || ttl <= 0 {
			return actor.Errorf(actor.BadRequest, "ttl must be a duration, such as 90s or 720h, not %.40q", *body.TTL)
		}
		expires = t.Created.Add(ttl)
	}
	if t.Grant, err = grantOf(r).Child(scope, name, expires); err != nil {
		return err
	}
	t.Grant.Whole = body.Tenant != ""
	if err := s.joinTenant(r, &t.Grant); err != nil {
		return err
	}
	if scope == token.ScopeActor {
		if t.Grant.Life, err = s.Registry.Tokens().LifeOf(r.Context(), actor.ID(name)); err != nil {
			return err
		}
	}
	if err := s.Registry.Tokens().Put(r.Context(), t); err != nil {
		return err
	}
	s.Log.Info("issued a token", "token_id", t.Grant.ID(), "scope", scope, "name", name)
	shown := describeToken(t)
	shown.Token = s.Tokens.Mint(t.Grant)
	w.Header().Set("Cache-Control", "no-store")
	return httpx.Reply(w, http.StatusCreated, shown)
}

// joinTenant checks that the caller may make a grant, and gives it the tenant that owns its names, if there is one.
func (s *server) joinTenant(r *http.Request, child *token.Grant) error {
	g := grantOf(r)
	if err := g.CheckNarrower(*child); err != nil || child.Name == "" {
		return err
	}
	accounts, err := s.Registry.Tenants().Owning(r.Context(), actor.ID(child.Name))
	if err != nil {
		return err
	}
	owner := accounts.Of(actor.ID(child.Name))
	if child.Whole && owner.Prefix() != child.Name || !g.Admin() && owner.ID != g.TenantID {
		return actor.Errorf(actor.NotFound, "there is no tenant %q: make it with torpor tenant create", strings.TrimSuffix(child.Name, "-"))
	}
	child.Tenant, child.TenantID = owner.Name, owner.ID
	return nil
}

// tokensOf reads a page of the tokens that the caller may see: all for an admin, and otherwise its own and those made from it.
func (s *server) tokensOf(r *http.Request, limit int) (page []registry.Token, next string, err error) {
	g, after := grantOf(r), r.URL.Query().Get("after")
	if !g.Admin() {
		page, next, err = s.Registry.Tokens().ListOfTenant(r.Context(), g.TenantID, after, limit)
		return slices.DeleteFunc(page, func(t registry.Token) bool { return !t.Grant.DescendsFrom(g) }), next, err
	}
	page, more, err := s.Registry.Tokens().List(r.Context(), after, limit)
	if more {
		next = page[len(page)-1].Grant.ID()
	}
	return page, next, err
}

// listTokens leaves out the tokens that have ended.
func (s *server) listTokens(w http.ResponseWriter, r *http.Request) error {
	limit, err := pageSizeOf(r)
	if err != nil {
		return err
	}
	page, next, err := s.tokensOf(r, limit)
	if err != nil {
		return err
	}
	live := []tokenJSON{}
	for _, t := range page {
		g, err := s.Tokens.Check(r.Context(), s.Tokens.Mint(t.Grant))
		if g.ForOneLife {
			_, _, err = s.Registry.Tokens().ActorOf(r.Context(), g)
		}
		if err == nil {
			live = append(live, describeToken(t))
		} else if actor.CodeOf(err) != actor.Unauthenticated {
			return err
		}
	}
	return httpx.Reply(w, http.StatusOK, map[string]any{"tokens": live, "next": next})
}

func (s *server) revokeToken(w http.ResponseWriter, r *http.Request) error {
	id := r.PathValue("token")
	if len(id) > 64 {
		return actor.Errorf(actor.BadRequest, "that is too long for a token's id: see torpor token list")
	}
	if g := grantOf(r); !g.Admin() {
		if err := s.Registry.Tokens().CheckMadeFrom(r.Context(), g, id); err != nil {
			return err
		}
	}
	if err := s.Registry.Tokens().Revoke(r.Context(), id); err != nil {
		return err
	}
	s.Tokens.Revoke(id)
	s.Log.Info("revoked a token", "token_id", id)
	w.WriteHeader(http.StatusNoContent)
	return nil
}
