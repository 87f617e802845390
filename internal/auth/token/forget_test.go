package token

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// listed is a registry that has these revocations.
type listed []string

func (listed) Identity() string { return "cluster" }

func (listed) Lists(context.Context, string) (_, rebuilt bool, _ error) { return true, false, nil }

func (l listed) Revoked(context.Context, int64) ([]string, int64, error) { return l, 1, nil }

// This router's clock may be the fast one, and may be set right later.
func TestARouterForgetsNoRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id := idAt(time.Now().Add(-72 * time.Hour))
		r := newRevocations(listed{})
		r.add([]string{id})
		go r.run(t.Context())
		time.Sleep(3 * time.Hour)
		if r.checkGrant(Grant{Lineage: []string{id}}, time.Now()) == nil {
			t.Error("the router has forgotten a revocation")
		}
	})
}
