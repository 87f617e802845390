package repair_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// If each spare copy had to wait for another review, three servers would take three passes over the whole store to retire.
func TestOneMendTakesAPackOffEveryRetiringServer(t *testing.T) {
	r := newRig(t, 3, 10)
	for range 3 {
		r.Add(t.TempDir()).Start()
	}
	old := r.Servers[:3]
	for _, s := range old {
		s.Retiring = true
	}
	r.announce()

	// A repair that puts a copy asks twice whether the pack is dead: before its work and after it.
	const questionsPerMend = 2
	var mu sync.Mutex
	questions := make(map[actor.PackID]int)
	cfg := r.config(r.clients[0])
	cfg.ScrubPause = time.Hour
	cfg.Dead = func(_ context.Context, id actor.PackID) (bool, error) {
		mu.Lock()
		defer mu.Unlock()
		questions[id]++
		return false, nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	halt := func() {
		cancel()
		running.Wait()
	}
	defer halt()
	running.Go(func() { repair.Run(ctx, cfg) })
	for _, s := range old {
		r.awaitRetirement(s)
	}
	r.settle() // A server may retire before its last spare copy has been removed, so repair must still run.
	halt()

	// A call may fail on a busy machine, and then its pack is mended again. So we look at the pack that needed the fewest mends.
	fewest := slices.Min(slices.Collect(maps.Values(questions)))
	if fewest > questionsPerMend {
		t.Errorf("every pack needed at least %d mends", fewest/questionsPerMend)
	}
}

// Remaining trusts a server's counters, so they must agree with its index whatever repair does to a pack.
func TestRemainingAgreesWithTheIndex(t *testing.T) {
	r := newRig(t, 1, 0)
	s := r.Servers[0]
	ctx := t.Context()
	id := NewID()
	volume := seaweed.PlaceOf(id).Volume
	put := func() { s.Put(ctx, id, Pack(id, 1000)) }
	remove := func() { s.Delete(ctx, id) }
	vacuum := func() { s.Vacuum(ctx, volume, 0) }

	// The calls of a step run at once. Some of them are refused for that, so their errors do not matter.
	steps := [][]func(){
		{put, put},
		{put},
		{remove, remove},
		{put},
		{vacuum, remove},
		{put},
		{remove, put, vacuum},
		{vacuum},
		{remove},
	}
	for i, step := range steps {
		var calls sync.WaitGroup
		for _, call := range step {
			calls.Go(call)
		}
		calls.Wait()
		keys, err := s.List(ctx, volume)
		Must(t, err)
		left, err := repair.Remaining(ctx, r.st, s.Name)
		Must(t, err)
		if left != len(keys) {
			t.Fatalf("after step %d, %d packs are said to remain, but the index has %d", i, left, len(keys))
		}
	}
}
