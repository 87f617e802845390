package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// All of an actor's packs prefer the same three servers. So when room is short, one large save could use up those three,
// and leave a fourth with room that is of no use alone. The next save would then fail, although both would have fitted.
// So a put goes round a server that is nearly full, if another has more room by at least spreadMargin.
const spreadMargin = 4 * store.UsualPack

// spreadByRoom changes an order, so that a server with clearly more room takes the place of one of the first three. It
// looks only at the likely servers, where reads and deletions look, and it never puts two copies on one machine.
func spreadByRoom(ctx context.Context, order Servers) {
	choices := 0
	for machines := map[string]bool{}; choices < min(likely, len(order)) && !machines[order[choices].Machine]; choices++ {
		machines[order[choices].Machine] = true
	}
	nearlyFull := func(s *Server) bool {
		_, nearlyFull := s.room.left()
		return nearlyFull
	}
	if choices <= Copies || !slices.ContainsFunc(order[:Copies], nearlyFull) {
		return
	}
	rooms := map[*Server]int64{}
	for server, status := range measureTogether(ctx, order[:choices]) {
		rooms[server] = status.Room()
	}
	for i := Copies; i < choices; i++ {
		tightest := slices.MinFunc(order[:Copies], func(a, b *Server) int { return cmp.Compare(rooms[a], rooms[b]) })
		least, measured := rooms[tightest]
		if measured && nearlyFull(tightest) && rooms[order[i]] > max(least, 0)+spreadMargin {
			order[slices.Index(order, tightest)] = order[i]
			order[i] = tightest
		}
	}
}

// measureTogether returns the status of the servers that answer promptly. It asks them all at one moment, because servers
// that share a disk would seem to differ in measurements of different ages.
func measureTogether(ctx context.Context, servers Servers) map[*Server]seaweed.Status {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	var mu sync.Mutex
	statuses := make(map[*Server]seaweed.Status)
	servers.Each(func(server *Server) {
		if server.avoided() {
			return
		}
		status, err := server.Status(ctx)
		if err != nil {
			server.noteLag() // So the next put does not wait for it.
			return
		}
		mu.Lock()
		defer mu.Unlock()
		statuses[server] = status
	})
	return statuses
}
