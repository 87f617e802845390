package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// mendKey finds out which pack has a key, and mends it. It reports whether nothing is left to do.
func (r *repairer) mendKey(ctx context.Context, pace pace, volume int, key seaweed.Key, holders replica.Servers) bool {
	var (
		ids    []actor.PackID // two only if their hashes collide
		doubts []error
	)
	for _, server := range holders {
		id, err := identify(ctx, server, volume, key)
		switch {
		case err == nil && !slices.Contains(ids, id):
			ids = append(ids, id)
		case errors.Is(err, seaweed.ErrMisfiled):
			r.Stats.Damaged.Add(1)
			erase(ctx, server, volume, key)
		case err != nil && !errors.Is(err, store.ErrNotFound):
			doubts = append(doubts, fmt.Errorf("%s: %w", server.Name, err))
		}
	}
	if len(ids) == 0 && len(doubts) > 0 {
		// We do not destroy what we cannot name: the disk may read again tomorrow.
		if len(doubts) == len(holders) && !slices.ContainsFunc(doubts, func(err error) bool { return !errors.Is(err, actor.ErrDamaged) }) {
			r.Stats.Unrepairable.Add(1)
			r.Log.Error("every copy of a pack is damaged; `torpor store check` says whose it is", "volume", volume, "error", fmt.Sprint(doubts))
		}
		pace.spend(ctx, 0)
		return false
	}
	done := true
	for _, id := range ids {
		done = r.mend(ctx, pace, r.view.Load(), id, holders) && done
	}
	return done
}

// mend gives a live pack verified copies on the first three servers that will have them, and then
// removes the spares. It deletes a dead pack. It reports whether nothing is left to do.
// holders need only be likely to have a copy.
func (r *repairer) mend(ctx context.Context, pace pace, view *view, id actor.PackID, holders replica.Servers) bool {
	j := &job{repairer: r, pace: pace, id: id, place: seaweed.PlaceOf(id), verdicts: make(map[string]error), synced: make(map[string]bool)}
	if r.dead(ctx, id) {
		return j.bury(ctx, holders)
	}
	if !slices.ContainsFunc(holders, func(s *replica.Server) bool { return j.inspect(ctx, s) == nil }) {
		return j.despair(holders)
	}

	var kept replica.Servers
	trusted, done := 0, true
	for _, server := range view.candidates(seaweed.GroupOfPack(id)) {
		if len(kept)+trusted == replica.Copies {
			break
		}
		state := view.states[server.Name]
		if !state.up() {
			trusted++
			continue
		}
		switch err := j.inspect(ctx, server); {
		case err == nil && (holds(holders, server) || j.sync(ctx, server)):
			kept = append(kept, server)
		case err == nil: // it reads back, but the server's index on disk lacks it
			done = false
		case !final(err):
			trusted++
			done = false
		case !state.accepts(j.place.Volume):
		case j.copyTo(ctx, server):
			kept = append(kept, server)
		default:
			done = false
		}
	}
	if len(kept) == replica.Copies {
		done = j.trim(ctx, view, holders, kept) && done
	}
	// The collector may have deleted the pack while we put it.
	if j.wrote && r.dead(ctx, id) {
		return j.bury(ctx, slices.Concat(holders, kept))
	}
	return done
}

// holds reports whether a list has a server. It compares names, because the two may come from different views.
func holds(list replica.Servers, server *replica.Server) bool {
	return slices.ContainsFunc(list, func(s *replica.Server) bool { return s.Name == server.Name })
}

// job is the mending of one pack.
type job struct {
	*repairer
	pace     pace
	id       actor.PackID
	place    seaweed.Place
	data     []byte           // of a good copy
	verdicts map[string]error // on each server's copy
	synced   map[string]bool  // the servers that have acknowledged this job's put, since it last tried to remove a spare
	wrote    bool             // this job has sent a put, whatever came of it
}

func final(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged)
}

// inspect returns nil if a server has a good copy. It reads each only once.
func (j *job) inspect(ctx context.Context, server *replica.Server) error {
	if err, ok := j.verdicts[server.Name]; ok {
		return err
	}
	var data []byte
	err := j.transfer(ctx, server, func(ctx context.Context) (err error) {
		data, err = server.Get(ctx, j.id, 0, -1)
		return err
	})
	if err == nil {
		if id, checkErr := j.Check(data); checkErr != nil {
			err = store.Damaged(j.id, checkErr)
		} else if id != j.id {
			err = store.Damaged(j.id, fmt.Errorf("the copy is of pack %s", id))
		} else {
			j.data = data
		}
	}
	if errors.Is(err, actor.ErrDamaged) {
		j.Stats.Damaged.Add(1)
		j.Log.Warn("found a damaged copy", "pack", j.id, "server", server.Name, "error", err)
	}
	if j.pace == j.scrubbing {
		j.Stats.ScrubbedBytes.Add(int64(len(data)))
	}
	j.pace.spend(ctx, len(data))
	j.verdicts[server.Name] = err
	return err
}

// put writes the good copy to a server, with one of that server's two ways to put.
func (j *job) put(ctx context.Context, server *replica.Server, put func(context.Context, actor.PackID, []byte) error) error {
	j.pace.spend(ctx, len(j.data))
	j.wrote = true
	err := j.transfer(ctx, server, func(ctx context.Context) error { return put(ctx, j.id, j.data) })
	j.synced[server.Name] = err == nil
	return err
}

// sync reports whether a copy that reads back is also on the server's disk.
//
// A read cannot show that. A server serves a copy from RAM even if its put failed, or has not yet ended, and
// we cannot know whose put that was. So we put the same bytes again. The server stores nothing new, which is why
// a full one may be asked. But it syncs the volume, and it refuses if an earlier write or sync of that volume has failed.
func (j *job) sync(ctx context.Context, server *replica.Server) bool {
	if j.synced[server.Name] {
		return true
	}
	err := j.put(ctx, server, server.Put)
	if err != nil && ctx.Err() == nil {
		j.Log.Warn("a copy reads back, but its server cannot sync it", "pack", j.id, "server", server.Name, "error", err)
	}
	return err == nil
}

// copyTo reports whether the server now has a copy that is synced, and has been read back.
func (j *job) copyTo(ctx context.Context, server *replica.Server) bool {
	try := func() error {
		putErr := j.put(ctx, server, server.PutIfRoom)
		// Even if that failed, another node may have made a good copy since we looked, and counted on it.
		// We do not count such a copy, and we must not remove it.
		delete(j.verdicts, server.Name)
		if err := j.inspect(ctx, server); err != nil {
			return errors.Join(putErr, err)
		}
		if putErr != nil {
			return fmt.Errorf("the copy reads back, but its put failed: %v", putErr)
		}
		return nil
	}
	err := try()
	// Rot in a needle's header bars its key until it has been erased and vacuumed away.
	if final(err) && j.remove(ctx, server) {
		server.Do(ctx, func(ctx context.Context) error { return server.Vacuum(ctx, j.place.Volume, 0) })
		err = try()
	}
	if err != nil {
		if ctx.Err() == nil {
			j.Log.Warn("cannot copy a pack", "pack", j.id, "server", server.Name, "error", err)
		}
		return false
	}
	j.Stats.Copied.Add(1)
	return true
}

// trim removes the spare copies, and reports whether none is left.
//
// Before each removal it puts the kept copies again, and checks that the list of servers is current. So a node
// that stalls here, and wakes to a different list, removes one copy at most on the strength of what it knew before.
func (j *job) trim(ctx context.Context, view *view, holders, kept replica.Servers) bool {
	order := view.servers.Order(seaweed.GroupOfPack(j.id))
	last := slices.Index(order, kept[len(kept)-1])
	done := true
	for i, server := range order {
		spare := holds(holders, server) && (i > last || errors.Is(j.verdicts[server.Name], actor.ErrDamaged))
		if !spare {
			continue
		}
		// The holders may be a guess, and a spare that does not exist is not worth the puts below.
		if _, err := identify(ctx, server, j.place.Volume, j.place.Key); errors.Is(err, store.ErrNotFound) {
			continue
		}
		for _, keeper := range kept {
			if !j.sync(ctx, keeper) {
				return false
			}
		}
		if current, _ := j.store.Current(ctx, view.servers); !current {
			return false
		}
		if j.remove(ctx, server) {
			j.Stats.Trimmed.Add(1)
		} else {
			done = false
		}
		clear(j.synced)
	}
	return done
}

// bury deletes a dead pack.
func (j *job) bury(ctx context.Context, holders replica.Servers) bool {
	found := false
	for _, server := range holders {
		found = j.remove(ctx, server) || found
	}
	if found {
		j.Stats.DeadDeleted.Add(1)
	}
	return found
}

// despair is for a pack of which no good copy was found. It reports whether that is because it is gone.
func (j *job) despair(holders replica.Servers) bool {
	gone, known := true, true
	for _, err := range j.verdicts {
		gone, known = gone && errors.Is(err, store.ErrNotFound), known && final(err)
	}
	if known && !gone {
		j.Stats.Unrepairable.Add(1)
		j.Log.Error("every copy of a pack is damaged", "pack", j.id, "copies", len(holders))
	}
	return gone
}

// remove deletes a server's copy, however damaged, and reports whether there was one.
func (j *job) remove(ctx context.Context, server *replica.Server) (found bool) {
	server.Do(ctx, func(ctx context.Context) (err error) {
		found, err = server.Delete(ctx, j.id)
		return err
	})
	if found {
		return true
	}
	id, err := identify(ctx, server, j.place.Volume, j.place.Key)
	return (id == j.id || errors.Is(err, actor.ErrDamaged)) && erase(ctx, server, j.place.Volume, j.place.Key) == nil
}

func identify(ctx context.Context, server *replica.Server, volume int, key seaweed.Key) (id actor.PackID, err error) {
	err = server.Do(ctx, func(ctx context.Context) (err error) {
		id, err = server.Identify(ctx, volume, key)
		return err
	})
	return id, err
}

func erase(ctx context.Context, server *replica.Server, volume int, key seaweed.Key) error {
	return server.Do(ctx, func(ctx context.Context) error { return server.Erase(ctx, volume, key) })
}
