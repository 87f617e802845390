package builder

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
)

func TestTheCacheDropsTheOldestBuildFromItsLastStep(t *testing.T) {
	t.Parallel()
	step := func(name string, used, created, bytes int64) client.CachedStep {
		return client.CachedStep{Name: name, Used: time.Unix(used, 0), Created: time.Unix(created, 0), Bytes: bytes}
	}
	steps := []client.CachedStep{step("old-2", 10, 3, 5), step("new", 20, 4, 5), step("old-1", 10, 2, 5), step("image", 20, 1, 50)}
	for size, want := range map[int64][]string{65: nil, 64: {"old-2"}, 59: {"old-1", "old-2"}, 1: {"image", "new", "old-1", "old-2"}} {
		var got []string
		for _, s := range beyondBounds(steps, size) {
			got = append(got, s.Name)
		}
		if !slices.Equal(got, want) {
			t.Errorf("to fit %d bytes it drops %q, want %q", size, got, want)
		}
	}
	for i := range int64(mostSteps) {
		steps = append(steps, step(fmt.Sprint(i), 30, i, 0))
	}
	if got := len(beyondBounds(steps, DefaultCacheSize)); got != 4 {
		t.Errorf("it drops %d of %d small steps, want 4", got, len(steps))
	}
}
