package bench

import (
	"math"
	"testing"
)

func TestOnlyAWaitForBusyWorkersCountsAsBehindOthers(t *testing.T) {
	request := func(actor, node string, at float64, queue, tool Millis) Sample {
		return Sample{Actor: actor, Node: node, At: at, Latency: queue, Hold: tool, Timing: map[string]Millis{"queue": queue}}
	}
	samples := []Sample{
		request("a", "one", 0, 0, 4000),
		request("b", "one", 0, 0, 2000),
		request("c", "one", 1, 1500, 100), // Both workers are busy for 1 s, and then it waits for something else.
		request("d", "two", 1, 700, 100),  // Its node is idle.
		request("a", "one", 3.7, 300, 100),
		{Actor: "e", Latency: never},
	}
	markWaitsBehindOthers(samples, 2)
	for i, want := range []Millis{0, 0, 1000, 0, 300, 0} {
		if got := samples[i].Behind; math.Abs(float64(got-want)) > 0.01 {
			t.Errorf("request %d waited %v ms behind others, want %v", i, got, want)
		}
	}
	if rest := behindRows(samples)[1]; rest.Unserved != 1 || rest.Latency.Max != never {
		t.Errorf("the request that was never served has gone from %+v", rest)
	}
}
