package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/workload"
)

func near(got, want Millis) bool { return math.Abs(float64(got-want)) < 0.01 }

func TestFloorsOnIdealWorkers(t *testing.T) {
	t.Parallel()
	warm := map[string]Millis{"": 10, "node": 200}
	for _, c := range []struct {
		name    string
		workers int
		samples []Sample
		want    []Millis
	}{
		{"a free worker adds nothing", 2, []Sample{{Actor: "a", Hold: 500}, {Actor: "b", Hold: 500, Tool: "node"}}, []Millis{10, 200}},
		{"a request waits for a worker", 1, []Sample{{Actor: "a", Hold: 500}, {Actor: "b", At: 0.1}}, []Millis{10, 420}},
		{"a request waits for its actor", 2, []Sample{{Actor: "a", Hold: 500}, {Actor: "a", At: 0.1}}, []Millis{10, 420}},
		{
			"a storm gives way", 1,
			[]Sample{{Actor: "a", Hold: 500, Group: stormGroup}, {Actor: "b", At: 0.1, Hold: 90}}, []Millis{110, 10},
		},
		{"a request that was never served has a floor", 1, []Sample{{Actor: "a", At: -3, Latency: never}}, []Millis{10}},
	} {
		setFloors(c.samples, c.workers, warm)
		for i, s := range c.samples {
			if !near(*s.Floor, c.want[i]) {
				t.Errorf("%s: request %d has the floor %v, want %v", c.name, i, *s.Floor, c.want[i])
			}
		}
	}
}

func TestTheFloorsGoodputIsWhatTheWorkersCanServe(t *testing.T) {
	t.Parallel()
	var samples []Sample
	for _, a := range workload.Rounds(120, 4, workload.Step{Load: 1.5, Length: time.Minute}) {
		samples = append(samples, Sample{Actor: fmt.Sprint(a.Actor), At: a.At.Seconds(), Hold: millis(a.Hold)})
	}
	setFloors(samples, 4, map[string]Millis{"": 30})
	if got, want := floorGoodput(samples, 7, 60), 4/0.530; math.Abs(got-want) > 0.05 {
		t.Errorf("the goodput is %.2f, want %.2f", got, want)
	}
}

func TestAWorkersTimeAddsUp(t *testing.T) {
	t.Parallel()
	served := Sample{At: 1, Hold: 500, Latency: 400, Stalled: 200, Timing: map[string]Millis{"lease": 5, "restore": 25, "actor": 330}}
	samples := []Sample{served, served, {Latency: never}}
	got := *newWorkerTime(Phase{Seconds: 2, Saving: 0.01}, samples, 0, 1, map[string]Millis{"": 30})
	if want := (WorkerTime{Hold: 500, Work: 30, Faults: 100, Restore: 30, Saving: 10, Rest: 330, Stalled: 200}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestEachStepOfThrashThatCanBeServedHasAP99(t *testing.T) {
	t.Parallel()
	for _, workers := range []int{1, 4, 16, 1500} {
		for _, step := range (Crowd{Loads: ThrashLoads}).thrashSteps(workers) {
			if n := len(workload.Rounds(30*workers, workers, step)); step.Load <= 1 && n < MinForP99 {
				t.Errorf("%d workers get %d requests at a load of %g", workers, n, step.Load)
			}
		}
	}
}

func TestAStormHasItsTrueShapeInAnyRunThatFitsIt(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{70 * time.Second, 2 * time.Minute, 10 * time.Minute} {
		random := rand.New(rand.NewPCG(1, 2))
		storm := placeStorm(length)
		var early, all int
		for _, a := range storm.addTo(workload.Agents(random, 100, 2, length), random, 100, 90) {
			during := storm.start <= a.At && a.At < storm.start+time.Minute
			if during != (a.Group == stormGroup || a.Group == "bystanders") {
				t.Fatalf("in %v, a request at %v is in the group %q", length, a.At, a.Group)
			}
			if a.Group == stormGroup {
				all++
			}
			if a.Group == stormGroup && a.At < storm.start+10*time.Second {
				early++
			}
		}
		if early != 30 || all != 90 {
			t.Errorf("in %v, %d of %d wake in the first 10 s", length, early, all)
		}
	}
}
