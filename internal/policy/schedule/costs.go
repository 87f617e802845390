package schedule

import (
	"cmp"
	"math"
	"time"
)

// WakeCosts is what a wake from each rung adds to a request.
type WakeCosts [Closed + 1]time.Duration

// guessPerMiB stands in for costs that have not been measured. In our early experiments, a workspace
// of 500 MiB added 98 ms from a compressed image in RAM, 205 ms from that image on disk, and 1,019 ms from packs.
var guessPerMiB = WakeCosts{Compressed: 200 * time.Microsecond, Parked: 400 * time.Microsecond, Closed: 2 * time.Millisecond}

// Guess returns the likely cost of a wake from a rung for an actor that needs all of so many bytes.
func Guess(from Rung, bytes int64) time.Duration { return guessPerMiB[from] * time.Duration(bytes>>20) }

// shrinkLasts is how long one guest's compression speaks for the others of its kind.
// After that another is tried, in case the first was unusual.
const shrinkLasts = 5 * time.Minute

// Costs remembers what wakes have cost, and how well memory has compressed, for each actor and for each kind of actor.
// The zero value is ready. It is not safe for concurrent use.
type Costs[K comparable] struct {
	actors  recent[K, WakeCosts]
	kinds   recent[string, WakeCosts]
	uses    recent[string, Use]
	wakes   recent[string, int64] // wakes has the results of OneWake.
	shrinks recent[string, shrink]
	// arrivals counts the sandboxes that have come to the node from packs. sleptAt has that count as of each actor's last sleep.
	arrivals int64
	sleptAt  recent[K, int64]
}

// shrink is one result of ObserveShrink.
type shrink struct {
	share float64
	at    time.Time
}

// ObserveWake notes what a wake from a rung has added to an actor's requests.
func (c *Costs[K]) ObserveWake(k K, kind string, from Rung, cost time.Duration) {
	ofActor := c.actors.get(k)
	ofKind := c.kinds.get(kind)
	// Requests differ widely, so one wake has only a quarter of the weight. The estimate is a root mean square, as a loss is a square.
	blend := func(old time.Duration) time.Duration {
		before := float64(cmp.Or(old, cost))
		latest := float64(cost)
		return time.Duration(math.Sqrt((3*before*before + latest*latest) / 4))
	}
	ofActor[from] = blend(cmp.Or(ofActor[from], ofKind[from]))
	ofKind[from] = blend(ofKind[from])
	c.actors.put(k, ofActor)
	c.kinds.put(kind, ofKind)
}

// ObserveSleep notes that an actor has gone to sleep, after a wake from a rung.
func (c *Costs[K]) ObserveSleep(k K, wokeFrom Rung) {
	if wokeFrom == Closed {
		c.arrivals++
	}
	c.sleptAt.put(k, c.arrivals)
}

// ArrivalsSince returns how many sandboxes have come from packs since an actor last went to sleep here. It is zero if none is known.
func (c *Costs[K]) ArrivalsSince(k K) int64 {
	return c.arrivals - cmp.Or(c.sleptAt.get(k), c.arrivals)
}

// Knows reports whether a wake of the actor has been observed.
func (c *Costs[K]) Knows(k K) bool { return c.actors.get(k) != WakeCosts{} }

// Wake returns the likely costs for an actor that holds so many bytes when it is awake: its own, or else its kind's, or else a guess.
func (c *Costs[K]) Wake(k K, kind string, bytes int64) WakeCosts {
	ofActor := c.actors.get(k)
	ofKind := c.kinds.get(kind)
	var costs WakeCosts
	for rung := Compressed; rung <= Closed; rung++ {
		costs[rung] = cmp.Or(ofActor[rung], ofKind[rung], Guess(rung, bytes))
	}
	// The same image cannot come faster from the disk than from RAM, whatever a few measurements say.
	costs[Parked] = max(costs[Parked], costs[Compressed]*5/4)
	return costs
}

// Use is what a guest has done from a wake from packs or from an image, until it first came to rest.
type Use struct {
	Stalled time.Duration // Stalled is how long the guest waited for pages.
	Holds   int64         // Holds is the RAM that it held at the end.
}

// ObserveUse notes the Use of one guest of a kind.
func (c *Costs[K]) ObserveUse(kind string, s Use) {
	old := c.uses.get(kind)
	c.uses.put(kind, Use{Stalled: max(s.Stalled, old.Stalled/8*7), Holds: max(s.Holds, old.Holds/8*7)})
}

// Heaviest returns about the heaviest Use among the latest guests of a kind.
func (c *Costs[K]) Heaviest(kind string) Use { return c.uses.get(kind) }

// ObserveOneWake notes the RAM that a guest of a kind held when it first came to rest, after a wake from packs of its own.
// Other wakes say little of what a guest needs: an image is loaded in bulk, and a new actor makes its memory.
func (c *Costs[K]) ObserveOneWake(kind string, holds int64) {
	c.wakes.put(kind, max(holds, c.wakes.get(kind)/8*7))
}

// OneWake returns about the largest of the latest such figures, or zero if there has been none.
func (c *Costs[K]) OneWake(kind string) int64 { return c.wakes.get(kind) }

// ObserveShrink notes the share of its RAM that a guest still held once it was compressed.
func (c *Costs[K]) ObserveShrink(kind string, share float64, now time.Time) {
	c.shrinks.put(kind, shrink{share, now})
}

// Shrink returns that share for the latest guest of a kind, or zero if none has been compressed lately.
func (c *Costs[K]) Shrink(kind string, now time.Time) float64 {
	s := c.shrinks.get(kind)
	if now.Sub(s.at) > shrinkLasts {
		return 0
	}
	return s.share
}
