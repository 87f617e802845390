package ownership

import (
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// No node can tell whether a checkpoint holds an exit that the guest has yet to make. It can only see, later, that the guest
// has outlived one. So an actor keeps two recent fallbacks. The older is the last that was outlived, or else the actor's first
// checkpoint with memory. The newer waits to be outlived, and only then takes the older's place.
//
// A guest may take longer than that to exit, so the actor also keeps a much older one, its elder. The first elder is checkpoint 0,
// which it began from. That costs nothing, since its template or its pin keeps it anyway. An elder that has served for elderTerm
// gets an heir, which is the next recent fallback to go. It is given up once the guest has been awake for LongProof since the heir's cut.
//
// A checkpoint is outlived once the guest has been awake for ProofOfLife since its cut, and has then answered one more request,
// with no exit since its head. All of that must be in checkpoints, so the lives of a crash loop do not add up.
//
// While the head is cut in the middle of a serial request, the last head that was not is a fallback too.
const (
	// ProofOfLife is the time that supervisors commonly give a server to shut down, in which it may still answer.
	ProofOfLife = 30 * time.Second
	recentKept  = 2
	// LongProof and elderTerm are judgements. The second is so much longer that most actors have no heir to store.
	LongProof = 10 * time.Minute
	elderTerm = time.Hour
)

// NextFallbacks returns the fallbacks that r should have once c is its head.
func NextFallbacks(r actor.Record, c Checkpoint) []actor.Fallback {
	fromTemplate := r.Head == actor.Head{}
	if c.Build == "" || c.Build != r.Head.Build && !fromTemplate { // A client gives up the memory, or there was none to keep.
		return nil
	}
	next := slices.Clone(r.Fallbacks)
	isSplit := splitAfter(r, c) != actor.NotSplit
	last := len(next) - 1
	switch {
	case r.Split == actor.NotSplit:
		next = withCandidate(next, actor.Fallback{Head: r.Head, Cold: r.Usage.Cold}, r.Exits.Count == 0 && hasNewAnswer(r, c))
		if isSplit && next[len(next)-1].Head != r.Head {
			next = append(next, actor.Fallback{Head: r.Head, Cold: r.Usage.Cold, BeforeSplit: true})
		}
	case !isSplit && last >= 0 && next[last].BeforeSplit: // It has the turn of the split head, which is no place to go back to.
		next[last].BeforeSplit = false
		next = withCandidate(next[:last], next[last], r.Exits.Count == 0)
	}
	for i := range next {
		next[i].Outlived += c.Lived
	}
	return next
}

// withCandidate adds a later checkpoint to the fallbacks, if there is room or the newer one has been outlived.
// answered is set if the guest has answered since the head, and has not exited.
func withCandidate(kept []actor.Fallback, candidate actor.Fallback, answered bool) []actor.Fallback {
	newer := len(kept) - 1
	switch {
	case len(kept) < recentKept, len(kept) == recentKept && kept[0].Epoch == 0:
		return append(kept, candidate)
	case kept[newer].Outlived >= ProofOfLife && answered:
		return append(elders(kept[:newer-1], kept[newer-1]), kept[newer], candidate)
	}
	return kept
}

// elders returns the elder, and its heir if it has one, once a fallback has ceased to be one of the two recent ones.
func elders(kept []actor.Fallback, outgoing actor.Fallback) []actor.Fallback {
	kept = slices.Clone(kept)
	if len(kept) > 1 && kept[1].Outlived >= LongProof {
		kept = kept[1:]
	}
	if len(kept) == 0 || len(kept) == 1 && (kept[0].Epoch == 0 || kept[0].Outlived >= elderTerm) {
		return append(kept, outgoing)
	}
	return kept
}

// ifHeadBecomesFallback returns r if the commit of c keeps its head as a fallback, and otherwise nil.
func ifHeadBecomesFallback(r actor.Record, c Checkpoint) *actor.Record {
	if n := len(c.Fallbacks); n > 0 && c.Fallbacks[n-1].Head == r.Head {
		return &r
	}
	return nil
}

// FallbacksAfter returns the fallbacks that r should have after a reboot or a rewind. One to a fallback leaves the way to an older one.
func FallbacksAfter(r actor.Record, by actor.Reboot) []actor.Fallback {
	if !by.ToFallback {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Fallbacks), func(f actor.Fallback) bool { return f.Epoch >= by.Rewind.Epoch })
}

// hasNewAnswer reports whether a request that came after the cut of r's head had begun its response at the cut of c.
func hasNewAnswer(r actor.Record, c Checkpoint) bool {
	allOpen := func(open actor.SeqRange) bool { return open.First <= r.Settled+1 && c.Seq <= open.Last }
	return c.Seq > r.Settled && !slices.ContainsFunc(c.Open, allOpen)
}

// GiveUpFallbacks frees the packs that only r's fallbacks name, which must all be among released.
// It is for a store that has no room for the actor's new work. Only the holder may take this step.
func GiveUpFallbacks(r actor.Record, released []actor.PackID) Step {
	garbage := &actor.Garbage{Owner: r.UID, Packs: released, Lent: r.LastKept()}
	r.Fallbacks = nil
	return Step{Record: r, Alive: r.Holder, Garbage: garbage}
}

// withFallbacks replaces r's fallbacks. It also returns the Garbage.Lent for the note of that step. That covers the old fallbacks too,
// since the note lists all the packs of one that is given up, though the head may name some.
func withFallbacks(r actor.Record, fallbacks []actor.Fallback) (actor.Record, actor.PackID) {
	before := r.LastKept()
	r.Fallbacks = fallbacks
	return r, slices.MaxFunc([]actor.PackID{before, r.LastKept()}, actor.PackID.Compare)
}
