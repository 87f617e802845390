package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// upgradable is a cluster of one node that has an install of its own. Its sandbox builds are one program under
// several names, which is all that a node knows of them.
type upgradable struct {
	*testCluster
	t             *testing.T
	builds, built string
}

func newUpgradable(t *testing.T) upgradable {
	bin, ours := rig.TempDir(t), filepath.Dir(rig.Program)
	current, err := os.ReadFile(filepath.Join(ours, "sandbox", "current"))
	rig.Check(t, err)
	u := upgradable{t: t, builds: filepath.Join(bin, "sandbox"), built: filepath.Join(ours, "sandbox", strings.TrimSpace(string(current)))}
	rig.Check(t, os.Mkdir(u.builds, 0o755))
	rig.Check(t, exec.Command("cp", rig.Program, filepath.Join(ours, "torpor-agent"), bin).Run())
	rig.Check(t, os.Symlink(filepath.Join(ours, "base.tar.zst"), filepath.Join(bin, "base.tar.zst")))
	u.testCluster = newCluster(localcluster.Options{
		Program: filepath.Join(bin, "torpor"),
		Dir:     rig.TempDir(t),
		Nodes:   1,
		Workers: 2,
		Args:    rarely,
	})
	t.Cleanup(func() {
		if u.Running != nil {
			rig.Check(t, u.Stop())
		}
	})
	return u
}

func (u upgradable) install(build string) {
	rig.Check(u.t, os.Symlink(u.built, filepath.Join(u.builds, build)))
}

// upgrade starts the cluster with a new build as its newest.
func (u upgradable) upgrade(build string) {
	u.install(build)
	rig.Check(u.t, os.WriteFile(filepath.Join(u.builds, "current"), []byte(build), 0o644))
	rig.Check(u.t, u.Launch())
}

func TestAnUpgradeStrandsNoActor(t *testing.T) {
	t.Parallel()
	u := newUpgradable(t)
	r := u.testCluster
	install := u.install
	upgrade := u.upgrade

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

	u.lose("older")
	refusal := old.call("/lost", "Torpor-Wait: 5s").refused(http.StatusServiceUnavailable, "not_delivered")
	mentions(t, refusal.Err(), "not installed", `"older"`)
	rig.Equal(t, "the checkpoint", old.status().Checkpoint, saved)
	young.noted("one")

	install("older")
	old.noted("one two")
	rig.Equal(t, "rollbacks", old.status().Rollbacks, 0)
}

func TestAnOldBuildIsFoundAndRetired(t *testing.T) {
	t.Parallel()
	u := newUpgradable(t)
	u.upgrade("older")
	warm := guest{"warm", probe.script, client.Spec{Warm: true}}
	first := u.actor(t, warm)
	second := u.actor(t, warm)
	early := u.actor(t, warm)
	warmBoot := first.call("/one").seen().Boot
	second.call("/one").ok()
	_, err := first.router().Snapshot(t.Context(), first.id, "snapshot")
	rig.Check(t, err)
	clone := u.actorOf(t, "snapshot")
	_, err = u.torpor(t, "build", "retire", "older")
	mentions(t, err, "upgrade every node first")
	u.stopCleanly(t)

	u.upgrade("newer")
	for _, a := range []*actor{first, second, early, clone} {
		a.connect()
	}
	if early.call("/one").seen().Boot == warmBoot {
		t.Error("a new actor was given the memory of the old build")
	}
	early.pause(client.DropAll)
	early.noted("one")
	rig.Equal(t, "its build", early.status().Build, "newer")
	rig.Equal(t, "its rollbacks", early.status().Rollbacks, 0)
	command := func(args ...string) string {
		out, err := u.torpor(t, args...)
		rig.Check(t, err)
		return strings.Join(strings.Fields(out), " ")
	}
	rig.Equal(t, "the builds", command("build", "list"), "BUILD STATE ACTORS TEMPLATES newer newest on 1 nodes - - older old 3 snapshot, warm")
	listed := command("build", "actors", "old") + " "
	for _, a := range []*actor{first, second, early, clone} {
		rig.Equal(t, "whether "+a.id+" is listed", strings.Contains(listed, a.id+" "), a != early)
	}

	// The refusals come at once, though these requests would wait for minutes.
	first.noted("one")
	first.pause(client.DropNothing)
	command("build", "retire", "older")
	for _, a := range []*actor{first, second, clone} {
		mentions(t, a.call("/refused").refused(http.StatusServiceUnavailable, "not_delivered").Err(), "retired", "reboot")
	}
	_, err = u.torpor(t, "actor", "call", first.id, "/refused", "--wait", "1h")
	mentions(t, err, "torpor actor reboot "+first.id)
	command("build", "unretire", "older")
	first.noted("one") // No memory was given up unasked.

	u.lose("older")
	mentions(t, second.call("/refused").refused(http.StatusServiceUnavailable, "not_delivered").Err(), "not installed", "reboot")
	rig.Equal(t, "the outcome", command("build", "retire", "older", "--reboot"), "Retired build older, and rebooted 3 actors")
	_, err = first.router().Rewind(t.Context(), first.id, "snapshot")
	rig.Equal(t, "a rewind to the retired build", client.Code(err), client.Conflict)
	for _, a := range []*actor{first, second, clone} {
		a.remembers("", "one")
		a.pause(client.DropAll)
		rig.Equal(t, "the build after a reboot", a.status().Build, "newer")
	}

	// This actor began from the template's files alone, so its checkpoint 0 needs no old build.
	_, err = early.router().Retrying().RewindToCheckpoint(t.Context(), early.id, 0)
	rig.Check(t, err)
	early.remembers("", "")
	early.pause(client.DropAll)
	rig.Equal(t, "the build after a rewind to checkpoint 0", early.status().Build, "newer")
}

// The command works from a listing. A proxy lets the owners act after it was made.
func TestRetiringABuildSparesTheActorsThatHaveLeftIt(t *testing.T) {
	t.Parallel()
	u := newUpgradable(t)
	u.upgrade("older")
	stays := u.actor(t, probe)
	leaves := u.actor(t, probe)
	stays.call("/one").ok()
	leaves.call("/one").ok()
	u.stopCleanly(t)
	u.upgrade("newer")
	stays.connect()
	leaves.connect()

	listed, goOn := make(chan struct{}), make(chan struct{})
	router, err := url.Parse(u.Client(0).URL)
	rig.Check(t, err)
	proxy := httputil.NewSingleHostReverseProxy(router)
	proxy.ModifyResponse = func(resp *http.Response) error {
		if resp.Request.URL.Path == "/v1/actors" {
			close(listed)
			select {
			case <-goOn:
			case <-t.Context().Done():
			}
		}
		return nil
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	command := exec.CommandContext(t.Context(), rig.Program, "build", "retire", "older", "--reboot")
	command.Env = append(os.Environ(), "TORPOR_URL="+front.URL, "TORPOR_TOKEN="+u.Client(0).Token)
	ended := make(chan string, 1)
	go func() {
		out, err := command.CombinedOutput()
		ended <- fmt.Sprintf("%s%v", out, err)
	}()
	select {
	case <-listed:
	case out := <-ended:
		t.Fatalf("the command ended before it had listed the actors: %s", out)
	}
	_, err = leaves.router().Reboot(t.Context(), leaves.id)
	rig.Check(t, err)
	leaves.call("/two").ok()
	close(goOn)

	if out := <-ended; !strings.HasSuffix(out, "rebooted 1 actors\n<nil>") {
		t.Errorf("the command said %q", out)
	}
	stays.remembers("", "one")
	leaves.remembers("two", "one two")
}

func TestBaseIsWarmAgainAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	u := newUpgradable(t)
	run := func(a *actor, command string) string {
		out, err := u.torpor(t, "actor", "exec", a.id, "--", "sh", "-c", command)
		rig.Check(t, err)
		return out
	}
	u.upgrade("older")
	old := u.actorOf(t, "base")
	run(old, "echo kept >/tmp/note")
	u.stopCleanly(t)

	u.upgrade("newer")
	poll.Eventually(t, func() error {
		base, err := u.Client(0).Template(t.Context(), "base")
		if err == nil && base.Build != "newer" {
			err = fmt.Errorf("base is warm on build %q", base.Build)
		}
		return err
	})
	run(u.actorOf(t, "base"), "true")
	old.connect()
	old.reboot()
	rig.Equal(t, "the old actor's file", run(old, "cat /tmp/note"), "kept\n")

	templates, err := u.Client(0).Templates(t.Context())
	rig.Check(t, err)
	rig.Equal(t, "how many templates there are", len(templates), 2)
	former := templates[1].Name
	mentions(t, u.Client(0).DeleteTemplate(t.Context(), former), "in use", old.id)
	old.delete()
	poll.Eventually(t, func() error {
		if _, err := u.Client(0).Template(t.Context(), former); client.Code(err) != client.NotFound {
			return fmt.Errorf("the earlier base has outlived its last actor: %v", err)
		}
		return nil
	})
	run(u.actorOf(t, "base"), "true")
}
