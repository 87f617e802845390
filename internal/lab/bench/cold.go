package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/lab/bench/workspace"
	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// These are the nodes' counters of their moves of cold actors.
const (
	coldMoves     = "torpor_cold_moves_total"
	coldLiveBytes = "torpor_cold_live_bytes_total"
)

// moveTimeout bounds the wait for one move.
const moveTimeout = 5 * time.Minute

// FarBucket is a near S3 service, and how far it is to seem.
type FarBucket struct {
	URL   string
	Delay time.Duration
	Rate  float64 // Rate is the MB a second that it sends.
}

func (b FarBucket) check(cfg Config) error {
	switch {
	case len(cfg.Routers) > 0 || cfg.Nodes < 3:
		return errors.New("this benchmark needs store servers that it starts: give --nodes 3")
	case b.URL == "" || b.Delay < 0 || b.Rate <= 0:
		return errors.New("give a --bucket, and keep --link above zero")
	}
	return nil
}

// Cold finds what one workspace costs to keep once it is cold, and what its wake from a bucket takes.
type Cold struct {
	Edits  // Edits ages the workspace first.
	Bucket FarBucket
	Wakes  int
}

func (c Cold) check(cfg Config) error {
	if c.Wakes < 1 {
		return errors.New("--wakes must be above zero")
	}
	return cmp.Or(c.Bucket.check(cfg), c.Edits.check(cfg))
}

func (c Cold) run(ctx context.Context, r *run) error {
	r.report.Workload = "cold"
	r.report.Actors = 1
	proxy, err := startBucketProxy(ctx, c.Bucket.URL, c.Bucket.Delay, c.Bucket.Rate*1e6)
	if err != nil {
		return err
	}
	if _, err := (Workspaces{Kinds: []string{c.Kind}}).create(ctx, r); err != nil {
		return err
	}
	r.progress.begin("edits", c.Count)
	for i := range c.Count {
		if _, err := c.cycle(ctx, r, i+1); err != nil {
			return err
		}
		r.progress.step()
	}
	if err := c.measureWakes(ctx, r, "store", func() error { return nil }); err != nil {
		return err
	}
	if err := c.measureBytes(ctx, r, proxy); err != nil {
		return err
	}

	var workingSets []int64
	workingSet := proxy.beginWake()
	err = c.measureWakes(ctx, r, "bucket", func() error {
		workingSets = append(workingSets, workingSet())
		err := r.awaitMoves(ctx, int64(len(workingSets))+1)
		err = cmp.Or(err, sleepUntil(ctx, time.Now().Add(collectionTime)))
		workingSet = proxy.beginWake()
		return err
	})
	if err == nil {
		c.noteFloor(r, slices.Sorted(slices.Values(workingSets))[c.Wakes/2])
	}
	return err
}

// collectionTime lets the collector delete the packs that a move has left, so that it does not compete with the next wake.
const collectionTime = 3 * time.Second

// measureWakes adds a phase of edits. After each, the workspace is dropped from every node, and settle is called.
func (c Cold) measureWakes(ctx context.Context, r *run, name string, settle func() error) error {
	r.progress.begin(name, c.Wakes)
	s := r.actors[0]
	if _, err := r.putInTier(ctx, s, "store"); err != nil {
		return err
	}
	before := r.usage(ctx)
	var samples []Sample
	for range c.Wakes {
		sample := r.useTool(ctx, s, workspace.Edit, time.Now())
		if sample.Error != "" {
			return fmt.Errorf("an edit in %s: %s", s.id, sample.Error)
		}
		var err error
		if sample.Pause, err = r.putInTier(ctx, s, "store"); err != nil {
			return err
		}
		r.progress.addSample(sample)
		samples = append(samples, sample)
		if err := settle(); err != nil {
			return err
		}
	}
	r.addToolPhase(ctx, name, samples, before)
	return nil
}

// measureBytes has the workspace compacted, and then moved to the bucket. What the servers' disks lose at last is what it took there.
func (c Cold) measureBytes(ctx context.Context, r *run, proxy *bucketProxy) error {
	var onDisks, live []float64
	for _, args := range [][]string{nil, {"--cold-after=2s"}, {"--cold-after=2s", "--cold-store", proxy.url}} {
		if args != nil {
			if err := r.restart(ctx, args); err != nil {
				return err
			}
			if err := r.awaitMoves(ctx, 1); err != nil {
				return err
			}
			live = append(live, float64(r.sumOfGauge(ctx, coldLiveBytes)))
		}
		if _, err := r.awaitVacuums(ctx); err != nil {
			return err
		}
		onDisks = append(onDisks, float64(r.storeBytes()*copies(len(r.nodes))))
	}
	r.report.note("The workspace had %.1f MB of live bytes, and took %.2f times that on the servers.",
		live[0]/1e6, (onDisks[0]-onDisks[2])/live[0])
	r.report.note("Compacted, it had %.1f MB, and took %.3f times that on the servers, and then %.3f times that in the bucket.",
		live[1]/1e6, (onDisks[1]-onDisks[2])/live[1], float64(proxy.put.Load())/live[1])
	return nil
}

func (c Cold) noteFloor(r *run, workingSet int64) {
	warm := millis(r.actors[0].project.warm[workspace.Edit])
	fromStore := warm + r.report.Phases[0].Rows[0].Latency.P50
	fromBucket := warm + r.report.Phases[1].Rows[0].Latency.P50
	reads := millis(2*c.Bucket.Delay + seconds(float64(workingSet)/1e6/c.Bucket.Rate))
	r.report.note("The median edit took %.0f ms warm, %.0f from the store, and %.0f from the bucket.", warm, fromStore, fromBucket)
	r.report.note("Two reads and a working set of %.1f MB take %.0f ms. The wake took %.2f times that and the warm time.",
		float64(workingSet)/1e6, reads, fromBucket/(reads+warm))
	r.report.note("With the time from the store in place of the warm time, it took %.2f times.", fromBucket/(reads+fromStore))
}

// awaitMoves returns once the nodes have moved so many cold actors since they started.
func (r *run) awaitMoves(ctx context.Context, count int64) error {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	for r.sumOfGauge(ctx, coldMoves) < count {
		if err := sleepUntil(ctx, time.Now().Add(200*time.Millisecond)); err != nil {
			return fmt.Errorf("wait for a cold actor to be moved: %w", err)
		}
	}
	return nil
}

// Cooling plays the traffic of `packed` twice: by itself, and while other actors move to a bucket.
type Cooling struct {
	Crowd
	Bucket   FarBucket
	Sleepers int // Sleepers is how many actors there are to move.
}

func (c Cooling) check(cfg Config) error {
	if c.Sleepers < 1 {
		return errors.New("--sleepers must be above zero")
	}
	return cmp.Or(c.Bucket.check(cfg), c.Crowd.check(cfg))
}

func (c Cooling) needs(cfg Config) (int64, []string) {
	bytes, args := c.Crowd.needs(cfg)
	return bytes + int64(c.Sleepers)*c.shape().Size(), args
}

func (c Cooling) run(ctx context.Context, r *run) error {
	proxy, err := startBucketProxy(ctx, c.Bucket.URL, c.Bucket.Delay, c.Bucket.Rate*1e6)
	if err != nil {
		return err
	}
	base := model.Full.Scaled(c.Scale)
	r.report.describeCrowd(c.Kind, c.shape(), base)
	if err := r.createTemplate(ctx, base, &model.New(base, r.rand).Layout); err != nil {
		return err
	}
	active, _ := c.actors(r.workers)
	if err := r.createActors(ctx, active+c.Sleepers, c.shape()); err != nil {
		return err
	}
	asleepSince := time.Now()
	arrivals := workload.Agents(r.rand, active, c.Rate*float64(r.workers), c.Length)
	useActive := func() error { return each(ctx, r.actors[:active], r.workers, r.warm) } // That keeps them from going cold.
	for _, name := range []string{"alone", "while actors move"} {
		var args []string
		var moves int64
		if name != "alone" {
			args = []string{"--cold-store", proxy.url, "--cold-after", time.Since(asleepSince).String()}
			moves = 1
		}
		if err := useActive(); err != nil {
			return err
		}
		if err := r.restart(ctx, args); err != nil {
			return err
		}
		if err := cmp.Or(r.awaitMoves(ctx, moves), useActive()); err != nil {
			return err
		}
		phases, err := r.play(ctx, arrivals, nil, Stretch{name, c.Length})
		if err != nil {
			return err
		}
		r.report.Phases = append(r.report.Phases, phases...)
	}
	alone, moving := r.report.Phases[0], r.report.Phases[1]
	r.report.note("%.0f actors moved during the second phase, and %d were left. Its p99 was %.2f times that of the first.",
		moving.Counters[coldMoves], int64(c.Sleepers)-r.sumOfGauge(ctx, coldMoves), moving.Rows[0].Latency.P99/alone.Rows[0].Latency.P99)
	return r.checkAnswers(ctx)
}
