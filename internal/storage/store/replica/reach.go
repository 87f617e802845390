package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

const (
	// unreachedAfter is the silence after which Reaches does without a server. It is a judgement, and is several pings long.
	unreachedAfter = time.Second
	// reachSpan is the most servers that Reaches tries. Each one that is silent goes on getting pings.
	reachSpan = 2 * likely
)

// Reaches reports whether enough servers for a save answer a ping now. It tries the same few each time, whose connections last.
// It takes no more than a moment, unless one of those has just fallen silent.
func (s *Store) Reaches(ctx context.Context) bool {
	all := s.Servers()
	untried := slices.DeleteFunc(slices.Clone(all.Order(s.reachGroup())), func(s *Server) bool { return s.Retiring })
	untried = untried[:min(len(untried), reachSpan)]
	untried = slices.DeleteFunc(untried, func(s *Server) bool { return s.silentFor(unreachedAfter) })
	few := all.holdersAmong(untried)
	if len(few) < Copies {
		return false
	}
	var (
		mu      sync.Mutex
		reached Servers
	)
	ping := func(server *Server) {
		if isAnswer(server.callUnlessSilent(ctx, unreachedAfter, server.Ping)) {
			mu.Lock()
			defer mu.Unlock()
			reached = append(reached, server)
		}
	}
	few.Each(ping)
	if len(reached) < Copies {
		slices.DeleteFunc(untried, func(s *Server) bool { return slices.Contains(few, s) }).Each(ping)
	}
	return len(all.holdersAmong(reached)) == Copies
}

// holdersAmong returns the first of some servers that could hold a pack's copies, or as many as there are.
func (all Servers) holdersAmong(some Servers) (holders Servers) {
	for _, s := range some {
		if len(holders) < Copies && !all.isTooNear(s, holders) {
			holders = append(holders, s)
		}
	}
	return holders
}

// reachGroup spreads the pings of different machines over the servers.
func (s *Store) reachGroup() seaweed.Group {
	var uid actor.UID
	binary.LittleEndian.PutUint64(uid[:], Seed(s.machine))
	binary.LittleEndian.PutUint64(uid[8:], Seed(s.machine))
	return seaweed.GroupOf(uid)
}
