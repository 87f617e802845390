package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench/model"
)

// startTwins starts a cluster for so many twins, each of which needs so many bytes of disk and of RAM.
//
// A twin gets the same requests as an actor, a moment later, and never sleeps. So the difference of their times is what sleeping adds,
// whatever the machine's speed is just then. In the measured cluster, twins would take its workers and RAM, and spoil its counters.
func (r *run) startTwins(ctx context.Context, count int, disk, memory int64) error {
	parent := tempRoot()
	if r.config.Dir != "" {
		parent = filepath.Dir(filepath.Clean(r.config.Dir))
	}
	dir, err := os.MkdirTemp(parent, "torpor-twins-")
	if err != nil {
		return err
	}
	r.twins = &run{
		target:   &target{temp: dir},
		name:     r.name + "-twin",
		rootfs:   r.rootfs,
		rand:     rand.New(rand.NewPCG(r.rand.Uint64(), 0)),
		progress: newProgress(io.Discard),
		report:   new(Report),
		env:      []string{"BENCH_KEEP_AWAKE=1h"},
	}
	cfg := Config{Program: r.config.Program, Dir: dir, Nodes: 1, Workers: max(1, count)}
	// A save would freeze a twin in the middle of a request. The long lease keeps a swamped machine from ending one.
	args := []string{"--node-memory", fmt.Sprint(int64(count)*memory + 2<<30), "--checkpoint-every=1h", "--lease=1m"}
	if err := r.twins.launch(ctx, cfg, int64(count)*disk, args); err != nil {
		return fmt.Errorf("start the twins' cluster on this machine: %w", err)
	}
	return r.twins.countWorkers(ctx)
}

// timeTwin sends one of this run's actors, which is a twin, a request once it has no other. It returns the request's whole time.
func (r *run) timeTwin(ctx context.Context, twin *benchActor, send func() Sample) (Millis, error) {
	twin.turn.Lock()
	defer twin.turn.Unlock()
	// A twin that has slept would make every added time too short. Torpor-Woke-From cannot tell: it is "memory" for a waiting actor too.
	status, err := r.routers[0].Actor(ctx, twin.id)
	if err != nil {
		return 0, fmt.Errorf("look at the twin %s: %w", twin.id, err)
	}
	sample := send()
	switch {
	case sample.Error != "":
		return 0, fmt.Errorf("call the twin %s: %s", twin.id, sample.Error)
	case status.State == "asleep" || sample.From != "running" && sample.From != "memory":
		return 0, fmt.Errorf("the twin %s has slept: it was %s, and woke from %s", twin.id, status.State, sample.From)
	}
	return sample.Latency + sample.Hold, nil
}

// repeatWork has one of this run's actors, which is a twin, do what another has done.
func (r *run) repeatWork(ctx context.Context, twin *benchActor, req model.Request) (Millis, error) {
	return r.timeTwin(ctx, twin, func() Sample { return r.sendWork(ctx, twin, twin.model.Repeat(req), time.Now()) })
}

// repeatTool has a workspace's twin, if it has one, run the tool of a sample. The twin's time then becomes the sample's Hold.
func (r *run) repeatTool(ctx context.Context, s *benchActor, sample *Sample) (err error) {
	if s.twin == nil {
		return nil
	}
	send := func() Sample { return r.twins.useTool(ctx, s.twin, sample.Group, time.Now()) }
	sample.Twin, err = r.twins.timeTwin(ctx, s.twin, send)
	if err != nil {
		return err
	}
	if sample.Error == "" {
		sample.Latency += sample.Hold - sample.Twin
		sample.Timing["actor"] += sample.Hold - sample.Twin
	}
	sample.Hold = sample.Twin
	return nil
}

// checkTwins checks the twins' answers, and counts them in the report.
//
// Preconditions: no request is in progress.
func (r *run) checkTwins() {
	if r.twins == nil {
		return
	}
	for _, twin := range r.twins.actors {
		if twin.project != nil {
			r.twins.checkToolAnswers(twin)
		} else {
			r.twins.checkAnswersOf(twin)
		}
	}
	r.report.Checked += r.twins.report.Checked
	r.report.Wrong = append(r.report.Wrong, r.twins.report.Wrong...)
}

// stopTwins deletes the twins, since a cluster that stops would first save them, and removes their cluster.
func (r *run) stopTwins() error {
	if r.twins == nil {
		return nil
	}
	defer r.twins.progress.stop()
	if len(r.twins.routers) == 0 {
		return r.twins.close()
	}
	return r.twins.cleanUp()
}

// Twinned compares requests with the same ones in a twin. The twin's times are the floor of the whole ones.
type Twinned struct {
	Whole Spread `json:"whole_ms"`
	Twin  Spread `json:"twin_ms"`
	// Added is of each request's own difference.
	Added Spread `json:"added_ms"`
}

// newTwinned returns nil if no sample has a twin's time.
func newTwinned(samples []Sample) *Twinned {
	var whole, twin, added []Millis
	for _, s := range samples {
		whole = append(whole, s.Latency+s.Hold)
		added = append(added, s.Latency+s.Hold-s.Twin)
		if s.Twin > 0 {
			twin = append(twin, s.Twin)
		}
	}
	if len(twin) == 0 {
		return nil
	}
	return &Twinned{spread(whole), spread(twin), spread(added)}
}

func (r *Report) twinTable() Table {
	t := Table{Title: "Against a twin that never sleeps, whose time is the floor of the whole time (ms)"}
	t.Add("phase", "requests", "whole p50", "p99", "max", "twin p50", "p99", "max", "added p50", "p99", "max")
	addRow := func(label string, row Row) {
		if row.Twinned == nil {
			return
		}
		cells := []any{label, row.Requests}
		for _, s := range []Spread{row.Twinned.Whole, row.Twinned.Twin, row.Twinned.Added} {
			cells = append(cells, s.P50, s.p99Of(row.Requests), s.Max)
		}
		t.Add(cells...)
	}
	for _, p := range r.Phases {
		addRow(p.Name, p.Rows[0])
		for _, row := range p.Rows[1:] {
			if row.Requests < p.Rows[0].Requests {
				addRow("  "+row.Name, row)
			}
		}
	}
	for _, row := range r.Pooled {
		addRow(row.Name, row)
	}
	return t
}
