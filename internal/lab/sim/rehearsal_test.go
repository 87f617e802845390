package sim

import (
	"fmt"
	"testing"
	"time"
)

// rehearsed returns some servers of the rehearsals in journal/full-count.md. The costs are from the first of those, on five servers.
// journal/simulator.md says how they were chosen.
func rehearsed(servers, active int, wakes float64) Config {
	const ms = time.Millisecond
	c := Target("steady")
	c.Length = 5 * time.Minute
	c.Nodes = servers
	c.Workers = 12 * servers
	c.Active = active
	c.Registered = max(c.Registered, 50*active)
	c.Rate = wakes
	c.Cores = 8
	c.NodeMemory = max(int64(active)*32*mib/5/int64(servers)-550*mib, 384*mib) // A node keeps 550 MiB for itself.
	c.RoundTrip = 2 * ms
	c.Actor = Shape{Memory: 12 * mib, Sandbox: 35 * mib, WorkingSet: 11 * mib, Fresh: mib, Faults: 30, Stored: 2 * mib}
	c.Costs.RegistryRead = 5 * ms
	c.Costs.RegistryWrite = 7 * ms
	c.Costs.Restore = 18 * ms
	c.Costs.Load = 18 * ms
	c.Costs.Warm = 35 * ms
	c.Costs.Upkeep = 600 * ms
	c.Costs.Spread = 0.4
	return c
}

func logOutcome(t testing.TB, c Config) {
	o, err := simulate(t.Context(), c)
	if err != nil || o.Violations > 0 {
		t.Fatal(err, o.Broken)
	}
	t.Logf("%.0f wakes/s, %.0f%% busy, %.0f transactions/s, %d refused, overloaded at %.0f s: %v",
		o.WakesPerS, 100*o.CPU, o.RegistryPerS, o.Refused, o.StoppedAt, o.Rows)
}

// This is the rehearsal on 16 machines, which the costs were not fitted to.
func BenchmarkSecondRehearsal(b *testing.B) {
	for _, run := range []struct {
		scenario string
		wakes    float64
	}{{"steady", 39}, {"steady", 56}, {"steady", 81}, {"storm", 56}} {
		b.Run(fmt.Sprint(run.scenario, run.wakes), func(b *testing.B) {
			c := rehearsed(11, 3438, run.wakes)
			c.Scenario = run.scenario
			c.Storm = 1290
			logOutcome(b, c)
		})
	}
}

func BenchmarkRehearsedMachines(b *testing.B) {
	for _, size := range []struct {
		scenario string
		servers  int
		times    float64
		writes   float64
	}{
		{"steady", 155, 1, 7000},
		{"steady", 1000, 1, 7000},
		{"storm", 1000, 1, 7000},
		{"stall", 1000, 1, 7000},
		{"steady", 1000, 4, 7000},
		{"steady", 1000, 10, 7000},
		{"steady", 1000, 10, 21_000},
	} {
		b.Run(fmt.Sprintf("%s,servers=%d,times=%.0f,writes=%.0f", size.scenario, size.servers, size.times, size.writes), func(b *testing.B) {
			c := rehearsed(size.servers, int(40_000*size.times), 600*size.times)
			c.Scenario = size.scenario
			c.Workers = int(1500 * size.times)
			c.Length = seconds(max(180/size.times, 30))
			c.Costs.Writes = size.writes
			logOutcome(b, c)
		})
	}
}
