package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
)

const never = Time(math.MaxInt64)

// life is the part of a history that concerns one Actor, arranged for the checks.
type life struct {
	h     *History
	found *[]error
	actor Actor

	ops     []*Op // by Sent
	byKey   map[string][]*Op
	views   []*Op // the ops that report the actor's counters afresh, by Sent
	outputs []*Output
	crashes []Span // the calls that asked the guest to exit
	deleted Time   // when the first delete was sent, or never

	nodes     map[string]*node
	requests  []*node // by Seq
	answered  []*node // those of them whose own attempt got the answer
	delivered map[*Op]*node
}

// node is a Link in its tree.
type node struct {
	*Link
	op       *Op
	parent   *node
	children []*node
	base     *node // the nearest ancestor that is a request
	in, out  int   // a walk of the tree enters and leaves it at these steps

	seen   Time  // when it, or a descendant, first got out
	alive  Time  // it was not yet lost at this time: a descendant's request was sent then
	lostBy *node // of a request: the first later request that ran without it
	// revived is set on a request that built on one already lost.
	revived bool
}

// holds reports whether the state at n includes m.
func (n *node) holds(m *node) bool { return m.in <= n.in && n.out <= m.out }

func (n *node) String() string {
	if n.Tick {
		return fmt.Sprintf("tick %s of op %d", n.Hash, n.Op)
	}
	return fmt.Sprintf("seq %d of epoch %d, from %s", n.Seq, n.Epoch, n.op)
}

func index(h *History, found *[]error) []*life {
	var lives []*life
	byActor := map[Actor]*life{}
	of := func(a Actor) *life {
		if byActor[a] == nil {
			byActor[a] = &life{h: h, found: found, actor: a, deleted: never,
				byKey: map[string][]*Op{}, nodes: map[string]*node{}, delivered: map[*Op]*node{}}
			lives = append(lives, byActor[a])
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
	links := map[*life][]*node{}
	for i := range h.Links {
		link := &h.Links[i]
		l, op := of(link.Actor), ops[link.Op]
		if op == nil || op.Actor != link.Actor {
			l.fail(ErrIntact, "its state holds op %d, which no client sent to it", link.Op)
		} else if l.nodes[link.Hash] == nil {
			l.nodes[link.Hash] = &node{Link: link, op: op, seen: never}
			links[l] = append(links[l], l.nodes[link.Hash])
		}
	}
	for _, l := range lives {
		l.sortOps()
		l.growTree(links[l])
		l.findLosses()
	}
	return lives
}

func (l *life) sortOps() {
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

func (l *life) growTree(nodes []*node) {
	var roots []*node
	for _, n := range nodes {
		if n.parent = l.nodes[n.Parent]; n.parent != nil {
			n.parent.children = append(n.parent.children, n)
		} else if roots = append(roots, n); n.Parent != "" {
			l.fail(ErrIntact, "%s builds on %s, which this actor never made", n, n.Parent)
		}
	}
	for _, out := range l.outputs {
		if n := l.nodes[out.Link]; n != nil {
			n.seen = min(n.seen, out.Seen)
		}
	}
	step := 0
	var walk func(n, base *node)
	walk = func(n, base *node) {
		step++
		n.in, n.base = step, base
		if !n.Tick {
			base, n.alive = n, n.op.Sent
			l.requests = append(l.requests, n)
			l.delivered[n.op] = n
		}
		for _, c := range n.children {
			walk(c, base)
			n.seen, n.alive = min(n.seen, c.seen), max(n.alive, c.alive)
		}
		n.out = step
	}
	for _, n := range roots {
		walk(n, nil)
	}
	slices.SortStableFunc(l.requests, func(a, b *node) int { return cmp.Compare(a.Seq, b.Seq) })
	for _, n := range l.requests {
		if n.op.OK() && !n.op.Replayed {
			l.answered = append(l.answered, n)
		}
	}
}

// findLosses replays the requests in the actor's order, and notes which of them later ones lack.
func (l *life) findLosses() {
	var state []*node
	for _, n := range l.requests {
		for len(state) > 0 && !n.holds(state[len(state)-1]) {
			state[len(state)-1].lostBy = n
			state = state[:len(state)-1]
		}
		n.revived = n.base != nil && n.base.lostBy != nil
		state = append(state, n)
	}
}

// nextAnswer returns the first answered request with a seq above seq, or nil.
func (l *life) nextAnswer(seq uint64) *node {
	if i := sort.Search(len(l.answered), func(i int) bool { return l.answered[i].Seq > seq }); i < len(l.answered) {
		return l.answered[i]
	}
	return nil
}

// nextView returns the first view that was sent at or after t, or nil.
func (l *life) nextView(t Time) *Op {
	if i := sort.Search(len(l.views), func(i int) bool { return l.views[i].Sent >= t }); i < len(l.views) {
		return l.views[i]
	}
	return nil
}

// busy reports whether an op that matches may have acted between two times.
func (l *life) busy(from, to Time, match func(*Op) bool) bool {
	for _, op := range l.ops {
		if op.Sent > to {
			break
		}
		if (op.Ended >= from || op.Unsettled() && !l.calm(op.Sent, op.Ended) || op.Unsettled() && op.Ended+op.Wait+aftermath >= from) && match(op) {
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

func answeredAt(op *Op) Time { return op.Answered }
func seenAt(n *node) Time    { return n.seen }
