package api

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

func TestALargeHeadIsCharged(t *testing.T) {
	s := newBudget(0).open(token.Grant{Scope: token.ScopePrefix, Name: "a"})
	r := new(http.Request).WithContext(context.WithValue(t.Context(), shareKey{}, s))
	var err error
	for heads := 0; heads < 1000 && err == nil; heads++ {
		err = chargeHead(r, http.Header{"A": slices.Repeat([]string{"b"}, 500)})
	}
	if actor.CodeOf(err) != actor.Unconfirmed {
		t.Errorf("a thousand large heads gave %v", err)
	}
	if err := chargeHead(r, http.Header{"A": {"b"}}); err != nil {
		t.Errorf("an ordinary head gave %v", err)
	}
}

func TestAStrainedRouterRefusesOnlyThoseWhoHoldMuch(t *testing.T) {
	b := newBudget(0)
	b.strained = func() bool { return true }
	greedy := b.open(token.Grant{Scope: token.ScopePrefix, Name: "a"})
	if err := greedy.take(strainedShare); err != nil {
		t.Fatal(err)
	}
	if err := greedy.checkStrain(); actor.CodeOf(err) != actor.Overloaded {
		t.Errorf("the greedy token got %v", err)
	}
	if err := b.open(token.Grant{Scope: token.ScopePrefix, Name: "b"}).checkStrain(); err != nil {
		t.Errorf("the bystander got %v", err)
	}
}

// Two tenants hold their thirds in long streams, which leaves less than a list needs.
func TestABystanderCanListWhileOthersHoldTheirShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(0)
		for range b.size / requestCost {
			for _, name := range []string{"a", "b"} {
				_ = b.open(token.Grant{Scope: token.ScopePrefix, Name: name}).take(requestCost)
			}
		}
		began := time.Now()
		for range 3 { // None of these ends, as with a client that does not read.
			s := b.open(token.Grant{Scope: token.ScopePrefix, Name: "c"})
			if err := chargeList(new(http.Request).WithContext(context.WithValue(t.Context(), shareKey{}, s))); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took != 2*time.Second {
			t.Errorf("three lists took turns in %v", took)
		}
	})
}

func TestAFloodOfListsKeepsNoOtherTokensListOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(0)
		for range b.size / requestCost {
			for _, name := range []string{"a", "b"} {
				_ = b.open(token.Grant{Scope: token.ScopePrefix, Name: name}).take(requestCost)
			}
		}
		list := func(name string) error {
			s := b.open(token.Grant{Scope: token.ScopePrefix, Name: name})
			return chargeList(new(http.Request).WithContext(context.WithValue(t.Context(), shareKey{}, s)))
		}
		for range 200 {
			go func() {
				for t.Context().Err() == nil {
					_ = list("flood")
				}
			}()
		}
		for range 5 {
			began := time.Now()
			if err := list("bystander"); err != nil || time.Since(began) > 3*time.Second {
				t.Errorf("the bystander's list took %v, with the error %v", time.Since(began), err)
			}
		}
	})
}
