package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A server that answers pings may still have a stuck disk. It counts as lagging if a put takes it three times as long as
// the fastest server took, plus slowPut. So when all are slow under load, none lags, and no work is added.
const slowPut = 2 * time.Second

// awaitNewList is how long a put leaves for a call of SetServers, after it has used a server that is not staying. It is a judgement.
const awaitNewList = 100 * time.Millisecond

// Put implements store.Store. It keeps three writes going to servers that answer, until three have
// succeeded. A write to a silent server is not cancelled, so a wrong suspicion costs only a spare copy.
func (s *Store) Put(ctx context.Context, id actor.PackID, data []byte) error {
	return s.putUnder(ctx, store.Quorum{}, id, data)
}

func (s *Store) putUnder(ctx context.Context, q store.Quorum, id actor.PackID, data []byte) error {
	inTurn := func(ctx context.Context, put func() error) error {
		return s.Link.Do(iopriority.With(ctx, iopriority.Upload), len(data), put)
	}
	// Clients wait for the catalog, so its small segments do not queue behind checkpoints.
	if store.IsObject(id) && len(data) <= smallObject {
		return s.putObject(ctx, q, id, data)
	}
	if store.IsObject(id) {
		return inTurn(ctx, func() error { return s.putObject(ctx, q, id, data) })
	}
	var takers []actor.StoreServer
	put := func(ctx context.Context) error {
		return inTurn(ctx, func() error { return s.putCopies(ctx, q, s.order(id), id, data, &takers) })
	}
	// A retirement sees every copy that was made before it began. It may miss a later one, from a process whose list is old.
	for {
		takers = nil
		if err := s.retryWhileFull(ctx, put); err != nil || s.Staying == nil {
			return err
		}
		if stay, err := s.Staying(ctx, takers); stay || err != nil {
			return err
		}
		if err := wait.Sleep(ctx, awaitNewList); err != nil {
			return err
		}
	}
}

// putCopies does the work of Put, once it is the put's turn on the link. It adds the servers that take a copy to takers.
func (s *Store) putCopies(ctx context.Context, q store.Quorum, order Servers, id actor.PackID, data []byte,
	takers *[]actor.StoreServer) error {
	var writers sync.WaitGroup
	defer writers.Wait() // The writers use data, which Put must not keep.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	untried := slices.DeleteFunc(slices.Clone(order), func(s *Server) bool { return s.Retiring })
	if store.IsObject(id) {
		untried = untried[:min(objectPutSpan, len(untried))]
	} else {
		spreadByRoom(ctx, untried)
	}
	enough := Copies
	if store.IsObject(id) && q.SettleForTwo && order.maySettleAmong(untried) {
		enough = Copies - 1
		untried = slices.DeleteFunc(untried, (*Server).Silent)
	}
	if store.IsObject(id) && order.machines() >= Copies { // See Objects.
		// The servers that answer come first, so that those of a machine are the ones that are kept.
		untried = untried.by(func(s *Server) int {
			if s.avoided() {
				return 1
			}
			return 0
		}).atMostPerMachine(enough - 1)
	}
	// Servers that are known to be full are left out now, so that a put that must fail writes no copy at all.
	failures := make(map[string]error)
	untried = slices.DeleteFunc(untried, func(s *Server) bool {
		full := !store.IsObject(id) && s.room.lacks(int64(len(data)), store.MayBorrow(ctx))
		if full {
			failures[s.Name] = errFull
		}
		return full
	})
	type result struct {
		server *Server
		err    error
	}
	results := make(chan result, len(order))
	writing := make(map[*Server]time.Time)
	lagAfter := callTimeout
	// healthyWrites counts the writes in progress to servers that are neither silent nor lagging.
	healthyWrites := func() (n int) {
		for server, since := range writing {
			if server.Silent() {
				continue
			}
			if time.Since(since) > lagAfter {
				server.noteLag()
				continue
			}
			n++
		}
		return n
	}
	write := func(server *Server) {
		untried = slices.DeleteFunc(untried, func(s *Server) bool { return s == server })
		writing[server] = time.Now()
		writers.Go(func() { results <- result{server, server.put(ctx, id, data)} })
	}
	ticker := time.NewTicker(tick)
	defer ticker.Stop()

	// The catalog's writer tries again and again under new names, and may use the reserve. So if its put needs
	// servers that have been failing, those go first. The others get no copy until the put can succeed.
	doubtful := slices.DeleteFunc(slices.Clone(untried), func(s *Server) bool { return !s.isDoubtful() })
	needed := 0
	if sound := len(untried) - len(doubtful); store.IsObject(id) && sound < enough {
		needed = enough - sound
		for _, server := range doubtful {
			write(server)
		}
	}

	var holders Servers
	// isTooNear reports whether the last copy must be elsewhere. An object's limit for a machine has been applied above.
	isTooNear := func(s *Server) bool {
		if store.IsObject(id) {
			return order.hasEnoughIn(s.Zone, holders)
		}
		return order.isTooNear(s, holders)
	}
	for synced := 0; synced < Copies; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if synced+len(writing)+len(untried) < enough {
			return putError(order, failures)
		}
		if len(writing)+len(untried) == 0 {
			// Two copies are enough only if a listing under HearOneOfTwo would not do without both of their servers.
			if synced == Copies-1 && !order.mayHideTwoCopies(holders) {
				return putError(order, failures)
			}
			return nil
		}
		if synced >= needed && synced+healthyWrites() < Copies && len(untried) > 0 {
			// The next server is the first that is healthy, or failing that the first of all.
			i := max(slices.IndexFunc(untried, func(s *Server) bool { return !s.avoided() }), 0)
			write(untried[i])
			continue
		}
		select {
		case r := <-results:
			took := time.Since(writing[r.server])
			delete(writing, r.server)
			if r.err != nil {
				failures[r.server.Name] = r.err
				continue
			}
			*takers = append(*takers, r.server.StoreServer)
			if isTooNear(r.server) {
				continue
			}
			synced++
			holders = append(holders, r.server)
			untried = slices.DeleteFunc(untried, isTooNear)
			lagAfter = min(lagAfter, 3*took+slowPut)
			if slices.Index(order, r.server) >= Copies {
				s.detours.Add(1)
			}
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return nil
}

// isDoubtful reports whether the put of an object is likely to fail on a server.
func (s *Server) isDoubtful() bool { return s.avoided() || s.failedObject.Load() }

// maySettleAmong reports false if the two copies that a put could expect to make would not count. It then makes none.
func (all Servers) maySettleAmong(candidates Servers) bool {
	sound := slices.DeleteFunc(slices.Clone(candidates), (*Server).isDoubtful)
	return len(sound) != Copies-1 || all.mayHideTwoCopies(sound)
}

func (l *link) put(ctx context.Context, id actor.PackID, data []byte) error {
	err := l.callUnlessSilent(ctx, giveUpAfter, func(ctx context.Context) error { return l.PutIfRoom(ctx, id, data) })
	if store.IsObject(id) && ctx.Err() == nil {
		l.failedObject.Store(err != nil)
	}
	return err
}

// PutIfRoom is like Put, but refuses a pack that would use the server's reserve. The reserve is left to the store's
// objects, because without those no deletion could be recorded.
func (l *link) PutIfRoom(ctx context.Context, id actor.PackID, data []byte) error {
	if store.IsObject(id) {
		return l.Put(ctx, id, data)
	}
	n := int64(len(data))
	if err := l.room.take(ctx, n); err != nil {
		return err
	}
	err := l.Put(ctx, id, data)
	l.room.done(n, err)
	return err
}

// putError returns an error that explains to a user why a put could not make its copies. failures has each server's
// error, by name.
func putError(servers Servers, failures map[string]error) error {
	var full, down, other []string
	active := 0
	for _, s := range servers {
		if s.Retiring {
			continue
		}
		active++
		switch err := failures[s.Name]; {
		case isFull(err):
			full = append(full, s.Name)
		case errors.Is(err, seaweed.ErrRefused):
			other = append(other, fmt.Sprintf("%s (%v)", s.Name, err))
		case err != nil || s.Silent():
			down = append(down, s.Name)
		case s.room.lacks(store.UsualPack, false): // The put gave up before it had heard from this server.
			full = append(full, s.Name)
		}
	}
	facts := []string{fmt.Sprintf("a checkpoint needs %d of the %d", Copies, active)}
	if slices.ContainsFunc(servers, func(s *Server) bool { return s.Zone != servers[0].Zone }) {
		facts[0] += ", in two zones"
	} else if machines := servers.machines(); machines > 1 && machines < len(servers) {
		facts[0] += ", on two machines"
	}
	facts = appendNames(facts, "the disk is full on", full)
	facts = appendNames(facts, "there is no answer from", down)
	facts = appendNames(facts, "there is an error on", other)
	detail := strings.Join(facts, "; ")
	if len(full) > 0 && active-len(down) >= Copies {
		err := fmt.Errorf("the store is full: %w have space (%s): delete actors, or add disk", ErrTooFew, detail)
		return &actor.StoreError{Cause: actor.StoreFull, Err: err}
	}
	err := fmt.Errorf("%w serve (%s): bring them back, or add others", ErrTooFew, detail)
	return &actor.StoreError{Cause: actor.TooFewServers, Err: err}
}

// appendNames adds a fact about some servers, if there are any. It names only a few, because a cluster may have hundreds.
func appendNames(facts []string, fact string, names []string) []string {
	const most = 8
	if len(names) == 0 {
		return facts
	}
	slices.Sort(names)
	if len(names) > most {
		names = append(names[:most], fmt.Sprintf("and %d more", len(names)-most))
	}
	return append(facts, fact+" "+strings.Join(names, ", "))
}

// Delete implements store.Store. It does not wait for up to two servers that are down. The pack had three copies, so
// found is still right, and repair deletes what those servers hold when they return. With more down, it needs most of twice
// as many servers. It may then miss a pack altogether, which the scrubber deletes.
//
// Delete asks the servers beyond the likely ones only if the likely ones had some of the copies, and not all. The
// collector tries many names that never existed, and each would cost a call to every server. Repair finds what is
// missed.
func (s *Store) Delete(ctx context.Context, id actor.PackID) (found bool, err error) {
	order := s.order(id)
	var (
		deleted  int
		failures []error
	)
	deleteOn := func(servers Servers) {
		n, failed := servers.delete(ctx, id)
		deleted += n
		failures = append(failures, failed...)
	}
	split := min(likely, len(order))
	deleteOn(order[:split])
	enough := len(failures) < min(Copies, len(order))
	if deleted > 0 && deleted+len(failures) < Copies {
		deleteOn(order[split:])
	} else if !enough { // Puts and repair have gone round those servers.
		further := min(2*likely, len(order))
		deleteOn(order[split:further])
		enough = 2*len(failures) < further
	}
	if err := ctx.Err(); err != nil {
		return deleted > 0, err
	}
	if !enough {
		return deleted > 0, tooFew("delete", id, failures)
	}
	return deleted > 0, nil
}

// Each runs fn for all the servers at once.
func (all Servers) Each(fn func(*Server)) {
	var wg sync.WaitGroup
	for _, server := range all {
		wg.Go(func() { fn(server) })
	}
	wg.Wait()
}

// tooFew returns an error that wraps ErrTooFew. It does not wrap the failures, because one server's "not found" or
// "damaged" is not true of the whole store.
func tooFew(verb string, id actor.PackID, failures []error) error {
	return fmt.Errorf("%s pack %s: %w: %v", verb, id, ErrTooFew, failures)
}
