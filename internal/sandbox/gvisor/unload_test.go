package gvisor

import (
	"math/rand/v2"
	"testing"
)

func TestMemorySurvivesUnloading(t *testing.T) { bothWays(t, memorySurvivesUnloading) }

func memorySurvivesUnloading(t *testing.T, r *rig) {
	dirs := []string{inRAM, t.TempDir()}
	g := r.boot()
	g.do("heap", 48, 1)
	check(t, g.Freeze())
	g.save()
	check(t, g.Unload(t.Context()))
	if u := g.Usage(); u.Stored < 48*mib || u.Lowered+u.ImageInRAM+u.ImageOnDisk > 0 {
		t.Errorf("unloaded, the guest's memory is %+v", u)
	}
	g.thaw()

	random := rand.New(rand.NewPCG(5, 6))
	for range *cycles {
		for range 1 + random.IntN(3) {
			op := []string{"read", "write", "write", "free", "pipe"}[random.IntN(5)]
			g.do(op, 600, 1+random.IntN(3)*random.IntN(40), random.Uint32())
		}
		check(t, g.Freeze())
		if random.IntN(3) > 0 { // Otherwise the changed pages are nowhere else, and must stay.
			g.save()
		}
		if random.IntN(3) == 0 {
			check(t, g.Lower(t.Context(), dirs[random.IntN(2)]))
		}
		check(t, g.Unload(t.Context()))
		if random.IntN(3) == 0 {
			g.save()
		}
		g.thaw()
	}
	g.do("verify", 1)
	g.cycle().do("verify", 1)
}
