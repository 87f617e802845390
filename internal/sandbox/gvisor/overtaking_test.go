package gvisor

import (
	"sync/atomic"
	"testing"
	"time"
)

// The guest has a processor for each of its four readers. With only two, both can come to wait for pages of the one held load.
func TestAnyOneFaultCanBeOvertaken(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		r.spec.CPUs = 4
		g := r.boot()
		g.do("heap", 64, 1)
		saved := g.sleep()
		saved.memory.used = nil
		g = r.restore(saved)

		g.do("verify", 4096)
		var loads atomic.Int64
		another := make(chan struct{})
		g.memory.intercept(func(string) error {
			if n := loads.Add(1); n == 20 {
				select {
				case <-another:
				case <-time.After(30 * time.Second):
					t.Error("no fault was served while the twentieth waited")
				}
			} else if n == 21 {
				close(another)
			}
			return nil
		})
		g.do("verify", 1)
	})
}
