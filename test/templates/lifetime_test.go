package templates

// These tests clear the shared cluster's build cache, or kill its node, so they do not run beside others.

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

// storedMiB returns the disk space that the store takes.
func storedMiB() int64 {
	var bytes int64
	for _, dir := range shared.Info().StoreDirs() {
		_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
			if err != nil {
				return nil // The file has just been deleted.
			}
			if info, err := entry.Info(); err == nil {
				bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
			return nil
		})
	}
	return bytes >> 20
}

// buildsOf returns the names of a template and its earlier builds.
func (p *project) buildsOf() (names []string) {
	all, err := shared.Client(0).Templates(p.t.Context())
	rig.Check(p.t, err)
	for _, t := range all {
		if strings.HasPrefix(t.Name, p.name) {
			names = append(names, t.Name)
		}
	}
	return names
}

// fromStore has the actor's next command read all from the store.
func (b box) fromStore() box {
	_, err := b.API.Retrying().Pause(b.t.Context(), b.Actor, client.DropAll)
	rig.Check(b.t, err)
	return b
}

func TestAnEarlierBuildLastsAsLongAsItsActors(t *testing.T) {
	const dockerfile = "FROM IMAGE\nRUN echo %d >/version; head -c 60M /dev/urandom >/big; md5sum /big >/sum"
	p := newProject(t, "Dockerfile", fmt.Sprintf(dockerfile, 1))
	p.build()
	sleeper, unwoken := p.newBox(), p.newBox()
	sleeper.sh("echo mine >/own")
	sleeper.fromStore()
	before := storedMiB()
	p.write("Dockerfile", fmt.Sprintf(dockerfile, 2))
	p.build()
	full := storedMiB()
	if full-before > 60+15 {
		t.Errorf("a second build of one image, with 60 MiB of its own, took %d MiB", full-before)
	}
	p.build() // The second build has no actor, and so goes by itself.
	contains(t, p.torpor("template", "cache", "--clear"), "left 0")
	poll.Eventually(t, func() error {
		if names := p.buildsOf(); len(names) != 2 {
			return fmt.Errorf("the builds are %q", names)
		}
		return nil
	})
	const check = "md5sum --quiet -c /sum; python3 -c pass; cat /version"
	rig.Equal(t, "a sleeper's files", sleeper.sh(check+" /own"), "1\nmine")
	rig.Equal(t, "the files of an actor that had never run", unwoken.sh(check), "1")
	fork := box{agent.New(sleeper.API, rig.NewName("fork")), t}
	_, err := fork.API.Retrying().Fork(t.Context(), sleeper.Actor, fork.Actor)
	rig.Check(t, err)
	_, err = fork.API.Retrying().Reboot(t.Context(), fork.Actor)
	rig.Check(t, err)
	rig.Equal(t, "the files of its fork, after a reboot", fork.sh(check+" /own"), "1\nmine")

	for _, b := range []box{sleeper, unwoken, fork} {
		rig.Check(t, b.API.DeleteActor(t.Context(), b.Actor))
	}
	poll.Eventually(t, func() error {
		if names, now := p.buildsOf(), storedMiB(); len(names) != 1 || now > full-50 {
			return fmt.Errorf("the builds are %q, and the store has %d MiB of its %d", names, now, full)
		}
		return nil
	})
	rig.Equal(t, "a new actor's files", p.newBox().fromStore().sh(check), "2")
	p.torpor("store", "check", "--dir", shared.Dir())
}

func TestTheCacheIsTrimmedToItsBound(t *testing.T) {
	p := newProject(t, "Dockerfile", "FROM IMAGE\nRUN echo small >/a\nRUN head -c 40M /dev/urandom >/b\nRUN echo after >/c")
	p.torpor("template", "cache", "--clear")
	p.build()
	contains(t, p.torpor("template", "cache"), "FROM "+image, "40 MiB", "Dockerfile:4: RUN echo after")
	cache, err := shared.Client(0).BuildCache(t.Context())
	rig.Check(t, err)
	var size int64
	for _, step := range cache.Steps {
		size += step.Bytes
	}
	p.build("--cache-size", fmt.Sprint(size-1<<20))
	listed := p.torpor("template", "cache")
	if !strings.Contains(listed, "RUN echo small") || strings.Contains(listed, "RUN head") || strings.Contains(listed, "RUN echo after") {
		t.Errorf("the cache is not cut before its large step:\n%s", listed)
	}
	rig.Equal(t, "the template's files", p.newBox().fromStore().sh("cat /a /c; wc -c </b"), "small\nafter\n41943040")
	rig.Equal(t, "the list of templates has cached steps", strings.Contains(p.torpor("template", "list"), "torpor-build-"), false)
}

func TestAnInterruptedBuildLeavesNoActorAndNoTemplate(t *testing.T) {
	p := newProject(t, "Dockerfile", "FROM IMAGE\nRUN echo begun; sleep 1000")
	interrupt, finish := p.startBuild()
	interrupt()
	if out, err := finish(); err == nil {
		t.Fatalf("the build succeeded:\n%s", out)
	}
	workers, _, err := shared.Client(0).ActorsWithPrefix(t.Context(), "torpor-build-", "", 10)
	rig.Check(t, err)
	rig.Equal(t, "the actors and templates that are left", len(workers)+len(p.buildsOf()), 0)
}

func TestAStepThatACrashCutsShortRunsAgainFromItsStart(t *testing.T) {
	address, release := heldServer(t)
	p := newProject(t, "Dockerfile", "FROM IMAGE\nRUN echo before >/log\nRUN echo started >>/log; echo begun; "+fetch(address)+" >>/log")
	_, finish := p.startBuild("--build-egress", address, "--wait", "4m")
	rig.Check(t, shared.Signal("node-1", syscall.SIGKILL))
	rig.Check(t, shared.Wait(t.Context(), "node-1"))
	close(release)
	rig.Check(t, shared.Restart("node-1"))
	out, err := finish()
	if err != nil {
		t.Fatal(err, out)
	}
	contains(t, out, "the step begins again")
	if got := strings.Fields(p.newBox().sh("cat /log")); !slices.Equal(got, []string{"before", "started", "fetched"}) {
		t.Errorf("the steps wrote %q", got)
	}
}
