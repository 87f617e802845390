package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// maxHedges bounds the hedged reads in progress. When many actors wake at once every read
// is slow, and to hedge them all would double the load. The number is a judgement.
const maxHedges = 8

// A copySearch is one attempt to find a good copy of some ranges of a pack.
//
// No location is recorded anywhere, so it asks the servers in turn. It asks the next as soon as one
// has failed or gone silent. It also asks the next if one is only slow, which is called a hedged read.
// Its methods are all called from one goroutine, and the reads that they start only send to answers.
type copySearch struct {
	store     *Store
	id        actor.PackID
	ranges    []store.Range
	queue     Servers  // queue has all the servers, in the order in which they are asked.
	preferred Servers  // preferred has the servers that should hold the pack.
	named     []string // named has the only servers whose word is needed, or is nil if all are.
	answers   chan answer

	asked      int         // asked counts the servers of queue that have been asked.
	hedgeAt    time.Time   // hedgeAt is when the last server that was asked counts as slow.
	hedgeTimer *time.Timer // hedgeTimer fires when it is time to call hedgeIfDue.

	failures    []error // failures has the errors of the servers that gave no verdict on their copies.
	damage      error   // damage is the error of the last damaged copy.
	needsRepair bool    // needsRepair is set if a copy was damaged, or was missing from a preferred server.
}

// search returns the ranges from the first copy that check accepts. It fails only when all the servers have answered, or ctx ends.
func (s *Store) search(
	ctx context.Context, servers Servers, id actor.PackID, ranges []store.Range, check func([]byte) error,
) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue, preferred := s.readOrder(ctx, servers, id)
	q := copySearch{
		store:      s,
		id:         id,
		ranges:     ranges,
		queue:      queue,
		preferred:  preferred,
		answers:    make(chan answer, len(queue)),
		hedgeTimer: time.NewTimer(callTimeout),
	}
	defer q.hedgeTimer.Stop()
	if l := s.layout.Load(); store.IsObject(id) && l.established.ID != 0 {
		q.named = l.names()
	}

	q.askNext(ctx)
	for answered := 0; answered < len(queue); {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-q.hedgeTimer.C:
			q.hedgeIfDue(ctx)
		case a := <-q.answers:
			answered++
			if q.accept(a, check) {
				if q.needsRepair {
					s.report(id)
				}
				return a.data, nil
			}
			q.askAfterFailure(ctx)
		}
	}
	return nil, q.failure()
}

// readOrder returns all the servers in the order in which a read should ask them, and the ones that should hold the pack.
func (s *Store) readOrder(ctx context.Context, servers Servers, id actor.PackID) (queue, preferred Servers) {
	order := s.orderAmong(servers, id)
	preferred = order[:min(Copies, len(order))]
	// Every machine wants the same few packs of a template, so each machine starts at a different copy.
	if id.Fence == actor.TemplateFence {
		me := Seed(s.machine)
		slices.SortFunc(preferred, func(a, b *Server) int { return cmp.Compare(Score(a.seed, me), Score(b.seed, me)) })
	}
	slow := s.Link != nil && s.Link.Delay() > iopriority.Slow
	if slow || iopriority.Of(ctx) == iopriority.Prefetch {
		idlestFirst(preferred)
	}
	queue = order.by(func(server *Server) int {
		switch {
		case server.Silent():
			return 3
		case !slices.Contains(preferred, server):
			return 2
		case server.Machine != s.machine && !slow:
			return 1
		}
		return 0
	})
	return queue, preferred
}

// askNext asks the next server, if there is one.
func (q *copySearch) askNext(ctx context.Context) {
	if q.asked < len(q.queue) {
		q.ask(ctx, false)
	}
}

// askAfterFailure asks the next server. Once the likely servers have all been asked, it asks all the rest at once.
func (q *copySearch) askAfterFailure(ctx context.Context) {
	q.askNext(ctx)
	for q.asked > likely && q.asked < len(q.queue) {
		q.askNext(ctx)
	}
}

// hedgeIfDue asks the next server if the last one is silent, or if it is slow and there are not too many hedged reads.
func (q *copySearch) hedgeIfDue(ctx context.Context) {
	switch {
	case q.asked == len(q.queue):
	case q.queue[q.asked-1].Silent():
		q.askNext(ctx)
	case time.Now().Before(q.hedgeAt) || q.store.hedging.Load() >= maxHedges:
		q.hedgeTimer.Reset(tick)
	default:
		q.ask(ctx, true)
	}
}

// ask starts a read from the next server.
//
// Preconditions: q.asked < len(q.queue).
func (q *copySearch) ask(ctx context.Context, hedged bool) {
	server := q.queue[q.asked]
	q.asked++
	if hedged {
		q.store.hedges.Add(1)
		q.store.hedging.Add(1)
	}
	// A server is slow if another copy would have answered by now. Its own past is no guide, since it may be stuck.
	n := lengthOf(q.ranges)
	delay := server.hedgeAfter(n)
	for _, other := range q.queue[q.asked:min(max(q.asked, Copies), len(q.queue))] {
		if slices.Contains(q.preferred, other) {
			delay = min(delay, other.hedgeAfter(n))
		}
	}
	q.hedgeAt = time.Now().Add(delay)
	q.hedgeTimer.Reset(min(delay, silentAfter))

	// The goroutine gets copies of these, so that q is not allocated on the path of a page fault.
	s := q.store
	id := q.id
	ranges := q.ranges
	answers := q.answers
	go func() {
		answers <- server.read(ctx, id, ranges)
		if hedged {
			s.hedging.Add(-1)
		}
	}()
}

// accept reports whether an answer has a copy that check accepts. If not, it records why.
func (q *copySearch) accept(a answer, check func([]byte) error) bool {
	if a.err == nil && check != nil {
		if err := check(a.data); err != nil {
			a.err = store.Damaged(q.id, err)
		}
	}
	switch {
	case a.err == nil:
		return true
	case errors.Is(a.err, actor.ErrDamaged):
		q.store.badCopies.Add(1)
		q.damage = fmt.Errorf("read pack %s from %s: %w", q.id, a.server.Name, a.err)
		q.needsRepair = true
	case errors.Is(a.err, store.ErrNotFound):
		q.needsRepair = q.needsRepair || slices.Contains(q.preferred, a.server)
	case q.named != nil && !slices.Contains(q.named, a.server.Name):
	case a.server.Relieved && q.store.Lister != nil && !store.IsObject(q.id): // The Lister confirms that before the read gives a verdict.
	default:
		q.needsRepair = q.needsRepair || errors.Is(a.err, seaweed.ErrUnreadable)
		q.failures = append(q.failures, fmt.Errorf("%s: %w", a.server.Name, a.err))
	}
	return false
}

// failure returns the error of a search that found no good copy.
// The pack is damaged or missing only if every server that could have its last copy has said so.
func (q *copySearch) failure() error {
	switch {
	case len(q.failures) > 0 || len(q.queue) == 0:
		return tooFew("read", q.id, q.failures)
	case q.damage != nil:
		return q.damage
	}
	return store.ErrNotFound
}
