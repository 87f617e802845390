package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	nouns "github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestBenchPeerAndFloor(t *testing.T) {
	t.Parallel()
	temp, packs := rig.TempDir(t), rig.TempDir(t)
	report := runBench(t, []string{"TMPDIR=" + temp}, "full", "--nodes=1", "--workers=1", "--actors=1", "--scale=0.1", "--wakes=2", "--rate=0",
		"--peer", "--peer-wakes=1", "--", "--store", packs)

	for i, p := range report.Phases {
		f := report.Floors[i]
		cold := p.Name == "store" || p.Name == "first wake"
		if cold && p.Cost.Fetched < report.Touched/2 || !cold && p.Cost.Fetched > report.Touched/50 {
			t.Errorf("%s: %d bytes fetched for each wake", p.Name, p.Cost.Fetched)
		}
		if f.Phase != p.Name || f.Warm <= 0 || cold != (f.Floor > f.Warm) {
			t.Errorf("%s: the floor is %+v", p.Name, f)
		}
		if slices.ContainsFunc(p.Samples, func(s bench.Sample) bool { return s.Twin <= 0 }) {
			t.Errorf("%s: a request was not repeated in the twin", p.Name)
		}
	}
	// The data cannot be compressed, so an image without the files would be smaller.
	if got := report.Stock.Cost.Stored; got < report.LiveBytes {
		t.Errorf("the peer's image has %d bytes, and its guest %d", got, report.LiveBytes)
	}
	rig.Equal(t, "the peer's wakes", len(report.Stock.Samples), 1)

	// Torpor's own packs may not have been collected yet, but they are not so regular.
	regular := 0
	folder, err := store.NewFolder(packs)
	rig.Check(t, err)
	rig.Check(t, folder.Scan(t.Context(), func(id nouns.PackID) error {
		if data, err := folder.Read(t.Context(), id, 0, -1, nil); err == nil && len(data) == 4<<20 {
			regular++
		}
		return nil
	}))
	if regular > 3 {
		t.Errorf("%d objects were left in the store", regular)
	}
	left, _ := filepath.Glob(filepath.Join(temp, "*"))
	mounts, err := os.ReadFile("/proc/self/mounts")
	rig.Check(t, err)
	if len(left) > 0 || strings.Contains(string(mounts), temp) {
		t.Errorf("files or mounts were left in %s: %v", temp, left)
	}
}

func TestBenchMovesByGroup(t *testing.T) {
	t.Parallel()
	info := four.get(t).Info()
	env := []string{"TORPOR_URL=" + strings.Join(info.Routers, ","), "TORPOR_TOKEN=" + info.Token}
	report := runBench(t, env, "full", "--scale=0.01", "--actors=1", "--wakes=3", "--rate=0", "--tiers=moved")
	visited := map[string][]string{}
	for _, p := range report.Phases {
		for _, s := range p.Samples {
			visited[p.Name] = append(visited[p.Name], s.Node)
		}
	}
	// Three of the four machines hold an actor's packs.
	inside := slices.Compact(slices.Sorted(slices.Values(visited["moved in group"])))
	outside := slices.Compact(visited["moved outside"])
	if len(inside) != 3 || len(outside) != 1 || slices.Contains(inside, outside[0]) {
		t.Errorf("the actor woke on %v", visited)
	}
}

func TestBenchCapsTheStore(t *testing.T) {
	t.Parallel()
	report := runBench(t, nil, "storm", "--nodes=3", "--workers=1", "--per-worker=1", "--scale=0.01", "--duration=4s", "--store-rate=40",
		"--", "--node-memory=512MiB", "--lease=1m")
	// A request reads all that it touches, but for the files that it overwrites.
	read := report.Touched - int64(model.Small.EditFiles*model.Small.FileBytes)
	// However slow this machine is, the store sends something and no more than the cap, give or take a bucket.
	if c := report.Capped; c.Busy <= 0 || c.Busy > 1.1 || c.Share <= 0 || c.Demand <= 1 || c.WakeBytes < read {
		t.Errorf("got %+v", c)
	}
}
