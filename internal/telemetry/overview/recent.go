package overview

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A node remembers so many of its latest rollbacks and wakes. The numbers are judgements.
const (
	maxRollbacks = 20
	maxWakes     = 1024
	// rollbacksFor is how long a rollback counts as recent.
	rollbacksFor = time.Hour
)

// Recent remembers what has lately happened on one node. The zero value is empty. It is safe for concurrent use.
type Recent struct {
	mu        sync.Mutex
	refusals  map[actor.Code]*refusals
	rollbacks []actor.Rollback
	wakes     []wake // wakes is a ring, once it is full.
	wakesSeen int
}

// refusals counts those of one code, in the slices of a Window.
type refusals struct {
	latest actor.Refusals
	slices [slicesKept]struct{ number, count int64 }
}

type wake struct {
	uid actor.UID
	actor.WakeTimes
}

// NoteRefusal records that a call has failed through no fault of its client's.
func (r *Recent) NoteRefusal(code actor.Code, cause error, now time.Time) {
	number := now.UnixNano() / int64(slice)
	latest := actor.Refusals{Code: code, Detail: shorten(cause.Error()), At: now}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.refusals == nil {
		r.refusals = map[actor.Code]*refusals{}
	}
	if r.refusals[code] == nil {
		r.refusals[code] = new(refusals)
	}
	r.refusals[code].latest = latest
	s := &r.refusals[code].slices[uint64(number)%slicesKept]
	if s.number != number {
		s.number, s.count = number, 0
	}
	s.count++
}

// shorten cuts a long text at the end of a word.
func shorten(text string) string {
	const longest = 400
	if len(text) <= longest {
		return text
	}
	text = text[:longest]
	if space := strings.LastIndexByte(text, ' '); space > 0 {
		text = text[:space]
	}
	return strings.ToValidUTF8(text, "") + " …"
}

// NoteRollback records that an actor has lost work.
func (r *Recent) NoteRollback(rollback actor.Rollback) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rollbacks = newest(append(r.rollbacks, rollback))
}

// NoteWake records the times of the request that woke an actor. Those with the guest's own time replace any with the same At.
// It does nothing if times.From is not one of actor.Tiers.
func (r *Recent) NoteWake(uid actor.UID, times actor.WakeTimes) {
	if !slices.Contains(actor.Tiers[:], times.From) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for back := 1; times.Actor > 0 && back <= len(r.wakes); back++ {
		if w := &r.wakes[(r.wakesSeen-back)%maxWakes]; w.uid == uid && w.At.Equal(times.At) {
			w.WakeTimes = times
			return
		}
	}
	if len(r.wakes) < maxWakes {
		r.wakes = append(r.wakes, wake{})
	}
	r.wakes[r.wakesSeen%maxWakes] = wake{uid, times}
	r.wakesSeen++
}

// WakesOf returns those of an actor's wakes that are remembered, as LatestWakes does.
func (r *Recent) WakesOf(uid actor.UID) (times []actor.WakeTimes) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range r.wakes {
		if w.uid == uid {
			times = append(times, w.WakeTimes)
		}
	}
	return LatestWakes(times)
}

// LatestWakes sorts wakes, newest first, and returns the first few.
func LatestWakes(times []actor.WakeTimes) []actor.WakeTimes {
	slices.SortFunc(times, func(a, b actor.WakeTimes) int { return b.At.Compare(a.At) })
	return times[:min(len(times), wakesShown)]
}

// wakesShown is how many wakes LatestWakes returns.
const wakesShown = 8

// stillWakingFor is how long a stay that has no timed wake is taken to be in its first. It is a judgement.
const stillWakingFor = time.Minute

// UntimedOn names the nodes that have not given the times of a stay's wakes, if those would be among the latest.
// byNode has only the nodes that have answered.
func UntimedOn(stays []actor.TimelineEntry, byNode map[string][]actor.WakeTimes, now time.Time) (nodes []string) {
	later := 0
	claimed := map[actor.WakeTimes]bool{}
	for _, stay := range slices.Backward(stays) {
		timed := 0
		var own uint64
		for _, n := range stay.Wakes {
			own += n
		}
		for _, w := range byNode[stay.Node] {
			// A stay's times are in whole seconds, so a wake can fit two stays. Each keeps its own, the latest, from those before it.
			if !claimed[w] && !w.At.Before(stay.Began) && (stay.Ended.IsZero() || w.At.Before(stay.Ended.Add(time.Second))) {
				timed++
				claimed[w] = uint64(timed) <= own
			}
		}
		_, answered := byNode[stay.Node]
		waking := answered && stay.Ended.IsZero() && now.Sub(stay.Began) < stillWakingFor
		if timed == 0 && !waking && len(stay.Wakes) > 0 && later < wakesShown && !slices.Contains(nodes, stay.Node) {
			nodes = append(nodes, stay.Node)
		}
		later += timed
	}
	return nodes
}

// AddTo puts the last minute's refusals and the recent rollbacks in a report.
func (r *Recent) AddTo(report *Report, now time.Time) {
	number := now.UnixNano() / int64(slice)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, ofCode := range r.refusals {
		counted := ofCode.latest
		for _, s := range ofCode.slices {
			if s.number > number-slicesKept {
				counted.Count += s.count
			}
		}
		if counted.Count > 0 {
			report.Refusals = append(report.Refusals, counted)
		}
	}
	report.Rollbacks = slices.DeleteFunc(slices.Clone(r.rollbacks), func(old actor.Rollback) bool { return now.Sub(old.At) > rollbacksFor })
}

// newest sorts rollbacks, newest first, and returns the first few.
func newest(rollbacks []actor.Rollback) []actor.Rollback {
	slices.SortStableFunc(rollbacks, func(a, b actor.Rollback) int { return b.At.Compare(a.At) })
	return rollbacks[:min(len(rollbacks), maxRollbacks)]
}

// addRefusals adds one node's refusals to a sum, which it keeps in the order of the codes.
func addRefusals(sum, more []actor.Refusals) []actor.Refusals {
	for _, r := range more {
		i, found := slices.BinarySearchFunc(sum, r, func(a, b actor.Refusals) int { return strings.Compare(string(a.Code), string(b.Code)) })
		if !found {
			sum = slices.Insert(sum, i, actor.Refusals{Code: r.Code})
		}
		sum[i].Count += r.Count
		if r.At.After(sum[i].At) {
			sum[i].At, sum[i].Detail = r.At, r.Detail
		}
	}
	return sum
}
