//go:build ignore

// Ten actors each rewrite 25 MiB on a full store, and then a few actors of 40 MiB are deleted.
// To run it, copy this file to test/ without its first line. See ../full-store.md.
package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestTightRecovery(t *testing.T) {
	const deletions = 2
	dir := rig.TempDir(t)
	rig.Check(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "mode=700,size=2300m"))
	t.Cleanup(func() { rig.Check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	args := []string{"--checkpoint-every", "1s", "--lease", "1m", "--node-memory", "2GiB", "--deny-egress", "0.0.0.0/0"}
	r := ownCluster(t, localcluster.Options{Dir: dir, Nodes: 4, Workers: 4, Args: args})
	defer unix.Mount("", dir, "", unix.MS_REMOUNT, "size=5g") // so that the cluster can stop, whatever the result

	const rewrite = "head -c 25M /dev/urandom | dd of=/f bs=1M conv=notrunc"
	var writers []*actor
	for range 10 {
		a := r.actor(t, probe)
		a.shell(rewrite)
		a.pause(client.DropAll)
		writers = append(writers, a)
	}
	saved, stuck := r.fillWithActors(t)
	rig.Check(t, stuck.router().DeleteActor(t.Context(), stuck.id))
	time.Sleep(5 * time.Second)
	for _, a := range writers {
		go a.try(t.Context(), http.MethodPost, "/http/sh", []byte(rewrite))
	}
	time.Sleep(15 * time.Second)

	began := time.Now()
	for _, a := range saved[:deletions] {
		rig.Check(t, a.router().DeleteActor(t.Context(), a.id))
	}
	for overdue := 1.0; overdue > 0 && time.Since(began) < 2*time.Minute; time.Sleep(2 * time.Second) {
		overdue = r.sumOfMetric(t, "torpor_actors_save_overdue")
		disk, err := diskroom.Of(dir)
		rig.Check(t, err)
		fmt.Printf("%v: %v actors are overdue, and there is room for %d MiB\n", time.Since(began).Round(time.Second), overdue, disk.ForPacks()>>20)
	}
}
