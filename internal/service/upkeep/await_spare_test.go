package upkeep

import (
	"context"
	"sync"
	"testing"
)

func TestTwoRetirementsAtOnceDoNotCountOnOneSpare(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5, 0)
	r.Servers[4].Kill()
	var commands sync.WaitGroup
	for _, s := range r.Servers[:2] {
		commands.Go(func() {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			c := r.cluster()
			c.Tell = func(string) { stop() }
			t.Log(s.Name, c.BeginRetirement(ctx, s.Name))
		})
	}
	commands.Wait()
	if a, b := r.entry(r.Servers[0].Name), r.entry(r.Servers[1].Name); a.Retiring == b.Retiring {
		t.Errorf("exactly one must be retiring: %+v, %+v", a, b)
	}
}
