package test

import (
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/test/rig"
)

// The actor read all its files some wakes ago. After a fill from packs, it can read them and all its memory without waiting.
func TestAFillBringsAllMemoryAndTheFilesOfEarlierStays(t *testing.T) {
	t.Parallel()
	const memoryBytes, diskBytes = `torpor_loaded_bytes_total{for="memory"}`, `torpor_loaded_bytes_total{for="disk"}`
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 2})
	shape := model.Full.Scaled(0.05)
	files := float64(shape.Files) * float64(shape.FileBytes)
	a := r.modelled(t, shape)
	a.pause(client.DropAll)
	a.audit()
	for range 3 {
		a.pause(client.DropAll)
		a.work()
	}
	a.pause(client.DropAll)

	fills := r.sumOfMetric(t, fillsDone)
	read := r.sumOfMetric(t, diskBytes)
	rig.Check(t, a.router().Prefetch(t.Context(), a.id))
	r.awaitMetric(t, fillsDone, fills+1)
	r.awaitMetric(t, diskBytes, read+files) // The kernel reads in the background.

	faulted := r.sumOfMetric(t, memoryBytes)
	read = r.sumOfMetric(t, diskBytes)
	rig.Equal(t, "Torpor-Woke-From", a.audit().wokeFrom(), "memory")
	a.pause(client.DropNothing) // A save counts the faults.
	if more := r.sumOfMetric(t, memoryBytes) - faulted; more > float64(shape.Memory)/10 {
		t.Errorf("faults loaded %.0f bytes of a memory of %d", more, shape.Memory)
	}
	if more := r.sumOfMetric(t, diskBytes) - read; more > files/4 {
		t.Errorf("%.0f more bytes were read, and the files have %.0f", more, files)
	}
}

// What a sweep reads does not count as used, so it would hide from a template the files that its actors will need.
func TestTheBootOfATemplateIsNotSwept(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 2})
	r.template(t, big)
	if loaded := r.sumOfMetric(t, `torpor_loaded_bytes_total{for="disk"}`); loaded == 0 || loaded > 64<<20 {
		t.Errorf("Python's boot loaded %.0f bytes of its 100 MiB of files", loaded)
	}
}
