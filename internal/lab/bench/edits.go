package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench/workspace"
)

const (
	// One edit in gitEvery is followed by git.
	gitEvery = 5
	// vacuumTime is how long the store must have written nothing before its vacuums count as over.
	vacuumTime = 20 * time.Second
	// idleWrites is more than a store with no work writes in a second.
	idleWrites = 512 << 10
)

// Edits finds how many bytes one edit of a workspace costs the store. An edit goes to the language server and to the dev
// server, and is followed by a pause.
type Edits struct {
	Kind  string
	Count int
	// After one edit in DropEvery, the workspace is dropped from its node.
	DropEvery int
}

func (Edits) needs(Config) (int64, []string) { return templateBytes + workspaceBytes, nil }

func (e Edits) check(cfg Config) error {
	switch {
	case len(cfg.Routers) > 0 || cfg.Nodes < 3:
		return errors.New("this benchmark needs store servers that it starts: give --nodes 3")
	case e.Count < 1 || e.DropEvery < 1:
		return errors.New("--edits and --drop-every must be above zero")
	}
	return checkKind(e.Kind)
}

func (e Edits) run(ctx context.Context, r *run) error {
	r.report.Workload = "edits"
	r.report.Actors = 1
	if _, err := (Workspaces{Kinds: []string{e.Kind}}).create(ctx, r); err != nil {
		return err
	}
	writtenBefore := r.storeWrites()
	before := r.usage(ctx)
	r.progress.begin("edits", e.Count)
	var samples []Sample
	for i := range e.Count {
		sample, err := e.cycle(ctx, r, i+1)
		if err != nil {
			return err
		}
		r.progress.addSample(sample)
		samples = append(samples, sample)
	}
	phase := r.addToolPhase(ctx, "edits", samples, before)
	r.report.Tools = toolTimes(r.actors, r.report.Phases)

	perEdit := func(written int64) float64 { return float64(written-writtenBefore) / 1e6 / float64(e.Count) }
	r.report.note("An edit stored %.2f MB. While the edits went on, each wrote %.1f MB to the store's disks.",
		float64(phase.Cost.Stored)/1e6, perEdit(r.storeWrites()))
	written, err := r.awaitVacuums(ctx)
	r.report.note("Frozen, the workspace holds %s.", mib(r.heldMemory(ctx)))
	r.report.note("With the vacuums of the store's rest afterwards, an edit wrote %.1f MB.", perEdit(written))
	return err
}

// cycle makes the nth edit, and returns the sample of its request to the language server.
func (e Edits) cycle(ctx context.Context, r *run, n int) (Sample, error) {
	s := r.actors[0]
	tools := []string{workspace.Edit}
	if slices.Contains(s.project.tools, workspace.Serve) {
		tools = append(tools, workspace.Serve)
	}
	if n%gitEvery == 0 {
		tools = append(tools, workspace.Git)
	}
	var samples []Sample
	for _, tool := range tools {
		sample := r.useTool(ctx, s, tool, time.Now())
		if sample.Error != "" {
			return sample, fmt.Errorf("%s in %s: %s", tool, s.id, sample.Error)
		}
		samples = append(samples, sample)
	}
	drop := client.DropNothing
	if n%e.DropEvery == e.DropEvery/2 {
		drop = client.DropAll
	}
	began := time.Now()
	err := r.pause(ctx, s, drop)
	samples[0].Pause = millis(time.Since(began))
	return samples[0], err
}

func (Edits) audit(ctx context.Context, r *run) error { return Workspaces{}.audit(ctx, r) }

// awaitVacuums returns storeWrites once that has all but stopped growing.
func (r *run) awaitVacuums(ctx context.Context) (int64, error) {
	r.progress.begin("waiting for vacuums", 0)
	written := r.storeWrites()
	for busyAt := time.Now(); time.Since(busyAt) < vacuumTime; {
		if err := sleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return 0, err
		}
		last := written
		written = r.storeWrites()
		if written-last > idleWrites {
			busyAt = time.Now()
		}
	}
	return written, nil
}

// storeWrites returns the bytes that the store servers have written to their disks, with every copy and every vacuum.
func (t *target) storeWrites() (bytes int64) {
	for _, server := range t.local.Info().Role(localcluster.RoleStore) {
		p, _ := procfs.NewProc(server.PID)
		counts, _ := p.IO() // A server that has died counts nothing, and the saves then fail.
		bytes += int64(counts.WriteBytes)
	}
	return bytes
}
