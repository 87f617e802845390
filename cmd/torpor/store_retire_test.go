package main

import (
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestRetireAStoreServer(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := launch(t, localcluster.Options{Dir: dir, Nodes: 3})
	sh := clientOf(r.Info())
	sh.newActor(t)
	sh.counts(t, 1)
	sh.ok(t, "actor", "pause", "a", "--drop")

	retire := func(name string) []string { return []string{"store", "retire", name, "--dir", dir} }
	sh.fails(t, "no store server named", retire("store-9")...)
	sh.prints(t, "is retired", retire("store-1")...)
	sh.fails(t, "add one first", retire("store-2")...)

	// Each of the other three now has everything.
	rig.Check(t, r.Signal("store-1", syscall.SIGKILL))
	rig.Check(t, r.Signal("store-2", syscall.SIGSTOP))
	rig.Check(t, r.Signal("store-3", syscall.SIGSTOP))
	sh.counts(t, 2)
	rig.Check(t, r.Signal("store-2", syscall.SIGCONT))
	rig.Check(t, r.Signal("store-3", syscall.SIGCONT))
	sh.ok(t, "actor", "pause", "a")
}
