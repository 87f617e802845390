package upkeep

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/storecheck"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

func TestTheNodesFinishACheckWhoseCommandWasStopped(t *testing.T) {
	t.Parallel()
	const actors, parts = 22, 6
	r := newRig(t, 3, 0)
	r.addActors(actors)
	check := storelist.SharedCheck{Want: replica.Copies}
	var own atomic.Int64
	c := r.cluster()
	c.Pace = counting(&own)
	c.MinPart = 4

	_, err := r.Servers[0].Delete(t.Context(), r.packs()[9])
	must(t, err)
	stopped, stop := context.WithCancel(t.Context())
	c.Tell = func(string) { stop() }
	if _, err := c.Check(stopped, r.st, replica.Copies, check); err == nil {
		t.Fatal("a check that was stopped has a result")
	}
	begun, err := r.reg.StoreChecks().Get(t.Context(), storecheck.NameOf(check))
	must(t, err)

	// The second node is cut off from the store, so all its actors fail.
	nodes := func() []string { return []string{"a", "b", "c"} }
	r.startHelper("a", nodes, r.st)
	r.startHelper("b", nodes, replica.New(r.Keys, "", quiet))
	r.startHelper("c", nodes, r.st)
	suspects := 0
	eventually(t, func() error {
		done, err := r.reg.StoreChecks().CheckedParts(t.Context(), begun)
		if len(done) < parts {
			return fmt.Errorf("%d parts are done: %v", len(done), err)
		}
		for _, part := range done {
			suspects += len(part.Suspects)
		}
		return nil
	})

	var news []string
	c.Tell = func(line string) { news = append(news, line) }
	own.Store(0)
	summary, err := c.Check(t.Context(), r.st, replica.Copies, check)
	must(t, err)
	summary.Problems = slices.DeleteFunc(summary.Problems, func(f storecheck.Finding) bool { return f.Kind != "actor" })
	if summary.Actors != actors || summary.Copies != 2 || len(summary.Problems) != 1 || summary.Problems[0].Name != "a00009" {
		t.Errorf("the check found %+v", summary)
	}
	if read := int(own.Load()); read > 1+suspects || suspects == actors {
		t.Errorf("the command read %d packs itself, for the template and %d actors that had failed", read, suspects)
	}
	if !strings.HasPrefix(news[0], "going on") || !slices.Contains(news, "100% of the actors are checked") {
		t.Errorf("the command said %q", news)
	}
	if left, err := r.reg.StoreChecks().Get(t.Context(), begun.Name); left.Name != "" || err != nil {
		t.Errorf("the next check would take these results for its own: %v", err)
	}
}
