package api

import (
	"context"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/router"
)

// A token for one actor ends when that actor is deleted. See registry.Tokens.ActorOf.
// To check that before a call is not enough, since the next actor may be made in between. So a call that changes an actor
// names the uid that its token is for, and a call that shows an actor checks its token again afterwards.

// boundTokens is how many tokens' actors a router remembers. Each takes about 200 bytes.
const boundTokens = 16 << 10

// checkLife returns an error if the request's token is for an actor that has been deleted.
func (s *server) checkLife(ctx context.Context, r *http.Request) error {
	g := grantOf(r)
	if !g.ForOneLife {
		return nil
	}
	_, _, err := s.Registry.Tokens().ActorOf(ctx, g)
	return err
}

func (s *server) lifeStep(r *http.Request) admissionStep {
	if !grantOf(r).ForOneLife {
		return nil
	}
	return func(ctx context.Context) error { return s.checkLife(ctx, r) }
}

// boundUID returns the uid of the one actor that a call may be for. It is zero if any actor of that id will do.
// named is the uid that the client asked for, or zero.
func (s *server) boundUID(ctx context.Context, r *http.Request, named actor.UID) (actor.UID, error) {
	g := grantOf(r)
	if !g.ForOneLife {
		return named, nil
	}
	// A token's actor never changes, so only its first call reads the registry.
	uid, exists := s.actorOfToken.Get(g.ID())
	if !exists {
		var err error
		if uid, exists, err = s.Registry.Tokens().ActorOf(ctx, g); err != nil {
			return actor.UID{}, err
		}
	}
	if !exists || named != (actor.UID{}) && named != uid {
		return actor.UID{}, actor.Errorf(actor.NotFound, "there is no actor %q: create it with PUT /v1/actors/%[1]s", g.Name)
	}
	s.actorOfToken.Add(g.ID(), uid)
	return uid, nil
}

// bindStep returns the step that keeps a request from any actor but its token's.
func (s *server) bindStep(r *http.Request, req *router.Request) admissionStep {
	if !grantOf(r).ForOneLife {
		return nil
	}
	return func(ctx context.Context) (err error) {
		req.UID, err = s.boundUID(ctx, r, req.UID)
		return err
	}
}

// explainNotFound returns the end of the token in place of err, if that is why an ordered call did not find its actor.
func (s *server) explainNotFound(r *http.Request, err error) error {
	if actor.CodeOf(err) != actor.NotFound || !grantOf(r).ForOneLife {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), minRegistryWait)
	defer cancel()
	if ended := s.checkLife(ctx, r); actor.CodeOf(ended) == actor.Unauthenticated {
		return ended
	}
	return err
}
