package test

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/cluster"
)

// The two builds are one program under two names, which is all that a node knows of them.
func TestAnUpgradeStrandsNoActor(t *testing.T) {
	t.Parallel()
	bin, built := tempDir(t), filepath.Join(filepath.Dir(program), "sandbox")
	current, err := os.ReadFile(filepath.Join(built, "current"))
	check(t, err)
	builds := filepath.Join(bin, "sandbox")
	check(t, os.Mkdir(builds, 0o755))
	check(t, exec.Command("cp", program, bin).Run())
	install := func(name string) {
		check(t, os.Symlink(filepath.Join(built, strings.TrimSpace(string(current))), filepath.Join(builds, name)))
	}
	r := &rig{options: cluster.Options{Program: filepath.Join(bin, "torpor"), Dir: tempDir(t), Nodes: 1, Workers: 2, Args: rarely}}
	upgrade := func(name string) {
		install(name)
		check(t, os.WriteFile(filepath.Join(builds, "current"), []byte(name), 0o644))
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		r.Running, err = cluster.Launch(ctx, r.options)
		check(t, err)
	}
	t.Cleanup(func() {
		if r.Running != nil {
			check(t, r.Stop())
		}
	})

	upgrade("older")
	old := r.actor(t, probe)
	old.call("/one").ok()
	r.stopCleanly(t)
	upgrade("newer")
	old.connect()
	young := r.actor(t, probe)
	young.call("/one").ok()
	old.call("/two").ok()
	young.pause(client.DropAll)
	saved := old.pause(client.DropAll)

	check(t, os.Remove(filepath.Join(builds, "older")))
	refusal := old.call("/lost", "Torpor-Wait: 5s").refused(http.StatusServiceUnavailable, "not_delivered")
	mentions(t, refusal.Err(), "not installed", `"older"`)
	equal(t, "the checkpoint", old.status().Checkpoint, saved)
	young.noted("one")

	install("older")
	old.noted("one two")
	equal(t, "rollbacks", old.status().Rollbacks, 0)
}
