package token

import (
	"context"
	"testing"
	"time"
)

// listed is a registry that has these revocations.
type listed []string

func (listed) Identity() string { return "cluster" }

func (l listed) Revoked(context.Context, int64) ([]string, int64, error) { return l, 1, nil }

// REG-12. This router's clock may be the fast one, and may be set right later.
func TestARouterForgetsOnlyTheRevocationsThatTheRegistryHasDropped(t *testing.T) {
	past := idAt(time.Now().Add(-72 * time.Hour))
	r := newRevocations(listed{past + "kept"})
	r.add([]string{past + "kept", past + "dropped"})
	r.forget(t.Context())
	if len(r.ids) != 1 || !r.ids[past+"kept"] {
		t.Errorf("the router has %v", r.ids)
	}
}
