package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

const (
	// setSize is the most servers of which every Copies have one in common.
	setSize = 2*Copies - 1
	// replaceAfter is how long a server of the set may fail before another takes its place. A move copies little, and
	// until it is made the catalog bears one failure fewer. So this is far shorter than repair's wait. It is a judgement.
	replaceAfter = 5 * time.Second
)

// A Mover keeps the objects on a set of servers that work. The catalog's writer has one. Two at once do no harm.
type Mover struct {
	Store *Store
	// ReplaceAfter stands for the constant, if a test sets it.
	ReplaceAfter time.Duration

	failingSince map[string]time.Time // failingSince has the servers that failed their last probe, by name.
	probedAll    time.Time
}

// Tend probes the set's servers, and moves the objects if there is a better set. It reports whether it did. Call it about once a second.
func (w *Mover) Tend(ctx context.Context) (moved bool, err error) {
	s := w.Store
	if !s.mayHaveSets() {
		return false, nil
	}
	l := s.knownLayout(ctx, store.Quorum{})
	patience := cmp.Or(w.ReplaceAfter, replaceAfter)
	order := s.Servers().Order(seaweed.CatalogGroup)
	members, _ := order.named(l.established.Names)
	hasFailed := func(server *Server) bool {
		since, failing := w.failingSince[server.Name]
		return failing && (time.Since(since) >= patience || !slices.Contains(members, server))
	}
	choose := func() (names []string, isBetter bool) {
		names = order.chooseSet(members, hasFailed)
		return names, len(names) >= Copies && (len(l.proposed) > 0 || !slices.Equal(names, l.established.Names))
	}

	w.probe(ctx, members, l.established)
	_, isBetter := choose()
	mayFindSpare := slices.ContainsFunc(members, hasFailed) && time.Since(w.probedAll) >= patience
	mayHaveReturned := len(w.failingSince) > 0 && time.Since(w.probedAll) >= time.Minute
	if isBetter || mayFindSpare || mayHaveReturned {
		w.probe(ctx, order, l.established)
		w.probedAll = time.Now()
	}
	names, isBetter := choose()
	chosen, _ := order.named(names)
	working := slices.DeleteFunc(chosen, func(server *Server) bool { return !w.failingSince[server.Name].IsZero() })
	if !isBetter || len(working) < Copies { // Every call would need a set that has been proposed.
		return false, nil
	}
	if err := s.MoveCatalog(ctx, names); err != nil {
		return false, err
	}
	s.log.Info("the catalog has moved", "from", l.established.Names, "to", names)
	return true, nil
}

// probe notes which of the servers fail. One that has failed a put must take one, since its disk may be to blame.
func (w *Mover) probe(ctx context.Context, servers Servers, set store.ServerSet) {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	if w.failingSince == nil {
		w.failingSince = map[string]time.Time{}
	}
	id := set.Object(store.SetEstablished).ID()
	var mu sync.Mutex
	servers.Each(func(server *Server) {
		err := server.Do(ctx, server.Ping)
		if err == nil && server.failedObject.Load() && set.ID != 0 {
			err = server.put(ctx, id, pack.Wrap(id, set.Payload(store.SetEstablished)))
		}
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			delete(w.failingSince, server.Name)
		} else if w.failingSince[server.Name].IsZero() {
			w.failingSince[server.Name] = time.Now()
		}
	})
}

// chooseSet returns the sorted names of the best set. No zone has enough of it to take a put alone, if there is another zone.
// Nor has any machine, unless the set would then bear no failure. A server that has failed is chosen only for lack of another.
func (all Servers) chooseSet(members Servers, hasFailed func(*Server) bool) (names []string) {
	// A member that has been abandoned may yet return. Without it, the set could be left too small to bear two failures when it does.
	leaves := func(s *Server) bool { return s.Retiring && (s.Abandoned == 0 || !slices.Contains(members, s)) }
	staying := slices.DeleteFunc(slices.Clone(all), leaves)
	perMachine := setSize
	if len(staying.atMostPerMachine(Copies-1)) > Copies {
		perMachine = Copies - 1
	}
	var chosen Servers
	onMachine := map[string]int{}
	drawbacks := func(s *Server) []int {
		return []int{count(hasFailed(s) || s.Retiring), onMachine[s.machine()], count(!slices.Contains(members, s)), chosen.inZone(s.Zone)}
	}
	for len(chosen) < setSize && len(staying) > 0 {
		best := slices.MinFunc(staying, func(a, b *Server) int { return slices.Compare(drawbacks(a), drawbacks(b)) })
		chosen = append(chosen, best)
		names = append(names, best.Name)
		onMachine[best.machine()]++
		zoneIsFull := all.hasEnoughIn(best.Zone, chosen)
		staying = slices.DeleteFunc(staying, func(s *Server) bool {
			return s == best || onMachine[s.machine()] == perMachine || zoneIsFull && s.Zone == best.Zone
		})
	}
	slices.Sort(names)
	return names
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
