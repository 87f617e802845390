package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/torpor-dev/torpor/internal/actor"
)

type (
	// Secret describes a value that nodes add to guests' requests. No call returns the value.
	Secret = actor.Secret
	// EgressHeader is a header that the node sets on each of a guest's HTTPS requests to one host.
	EgressHeader = actor.EgressHeader
)

// Secrets has the calls for the secrets of one owner.
type Secrets struct {
	client *Client
	owner  string
}

// Secrets returns the calls for the secrets of the client's own token.
func (c *Client) Secrets() Secrets { return Secrets{client: c} }

// SecretsOf returns the calls for the secrets of an owner, such as "prefix:team-a-". Only an admin may name another than its own.
func (c *Client) SecretsOf(owner string) Secrets { return Secrets{client: c, owner: owner} }

func (s Secrets) path(name string) string {
	return "/v1/secrets/" + url.PathEscape(name) + optionalQuery("owner", s.owner)
}

// Set makes a secret, or replaces its value. Each request that a guest begins afterwards has the new value.
func (s Secrets) Set(ctx context.Context, name, value string) (secret Secret, err error) {
	body, _ := json.Marshal(map[string]string{"value": value})
	_, err = s.client.callAPI(ctx, http.MethodPut, s.path(name), bytes.NewReader(body), &secret)
	return secret, err
}

// Delete removes a secret. Each request that needs it afterwards is refused.
func (s Secrets) Delete(ctx context.Context, name string) error {
	_, err := s.client.callAPI(ctx, http.MethodDelete, s.path(name), nil, nil)
	return err
}

// List describes all the secrets.
func (s Secrets) List(ctx context.Context) ([]Secret, error) {
	return allPages[Secret](ctx, s.client, "secrets", url.Values{"owner": {s.owner}})
}
