package lifecycle

import "github.com/torpor-dev/torpor/internal/policy/schedule"

// An actor that is asleep and saved rests: its node keeps the incarnation for as long as it keeps the instance, on whatever rung.
// The next wake is then only a thaw, and needs no step in the registry. journal/held-sleepers.md has the gains and the costs.

// Saved reports whether the guest is asleep, and the last cut holds all that it has done.
//
// Preconditions: f.Inc != nil.
func (f *Facts) Saved() bool { return f.Frozen && !f.Inc.Dirty && f.Inc.Open == 0 }

// unwanted reports whether nothing asks for the guest to run.
func (f *Facts) unwanted() bool { return f.Head == nil && !f.KeepRunning }

func (f *Facts) resting() bool { return f.Inc != nil && f.Inc.Resting }

// shouldRest reports whether an actor that is not to be released begins to rest now.
func (f *Facts) shouldRest() bool {
	return f.Inc != nil && f.Inc.MayRest && !f.GoesHome && !f.Inc.Resting && f.Saved() && f.Inc.Uploading.IsZero() && f.unwanted()
}

// mayKeep reports whether the node has a use for the incarnation of an actor that is saved and unwanted.
// New limits may need a new instance, and the record's own way to change them takes care of that.
func (f *Facts) mayKeep() bool {
	return f.Inc.MayRest && !f.GoesHome && f.Order != schedule.Evict && !f.DropAsked && !f.LimitsWaiting
}

// restEnds reports whether a resting actor is about to be released. A drop or a change of limits waits for that.
func (f *Facts) restEnds() bool { return f.resting() && f.MayRelease() }
