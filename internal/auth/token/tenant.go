package token

import (
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Manages reports whether g may make templates and tokens, and set a webhook. An admin may for everybody, and a tenant for itself.
func (g Grant) Manages() bool { return g.Admin() || g.IsTenants() }

// IsTenants reports whether g is the token of a whole tenant, and not only for some of its actors.
func (g Grant) IsTenants() bool { return g.Scope == ScopePrefix && g.Whole }

// DescendsFrom reports whether g is parent, or was made from it.
func (g Grant) DescendsFrom(parent Grant) bool { return slices.Contains(g.Lineage, parent.ID()) }

// CheckNarrower refuses a child that would allow what g does not.
func (g Grant) CheckNarrower(child Grant) error {
	isForActors := child.Scope == ScopeActor || child.Scope == ScopePrefix
	if g.Admin() || g.IsTenants() && isForActors && strings.HasPrefix(child.Name, g.Name) {
		return nil
	}
	return actor.Errorf(actor.Forbidden, "this token is %v, and can make none that allows more", g)
}

// ExpiryHorizon returns the id below which tokens have expired.
func ExpiryHorizon(now time.Time) string { return idAt(now) }
