package test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

var crowd = guest{name: "crowd", script: testdata("crowd.py"), spec: client.Spec{Concurrent: true}}

// The guest answers none of the requests until it has them all, and its backlog has room for only a few.
func TestTwoHundredRequestsAreOpenAtOnce(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		const count = 200
		a := r.actor(t, crowd)
		var calls sync.WaitGroup
		answers := make([]reply, count)
		for i := range count {
			calls.Go(func() { answers[i] = a.call(fmt.Sprint("/meet/", count)) })
		}
		calls.Wait()
		seqs := map[string]bool{}
		for _, got := range answers {
			seqs[got.ok().Header.Get("Torpor-Seq")] = true
		}
		rig.Equal(t, "distinct seqs", len(seqs), count)
		a.pause(client.DropAll)
		a.call("/").ok()
		rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
	})
}
