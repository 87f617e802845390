package front

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/e2b"
)

// cellMark comes between a token and the name of its cell, and between a cell's name and the sealed link of an upload.
// Neither a token nor a link has one. The name is not in the URL of other calls, where a guest's redirect could lead to it unfiltered.
const cellMark = "@"

// route returns the cell that a request is for. It takes out of the request whatever that cell must not see.
func (f *front) route(ctx context.Context, r *http.Request) (*cell, error) {
	bare, name, _ := strings.Cut(r.Header.Get(e2b.TokenHeader(r)), cellMark)
	c, err := f.cellOf(ctx, r)
	if err == nil && e2b.Addressee(r) != "" {
		// A cell gives a preview's guest each credential that it does not know, and it does not know another cell's tokens.
		e2b.DropTokens(r.Header, func(value string) bool {
			hasNamedCell := name == c.name && value == bare
			return !hasNamedCell && f.isForAnother(c, value)
		})
	}
	return c, err
}

func (f *front) cellOf(ctx context.Context, r *http.Request) (*cell, error) {
	sandbox := e2b.SandboxOf(r)
	if link, ok := strings.CutPrefix(r.URL.Path, e2b.UploadsPath); ok && sandbox == "" {
		name, sealed, _ := strings.Cut(link, cellMark)
		if c := f.cellNamed(name); c != nil {
			r.URL.Path = e2b.UploadsPath + sealed
			r.RequestURI = r.URL.RequestURI()
			return c, nil
		}
	}
	header := e2b.TokenHeader(r)
	credential := r.Header.Get(header)
	bare, name, namesCell := strings.Cut(credential, cellMark)
	if c := f.cellNamed(name); c != nil {
		r.Header.Set(header, bare)
		return c, nil
	}
	var claim token.Grant
	if claims := e2b.ClaimsIn(credential); len(claims) > 0 {
		claim = claims[0]
	}
	// A tenant's id is never used again, so unlike its name, it cannot have gone to another cell since the lists were read.
	claimsSandbox := strings.HasPrefix(string(sandbox), actor.Tenant{Name: claim.Tenant}.Prefix())
	switch {
	case sandbox != "" && (claim.TenantID == "" || !claimsSandbox):
		return f.cellOfActor(ctx, sandbox)
	case namesCell:
		return nil, actor.Errorf(actor.BadRequest, "the token ends in the name of no cell: this front has %s", namesOf(f.cells))
	case claim.TenantID != "":
		return f.cellOfTenant(ctx, claim)
	case claim.Name != "": // The token may be from before a tenant adopted its prefix.
		return f.cellOfActor(ctx, actor.ID(claim.Name))
	case e2b.IsBareSignedURL(r):
		return nil, actor.Errorf(actor.BadRequest, "this URL names no sandbox, so the front cannot tell its cell: add &sandbox=ID")
	case credential == "":
		return nil, actor.Errorf(actor.Unauthenticated, `send the header "Authorization: Bearer TOKEN"`)
	}
	return nil, actor.Errorf(actor.BadRequest, "this is a front for several cells, and the token is no tenant's: %s", f.howToAddress())
}

func (f *front) howToAddress() string {
	return fmt.Sprintf("to call one cell, add its name to a token that it has made, as in TOKEN%s%s", cellMark, f.cells[0].name)
}

// cellNamed returns nil if there is none.
func (f *front) cellNamed(name string) *cell {
	if i := slices.IndexFunc(f.cells, func(c *cell) bool { return c.name == name }); i >= 0 {
		return f.cells[i]
	}
	return nil
}

func (f *front) cellOfTenant(ctx context.Context, claim token.Grant) (*cell, error) {
	c, err := f.find(ctx, fmt.Sprintf("tenant %.40q", claim.Tenant), func(l *list) bool { return l.ids[claim.TenantID] })
	if c == nil && err == nil {
		err = actor.Errorf(actor.Unauthenticated, "no cell has this token's tenant: the token is wrong, or the tenant has been deleted")
	}
	return c, err
}

func (f *front) cellOfActor(ctx context.Context, id actor.ID) (*cell, error) {
	c, err := f.find(ctx, fmt.Sprintf("the tenant of %.80q", id), func(l *list) bool { return l.owns(id) })
	if c == nil && err == nil {
		// This is not actor.NotFound, since an admin may have such an actor in any cell.
		err = actor.Errorf(actor.BadRequest, "no tenant owns %.80q, so the front cannot tell its cell: %s", id, f.howToAddress())
	}
	return c, err
}

// isForAnother reports whether a header's value names a cell, or has a token that is not known to be c's.
// A token of no tenant is taken for c's if a tenant of c has adopted its names.
func (f *front) isForAnother(c *cell, value string) bool {
	_, name, _ := strings.Cut(value, cellMark)
	isForeign := func(g token.Grant) bool {
		if g.TenantID != "" {
			return !c.tenants.Load().ids[g.TenantID]
		}
		return !c.tenants.Load().owns(actor.ID(g.Name))
	}
	return f.cellNamed(name) != nil || slices.ContainsFunc(e2b.ClaimsIn(value), isForeign)
}
