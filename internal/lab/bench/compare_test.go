package bench

import (
	"math"
	"testing"
	"time"
)

func TestFloor(t *testing.T) {
	p := Phase{Name: "store", Rows: []Row{{Latency: Spread{P50: 240, P99: 360}}}}
	if got, want := newFloor(p, 25e6, 250e6, 20), (Floor{"store", 250e6, 20, 120, 2, 3}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestCappedOutcome(t *testing.T) {
	start := time.Now()
	c := storeCap{rate: 1e6, wakeBytes: 5e6, sent: []reading{{start.Add(10 * time.Second), 1e6}, {start.Add(30 * time.Second), 19e6}}}
	got := *c.outcome([]Sample{
		{Group: "bystanders", From: "remote", At: 0, Latency: 100, due: start}, // before the storm
		{Group: "bystanders", From: "memory", At: 12, Latency: 100},
		{Group: "storm", From: "remote", At: 10, Latency: 12_000, Held: 11_500},
		{Group: "storm", From: "memory", At: 15, Latency: 15_000, Refusals: []Refusal{{10_100, "1"}}},
		{Group: "storm", At: 19, Latency: never, Refusals: []Refusal{{11_100, "1"}, {5, ""}}},
	}, 2e6, 10, 10)
	for name, pair := range map[string][2]float64{
		"seconds": {got.Seconds, 20}, "demand": {got.Demand, 1.5}, "share": {got.Share, 0.5},
		"useful": {got.Useful, 0.2}, "busy": {got.Busy, 0.9},
		"refusals": {float64(got.Refusals), 3}, "late refusals": {float64(got.LateRefusals), 2},
		"late deliveries": {float64(got.LateDeliveries), 1},
	} {
		if math.Abs(pair[0]-pair[1]) > 1e-9 {
			t.Errorf("%s: got %v, want %v", name, pair[0], pair[1])
		}
	}
}
