package gvisor

import "testing"

func TestPagesKeepTheirOwnProtectionAfterAFork(t *testing.T) {
	g := newRig(t).boot()
	for range 3 { // The two pages may lie in different huge pages, which are copied apart.
		if got := g.do("beside-guarded"); got != "bad address" {
			t.Errorf("after a store beside a read-only page, a call that writes to that one gave %q", got)
		}
		if got := g.do("poke-guarded"); got != "2 3" {
			t.Errorf("after a debugger's write and a store beside it, the pages hold %q", got)
		}
	}
}

func TestARobustMutexOutlivesItsOwner(t *testing.T) {
	g := newRig(t).boot()
	g.do("robust", "end")
	g.do("robust", "mutex")
}

func TestIODestroyEndsOnlyItsOwnContext(t *testing.T) {
	newRig(t).boot().do("aio-contexts")
}
