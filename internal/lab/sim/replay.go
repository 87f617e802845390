package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// Bench is the part of what `torpor bench packed --json` prints that a replay needs.
type Bench struct {
	// OldProtocol marks a run from when nodes released each saved sleeper, and no answer waited for the catalog.
	// They neither lowered nor filled a guest.
	OldProtocol bool `json:"old_protocol"`

	Workload              string
	Cores, Nodes, Workers int
	Actors                int
	Touched               int64 `json:"touched_bytes"`
	Phases                []struct {
		Seconds float64
		Cost    struct {
			Stored int64   `json:"stored_bytes"`
			CPU    float64 `json:"cpu_ms"`
		} `json:"per_request"`
		Samples []sample
	}
}

type sample struct {
	Actor   string
	At      float64
	Latency *float64           `json:"latency_ms"` // Latency is nil if the request was never served.
	Hold    float64            `json:"hold_ms"`
	From    string             `json:"woke_from"`
	Timing  map[string]float64 `json:"timing_ms"`
}

// ReadBench reads a report.
func ReadBench(r io.Reader) (*Bench, error) {
	var b Bench
	if err := json.NewDecoder(r).Decode(&b); err != nil {
		return nil, err
	}
	if b.Workload != "packed" || len(b.Phases) != 1 || len(b.Phases[0].Samples) == 0 || b.Phases[0].Cost.CPU == 0 {
		return nil, errors.New("give what `torpor bench packed --json` prints, for one rate and a cluster that it started")
	}
	return &b, nil
}

// row sums up the real requests that woke from a tier, or all of them.
func (b *Bench) row(name string) Row {
	var times []time.Duration
	for _, s := range b.Phases[0].Samples {
		if name == "all" && s.Latency == nil {
			times = append(times, forever)
		} else if name == "all" || name == s.From {
			times = append(times, seconds(*s.Latency/1000))
		}
	}
	return newRow(name, times)
}

// part returns the median of one part of Server-Timing in a tier.
func (b *Bench) part(tier, name string) time.Duration {
	var times []time.Duration
	for _, s := range b.Phases[0].Samples {
		if s.From == tier {
			times = append(times, seconds(s.Timing[name]/1000))
		}
	}
	return seconds(float64(newRow(name, times).P50) / 1000)
}

// config gives c the benchmark's cluster and requests, and leaves its costs.
func (b *Bench) config(c Config) Config {
	c.Scenario = "replay"
	c.replay = b
	c.oneHost = true
	c.oldProtocol = b.OldProtocol
	c.Length = seconds(b.Phases[0].Seconds)
	c.Nodes = b.Nodes
	c.Workers = b.Workers
	c.Cores = b.Cores
	c.Registered = b.Actors
	c.Active = b.Actors
	return c
}

// replay returns the benchmark's own requests. Its actors begin in the cache of the node that filled them.
func (w *world) replay() (arrivals []workload.Arrival) {
	index := map[string]int{}
	for _, s := range w.cfg.replay.Phases[0].Samples {
		if _, ok := index[s.Actor]; !ok {
			index[s.Actor] = len(index)
			a := w.simActor(index[s.Actor])
			a.rec.LastNode = a.servers[0].name
			a.servers[0].cache.add(a, a.rec.Head.Root, w.cfg.Actor.Memory, w.cfg.Actor.Memory)
		}
		arrivals = append(arrivals, workload.Arrival{At: seconds(s.At), Hold: seconds(s.Hold / 1000), Actor: index[s.Actor]})
	}
	return workload.Sort(arrivals)
}

// Fit finds the costs of the machine and the guest that a benchmark ran with. It replays
// that run, and moves each cost towards the one figure that it decides. No p99 is among those.
func Fit(ctx context.Context, b *Bench) (Config, error) {
	const rounds = 24
	ram := b.row("memory")
	disk := b.row("disk")
	cost := b.Phases[0].Cost
	if ram.Requests < 20 || disk.Requests < 20 {
		return Config{}, errors.New("it takes 20 wakes from RAM and 20 from disk: run for longer, or change --node-memory")
	}
	c := b.config(Target("replay"))
	c.Actor = Shape{Memory: 32 * mib, Sandbox: 40 * mib, WorkingSet: 3 * b.Touched, Fresh: b.Touched / 4, Faults: 30, Stored: cost.Stored}
	c.NodeMemory = 400 * mib
	c.Link = 40e9 / 8
	c.RoundTrip = 100 * time.Microsecond
	k := &c.Costs
	k.RegistryWrite = b.part("running", "lease")
	k.RegistryRead = k.RegistryWrite
	k.Restore = b.part("disk", "restore")
	k.Warm = b.part("memory", "actor")
	k.Load = b.part("disk", "actor") / 2
	for round := range rounds {
		c.Seed = uint64(round)
		o, err := simulate(ctx, c)
		if err != nil {
			return c, err
		}
		// Later rounds move less, so that the end is a mean over several seeds.
		towards := func(real, simulated float64) float64 {
			return math.Pow(min(max(real/simulated, 0.5), 2), 6/float64(6+round))
		}
		simRAM, simDisk := o.Row("memory"), o.Row("disk")
		k.Warm = scale(k.Warm, towards(float64(ram.P50), float64(simRAM.P50)))
		cold := towards(float64(disk.P50-ram.P50), float64(max(simDisk.P50-simRAM.P50, 1)))
		k.Restore = scale(k.Restore, cold)
		k.Load = scale(k.Load, cold)
		k.Spread *= towards(float64(ram.P90/ram.P50+disk.P90/disk.P50), float64(simRAM.P90/simRAM.P50+simDisk.P90/max(simDisk.P50, 1)))
		k.Upkeep = scale(k.Upkeep, towards(cost.CPU/1000*float64(len(b.Phases[0].Samples)), o.CPU*float64(c.Cores)*c.Length.Seconds()))
		c.NodeMemory = int64(float64(c.NodeMemory) * math.Sqrt(towards(float64(simDisk.Requests+1), float64(disk.Requests))))
	}
	return c, nil
}

// Comparison sets a real run beside its replay.
type Comparison struct {
	Real      []Row `json:"real"`
	Simulated []Row `json:"simulated"`
}

// Compare replays a benchmark with the costs that Fit found. A p99 of a few hundred
// requests is noisy, so each figure is the median of several seeds.
func Compare(ctx context.Context, fitted Config, b *Bench) (*Comparison, error) {
	const seeds = 5
	c := b.config(fitted)
	outcomes := make([]Outcome, seeds)
	for i := range outcomes {
		var err error
		c.Seed = uint64(i)
		if outcomes[i], err = simulate(ctx, c); err != nil {
			return nil, err
		}
	}
	var cmp Comparison
	for _, name := range []string{"all", "running", "memory", "disk", "remote"} {
		median := func(of func(Row) Millis) Millis {
			var all []Millis
			for _, o := range outcomes {
				all = append(all, of(o.Row(name)))
			}
			slices.Sort(all)
			return all[seeds/2]
		}
		cmp.Real = append(cmp.Real, b.row(name))
		cmp.Simulated = append(cmp.Simulated, Row{
			Name:     name,
			Requests: int(median(func(r Row) Millis { return Millis(r.Requests) })),
			Unserved: int(median(func(r Row) Millis { return Millis(r.Unserved) })),
			P50:      median(func(r Row) Millis { return r.P50 }),
			P90:      median(func(r Row) Millis { return r.P90 }),
			P99:      median(func(r Row) Millis { return r.P99 }),
			Max:      median(func(r Row) Millis { return r.Max }),
		})
	}
	return &cmp, nil
}

// WriteText prints a table.
func (c *Comparison) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintln(w, "ms, real and simulated\trequests\tp50\tp90\tp99")
	for i, a := range c.Real {
		b := c.Simulated[i]
		pair := func(x, y Millis) string { return fmt.Sprintf("%v  %v (%+.0f%%)", x, y, 100*(y/max(x, 1)-1)) }
		fmt.Fprintf(w, "%s\t%d  %d\t%s\t%s\t%s\n", a.Name, a.Requests, b.Requests, pair(a.P50, b.P50), pair(a.P90, b.P90), pair(a.P99, b.P99))
	}
	return w.Flush()
}
