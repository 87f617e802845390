package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/lab/bench/stock"
)

// Stock is what stock gVisor did with the same guest, and how Torpor's `store` phase compares.
type Stock struct {
	// Wake sums up the wakes. The part "restore" of its timing includes Fetch.
	Wake  Row    `json:"wake"`
	Fetch Spread `json:"fetch_ms"`
	Pause Spread `json:"pause_ms"`
	Cost  Cost   `json:"per_request"`
	// Ratios are stock gVisor's figures divided by Torpor's. Times are medians, and bytes are means.
	Ratios struct {
		Wake    float64 `json:"wake"`
		Pause   float64 `json:"pause"`
		Fetched float64 `json:"fetched"`
		Stored  float64 `json:"stored"`
	} `json:"ratios"`
	Samples []Sample `json:"samples"`
}

// measureStock pauses and wakes one actor of stock gVisor several times, while Torpor's actors are idle.
func (f Full) measureStock(ctx context.Context, r *run) (err error) {
	r.progress.begin("starting the peer", 0)
	rootfs, err := os.Open(r.rootfs)
	if err != nil {
		return err
	}
	defer rootfs.Close()
	spec, script := guest(f.shape(0))
	owner, _ := r.owner(true)
	a, err := stock.Start(ctx, stock.Config{
		Runsc:   f.Runsc,
		TempDir: tempRoot(),
		Root:    io.MultiReader(script, rootfs),
		Command: spec.Command,
		Port:    spec.Port,
		Store:   r.store,
		Owner:   owner,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.Close()) }()
	m := model.New(f.shape(0), rand.New(rand.NewPCG(r.rand.Uint64(), 0)))
	if err := a.Post(ctx, "/fill", m.Layout, new(any)); err != nil {
		return err
	}

	r.progress.begin("peer", f.StockWakes+1)
	p := new(Stock)
	var fetches []Millis
	for i := range f.StockWakes + 1 {
		s, err := r.stockCycle(ctx, a, m)
		if err != nil {
			return err
		}
		r.progress.addSample(s)
		if i > 0 { // The first wake is left out, as it is for Torpor.
			p.Samples = append(p.Samples, s)
			fetches = append(fetches, s.Timing["fetch"])
			p.Cost.Stored += a.Size() / int64(f.StockWakes)
		}
	}
	var audit model.Audit
	if err := a.Post(ctx, "/audit", m.Layout, &audit); err != nil {
		return err
	}
	r.report.noteCheck("the peer", m.CheckAudit(audit))

	p.Wake = newRow("peer", p.Samples)
	p.Fetch = spread(fetches)
	p.Pause = *pauses(p.Samples)
	p.Cost.Fetched = p.Cost.Stored // A wake fetches the whole image.
	ours := r.report.phase("store")
	p.Ratios.Wake = float64(p.Wake.Latency.P50 / ours.Rows[0].Latency.P50)
	p.Ratios.Pause = float64(p.Pause.P50 / ours.Pause.P50)
	p.Ratios.Fetched = float64(p.Cost.Fetched) / float64(max(1, ours.Cost.Fetched))
	p.Ratios.Stored = float64(p.Cost.Stored) / float64(max(1, ours.Cost.Stored))
	r.report.Stock = p
	return nil
}

// stockCycle pauses stock gVisor's actor, and wakes it with a request. What a node could do in between is not timed.
func (r *run) stockCycle(ctx context.Context, a *stock.Actor, m *model.Model) (Sample, error) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Minute)
	defer cancel()
	pause, err := a.Pause(ctx)
	if err != nil {
		return Sample{}, err
	}
	if err := a.Prepare(ctx); err != nil {
		return Sample{}, err
	}
	r.evictStoreFiles()

	req := m.Next()
	start := time.Now()
	fetch, err := a.Wake(ctx)
	if err != nil {
		return Sample{}, err
	}
	restore := time.Since(start)
	var answer model.Answer
	if err := a.Post(ctx, "/work", req, &answer); err != nil {
		return Sample{}, err
	}
	took := time.Since(start)
	r.report.noteCheck("the peer", m.Check(req.ID, answer))
	return Sample{Actor: "peer", Latency: millis(took), Pause: millis(pause),
		Timing: map[string]Millis{"fetch": millis(fetch), "restore": millis(restore), "actor": millis(took - restore)}}, nil
}

func (r *Report) stockTable() Table {
	t := Table{Title: "Against stock gVisor with whole images, from the store (ms)"}
	t.Add("", "wakes", "p50", "max", "restore", "actor", "pause p50", "fetched", "stored")
	if r.Stock == nil {
		return t
	}
	add := func(name string, row Row, pause Spread, c Cost) {
		t.Add(name, row.Requests, row.Latency.P50, row.Latency.Max,
			row.Timing["restore"], row.Timing["actor"], pause.P50, mib(c.Fetched), mib(c.Stored))
	}
	ours := r.phase("store")
	ratios := r.Stock.Ratios
	add("Torpor", ours.Rows[0], *ours.Pause, ours.Cost)
	add("peer", r.Stock.Wake, r.Stock.Pause, r.Stock.Cost)
	t.Add("peer / Torpor", "", times(ratios.Wake), "", "", "", times(ratios.Pause), times(ratios.Fetched), times(ratios.Stored))
	t.Add("the aim", "", times(5), "", "", "", "", "", times(50))
	return t
}

func times(ratio float64) string { return fmt.Sprintf("%.1fx", ratio) }
