package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
)

// Table is shown both as text and in HTML. Its first row is the heading, and its first column the labels.
type Table struct {
	Title string     `json:"title"`
	Rows  [][]string `json:"rows"`
}

// Add appends a row.
func (t *Table) Add(cells ...any) {
	var row []string
	for _, c := range cells {
		row = append(row, fmt.Sprint(c))
	}
	t.Rows = append(t.Rows, row)
}

func (r *Report) title() string {
	return fmt.Sprintf("%s: %s on %s, %s, %s", r.Workload, english.Plural(r.Actors, "actor", ""),
		english.Plural(r.Workers, "worker", ""), english.Plural(r.Nodes, "node", ""), english.Plural(r.Cores, "core", ""))
}

// tables returns those of the report's tables that have more than a heading.
func (r *Report) tables() []Table {
	all := []Table{
		r.idleTable(), r.forkTable(), r.latencyTable(), r.twinTable(), r.slowestTable(), r.toolTable(), r.durableTable(), r.costTable(),
		r.floorTable(), r.stockTable(), r.loadTable(), r.workerTable(), r.machineTable(), r.ageingTable(),
		r.turnTable(), r.wordTable(), r.turnCostTable(),
	}
	all = append(all, r.Tables...)
	return slices.DeleteFunc(all, func(t Table) bool { return len(t.Rows) == 1 })
}

func (r *Report) latencyTable() Table {
	t := Table{Title: "Wake to answer, and the mean of each part (ms)"}
	if len(r.Tools) > 0 {
		t.Title = "Time added to the tool's own, and the mean of each part (ms)"
	}
	t.Add("phase / woke from", "requests", "p50", "p90", "p99", "max", "floor p99", "floor max", "queue", "lease", "restore", "actor", "other")
	addRow := func(label string, row Row) {
		latency := row.Latency
		parts := row.Timing
		floorP99, floorMax := "-", "-"
		if row.Floor != nil {
			floorP99, floorMax = row.Floor.p99Of(row.Requests), row.Floor.Max.String()
		}
		t.Add(label, row.Requests, latency.P50, latency.P90, latency.p99Of(row.Requests), latency.Max, floorP99, floorMax,
			parts["queue"], parts["lease"], parts["restore"], parts["actor"], parts["other"])
	}
	for _, p := range r.Phases {
		// If the only subset has every request, its line would repeat the phase's.
		if len(p.Rows) == 2 && p.Rows[1].Requests == p.Rows[0].Requests {
			addRow(p.Name+" / "+p.Rows[1].Name, p.Rows[1])
			continue
		}
		addRow(p.Name, p.Rows[0])
		for _, row := range p.Rows[1:] {
			addRow("  "+row.Name, row)
		}
	}
	for _, row := range r.Pooled {
		addRow(row.Name, row)
	}
	return t
}

func (r *Report) costTable() Table {
	t := Table{Title: fmt.Sprintf("Cost of a request, which touches %s and changes %s", mib(r.Touched), mib(r.Changed))}
	if r.Touched == 0 {
		t.Title = "Cost of a request"
	}
	t.Add("phase", "fetched", "reads", "from cache", "stored", "CPU ms", "pause p50", "pause p99")
	for _, p := range r.Phases {
		c := p.Cost
		p50, p99 := pauseCells(p.Pause, len(p.Samples))
		t.Add(p.Name, mib(c.Fetched), fmt.Sprintf("%.0f", c.Reads), mib(c.CacheRead), mib(c.Stored), orDash(c.CPU), p50, p99)
		for _, row := range p.Rows {
			if strings.HasPrefix(row.Name, scaleGroup) {
				p50, p99 := pauseCells(row.Pause, row.Requests)
				t.Add("  "+row.Name, "", "", "", "", "", p50, p99)
			}
		}
	}
	return t
}

func (r *Report) loadTable() Table {
	t := Table{Title: "Load"}
	t.Add("phase", "seconds", "offered/s", "answered/s", "floor", "workers serving", "saving", "processors", "unserved", "retried")
	for _, p := range r.Phases {
		t.Add(p.Name, fmt.Sprintf("%.0f", p.Seconds), fmt.Sprintf("%.1f", p.Offered),
			fmt.Sprintf("%.1f", p.Goodput), tenthsOrDash(p.FloorGoodput),
			fmt.Sprintf("%.0f%%", 100*p.Serving), fmt.Sprintf("%.1f%%", 100*p.Saving), tenthsOrDash(p.Processors),
			p.Rows[0].Unserved, counts(p.Retries))
	}
	return t
}

func (r *Report) ageingTable() Table {
	t := Table{Title: "Ageing (ms)"}
	t.Add("phase", "p50", "p90", "pause p50", "reads", "fetched", "stored")
	for _, p := range r.Phases {
		for _, tenth := range p.Tenths {
			pause, _ := pauseCells(tenth.Pause, 0)
			t.Add(p.Name+", "+tenth.Name, tenth.Latency.P50, tenth.Latency.P90, pause,
				fmt.Sprintf("%.0f", tenth.Cost.Reads), mib(tenth.Cost.Fetched), mib(tenth.Cost.Stored))
		}
	}
	return t
}

func pauseCells(s *Spread, samples int) (p50, p99 string) {
	if s == nil {
		return "-", "-"
	}
	return s.P50.String(), s.p99Of(samples)
}

func tenthsOrDash(n float64) string {
	if n == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", n)
}

func orDash(m Millis) string {
	if m == 0 {
		return "-"
	}
	return m.String()
}

func counts(byName map[string]int) string {
	if len(byName) == 0 {
		return "0"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		parts = append(parts, fmt.Sprint(byName[name], " ", name))
	}
	return strings.Join(parts, ", ")
}

// remarks returns what a reader must know beside the tables.
func (r *Report) remarks() []string {
	lines := slices.Concat(r.Notes, r.Capped.remarks(), r.turnRemarks(), r.machineRemarks())
	if len(r.Phases) > 0 {
		lines = append(lines, fmt.Sprintf("A row of fewer than %d requests has no p99.", MinForP99))
	}
	for _, p := range r.Phases {
		if i := slices.IndexFunc(p.Samples, func(s Sample) bool { return s.Error != "" }); i >= 0 {
			lines = append(lines, fmt.Sprintf("The first request unserved in %q: %s", p.Name, p.Samples[i].Error))
		}
	}
	if r.StoreBytes > 0 && r.LiveBytes == 0 {
		lines = append(lines, fmt.Sprintf("At the end, a copy of the store took %s.", mib(r.StoreBytes)))
	} else if r.StoreBytes > 0 {
		lines = append(lines, fmt.Sprintf("At the end, a copy of the store took %s, for %s of data and the root file system.",
			mib(r.StoreBytes), mib(r.LiveBytes)))
	}
	lines = append(lines, fmt.Sprintf("%d answers were checked against the model, and %d were wrong. There were %d rollbacks.",
		r.Checked, len(r.Wrong), r.Rollbacks))
	return append(lines, r.Wrong[:min(5, len(r.Wrong))]...)
}

// WriteText writes the report as tables.
func (r *Report) WriteText(w io.Writer) error {
	var b strings.Builder
	fmt.Fprintf(&b, "%s\n%s\n", r.title(), r.Shape)
	for _, t := range r.tables() {
		widths := make([]int, len(t.Rows[0]))
		for _, row := range t.Rows {
			for i, cell := range row {
				widths[i] = max(widths[i], len(cell))
			}
		}
		fmt.Fprintf(&b, "\n%s\n", t.Title)
		for _, row := range t.Rows {
			fmt.Fprintf(&b, "  %-*s", widths[0], row[0])
			for i, cell := range row[1:] {
				fmt.Fprintf(&b, "  %*s", widths[i+1], cell)
			}
			b.WriteByte('\n')
		}
	}
	_, err := fmt.Fprintf(w, "%s\n%s\n", &b, strings.Join(r.remarks(), "\n"))
	return err
}
