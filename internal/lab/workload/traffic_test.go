package workload

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAgentTraffic(t *testing.T) {
	const actors, rate, length = 432, 6.4, 20 * time.Minute
	arrivals := Agents(rand.New(rand.NewPCG(1, 2)), actors, rate, length)
	if got := float64(len(arrivals)) / length.Seconds(); math.Abs(got/rate-1) > 0.02 {
		t.Errorf("%.2f requests a second, want %v", got, rate)
	}
	var held time.Duration
	free := map[int]time.Duration{}
	count := map[bool]int{}
	for _, a := range arrivals {
		if a.At < free[a.Actor] {
			t.Fatalf("actor %d gets a request during its last one's hold", a.Actor)
		}
		free[a.Actor] = a.At + a.Hold
		held += a.Hold
		count[a.Actor < actors/5]++
	}
	if mean := held / time.Duration(len(arrivals)); (mean - MeanHold).Abs() > MeanHold/10 {
		t.Errorf("the mean hold is %v, want %v", mean, MeanHold)
	}
	// An actor runs one burst at a time, which flattens the top of Zipf's curve.
	if count[true] < 2*len(arrivals)/5 || len(free) < actors/3 {
		t.Errorf("the popular fifth has %d requests of %d, and %d actors have any", count[true], len(arrivals), len(free))
	}
}

func TestStormTraffic(t *testing.T) {
	early := 0
	for _, a := range Storm(rand.New(rand.NewPCG(1, 2)), 0, 150, time.Minute, time.Minute) {
		if a.At < time.Minute || a.At > 2*time.Minute {
			t.Errorf("a request at %v", a.At)
		}
		if a.At < 70*time.Second {
			early++
		}
	}
	if early != 50 {
		t.Errorf("%d requests in the first 10 s, want 50", early)
	}
}
