package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Read implements store.Store. It calls check from the caller's goroutine.
func (s *Store) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	return s.Gather(ctx, id, []store.Range{{Off: off, N: n}}, check)
}

// Gather implements store.Gatherer. It reads a server's files directly if they are on this machine, and otherwise asks
// the servers. On a slow link a large read is divided into parts, so that faults can go between them.
func (s *Store) Gather(ctx context.Context, id actor.PackID, ranges []store.Range, check func([]byte) error) ([]byte, error) {
	return s.gatherUnder(ctx, store.Quorum{}, id, ranges, check)
}

// gatherUnder uses q only for the listing that an object needs if it seems to be missing.
func (s *Store) gatherUnder(ctx context.Context, q store.Quorum, id actor.PackID, ranges []store.Range,
	check func([]byte) error) ([]byte, error) {
	if data := s.readDirect(ctx, s.Servers(), id, ranges, check); data != nil {
		return data, nil
	}
	var data []byte
	whole := func() (err error) {
		data, err = s.readFromServers(ctx, q, id, ranges, check)
		return err
	}
	if total := store.Total(ranges); total > 0 && check != nil {
		divided := false
		err := s.Link.DoParts(ctx, total, func(off, n int) error {
			if n == total {
				return whole()
			}
			divided = true
			part, err := s.search(seaweed.CallerChecks(ctx), s.Servers(), id, store.Part(ranges, off, n), nil)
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

// readFromServers reads from the servers. It says that a pack is missing or damaged only after a second search, with a
// current list of servers.
func (s *Store) readFromServers(ctx context.Context, q store.Quorum, id actor.PackID, ranges []store.Range,
	check func([]byte) error) ([]byte, error) {
	servers := s.Servers()
	l := s.layout.Load()
	quick := ctx
	if check != nil {
		quick = seaweed.CallerChecks(ctx)
	}
	data, err := s.search(quick, servers, id, ranges, check)
	if !isVerdict(err) {
		return data, err
	}
	// Repair may have moved the copies past our search, or to servers that we have not heard of yet.
	// This time each server checks its whole copy, so that the error can say whether smaller reads are worth trying.
	data, err = s.search(ctx, servers, id, ranges, check)
	if !isVerdict(err) {
		return data, err
	}
	if store.IsObject(id) && l.established.ID != 0 { // Only that set's servers had to answer.
		stands, err := s.stands(ctx, q, l)
		if err != nil {
			return nil, err
		}
		if !stands {
			return s.readFromServers(ctx, q, id, ranges, check)
		}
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

// isVerdict reports whether err is a server's verdict on its copy, and so would come again on a retry.
func isVerdict(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged)
}

// An answer is the result of reading from one server.
type answer struct {
	server *Server
	data   []byte
	err    error
}

// lengthOf returns how many bytes a read will bring, which for a whole pack is a guess.
func lengthOf(ranges []store.Range) int {
	if n := store.Total(ranges); n >= 0 {
		return n
	}
	return store.UsualPack
}

// report offers a pack to NeedsRepair, without waiting.
func (s *Store) report(id actor.PackID) {
	select {
	case s.needsRepair <- id:
	default:
	}
}

// read reads ranges of the server's copy of a pack, without checking them.
func (server *Server) read(ctx context.Context, id actor.PackID, ranges []store.Range) answer {
	a := answer{server: server}
	start := time.Now()
	a.err = server.callUnlessSilent(ctx, giveUpAfter, func(ctx context.Context) (err error) {
		a.data, err = server.GetRanges(ctx, id, ranges)
		return err
	})
	// A read that lost to its hedge counts too, or a busy server would never seem slow.
	if !isVerdict(a.err) {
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
		} else if a.err != nil && !isVerdict(a.err) {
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
