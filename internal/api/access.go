package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/door"
	"github.com/torpor-dev/torpor/internal/token"
	"github.com/torpor-dev/torpor/internal/tracing"
)

// A rule says which grants may make a call.
type rule func(token.Grant, *http.Request) bool

func admins(g token.Grant, _ *http.Request) bool    { return g.Admin() }
func observers(g token.Grant, _ *http.Request) bool { return g.Observer() }

// owners may do anything to the actor that the path's {id} names, and viewers may see its status.
func owners(g token.Grant, r *http.Request) bool  { return g.Allows(actor.ID(r.PathValue("id"))) }
func viewers(g token.Grant, r *http.Request) bool { return g.Sees(actor.ID(r.PathValue("id"))) }

// anyToken leaves it to the handler, which must consult grantOf.
func anyToken(token.Grant, *http.Request) bool { return true }

type grantKey struct{}

// grantOf returns what the caller's token allows.
func grantOf(r *http.Request) token.Grant {
	g, _ := r.Context().Value(grantKey{}).(token.Grant)
	return g
}

// mayUse is for an actor that a call names elsewhere than in the path's {id}.
func mayUse(r *http.Request, id actor.ID) error {
	if g := grantOf(r); !g.Allows(id) {
		return actor.Errorf(actor.Forbidden, "this token is %v: use one that allows actor %.80q", g, id)
	}
	return nil
}

// authenticate returns a request that has its grant, and whose context ends with that. Call stop at the request's end.
func (s *server) authenticate(r *http.Request) (_ *http.Request, stop func(), err error) {
	scheme, text, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		text = ""
	}
	g, err := s.Tokens.Check(expired, text)
	if actor.CodeOf(err) == actor.NotDelivered { // it is held, as for anything else
		wait, _ := waitOf(r)
		holding, cancel := context.WithDeadline(r.Context(), door.ConnOf(r).Arrived().Add(max(wait, minWait)))
		defer cancel()
		g, err = s.Tokens.Check(holding, text)
	}
	if err != nil {
		return nil, nil, err
	}
	return s.admit(r, g)
}

// admit is the rest of authenticate. It gives the request its share of the router's memory.
func (s *server) admit(r *http.Request, g token.Grant) (_ *http.Request, stop func(), err error) {
	share := s.budget.open(g)
	if err := share.take(share.cost(r)); err != nil {
		return nil, nil, err
	}
	door.ConnOf(r).MarkAuthenticated()
	if !g.Admin() {
		door.ConnOf(r).SetWriteCharge(s.budget.backlog(g))
	}
	ctx, end := s.Tokens.While(tracing.WithParent(r.Context(), r.Header), g)
	if r = r.WithContext(context.WithValue(ctx, grantKey{}, g)); r.ContentLength != 0 {
		r.Body = &counted{ReadCloser: r.Body, share: share, unpaid: maxBody}
	}
	return r, func() { end(); share.end() }, nil
}

// expired spares the usual check, which does not wait, a timer and a system call.
var expired = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()
