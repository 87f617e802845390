// Package token makes and checks the bearer tokens of the HTTP API.
//
// A token is its grant and a signature, so a router checks it alone. All that a router needs from
// the registry is the ids that have been revoked. It keeps a copy, and trusts it only while it is fresh.
// A token for one actor also ends with that actor, which only the registry can tell: see Grant.ForOneLife.
package token

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/json"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
)

// A token is tokenPrefix, its Grant as JSON in base64, a dot, and an HMAC-SHA256 of all before the dot. The prefix lets
// a scanner for leaked secrets recognise it.
const (
	tokenPrefix  = "torpor_"
	maxTokenSize = 2 << 10
)

var encoding = base64.RawURLEncoding

// Registry is the part of *registry.Registry that an Authority needs.
type Registry interface {
	// Identity names the cluster. It outlasts a rebuild and a restore.
	Identity() string
	// Revoked returns the ids that were revoked after one revision, and a revision up to which that is all of them.
	Revoked(ctx context.Context, after int64) (ids []string, upTo int64, err error)
	// Lists reports whether the registry lists a token, and whether it has ever been rebuilt or restored.
	Lists(ctx context.Context, id string) (listed, rebuilt bool, err error)
}

// Authority mints and checks tokens. It is safe for concurrent use.
type Authority struct {
	// root is the admin's own token, from cluster.json. It cannot be revoked.
	root []byte
	// key signs all other tokens.
	key     []byte
	revoked *revocations
	listed  *listings
}

// New returns an Authority. It accepts a token that can be revoked only while Run is running.
func New(keys *trust.Keys, r Registry) *Authority {
	// The key depends on the registry's identity. A registry that starts afresh knows of no revocation, so no token may
	// outlive it. A registry that is rebuilt keeps its identity.
	key := keys.Derive("tokens of " + r.Identity())
	return &Authority{root: []byte(keys.Token()), key: key, revoked: newRevocations(r), listed: newListings(r)}
}

// Mint returns the token of a grant, and writes nothing anywhere. To mint one from another, see Grant.For.
func (a *Authority) Mint(g Grant) string {
	text, _ := json.Marshal(g) // This fails only for a time after the year 9999.
	signed := tokenPrefix + encoding.EncodeToString(text)
	return signed + "." + a.sign(signed)
}

func (a *Authority) sign(text string) string {
	mac := hmac.New(sha256.New, a.key)
	mac.Write([]byte(text))
	return encoding.EncodeToString(mac.Sum(nil))
}

// Check returns what a token allows. An error is Unauthenticated, or else NotDelivered if ctx ends while it waits for the registry.
// It waits only if this router's copy of the revocations is stale, or if it has yet to look the token up: see listings.
func (a *Authority) Check(ctx context.Context, text string) (Grant, error) {
	if subtle.ConstantTimeCompare([]byte(text), a.root) == 1 {
		return Grant{Scope: ScopeAdmin}, nil
	}
	g, ok := a.verify(text)
	if !ok {
		return Grant{}, actor.Errorf(actor.Unauthenticated,
			`send the header "Authorization: Bearer TOKEN", with the token from cluster.json, or one that `+
				`torpor token create has made for this cluster`)
	}
	g.ForOneLife = g.Scope == ScopeActor
	if err := a.revoked.checkGrant(g, time.Now()); err != nil {
		return Grant{}, err
	}
	if len(g.Lineage) == 0 { // It descends from no issued token, so it cannot be revoked.
		return g, nil
	}
	if err := a.revoked.awaitFresh(ctx); err != nil {
		return Grant{}, err
	}
	if err := a.revoked.checkGrant(g, time.Now()); err != nil {
		return Grant{}, err
	}
	if err := a.listed.check(ctx, g.ID()); err != nil {
		return Grant{}, err
	}
	return g, nil
}

// IsOurs reports whether text is a token of this cluster, even one that has expired or been revoked.
func (a *Authority) IsOurs(text string) bool {
	_, signed := a.verify(text)
	return signed || subtle.ConstantTimeCompare([]byte(text), a.root) == 1
}

// verify returns the grant in a token. It checks the signature first, so it parses nothing that this cluster did not
// sign.
func (a *Authority) verify(text string) (g Grant, ok bool) {
	signed, signature, _ := strings.Cut(text, ".")
	if len(text) > maxTokenSize || !hmac.Equal([]byte(signature), []byte(a.sign(signed))) {
		return Grant{}, false
	}
	return Claim(text)
}

// Claim returns the grant that a text claims to have, and checks no signature. It is only for choosing who is to check the token.
func Claim(text string) (g Grant, ok bool) {
	signed, _, _ := strings.Cut(text, ".")
	encoded, ok := strings.CutPrefix(signed, tokenPrefix)
	if !ok || len(text) > maxTokenSize {
		return Grant{}, false
	}
	data, err := encoding.DecodeString(encoded)
	if err != nil || json.Unmarshal(data, &g) != nil {
		return Grant{}, false
	}
	return g, true
}

// While returns a context that ends, with an *actor.Error as its cause, once g has expired or
// been revoked. It is for whatever outlasts its Check, such as a stream. Call stop when that ends.
func (a *Authority) While(ctx context.Context, g Grant) (_ context.Context, stop func()) {
	if len(g.Lineage) == 0 && g.Expires.IsZero() {
		return ctx, func() {}
	}
	return a.revoked.watch(ctx, g)
}

// Revoke tells this router at once of a revocation that the registry has stored. Other routers learn of it at their
// next refresh.
func (a *Authority) Revoke(id string) { a.revoked.add([]string{id}) }

// Run keeps the copy of the revocations fresh, and ends the contexts of While, until ctx ends.
func (a *Authority) Run(ctx context.Context) { a.revoked.run(ctx) }
