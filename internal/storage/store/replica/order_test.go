package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

func fleet(machines, each int) (all Servers) {
	for i := range machines * each {
		name := fmt.Sprint("store-", i)
		all = append(all, &Server{StoreServer: actor.StoreServer{Name: name, Machine: fmt.Sprint(i / each)}, seed: Seed(name)})
	}
	return all
}

func TestOrderIsEvenAndOnDistinctMachines(t *testing.T) {
	all := fleet(5, 2)
	load := make(map[*Server]int)
	for g := range 1 << 16 {
		machines := make(map[string]bool)
		for _, s := range all.Order(seaweed.Group(g))[:Copies] {
			load[s]++
			machines[s.Machine] = true
		}
		if len(machines) != Copies {
			t.Fatalf("group %d is on %d machines", g, len(machines))
		}
	}
	for _, s := range all {
		if fair := Copies << 16 / len(all); load[s] < fair*97/100 || load[s] > fair*103/100 {
			t.Errorf("%s has %d groups; a fair share is %d", s.Name, load[s], fair)
		}
	}
}

func TestRetiringMovesOnlyThatServersCopies(t *testing.T) {
	all := fleet(7, 1)
	for g := range seaweed.Group(1000) {
		all[0].Retiring = false
		want := append(slices.DeleteFunc(all.Order(g), func(s *Server) bool { return s == all[0] }), all[0])
		all[0].Retiring = true
		if !slices.Equal(all.Order(g), want) {
			t.Fatalf("group %d is shuffled", g)
		}
	}
}

func TestFirstIsTheStartOfOrder(t *testing.T) {
	for _, all := range []Servers{nil, fleet(1, 2), fleet(2, 3), fleet(3, 1), fleet(4, 2), fleet(100, 1)} {
		for g := range seaweed.Group(500) {
			for i, s := range all {
				s.Retiring = i == int(g)%10
			}
			if !slices.Equal(all.First(g), all.Order(g)[:min(Copies, len(all))]) {
				t.Fatalf("they differ for group %d on %d servers", g, len(all))
			}
		}
	}
}

func TestTemplatesAreSpreadAndActorsAreNot(t *testing.T) {
	all := fleet(48, 1)
	for fence, want := range map[actor.Fence]int{actor.TemplateFence: 48, 1: Copies} {
		used := make(map[*Server]bool)
		for n := range uint32(400) {
			for _, s := range all.First(seaweed.PlaceOf(actor.PackID{Owner: actor.UID{1}, Fence: fence, N: n}).Key.Group(1)) {
				used[s] = true
			}
		}
		if len(used) != want {
			t.Errorf("the packs of fence %d are on %d servers, want %d", fence, len(used), want)
		}
	}
}

func BenchmarkOrder(b *testing.B) {
	all := fleet(1000, 1)
	for name, fn := range map[string]func(seaweed.Group) Servers{"all": all.Order, "first": all.First} {
		b.Run(name, func(b *testing.B) {
			for g := seaweed.Group(0); b.Loop(); g++ {
				fn(g)
			}
		})
	}
}
