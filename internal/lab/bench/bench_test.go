package bench

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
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

func TestTheHighestStepCountsOnlyWakesThatMetTheTarget(t *testing.T) {
	step := func(requests int, p99 Millis) Phase {
		return Phase{Seconds: 10, Offered: float64(requests) / 10, Rows: []Row{
			{Name: "all", Requests: requests, Latency: Spread{P99: p99}},
			{Name: "running", Requests: 10}, {Name: "memory", Requests: 20}, {Name: "remote", Requests: requests - 30},
		}}
	}
	got := describeHighestStep([]Phase{step(100, 200), step(200, 499), step(300, 500), step(400, never)})
	if !strings.Contains(got, "20.0 requests a second, of which 19.0 were wakes") {
		t.Error(got)
	}
}
