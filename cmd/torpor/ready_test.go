package main

import (
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestReadySaysWhetherOneMachineOrZoneMayStopWhileAServerIsDown(t *testing.T) {
	t.Parallel()
	r := launch(t, localcluster.Options{Dir: t.TempDir(), Nodes: 3, Args: []string{"--zones", "4"}})
	sh := clientOf(r.Info())
	sh.newActor(t)
	sh.counts(t, 1)
	sh.ok(t, "actor", "pause", "a", "--drop")
	sh.ok(t, "ready", "--zone", "zone-2", "--wait", "1m")
	sh.fails(t, "no process of the cluster", "ready", "--machine", "machine-9", "--wait", "1m")
	sh.fails(t, "either a machine or a zone", "ready", "--machine", "")

	rig.Check(t, r.Signal("store-1", syscall.SIGKILL))
	r.Wait(t.Context(), "store-1")
	sh.fails(t, "store-1", "ready")
	sh.ok(t, "ready", "--machine", "machine-1", "--wait", "1m")
	sh.fails(t, "saves need 3 store servers", "ready", "--machine", "machine-2")
	sh.fails(t, "saves need 3 store servers", "ready", "--zone", "zone-2")
}
