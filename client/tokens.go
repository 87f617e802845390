package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

// Scope is what a token allows. Set exactly one field.
type Scope struct {
	Actor  string `json:"actor,omitempty"`  // Actor allows anything to the actor with this id.
	Prefix string `json:"prefix,omitempty"` // Prefix allows anything to the actors whose ids begin with it.
	Tenant string `json:"tenant,omitempty"` // Tenant allows anything to that tenant's actors and templates, and to make narrower tokens.
	Read   bool   `json:"read,omitempty"`   // Read allows the cluster's status and metrics, but nothing inside an actor.
	Admin  bool   `json:"admin,omitempty"`  // Admin allows everything.
}

// Token describes a token.
type Token struct {
	ID    string `json:"id"`
	Token string `json:"token,omitempty"` // Token is the secret, which only CreateToken returns.
	Scope
	Note    string    `json:"note,omitempty"`
	Parent  string    `json:"parent,omitempty"` // Parent is the id of the token that made this one. Revoking it revokes both.
	Created time.Time `json:"created"`
	Expires time.Time `json:"expires,omitzero"`
}

// CreateToken makes a token that lasts for ttl, or for good if that is 0. The note is for people.
func (c *Client) CreateToken(ctx context.Context, scope Scope, ttl time.Duration, note string) (t Token, err error) {
	request := struct {
		Scope
		TTL  string `json:"ttl,omitempty"`
		Note string `json:"note,omitempty"`
	}{Scope: scope, Note: note}
	if ttl != 0 {
		request.TTL = ttl.String()
	}
	body, _ := json.Marshal(request)
	_, err = c.callAPI(ctx, http.MethodPost, "/v1/tokens", bytes.NewReader(body), &t)
	return t, err
}

// Tokens lists the tokens that have neither expired nor been revoked.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	return allPages[Token](ctx, c, "tokens", url.Values{"limit": {"1000"}})
}

// RevokeToken ends a token, and all that were made from it. Within 5 s no router takes them.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	_, err := c.callAPI(ctx, http.MethodDelete, "/v1/tokens/"+url.PathEscape(id), nil, nil)
	return err
}
