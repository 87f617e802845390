package logged

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// incarnation is one that this node has, as far as it knows.
type incarnation struct {
	activated actor.Record
	// active is set once the registry has accepted the activation.
	active atomic.Bool
	// mayEnd is set before anybody ends the incarnation without a seal. The log alone confirms nothing of it after that.
	mayEnd atomic.Bool
	// gaps is route.gaps as of a time after which the incarnation was seen in the registry.
	gaps atomic.Uint64

	// Registry.mu guards these.
	progress Progress
	// live, unless it is nil, sums up the delivers and holds that no commit covers.
	live *ownership.LogEntry
}

// Progress is how far an incarnation has got. Its stored record may lag in the epoch and the seq.
type Progress struct {
	Fence actor.Fence
	Epoch actor.Epoch
	Seq   actor.Seq
}

func progressOf(rec actor.Record) Progress {
	return Progress{Fence: rec.Fence, Epoch: rec.Epoch, Seq: rec.Seq}
}

// A supersededEntry stays live until the catalog has the revision at which a commit or an end covered it.
type supersededEntry struct {
	ownership.LogEntry
	revision int64
}

// is reports whether rec is of this incarnation, or is what its end leaves.
func (inc *incarnation) is(rec actor.Record) bool {
	fence := inc.activated.Fence
	if !rec.Held() {
		fence++
	}
	return rec.UID == inc.activated.UID && rec.Nonce == inc.activated.Nonce && rec.Fence == fence
}

// begin notes an incarnation that is about to be activated. Any earlier one of that actor is over.
func (r *Registry) begin(activated actor.Record) *incarnation {
	r.mu.Lock()
	defer r.mu.Unlock()
	if earlier := r.held[activated.UID]; earlier != nil {
		r.forgetLocked(earlier)
	}
	inc := &incarnation{activated: activated, progress: progressOf(activated)}
	inc.gaps.Store(r.route.gaps)
	r.held[activated.UID] = inc
	return inc
}

// incarnationOf returns the incarnation that rec is of, or nil.
func (r *Registry) incarnationOf(rec actor.Record) *incarnation {
	r.mu.Lock()
	defer r.mu.Unlock()
	if inc := r.held[rec.UID]; inc != nil && inc.is(rec) {
		return inc
	}
	return nil
}

// Progress returns how far an actor has got on this node. It is zero if the node does not hold the actor.
func (r *Registry) Progress(uid actor.UID) Progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	if inc := r.held[uid]; inc != nil {
		return inc.progress
	}
	return Progress{}
}

// Warn says that somebody may be about to delete an actor. From then on, its incarnation is confirmed by the registry too.
func (r *Registry) Warn(uid actor.UID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if inc := r.held[uid]; inc != nil {
		inc.mayEnd.Store(true)
	}
}

func (inc *incarnation) addLocked(entry ownership.LogEntry) {
	var ids []actor.Entry
	if inc.live != nil {
		ids = inc.live.IDs
	}
	for _, id := range entry.IDs {
		if len(ids) == 0 || id.Seq > ids[len(ids)-1].Seq { // Apply may repeat what LogDuringCommit has begun.
			ids = append(ids, id)
		}
	}
	entry.IDs = ids
	inc.live = &entry
}

// withLive returns a record that has caught up with the incarnation's live entry.
func (r *Registry) withLive(inc *incarnation, rec actor.Record) actor.Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	if inc.live == nil {
		return rec
	}
	return ownership.CatchUp(rec, []ownership.LogEntry{*inc.live}).Record
}

// splitIDsLocked divides the live ids into those up to a seq, and the rest.
//
// Preconditions: inc.live != nil.
func (inc *incarnation) splitIDsLocked(seq actor.Seq) (upTo, rest []actor.Entry) {
	ids := inc.live.IDs
	i := slices.IndexFunc(ids, func(id actor.Entry) bool { return id.Seq > seq })
	if i < 0 {
		return ids, nil
	}
	return ids[:i], ids[i:]
}

// prepareEnd closes the gate of an incarnation that the node itself ends, and gives the step the ids that it leaves undone.
func (r *Registry) prepareEnd(inc *incarnation, s ownership.Step) ownership.Step {
	inc.mayEnd.Store(true)
	r.mu.Lock()
	defer r.mu.Unlock()
	if inc.live != nil {
		_, s.Add = inc.splitIDsLocked(s.Clear)
	}
	return s
}

// noteWritten takes in a record that this node has just written.
func (r *Registry) noteWritten(inc *incarnation, rec actor.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !rec.Held() {
		r.forgetLocked(inc)
		return
	}
	inc.progress.Epoch = max(inc.progress.Epoch, rec.Epoch)
	inc.progress.Seq = max(inc.progress.Seq, rec.Seq)
	if rec.CommitRevision > r.latestCommit {
		r.latestCommit = rec.CommitRevision
		select {
		case r.committed <- struct{}{}:
		default:
		}
	}
	if inc.live == nil {
		return
	}
	covered := *inc.live
	covered.IDs, inc.live.IDs = inc.splitIDsLocked(rec.Settled)
	followsHead := covered.Head >= rec.Head.Epoch
	if followsHead && len(covered.IDs) == 0 {
		return
	}
	if !followsHead && len(inc.live.IDs) == 0 {
		inc.live = nil
	}
	r.supersedeLocked(covered)
}

// noteFenced returns err, and forgets the incarnation if err says that somebody else has ended it.
func (r *Registry) noteFenced(inc *incarnation, err error) error {
	if errors.Is(err, actor.ErrFenced) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.forgetLocked(inc)
	}
	return err
}

// forgetLocked forgets an incarnation whose end is in the registry.
func (r *Registry) forgetLocked(inc *incarnation) {
	inc.mayEnd.Store(true)
	if r.held[inc.activated.UID] == inc {
		delete(r.held, inc.activated.UID)
	}
	if inc.live != nil {
		r.supersedeLocked(*inc.live)
		inc.live = nil
	}
}

// supersedeLocked keeps an entry until the catalog has all that this node has seen of the registry.
func (r *Registry) supersedeLocked(entry ownership.LogEntry) {
	r.superseded = append(r.superseded, supersededEntry{LogEntry: entry, revision: r.SeenRevision()})
	r.pruneLocked()
}

func (r *Registry) pruneLocked() {
	mark := r.CatalogMark()
	for len(r.superseded) > 0 && r.superseded[0].revision <= mark {
		r.superseded[0] = supersededEntry{}
		r.superseded = r.superseded[1:]
	}
}

// liveLocked returns every entry that a reap or a rebuild could still need.
func (r *Registry) liveLocked() (entries []ownership.LogEntry) {
	r.pruneLocked()
	for _, e := range r.superseded {
		entries = append(entries, e.LogEntry)
	}
	for _, inc := range r.held {
		if inc.live != nil {
			entries = append(entries, *inc.live)
		}
	}
	return entries
}
