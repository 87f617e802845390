package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/workspace"
)

const (
	// forksPerCall is the most that one call to the API makes.
	forksPerCall = 100
	// weighedForks is how many forks have their RAM measured. So few fit in a node, which would otherwise close some.
	weighedForks = 10
	// forkBytes is about what a fork adds to the store, with its two commands.
	forkBytes = 30 << 20
)

// Forks makes many forks of one workspace, and gives all of them a command at once, as a burst of rollouts does.
type Forks struct {
	Kind  string
	Count int
	// Rest is how long the forks that are weighed have been idle by then.
	Rest time.Duration
}

// ForkCost is what forks take before their burst.
type ForkCost struct {
	// Making is the time to make all of them.
	Making Millis `json:"making_ms"`
	// Source and Fork are the RAM that the node holds for the source while it is awake, and for one idle fork after one command.
	Source int64 `json:"source_memory_bytes"`
	Fork   int64 `json:"fork_memory_bytes"`
	// Common is the RAM that the node holds once for all the idle forks, in pages that they share.
	Common int64 `json:"common_memory_bytes"`
}

func (w Forks) needs(Config) (int64, []string) {
	return templateBytes + workspaceBytes + int64(w.Count)*forkBytes, nil
}

func (w Forks) check(Config) error {
	if w.Count < 1 || w.Rest < 0 {
		return errors.New("--forks must be above zero, and --rest not below it")
	}
	return checkKind(w.Kind)
}

func (w Forks) run(ctx context.Context, r *run) (err error) {
	r.report.Workload = "forks"
	r.report.Shape = fmt.Sprintf("Each is a fork of one %s workspace. The times are whole ones.", w.Kind)
	cost := new(ForkCost)
	r.report.Forks = cost
	if err := r.createWorkspaceTemplate(ctx); err != nil {
		return err
	}
	r.progress.begin("starting the source", 1)
	source := r.addWorkspace(w.Kind)
	if err := r.startWorkspace(ctx, source); err != nil {
		return err
	}
	cost.Source = r.heldMemory(ctx)
	r.checkToolAnswers(source)
	if err := r.pause(ctx, source, client.DropMemory); err != nil {
		return err
	}

	weighed, _, err := r.fork(ctx, source, min(w.Count, weighedForks))
	if err != nil {
		return err
	}
	if err := w.weigh(ctx, r, weighed, cost); err != nil {
		return err
	}
	var forks []*benchActor
	if forks, cost.Making, err = r.fork(ctx, source, w.Count); err != nil {
		return err
	}
	r.report.Actors = w.Count
	if err := r.useEach(ctx, "echo, all at once", forks, workspace.Echo, len(forks)); err != nil {
		return err
	}
	// Each edit's answer must list the source's notes and that fork's own, and so none of another's. All at once, most would get no answer.
	if err := r.useEach(ctx, "edit, a few at a time", forks, workspace.Edit, r.parallelism()); err != nil {
		return err
	}
	for _, tool := range []string{workspace.Git, workspace.Edit} {
		if sample := r.useTool(ctx, source, tool, time.Now()); sample.Error != "" {
			return fmt.Errorf("%s in the source: %s", tool, sample.Error)
		}
	}
	return nil
}

// fork makes so many forks of a workspace, and returns them with the time that this took.
//
// Preconditions: the source's answers have been checked.
func (r *run) fork(ctx context.Context, source *benchActor, count int) (forks []*benchActor, took Millis, err error) {
	var ids []string
	for range count {
		s := r.addWorkspace(source.project.kind)
		s.project.model = source.project.model.Fork()
		forks = append(forks, s)
		ids = append(ids, s.id)
	}
	start := time.Now()
	for some := range slices.Chunk(ids, forksPerCall) {
		if _, err := r.routerOf(source, 0).Fork(ctx, source.id, some...); err != nil {
			return nil, 0, fmt.Errorf("fork %s: %w", source.id, err)
		}
	}
	return forks, millis(time.Since(start)), nil
}

// weigh runs a command in one fork after another, and notes the RAM that they hold after a rest. Then it puts them to sleep.
func (w Forks) weigh(ctx context.Context, r *run, forks []*benchActor, cost *ForkCost) error {
	held := r.heldMemory(ctx) + r.sharedMemory(ctx)
	if err := r.useEach(ctx, "echo, one at a time", forks, workspace.Echo, 1); err != nil {
		return err
	}
	if err := sleepUntil(ctx, time.Now().Add(w.Rest)); err != nil {
		return err
	}
	cost.Common = r.sumOfGauge(ctx, commonMemory)
	cost.Fork = (r.heldMemory(ctx) + r.sharedMemory(ctx) - held) / int64(len(forks))
	return each(ctx, forks, r.parallelism(), func(ctx context.Context, s *benchActor) error { return r.pause(ctx, s, client.DropAll) })
}

// useEach adds a phase in which each fork gets a tool, so many at a time.
func (r *run) useEach(ctx context.Context, name string, forks []*benchActor, tool string, atOnce int) error {
	r.progress.begin(name, len(forks))
	before := r.usage(ctx)
	samples := make([]Sample, len(forks))
	err := each(ctx, forks, atOnce, func(ctx context.Context, s *benchActor) error {
		sample := r.useTool(ctx, s, tool, time.Now())
		r.progress.addSample(sample)
		samples[slices.Index(forks, s)] = sample
		return nil
	})
	if err != nil {
		return err
	}
	r.addToolPhase(ctx, name, samples, before)
	r.report.note("After %q, the nodes held %s for actors, and %s of pages that they share.",
		name, mib(r.heldMemory(ctx)), mib(r.sumOfGauge(ctx, commonMemory)))
	return nil
}

func (Forks) audit(ctx context.Context, r *run) error { return Workspaces{}.audit(ctx, r) }

func (r *Report) forkTable() Table {
	t := Table{Title: "Forks"}
	t.Add("", "ms to make all", "RAM of the source", "RAM of an idle fork", "RAM that all share")
	if c := r.Forks; c != nil {
		t.Add(r.Actors, c.Making, mib(c.Source), mib(c.Fork), mib(c.Common))
	}
	return t
}
