// Package bench measures how long a client waits for a sleeping actor.
//
// The load is an open loop: each request has a moment when it is due, whatever became of the earlier ones. Its latency
// runs from that moment to the end of its answer, retries included. A request that is never served counts as infinite.
// Every answer is checked against a model. That is done after its phase, so that checking takes no CPU from what is measured.
// docs/benchmarks.md describes the workloads.
package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"runtime"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Config says which cluster to measure.
type Config struct {
	// Routers are those of a running cluster. If there are none, Run starts a cluster.
	Routers []*client.Client

	// The next fields describe the cluster that Run starts.
	Program string   // Program is the path of the torpor program, which may be of another build.
	Dir     string   // Dir is the cluster's folder, which is kept afterwards. If it is empty, a temporary one is used.
	Nodes   int      // Nodes is the number of nodes.
	Workers int      // Workers is the number of workers on each node.
	UpArgs  []string // UpArgs has more flags for `torpor up`.

	// OpenStore reaches the cluster's store directly, until ctx ends, to measure the floor and stock gVisor.
	// dir is the folder of a cluster that Run started, or else empty. If OpenStore is nil, no floor is measured.
	OpenStore func(ctx context.Context, dir string) (store.Store, error)

	Rootfs   string    // Rootfs is the path of a tar that holds python3 and node.
	Progress io.Writer // Progress gets a line that shows how far the run is.
}

// A Workload is one of this package's, such as Full, Crowd or Workspaces.
type Workload interface {
	// needs returns the bytes that its actors will hold, and its flags for `torpor up`.
	needs(Config) (bytes int64, upArgs []string)
	// check reports what is wrong with its settings, before anything is started.
	check(Config) error
	// run makes its actors, sends the load, and adds the phases to the report.
	run(context.Context, *run) error
	// audit checks what the actors hold at the end.
	audit(context.Context, *run) error
}

// run is the state of one benchmark.
type run struct {
	*target
	name     string // name is the template's name, and the prefix of the actors' ids.
	rootfs   string
	rand     *mathrand.Rand
	progress *progress
	report   *Report
	actors   []*benchActor
	store    store.Store // store is nil if the benchmark cannot reach it directly.
	// kept is set if the actors and their template are to stay after the run.
	kept bool
	// env is added to the environment of its guests.
	env []string
	// twins is the run of the actors that never sleep, if there are any. It has a cluster of its own.
	twins *run
	// warmTimes has a request's time in a guest that never slept, by its tool. Unless it is nil, each phase that is played gets a floor.
	warmTimes map[string]Millis
}

// Run measures a workload. If an answer was wrong, it returns the report as well as an error.
func Run(ctx context.Context, cfg Config, w Workload) (_ *Report, err error) {
	if err := w.check(cfg); err != nil {
		return nil, err
	}
	r := &run{
		name:     "bench-" + strings.ToLower(rand.Text()[:8]),
		rootfs:   cfg.Rootfs,
		rand:     newRand(),
		progress: newProgress(cfg.Progress),
		report:   &Report{Started: time.Now().UTC().Truncate(time.Second), Cores: runtime.NumCPU()},
	}
	defer r.progress.stop()
	r.progress.begin("starting", 0)
	if r.target, err = connect(ctx, cfg, w); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cleanUp()) }()
	r.report.Nodes = len(r.nodes)
	r.report.Workers = r.workers
	if cfg.OpenStore != nil {
		// The store outlasts an interrupt, so that what was put there can be deleted.
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		var dir string
		if r.local != nil {
			dir = r.local.Dir()
		}
		if r.store, err = cfg.OpenStore(ctx, dir); err != nil {
			return nil, fmt.Errorf("reach the store: %w", err)
		}
	}

	if err := w.run(ctx, r); err != nil {
		return nil, err
	}
	r.report.StoreBytes = r.storeBytes()
	r.checkTwins()
	if err := w.audit(ctx, r); err != nil {
		return r.report, err
	}
	if n := len(r.report.Wrong); n > 0 {
		return r.report, fmt.Errorf("%d answers were wrong; the first: %s", n, r.report.Wrong[0])
	}
	return r.report, nil
}

// cleanUp deletes the actors and the template, unless they are kept, and stops a cluster that the benchmark started.
func (r *run) cleanUp() (err error) {
	r.progress.begin("cleaning up", 0)
	defer func() { err = errors.Join(err, r.stopTwins()) }()
	if r.kept {
		return r.close()
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	err = each(ctx, r.actors, max(16, r.parallelism()), func(ctx context.Context, s *benchActor) error {
		return ignoreNotFound(r.routers[0].DeleteActor(ctx, s.id))
	})
	templateErr := ignoreNotFound(r.routers[0].DeleteTemplate(ctx, r.name))
	return errors.Join(err, templateErr, r.close())
}

func ignoreNotFound(err error) error {
	if client.Code(err) == client.NotFound {
		return nil
	}
	return err
}
