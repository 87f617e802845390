package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/test/rig"
)

// runBench runs `torpor bench`, which fails by itself if an answer is wrong.
func runBench(t *testing.T, env []string, args ...string) *bench.Report {
	t.Helper()
	out, err := torpor(t, append([]string{"TMPDIR=" + rig.TempDir(t)}, env...), append([]string{"bench", args[0], "--json"}, args[1:]...)...)
	rig.Check(t, err)
	report := new(bench.Report)
	rig.Check(t, json.Unmarshal([]byte(out), report))
	requests := 0
	for _, p := range report.Phases {
		requests += len(p.Samples)
		for _, s := range p.Samples {
			if s.Error != "" {
				t.Errorf("in %q: %s", p.Name, s.Error)
			}
		}
	}
	if report.Checked < requests+report.Actors {
		t.Errorf("%d answers were checked, of %d requests and %d audits", report.Checked, requests, report.Actors)
	}
	return report
}

func TestCostFollowsUse(t *testing.T) {
	t.Parallel()
	for _, times := range []float64{1, 4} {
		t.Run(fmt.Sprint("size=", times), func(t *testing.T) {
			t.Parallel()
			report := runBench(t, nil, "full", "--nodes=1", "--workers=1", "--actors=1", "--tiers=store", "--rate=0", "--twin=false",
				fmt.Sprint("--wakes=", *cycles), fmt.Sprint("--scale=", times**scale))
			for _, p := range report.Phases {
				fetched := float64(p.Cost.Fetched) / (1 << 20)
				stored := float64(p.Cost.Stored) / (1 << 20)
				t.Logf("%s: %.1f MiB fetched and %.1f MiB stored for each wake", p.Name, fetched, stored)
				// The data cannot be compressed, so less than it would mean that the counters are wrong.
				if fetched < 20 || fetched >= 50 || stored < 4 || stored >= 8 {
					t.Errorf("%s: want 20 to 50 MiB fetched, and 4 to 8 MiB stored", p.Name)
				}
			}
		})
	}
}

func TestBenchReachesEachTier(t *testing.T) {
	t.Parallel()
	// Its own cluster: a node that other tests keep busy rightly passes a wake on, to a colder tier.
	info := ownCluster(t, localcluster.Options{Nodes: 4, Workers: 2, Args: unharmed}).Info()
	env := []string{"TORPOR_URL=" + strings.Join(info.Routers, ","), "TORPOR_TOKEN=" + info.Token}
	page := filepath.Join(rig.TempDir(t), "report.html")
	report := runBench(t, env, "full", "--node", "--scatter", "--scale=0.01", "--actors=1", "--wakes=3", "--rate=0",
		"--tiers=store,disk,memory,moved", "--html", page)
	for i, want := range []string{"remote", "remote", "disk", "memory", "remote"} {
		p := report.Phases[i]
		rig.Equal(t, p.Name+": woke from", p.Rows[1].Name, want)
		rig.Equal(t, p.Name+": requests", p.Rows[1].Requests, len(p.Samples))
	}
	html, err := os.ReadFile(page)
	rig.Check(t, err)
	rig.Equal(t, "curves and dots for the disk", strings.Count(string(html), `<path class="disk`), 2)
}

func TestBenchCrowds(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"storm", "thrash"} { // The storm includes the packed workload.
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			report := runBench(t, nil, kind, "--nodes=1", "--workers=1", "--per-worker=4", "--scale=0.01", "--duration=6s",
				"--", "--node-memory=512MiB")
			for _, p := range report.Phases {
				if len(p.Samples) > 0 && (p.Rows[0].Floor == nil || p.Rows[0].Floor.P50 <= 0 || p.Machine == nil) {
					t.Errorf("%s lacks its floor, or the machine's state", p.Name)
				}
			}
			if report.Checked < 2*report.Actors+10 {
				t.Errorf("only %d answers", report.Checked)
			}
		})
	}
}

// Three processes hold the actor's memory, and git, Node and a shell must each print the hashes of its files.
func TestAVariedActorWakesIntact(t *testing.T) {
	t.Parallel()
	report := runBench(t, nil, "thrash", "--varied", "--nodes=1", "--workers=1", "--per-worker=2", "--scale=0.01", "--loads=1",
		"--duration=2s", "--", "--node-memory=512MiB", "--lease=1m")
	rig.Equal(t, "requests in the first lap", len(report.Phases[0].Samples), 2)
	for _, s := range report.Phases[1].Samples {
		rig.Equal(t, "a request has a tool", s.Tool != "", true)
	}
}

func TestBenchIdleFindsWhatAPollingSandboxCosts(t *testing.T) {
	t.Parallel()
	report := runBench(t, nil, "idle", "--sandboxes=2", "--settle=0", "--duration=2s", "--rootfs", rig.PythonRootfs,
		"--", "--lease=1m")
	rig.Equal(t, "next requests", len(report.Phases[0].Samples), 2)
	if report.Idle.Memory <= 0 {
		t.Errorf("the sandboxes hold no RAM: %+v", report.Idle)
	}
}

// A real language server, dev server, compiler and test runner must give the right output after wakes from the store.
func TestARealWorkspaceWakesIntact(t *testing.T) {
	t.Parallel()
	report := runBench(t, nil, "workspace", "--kinds=typescript", "--tiers=store", "--wakes=3", "--", "--workers=1", "--lease=1m")
	p := report.Phases[0]
	rig.Equal(t, "woke from", p.Rows[1].Name, "remote")
	rig.Equal(t, "requests", p.Rows[1].Requests, 3)
	for _, s := range p.Samples {
		rig.Equal(t, "the twin's time is what was taken off", s.Twin > 0 && s.Hold == s.Twin, true)
	}
}
