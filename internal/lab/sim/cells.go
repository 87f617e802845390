package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// Cells share nothing, so each is a world of its own, and none can slow another here: only the fleet can test that.
// What this shows is what whole tenants of uneven size do to cells of equal size. The front is not modelled.

// cellsAtOnce bounds the RAM of a run, since a cell takes about 1 GiB for two simulated minutes.
const cellsAtOnce = 3

// CellsReport is the outcome of RunCells. Its JSON is what --json prints.
type CellsReport struct {
	Figures string `json:"figures"`
	Tenants int    `json:"tenants"`
	// All sums up the Cells. Its times are those of all their wakes together.
	All   CellFigures   `json:"all"`
	Cells []CellFigures `json:"cells"`
}

// CellFigures are those of Outcome, for one cell or for all.
type CellFigures struct {
	Active       int     `json:"active"`
	WakesPerS    float64 `json:"wakes_per_s"`
	Wakes        Row     `json:"wakes"`
	Violations   int     `json:"violations"`
	Overloaded   bool    `json:"overloaded"`
	RegistryPerS float64 `json:"registry_transactions_per_s"`
}

// RunCells plays the steady load on some cells. Each has the machines of cell, and on average its load.
func RunCells(ctx context.Context, cell Config, cells, tenants int) (*CellsReport, error) {
	if cells < 1 || tenants < cells {
		return nil, errors.New("give at least one cell, and a tenant for each")
	}
	if err := cell.complete(); err != nil { // This gives every cell the same RAM, whatever its load.
		return nil, err
	}
	r := &CellsReport{Figures: "simulated", Tenants: tenants, Cells: make([]CellFigures, cells)}
	wakes := make([][]time.Duration, cells)
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(cellsAtOnce)
	for i, share := range placeTenants(cells, tenants) {
		cfg := cell
		cfg.Seed += uint64(i)
		cfg.Rate *= share * float64(cells)
		cfg.Active = max(1, int(math.Round(float64(cell.Active*cells)*share)))
		cfg.Registered = max(cfg.Registered, cfg.Active)
		running.Go(func() (err error) {
			r.Cells[i], wakes[i], err = runCell(ctx, cfg)
			return err
		})
	}
	if err := running.Wait(); err != nil {
		return nil, err
	}
	for _, c := range r.Cells {
		r.All.Active += c.Active
		r.All.WakesPerS += c.WakesPerS
		r.All.Violations += c.Violations
		r.All.Overloaded = r.All.Overloaded || c.Overloaded
		r.All.RegistryPerS += c.RegistryPerS
	}
	r.All.Wakes = newRow("wakes", slices.Concat(wakes...))
	return r, nil
}

// runCell also returns the time of each wake.
func runCell(ctx context.Context, cfg Config) (_ CellFigures, wakes []time.Duration, _ error) {
	w := newWorld(cfg)
	if err := w.run(ctx); err != nil {
		return CellFigures{}, nil, err
	}
	for _, r := range w.meter.requests {
		if r.from != "running" {
			wakes = append(wakes, r.latency)
		}
	}
	o := w.outcome(checker.Check(&w.history))
	return CellFigures{cfg.Active, o.WakesPerS, o.Row("wakes"), o.Violations, o.StoppedAt > 0, o.RegistryPerS}, wakes, nil
}

// placeTenants returns each cell's share of the load. The nth tenant has 1/n of the first one's, and goes to the emptiest cell.
func placeTenants(cells, tenants int) []float64 {
	shares := make([]float64, cells)
	var sum float64
	for n := 1; n <= tenants; n++ {
		shares[slices.Index(shares, slices.Min(shares))] += 1 / float64(n)
		sum += 1 / float64(n)
	}
	for i := range shares {
		shares[i] /= sum
	}
	return shares
}

// WriteText prints a line for each cell, and one for all.
func (r *CellsReport) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintf(w, "SIMULATED: %d tenants in %d cells.\n\n", r.Tenants, len(r.Cells))
	fmt.Fprintln(w, "cell\tactive\twakes a second\tp50, ms\tp99, ms\tnever served\toverloaded\tbroken promises\ttransactions a second")
	line := func(name any, c CellFigures) {
		fmt.Fprintf(w, "%v\t%s\t%s\t%v\t%v\t%d\t%t\t%d\t%s\n", name, humanize.Comma(int64(c.Active)), number(c.WakesPerS),
			c.Wakes.P50, c.Wakes.P99, c.Wakes.Unserved, c.Overloaded, c.Violations, number(c.RegistryPerS))
	}
	for i, c := range r.Cells {
		line(i+1, c)
	}
	line("all", r.All)
	return w.Flush()
}
