package bench

import (
	"context"
	_ "embed" // It holds the guest.
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/lab/workload"
)

//go:embed counter.py
var counterGuest []byte

// counters are a run's actors, whose guests only count their requests.
type counters struct {
	*run
	sent   atomic.Int64
	counts map[*benchActor]*countsSeen
}

// createCounters makes the template, and n actors.
func createCounters(ctx context.Context, r *run, n int) (*counters, error) {
	r.progress.begin("creating the template", 0)
	spec := client.Spec{Command: []string{"python3", "-S", "/counter.py"}, Port: 8080, Memory: 128 << 20, Disk: 1 << 30, Warm: true}
	if err := r.uploadTemplate(ctx, spec, model.TarEntry("counter.py", counterGuest)); err != nil {
		return nil, err
	}
	c := &counters{run: r, counts: map[*benchActor]*countsSeen{}}
	for i := range n {
		// As behind a load balancer, most requests come in through another node's router.
		s := &benchActor{id: fmt.Sprint(r.name, "-", i), router: i + 1 + i/len(r.nodes)}
		r.actors = append(r.actors, s)
		c.counts[s] = &countsSeen{seen: map[int]bool{}}
		if err := r.routerOf(s, 0).CreateActor(ctx, s.id, r.name); err != nil {
			return nil, fmt.Errorf("create %s: %w", s.id, err)
		}
	}
	r.report.Actors = n
	return c, nil
}

// wake has the first n actors run, and answer once. They are dealt out to the nodes in turn.
func (c *counters) wake(ctx context.Context, n int) error {
	c.progress.begin("waking actors", n)
	nodeOf := map[*benchActor]string{}
	for i, s := range c.actors[:n] {
		nodeOf[s] = c.nodes[i%len(c.nodes)]
	}
	return each(ctx, c.actors[:n], c.parallelism(), func(ctx context.Context, s *benchActor) error {
		defer c.progress.step()
		if err := c.routerOf(s, 0).Retrying().Resume(ctx, s.id, nodeOf[s]); err != nil {
			return fmt.Errorf("wake %s: %w", s.id, err)
		}
		return c.touch(ctx, s)
	})
}

// touch sends a request that is checked, but not measured.
func (c *counters) touch(ctx context.Context, s *benchActor) error {
	if sample := c.send(ctx, s, time.Now(), workload.Arrival{}); sample.Error != "" {
		return fmt.Errorf("call %s: %s", s.id, sample.Error)
	}
	return nil
}

// send is a sender. It checks the answer.
func (c *counters) send(ctx context.Context, s *benchActor, due time.Time, _ workload.Arrival) Sample {
	key := fmt.Sprint("count-", c.sent.Add(1))
	var got struct {
		Path  string
		Count int
		Polls int64
	}
	counts := c.counts[s]
	before := counts.sending()
	sample := c.measure(ctx, s, call{path: "/" + key, key: key, due: due}, &got)
	switch {
	case sample.Error != "":
	case got.Path != "/"+key || sample.rollbacks > 0:
		c.report.noteCheck(s.id, fmt.Errorf("request %s got the answer to %s, after %d rollbacks", key, got.Path, sample.rollbacks))
	default:
		c.report.noteCheck(s.id, counts.answered(got.Count, before))
		counts.polls.Store(got.Polls)
	}
	return sample
}

// countsSeen is the model of one counter.
type countsSeen struct {
	polls atomic.Int64 // polls is how often a guest that polls had done so, at its last answer.

	mu      sync.Mutex
	sent    int
	seen    map[int]bool
	highest int
}

// sending notes a request, and returns the highest count that has been seen before it.
func (c *countsSeen) sending() (before int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sent++
	return c.highest
}

// answered returns an error if a count shows that a request was lost, delivered twice, or delivered out of its order.
func (c *countsSeen) answered(count, before int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.seen[count] || count <= before || count > c.sent {
		return fmt.Errorf("its count is %d, and should be a new one from %d to %d", count, before+1, c.sent)
	}
	c.seen[count] = true
	c.highest = max(c.highest, count)
	return nil
}
