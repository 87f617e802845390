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
	// A gathering waits for patience. An answer that comes later, within askTimeout, goes into the next.
	patience, askTimeout = 250 * time.Millisecond, 2 * time.Second
	asksAtOnce           = 64
	// A node that has lost its lease stays in view for goneFor.
	goneFor = 5 * time.Minute

	// The registry counts about maxCounted keys at most: every minCountRest if it has few, and every maxCountRest if it has so many.
	maxCounted, minCountRest, maxCountRest = 32768, time.Second, 10 * time.Second
	countTimeout                           = 3 * time.Second
)

type gatherer struct {
	cfg  *Config
	asks chan struct{} // a semaphore

	mu         sync.Mutex
	nodes      map[string]*watched // by name
	sample     Sample
	gathered   time.Time
	registered count
	counting   bool
}

type watched struct {
	actor.Node
	listed time.Time // when it last had a lease
	asking bool
	failed bool // its last ask did
	report Report
	heard  time.Time
}

type count struct {
	n                int64
	estimated, stale bool
	at               time.Time
}

// gather asks each node that has no question open, and the registry if that is due.
func (g *gatherer) gather() actor.Overview {
	nodes, now := g.cfg.Nodes(), time.Now()
	pace := max(minPace, time.Duration(len(nodes))*pacePerNode)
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
			w = &watched{Node: n}
			g.nodes[n.Node] = w
		}
		if w.listed = now; !w.asking {
			w.asking = true
			if sample := g.sample; w.failed {
				go g.ask(w, sample) // not worth waiting for
			} else {
				answers.Go(func() { g.ask(w, sample) })
			}
		}
	}
	maps.DeleteFunc(g.nodes, func(_ string, w *watched) bool { return now.Sub(w.listed) > goneFor })
	if !g.counting && now.Sub(g.registered.at) >= g.registered.lasts() {
		g.counting = true
		answers.Go(g.count)
	}
	g.mu.Unlock()

	done := make(chan struct{})
	go func() { answers.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(patience):
	}
	return g.compose(now, pace)
}

func (c count) lasts() time.Duration {
	return max(minCountRest, maxCountRest*time.Duration(min(c.n, maxCounted))/maxCounted)
}

func (g *gatherer) ask(w *watched, sample Sample) {
	g.asks <- struct{}{}
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	report, err := g.cfg.Report(ctx, w.Node, sample)
	cancel()
	<-g.asks

	g.mu.Lock()
	defer g.mu.Unlock()
	if w.asking, w.failed = false, err != nil; err == nil {
		w.report, w.heard = report, time.Now()
	}
}

func (g *gatherer) count() {
	ctx, cancel := context.WithTimeout(context.Background(), countTimeout)
	defer cancel()
	n, exact, err := g.cfg.Count(ctx, maxCounted)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.counting = false; err == nil {
		g.registered = count{n: n, estimated: !exact, at: time.Now()}
	}
}

// compose makes an overview of what has been heard, for the gathering that began then.
func (g *gatherer) compose(began time.Time, pace time.Duration) actor.Overview {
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
		case began.Sub(w.heard) > pace+askTimeout:
			n.State = "pending"
		default:
			n = w.report.NodeOverview
			n.State, reports = "up", append(reports, w.report)
		}
		nodes = append(nodes, n)
	}
	// Shorter names first, so that node-2 comes before node-10.
	slices.SortFunc(nodes, func(a, b actor.NodeOverview) int { return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name)) })

	registered := g.registered
	registered.stale = began.Sub(registered.at) > registered.lasts()+pace+countTimeout
	o, next := sum(reports, registered)
	if len(reports) > 0 {
		g.sample = next
	}
	o.Nodes, o.Every = nodes, pace.Milliseconds()
	return o
}
