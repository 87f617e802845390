package server

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
)

var (
	actors     = flag.Int("actors", 5000, "how many actors TestManyActors registers")
	roundCount = flag.Int("rounds", 6000, "how many steps each of its trials takes")
)

// spread calls fn(0) to fn(n-1) from some goroutines, and describes how fast that went.
func spread(n, goroutines int, fn func(i, goroutine int)) string {
	began := time.Now()
	took := make([]time.Duration, n)
	var next atomic.Int64
	var wg sync.WaitGroup
	for g := range goroutines {
		wg.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				from := time.Now()
				fn(i, g)
				took[i] = time.Since(from)
			}
		})
	}
	wg.Wait()
	rate := float64(n) / time.Since(began).Seconds()
	slices.Sort(took)
	return fmt.Sprintf("%d at once: %.0f/s, p50 %v, p99 %v, max %v", goroutines, rate, took[n/2], took[n*99/100], took[n-1])
}

// TestManyActors also takes the log so far that a member which joins afresh needs a snapshot.
func TestManyActors(t *testing.T) {
	members, r := three(t)
	ctx := t.Context()
	self := actor.Holder{Node: "node-1", Boot: 1}
	session := must(r.Nodes().Join(ctx, actor.Node{Holder: self}, leaseTime))
	id := func(i int) actor.ID { return actor.ID(fmt.Sprintf("agent-%08d", i)) }
	t.Log("create,", spread(*actors, 512, func(i, _ int) { first(r.Actors().Create(ctx, id(i), "box")) }))

	recs := make([]actor.Record, 256)
	for i := range recs {
		recs[i] = first(r.Steps().Apply(ctx, ownership.Activate(first(r.Actors().Get(ctx, id(i))), self)))
	}
	for _, n := range []int{4, len(recs)} {
		t.Log("deliver,", spread(*roundCount, n, func(_, g int) {
			recs[g] = first(r.Steps().Apply(ctx, ownership.Deliver(recs[g], actor.Entry{Seq: recs[g].Seq + 1, Epoch: 1})))
		}))
		t.Log("confirm,", spread(*roundCount, n, func(_, g int) { check(r.Steps().Confirm(ctx, recs[g])) }))
	}
	t.Log("list 100,", spread(100, 1, func(int, int) { first(r.Actors().List(ctx, "", 100)) }))
	t.Log("the database has", members[0].status().GetDbSizeInUse()>>20, "MiB in use")

	victim := members[1]
	victim.kill()
	victim.wipe()
	began := time.Now()
	victim.start()
	victim.id()
	t.Log("an empty member caught up in", time.Since(began))
	members[0].kill()
	began = time.Now()
	got := 0
	check(dial(t, victim.cfg.Listen).Catalog().LastingKeys(ctx, func(c kv.Change) error {
		if strings.HasPrefix(c.Key, "a/") {
			got++
		}
		return nil
	}))
	if got != *actors {
		t.Errorf("it has %d actors, want %d", got, *actors)
	}
	t.Log("an election and a reading of every key took", time.Since(began))
	if !session.Lapsed().IsZero() {
		t.Error("the node lost its lease")
	}
}
