package test

import (
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
)

// The request reads a fifth of the files, and no earlier wake has read any.
func TestAllOfASmallActorsFilesAreReadOnceItHasWaitedForSome(t *testing.T) {
	t.Parallel()
	const diskBytes = `torpor_loaded_bytes_total{for="disk"}`
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1})
	shape := model.Small.Scaled(0.25)
	shape.Files, shape.FileBytes = 50, 128<<10 // Files of this size bring in no neighbours.
	shape.ReadFiles, shape.EditFiles = 10, 1
	a := r.modelled(t, shape)
	a.work()
	a.pause(client.DropAll)

	read := r.sumOfMetric(t, diskBytes)
	a.work()
	r.awaitMetric(t, diskBytes, read+float64(shape.Files*shape.FileBytes))
	a.audit()
}
