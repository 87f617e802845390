package test

import (
	"flag"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/test/rig"
)

var (
	cycles = flag.Int("cycles", 12, "how many times the big and awkward guests sleep and wake")
	scale  = flag.Float64("scale", 0.1, "the big guest's size; at 1 it has 400 MiB of memory and 1 GiB in 20,000 files")
)

// Each cycle is on a new sandbox, with nothing cached.
func TestBigGuest(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.modelled(t, model.Full.Scaled(*scale))
		for i := range *cycles {
			saved := a.pause(client.DropAll)
			woke := a.work()
			rig.Equal(t, "Torpor-Woke-From", woke.wokeFrom(), "remote")
			rig.Equal(t, "Torpor-Checkpoint", woke.checkpoint(), saved)
			if (i+1)%50 == 0 || i+1 == *cycles {
				a.pause(client.DropAll)
				a.audit()
				t.Logf("every byte matches after %d cycles", i+1)
			}
		}
	})
}

// awkwardActor is testdata/awkward.py, which checks itself.
type awkwardActor struct {
	*actor
	next   int
	random map[string]bool
}

func (r *testCluster) awkward(t *testing.T) *awkwardActor {
	return &awkwardActor{actor: r.actor(t, awkward), random: map[string]bool{}}
}

func (a *awkwardActor) step(header ...string) reply {
	a.t.Helper()
	var out struct {
		N        int
		Failures map[string]string
		Time     float64
		Random   string
	}
	before := time.Now()
	r := a.call("/step", header...).ok()
	r.decode(&out)
	for part, failure := range out.Failures {
		a.t.Errorf("step %d: %s: %s", out.N, part, failure)
	}
	rig.Equal(a.t, "the step", out.N, a.next)
	whole, part := math.Modf(out.Time)
	if now := time.Unix(int64(whole), int64(part*1e9)); now.Before(before.Add(-time.Second)) || now.After(time.Now().Add(time.Second)) {
		a.t.Errorf("the guest's clock says %v at %v", now, before)
	}
	if a.random[out.Random] {
		a.t.Errorf("the kernel's random source gave %s again", out.Random)
	}
	if a.t.Failed() {
		a.t.FailNow()
	}
	a.next, a.random[out.Random] = a.next+1, true
	return r
}

func TestAwkwardGuest(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.awkward(t)
		a.step()
		for i := range *cycles {
			if i == 2 {
				a.do(http.MethodPost, "/http/install", buildPackage(t)).ok()
			}
			a.pause(client.DropAll)
			rig.Equal(t, "Torpor-Woke-From", a.step().wokeFrom(), "remote")
		}
		for _, drop := range []client.Drop{client.DropNothing, client.DropMemory} {
			a.pause(drop)
			a.step()
		}
		a.move()
		a.step()
	})
}

func TestAwkwardGuestCrashesAfterLiveCheckpoints(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.awkward(t)
		for i := range max(1, *cycles/3) {
			a.crashAfterLiveCheckpoints(1+i%3, func() { a.call("/exit").refused(http.StatusBadGateway, "interrupted") })
		}
	})
}

// crashAfterLiveCheckpoints has the guest saved n times while it goes on running, and then loses one step.
// The racer is at work during each cut, so it would resume to find its memory and files at odds if one were torn.
func (a *awkwardActor) crashAfterLiveCheckpoints(n int, crash func()) {
	a.t.Helper()
	for range n {
		a.step("Torpor-Durable: true")
	}
	lost := a.step()
	for began := time.Now(); lost.checkpoint() >= lost.epoch(); lost = a.step() { // An earlier exit makes answers durable for a while.
		if time.Since(began) > rig.Patience {
			a.t.Fatal("every answer is still durable")
		}
	}
	crash()
	a.next--
	woke := a.step()
	rig.Equal(a.t, "Torpor-Rollbacks", woke.rollbacks(), lost.rollbacks()+1)
	if woke.checkpoint() < lost.checkpoint() || woke.epoch() <= lost.epoch() {
		a.t.Errorf("it resumed with %v after %v", woke.Header, lost.Header)
	}
}

// buildPackage returns a .deb with a program, a large file and an install script.
func buildPackage(t *testing.T) []byte {
	dir := rig.TempDir(t)
	for name, content := range map[string]string{
		"DEBIAN/control":       "Package: greet\nVersion: 1\nArchitecture: all\nMaintainer: Nobody <nobody@example.com>\nDescription: greets\n",
		"DEBIAN/postinst":      "#!/bin/sh\necho hello from postinst >/usr/share/greet/text\n",
		"usr/bin/greet":        "#!/bin/sh\ncat /usr/share/greet/text\n",
		"usr/share/greet/data": fmt.Sprint(make([]int, 1<<20)),
	} {
		write(t, filepath.Join(dir, "greet", name), []byte(content))
	}
	deb := filepath.Join(dir, "greet.deb")
	if out, err := exec.Command("dpkg-deb", "--build", filepath.Join(dir, "greet"), deb).CombinedOutput(); err != nil {
		t.Fatalf("dpkg-deb: %v: %s", err, out)
	}
	data, err := os.ReadFile(deb)
	rig.Check(t, err)
	return data
}

func write(t *testing.T, path string, data []byte) {
	t.Helper()
	rig.Check(t, os.MkdirAll(filepath.Dir(path), 0o755))
	rig.Check(t, os.WriteFile(path, data, 0o755))
}
