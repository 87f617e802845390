package lifecycle

import (
	"cmp"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Progress says how far an incarnation's work is saved. The work of an epoch passes four marks, in this order:
//
//	answered   a client has been told of it
//	cut        a cut holds it, and the next epoch has begun
//	committed  the store has that cut, and the registry has made it the head
//	recorded   the catalog has that commit, so a client may hear of the checkpoint
//
// The clock of promise 1 runs from the first mark to the last. Progress does no I/O, and has no lock.
// Its exported fields belong to whoever makes the cuts. Requests share only the others.
type Progress struct {
	Epoch   actor.Epoch // Epoch is that of the next request, and of the next cut.
	Dirty   bool        // Dirty is set if the instance differs from the last cut, or if that cut was not saved.
	DueAt   time.Time   // DueAt is when the next checkpoint is due. It is zero if no promise calls for one.
	SavedAt time.Time   // SavedAt is the time of the latest commit.
	Err     error       // Err is set if the last save failed.
	RetryAt time.Time   // RetryAt is when a failed save may be tried again.

	cut            actor.Epoch // cut is the last epoch whose cut has begun.
	committed      actor.Epoch // committed is the head's epoch.
	commitRevision int64       // The head is recorded once the catalog's mark has reached commitRevision.
	awaited        actor.Epoch // awaited is the latest checkpoint that a client has waited for.

	// Each of these is the time of the oldest answer that has not passed a mark, or zero. unrecordedAt is for those of the head.
	uncutAt, uncommittedAt, unrecordedAt time.Time
}

// NewProgress returns the progress of the incarnation that a record begins.
func NewProgress(activated actor.Record) Progress {
	return Progress{Epoch: activated.Epoch, committed: activated.Head.Epoch, commitRevision: activated.CommitRevision}
}

// DueBy has a checkpoint fall due at a time, unless one is due already.
func (p *Progress) DueBy(at time.Time) { p.DueAt = cmp.Or(p.DueAt, at) }

// Await notes that a client waits for a checkpoint.
func (p *Progress) Await(checkpoint actor.Epoch) { p.awaited = max(p.awaited, checkpoint) }

// NoteAnswer starts the clock of promise 1 for an answer of an epoch, unless a checkpoint holds that epoch already.
func (p *Progress) NoteAnswer(epoch actor.Epoch, at time.Time) {
	if epoch > p.committed {
		p.uncommittedAt = cmp.Or(p.uncommittedAt, at)
	}
	if epoch > p.cut {
		p.uncutAt = cmp.Or(p.uncutAt, at)
	}
}

// BeginCut comes before the guest is stopped for a cut. What it does from now on may or may not be in that.
func (p *Progress) BeginCut() {
	p.cut = p.Epoch
	p.uncutAt = time.Time{}
}

// EndCut begins the next epoch. ranSince says whether the guest already differs from the cut.
func (p *Progress) EndCut(ranSince bool) {
	p.Epoch++
	p.Dirty = ranSince
	p.DueAt = time.Time{}
}

// NoteFailure notes that a cut or its upload has failed. Its changes are part of the next cut.
func (p *Progress) NoteFailure(err error, now time.Time) {
	p.Dirty = true
	p.Err = err
	p.RetryAt = now.Add(SaveRetry)
}

// AllowSaveNow forgets a failed save, so that a pause, a fork or a reboot gets a try of its own at once.
func (p *Progress) AllowSaveNow() {
	p.Err = nil
	p.RetryAt = time.Time{}
}

// NoteCommit takes the record that the commit of the last cut has left.
func (p *Progress) NoteCommit(rec actor.Record, now time.Time) {
	p.Err = nil
	p.SavedAt = now
	p.committed = rec.Head.Epoch
	p.commitRevision = rec.CommitRevision
	p.unrecordedAt = p.uncommittedAt
	p.uncommittedAt = p.uncutAt
}

// Uncut returns the first epoch after the last cut that has begun.
func (p *Progress) Uncut() actor.Epoch { return p.cut + 1 }

// UncommittedSince returns when the oldest answer was given that is in no committed checkpoint, or zero.
func (p *Progress) UncommittedSince() time.Time { return p.uncommittedAt }

// UnsavedSince returns when the oldest answer was given that a client cannot yet know to be saved, or zero.
func (p *Progress) UnsavedSince(catalogMark int64) time.Time {
	if !p.unrecordedAt.IsZero() && p.commitRevision > catalogMark {
		return p.unrecordedAt
	}
	return p.uncommittedAt
}

// Describe fills in the facts that follow from p.
func (p *Progress) Describe(inc *Incarnation, catalogMark int64) {
	inc.Epoch = p.Epoch
	inc.Dirty = p.Dirty || p.awaited >= p.Epoch // An answer may have ended since a cut of a stopped guest.
	inc.DueAt = p.DueAt
	inc.UnsavedAt = p.UnsavedSince(catalogMark)
	inc.Awaited = p.awaited
	inc.SaveFailed = p.Err != nil
	inc.RetryAt = p.RetryAt
}
