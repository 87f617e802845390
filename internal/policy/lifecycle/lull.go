package lifecycle

import "time"

// A background actor is in a lull while its programs only wait and poll, as a coding agent does between two prompts.
// It changes no file, shows nothing, hears nothing and computes little. Its checkpoints are then put off, and its timers are batched.
// Both end with the first sign of work. A poll is none, but it may change memory, so a crash that undoes one counts as a rollback.
// journal/idle-sandboxes.md has the measurements behind these values.
const (
	// A guest computes little while it uses under lullPercent of a core, in bursts of at most longComputing.
	lullPercent   = 3
	longComputing = 200 * time.Millisecond
	// lullCheckpointEvery is the time between two checkpoints in a lull.
	lullCheckpointEvery = 10 * time.Minute
	// Once a lull has lasted for batchAfter, the guest's timers get it one turn in batchEvery.
	batchAfter = time.Minute
	batchEvery = time.Second
)

// Lull follows the signs of work of a background actor. The zero value is ready.
type Lull struct {
	// Exact is set if the guest's template does not let its timers be batched.
	Exact bool

	since      time.Time // since is the time of the last sign of work.
	cutAt      time.Time // cutAt is when the latest cut began.
	computedAt time.Time // computedAt is when the guest was last found to have computed for long.
	polled     bool      // polled is set if the guest has woken by itself since the latest cut.

	// These are as of the last sample. excess is the processor time that the guest has lately used beyond its share.
	sampledAt    time.Time
	used, excess time.Duration
	changes      uint64
}

// NoteWork notes a sign of work.
func (l *Lull) NoteWork(at time.Time) { l.since = later(l.since, at) }

// Sample notes all the processor time that the guest has used, and how many changes it has made to its files and its output.
func (l *Lull) Sample(now time.Time, used time.Duration, changes uint64) {
	var share time.Duration
	if !l.sampledAt.IsZero() {
		share = now.Sub(l.sampledAt) / 100 * lullPercent
	}
	l.excess = max(l.excess+used-l.used-share, 0)
	if l.excess > longComputing {
		l.excess = 0
		l.computedAt = now
		l.NoteWork(now)
	}
	if changes != l.changes {
		l.NoteWork(now)
	}
	l.sampledAt = now
	l.used = used
	l.changes = changes
}

// NoteCut follows a cut that began at a time. used is as in Sample. What the cut has added to that is not the guest's own.
func (l *Lull) NoteCut(began time.Time, used time.Duration) {
	l.cutAt = began
	l.used = used
	l.excess = 0
	l.polled = false
}

// NotePoll notes that the guest has woken by itself.
func (l *Lull) NotePoll() { l.polled = true }

// PolledSinceCut reports whether the guest has woken by itself since its latest cut.
func (l *Lull) PolledSinceCut() bool { return l.polled }

// WakesByItself reports whether a stopped guest has a reason to run that the network has not given it.
func (f *Facts) WakesByItself() bool {
	return f.Stopped() && !f.Turns.RunnableAt.IsZero() && f.LastInput.Before(f.Turns.stoppedAt)
}

// ComputedSinceCut reports whether the guest has computed for long since its latest cut.
func (l *Lull) ComputedSinceCut() bool { return l.computedAt.After(l.cutAt) }

// MayBeInLull reports whether nothing outside the guest keeps it from being in a lull.
func (f *Facts) MayBeInLull() bool { return f.Background.On && f.unattended() && !f.Background.Unsent }

// LatelyWorked reports whether a background actor's last sign of work is so recent that the work is likely to go on.
func (f *Facts) LatelyWorked() bool { return f.Now.Sub(f.Lull.since) < quietFor }

// PutOffCheckpoint returns the new time of a checkpoint that is due, if the guest has been in a lull ever since its latest cut.
// It is put off by one interval at a time, so whatever work comes next is saved as soon as it would otherwise be.
//
// An open stream or a poll keeps the record marked as unsaved. Any other mark is for work, or takes one more checkpoint to clear.
func (f *Facts) PutOffCheckpoint(markedUnsaved bool) (dueAt time.Time, ok bool) {
	inc := f.Inc
	if !f.MayBeInLull() || inc.DueAt.IsZero() || f.Now.Before(inc.DueAt) {
		return dueAt, false
	}
	unsaved := markedUnsaved && f.Background.Streams == 0 && !f.Lull.polled || !inc.UnsavedAt.IsZero() || inc.Awaited >= inc.Epoch
	latest := f.Lull.cutAt.Add(lullCheckpointEvery)
	if unsaved || f.Lull.since.After(f.Lull.cutAt) || !f.Now.Before(latest) {
		return dueAt, false
	}
	return f.Now.Add(min(f.CheckpointEvery, latest.Sub(f.Now))), true
}

// inLongLull reports whether the guest has been in a lull for batchAfter.
func (f *Facts) inLongLull() bool {
	return f.MayBeInLull() && f.ReachedOrSetAlarm(f.Lull.since.Add(batchAfter))
}

// BatchAt returns the time before which no timer gets a stopped guest a turn. It is zero unless the guest's timers are batched.
func (f *Facts) BatchAt() time.Time {
	if !f.Stopped() || f.Turns.preempted || f.Lull.Exact || !f.inLongLull() {
		return time.Time{}
	}
	return f.Turns.lastTurnAt.Add(batchEvery)
}
