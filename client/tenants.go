package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/torpor-dev/torpor/internal/actor"
)

type (
	// Tenant owns the actors and templates whose names begin with its own and a hyphen.
	Tenant = actor.Tenant
	// Usage is what an actor has used.
	Usage = actor.UsageReport
	// TenantUsage is what a tenant has now, and what all its actors have ever used.
	TenantUsage = actor.TenantUsage
	// Sharing says what others than its owner may do with a template.
	Sharing = actor.Sharing
)

// TenantSettings are what a call sets of a tenant.
type TenantSettings struct {
	Quotas Quotas `json:"quotas,omitzero"`
	// Limits are the most that the tenant may give an actor or a template. They have no egress headers.
	Limits Limits `json:"limits,omitzero"`
}

// Quotas bound all that a tenant has at one time. One that is nil stays as it is, and 0 stands for no bound.
type Quotas struct {
	Actors  *int64 `json:"actors,omitzero"`
	Stored  *int64 `json:"stored_bytes,omitzero"`
	Workers *int64 `json:"workers,omitzero"`
}

func tenantPath(name string) string { return "/v1/tenants/" + url.PathEscape(name) }

// sendJSON is callAPI for a call whose body is a value.
func (c *Client) sendJSON(ctx context.Context, method, path string, value, out any) error {
	body, err := json.Marshal(value)
	if err == nil {
		_, err = c.callAPI(ctx, method, path, bytes.NewReader(body), out)
	}
	return err
}

// CreateTenant makes a tenant. It is Conflict if an actor or a template exists that would be the tenant's.
func (c *Client) CreateTenant(ctx context.Context, name string, s TenantSettings) (t Tenant, err error) {
	err = c.sendJSON(ctx, http.MethodPut, tenantPath(name), s, &t)
	return t, err
}

// AdoptPrefix is CreateTenant, but gives the tenant all that exists under its name.
func (c *Client) AdoptPrefix(ctx context.Context, name string, s TenantSettings) (t Tenant, err error) {
	err = c.sendJSON(ctx, http.MethodPut, tenantPath(name), struct {
		TenantSettings
		Adopt bool `json:"adopt"`
	}{s, true}, &t)
	return t, err
}

// SetTenant changes a tenant's quotas and limits.
func (c *Client) SetTenant(ctx context.Context, name string, s TenantSettings) (t Tenant, err error) {
	err = c.sendJSON(ctx, http.MethodPatch, tenantPath(name), s, &t)
	return t, err
}

// Tenant returns a tenant's quotas and limits.
func (c *Client) Tenant(ctx context.Context, name string) (t Tenant, err error) {
	_, err = c.callAPI(ctx, http.MethodGet, tenantPath(name), nil, &t)
	return t, err
}

// TenantUsage adds up a tenant's usage. Its cost grows with the tenant's actors.
func (c *Client) TenantUsage(ctx context.Context, name string) (u TenantUsage, err error) {
	_, err = c.callAPI(ctx, http.MethodGet, tenantPath(name)+"/usage", nil, &u)
	return u, err
}

// Tenants lists the tenants.
func (c *Client) Tenants(ctx context.Context) ([]Tenant, error) {
	return allPages[Tenant](ctx, c, "tenants", url.Values{"limit": {"1000"}})
}

// allPages returns all of a list, whose name is both its path and its field.
func allPages[T any](ctx context.Context, c *Client, name string, query url.Values) ([]T, error) {
	all := []T{}
	for {
		var page map[string]json.RawMessage
		if _, err := c.callAPI(ctx, http.MethodGet, "/v1/"+name+"?"+query.Encode(), nil, &page); err != nil {
			return nil, err
		}
		var items []T
		var next string
		if err := errors.Join(json.Unmarshal(page[name], &items), json.Unmarshal(page["next"], &next)); err != nil {
			return nil, fmt.Errorf("decode a page of %s: %w", name, err)
		}
		all = append(all, items...)
		if next == "" {
			return all, nil
		}
		query.Set("after", next)
	}
}

// DeleteTenant deletes a tenant that has no actors or templates. Its tokens, secrets, usage and webhook go with it.
func (c *Client) DeleteTenant(ctx context.Context, name string) error {
	_, err := c.callAPI(ctx, http.MethodDelete, tenantPath(name), nil, nil)
	return err
}

// ShareTemplate sets what others than its owner may do with a template. Only an admin may.
func (c *Client) ShareTemplate(ctx context.Context, name string, s Sharing) (t Template, err error) {
	err = c.sendJSON(ctx, http.MethodPatch, templatePath(name), map[string]bool{"shared": s.Shared, "share_pages": s.SharePages}, &t)
	return t, err
}
