package main

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/torpor-dev/torpor/internal/lab/sim"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestSimPrintsTheSameJSONForASeed(t *testing.T) {
	t.Parallel()
	args := []string{"sim", "storm", "--nodes", "8", "--seed", "7", "--json",
		"--workers", "15", "--active", "400", "--rate", "6", "--storm", "150", "--duration", "1m"}
	out := shell{}.ok(t, args...)
	if out != (shell{"GOMAXPROCS=1"}).ok(t, args...) {
		t.Error("a second run differs")
	}
	var report map[string]any
	rig.Check(t, json.Unmarshal([]byte(out), &report))
	for key, want := range map[string]float64{"registered": 2e6, "active": 400, "workers": 15, "nodes": 8, "violations": 0} {
		if report[key] != want {
			t.Errorf("%s is %v, want %v", key, report[key], want)
		}
	}
	for _, key := range []string{"wakes_per_s", "wake_p99_ms", "remote_p99_ms", "refused", "storm_fetched_bytes"} {
		if n, ok := report[key].(float64); !ok || n == 0 && key != "refused" {
			t.Errorf("%s is %v", key, report[key])
		}
	}
	shell{}.fails(t, "a worker for each", "sim", "steady", "--nodes", "2000")
}

// Both are real runs of the benchmark, cut down to what a replay reads. journal/simulator.md describes them.
func TestSimIsWithinAQuarterOfARealRunThatItWasNotFittedTo(t *testing.T) {
	t.Parallel()
	var c sim.Comparison
	out := shell{}.ok(t, "sim", "compare", "--json", "../../journal/simulator/fit.json", "../../journal/simulator/run.json")
	rig.Check(t, json.Unmarshal([]byte(out), &c))
	real := c.Real[0]
	simulated := c.Simulated[0]
	if math.Abs(float64(simulated.P50/real.P50-1)) > 0.25 || math.Abs(float64(simulated.P99/real.P99-1)) > 0.25 {
		t.Errorf("real: %+v\nsimulated: %+v", real, simulated)
	}
}
