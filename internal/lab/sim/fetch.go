package sim

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/placement"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// arrival is how far a checkpoint's working set is from a node.
type arrival struct {
	root      actor.Root
	far       bool      // far is set if the node's machine has no copy of the packs.
	cold      bool      // cold is set if they are far, and not in the node's cache either.
	fresh     bool      // fresh is set if the working set was fetched ahead, and has not yet served a request.
	fetch     *latch    // fetch is set while the working set is fetched without a worker.
	fetchedAt time.Time // fetchedAt is when that ended.
}

func (n *node) arrivalOf(s *simActor, root actor.Root) arrival {
	cold := !n.near(s) && !n.cache.has(s, root)
	return arrival{root: root, far: !n.near(s), cold: cold, fresh: !cold && n.fetched[root]}
}

// minds reports whether the node applies the rules of policy/placement/home.go to an actor.
func (n *node) minds(s *simActor) bool {
	return !n.cfg.naive && !n.cfg.oldProtocol && placement.IsLarge(s.rec)
}

func (n *node) siteOf(s *simActor) placement.Site {
	return placement.Site{Far: !n.near(s), Homes: len(s.machines)}
}

// readFiles makes a request's reads of files, and then judges its waits. memory is how long it has waited for that.
func (g *guest) readFiles(t *task, memory time.Duration, fromPacks bool) {
	n, s := g.node, g.simActor
	began := n.now
	if count := n.cfg.Actor.FileFaults; count > 0 {
		n.fault(t, s, count, int64(count)*frameSize)
	}
	if !n.minds(s) {
		return
	}
	waits := placement.Waits{Memory: memory, Files: n.now - began}
	if fromPacks {
		n.strayCosts.Observe(s.rec, n.siteOf(s), g.stalled+waits.Files, n.time())
	}
	g.goesHome = placement.GoesHome(n.siteOf(s), waits, float64(g.lacks())/float64(g.ramBytes+g.lacks()))
}

// stepFetch gets a cold actor's bytes before it has a worker or a lease, if the scheduler says so.
func (r *localActor) stepFetch(f *lifecycle.Facts) bool {
	n := r.node
	s := r.simActor
	a := &r.arrival
	switch l := r.head(); {
	case a.fetch != nil:
		if !a.fetch.closed {
			return false
		}
		a.fetch = nil
		a.cold = false
		a.fresh = true
		a.fetchedAt = f.Now
		n.fetched[a.root] = true
	case r.guest != nil:
		first := f.Running() && (f.Unused || f.Inc.AwaitingResponse)
		a.cold = a.cold && first
		a.fresh = a.fresh && first
		return false
	case l == nil:
		return false
	case a.root != l.Record.Head.Root:
		*a = n.arrivalOf(s, l.Record.Head.Root)
	case a.cold && f.Order == schedule.Fetch:
		a.fetch = new(latch)
		n.spawn(func(t *task) {
			n.fetchIndex(t, s)
			n.prefetch(s, false, n.cfg.Actor.WorkingSet).wait(t, forever)
			n.cache.add(s, a.root, n.cfg.Actor.WorkingSet, n.cfg.Actor.Memory)
			a.fetch.close()
			r.notify()
		})
	default:
		return false
	}
	return true
}
