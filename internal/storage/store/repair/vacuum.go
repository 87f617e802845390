package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// A vacuum copies all that is live in a volume. While packs are being deleted we wait for a third to be
// garbage, which bounds the copying at twice the bytes freed. When that stops, or room runs short, we tidy up.
//
// Volumes fill evenly, so left to that they would all be at their worst together. The dirtiest therefore go
// early if a sixth of the server is garbage, which soon staggers them.
const (
	serverShare = 6
	busyShare   = 3
	busyLeast   = 256 << 10
	tidyShare   = 40
	// On a full server any room is worth having, so that deleting even a few actors lets saves go on.
	fullShare = 1000
	// A server that is short of room is looked at this many times as often.
	shortHurry = 5
	// quietLooks is how many looks must find no new deletions before we tidy.
	quietLooks = 3

	vacuumTimeout = 30 * time.Minute
)

// keepVacuuming tends each server that falls to this node, in a goroutine of its own.
func (r *repairer) keepVacuuming(ctx context.Context) {
	var (
		wg      sync.WaitGroup
		tending sync.Map
	)
	defer wg.Wait()
	for sleep(ctx, r.Every) {
		for _, server := range r.store.Servers() {
			if _, busy := tending.Load(server.Name); !busy && r.mine(replica.Seed(server.Name)) {
				tending.Store(server.Name, true)
				wg.Go(func() {
					defer tending.Delete(server.Name)
					r.tend(ctx, server.Name)
				})
			}
		}
	}
}

// tend returns when the server is down, gone or another node's.
func (r *repairer) tend(ctx context.Context, name string) {
	var (
		last    []seaweed.Volume
		quiet   int
		revived time.Time
		rest    time.Duration
	)
	for ok := true; ok && r.mine(replica.Seed(name)); ok = sleep(ctx, rest) {
		servers := r.store.Servers()
		i := slices.IndexFunc(servers, func(s *replica.Server) bool { return s.Name == name })
		if i < 0 {
			return
		}
		server, state := servers[i], survey(ctx, servers[i:i+1]).states[name]
		if !state.up() {
			return
		}
		status := state.Status
		rest = r.Every
		if status.Room() < status.Disk().Reserve() {
			rest = r.Every / shortHurry
		}
		r.adjustBallast(ctx, server, status)

		quiet++
		if deletedSince(last, status.Volumes) {
			quiet = 0
		}
		if time.Since(revived) > r.Grace && r.revive(ctx, server, last, status.Volumes) {
			revived = time.Now()
		}
		for i, v := range last {
			if status.Volumes[i].Vacuums != v.Vacuums {
				r.Stats.Vacuums.Add(1)
			}
		}
		last = status.Volumes
		for _, volume := range dirty(status, quiet >= quietLooks) {
			r.vacuum(ctx, server, volume)
		}
	}
}

func (r *repairer) adjustBallast(ctx context.Context, server *replica.Server, status seaweed.Status) {
	err := server.Do(ctx, func(ctx context.Context) error { return server.AdjustBallast(ctx, status) })
	if err != nil && ctx.Err() == nil {
		r.Log.Warn("cannot adjust a store server's ballast", "server", server.Name, "error", err)
	}
}

func deletedSince(last, now []seaweed.Volume) bool {
	for i, v := range last {
		if now[i].Deletes > v.Deletes || now[i].Vacuums != v.Vacuums && now[i].Deletes > 0 {
			return true
		}
	}
	return false
}

// dirty returns the volumes that are worth a vacuum, those that need least spare room first.
func dirty(status seaweed.Status, quiet bool) (volumes []seaweed.Volume) {
	var bytes, garbage int64
	for _, v := range status.Volumes {
		bytes, garbage = bytes+v.Bytes, garbage+v.Garbage
	}
	tidy := (quiet || status.Room() < garbage) && garbage > bytes/tidyShare
	full := status.Room() < store.UsualPack
	share := func(v seaweed.Volume) float64 { return float64(v.Garbage) / float64(max(v.Bytes, 1)) }
	for _, v := range slices.SortedFunc(slices.Values(status.Volumes), func(a, b seaweed.Volume) int { return cmp.Compare(share(b), share(a)) }) {
		due := v.Garbage > v.Bytes/busyShare || garbage > bytes/serverShare
		if due && v.Garbage > busyLeast || tidy && v.Garbage > v.Bytes/tidyShare || full && v.Garbage > v.Bytes/fullShare {
			volumes = append(volumes, v)
			bytes -= v.Garbage
			garbage -= v.Garbage
		}
	}
	slices.SortFunc(volumes, func(a, b seaweed.Volume) int { return cmp.Compare(a.Bytes-a.Garbage, b.Bytes-b.Garbage) })
	return volumes
}

func (r *repairer) vacuum(ctx context.Context, server *replica.Server, v seaweed.Volume) {
	ctx, cancel := context.WithTimeout(ctx, vacuumTimeout)
	defer cancel()
	start := time.Now()
	// Half the share that we saw: that was a while ago, and a vacuum may have come between.
	if err := server.Vacuum(ctx, v.ID, float32(v.Garbage)/float32(v.Bytes)/2); err != nil {
		r.Log.Debug("cannot vacuum", "server", server.Name, "volume", v.ID, "error", err)
		return
	}
	// Leave the disk alone for as long again, but not for the time that the server was frozen.
	sleep(ctx, min(time.Since(start), r.Every))
}

// revive reopens the volumes that were out of order at two looks running, and reports whether there were any.
func (r *repairer) revive(ctx context.Context, server *replica.Server, last, now []seaweed.Volume) (tried bool) {
	ctx, cancel := context.WithTimeout(ctx, vacuumTimeout)
	defer cancel()
	broken := func(v seaweed.Volume) bool { return !v.Open() || v.ReadOnly }
	for i := range last {
		if broken(last[i]) && broken(now[i]) {
			err := server.Reopen(ctx, i+1, now[i].ReadOnly)
			r.Log.Warn("tried to reopen a volume that was out of order", "server", server.Name, "volume", i+1, "error", err)
			tried = true
		}
	}
	return tried
}
