package bench

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestUnservedRequestsCountAsInfinite(t *testing.T) {
	var samples []Sample
	for i := range 98 {
		samples = append(samples, Sample{Latency: Millis(i + 1), Timing: map[string]Millis{"actor": 1}})
	}
	samples = append(samples, Sample{Latency: never}, Sample{Latency: never})
	row := newRow("all", samples)
	if want := (Spread{50, 90, never, never}); row.Latency != want || row.Unserved != 2 {
		t.Errorf("got %+v, want %+v and 2 unserved", row, want)
	}
	if row.Timing["actor"] != 1 || row.Timing["other"] != 48.5 {
		t.Errorf("the parts do not add up to the mean: %v", row.Timing)
	}
	if out, err := json.Marshal(row); err != nil || !strings.Contains(string(out), `"p99":null`) {
		t.Errorf("JSON: %s, %v", out, err)
	}
}

func TestServerTiming(t *testing.T) {
	got := serverTiming(http.Header{"Server-Timing": {"queue;dur=1.5, lease;dur=2", "actor;dur=30,miss"}})
	if len(got) != 3 || got["queue"] != 1.5 || got["lease"] != 2 || got["actor"] != 30 {
		t.Errorf("got %v", got)
	}
}

func TestCountersSurviveARestart(t *testing.T) {
	before := usage{counters: []map[string]float64{{"n": 10}, {"n": 100}, nil}}
	after := usage{counters: []map[string]float64{{"n": 11}, {"n": 2}, {"n": 1000}}}
	if got := after.since(before)["n"]; got != 3 {
		t.Errorf("got %v, want 3", got)
	}
}

func TestAgentTraffic(t *testing.T) {
	const actors, rate, length = 432, 6.4, 20 * time.Minute
	arrivals := agentTraffic(rand.New(rand.NewPCG(1, 2)), actors, rate, length)
	if got := float64(len(arrivals)) / length.Seconds(); math.Abs(got/rate-1) > 0.02 {
		t.Errorf("%.2f requests a second, want %v", got, rate)
	}
	var held time.Duration
	free, count := map[int]time.Duration{}, map[bool]int{}
	for _, a := range arrivals {
		if a.at < free[a.actor] {
			t.Fatalf("actor %d gets a request during its last one's hold", a.actor)
		}
		free[a.actor] = a.at + a.hold
		held += a.hold
		count[a.actor < actors/5]++
	}
	if mean := held / time.Duration(len(arrivals)); (mean - meanHold).Abs() > meanHold/10 {
		t.Errorf("the mean hold is %v, want %v", mean, meanHold)
	}
	// An actor runs one burst at a time, which flattens the top of Zipf's curve.
	if count[true] < 2*len(arrivals)/5 || len(free) < actors/3 {
		t.Errorf("the popular fifth has %d requests of %d, and %d actors have any", count[true], len(arrivals), len(free))
	}
}

func TestStormTraffic(t *testing.T) {
	early := 0
	for _, a := range stormTraffic(rand.New(rand.NewPCG(1, 2)), 0, 150, time.Minute, time.Minute) {
		if a.at < time.Minute || a.at > 2*time.Minute {
			t.Errorf("a request at %v", a.at)
		}
		if a.at < 70*time.Second {
			early++
		}
	}
	if early != 50 {
		t.Errorf("%d requests in the first 10 s, want 50", early)
	}
}

func TestSummitCountsOnlyWakesThatKeptTheBar(t *testing.T) {
	step := func(requests int, p99 Millis) Phase {
		return Phase{Seconds: 10, Offered: float64(requests) / 10, Rows: []Row{
			{Name: "all", Requests: requests, Latency: Spread{P99: p99}},
			{Name: "running", Requests: 10}, {Name: "memory", Requests: 20}, {Name: "remote", Requests: requests - 30},
		}}
	}
	got := summit([]Phase{step(100, 200), step(200, 499), step(300, 500), step(400, never)})
	if !strings.Contains(got, "20.0 requests a second, of which 19.0 were wakes") {
		t.Error(got)
	}
}
