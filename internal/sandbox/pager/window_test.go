package pager

import (
	"math/rand/v2"
	"testing"
)

func TestTheWindowFollowsTheWalk(t *testing.T) {
	const size = 100_000
	for name, c := range map[string]struct {
		walks, length, step int
		faults, loads       int // at most
	}{
		"scattered":  {1200, 1, 1, 1200, 1300},
		"runs":       {80, 16, 1, 110, 1400},
		"a few runs": {6, 16, 1, 8, 100},
		"backwards":  {200, 8, -1, 260, 3300},
		"a full one": {1, 20_000, 1, 100, 20_300},
	} {
		var p Pager
		for n := range uint32(size / blockPages) {
			p.blocks.at(n).absent = ^uint64(0)
		}
		random := rand.New(rand.NewPCG(7, 8))
		faults, loads := 0, 0
		for range c.walks {
			first := 16 + random.IntN(size-c.length-100)
			for i := range c.length {
				page := uint32(first + i*c.step)
				pages, err := p.beginLoading(span{page, page + 1}, span{0, size}, 0)
				check(t, err)
				for _, n := range pages {
					p.blocks.find(n / blockPages).absent &^= 1 << (n % blockPages)
				}
				faults += min(len(pages), 1)
				loads += len(pages)
			}
		}
		if faults > c.faults || loads > c.loads {
			t.Errorf("%s: %d faults loaded %d pages", name, faults, loads)
		}
	}
}
