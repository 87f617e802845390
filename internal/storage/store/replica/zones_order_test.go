package replica

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// zoned returns machines of two servers each, which are dealt out among the zones.
func zoned(machines, zones int) Servers {
	all := fleet(machines, 2)
	for i, s := range all {
		s.Zone = fmt.Sprint("zone-", i/2%zones)
	}
	return all
}

func TestCopiesPreferAsManyZonesAsThereAre(t *testing.T) {
	t.Parallel()
	for zones := 1; zones <= 5; zones++ {
		all := zoned(11, zones)
		for g := range seaweed.Group(2000) {
			first := all.First(g)
			used := map[string]bool{}
			for _, s := range first {
				used[s.Zone] = true
			}
			if len(used) != min(zones, Copies) || first.machines() != Copies {
				t.Fatalf("with %d zones, group %d is in %d, on %d machines", zones, g, len(used), first.machines())
			}
			if !slices.Equal(first, all.Order(g)[:Copies]) {
				t.Fatalf("with %d zones, First and Order differ for group %d", zones, g)
			}
		}
	}
}

func TestNothingMovesUntilMachinesShareAZone(t *testing.T) {
	t.Parallel()
	all := fleet(20, 1)
	for _, zone := range []string{"", "the first to be named"} {
		all[0].Zone = zone
		for g := range seaweed.Group(2000) {
			byScore := func(a, b *Server) int { return cmp.Compare(Score(b.seed, uint64(g)), Score(a.seed, uint64(g))) }
			if !slices.IsSortedFunc(all.Order(g), byScore) {
				t.Fatalf("group %d has moved, with the zone %q", g, zone)
			}
		}
	}
}

func TestNoZoneHasThreeOfTheCatalogsServers(t *testing.T) {
	t.Parallel()
	for zones, size := range map[int]int{1: 5, 2: 4, 3: 5, 7: 5} {
		all := zoned(14, zones)
		members, _ := all.named(all.chooseSet(nil, func(*Server) bool { return false }))
		if len(members) != size || members.machines() != size {
			t.Fatalf("with %d zones, the set has %d servers on %d machines", zones, len(members), members.machines())
		}
		for _, lost := range members {
			hasFailed := func(s *Server) bool { return s.Zone == lost.Zone }
			next, _ := all.named(all.chooseSet(members, hasFailed))
			for _, s := range slices.Concat(members, next) {
				if zones > 1 && max(members.inZone(s.Zone), next.inZone(s.Zone)) >= Copies {
					t.Errorf("with %d zones, %s has three of the set", zones, s.Zone)
				}
				if !hasFailed(s) && !slices.Contains(next, s) {
					t.Errorf("with %d zones, %s has been replaced though it works", zones, s.Name)
				}
			}
		}
	}
}
