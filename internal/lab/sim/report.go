package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// Report is the outcome of a scenario. Its JSON is what --json prints. All of it is simulated.
type Report struct {
	Figures    string  `json:"figures"`
	Scenario   string  `json:"scenario"`
	Seed       uint64  `json:"seed"`
	Seconds    float64 `json:"simulated_seconds"`
	Registered int     `json:"registered"`
	Active     int     `json:"active"`
	Workers    int     `json:"workers"`
	Nodes      int     `json:"nodes"`
	Cores      int     `json:"node_cores"`
	NodeMemory int64   `json:"node_memory_bytes"`
	LinkGbit   float64 `json:"link_gbit_per_s"`
	// WholeImages is what the storm would have fetched, had each wake fetched all of its memory.
	WholeImages int64 `json:"storm_whole_image_bytes,omitempty"`

	Outcome
	Naive Outcome `json:"naive"`
}

// Outcome has the figures of one policy.
type Outcome struct {
	// A wake is a request that did not find its actor running.
	WakesPerS float64 `json:"wakes_per_s"`
	WakeP50   Millis  `json:"wake_p50_ms"`
	WakeP99   Millis  `json:"wake_p99_ms"`
	RemoteP99 Millis  `json:"remote_p99_ms"`
	// Refused counts the answers 503 and 429. Unserved counts the requests whose clients gave up.
	Refused        int      `json:"refused"`
	SlowestRefusal Millis   `json:"slowest_refusal_ms"`
	Unserved       int      `json:"unserved"`
	Rollbacks      uint64   `json:"rollbacks"`
	Violations     int      `json:"violations"`
	Broken         []string `json:"first_violations,omitempty"`
	// StoppedAt is set if the load was cut short, because the cluster was hopelessly behind.
	StoppedAt float64 `json:"overloaded_at_s,omitempty"`

	Bytes
	StormFetched int64   `json:"storm_fetched_bytes,omitempty"`
	MostInRAM    int     `json:"most_actors_in_ram"`
	CPU          float64 `json:"cpu_share"`
	RegistryPerS float64 `json:"registry_transactions_per_s"`
	Attempts     float64 `json:"attempts_per_request"`

	Rows     []Row    `json:"rows"`
	Timeline []Moment `json:"timeline"`
}

// Bytes are those read from the store, written to it (one copy), and sent between machines.
type Bytes struct {
	Fetched int64 `json:"fetched_bytes"`
	Stored  int64 `json:"stored_bytes"`
	Network int64 `json:"network_bytes"`
}

// Row sums up some requests.
type Row struct {
	Name     string `json:"name"`
	Requests int    `json:"requests"`
	Unserved int    `json:"unserved"`
	P50      Millis `json:"p50_ms"`
	P90      Millis `json:"p90_ms"`
	P99      Millis `json:"p99_ms"`
	Max      Millis `json:"max_ms"`
}

// Moment is a sixtieth of a run.
type Moment struct {
	At       float64 `json:"at_s"`
	Offered  float64 `json:"offered_per_s"`
	Answered float64 `json:"answered_per_s"`
	Refused  float64 `json:"refused_per_s"`
	P99      Millis  `json:"p99_ms"` // P99 covers the requests that were due in the moment.
	Busy     float64 `json:"busy_workers"`
	Waiting  float64 `json:"waiting_actors"`
	Fetched  float64 `json:"fetched_bytes_per_s"`
}

// Millis is a time in milliseconds.
type Millis float64

// Never is the time of a request that was not served. JSON has no infinity.
const Never Millis = 1e9

func millis(d time.Duration) Millis { return min(Millis(round(d.Seconds()*1000)), Never) }

func (m Millis) String() string {
	if m == Never {
		return "never"
	}
	return number(float64(m))
}

func number(x float64) string {
	if x < 10 {
		return humanize.FtoaWithDigits(x, 2)
	}
	return humanize.Comma(int64(x + 0.5))
}

func newReport(c Config) *Report {
	r := &Report{
		Figures:    "simulated",
		Scenario:   c.Scenario,
		Seed:       c.Seed,
		Seconds:    c.Length.Seconds(),
		Registered: c.Registered,
		Active:     c.Active,
		Workers:    c.Workers,
		Nodes:      c.Nodes,
		Cores:      c.Cores,
		NodeMemory: c.NodeMemory,
		LinkGbit:   c.Link * 8 / 1e9,
	}
	if c.Scenario == "storm" {
		r.WholeImages = int64(c.Storm) * c.Actor.Memory
	}
	return r
}

// Row returns the row of that name, which is empty if there were no such requests.
func (o *Outcome) Row(name string) Row {
	if i := slices.IndexFunc(o.Rows, func(r Row) bool { return r.Name == name }); i >= 0 {
		return o.Rows[i]
	}
	return Row{Name: name}
}

// goodput returns the answers a second in each step of thrash.
func (o *Outcome) goodput() string {
	var steps []string
	for step := range slices.Chunk(o.Timeline, moments/len(workload.ThrashLoads)) {
		var sum float64
		for _, m := range step {
			sum += m.Answered
		}
		steps = append(steps, number(sum/float64(len(step))))
	}
	return strings.Join(steps, "  ")
}

// WriteText prints the two policies side by side, and draws their timelines.
func (r *Report) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	count := func(n int) string { return humanize.Comma(int64(n)) }
	bytes := func(n int64) string { return humanize.Bytes(uint64(n)) }
	fmt.Fprintf(w, "SIMULATED: %s for %v, seed %d. %s actors, of which %s are active, on %s workers.\n",
		r.Scenario, seconds(r.Seconds), r.Seed, count(r.Registered), count(r.Active), count(r.Workers))
	fmt.Fprintf(w, "%s nodes, each with %d cores, %s of RAM for guests and %s Gbit/s.\n\n\tTorpor\tnaive\n",
		count(r.Nodes), r.Cores, humanize.IBytes(uint64(r.NodeMemory)), number(r.LinkGbit))
	line := func(name string, of func(*Outcome) any) {
		fmt.Fprintf(w, "%s\t%v\t%v\n", name, of(&r.Outcome), of(&r.Naive))
	}
	if r.StoppedAt+r.Naive.StoppedAt > 0 {
		line("overloaded", func(o *Outcome) any {
			if o.StoppedAt == 0 {
				return "no"
			}
			return fmt.Sprintf("YES: stopped at %.0f s", o.StoppedAt)
		})
	}
	line("wakes a second", func(o *Outcome) any { return number(o.WakesPerS) })
	line("wake p50, p99 in ms", func(o *Outcome) any { return fmt.Sprint(o.WakeP50, "  ", o.WakeP99) })
	line("refusals, and the slowest in ms", func(o *Outcome) any { return fmt.Sprint(count(o.Refused), "  ", o.SlowestRefusal) })
	line("never served", func(o *Outcome) any { return count(o.Unserved) })
	line("rollbacks", func(o *Outcome) any { return o.Rollbacks })
	line("broken promises", func(o *Outcome) any { return o.Violations })
	line("fetched, stored, over links", func(o *Outcome) any { return bytes(o.Fetched) + "  " + bytes(o.Stored) + "  " + bytes(o.Network) })
	if r.WholeImages > 0 {
		line("fetched by the storm, of "+bytes(r.WholeImages), func(o *Outcome) any { return bytes(o.StormFetched) })
	}
	if r.Scenario == "thrash" {
		line("answers a second in each step", func(o *Outcome) any { return o.goodput() })
	}
	line("most actors in RAM", func(o *Outcome) any { return count(o.MostInRAM) })
	line("cores in use", func(o *Outcome) any { return fmt.Sprintf("%.0f%%", 100*o.CPU) })
	line("registry transactions a second", func(o *Outcome) any { return number(o.RegistryPerS) })
	line("attempts for each request", func(o *Outcome) any { return number(o.Attempts) })

	fmt.Fprint(w, "\nms\trequests\tp50\tp90\tp99\tmax\tnaive: requests\tp50\tp99\n")
	for _, row := range r.Rows {
		naive := r.Naive.Row(row.Name)
		fmt.Fprintf(w, "%s\t%s\t%v\t%v\t%v\t%v\t%s\t%v\t%v\n", row.Name, count(row.Requests), row.P50, row.P90, row.P99, row.Max,
			count(naive.Requests), naive.P50, naive.P99)
	}

	fmt.Fprintf(w, "\n\t\tfrom 0 to %v\tat most\n", seconds(r.Seconds))
	r.draw(w, "offered/s", func(m Moment) float64 { return m.Offered })
	r.draw(w, "answered/s", func(m Moment) float64 { return m.Answered })
	r.draw(w, "refused/s", func(m Moment) float64 { return m.Refused })
	r.draw(w, "p99 ms", func(m Moment) float64 { return float64(m.P99) })
	r.draw(w, "busy workers", func(m Moment) float64 { return m.Busy })
	r.draw(w, "waiting actors", func(m Moment) float64 { return m.Waiting })
	r.draw(w, "fetched MB/s", func(m Moment) float64 { return m.Fetched / 1e6 })
	return w.Flush()
}

// draw writes a line of bars for each policy, both on one scale. A ! stands for never.
func (r *Report) draw(w io.Writer, name string, of func(Moment) float64) {
	bars := []rune(" ▁▂▃▄▅▆▇█")
	top := 1e-9
	for _, m := range slices.Concat(r.Timeline, r.Naive.Timeline) {
		if of(m) != float64(Never) {
			top = max(top, of(m))
		}
	}
	for i, o := range []*Outcome{&r.Outcome, &r.Naive} {
		var line []rune
		var most float64
		for _, m := range o.Timeline {
			most = max(most, of(m))
			if of(m) > top {
				line = append(line, '!')
			} else {
				line = append(line, bars[int(of(m)/top*8+0.99)])
			}
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%v\n", []string{name, ""}[i], []string{"Torpor", "naive"}[i], string(line), Millis(most))
	}
}
