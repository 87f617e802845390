package overview

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// A gathering waits for gatherWait. An answer that comes later, within askTimeout, goes into the next.
	gatherWait = 250 * time.Millisecond
	askTimeout = 2 * time.Second
	asksAtOnce = 64
	// A node that has lost its lease stays in view for goneFor.
	goneFor = 5 * time.Minute

	// The registry counts about maxCounted keys at most. The count is repeated every minCountInterval if there are few keys,
	// and every maxCountInterval if there are maxCounted or more.
	maxCounted       = 32768
	minCountInterval = time.Second
	maxCountInterval = 10 * time.Second
	countTimeout     = 3 * time.Second
)

// gatherer asks every node for its report, and remembers the latest answers.
type gatherer struct {
	cfg  *Config
	asks chan struct{} // a semaphore

	mu         sync.Mutex
	nodes      map[string]*nodeState // by name
	sample     Sample
	gathered   time.Time
	registered count
	counting   bool
	examined   examination
}

// nodeState is what the gatherer knows of one node.
type nodeState struct {
	actor.Node
	listed time.Time // listed is when the node last had a lease.
	asking bool
	failed bool // failed is set if the last request for a report failed.
	report Report
	heard  time.Time
}

// count is the number of registered actors, as the registry last gave it.
type count struct {
	n                int64
	estimated, stale bool
	at               time.Time
}

// gather asks each node that has no question open, and the registry if that is due.
func (g *gatherer) gather() actor.Overview {
	nodes, now := g.cfg.Nodes(), time.Now()
	interval := max(minInterval, time.Duration(len(nodes))*intervalPerNode)
	var answers sync.WaitGroup

	g.mu.Lock()
	if now.Sub(g.gathered) > goneFor {
		// A first guess, so that a thousand nodes do not each send all that they cache.
		for g.sample = 0; len(nodes)>>g.sample > 8; {
			g.sample++
		}
	}
	g.gathered = now
	for _, n := range nodes {
		w := g.nodes[n.Node]
		if w == nil || w.Holder != n.Holder {
			w = &nodeState{Node: n}
			g.nodes[n.Node] = w
		}
		w.listed = now
		if !w.asking {
			w.asking = true
			sample := g.sample
			if w.failed {
				go g.ask(w, sample) // not worth waiting for
			} else {
				answers.Go(func() { g.ask(w, sample) })
			}
		}
	}
	maps.DeleteFunc(g.nodes, func(_ string, w *nodeState) bool { return now.Sub(w.listed) > goneFor })
	if !g.counting && now.Sub(g.registered.at) >= g.registered.validFor() {
		g.counting = true
		answers.Go(g.count)
	}
	if g.cfg.Examine != nil && !g.examined.running && now.After(g.examined.nextAt) {
		g.examined.running = true
		answers.Go(g.examine)
	}
	g.mu.Unlock()

	done := make(chan struct{})
	go func() { answers.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(gatherWait):
	}
	return g.compose(now, interval)
}

// validFor returns how long the count is used before the registry is asked again.
func (c count) validFor() time.Duration {
	return max(minCountInterval, maxCountInterval*time.Duration(min(c.n, maxCounted))/maxCounted)
}

// ask gets one node's report, and stores the outcome in w.
func (g *gatherer) ask(w *nodeState, sample Sample) {
	g.asks <- struct{}{}
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	report, err := g.cfg.Report(ctx, w.Node, sample)
	cancel()
	<-g.asks

	g.mu.Lock()
	defer g.mu.Unlock()
	w.asking = false
	w.failed = err != nil
	if err == nil {
		w.report = report
		w.heard = time.Now()
	}
}

func (g *gatherer) count() {
	ctx, cancel := context.WithTimeout(context.Background(), countTimeout)
	defer cancel()
	n, exact, err := g.cfg.Count(ctx, maxCounted)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.counting = false
	if err == nil {
		g.registered = count{n: n, estimated: !exact, at: time.Now()}
	}
}

// compose makes an overview of what has been heard, for the gathering that began then.
func (g *gatherer) compose(began time.Time, interval time.Duration) actor.Overview {
	g.mu.Lock()
	defer g.mu.Unlock()
	var reports []Report
	var nodes []actor.NodeOverview
	for _, w := range g.nodes {
		n := actor.NodeOverview{Name: w.Node.Node, Workers: w.Workers}
		switch {
		case !w.listed.Equal(began):
			n.State = "gone"
		case w.failed:
			n.State = "silent"
		case began.Sub(w.heard) > interval+askTimeout:
			n.State = "pending"
		default:
			n = w.report.NodeOverview
			n.State = "up"
			reports = append(reports, w.report)
		}
		nodes = append(nodes, n)
	}
	nodes, problems := g.withMissingLocked(nodes)
	// Shorter names first, so that node-2 comes before node-10.
	slices.SortFunc(nodes, func(a, b actor.NodeOverview) int { return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name)) })

	registered := g.registered
	registered.stale = began.Sub(registered.at) > registered.validFor()+interval+countTimeout
	o, next := sum(reports, registered)
	if len(reports) > 0 {
		g.sample = next
	}
	o.Nodes = nodes
	o.Outage = g.examined.outage
	o.Problems = problems
	for _, n := range nodes {
		if n.State == "silent" {
			o.Problems = append(o.Problems, actor.Member{Role: "node", Name: n.Name, State: "down", Problem: "it has a lease, but does not answer"})
		}
	}
	o.Every = interval.Milliseconds()
	return o
}
