package overview

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// cluster is boards that call each other. Each node has one of two workers in use. Use it in a synctest bubble.
type cluster struct {
	nodes        []actor.Node
	boards       map[string]*Board
	frozen       sync.Map // by name; "registry" too
	asks, counts atomic.Int64
}

func newCluster(t *testing.T, n int) *cluster {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for questions that are still open
	c := &cluster{boards: map[string]*Board{}}
	reach := func(ctx context.Context, name string) error {
		if _, ok := c.frozen.Load(name); ok {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	for i := range n {
		self := actor.Node{Holder: actor.Holder{Node: fmt.Sprint("node-", i), Boot: 1}, Workers: 2}
		c.nodes = append(c.nodes, self)
		c.boards[self.Node] = New(Config{Self: self.Holder, Nodes: func() []actor.Node { return c.nodes },
			Report: func(ctx context.Context, n actor.Node, s Sample) (Report, error) {
				c.asks.Add(1)
				return Report{Sample: s, NodeOverview: actor.NodeOverview{Name: n.Node, Workers: 2, Running: []actor.Worker{{ID: "a"}}}},
					reach(ctx, n.Node)
			},
			Gather: func(ctx context.Context, n actor.Node) (actor.Overview, error) {
				if err := reach(ctx, n.Node); err != nil {
					return actor.Overview{}, err
				}
				return c.boards[n.Node].Gather(), nil
			},
			Count: func(ctx context.Context, _ int64) (int64, bool, error) {
				c.counts.Add(1)
				return 2_000_000, false, reach(ctx, "registry")
			}})
	}
	return c
}

// watch looks through a router for a while, and returns the last overview and the longest wait.
func (c *cluster) watch(router string, d time.Duration) (o actor.Overview, longest time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(minInterval) {
		began := time.Now()
		o = c.boards[router].Get()
		longest = max(longest, time.Since(began))
	}
	return o, longest
}

func TestViewersShareOneGatheringAndNobodyCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1000)
		var viewers sync.WaitGroup
		for _, n := range c.nodes[:100] {
			viewers.Go(func() {
				if o, _ := c.watch(n.Node, time.Minute); len(o.Nodes) != 1000 || o.Actors.Running != 1000 ||
					o.Actors.Stored != 1_999_000 || o.Age > o.Every {
					t.Errorf("%s shows %d nodes and %+v, %d ms old", n.Node, len(o.Nodes), o.Actors, o.Age)
				}
			})
		}
		viewers.Wait()
		time.Sleep(time.Hour)
		if asks, counts := c.asks.Load(), c.counts.Load(); asks != 15*1000 || counts != 5 {
			t.Errorf("a minute of viewers, and an hour of none, cost %d reports and %d counts", asks, counts)
		}
	})
}

func TestNothingFrozenStallsIt(t *testing.T) {
	for frozen, limit := range map[string]time.Duration{"node-2": gatherWait, "node-0": leadTimeout + gatherWait, "registry": gatherWait} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 3)
			c.watch("node-1", time.Second)
			c.frozen.Store(frozen, true)
			o, longest := c.watch("node-1", time.Minute)
			if longest > limit || o.Actors.Stale != (frozen == "registry") {
				t.Errorf("with %s frozen it took %v, and shows %+v", frozen, longest, o.Actors)
			}
			for _, n := range o.Nodes {
				if want := map[bool]string{true: "silent", false: "up"}[n.Name == frozen]; n.State != want ||
					(len(n.Running) == 0) != (want == "silent") {
					t.Errorf("with %s frozen: %+v", frozen, n)
				}
			}
			c.frozen.Clear()
			o, _ = c.watch("node-1", time.Minute)
			if o.Actors.Running != 3 || o.Actors.Stale {
				t.Errorf("after %s thawed: %+v", frozen, o.Actors)
			}
		})
	}
}

func TestANodeThatIsGoneIsShownForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.watch("node-0", time.Second)
		c.nodes = c.nodes[:1]
		if o, _ := c.watch("node-0", time.Minute); len(o.Nodes) != 2 || o.Nodes[1].State != "gone" || o.Actors.Running != 1 {
			t.Errorf("%+v", o)
		}
		if o, _ := c.watch("node-0", goneFor); len(o.Nodes) != 1 {
			t.Errorf("%+v", o)
		}
	})
}

// Each actor here has an old frozen copy on one node, and its latest on the other: a quarter in RAM, and all on disk.
func TestEachActorCountsOnceInItsNearestTier(t *testing.T) {
	for actors, slack := range map[int64]float64{400: 0, 400_000: 0.12} {
		random := rand.New(rand.NewPCG(1, 2))
		uids := make([]actor.UID, actors)
		for i := range uids {
			binary.BigEndian.PutUint64(uids[i][:], random.Uint64())
		}
		var o actor.Overview
		var old, latest Report
		for next, round := Sample(10), 0; round < 4; round++ {
			old = Report{Sample: next}
			latest = Report{Sample: next}
			for i, uid := range uids {
				if next.Has(uid) {
					old.Copies = append(old.Copies, Copy{uid, 1, InMemory})
					latest.Copies = append(latest.Copies, Copy{uid, 3, OnDisk})
					if i%4 == 0 {
						latest.Copies = append(latest.Copies, Copy{uid, 3, InMemory})
					}
				}
			}
			o, next = sum([]Report{old, latest}, count{n: 2_000_000})
		}
		near := func(got, want int64) bool { return math.Abs(float64(got-want)) <= slack*float64(want) }
		if c := o.Actors; !near(c.Memory, actors/4) || !near(c.Disk, actors*3/4) || c.Memory+c.Disk+c.Stored != 2_000_000 ||
			slices.Contains(c.Estimated, "disk") != (slack > 0) || len(old.Copies)+len(latest.Copies) > maxCopies {
			t.Errorf("%d actors: %+v, from %d copies", actors, c, len(old.Copies)+len(latest.Copies))
		}
	}
}

func TestAWaitingActorIsInNoOtherTier(t *testing.T) {
	waiter, sleeper := actor.UID{1}, actor.UID{2}
	holder := Report{Copies: []Copy{{waiter, 3, Awake}, {waiter, 3, OnDisk}, {sleeper, 1, InMemory}}}
	holder.Stopped = 1
	formerHolder := Report{Copies: []Copy{{waiter, 2, InMemory}}}
	o, _ := sum([]Report{holder, formerHolder}, count{n: 10})
	if c := o.Actors; c.Running != 0 || c.Waiting != 1 || c.Memory != 1 || c.Disk != 0 || c.Stored != 8 {
		t.Errorf("one waiting actor and one frozen, of ten: %+v", c)
	}
}

func TestPercentilesAreOfAllNodesAndOfTheLastMinute(t *testing.T) {
	var quick, slow Window
	now := time.Unix(1_800_000_000, 0)
	slow.Observe("disk", time.Hour, now.Add(-time.Minute))
	slow.Observe("disk", time.Hour, now.Add(-65*time.Second))
	quick.Observe("running", time.Hour, now)
	for i := range time.Duration(1000) {
		w := &quick
		if i >= 980 {
			w = &slow
		}
		w.Observe("disk", (i+1)*time.Millisecond, now.Add(-i*50*time.Millisecond))
	}
	o, _ := sum([]Report{{Wakes: quick.Read(now)}, {Wakes: slow.Read(now)}}, count{})
	for _, w := range []actor.Wakes{o.Wakes[1], o.Wakes[4]} {
		if w.Count != 1000 || math.Abs(w.P50/500-1) > 0.045 || math.Abs(w.P99/990-1) > 0.045 {
			t.Errorf("%+v", w)
		}
	}
	if o.Wakes[0] != (actor.Wakes{From: "memory"}) {
		t.Errorf("%+v", o.Wakes[0])
	}
}
