package placement

import (
	"math"
	"slices"
	"sync"
	"time"
)

// A slow or busy machine gets fewer wakes from packs, in three steps:
//
//  1. Each node keeps a Pace, which is how long it would take to restore an actor beside the guests that compute there now.
//     It tells each router that it hears from.
//  2. Each router keeps the latest of those in Paces, and sends with an attempt a limit that is somewhat above their median.
//  3. A node whose pace is over that limit declines the attempt, unless it has the actor's sandbox. The router asks its next choice.
//
// So a router needs to know nothing of any one node, which among a thousand it would not. Nor does it seek the quickest node,
// to which all routers would then flock. journal/placement-by-speed.md has the runs that chose these values, and the designs that lost.
const (
	// slowerBy is how many times the median pace a node may take.
	slowerBy = 1.25
	// leastSlower keeps a node from declining to save less than another try costs. It is a judgement.
	leastSlower = 5 * time.Millisecond
	// paceRestores is how many restores a pace is the mean of. A node has none until it has made so many.
	paceRestores = 16
	// A restore that follows a time of declining counts for more: for half of the mean after longRest.
	longRest = 15 * time.Second
	// A node that declines learns nothing new. So the pace that it goes by halves in each paceHalfLife, until it takes a wake.
	// A node at half speed thus takes one a minute.
	paceHalfLife = 90 * time.Second
	// restoreCores is how many cores a restore keeps busy, as measured in journal/simulator.md.
	restoreCores = 3
	// guestsShare is the part of a busy machine's cores that is left for guests. See journal/where-the-time-goes.md.
	guestsShare = 0.75
	// A router goes by its latest mostPaces reports, and sets no limit until it has had fewestPaces.
	fewestPaces, mostPaces = 4, 32
)

// Pace learns how long one node takes to restore an actor from packs. That is the part of a wake which
// is much the same for all actors, whereas the time to answer is mostly the guest's own. It is safe for concurrent use.
type Pace struct {
	cores int

	mu sync.Mutex
	// logMean is the mean of the times' logarithms, so that one large actor does not make a node seem slow.
	logMean   float64
	restores  int       // restores counts up to paceRestores.
	restoring int       // restoring counts the restores in progress.
	computing int       // computing is the latest argument of SetComputing.
	endedAt   time.Time // endedAt is when the latest restore was timed.
	declined  bool      // declined is set if the node has declined a wake since then.
}

// NewPace returns the Pace of a node that has so many cores.
func NewPace(cores int) *Pace { return &Pace{cores: cores} }

// Begin notes that a restore has begun. End or Abandon must follow.
func (p *Pace) Begin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.restoring++
}

// Abandon notes that a restore has ended, whose time says nothing of the node.
func (p *Pace) Abandon() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.restoring--
}

// End notes that a restore has ended, and how long it took.
func (p *Pace) End(took time.Duration, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.restoring--
	p.restores = min(p.restores+1, paceRestores)
	weight := 1 / float64(p.restores)
	if p.declined {
		rested := min(1, float64(now.Sub(p.endedAt))/float64(longRest))
		weight = max(weight, rested/2)
	}
	p.declined = false
	p.logMean += weight * (math.Log(float64(max(took, 1))) - p.logMean)
	p.endedAt = now
}

// SetComputing says how many guests now compute on the node, or are about to.
func (p *Pace) SetComputing(guests int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.computing = guests
}

// Time returns how long a restore that began now would take, or zero if that is not known yet.
func (p *Pace) Time() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.besideLocked(p.restoring)
}

// besideLocked returns how long a restore takes beside so many others, and beside the guests that compute.
// Those guests would be slowed as much by one more, for as long as they run.
func (p *Pace) besideLocked(others int) time.Duration {
	if p.restores < paceRestores {
		return 0
	}
	byRestores := 1 + float64(others*restoreCores)/float64(p.cores)
	byGuests := float64(p.computing+1) / max(guestsShare*float64(p.cores), 1)
	return time.Duration(math.Exp(p.logMean) * max(byRestores, byGuests))
}

// Declines reports whether the node should leave a wake from packs to another. A zero limit is none.
// If the actor is cached here, the node gives it up only for being slow or having no free core, and not for a restore in progress.
func (p *Pace) Declines(limit time.Duration, cached bool, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	pace := float64(p.besideLocked(0))
	switch {
	case p.restoring == 0:
		pace *= math.Exp2(-float64(now.Sub(p.endedAt)) / float64(paceHalfLife))
	case !cached:
		pace = float64(p.besideLocked(p.restoring))
	}
	declines := limit > 0 && pace > float64(limit)
	p.declined = p.declined || declines
	return declines
}

// Paces holds what one router has lately heard of nodes' paces. The zero value is ready, and is safe for concurrent use.
type Paces struct {
	mu     sync.Mutex
	latest []time.Duration
}

// Heard notes a node's Pace.Time.
func (p *Paces) Heard(pace time.Duration) {
	if pace <= 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest = append(p.latest, pace)
	if len(p.latest) > mostPaces {
		p.latest = p.latest[1:]
	}
}

// Limit returns the pace above which the node of a choice should decline, or zero if it must not.
func (p *Paces) Limit(c Choice) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !c.IfQuick || len(p.latest) < fewestPaces {
		return 0
	}
	sorted := slices.Sorted(slices.Values(p.latest))
	median := sorted[len(sorted)/2]
	return max(time.Duration(slowerBy*float64(median)), median+leastSlower)
}
