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
	Actor  string `json:"actor,omitempty"`  // anything to the actor of this id
	Prefix string `json:"prefix,omitempty"` // anything to the actors whose ids begin so
	Read   bool   `json:"read,omitempty"`   // the cluster's status and metrics, but nothing inside an actor
	Admin  bool   `json:"admin,omitempty"`  // everything
}

// Token describes a token.
type Token struct {
	ID    string `json:"id"`
	Token string `json:"token,omitempty"` // the secret, which only CreateToken returns
	Scope
	Note    string    `json:"note,omitempty"`
	Parent  string    `json:"parent,omitempty"` // the id of the token that made it, and that it is revoked with
	Created time.Time `json:"created"`
	Expires time.Time `json:"expires,omitzero"`
}

// CreateToken makes a token that lasts for ttl, or for good if that is 0. The note is for people.
func (c *Client) CreateToken(ctx context.Context, scope Scope, ttl time.Duration, note string) (t Token, err error) {
	ask := struct {
		Scope
		TTL  string `json:"ttl,omitempty"`
		Note string `json:"note,omitempty"`
	}{Scope: scope, Note: note}
	if ttl != 0 {
		ask.TTL = ttl.String()
	}
	body, _ := json.Marshal(ask)
	_, err = c.manage(ctx, http.MethodPost, "/v1/tokens", bytes.NewReader(body), &t)
	return t, err
}

// Tokens lists those that have neither expired nor been revoked.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	all := []Token{}
	for after := ""; ; {
		var page struct {
			Tokens []Token
			Next   string
		}
		if _, err := c.manage(ctx, http.MethodGet, "/v1/tokens"+optional("after", after), nil, &page); err != nil {
			return nil, err
		}
		if all, after = append(all, page.Tokens...), page.Next; after == "" {
			return all, nil
		}
	}
}

// RevokeToken ends a token, and all that were made from it. Within 5 s no router takes them.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	_, err := c.manage(ctx, http.MethodDelete, "/v1/tokens/"+url.PathEscape(id), nil, nil)
	return err
}
