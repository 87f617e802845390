package gvisor

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
)

// TestFaultsAreServedConcurrently is content if any fault is overtaken. This wants that of the twentieth.
func TestAGivenFaultIsOvertaken(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		g := r.boot()
		g.do("heap", 64, 1)
		saved := g.sleep()
		saved.memory.used = nil
		g = r.restore(saved)

		g.do("verify", 4096)
		var loads atomic.Int64
		outcome := make(chan error, 1)
		another := make(chan struct{})
		g.memory.intercept(func(string) error {
			if n := loads.Add(1); n == 20 {
				select {
				case <-another:
					outcome <- nil
				case <-time.After(10 * time.Second):
					outcome <- errors.New("no fault was served while the twentieth waited")
				}
			} else if n == 21 {
				close(another)
			}
			return nil
		})
		g.do("verify", 1)
		if loads.Load() < 20 {
			t.Fatalf("there were only %d loads", loads.Load())
		}
		knownbug.Expect(t, "KE-51", <-outcome)
	})
}
