package router

import (
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// One node has every incarnation, so a nonce that the node drew only once would not do.
func TestEachIncarnationNamesItsPacksWithANonceOfItsOwn(t *testing.T) {
	g := newRig(t, 1, 1)
	a := g.create("a")
	seen := map[actor.Nonce]bool{0: true}
	for i := range 3 {
		for _, req := range []*Request{call(a, fmt.Sprint(i), "/"), pause(a)} {
			if res := g.do(0, req); res.err != nil {
				t.Fatal(res.err)
			}
		}
		rec := g.record(a)
		if seen[rec.Nonce] || rec.Head.Root.Pack.Nonce != rec.Nonce {
			t.Fatalf("incarnation %d has the nonce %08x, and its head is in %v", i, rec.Nonce, rec.Head.Root.Pack)
		}
		seen[rec.Nonce] = true
	}
}
