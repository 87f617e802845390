// Package sim runs Torpor's own decisions on virtual time, in a model of a cluster.
//
// Every decision comes from the packages that the daemon uses too: mailbox, ownership,
// placement, schedule, lifecycle and iopriority. This package has the loops that act on
// their answers, and models of the sandbox, disks, network, registry and store.
// One task runs at a time, and all chance comes from the seed, so a run can be replayed.
// docs/simulator.md says what is shared and what is not.
package sim

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// world is the whole state of one run: the clock, the cluster and its clients.
type world struct {
	clock
	cfg Config

	// Where actors' packs go is drawn from layout, the requests from load, and all else from rand.
	// Since these are apart, Torpor's policy and the naive one meet the same actors and requests.
	rand, layout, load *rand.Rand

	machines  []*machine
	byName    map[string]*machine
	boots     map[actor.Holder]*node // boots has every node that has ever started, dead ones too.
	registry  registry
	catalog   catalog
	holdings  map[*simActor]peer.Holding
	simActors map[int]*simActor // subjects has the actors that have been used, by their number.
	touched   []*simActor       // touched has those actors in the order of their first use.

	clients process       // clients runs the scenario, and is never stalled.
	keys    int           // keys counts the requests, and so gives each its id.
	open    int           // open is how many requests have not yet ended.
	ops     []*checker.Op // ops has every try so far. They go into the history at the end.
	history checker.History
	meter   meter
}

// Run simulates a scenario with Torpor's policy, and beside it with a naive one.
func Run(ctx context.Context, cfg Config) (*Report, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	r := newReport(cfg)
	naive := cfg
	naive.naive = true
	var wg sync.WaitGroup
	var errs [2]error
	wg.Go(func() { r.Outcome, errs[0] = simulate(ctx, cfg) })
	wg.Go(func() { r.Naive, errs[1] = simulate(ctx, naive) })
	wg.Wait()
	if errs[0] != nil {
		return nil, errs[0]
	}
	return r, errs[1]
}

// simulate runs one policy, and checks its history against the promises.
func simulate(ctx context.Context, cfg Config) (Outcome, error) {
	w := newWorld(cfg)
	if err := w.run(ctx); err != nil {
		return Outcome{}, err
	}
	return w.outcome(checker.Check(&w.history)), nil
}

func newWorld(cfg Config) *world {
	source := func(n uint64) *rand.Rand { return rand.New(rand.NewPCG(cfg.Seed, n)) }
	w := &world{
		cfg:       cfg,
		rand:      source(1),
		layout:    source(2),
		load:      source(3),
		byName:    map[string]*machine{},
		boots:     map[actor.Holder]*node{},
		holdings:  map[*simActor]peer.Holding{},
		simActors: map[int]*simActor{},
	}
	w.later = map[int64][]event{}
	w.clients.clock = &w.clock
	w.registry = registry{
		logs:     map[actor.Holder]*nodeLog{},
		process:  process{clock: &w.clock},
		reads:    pipe{rate: cfg.Costs.Reads},
		writes:   pipe{rate: cfg.Costs.Writes},
		revision: 1,
		leased:   map[actor.Holder]*node{},
	}
	w.history.Run = checker.Run{
		Name:            cfg.Scenario,
		Start:           epoch,
		Seed:            cfg.Seed,
		Lease:           cfg.Lease,
		CheckpointEvery: cfg.CheckpointEvery,
		Calm:            cfg.Scenario != "stall",
	}
	for i := range cfg.Nodes {
		m := &machine{
			name:     fmt.Sprint("node-", i+1),
			hardware: &hardware{disk: pipe{rate: cfg.Disk}, cores: float64(cfg.Cores), slow: i < cfg.Slow},
			in:       pipe{rate: cfg.Link},
			out:      pipe{rate: cfg.Link},
			cache:    cache{room: cfg.NodeCache, byActor: map[*simActor]*list.Element{}},
		}
		if cfg.oneHost && i > 0 {
			m.hardware = w.machines[0].hardware
		}
		w.machines = append(w.machines, m)
		w.byName[m.name] = m
		w.boot(m, (cfg.Workers+i)/cfg.Nodes)
	}
	return w
}

// run plays the scenario, and completes the history.
func (w *world) run(ctx context.Context) error {
	defer w.close()
	done := false
	w.clients.spawn(func(t *task) {
		w.play(t)
		w.audit(t)
		done = true
	})
	for events := 0; !done; events++ {
		if events%(1<<14) == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		if !w.step() || w.now > w.cfg.Length+24*time.Hour {
			return errors.New("the simulated cluster has hung")
		}
	}
	w.history.Ops = make([]checker.Op, len(w.ops))
	for i, op := range w.ops {
		w.history.Ops[i] = *op
	}
	w.ops = nil
	return nil
}
