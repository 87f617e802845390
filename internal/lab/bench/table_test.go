package bench

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAShortRowHasNoP99(t *testing.T) {
	t.Parallel()
	for requests, want := range map[int]string{MinForP99 - 1: "-", MinForP99: "7.0"} {
		r := Report{Phases: []Phase{{Rows: []Row{newRow("all", slices.Repeat([]Sample{{Latency: 7}}, requests))}}}}
		rows := r.latencyTable().Rows
		if got := rows[1][slices.Index(rows[0], "p99")]; got != want {
			t.Errorf("the p99 of %d requests is %q, want %q", requests, got, want)
		}
	}
}

// The machine is slow for the second request and its twin alike, so that adds nothing.
func TestAddedTimeIsEachRequestsOwnDifference(t *testing.T) {
	t.Parallel()
	got := newTwinned([]Sample{{Latency: 300, Twin: 100}, {Latency: 2050, Twin: 2000}})
	if got.Whole.Max != 2050 || got.Twin.Max != 2000 || got.Added.Max != 200 || got.Added.P50 != 50 {
		t.Errorf("got %+v", got)
	}
}

func TestAStalledDiskAndStolenTimeAreNamed(t *testing.T) {
	t.Parallel()
	start := time.Now().Add(-time.Hour)
	at := func(s float64) time.Time { return start.Add(seconds(s)) }
	cluster := target{syncs: &syncProbe{syncs: []timedSync{{at(-9), at(-1)}, {at(1), at(1.01)}, {at(9), at(10.5)}, {at(11), at(19)}}}}
	after := usage{at: at(10), cpu: 20 * time.Second, machine: coreTimes{busy: 30, stolen: 4, all: 80}}
	m := cluster.machineBetween(usage{at: start}, after, nil)
	if want := (Machine{Others: 1, Steal: 0.05, SlowestSync: 1500}); *m != want {
		t.Errorf("got %+v, want %+v", *m, want)
	}
	r := Report{Phases: []Phase{{Name: "calm", Machine: &Machine{Steal: 0.001, SlowestSync: 30}}, {Name: "rough", Machine: m}}}
	if got := r.machineRemarks(); len(got) != 2 || strings.Contains(strings.Join(got, " "), "calm") {
		t.Errorf("got %q", got)
	}
}
