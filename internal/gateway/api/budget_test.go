package api

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/auth/token"
)

func TestANewCallerAlwaysFindsRoom(t *testing.T) {
	b := newBudget(0)
	var shares []*share
	for i := range 100 {
		g := token.Grant{Scope: token.ScopePrefix, Name: "a", Lineage: []string{string(rune(i))}}
		shares = append(shares, b.open(g))
	}
	for taking := true; taking; {
		// A hundred callers take all that they can, in turn.
		taking = false
		for _, s := range shares {
			taking = s.take(requestCost) == nil || taking
		}
	}
	if b.open(token.Grant{Scope: token.ScopePrefix, Name: "a", Lineage: []string{"\x00"}}.For("a1")).take(requestCost) == nil {
		t.Error("a minted token got more than its parent could")
	}
	shares = append(shares, b.open(token.Grant{Scope: token.ScopeActor, Name: "b"}))
	if err := shares[100].take(requestCost + 512<<10); err != nil || b.used() > b.size {
		t.Errorf("%v, with %d of %d bytes used", err, b.used(), b.size)
	}
	for _, s := range shares {
		s.end()
	}
	if b.used() != 0 || len(b.held) != 0 {
		t.Errorf("%d bytes are left, for %v", b.used(), b.held)
	}
}
