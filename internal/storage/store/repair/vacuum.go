package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A vacuum copies all that is live in a volume. While packs are being deleted, a volume is vacuumed only when a third of it is
// garbage, which bounds the copying at twice the bytes freed. When deletions stop, or room runs short, far less garbage is enough.
//
// Volumes fill evenly, so by that rule alone they would all have their most garbage at the same time. Those with the most
// therefore go early if a sixth of the server is garbage, which soon staggers them.
//
// Each share is one part in that many. The numbers are judgements.
const (
	serverShare    = 6         // serverShare is the server's garbage at which volumes go early.
	busyShare      = 3         // busyShare is a volume's garbage at which it is vacuumed during deletions.
	minBusyGarbage = 256 << 10 // During deletions, a volume is not vacuumed for fewer bytes than this.
	tidyShare      = 40        // tidyShare is the garbage that is enough once deletions have stopped.
	// fullShare is the garbage that is enough on a full server, so that deleting even a few actors lets saves go on.
	fullShare = 1000
	// A server that is short of room is checked this many times as often.
	shortOfRoomSpeedup = 5
	// With less room than urgentRoom, saves are about to wait for the vacuum. The server is then checked urgentSpeedup times as
	// often, and its disk gets no rest between vacuums.
	urgentRoom    = 16 * store.UsualPack
	urgentSpeedup = 20
	// quietChecks is how many checks in a row must find no new deletions before they count as having stopped.
	quietChecks = 3

	vacuumTimeout = 30 * time.Minute
)

// keepVacuuming runs maintain for each server that falls to this node, in a goroutine of its own.
func (r *repairer) keepVacuuming(ctx context.Context) {
	r.keepTending(ctx, func(s *replica.Server) bool { return r.mine(replica.Seed(s.Name)) }, r.maintain)
}

// maintain vacuums one server's volumes, reopens those that are out of order, and adjusts its ballast. It returns when the
// server is down, has been removed, or falls to another node.
func (r *repairer) maintain(ctx context.Context, name string) {
	var (
		last       []seaweed.Volume // last has the volumes at the check before.
		quiet      int              // quiet counts the checks since the last new deletion.
		tide       tide
		reopenedAt time.Time
		rest       time.Duration
	)
	for ok := true; ok && r.mine(replica.Seed(name)); ok = wait.Sleep(ctx, rest) == nil {
		server := r.serverNamed(name)
		if server == nil {
			return
		}
		state := survey(ctx, replica.Servers{server}).states[name]
		if !state.up() {
			return
		}
		status := state.Status
		rest = r.Every
		shortOfRoom := status.Room() < status.Disk().Reserve()
		if shortOfRoom {
			rest = r.Every / shortOfRoomSpeedup
		}
		// A server with nothing to vacuum may stay full for days.
		urgent := status.Room() < urgentRoom && (deletedSince(last, status.Volumes) || quiet < urgentSpeedup)
		if urgent {
			rest = r.Every / urgentSpeedup
		}
		r.adjustBallast(ctx, server, status)

		quiet++
		if deletedSince(last, status.Volumes) {
			quiet = 0
		}
		if time.Since(reopenedAt) > r.Grace && r.reopen(ctx, server, last, status.Volumes) {
			reopenedAt = time.Now()
		}
		for i, v := range last {
			if status.Volumes[i].Vacuums != v.Vacuums {
				r.Stats.Vacuums.Add(1)
			}
		}
		hasEbbed := tide.hasEbbed(last, status.Volumes)
		last = status.Volumes
		status.Volumes = r.punch(ctx, server, status.Volumes)
		punchedAt := time.Now()
		// A server at rest, or nearly so, loses its holes too, because a copy of its folder may not keep them.
		if quiet < quietChecks && !hasEbbed || shortOfRoom {
			status = withoutHoles(status)
		}
		for _, volume := range dirty(status, quiet >= quietChecks) {
			// A round of vacuums takes seconds, and saves need the room of the packs that are deleted meanwhile.
			if shortOfRoom && time.Since(punchedAt) > rest {
				_ = server.Do(ctx, server.Punch) // If this fails, the next check tries again.
				punchedAt = time.Now()
			}
			began := time.Now()
			if r.vacuum(ctx, server, last[volume.ID-1]) && !urgent { // The server counts its holes as garbage.
				// The disk is left alone for as long again. The bound is for a server that was frozen during the call.
				_ = wait.Sleep(ctx, min(time.Since(began), r.Every))
			}
		}
	}
}

func (r *repairer) adjustBallast(ctx context.Context, server *replica.Server, status seaweed.Status) {
	err := server.Do(ctx, func(ctx context.Context) error { return server.AdjustBallast(ctx, status) })
	if err != nil && ctx.Err() == nil {
		r.Log.Warn("cannot adjust a store server's ballast", "server", server.Name, "error", err)
	}
}

// deletedSince reports whether any pack has been deleted between two statuses. A vacuum resets a volume's counts.
func deletedSince(last, now []seaweed.Volume) bool {
	for i, v := range last {
		if now[i].Deletes > v.Deletes || now[i].Vacuums != v.Vacuums && now[i].Deletes > 0 {
			return true
		}
	}
	return false
}

// dirty returns the volumes that are worth a vacuum. Those that need the least spare room come first.
func dirty(status seaweed.Status, quiet bool) (volumes []seaweed.Volume) {
	var bytes, garbage int64
	for _, v := range status.Volumes {
		bytes += v.Bytes
		garbage += v.Garbage
	}
	tidy := (quiet || status.Room() < garbage) && garbage > bytes/tidyShare
	full := status.Room() < store.UsualPack
	share := func(v seaweed.Volume) float64 { return float64(v.Garbage) / float64(max(v.Bytes, 1)) }
	dirtiestFirst := func(a, b seaweed.Volume) int { return cmp.Compare(share(b), share(a)) }
	for _, v := range slices.SortedFunc(slices.Values(status.Volumes), dirtiestFirst) {
		due := v.Garbage > v.Bytes/busyShare || garbage > bytes/serverShare
		whileBusy := due && v.Garbage > minBusyGarbage || !quiet && tooSparse(v)
		toTidy := tidy && v.Garbage > v.Bytes/tidyShare
		whileFull := full && v.Garbage > v.Bytes/fullShare
		if whileBusy || toTidy || whileFull {
			volumes = append(volumes, v)
			bytes -= v.Garbage
			garbage -= v.Garbage
		}
	}
	slices.SortFunc(volumes, func(a, b seaweed.Volume) int { return cmp.Compare(a.Bytes-a.Garbage, b.Bytes-b.Garbage) })
	return volumes
}

// vacuum reports whether the server took the call.
func (r *repairer) vacuum(ctx context.Context, server *replica.Server, v seaweed.Volume) bool {
	ctx, cancel := context.WithTimeout(ctx, vacuumTimeout)
	defer cancel()
	// The server skips a volume with less than half the share of garbage that was seen, because another vacuum has come between.
	threshold := float32(v.Garbage) / float32(v.Bytes) / 2
	if err := server.Vacuum(ctx, v.ID, threshold); err != nil {
		r.Log.Debug("cannot vacuum", "server", server.Name, "volume", v.ID, "error", err)
		return false
	}
	return true
}

// reopen reopens the volumes that were out of order at two checks in a row, and reports whether there were any.
func (r *repairer) reopen(ctx context.Context, server *replica.Server, last, now []seaweed.Volume) (tried bool) {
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
