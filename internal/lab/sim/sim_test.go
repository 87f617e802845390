package sim

import (
	"errors"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

var seeds = flag.Uint64("seeds", 300, "how many runs with random faults")

func play(t testing.TB, c Config) *world {
	t.Helper()
	if err := c.complete(); err != nil {
		t.Fatal(err)
	}
	w := newWorld(c)
	if err := w.run(t.Context()); err != nil {
		t.Fatalf("%s, seed %d: %v", c.Scenario, c.Seed, err)
	}
	return w
}

// small is a scenario at a hundredth of the target.
func small(scenario string) Config {
	c := Target(scenario)
	c.Nodes = 8
	c.Workers = 15
	c.Active = 400
	c.Rate = 6
	c.Storm = 150
	c.Stalled = 2
	c.Length = time.Minute
	if scenario == "thrash" {
		c.Nodes = 5
		c.Workers = 5
		c.Active = 150
		c.Length = 24 * time.Second
	}
	return c
}

func TestRandomFaultsBreakNoPromise(t *testing.T) {
	const shards = 4
	for shard := range uint64(shards) {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			seen := map[string]int{}
			for seed := shard; seed < *seeds; seed += shards {
				h := &play(t, Faults(seed)).history
				if err := checker.Verdict(checker.Check(h)); err != nil {
					t.Errorf("torpor sim faults --seed %d:\n%v", seed, err)
				}
				for _, f := range h.Faults {
					seen[f.Kind]++
				}
				for _, op := range h.Ops {
					seen[op.Code]++
					seen[op.WokeFrom]++
				}
			}
			for _, want := range []string{"stall", "kill", "partition", "store", "registry", "reset",
				"not_delivered", "unconfirmed", "interrupted", "rolled_back", "running", "memory", "disk", "remote"} {
				if seen[want] == 0 {
					t.Errorf("no run had %q: %v", want, seen)
				}
			}
		})
	}
}

// The scenarios at a hundredth of their size keep the promises, and Torpor's policy beats the naive one in each.
func TestScenarios(t *testing.T) {
	for _, scenario := range []string{"steady", "storm", "stall", "thrash"} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			r, err := Run(t.Context(), small(scenario))
			if err != nil {
				t.Fatal(err)
			}
			if r.Violations > 0 || r.Naive.Violations > 0 {
				t.Errorf("broke %q, and the naive policy %q", r.Broken, r.Naive.Broken)
			}
			if r.WakeP50 >= r.Naive.WakeP50 || r.Network >= r.Naive.Network {
				t.Errorf("no better than naive: a p50 of %v for %v, and %d bytes for %d", r.WakeP50, r.Naive.WakeP50, r.Network, r.Naive.Network)
			}
			if r.MostInRAM > r.Active/5+r.Nodes {
				t.Errorf("%d actors were in RAM", r.MostInRAM)
			}
			var text strings.Builder
			if err := r.WriteText(&text); err != nil || !strings.Contains(text.String(), "█") {
				t.Errorf("no timeline: %v\n%s", err, &text)
			}
		})
	}
}

func TestASlowMachineIsLeftFewWakesFromPacks(t *testing.T) {
	t.Parallel()
	c := Target("steady")
	c.Nodes = 5
	c.Slow = 1
	c.Workers = 40
	c.Active = 1000
	c.Rate = 15
	c.Length = time.Minute
	var all, slow int
	w := play(t, c)
	for _, op := range w.history.Ops {
		if slices.Contains(w.meter.fromPacks, op.N) && op.OK() && op.Sent > warmUp && !op.Work.Audit {
			all++
			if op.Node == "node-1" {
				slow++
			}
		}
	}
	if all < 200 || slow > all/20 {
		t.Errorf("the slow machine of five had %d of the %d wakes from packs", slow, all)
	}
}

func TestWatchersEndALeaseEarly(t *testing.T) {
	for _, c := range []struct {
		fault    string
		struck   int
		from, to time.Duration
	}{
		{checker.FaultKill, 1, 0, 100 * time.Millisecond},
		{"stall", 1, 2 * time.Second, 2500 * time.Millisecond},
		{"partition", 1, 2 * time.Second, 2500 * time.Millisecond},
		{"stall", 2, 4 * time.Second, 6 * time.Second}, // The second machine is a watcher of the first.
	} {
		w := newWorld(small("steady"))
		defer w.close()
		w.injectFault(c.fault, time.Minute, w.machines[:c.struck]...)
		for w.registry.leased[w.machines[0].node.self.Holder] != nil && w.now < time.Minute {
			w.step()
		}
		if w.now < c.from || w.now > c.to {
			t.Errorf("after a %s of %d machines, the first lost its lease at %v", c.fault, c.struck, w.now)
		}
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	for name, plant := range map[string]struct {
		breaks         error
		tamper         func(actor.Record, *ownership.Step)
		noGate, noSeal bool
	}{
		"a step is not conditional on the record": {breaks: checker.ErrOrder, tamper: func(stored actor.Record, s *ownership.Step) {
			s.Record.Revision = stored.Revision
		}},
		"a rollback is not counted": {breaks: checker.ErrRollback, tamper: func(_ actor.Record, s *ownership.Step) { s.Record.Rollbacks = 0 }},
		"an id is not kept":         {breaks: checker.ErrOrder, tamper: func(_ actor.Record, s *ownership.Step) { s.Add = nil }},
		"a release forgets its head": {breaks: checker.ErrPause, tamper: func(stored actor.Record, s *ownership.Step) {
			s.Record.Head.Root = stored.Head.Root
		}},
		"there is no gate":    {breaks: checker.ErrIncarnation, noGate: true},
		"a reap seals no log": {breaks: checker.ErrIncarnation, noSeal: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				c := Faults(seed)
				c.tamper = plant.tamper
				c.noGate = plant.noGate
				c.noSeal = plant.noSeal
				if slices.ContainsFunc(checker.Check(&play(t, c).history), func(err error) bool { return errors.Is(err, plant.breaks) }) {
					t.Log("caught by seed", seed)
					return
				}
			}
			t.Errorf("no seed broke %v", plant.breaks)
		})
	}
}

func TestASeedReplaysItsRun(t *testing.T) {
	t.Parallel()
	for _, c := range []Config{small("stall"), Faults(1), Faults(2), Faults(3)} {
		first := play(t, c).history
		if !reflect.DeepEqual(first, play(t, c).history) {
			t.Errorf("%s differs from itself", c.Scenario)
		}
		c.Seed++
		if reflect.DeepEqual(first.Ops, play(t, c).history.Ops) {
			t.Errorf("%s is the same with another seed", c.Scenario)
		}
	}
}

func BenchmarkTarget(b *testing.B) {
	for _, nodes := range []int{200, 1000} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			c := Target("steady")
			c.Nodes = nodes
			c.Length = time.Minute
			for b.Loop() {
				checker.Check(&play(b, c).history)
			}
		})
	}
}

// Requests are long, and the storm's actors read all their memory, so that they outgrow their nodes.
func TestGuestsThatGrowTakeTurnsAndWakeFromEveryRung(t *testing.T) {
	t.Parallel()
	c := small("storm")
	c.ReadAll = true
	c.NodeMemory = 1000 * mib
	w := play(t, c)
	if err := checker.Verdict(checker.Check(&w.history)); err != nil {
		t.Error(err)
	}
	if m := &w.meter; slices.Contains(m.rises[:], 0) || m.stepsAside == 0 {
		t.Errorf("the wakes by rung were %v, and %d guests stepped aside", m.rises, m.stepsAside)
	}
}

// These guests use a small part of their memory. To fill them pays only while no other has to make way.
func TestGuestsAreFilledOnlyOnNodesWithRAMToSpare(t *testing.T) {
	t.Parallel()
	fills := func(nodeMemory int64) int {
		c := small("steady")
		c.Length = 3 * time.Minute
		c.NodeMemory = nodeMemory
		return play(t, c).meter.fills
	}
	if crowded, roomy := fills(3<<30), fills(64<<30); roomy < 50 || crowded > roomy/3 {
		t.Errorf("crowded nodes made %d fills, and roomy ones %d", crowded, roomy)
	}
}
