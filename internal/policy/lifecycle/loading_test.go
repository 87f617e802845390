package lifecycle

import (
	"testing"
	"time"
)

func TestLoadingEndsWithTheFaultsOrTheBudget(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		cpu    time.Duration // cpu is what the guest uses in each millisecond.
		misses int64
		want   time.Duration
	}{
		"it only computes":              {ms, 0, loadedAfter},
		"it computes and faults":        {ms, 1, loadingBudget},
		"it does so on four processors": {4 * ms, 1, loadingBudget / 4},
		"it waits for the store":        {0, 0, longestLoading},
	} {
		began := time.Unix(1000, 0)
		meters := Meters{At: began, CPU: time.Hour, Misses: 1000}
		loading := BeginLoading(meters)
		for !loading.Over(meters) {
			meters = Meters{At: meters.At.Add(ms), CPU: meters.CPU + c.cpu, Misses: meters.Misses + c.misses}
		}
		if got := meters.At.Sub(began); got != c.want {
			t.Errorf("if %s, its loading lasts %v, want %v", name, got, c.want)
		}
	}
}
