package lifecycle

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

const (
	// HintFor is how long a hint holds. Nine in ten answers of a model take less (journal/ladder.md).
	HintFor = 30 * time.Second
	// An actor whose requests come at regular gaps is filled from fillBeforeDue before the next is due.
	// A fill from the disk takes under a second.
	fillBeforeDue = 2 * time.Second
	// keepAfterDue is how long that actor then stays in RAM after its request was due. It is a judgement.
	keepAfterDue = 3 * time.Second
	// A frozen guest is filled unasked only once it has slept for fillAfter.
	// A client that pauses it in order to drop it has done so by then.
	fillAfter = time.Second
	// An actor counts as regular once it has had regularAfter requests in its life. Those of a storm have had one or two.
	regularAfter = 8
	// A fill is worth its processor time, about 6 ms for each MiB, once requests have waited stallPerMiB for each MiB that is missing.
	// That is far less, because a fill uses idle time, and because the next tool may touch all that the last ones did not.
	stallPerMiB = 100 * time.Microsecond
	// An actor is not filled unasked if it lacks more than maxGrowth times what its template's actors have been seen to use.
	// A workspace's language server uses most of its memory, and an actor of the benchmark `packed` about a tenth.
	maxGrowth = 6
	// On a crowded node, one wake from packs must have used one part in crowdedShare of the guest. A workspace's edit uses over a third,
	// and a request of the benchmark `full` a seventh. journal/crowded-fills.md has the figures.
	crowdedShare = 4
	// maxWorkerWait bounds how long a request waits for a worker here, to save a wake from packs elsewhere. It is a judgement.
	maxWorkerWait = time.Second
)

// FillReasons is what speaks for bringing a sleeping actor wholly into RAM.
type FillReasons struct {
	HintedUntil time.Time // HintedUntil is when the prefetch hint expires. It is zero if no hint awaits its request.
	Doubted     bool      // Doubted is set if the hints before that one were not followed by requests.
	DueAt       time.Time // DueAt is when the next request is expected, if requests come at regular gaps.
	Costly      bool      // Costly is set if the actor is Regular, LikelyToStay, WorthFilling and WorthItsRoom.
}

// Regular reports whether an actor keeps coming back.
// requests is how many it has had in its life, and returned says whether it has been woken on this node before.
func Regular(requests uint64, returned bool) bool { return returned || requests >= regularAfter }

// WorthFilling reports whether a regular actor that woke from packs or an image should get the rest of its memory
// in the background. lacks is the size of that rest in bytes. The actor's own requests may have been light ones,
// and its next need not be, so the heaviest use by any actor of its template counts too.
func WorthFilling(own, heaviest schedule.Use, lacks int64) bool {
	uses := max(own.Holds, heaviest.Holds)
	stalled := max(own.Stalled, heaviest.Stalled)
	return lacks <= maxGrowth*uses && stalled > stallPerMiB*time.Duration(lacks>>20)
}

// Room is the RAM that bears on a fill, in bytes.
type Room struct {
	// Whole is what the guest would hold once it was filled, and Sandbox what it would hold if it were parked.
	Whole, Sandbox int64
	// Touched is the most that it has held, if its own requests brought all of that. Otherwise it is zero.
	Touched int64
	// OneWake is about the most that a guest of its kind has lately held after a wake from packs. It is zero if none was seen.
	OneWake int64
	// Others is what the node's other guests hold, and Memory the guests' RAM.
	Others, Memory int64
}

// WorthItsRoom reports whether an unasked fill gains more than the RAM that it takes.
//
// Once guests hold half of the RAM, each fill has another guest lowered, and is soon undone in turn. All of the guest is then
// compressed, written and loaded again between its requests. That pays only if those requests use a good part of it,
// or if they have already brought half of it, so that the fill at most doubles the cost.
func (r Room) WorthItsRoom() bool {
	if r.Others+r.Whole <= r.Memory/2 || r.OneWake == 0 {
		return true
	}
	own := r.Whole - r.Sandbox
	return crowdedShare*(r.OneWake-r.Sandbox) >= own || 2*(r.Touched-r.Sandbox) >= own
}

// LikelyToStay reports whether an actor would still have its sandbox at its next request, if that comes as late as its last did.
// arrivals is how many other sandboxes came to the node in between, parked the RAM that each holds on the lowest rung,
// and memory the guests' RAM. To fill or to park an actor that is then closed only costs processor time.
func LikelyToStay(arrivals, parked, memory int64) bool { return arrivals*parked <= memory/2 }

// WorkerWait returns how long a request should wait for a worker on the node that has its actor on a rung.
// That is as long as a wake from packs on another node would add.
func WorkerWait(costs schedule.WakeCosts, on schedule.Rung) time.Duration {
	return min(costs[schedule.Closed]-costs[on], maxWorkerWait)
}

// Hinted reports whether a hint awaits its request.
func (f *Facts) Hinted() bool {
	return !f.FillReasons.HintedUntil.IsZero() && !f.ReachedOrSetAlarm(f.FillReasons.HintedUntil)
}

// ReasonToFill returns why the actor should be wholly in RAM.
func (f *Facts) ReasonToFill() schedule.Reason {
	if f.Leaving() || f.GoesHome || f.Head != nil {
		return schedule.NoReason
	}
	hinted := f.Hinted()
	if hinted && !f.FillReasons.Doubted {
		return schedule.Hinted
	}
	mayFillUnasked := !f.FillReasons.DueAt.IsZero() || f.FillReasons.Costly
	if mayFillUnasked && f.HasInstance && f.Frozen && f.ReachedOrSetAlarm(f.Yielded.Add(fillAfter)) {
		due := f.FillReasons.DueAt
		if !due.IsZero() && f.ReachedOrSetAlarm(due.Add(-fillBeforeDue)) && !f.ReachedOrSetAlarm(due.Add(keepAfterDue)) {
			return schedule.Expected
		}
		if f.FillReasons.Costly {
			return schedule.Costly
		}
	}
	if f.Running() && f.FillReasons.Costly && !f.Busy() {
		return schedule.Costly
	}
	if hinted {
		return schedule.Doubted
	}
	return schedule.NoReason
}

// NextMove returns the move that should begin, once it can. A guest that has been set aside is lowered whatever later plans say.
func (f *Facts) NextMove() schedule.Move {
	if f.isAside() {
		return f.Turns.Aside
	}
	return f.Move
}

// MayLower reports whether a cut holds all that the instance does, and nothing wants the instance.
func (f *Facts) MayLower() bool {
	if f.isAside() {
		return f.goesDown() && f.readyToLower() && !f.WantsWorker()
	}
	if f.resting() {
		return f.unwanted() && !f.Leaving()
	}
	return f.HasInstance && f.Inc == nil && f.Head == nil && !f.Closing
}
