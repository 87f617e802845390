package gvisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestBootFollowsTheSpec(t *testing.T) {
	r := newRig(t)
	r.spec.User = "1000:100"
	r.spec.Workdir = "/bin"
	r.spec.Env = []string{"X=1"}
	r.spec.CPUs = 0.5
	check(t, os.Mkdir(filepath.Join(r.dir, "root/etc"), 0o755))
	check(t, os.WriteFile(filepath.Join(r.dir, "root/etc/passwd"), []byte("ann:x:1000:100::/home/ann:/bin/sh\n"), 0o644))
	g := r.boot()
	for range 2 {
		if got, want := g.do("self"), "1000:100 in /bin, HOME=/home/ann X=1, 1 CPUs, 512 MiB"; got != want {
			t.Errorf("the guest is %q, want %q", got, want)
		}
		if _, err := g.try("touch", "bin", "file"); err == nil {
			t.Error("a plain user wrote to /bin")
		}
		g = g.cycle()
	}
}

func TestSetuidGivesRootsPowers(t *testing.T) {
	r := newRig(t)
	r.spec.User = "1000:100"
	g := r.boot()
	if _, err := g.try("run", "own"); err == nil {
		t.Fatal("a plain user gave away a folder")
	}
	g.Close()
	check(t, os.Rename(filepath.Join(r.dir, "root/bin/guest"), filepath.Join(r.dir, "root/bin/plain")))
	check(t, os.WriteFile(filepath.Join(r.dir, "root/bin/guest"), guestProgram, 0o755))
	check(t, os.Chmod(filepath.Join(r.dir, "root/bin/guest"), 0o755|os.ModeSetuid))
	r.spec.Command = []string{"plain"}
	r.boot().cycle().do("run", "own")
}

func TestStartErrors(t *testing.T) {
	r := newRig(t)
	saved := r.boot().sleep()
	start := func(change func(*image)) error {
		from := saved
		from.memory = saved.memory.clone()
		change(&from)
		_, err := r.start(&from)
		return err
	}
	for _, build := range []string{"0123456789ab", "../sandbox/" + saved.build} {
		if err := start(func(im *image) { im.build = build }); !errors.Is(err, ErrNoBuild) {
			t.Errorf("with the build %s: %v", build, err)
		}
	}
	if err := start(func(im *image) { im.kernel = im.kernel[:6] }); !errors.Is(err, actor.ErrDamaged) {
		t.Errorf("with no state: %v", err)
	}
	if err := start(func(im *image) { im.kernel = im.kernel[:len(im.kernel)/2] }); err == nil {
		t.Error("half a state was restored")
	}

	ctx, cancel := context.WithCancel(t.Context())
	_, err := r.pool.Start(ctx, Options{Spec: r.spec, Memory: &ram{}, Files: func() (*os.File, *os.File, error) {
		cancel()
		return volumeFiles(r.dir)()
	}})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled start: %v", err)
	}

	r.spec.Command = []string{"no-such-program"}
	if _, err := r.start(nil); err == nil || !strings.Contains(err.Error(), "no-such-program") || !strings.Contains(err.Error(), "PATH") {
		t.Errorf("with a missing command: %v", err)
	}
}

func TestOutputAndExit(t *testing.T) {
	g := newRig(t).boot().cycle()
	g.do("print", "out", "err")
	g.try("exit", 7)
	g.wantEnd(ErrExited)
	if _, err := g.Save(nil); !errors.Is(err, ErrExited) || !strings.Contains(err.Error(), "status 7") {
		t.Errorf("a save after the exit: %v", err)
	}
	g.Close()
	if got := g.output.String(); got != "out\nerr\n" {
		t.Errorf("the output is %q", got)
	}
}

func TestTmpIsOnTheVolume(t *testing.T) {
	r := newRig(t)
	tmp := filepath.Join(r.dir, "root/tmp")
	for range 2 { // absent, and then empty
		g := r.boot()
		g.do("touch", "tmp", "file")
		g.Close()
		check(t, os.Remove(filepath.Join(tmp, "file")))
	}
	if info, err := os.Stat(tmp); err != nil || info.Mode() != os.ModeDir|os.ModeSticky|0o777 {
		t.Errorf("/tmp is %v, %v", info.Mode(), err)
	}
}

func (r *rig) ticksOnDisk() int64 {
	info, err := os.Stat(filepath.Join(r.dir, "root/ticks"))
	check(r.t, err)
	return info.Size()
}

func TestFreezeAndSaveStopTheGuest(t *testing.T) {
	r := newRig(t)
	g := r.boot()
	g.do("tick")
	still := func() error {
		before := r.ticksOnDisk()
		time.Sleep(50 * time.Millisecond)
		if r.ticksOnDisk() != before {
			return errors.New("the guest is running")
		}
		return nil
	}
	runs := func() {
		before := r.ticksOnDisk()
		eventually(t, "the guest runs", func() bool { return r.ticksOnDisk() > before })
	}
	for range 2 {
		_, err := g.Save(still)
		check(t, err)
		runs()
		check(t, errors.Join(g.Freeze(), g.Freeze(), still()))
		g.save()
		g.save()
		check(t, errors.Join(still(), g.Thaw(), g.Thaw()))
		runs()
	}
}

func TestKillFailsASaveInProgress(t *testing.T) {
	g := newRig(t).boot()
	if _, err := g.Save(func() error { g.Kill(); return nil }); !errors.Is(err, ErrKilled) {
		t.Fatalf("the save returned %v", err)
	}
	if err := g.Freeze(); !errors.Is(err, ErrKilled) {
		t.Fatalf("the freeze returned %v", err)
	}
}

func TestClonesShareNoTimeOrRandomness(t *testing.T) {
	r := newRig(t)
	g := r.boot()
	g.do("random")
	saved := g.sleep()
	seen := map[string]bool{}
	for range 3 {
		time.Sleep(300 * time.Millisecond)
		g := r.restore(saved)
		before := time.Now()
		now := time.Unix(0, int64(g.number("now")))
		if now.Before(before.Add(-100*time.Millisecond)) || now.After(time.Now().Add(100*time.Millisecond)) {
			t.Errorf("at %v the guest's clock says %v", before, now)
		}
		seen[g.do("random")] = true
		g.Close()
	}
	if len(seen) != 3 {
		t.Errorf("three clones drew %v", seen)
	}
}

func TestCPUFeatures(t *testing.T) {
	t.Parallel()
	features := slices.DeleteFunc(PortableCPUFeatures(), func(f string) bool { return f == "popcnt" })
	flags := strings.Fields(newRigWith(t, Config{CPUFeatures: features}).boot().cycle().do("flags"))
	for _, f := range flags {
		if !slices.Contains(features, f) {
			t.Errorf("the guest has %s", f)
		}
	}
	if !slices.Contains(flags, "sse2") {
		t.Errorf("the guest has only %v", flags)
	}
	_, err := NewPool(Config{Builds: builds, Dir: t.TempDir(), CPUFeatures: []string{"sse2", "3dnowext", "warp"}})
	if err == nil || !strings.Contains(err.Error(), "lacks 3dnowext, warp") {
		t.Errorf("with missing features: %v", err)
	}
}

func TestAnOlderBuildStillRestores(t *testing.T) {
	t.Parallel()
	old := newRigWith(t, Config{})
	saved := old.boot().sleep()

	upgraded := t.TempDir()
	real, err := filepath.Abs(filepath.Join(builds, saved.build))
	check(t, err)
	check(t, os.Symlink(real, filepath.Join(upgraded, saved.build)))
	check(t, os.Symlink(real, filepath.Join(upgraded, "newer")))
	check(t, os.WriteFile(filepath.Join(upgraded, "current"), []byte("newer\n"), 0o644))
	r := newRigWith(t, Config{Builds: upgraded, Spares: 1})
	if build := r.boot().Build(); build != "newer" {
		t.Errorf("a new guest got the build %s", build)
	}
	r.dir = old.dir
	g := r.restore(saved)
	g.do("ping")
	if g.Build() != saved.build {
		t.Errorf("an old guest got the build %s", g.Build())
	}
}

// This test is not parallel, because it counts what the whole process holds.
func TestNothingLeaks(t *testing.T) {
	r := newRigWith(t, Config{})
	held := func() string {
		runtime.GC()
		fds, _ := os.ReadDir("/proc/self/fd")
		groups, _ := filepath.Glob(filepath.Join(r.pool.group.Memory, "[0-9]*"))
		return fmt.Sprint(len(fds), runtime.NumGoroutine(), groups)
	}
	r.boot().cycle().Close()
	before := ""
	eventually(t, "the first sandboxes are gone", func() bool {
		last := before
		time.Sleep(200 * time.Millisecond)
		before = held()
		return before == last && strings.HasSuffix(before, "[]")
	})
	r.boot().cycle().cycle().Close()
	eventually(t, "descriptors, goroutines and cgroups are back at "+before, func() bool { return held() == before })
}
