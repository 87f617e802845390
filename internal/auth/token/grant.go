package token

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Scope is a kind of grant.
type Scope string

// These are the scopes. docs/tokens.md lists the calls that each may make.
const (
	ScopeAdmin  Scope = "admin"  // ScopeAdmin allows everything.
	ScopeRead   Scope = "read"   // ScopeRead allows the status of every actor, node and template, but nothing inside an actor.
	ScopePrefix Scope = "prefix" // ScopePrefix allows anything on the actors whose ids begin with Grant.Name.
	ScopeActor  Scope = "actor"  // ScopeActor allows anything on the actor whose id is Grant.Name, until it is deleted.
	// ScopeInside is for the access token of the E2B sandbox Grant.Name. Only E2B's calls into that E2B sandbox accept it.
	ScopeInside Scope = "inside"
)

// Grant is what a token allows. The zero Grant allows nothing.
type Grant struct {
	Scope Scope  `json:"s"`
	Name  string `json:"n,omitempty"`
	// Life tells the tokens for one actor from those for the earlier and later actors of its id. Tokens of older versions have none.
	Life string `json:"f,omitempty"`
	// ForOneLife is set by Authority.Check in the grant of a token for one actor. Its caller must ask the registry whether
	// that actor has been deleted. It is never part of a token.
	ForOneLife bool `json:"-"`
	// Tenant and TenantID are those of the tenant that owned Name when the token was made, if any. The token ends with that tenant.
	Tenant   string `json:"t,omitempty"`
	TenantID string `json:"i,omitempty"`
	// Whole is set in the token of a whole tenant. See IsTenants.
	Whole bool `json:"w,omitempty"`
	// Expires is zero for a grant that never does.
	Expires time.Time `json:"e,omitzero"`
	// Lineage has the ids of the issued tokens that this one descends from, and then its own if it was issued. To revoke
	// any of them revokes this one.
	Lineage []string `json:"l,omitempty"`
	// Payer names the share of a router's memory that the grant uses, if it has none of its own. It is never part of a
	// token.
	Payer string `json:"-"`
}

// Admin reports whether g allows everything.
func (g Grant) Admin() bool { return g.Scope == ScopeAdmin }

// Observer reports whether g may see the status of the whole cluster.
func (g Grant) Observer() bool { return g.Admin() || g.Scope == ScopeRead }

// Allows reports whether g may do anything to an actor.
func (g Grant) Allows(id actor.ID) bool {
	switch g.Scope {
	case ScopeActor:
		return string(id) == g.Name
	case ScopePrefix:
		return strings.HasPrefix(string(id), g.Name) && (g.Whole || !actor.IsBuilders(string(id)))
	}
	return g.Admin()
}

// Sees reports whether g may know of an actor, and its status.
func (g Grant) Sees(id actor.ID) bool { return g.Observer() || g.Allows(id) }

// AllowsSnapshot reports whether g may use or delete a snapshot. That holds all that an actor knew, so its name counts as an id.
// The name of a rebase's snapshot only follows from its actor's, and so g must allow that actor too.
func (g Grant) AllowsSnapshot(t actor.Template) bool {
	return g.Allows(actor.ID(t.Name)) && (!t.IsWayBack() || g.Allows(t.Of))
}

// SeesTemplate reports whether g may know of a template that is not shared with it.
func (g Grant) SeesTemplate(t actor.Template) bool { return g.Observer() || g.AllowsSnapshot(t) }

// CheckSnapshot returns the error for a snapshot that g does not allow.
func (g Grant) CheckSnapshot(t actor.Template) error {
	switch {
	case g.AllowsSnapshot(t):
		return nil
	case g.Allows(actor.ID(t.Name)):
		return actor.Errorf(actor.Forbidden, "this token is %v: a rebase's snapshot needs one that allows its actor too", g)
	}
	return actor.Errorf(actor.Forbidden, "this token is %v: a snapshot needs one that would allow an actor called %.80q", g, t.Name)
}

// CheckSnapshotName is CheckSnapshot for one that need not exist.
func (g Grant) CheckSnapshotName(name string) error {
	return g.CheckSnapshot(actor.Template{Name: name})
}

// For returns a grant for one actor, which expires and is revoked with g. It allows nothing if g does not allow that actor.
func (g Grant) For(id actor.ID) Grant {
	if !g.Allows(id) {
		return Grant{}
	}
	g.Scope = ScopeActor
	g.Name = string(id)
	return g
}

// Until returns g, with an end no later than t.
func (g Grant) Until(t time.Time) Grant {
	if !t.IsZero() && (g.Expires.IsZero() || t.Before(g.Expires)) {
		g.Expires = t.UTC()
	}
	return g
}

// String finishes the sentence "this token is ...".
func (g Grant) String() string {
	switch g.Scope {
	case ScopeAdmin:
		return "an admin's"
	case ScopeRead:
		return "only for reading the cluster's status"
	case ScopePrefix:
		if g.Whole {
			return fmt.Sprintf("only for tenant %s, whose names begin with %q", g.Tenant, g.Name)
		}
		return fmt.Sprintf("only for the actors whose ids begin with %q", g.Name)
	case ScopeActor:
		return fmt.Sprintf("only for actor %q", g.Name)
	case ScopeInside:
		return fmt.Sprintf("only for the commands, files and ports of sandbox %q", g.Name)
	}
	return "for nothing"
}

// maxLineage is how many tokens may each have made the next. It keeps tokens short.
const maxLineage = 8

// Child returns a grant with an id of its own, which ends no later than g, and is revoked with it.
//
// The caller must check the result with CheckNarrower.
func (g Grant) Child(scope Scope, name string, expires time.Time) (Grant, error) {
	switch {
	case len(g.Lineage) >= maxLineage:
		return Grant{}, actor.Errorf(actor.Forbidden, "this token is the last of %d that each made the next: use an earlier one", maxLineage)
	case scope == ScopeActor || scope == ScopePrefix:
		if err := actor.CheckName("actor id or prefix", name); err != nil {
			return Grant{}, err
		}
	case scope != ScopeAdmin && scope != ScopeRead || name != "":
		return Grant{}, actor.Errorf(actor.BadRequest, "a token is for one of: an actor, a prefix, reading, or an admin")
	}
	child := Grant{Scope: scope, Name: name, Expires: g.Expires}.Until(expires)
	var unique [8]byte
	rand.Read(unique[:])
	child.Lineage = append(slices.Clone(g.Lineage), fmt.Sprintf("%s%x", idAt(child.Expires), unique))
	return child, nil
}

// ID returns the id of the latest issued token in g's lineage, or "" if there is none.
func (g Grant) ID() string {
	if len(g.Lineage) == 0 {
		return ""
	}
	return g.Lineage[len(g.Lineage)-1]
}

// idAt returns the start of the id of a token that expires at t. Ids sort by that time, so the expired are one range.
func idAt(t time.Time) string {
	if t.IsZero() {
		return "fffffffff"
	}
	return fmt.Sprintf("%09x", t.Unix())
}

// ForgetHorizon returns the id below which tokens need no longer be listed. They expired a day ago, so even a
// router whose clock is slow by less than that does not accept them.
func ForgetHorizon(now time.Time) string { return idAt(now.Add(-24 * time.Hour)) }
