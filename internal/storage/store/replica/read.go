package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

const (
	// maxHedges bounds the hedges in flight. In a wake storm every read is slow, and hedging them all would double the storm.
	maxHedges = 8
)

// Read implements store.Store. It calls check from the caller's goroutine.
func (s *Store) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	return s.Gather(ctx, id, []store.Range{{Off: off, N: n}}, check)
}

// Gather implements store.Gatherer.
func (s *Store) Gather(ctx context.Context, id actor.PackID, ranges []store.Range, check func([]byte) error) ([]byte, error) {
	if data := s.readDirect(ctx, s.Servers(), id, ranges, check); data != nil {
		return data, nil
	}
	var data []byte
	whole := func() (err error) {
		data, err = s.readServed(ctx, id, ranges, check)
		return err
	}
	if total := store.Total(ranges); total > 0 && check != nil {
		divided := false
		err := s.Link.DoParts(ctx, total, func(off, n int) error {
			if n == total {
				return whole()
			}
			divided = true
			part, err := s.search(ctx, s.Servers(), id, store.Part(ranges, off, n), nil)
			data = append(data, part...)
			return err
		})
		// Parts come unchecked, and from any copy. Only a whole read can say which copy is bad, or that all are.
		if !divided || err == nil && check(data) == nil {
			return data, err
		}
	}
	err := s.Link.Do(ctx, lengthOf(ranges), whole)
	return data, err
}

// idlestFirst spreads reads over the copies, for when it is the servers' links that are full.
func idlestFirst(copies Servers) {
	calls := map[*Server]int{}
	for _, server := range copies {
		calls[server] = server.busy()
	}
	slices.SortStableFunc(copies, func(a, b *Server) int { return calls[a] - calls[b] })
}

func (s *Store) readServed(ctx context.Context, id actor.PackID, ranges []store.Range, check func([]byte) error) ([]byte, error) {
	servers := s.Servers()
	data, err := s.search(ctx, servers, id, ranges, check)
	if !final(err) {
		return data, err
	}
	// Repair may have moved the copies past our search, or to servers that we have not heard of yet.
	if data, err = s.search(ctx, servers, id, ranges, check); !final(err) {
		return data, err
	}
	if current, listErr := s.Current(ctx, servers); !current {
		return nil, fmt.Errorf("read pack %s: the list of store servers may be out of date (%v)", id, listErr)
	}
	return nil, err
}

// readDirect returns nil unless this machine's files have bytes that check accepts. A refusal
// may be only a race with a vacuum, so it is left to the server to say that its copy is damaged.
func (s *Store) readDirect(ctx context.Context, servers Servers, id actor.PackID, ranges []store.Range, check func([]byte) error) []byte {
	if check == nil || ctx.Err() != nil || store.IsFromServer(ctx) {
		return nil
	}
	for _, server := range servers {
		if server.files == nil {
			continue
		}
		var data []byte
		err := s.Disk.Do(ctx, lengthOf(ranges), func() error {
			if data = server.files.Read(ctx, id, ranges); data == nil {
				return store.ErrNotFound
			}
			return nil
		})
		if err == nil && check(data) == nil {
			s.direct.Add(1)
			return data
		}
	}
	return nil
}

func final(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged)
}

type answer struct {
	server *Server
	data   []byte
	err    error
}

// search asks one server after another, without waiting long for any, until it has a good copy or all have answered.
func (s *Store) search(ctx context.Context, servers Servers, id actor.PackID, ranges []store.Range, check func([]byte) error) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	order := servers.Order(seaweed.GroupOfPack(id))
	preferred := order[:min(Copies, len(order))]
	if id.Fence == actor.TemplateFence { // machines start at different copies, since all want the same few packs
		me := Seed(s.machine)
		slices.SortFunc(preferred, func(a, b *Server) int { return cmp.Compare(Score(a.seed, me), Score(b.seed, me)) })
	}
	slow := s.Link != nil && s.Link.Delay() > iopriority.Slow
	if slow || iopriority.Of(ctx) == iopriority.Prefetch {
		idlestFirst(preferred)
	}
	queue := order.by(func(server *Server) int {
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
	answers := make(chan answer, len(queue))
	hedge := time.NewTimer(callTimeout)
	defer hedge.Stop()
	var (
		asked int
		due   time.Time // of the next hedge
	)
	ask := func(done func()) {
		server := queue[asked]
		asked++
		wait := server.hedgeAfter(lengthOf(ranges))
		due = time.Now().Add(wait)
		hedge.Reset(min(wait, silentAfter))
		go func() {
			defer done()
			answers <- server.read(ctx, id, ranges)
		}()
	}
	askNext := func() {
		if asked < len(queue) {
			ask(func() {})
		}
	}

	var (
		failures []error
		damage   error
		faulty   bool
	)
	askNext()
	for answered := 0; answered < len(queue); {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-hedge.C:
			switch {
			case asked == len(queue):
			case queue[asked-1].Silent():
				askNext()
			case time.Now().Before(due) || s.hedging.Load() >= maxHedges:
				hedge.Reset(tick)
			default:
				s.hedges.Add(1)
				s.hedging.Add(1)
				ask(func() { s.hedging.Add(-1) })
			}
		case a := <-answers:
			answered++
			if a.err == nil && check != nil {
				if err := check(a.data); err != nil {
					a.err = store.Damaged(id, err)
				}
			}
			switch {
			case a.err == nil:
				if faulty {
					s.report(id)
				}
				return a.data, nil
			case errors.Is(a.err, actor.ErrDamaged):
				s.badCopies.Add(1)
				damage = fmt.Errorf("read pack %s from %s: %w", id, a.server.Name, a.err)
				faulty = true
			case errors.Is(a.err, store.ErrNotFound):
				faulty = faulty || slices.Contains(preferred, a.server)
			default:
				failures = append(failures, fmt.Errorf("%s: %w", a.server.Name, a.err))
			}
			for askNext(); asked > likely && asked < len(queue); {
				askNext()
			}
		}
	}
	switch {
	case len(failures) > 0 || len(queue) == 0:
		return nil, tooFew("read", id, failures)
	case damage != nil:
		return nil, damage
	}
	return nil, store.ErrNotFound
}

func lengthOf(ranges []store.Range) int {
	if n := store.Total(ranges); n >= 0 {
		return n
	}
	return store.UsualPack
}

func (s *Store) report(id actor.PackID) {
	select {
	case s.faulty <- id:
	default:
	}
}

func (server *Server) read(ctx context.Context, id actor.PackID, ranges []store.Range) answer {
	a, start := answer{server: server}, time.Now()
	a.err = server.patient(ctx, giveUpAfter, func(ctx context.Context) (err error) {
		a.data, err = server.GetRanges(ctx, id, ranges)
		return err
	})
	// A read that lost to its hedge counts too, or a busy server would never seem slow.
	if !final(a.err) {
		server.noteLatency(time.Since(start))
	}
	return a
}

// Copies implements store.Counter. It fails only if it found no good copy, and some server did not answer.
func (s *Store) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	var good, unknown atomic.Int32
	count := func(server *Server) {
		a := answer{err: errSilent}
		if !server.silentFor(giveUpAfter) {
			a = server.read(ctx, id, []store.Range{{N: -1}})
		}
		if a.err == nil && (check == nil || check(a.data) == nil) {
			good.Add(1)
		} else if a.err != nil && !final(a.err) {
			unknown.Add(1)
		}
	}
	order := s.order(id)
	split := min(likely, len(order))
	order[:split].Each(count)
	if good.Load() < Copies {
		order[split:].Each(count)
	}
	if good.Load() == 0 && (unknown.Load() > 0 || len(order) == 0) {
		return 0, errors.Join(tooFew("count the copies of", id, nil), ctx.Err())
	}
	return int(good.Load()), ctx.Err()
}
