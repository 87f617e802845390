package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
)

// never is later than every time in a history.
const never = Time(math.MaxInt64)

// actorHistory is the part of a history that concerns one Actor, arranged for the checks.
type actorHistory struct {
	h     *History
	found *[]error
	actor Actor

	// ops is sorted by Sent.
	ops   []*Op
	byKey map[string][]*Op
	// views has the successful ops that report the actor's current counters, sorted by Sent. A replay is not one of them.
	views   []*Op
	outputs []*Output
	// crashes has the times of the calls that asked the guest to exit.
	crashes []Span
	// deleted is when the first delete was sent, or never.
	deleted Time

	nodes map[string]*linkNode
	// requests has the links that are requests and not ticks, sorted by Seq.
	requests []*linkNode
	// answered has the requests whose delivered attempt also got the answer.
	answered  []*linkNode
	delivered map[*Op]*linkNode
}

// linkNode is a Link in its tree.
type linkNode struct {
	*Link
	op       *Op
	parent   *linkNode
	children []*linkNode
	// base is the nearest ancestor that is a request.
	base *linkNode
	// A depth-first walk of the tree enters the link at step in, and leaves it at step out.
	in, out int

	// seen is when this link, or a descendant, was first seen outside the guest.
	seen Time
	// alive is the latest time at which the link was surely not yet lost, because a descendant's request was sent then.
	alive Time
	// lostBy is the first later request that ran without this request. It is nil if there is none, and on a tick.
	lostBy *linkNode
	// revived is set on a request that built on one already lost.
	revived bool
}

// includes reports whether the state at n includes m.
func (n *linkNode) includes(m *linkNode) bool { return m.in <= n.in && n.out <= m.out }

func (n *linkNode) String() string {
	if n.Tick {
		return fmt.Sprintf("tick %s of op %d", n.Hash, n.Op)
	}
	return fmt.Sprintf("seq %d of epoch %d, from %s", n.Seq, n.Epoch, n.op)
}

// index splits a history by actor, and builds each actor's tree of links. It adds any violations that it meets to found.
func index(h *History, found *[]error) []*actorHistory {
	var actors []*actorHistory
	byActor := map[Actor]*actorHistory{}
	of := func(a Actor) *actorHistory {
		if byActor[a] == nil {
			byActor[a] = &actorHistory{h: h, found: found, actor: a, deleted: never,
				byKey: map[string][]*Op{}, nodes: map[string]*linkNode{}, delivered: map[*Op]*linkNode{}}
			actors = append(actors, byActor[a])
		}
		return byActor[a]
	}
	ops := map[int]*Op{}
	for i := range h.Ops {
		op := &h.Ops[i]
		ops[op.N] = op
		of(op.Actor).ops = append(of(op.Actor).ops, op)
	}
	for i := range h.Outputs {
		out := &h.Outputs[i]
		of(out.Actor).outputs = append(of(out.Actor).outputs, out)
	}
	links := map[*actorHistory][]*linkNode{}
	for i := range h.Links {
		link := &h.Links[i]
		l := of(link.Actor)
		op := ops[link.Op]
		if op == nil || op.Actor != link.Actor {
			l.fail(ErrIntact, "its state holds op %d, which no client sent to it", link.Op)
		} else if l.nodes[link.Hash] == nil {
			l.nodes[link.Hash] = &linkNode{Link: link, op: op, seen: never}
			links[l] = append(links[l], l.nodes[link.Hash])
		}
	}
	for _, l := range actors {
		l.sortOps()
		l.growTree(links[l])
		l.findLosses()
	}
	return actors
}

// sortOps sorts the ops, and fills in the lists that are derived from them.
func (l *actorHistory) sortOps() {
	slices.SortStableFunc(l.ops, func(a, b *Op) int { return cmp.Compare(a.Sent, b.Sent) })
	for _, op := range l.ops {
		if op.Kind == Call && op.Key != "" {
			l.byKey[op.Key] = append(l.byKey[op.Key], op)
		}
		if op.OK() && !op.Replayed && (op.Kind == Call || op.Kind == Pause || op.Kind == Get) {
			l.views = append(l.views, op)
		}
		if op.Work.Crash && !op.Refused() {
			l.crashes = append(l.crashes, Span{op.Sent, op.Ended})
		}
		if op.Kind == Delete {
			l.deleted = min(l.deleted, op.Sent)
		}
	}
}

// growTree joins the links into a tree, numbers them, and lists the requests among them.
func (l *actorHistory) growTree(nodes []*linkNode) {
	var roots []*linkNode
	for _, n := range nodes {
		n.parent = l.nodes[n.Parent]
		if n.parent != nil {
			n.parent.children = append(n.parent.children, n)
			continue
		}
		roots = append(roots, n)
		if n.Parent != "" {
			l.fail(ErrIntact, "%s builds on %s, which this actor never made", n, n.Parent)
		}
	}
	for _, out := range l.outputs {
		if n := l.nodes[out.Link]; n != nil {
			n.seen = min(n.seen, out.Seen)
		}
	}
	step := 0
	var walk func(n, base *linkNode)
	walk = func(n, base *linkNode) {
		step++
		n.in = step
		n.base = base
		if !n.Tick {
			base = n
			n.alive = n.op.Sent
			l.requests = append(l.requests, n)
			l.delivered[n.op] = n
		}
		for _, c := range n.children {
			walk(c, base)
			n.seen = min(n.seen, c.seen)
			n.alive = max(n.alive, c.alive)
		}
		n.out = step
	}
	for _, n := range roots {
		walk(n, nil)
	}
	slices.SortStableFunc(l.requests, func(a, b *linkNode) int { return cmp.Compare(a.Seq, b.Seq) })
	for _, n := range l.requests {
		if n.op.OK() && !n.op.Replayed {
			l.answered = append(l.answered, n)
		}
	}
}

// findLosses replays the requests in the actor's order, and notes which of them later ones lack.
func (l *actorHistory) findLosses() {
	var state []*linkNode
	for _, n := range l.requests {
		for len(state) > 0 && !n.includes(state[len(state)-1]) {
			state[len(state)-1].lostBy = n
			state = state[:len(state)-1]
		}
		n.revived = n.base != nil && n.base.lostBy != nil
		state = append(state, n)
	}
}

// nextAnswer returns the first answered request with a seq above seq, or nil.
func (l *actorHistory) nextAnswer(seq uint64) *linkNode {
	if i := sort.Search(len(l.answered), func(i int) bool { return l.answered[i].Seq > seq }); i < len(l.answered) {
		return l.answered[i]
	}
	return nil
}

// nextView returns the first view that was sent at or after t, or nil.
func (l *actorHistory) nextView(t Time) *Op {
	if i := sort.Search(len(l.views), func(i int) bool { return l.views[i].Sent >= t }); i < len(l.views) {
		return l.views[i]
	}
	return nil
}

// busy reports whether an op that matches may have acted between two times.
func (l *actorHistory) busy(from, to Time, match func(*Op) bool) bool {
	for _, op := range l.ops {
		if op.Sent > to {
			break
		}
		// An op with an unknown outcome may act for a while after its end, and at any later time if a fault struck it.
		mayActLate := op.Unsettled() && (!l.undisturbed(op.Sent, op.Ended) || op.Ended+op.Wait+faultAftermath >= from)
		if (op.Ended >= from || mayActLate) && match(op) {
			return true
		}
	}
	return false
}

// highest returns a function that finds, of the items known before a time, the
// one with the highest value. It returns nil if none was known by then.
func highest[T any](items []*T, known func(*T) Time, value func(*T) uint64) func(Time) *T {
	sorted := slices.Clone(items)
	slices.SortStableFunc(sorted, func(a, b *T) int { return cmp.Compare(known(a), known(b)) })
	best := slices.Clone(sorted)
	for i := 1; i < len(best); i++ {
		if value(best[i-1]) > value(best[i]) {
			best[i] = best[i-1]
		}
	}
	return func(t Time) *T {
		if i := sort.Search(len(sorted), func(i int) bool { return known(sorted[i]) >= t }); i > 0 {
			return best[i-1]
		}
		return nil
	}
}

func filter[T any](items []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !keep(item) })
}

func answeredAt(op *Op) Time  { return op.Answered }
func seenAt(n *linkNode) Time { return n.seen }
