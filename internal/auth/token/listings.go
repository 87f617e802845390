package token

import (
	"context"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/torpor-dev/torpor/internal/actor"
)

// maxListings is how many answers a router remembers. It is a judgement.
const maxListings = 100_000

var errUnlisted = actor.Errorf(actor.Unauthenticated,
	"this token has been revoked, or is from before this cluster was restored from a backup: get a new one")

// listings refuses the tokens that the registry does not list, since nobody could revoke those.
// Only a registry that has been rebuilt or restored can have lost any, and no router outlives a rebuild.
type listings struct {
	registry     Registry
	neverRebuilt atomic.Bool
	answers      *lru.Cache[string, bool]
}

func newListings(r Registry) *listings {
	answers, _ := lru.New[string, bool](maxListings) // It fails only for a size below 1.
	return &listings{registry: r, answers: answers}
}

func (l *listings) check(ctx context.Context, id string) error {
	if l.neverRebuilt.Load() {
		return nil
	}
	listed, known := l.answers.Get(id)
	if !known {
		if ctx.Err() != nil {
			return errStale
		}
		var rebuilt bool
		var err error
		if listed, rebuilt, err = l.registry.Lists(ctx, id); err != nil {
			return errStale
		}
		l.neverRebuilt.Store(!rebuilt)
		l.answers.Add(id, listed) // A token is listed before it is given out, so a refusal holds for good.
	}
	if listed || l.neverRebuilt.Load() {
		return nil
	}
	return errUnlisted
}
