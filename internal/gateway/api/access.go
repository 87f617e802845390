package api

import (
	"context"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// A rule says which grants may make a call.
type rule func(token.Grant, *http.Request) bool

// admins may do anything, and observers may see the status of the whole cluster.
func admins(g token.Grant, _ *http.Request) bool    { return g.Admin() }
func observers(g token.Grant, _ *http.Request) bool { return g.Observer() }

// managers may make templates and tokens: admins, and the tokens of whole tenants.
func managers(g token.Grant, _ *http.Request) bool            { return g.Manages() }
func observersAndTenants(g token.Grant, _ *http.Request) bool { return g.Observer() || g.Manages() }

// templateOwners may make the template that the path's {name} names.
func templateOwners(g token.Grant, r *http.Request) bool {
	return g.Manages() && g.Allows(actor.ID(r.PathValue("name")))
}

// tenantViewers may see the quotas and the usage of the path's {tenant}.
func tenantViewers(g token.Grant, r *http.Request) bool {
	return g.Observer() || g.IsTenants() && g.Tenant == r.PathValue("tenant")
}

// owners may do anything to the actor that the path's {id} names, and viewers may see its status.
func owners(g token.Grant, r *http.Request) bool  { return g.Allows(actor.ID(r.PathValue("id"))) }
func viewers(g token.Grant, r *http.Request) bool { return g.Sees(actor.ID(r.PathValue("id"))) }

// anyToken leaves the decision to the handler, which must consult grantOf.
func anyToken(token.Grant, *http.Request) bool { return true }

type grantKey struct{}

// grantOf returns what the caller's token allows.
func grantOf(r *http.Request) token.Grant {
	g, _ := r.Context().Value(grantKey{}).(token.Grant)
	return g
}

// mayUse checks the token for an actor that a call names elsewhere than in the path's {id}.
func mayUse(r *http.Request, id actor.ID) error {
	if g := grantOf(r); !g.Allows(id) {
		return actor.Errorf(actor.Forbidden, "this token is %v: use one that allows actor %.80q", g, id)
	}
	return nil
}

// authenticate checks a request's token, and returns the request as admit does.
func (s *server) authenticate(r *http.Request) (_ *http.Request, stop func(), err error) {
	text := httpx.BearerOf(r)
	g, err := s.Tokens.Check(cancelledContext, text)
	if actor.CodeOf(err) == actor.NotDelivered {
		// This router's list of revoked tokens is stale. The request is held for a fresh one, up to its Torpor-Wait.
		wait, _ := waitOf(r)
		holding, cancel := context.WithDeadline(r.Context(), listener.ConnOf(r).Arrived().Add(max(wait, minRegistryWait)))
		defer cancel()
		g, err = s.Tokens.Check(holding, text)
	}
	if err != nil {
		return nil, nil, err
	}
	return s.admit(r, g)
}

// admit gives a request its share of the router's memory. It returns a copy of the request that carries the grant, and
// whose context ends if the grant does. The caller must call stop when the request ends.
func (s *server) admit(r *http.Request, g token.Grant) (_ *http.Request, stop func(), err error) {
	if listener.ConnOf(r).Surplus() {
		return nil, nil, actor.Errorf(actor.Overloaded, "this router has too many connections: try again, or use another router")
	}
	share := s.budget.open(g)
	if err := share.checkStrain(); err != nil {
		return nil, nil, err
	}
	if err := share.take(share.cost(r)); err != nil {
		return nil, nil, err
	}
	listener.ConnOf(r).MarkAuthenticated()
	listener.ConnOf(r).SetWriteCharge(s.budget.backlogCharge(g))
	ctx, end := s.Tokens.While(tracing.WithParent(r.Context(), r.Header), g)
	ctx = registry.ForToken(ctx, g)
	r = r.WithContext(context.WithValue(context.WithValue(ctx, grantKey{}, g), shareKey{}, share))
	if r.ContentLength != 0 {
		r.Body = &chargedBody{ReadCloser: r.Body, share: share, chargeable: maxBody}
	}
	stop = func() {
		end()
		share.end()
	}
	return r, stop, nil
}

// cancelledContext is for the first check of a token. That check nearly always succeeds without waiting, so this spares
// it a timer and a system call.
var cancelledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()
