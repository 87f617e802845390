package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestALostRegistryIsRebuilt(t *testing.T) {
	for nodes, copies := range map[int]int{1: 1, 3: 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			r := launch(t, localcluster.Options{Dir: dir, Nodes: nodes})
			sh := clientOf(r.Info())
			sh.newActor(t)
			sh.counts(t, 1)
			sh.ok(t, "actor", "pause", "a")
			sound := fmt.Sprintf("1 templates and 1 actors. The least count of good copies is %d.", copies)
			sh.prints(t, sound, "store", "check", "--dir", dir)
			sh.fails(t, "2 of them failed", "store", "check", "--dir", dir, "--copies", "5")
			refusal := map[int]string{1: "must be stopped", 3: "nothing was changed"}[nodes]
			sh.fails(t, refusal, "registry", "rebuild", "--dir", dir)
			for n := 2; n <= 3; n++ {
				sh.counts(t, n)
				sh.ok(t, "actor", "pause", "a")
			}
			sh.prints(t, "4", "actor", "call", "a", longWait, "--header=Idempotency-Key: four")
			sh.ok(t, "actor", "create", "b", "--template", "shell")
			sh.prints(t, "1", "actor", "call", "b", longWait)
			sound = strings.Replace(sound, "1 actors", "2 actors", 1)
			members := r.Info().Role(localcluster.RoleRegistry)
			rig.Check(t, r.Stop())

			rig.Check(t, os.RemoveAll(filepath.Join(dir, "node-1", "registry")))
			for _, p := range members {
				rig.Check(t, os.RemoveAll(p.Dir))
			}
			if nodes == 1 {
				sh.prints(t, "with 2 actors and 1 templates", "registry", "rebuild", "--dir", dir)
			} else {
				// `torpor up` rebuilds it by itself. A second rebuild, under running nodes, must stop them.
				r = launch(t, localcluster.Options{Dir: dir, Nodes: nodes})
				sh.prints(t, "with 2 actors and 1 templates", "registry", "rebuild", "--dir", dir, "--force")
				for _, p := range r.Info().Role(localcluster.RoleNode) {
					rig.Check(t, p.Wait(rig.Context(t, patience))) // The node ends once it has noticed.
				}
				_ = r.Stop() // Its error only reports the nodes that have ended.
			}

			sh = clientOf(launch(t, localcluster.Options{Dir: dir, Nodes: nodes}).Info())
			sh.prints(t, sound, "store", "check", "--dir", dir)
			sh.fails(t, "state_lost", "actor", "call", "a", longWait, "--header=Torpor-Expect-Rollbacks: 0")
			sh.prints(t, "A crash lost requests 5 to ", "actor", "show", "a")
			sh.prints(t, "4", "actor", "call", "a", longWait, "--header=Idempotency-Key: four")
			sh.counts(t, 5)
			sh.ok(t, "actor", "pause", "a", "--drop")
			sh.counts(t, 6)
			sh.prints(t, "2", "actor", "call", "b", longWait)
		})
	}
}
