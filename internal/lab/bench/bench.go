// Package bench measures how long a client waits for a sleeping actor.
//
// The load is open: each request has a moment when it is due, and its latency
// runs from then to the end of its answer, retries included. A request that is
// never served counts as infinite. Every answer is checked against a model,
// after its phase, so that checking takes no CPU from what is measured.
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

	Program string // the torpor program
	Dir     string // kept afterwards; if empty, a temporary folder is used
	Nodes   int
	Workers int      // on each node
	UpArgs  []string // more flags for `torpor up`

	// OpenStore reaches the cluster's store directly, for the floor and the peer, until ctx ends.
	// dir is that of a cluster that Run started, or else empty. If it is nil, there is no floor.
	OpenStore func(ctx context.Context, dir string) (store.Store, error)

	Rootfs   string // a tar that holds python3 and node
	Progress io.Writer
}

// A Workload is one of Full, Crowd and Workspaces.
type Workload interface {
	// needs returns the bytes that its actors will hold, and its flags for `torpor up`.
	needs(Config) (bytes int64, upArgs []string)
	check(Config) error
	run(context.Context, *run) error
	// audit checks what the actors hold at the end.
	audit(context.Context, *run) error
}

// run is the state of one benchmark.
type run struct {
	*target
	name     string // of the template, and the prefix of actors' ids
	rootfs   string
	rand     *mathrand.Rand
	progress *progress
	report   *Report
	actors   []*subject
	store    store.Store // nil if it is out of reach
	// kept is set if the actors and their template are to stay after the run.
	kept bool
}

// Run measures a workload. If an answer was wrong, it returns the report as well as an error.
func Run(ctx context.Context, cfg Config, w Workload) (_ *Report, err error) {
	if err := w.check(cfg); err != nil {
		return nil, err
	}
	r := &run{
		name:     "bench-" + strings.ToLower(rand.Text()[:8]),
		rootfs:   cfg.Rootfs,
		rand:     mathrand.New(mathrand.NewPCG(mathrand.Uint64(), mathrand.Uint64())),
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
		if r.own != nil {
			dir = r.own.Dir()
		}
		if r.store, err = cfg.OpenStore(ctx, dir); err != nil {
			return nil, fmt.Errorf("reach the store: %w", err)
		}
	}

	if err := w.run(ctx, r); err != nil {
		return nil, err
	}
	r.report.StoreBytes = r.storeBytes()
	if err := w.audit(ctx, r); err != nil {
		return r.report, err
	}
	if n := len(r.report.Wrong); n > 0 {
		return r.report, fmt.Errorf("%d answers were wrong; the first: %s", n, r.report.Wrong[0])
	}
	return r.report, nil
}

func (r *run) cleanUp() error {
	r.progress.begin("cleaning up", 0)
	if r.kept {
		return r.close()
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	gone := func(err error) error {
		if e, ok := errors.AsType[*client.Error](err); ok && e.Code == "not_found" {
			return nil
		}
		return err
	}
	err := each(ctx, r.actors, max(16, r.atOnce()), func(ctx context.Context, s *subject) error {
		return gone(r.routers[0].DeleteActor(ctx, s.id))
	})
	return errors.Join(err, gone(r.routers[0].DeleteTemplate(ctx, r.name)), r.close())
}
