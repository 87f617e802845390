package front

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/e2b"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
)

// Fronts share nothing, so two may create one tenant in two cells at once. Each therefore asks the other cells twice: before it
// creates the tenant, and before it says so. Of two that have both created it, at least one then sees the other's, and is not confirmed.
// A front deletes neither, since a repeat at another front may have confirmed the one that it would delete.

// tenantCreatedBy returns the name of the tenant that a request creates.
func tenantCreatedBy(r *http.Request) (name string, ok bool) {
	name, ok = strings.CutPrefix(r.URL.Path, "/v1/tenants/")
	return name, ok && r.Method == http.MethodPut && !e2b.Handles(r) && actor.CheckTenantName(name) == nil
}

// createTenant passes such a request on, unless another cell has a tenant that owns any of the same names.
func (f *front) createTenant(ctx context.Context, c *call, name string) error {
	r, err := c.cell.pick(ctx)
	if err != nil {
		return err
	}
	caller := &client.Client{URL: r.client.URL, Token: httpx.BearerOf(c.r), HTTP: r.client.HTTP}
	// Only one who may list this cell's tenants is told of the others', or may hold up other creations.
	answer, err := caller.Do(ctx, http.MethodGet, "/v1/tenants?limit=1", nil, nil)
	if err == nil {
		err = answer.Err()
	}
	if code := actor.Code(client.Code(err)); code == actor.Unauthenticated || code == actor.Forbidden {
		return actor.Errorf(code, "only an admin of cell %s may create a tenant there", c.cell.name)
	}
	if err != nil {
		return actor.Errorf(actor.NotDelivered, "cell %s did not answer (%.300v): try again", c.cell.name, err)
	}

	select {
	case f.creating <- struct{}{}:
		defer func() { <-f.creating }()
	case <-ctx.Done():
		return actor.Errorf(actor.NotDelivered, "other tenants are being created, which takes the word of every cell: try again")
	}
	rivals, err := f.rivals(ctx, c.cell, name)
	if err != nil {
		return actor.Errorf(actor.NotDelivered, "a new tenant takes the word of every cell, and %v: try again", err)
	}
	if rivals != "" {
		return actor.Errorf(actor.Conflict, "a tenant in %s owns some or all of the names that %q would: use another name", rivals, name)
	}
	c.check = func(answer *http.Response) error { return f.confirmTenant(c, name, answer.StatusCode) }
	return c.pass(ctx)
}

// confirmTenant returns nil if the cell's answer to a creation may go to the caller.
func (f *front) confirmTenant(c *call, name string, status int) error {
	if status != http.StatusCreated && status != http.StatusOK {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.r.Context()), max(waitOf(c.r), leastWait))
	defer cancel()
	rivals, err := f.rivals(ctx, c.cell, name)
	switch {
	case err != nil:
		return actor.Errorf(actor.Unconfirmed, "%s has the tenant, but since then %v: make the same call again", c.cell.name, err)
	case rivals == "":
		return nil
	}
	return actor.Errorf(actor.Unconfirmed, "%s has the tenant, and %s has one with some of the same names: delete the empty one",
		c.cell.name, rivals)
}

// rivals asks every cell but home, and names those in which a tenant owns any of the names that a new one would.
func (f *front) rivals(ctx context.Context, home *cell, name string) (string, error) {
	others := slices.DeleteFunc(slices.Clone(f.cells), func(c *cell) bool { return c == home })
	found, err := f.ask(ctx, others, func(l *list) bool { return l.overlaps(name) }, func([]*cell) bool { return false })
	return namesOf(found), err
}
