package lifecycle

import "time"

// A gap between two calls does not end while the guest's turn shows other signs of going on. journal/quiet-turns.md has the reasons.
const (
	// askAhead is how long before a gap's end the guest's kernel is asked for such signs.
	askAhead = time.Second
	// LongestPause bounds a wait that counts as a pause between two calls. The models' SDKs give up after as long.
	LongestPause = 10 * time.Minute
)

// NoteUnfinished notes how many open connections may be in the middle of an answer, however long they have been silent.
// A gap lasts until there is none, and then begins again.
func (c *Calls) NoteUnfinished(count int, now time.Time) {
	if c.awaitsRest && count == 0 {
		c.BeginGap(now)
	}
	c.awaitsRest = count > 0 && (c.awaitsRest || now.Before(c.gapUntil))
}

// ShouldAskForWork reports whether a gap is about to end, and the guest's kernel has not been asked what goes on in it.
// The question is about what the guest has started in the period that it returns.
func (c *Calls) ShouldAskForWork(now time.Time) (period time.Duration, ask bool) {
	ask = c.gapUntil.After(c.askedFor) && !now.Before(c.gapUntil.Add(-askAhead)) && now.Before(c.Limit)
	return now.Sub(c.stepBegan), ask
}

// Work is the answer to that question.
type Work struct {
	Process bool          // Process is set if a process that began in the period is still there.
	Wait    time.Duration // Wait is the most that is left of a timed wait that began in it.
	// CallerSleeps is set if the thread that read the last answer is in a plain sleep, or between two.
	CallerSleeps bool
}

// NoteWork takes that answer. A process that is still there is a tool, and the gap goes on.
// A wait may be a pause before the next call, or an idle server's timer. So only one is waited for after each answer.
// The caller's own sleeps are no server's timer, and count as one pause together.
func (c *Calls) NoteWork(w Work, now time.Time) {
	c.askedFor = c.gapUntil
	polls := w.CallerSleeps && now.Sub(c.stepBegan) < LongestPause
	if w.Process || c.hadTool || polls { // A whole gap follows the tool's end.
		c.BeginGap(now)
	}
	c.hadTool = w.Process
	if !w.Process && w.Wait > 0 && !c.paused {
		c.paused = true
		c.gapUntil = later(c.gapUntil, now.Add(w.Wait+callGap))
	}
}

// BeginStep begins a gap at a time. All that the guest has started after since counts as part of its turn.
func (c *Calls) BeginStep(since, at time.Time) {
	c.stepBegan = since
	c.paused = false
	c.hadTool = false
	c.BeginGap(at)
}
