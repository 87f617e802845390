package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"github.com/prometheus/procfs"
)

func TestWaitsForProcessorsOrDisksLimitRestores(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		resource string
		waited   time.Duration
		want     int
	}{
		{"cpu", 100 * time.Millisecond, 0},
		{"cpu", 500 * time.Millisecond, 2},
		{"io", 500 * time.Millisecond, 2},
		{"memory", time.Second, 0},
	} {
		dir := t.TempDir()
		counts := fmt.Appendf(nil, "some avg10=0.00 avg60=0.00 avg300=0.00 total=%d\n", c.waited.Microseconds())
		if err := os.CopyFS(dir, fstest.MapFS{filepath.Join("pressure", c.resource): {Data: counts}}); err != nil {
			t.Fatal(err)
		}
		proc, err := procfs.NewFS(dir)
		if err != nil {
			t.Fatal(err)
		}
		before := stalls{at: time.Now()}
		if got := readStalls(proc, before.at.Add(time.Second)).restoresSince(before, 16); got != c.want {
			t.Errorf("after waits of %v for %s in a second, the limit is %d, want %d", c.waited, c.resource, got, c.want)
		}
	}
}
