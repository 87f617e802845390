package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// repairKey finds out which pack has a key, and repairs it. It reports whether nothing is left to do.
func (r *repairer) repairKey(ctx context.Context, pace pace, volume int, key seaweed.Key, holders replica.Servers) bool {
	return r.repairKeyBy(ctx, pace, r.view.Load, volume, key, holders)
}

// repairKeyBy is repairKey for a caller that has a view of its own.
func (r *repairer) repairKeyBy(
	ctx context.Context, pace pace, view func() *view, volume int, key seaweed.Key, holders replica.Servers,
) bool {
	var (
		ids     []actor.PackID  // There are two only if their hashes collide.
		unnamed []error         // These are the errors of the servers that could not name the pack.
		damaged replica.Servers // These are those of them whose copies are to blame.
	)
	for _, server := range holders {
		id, err := identify(ctx, server, volume, key)
		switch {
		case err == nil && !slices.Contains(ids, id):
			ids = append(ids, id)
		case errors.Is(err, seaweed.ErrMisfiled):
			r.Stats.Damaged.Add(1)
			r.eraseMisfiled(ctx, server, volume, key, id)
		case err != nil && !errors.Is(err, store.ErrNotFound):
			unnamed = append(unnamed, fmt.Errorf("%s: %w", server.Name, err))
			if errors.Is(err, actor.ErrDamaged) {
				damaged = append(damaged, server)
			}
		}
	}
	if len(ids) == 0 && len(unnamed) > 0 {
		if id, data := r.salvage(ctx, pace, volume, key, damaged); data != nil {
			return r.repair(ctx, pace, view(), id, holders)
		}
		// A copy that cannot be named is not deleted, because the disk may read again tomorrow.
		if len(damaged) == len(holders) && !isRottenRow(ctx, holders, volume, key) {
			r.Stats.Unrepairable.Add(1)
			r.Log.Error("every copy of a pack is damaged; `torpor store check` says whose it is",
				"volume", volume, "error", fmt.Sprint(unnamed))
		}
		pace.spend(ctx, 0)
		return false
	}
	done := true
	for _, id := range ids {
		done = r.repair(ctx, pace, view(), id, holders) && done
	}
	return done
}

// isRottenRow reports whether a key is no pack's, but has come from rot in the index of the one server that lists it.
func isRottenRow(ctx context.Context, holders replica.Servers, volume int, key seaweed.Key) bool {
	check := func(ctx context.Context) error { return holders[0].CheckRow(ctx, volume, key) }
	return len(holders) == 1 && errors.Is(holders[0].Do(ctx, check), seaweed.ErrRottenRow)
}

// eraseMisfiled erases a copy of a pack that is under another's key, unless it may be the last copy.
func (r *repairer) eraseMisfiled(ctx context.Context, server *replica.Server, volume int, key seaweed.Key, id actor.PackID) {
	copies, _ := r.store.Copies(ctx, id, func(data []byte) error {
		_, err := r.Check(data)
		return err
	})
	if copies > 0 || r.dead(ctx, id) {
		erase(ctx, server, volume, key)
	}
}

// repair gives a live pack verified copies on the first three servers that will take them, and then removes the spare
// copies. It deletes a dead pack. It reports whether nothing is left to do. holders are the servers that are likely to
// have a copy.
func (r *repairer) repair(ctx context.Context, pace pace, view *view, id actor.PackID, holders replica.Servers) bool {
	j := r.newJob(pace, id)
	if r.dead(ctx, id) {
		return j.deleteDead(ctx, holders)
	}
	// Here a needless copy would do harm, so none is made while there is doubt.
	if superseded, err := r.superseded(ctx, id); err != nil {
		return false
	} else if superseded {
		return j.eraseSuperseded(ctx, holders)
	}
	j.findSource(ctx, holders)
	if j.data == nil {
		return j.noGoodCopy(holders)
	}

	var kept replica.Servers // These servers have a good copy.
	trusted := 0             // This counts the servers that cannot be asked now, and are trusted to have a copy.
	done := true
	candidates := view.candidates(seaweed.GroupOfPack(id))
	wanted := replica.Copies
	if j.named != nil {
		candidates = among(candidates, j.named)
		wanted = len(candidates)
	}
	for _, server := range candidates {
		if len(kept)+trusted == wanted {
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
		case err == nil: // The copy reads back, but the server's index on disk lacks it.
			done = false
		case errors.Is(err, seaweed.ErrRefused) && !state.accepts(j.place.Volume): // Its volume is out of order.
		case !needsNewCopy(err), j.mayBeTruer(err):
			trusted++
			done = false
		case !state.accepts(j.place.Volume): // The server cannot take a copy, so the next one is tried.
		case j.copyTo(ctx, server):
			kept = append(kept, server)
		default:
			done = false
		}
	}
	spareIsElsewhere := kept.IsNarrowerThan(slices.Concat(kept, holders))
	if len(kept) >= replica.Copies && !spareIsElsewhere {
		done = j.trim(ctx, view, holders, kept) && done
	}
	// The collector may have deleted the pack while this job was putting it.
	if j.wrote && r.dead(ctx, id) {
		return j.deleteDead(ctx, slices.Concat(holders, kept))
	}
	return done
}

// findSource sets j.data to the bytes to repair from, if there are any. It prefers an authentic copy, even one that must be
// pieced together, to a copy that only passes its checksum.
func (j *job) findSource(ctx context.Context, holders replica.Servers) {
	var damaged replica.Servers
	for _, server := range holders {
		if isBadCopy(j.inspect(ctx, server)) {
			damaged = append(damaged, server)
		}
		if j.proved {
			return
		}
	}
	j.witnesses = len(j.copies)
	salvaged, data := j.salvage(ctx, j.pace, j.place.Volume, j.place.Key, damaged)
	if data == nil || salvaged != j.id {
		return
	}
	if j.data == nil || bytes.Equal(data, j.data) {
		j.witnesses += len(damaged)
	} else {
		j.witnesses = 0
	}
	if j.authentic(data) {
		j.noteProof()
	}
	if j.data == nil {
		j.data = data
		j.onlyInRAM = true
	}
}

// holds reports whether a list has a server. It compares names, because the two may come from different views.
func holds(list replica.Servers, server *replica.Server) bool {
	return slices.ContainsFunc(list, func(s *replica.Server) bool { return s.Name == server.Name })
}

// A job is the repair of one pack.
type job struct {
	*repairer
	pace     pace
	id       actor.PackID
	place    seaweed.Place
	named    []string          // named has the servers that should each have an object, or is nil if the pack belongs on its first three.
	data     []byte            // data is the bytes of a good copy.
	verdicts map[string]error  // verdicts has the result of inspect for each server, by name.
	copies   map[string][]byte // copies has the bytes of each good copy that inspect has read, by its server's name.
	synced   map[string]bool   // synced has the servers that have acknowledged this job's put since it last tried to remove a spare.
	wrote    bool              // wrote is set once this job has sent a put, whatever came of it.
	// onlyInRAM is set if data was pieced together, until a server has synced it. The damaged copies must stay till then.
	onlyInRAM bool
	// proved is set if data is authentic. A copy that is not then counts as damaged.
	proved bool
	// disputed is set if two copies differ, and Config.Authentic does not tell them apart. Only a reader can tell which is forged.
	disputed bool
	// witnesses counts the servers whose copies held data, or gave it when they were pieced together, before this job wrote any.
	witnesses int
	// mayHaveTag is set if any copy, even a damaged one, is of a format that has tags, or if a damaged one could not be read this time.
	mayHaveTag bool
	// longest is the size of the longest copy of a pack that may have no tag, damaged or not.
	longest int
	// hasTrueFrames has the result of Config.TrueFrames for data, once that has been asked.
	hasTrueFrames *bool
}

func (r *repairer) newJob(pace pace, id actor.PackID) *job {
	return &job{
		repairer: r,
		pace:     pace,
		id:       id,
		place:    seaweed.PlaceOf(id),
		named:    r.store.NamedFor(id),
		verdicts: make(map[string]error),
		copies:   make(map[string][]byte),
		synced:   make(map[string]bool),
	}
}

// isVerdict reports whether err is a server's verdict on its copy, and so would come again on a retry.
func isVerdict(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged)
}

// needsNewCopy reports whether err shows that a server has no copy that it can serve.
func needsNewCopy(err error) bool { return isVerdict(err) || errors.Is(err, seaweed.ErrUnreadable) }

// isBadCopy reports whether err shows that a server has a copy, and cannot serve it.
func isBadCopy(err error) bool { return needsNewCopy(err) && !errors.Is(err, store.ErrNotFound) }

// inspect returns nil if a server has a good copy. It reads each server's copy only once.
func (j *job) inspect(ctx context.Context, server *replica.Server) error {
	if err, ok := j.verdicts[server.Name]; ok {
		return err
	}
	data, err := j.fetch(ctx, server, j.id, demand{iopriority.Repair, len(j.data)})
	if err == nil {
		err = j.judge(server, data)
	}
	j.setVerdict(server.Name, err)
	if !j.proved && mayLackTag(j.id) {
		j.lookForTag(ctx, server, data, err)
	}
	if j.pace == j.scrubbing && store.IsObject(j.id) { // scrubCopy counts the others.
		j.Stats.ScrubbedBytes.Add(int64(len(data)))
	}
	j.pace.spend(ctx, len(data))
	return err
}

func (j *job) setVerdict(server string, err error) {
	if isBadCopy(err) {
		j.Stats.Damaged.Add(1)
		j.Log.Warn("found a damaged copy", "pack", j.id, "server", server, "error", err)
	}
	j.verdicts[server] = err
}

var errForged = errors.New("it has a good checksum, but is forged")

// mayBeTruer reports whether a copy with this verdict must stay, because it is damaged and the job's own bytes may be forged.
// A later job may piece the pack together from it.
func (j *job) mayBeTruer(verdict error) bool { return !j.proved && isBadCopy(verdict) && !j.agreed() }

// agreed reports whether the job's bytes have the best proof that a pack of format 3 can have: two servers vouch for them, and
// none contradicts them. Such a pack has no tag. Its name has no nonce either, so no actor's later pack can pass for one.
// A template's later pack has such a name, and only its header tells it apart.
//
// Two servers may have one forgery, so each frame must open too. If no copy is longer, none then has a frame that these bytes lack.
func (j *job) agreed() bool {
	if !mayLackTag(j.id) || j.witnesses < 2 || j.disputed || j.mayHaveTag || j.longest > len(j.data) {
		return false
	}
	if j.hasTrueFrames == nil {
		j.hasTrueFrames = new(j.TrueFrames != nil && j.TrueFrames(j.data))
	}
	return *j.hasTrueFrames
}

// mayLackTag reports whether a pack's name can be one of format 3.
func mayLackTag(id actor.PackID) bool { return id.Nonce == 0 && !store.IsObject(id) }

// lookForTag sets j.mayHaveTag if a server's copy says that it has a tag, and notes its size. data and verdict are what inspect has found.
func (j *job) lookForTag(ctx context.Context, server *replica.Server, data []byte, verdict error) {
	var err error
	if isBadCopy(verdict) {
		data, err = j.readDamaged(ctx, j.pace, server, j.place.Volume, j.place.Key)
		j.noteLength(ctx, server)
	}
	j.longest = max(j.longest, len(data))
	if pack.HasTaggedFormat(data) || err != nil && !needsNewCopy(err) {
		j.mayHaveTag = true
	}
}

// noteLength takes a damaged copy's size from its server's index, since some or all of its bytes may be unreadable for now.
func (j *job) noteLength(ctx context.Context, server *replica.Server) {
	var length int
	err := server.Do(ctx, func(ctx context.Context) (err error) {
		length, err = server.Length(ctx, j.id)
		return err
	})
	if err != nil && !isVerdict(err) {
		length = math.MaxInt // A later job asks again.
	}
	j.longest = max(j.longest, length)
}

// noteProof records that the job has met its first authentic copy. So those that it has taken for good until now are forged.
func (j *job) noteProof() {
	for server := range j.copies {
		j.setVerdict(server, store.Damaged(j.id, errForged))
	}
	clear(j.copies)
	j.data = nil
	j.disputed = false
	j.proved = true
}

// judge returns an error if a server's copy, which has passed its checksum, is known to be forged. Otherwise it records the bytes.
func (j *job) judge(server *replica.Server, data []byte) error {
	if !bytes.Equal(data, j.data) {
		switch authentic := j.authentic(data); {
		case j.proved && !authentic:
			return store.Damaged(j.id, errForged)
		case authentic && !j.proved:
			j.noteProof()
		}
		// An object may have been put twice, each time with a nonce of its own.
		if j.data != nil && !store.IsObject(j.id) {
			j.disputed = true
			j.Log.Error("two copies of a pack differ, so one is forged", "pack", j.id, "server", server.Name)
		}
		j.data = data
	}
	j.copies[server.Name] = j.data // Equal copies share their RAM.
	return nil
}

// put writes a good copy to a server, with one of that server's two ways to put.
func (j *job) put(ctx context.Context, server *replica.Server, data []byte, put func(context.Context, actor.PackID, []byte) error) error {
	j.pace.spend(ctx, len(data))
	j.wrote = true
	err := j.transfer(ctx, server, demand{iopriority.Repair, len(data)}, func(ctx context.Context) error { return put(ctx, j.id, data) })
	j.synced[server.Name] = err == nil
	return err
}

// sync reports whether a copy that reads back is also on the server's disk.
//
// A read cannot show that. A server serves a copy from RAM even if its put failed, or has not yet ended, and
// we cannot know whose put that was. So we put the same bytes again. The server stores nothing new, which is why
// a full one may be asked. But it syncs the volume, and it refuses if an earlier write or sync of that volume has failed.
//
// Preconditions: inspect has found the server's copy good.
func (j *job) sync(ctx context.Context, server *replica.Server) bool {
	if j.synced[server.Name] {
		return true
	}
	// Copies may differ, so each server gets its own bytes. Another's could be forged, or stale.
	err := j.put(ctx, server, j.copies[server.Name], server.Put)
	if err != nil && ctx.Err() == nil {
		j.Log.Warn("a copy reads back, but its server cannot sync it", "pack", j.id, "server", server.Name, "error", err)
	}
	return err == nil
}

// copyTo puts the good copy on a server. It reports whether the server now has a copy that is synced, and has been read
// back.
func (j *job) copyTo(ctx context.Context, server *replica.Server) bool {
	try := func() error {
		putErr := j.put(ctx, server, j.data, server.PutIfRoom)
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
	// If a needle's header is corrupt, the server refuses its key until the needle has been erased and vacuumed away.
	if needsNewCopy(err) && !j.onlyInRAM && j.remove(ctx, server) {
		server.Do(ctx, func(ctx context.Context) error { return server.Vacuum(ctx, j.place.Volume, 0) })
		err = try()
	}
	if err != nil {
		if ctx.Err() == nil {
			j.Log.Warn("cannot copy a pack", "pack", j.id, "server", server.Name, "error", err)
		}
		return false
	}
	j.onlyInRAM = false
	j.Stats.Copied.Add(1)
	return true
}

// trim removes the spare copies, and reports whether none is left.
//
// Before each removal it puts the kept copies again, and checks that the list of servers is current. So a node that
// stalls here, and resumes after the list has changed, removes at most one copy because of what it knew before.
func (j *job) trim(ctx context.Context, view *view, holders, kept replica.Servers) bool {
	order := view.servers.Order(seaweed.GroupOfPack(j.id))
	last := slices.Index(order, kept[len(kept)-1])
	done := true
	for i, server := range order {
		spare := holds(holders, server) && (i > last || isBadCopy(j.verdicts[server.Name]))
		if j.named != nil {
			spare = holds(holders, server) && isStray(store.ObjectIn(j.id), server, j.named)
		}
		if !spare {
			continue
		}
		// The holders may be a guess, and a spare that does not exist is not worth the puts below.
		if _, err := identify(ctx, server, j.place.Volume, j.place.Key); errors.Is(err, store.ErrNotFound) {
			continue
		}
		// The kept copies may all come from a forged one, and then the spare is the true one.
		err := j.inspect(ctx, server)
		if j.disputed || slices.ContainsFunc(kept, func(s *replica.Server) bool { return j.verdicts[s.Name] != nil }) {
			return false
		}
		if err != nil && !needsNewCopy(err) || j.mayBeTruer(err) { // The spare could not be read this time, or is still needed.
			done = false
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
		if store.IsObject(j.id) && !j.store.CatalogRestsOn(ctx, j.named) {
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

// deleteDead deletes a dead pack, and reports whether any server had it.
func (j *job) deleteDead(ctx context.Context, holders replica.Servers) bool {
	found := false
	for _, server := range holders {
		found = j.remove(ctx, server) || found
	}
	if found {
		j.Stats.DeadDeleted.Add(1)
	}
	return found
}

// eraseSuperseded is deleteDead, but it also has the bytes removed from the servers' files.
func (j *job) eraseSuperseded(ctx context.Context, holders replica.Servers) bool {
	found := j.deleteDead(ctx, holders)
	for _, server := range holders {
		server.Do(ctx, func(ctx context.Context) error { return server.Vacuum(ctx, j.place.Volume, 0) })
	}
	return found
}

// noGoodCopy handles a pack of which no good copy was found. It reports whether that is because the pack is gone.
func (j *job) noGoodCopy(holders replica.Servers) bool {
	gone := true  // No server has a copy.
	known := true // Every server has given a verdict.
	for _, err := range j.verdicts {
		gone = gone && errors.Is(err, store.ErrNotFound)
		known = known && isVerdict(err)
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
	if id != j.id && !isBadCopy(err) {
		return false
	}
	return erase(ctx, server, j.place.Volume, j.place.Key) == nil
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
