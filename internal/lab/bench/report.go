package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench/model"
)

// Report is the outcome of a run. Its JSON is what --json prints.
type Report struct {
	Workload string    `json:"workload"`
	Shape    string    `json:"shape"`
	Started  time.Time `json:"started"`
	Cores    int       `json:"cores"` // Cores is the count on the machine that ran the benchmark.
	Nodes    int       `json:"nodes"`
	Workers  int       `json:"workers"`
	Actors   int       `json:"actors"`

	// Touched and Changed are the bytes that each request asks for.
	Touched int64 `json:"touched_bytes"`
	Changed int64 `json:"changed_bytes"`
	// LiveBytes is the guests' data. StoreBytes is one copy of the store, with the root file system.
	LiveBytes  int64 `json:"live_bytes"`
	StoreBytes int64 `json:"store_bytes,omitempty"`

	Phases []Phase `json:"phases"`
	// Pooled has rows that each sum up several phases.
	Pooled     []Row       `json:"pooled,omitempty"`
	TurnPhases []TurnPhase `json:"turn_phases,omitempty"`
	Floors     []Floor     `json:"floors,omitempty"`
	Stock      *Stock      `json:"peer,omitempty"`
	Capped     *Capped     `json:"capped,omitempty"`
	Idle       *IdleCost   `json:"idle,omitempty"`
	Forks      *ForkCost   `json:"forks,omitempty"`
	Tools      []ToolTimes `json:"tools,omitempty"`
	Notes      []string    `json:"notes,omitempty"`
	Rollbacks  uint64      `json:"rollbacks"`
	// Tables are shown after the report's own.
	Tables []Table `json:"tables,omitempty"`

	mu      sync.Mutex
	Checked int      `json:"checked"` // Checked counts the answers that were compared with the model. It is guarded by mu.
	Wrong   []string `json:"wrong"`   // Wrong describes each answer that differed. It is guarded by mu.
}

// Phase is a stretch of load of one kind.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// Offered and Goodput count the requests that were due, and that were answered, in each second.
	Offered float64 `json:"offered_per_s"`
	Goodput float64 `json:"goodput_per_s"`
	// FloorGoodput is the goodput that the same arrivals would have had if wakes were free.
	FloorGoodput float64     `json:"floor_goodput_per_s,omitempty"`
	WorkerTime   *WorkerTime `json:"worker_ms,omitempty"`
	// Machine is known only if the benchmark started the cluster.
	Machine *Machine `json:"machine,omitempty"`
	// Serving is the share of the workers' time that guests spent on requests.
	Serving float64 `json:"serving_share"`
	// Saving is the share that they spent saving, or waiting on a save.
	Saving float64 `json:"saving_share"`
	// Processors is how many processors the whole cluster kept busy, on average. It is known only if the benchmark started the cluster.
	Processors float64        `json:"processors,omitempty"`
	Retries    map[string]int `json:"retries,omitempty"` // Retries counts them by error code.

	// Rows are all requests, then each Torpor-Woke-From, then each group, then the first wakes.
	Rows   []Row   `json:"rows"`
	Pause  *Spread `json:"pause_ms,omitempty"`
	Cost   Cost    `json:"per_request"`
	Tenths []Tenth `json:"tenths,omitempty"`

	Counters map[string]float64 `json:"counters"` // Counters has the growth of each counter in /metrics.
	Samples  []Sample           `json:"samples"`
}

// Row sums up some requests.
type Row struct {
	Name     string  `json:"name"`
	Requests int     `json:"requests"`
	Unserved int     `json:"unserved"`
	Latency  Spread  `json:"latency_ms"`
	Pause    *Spread `json:"pause_ms,omitempty"`
	// Floor is what Latency would have been if wakes were free.
	Floor   *Spread  `json:"floor_ms,omitempty"`
	Twinned *Twinned `json:"against_twin,omitempty"`
	// Timing is the mean of each of timingParts, so that they add up.
	Timing map[string]Millis `json:"mean_timing_ms"`
}

// timingParts are Server-Timing's names. "other" is the rest: the network, the routers and retries.
var timingParts = []string{"queue", "lease", "restore", "actor", "other"}

// Spread is a distribution.
type Spread struct {
	P50 Millis `json:"p50"`
	P90 Millis `json:"p90"`
	P99 Millis `json:"p99"`
	Max Millis `json:"max"`
}

// MinForP99 is the fewest samples whose p99 is shown. That of fewer is only their worst, or their second or third worst.
const MinForP99 = 300

// p99Of returns the p99 of so many samples, as a table's cell.
func (s Spread) p99Of(samples int) string {
	if samples < MinForP99 {
		return "-"
	}
	return s.P99.String()
}

// Cost is what the cluster spent on a request, on average.
type Cost struct {
	Fetched   int64   `json:"fetched_bytes"`
	Reads     float64 `json:"store_reads"`
	CacheRead int64   `json:"cache_read_bytes"`
	Stored    int64   `json:"stored_bytes"` // Stored counts one copy.
	CPU       Millis  `json:"cpu_ms,omitempty"`
}

// Tenth is the first or the last tenth of a phase's requests. The two differ if an actor gets slower with age.
type Tenth struct {
	Name    string  `json:"name"`
	Latency Spread  `json:"latency_ms"`
	Pause   *Spread `json:"pause_ms,omitempty"`
	Cost    Cost    `json:"per_request"`
}

// Millis is a time in milliseconds. In JSON, never is null.
type Millis float64

// never is the latency of a request that was not served.
var never = Millis(math.Inf(1))

func millis(d time.Duration) Millis { return Millis(d.Seconds() * 1000) }

func (m Millis) seconds() float64 { return float64(m) / 1000 }

func (m Millis) String() string {
	switch {
	case m == never:
		return "never"
	case m < 100:
		return fmt.Sprintf("%.1f", float64(m))
	}
	return fmt.Sprintf("%.0f", float64(m))
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == never {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 2, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler. Without it, a request that was never served would be read as one that took no time.
func (m *Millis) UnmarshalJSON(text []byte) error {
	*m = never
	return json.Unmarshal(text, (*float64)(m)) // null changes nothing.
}

func mib(n int64) string {
	if n >= 10<<30 {
		return fmt.Sprintf("%.1f GiB", float64(n)/(1<<30))
	}
	return fmt.Sprintf("%.1f MiB", float64(n)/(1<<20))
}

// note adds a remark, which is printed below the tables.
func (r *Report) note(format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}

// describe fills in the workload's name and what its guests are like.
func (r *Report) describe(workload string, s model.Shape) {
	guest := "Python"
	if s.Objects {
		guest = "Node.js"
	}
	r.Workload = workload
	r.Touched = s.Touched()
	r.Changed = s.Changed()
	r.Shape = fmt.Sprintf("Each is %s with %d MiB of memory and %d MiB in %d files. "+
		"A request reads %s and rewrites %s in runs of %d KiB, reads %d files and edits %d.",
		guest, s.Memory>>20, (s.Size()-s.Memory)>>20, s.Files, mib(s.Read), mib(s.Rewrite), s.Run>>10, s.ReadFiles, s.EditFiles)
	if s.Varied {
		r.Shape += " Its memory is in three processes, and each request starts git, node or a shell, and uses other pages than the last."
	}
	if s.CollectEvery > 0 {
		r.Shape += fmt.Sprintf(" One request in %d collects the whole heap.", s.CollectEvery)
	}
}

// describeCrowd is describe for actors that have a warm template under them.
func (r *Report) describeCrowd(workload string, own, template model.Shape) {
	r.describe(workload, own)
	r.Shape += fmt.Sprintf(" Under each is a warm template of %d MiB.", template.Size()>>20)
}

// phase returns the first phase of a name, or nil.
func (r *Report) phase(name string) *Phase {
	if i := slices.IndexFunc(r.Phases, func(p Phase) bool { return p.Name == name }); i >= 0 {
		return &r.Phases[i]
	}
	return nil
}

// noteCheck counts an answer as checked, and as wrong if err is not nil.
func (r *Report) noteCheck(actor string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Checked++
	if err != nil {
		r.Wrong = append(r.Wrong, fmt.Sprintf("%s: %v", actor, err))
	}
}

// wokeFrom lists the values of Torpor-Woke-From, nearest first.
var wokeFrom = []string{"running", "memory", "disk", "remote", "template"}

// firstWakes names the row of the samples that have FirstWake set.
const firstWakes = "first wakes"

// newPhase sums up the requests that were due in the length of time after start.
func (r *run) newPhase(name string, start time.Time, length time.Duration, samples []Sample, before, after usage) Phase {
	p := Phase{Name: name, Seconds: length.Seconds(), Retries: map[string]int{}, Counters: after.since(before), Samples: samples}
	p.Saving = p.Counters["torpor_worker_saving_seconds_total"] / p.Seconds / float64(r.workers)
	p.Processors = after.processorsSince(before)
	p.Machine = r.machineBetween(before, after, samples)
	subsets := map[string][]Sample{}
	groups := []string{}
	for i := range samples {
		s := &samples[i]
		s.At = s.due.Sub(start).Seconds()
		for _, code := range s.Retries {
			p.Retries[code]++
		}
		subsets[s.From] = append(subsets[s.From], *s)
		if s.FirstWake {
			subsets[firstWakes] = append(subsets[firstWakes], *s)
		}
		if s.Group != "" {
			subsets[s.Group] = append(subsets[s.Group], *s)
			groups = append(groups, s.Group)
		}
	}
	slices.Sort(groups)
	p.Rows = []Row{newRow("all", samples)}
	for _, name := range slices.Concat(wokeFrom, slices.Compact(groups)) {
		if len(subsets[name]) > 0 {
			p.Rows = append(p.Rows, newRow(name, subsets[name]))
		}
	}
	if first := subsets[firstWakes]; len(first) > 0 {
		p.Rows = append(p.Rows, newRow(firstWakes, first))
	}
	p.Offered = float64(len(samples)) / p.Seconds
	p.Goodput, p.Serving = throughput(samples, 0, p.Seconds, r.workers)
	p.Pause = pauses(samples)
	p.Cost = newCost(len(samples), before, after)
	return p
}

// throughput returns the answers a second between two moments, and the share of workers' time that guests had then.
func throughput(samples []Sample, from, to float64, workers int) (goodput, serving float64) {
	for _, s := range samples {
		if s.Latency == never {
			continue
		}
		if from <= s.end() && s.end() <= to {
			goodput++
		}
		begin := s.end() - (s.Timing["actor"] + s.Hold).seconds()
		if inGuest := s.end() - begin; inGuest > 0 {
			// Nothing says when a guest was stalled, so that is spread over its time.
			serving += max(0, min(s.end(), to)-max(begin, from)) * (1 - s.Stalled.seconds()/inGuest)
		}
	}
	return goodput / (to - from), serving / (to - from) / float64(workers)
}

func newRow(name string, samples []Sample) Row {
	row := Row{Name: name, Requests: len(samples), Latency: spread(latencies(samples)), Pause: pauses(samples), Timing: map[string]Millis{}}
	row.Floor = floorOf(samples)
	row.Twinned = newTwinned(samples)
	for _, s := range samples {
		if s.Latency == never {
			row.Unserved++
			continue
		}
		row.Timing["other"] += s.Latency
		for _, part := range timingParts {
			row.Timing[part] += s.Timing[part]
			row.Timing["other"] -= s.Timing[part]
		}
	}
	for part := range row.Timing {
		row.Timing[part] /= Millis(row.Requests - row.Unserved)
	}
	return row
}

func newTenth(name string, samples []Sample, before, after usage) Tenth {
	return Tenth{Name: name, Latency: spread(latencies(samples)), Pause: pauses(samples), Cost: newCost(len(samples), before, after)}
}

func newCost(requests int, before, after usage) Cost {
	counters := after.since(before)
	n := float64(max(1, requests))
	return Cost{
		Fetched:   int64(counters["torpor_store_fetched_bytes_total"] / n),
		Reads:     counters["torpor_store_reads_total"] / n,
		CacheRead: int64(counters["torpor_cache_read_bytes_total"] / n),
		Stored:    int64(counters["torpor_store_stored_bytes_total"] / n),
		CPU:       max(0, millis(after.cpu-before.cpu)/Millis(n)),
	}
}

func latencies(samples []Sample) (all []Millis) {
	for _, s := range samples {
		all = append(all, s.Latency)
	}
	return all
}

// pauses returns the distribution of the pauses that followed the samples, or nil if there were none.
func pauses(samples []Sample) *Spread {
	var all []Millis
	for _, s := range samples {
		if s.Pause > 0 {
			all = append(all, s.Pause)
		}
	}
	if len(all) == 0 {
		return nil
	}
	return new(spread(all))
}

// spread takes percentiles by nearest rank, so each is a time that was really seen.
func spread(times []Millis) Spread {
	if len(times) == 0 {
		return Spread{}
	}
	sorted := slices.Sorted(slices.Values(times))
	at := func(percent int) Millis { return sorted[(len(sorted)*percent+99)/100-1] }
	return Spread{at(50), at(90), at(99), at(100)}
}
