package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// doomed is a guest whose end counts as its own exit.
type doomed struct{ node.Instance }

func (g doomed) Err() error {
	if g.Instance.Err() != nil {
		return actor.ErrExited
	}
	return nil
}

// The guest exits soon after each wake, whatever it is asked, but it has time to answer some requests first.
func TestAGuestThatAnswersBeforeEachExitSpendsAtMostThreeIDs(t *testing.T) {
	if knownbug.Open(t, "NEW-420") {
		return
	}
	g := newRig(t, 1, 1, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(guest node.Instance) (node.Instance, error) {
			time.AfterFunc(ownership.ObservationPeriod/2, guest.Close)
			return doomed{guest}, nil
		}}
	})
	a := g.create("a")
	for i := 0; !ownership.CrashLooping(g.record(a)); i++ {
		req := call(a, fmt.Sprint(i), "/")
		req.Wait = 2 * time.Second
		g.do(0, req)
		if rec := g.record(a); rec.Seq > 3 && rec.Exits.Count > 0 {
			t.Fatalf("it has spent %d ids in %d exits", rec.Seq, rec.Exits.Count)
		}
	}
}
