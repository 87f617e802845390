package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func sized(mib int64) actor.Record {
	return actor.Record{Template: "t", Usage: actor.Usage{Stored: mib << 20}}
}

func TestOnlyBytesAtHomeMakeAnActorLarge(t *testing.T) {
	for used, want := range map[actor.Usage]bool{
		{Stored: 1 << 20}:                       false,
		{Stored: 100 << 20}:                     true,
		{Stored: 100 << 20, Cold: 99 << 20}:     false,
		{Stored: 100 << 20, Inherited: 1 << 30}: false,
	} {
		if IsLarge(actor.Record{Usage: used}) != want {
			t.Errorf("IsLarge is %v for %+v", !want, used)
		}
	}
}

func TestAStrayGoesHomeForWaitsThatWouldComeAgain(t *testing.T) {
	far := Site{Far: true, Homes: 1}
	for _, c := range []struct {
		name  string
		site  Site
		waits Waits
		lacks float64
		want  bool
	}{
		{"files", far, Waits{Files: time.Second}, 0, true},
		{"memory that is mostly absent", far, Waits{Memory: time.Second}, 0.7, true},
		{"memory that has been swept since", far, Waits{Memory: time.Second}, 0.1, false},
		{"brief waits", far, Waits{Memory: 20 * time.Millisecond, Files: 20 * time.Millisecond}, 1, false},
		{"at home", Site{Homes: 3}, Waits{Files: time.Second}, 1, false},
		{"with no home", Site{Far: true}, Waits{Files: time.Second}, 1, false},
	} {
		if GoesHome(c.site, c.waits, c.lacks) != c.want {
			t.Errorf("%s: GoesHome is %v", c.name, !c.want)
		}
	}
}

func TestAnOnlyHomeWaitsForWhatStrayingHasCost(t *testing.T) {
	now := time.Unix(1e9, 0)
	home, far := Site{Homes: 1}, Site{Far: true, Homes: 1}
	after := func(strays int, cost time.Duration) *StrayCosts {
		s := new(StrayCosts)
		s.Observe(sized(400), home, 300*time.Millisecond, now)
		for range strays {
			s.Observe(sized(400), far, cost, now)
		}
		return s
	}
	costly := after(20, 1500*time.Millisecond)
	if wait := costly.WorkerWait(sized(400), home, 0, 1, now); wait < 1100*time.Millisecond || wait > 1200*time.Millisecond {
		t.Errorf("a request waits for %v, where straying adds 1.2 s", wait)
	}
	otherKind := sized(400)
	otherKind.Template = "other"
	for name, wait := range map[string]time.Duration{
		"straying adds little":   after(20, 500*time.Millisecond).WorkerWait(sized(400), home, 0, 1, now),
		"one stray was slow":     after(1, time.Minute).WorkerWait(sized(400), home, 0, 1, now),
		"the actor is smaller":   costly.WorkerWait(sized(40), home, 0, 1, now),
		"it is of another kind":  costly.WorkerWait(otherKind, home, 0, 1, now),
		"it has other homes":     costly.WorkerWait(sized(400), Site{Homes: 3}, 0, 1, now),
		"it is not at home":      costly.WorkerWait(sized(400), far, 0, 1, now),
		"its home is crowded":    costly.WorkerWait(sized(400), home, 4, 4, now),
		"the strays are long by": costly.WorkerWait(sized(400), home, 0, 1, now.Add(time.Hour)),
	} {
		if wait != 0 {
			t.Errorf("a request waits for %v although %s", wait, name)
		}
	}
}

func TestALargeStraysLastNodeIsAskedAgainAfterItsHomes(t *testing.T) {
	nodes := cluster(12)
	for _, machines := range [][]string{{"m2"}, {"m2", "m4", "m9"}} {
		small := actor.Record{LastNode: "n7"}
		large := sized(400)
		large.LastNode = "n7"
		again := 1 + len(machines)
		for n := range 40 {
			want := Choose(small, nodes, machines, n)
			if n == again {
				want = Choice{Node: nodes[7], WorkerWait: ShortWorkerWait, IfQuick: true}
			} else if n > again {
				want = Choose(small, nodes, machines, n-1)
			}
			if got := Choose(large, nodes, machines, n); got != want {
				t.Errorf("try %d with packs on %v is %+v, and should be %+v", n, machines, got, want)
			}
		}
	}
}

// A router leaves a node that did not answer out of the list, and that shifts the tries.
func TestAStrayWhoseHomesDoNotAnswerGoesBackToItsLastNode(t *testing.T) {
	for _, machines := range [][]string{{"m2"}, {"m2", "m4", "m9"}} {
		nodes := cluster(12)
		rec := sized(400)
		rec.LastNode = "n7"
		var s Search
		if first := s.Next(rec, nodes, machines); !first.IfWarm {
			t.Fatalf("the first try is %+v", first)
		}
		s.Busy(false)
		for range machines {
			home := s.Next(rec, nodes, machines).Node
			if !slices.Contains(machines, home.Machine) {
				t.Fatalf("%s is asked before a home", home.Node)
			}
			s.Unreachable(false)
			nodes = slices.DeleteFunc(nodes, func(n actor.Node) bool { return n == home })
		}
		if got := s.Next(rec, nodes, machines); got.Node.Node != "n7" || got.IfWarm {
			t.Errorf("with packs on %v, the try after the homes is %+v", machines, got)
		}
		s.Busy(false)
		if got := s.Next(rec, nodes, machines); got.Node.Node == "n7" {
			t.Errorf("with packs on %v, a last node that is busy is asked again at once", machines)
		}
	}
}
