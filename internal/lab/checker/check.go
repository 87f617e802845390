package checker

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Each violation wraps the error of the promise that it breaks.
var (
	ErrRollback    = errors.New("promise 1, no silent rollback")
	ErrPause       = errors.New("promise 2, a completed pause holds all before it")
	ErrIncarnation = errors.New("promise 3, one incarnation")
	ErrOrder       = errors.New("promise 4, at most once and in order")
	ErrHeld        = errors.New("promise 5, held, then refused, never dropped")
	ErrIntact      = errors.New("memory and files are intact")
	ErrProtocol    = errors.New("the rules of the headers and errors")
	ErrRecovery    = errors.New("service returns by itself")
	ErrHarm        = errors.New("these faults roll back no actor")
	ErrGentle      = errors.New("a drain or an orderly restart fails no request")
	ErrWorkers     = errors.New("a worker runs one actor at a time")
	ErrCalls       = errors.New("an outbound call is a hold, and is not repeated")
	// ErrWeak means that the run proves too little, not that the system is wrong.
	ErrWeak = errors.New("the run is too weak to count")
)

// These are the violations in which a right thing was done too late, or not yet.
var (
	errLateAnswer = fmt.Errorf("%w, and in time", ErrHeld)
	errLateSave   = fmt.Errorf("%w, and a save in time", ErrRollback)
)

// IsLateness reports whether a violation is only that of a deadline. Every other violation is a wrong result.
func IsLateness(violation error) bool {
	return errors.Is(violation, errLateAnswer) || errors.Is(violation, errLateSave)
}

// The promises leave some times open. These are the checker's values for them.
const (
	// grace is promise 5's own second.
	grace = time.Second
	// transit is how long a running router may take to notice a request, or that its client left.
	transit = time.Second
	// orderGap is how far apart two requests must reach a router, for it to keep their order. A run that is not strict allows transit.
	orderGap = 100 * time.Millisecond
	// normalDelay is how long a save, or a guest's first step after a wake, may take when nothing is wrong.
	normalDelay = 10 * time.Second
	// faultAftermath is how long a fault may be felt after its end.
	faultAftermath = 10 * time.Second
)

// Check judges h. It returns every violation, and none if h keeps all promises.
func Check(h *History) []error {
	var found []error
	actors := index(h, &found)
	for _, l := range actors {
		l.checkRollback()
		l.checkPause()
		l.checkIncarnation()
		l.checkOrder()
		l.checkHeld()
		l.checkIntact()
		l.checkProtocol()
		l.checkRecovery()
		l.checkGentle()
		l.checkOutboundCalls()
	}
	found = slices.Concat(found, checkNonces(h), checkSlowRequests(h), checkWorkers(h, actors), checkWaitingStrength(h))
	return append(found, checkStrength(h, actors)...)
}

// Verdict joins the first few violations of each promise into one error. It is nil if there are none.
func Verdict(violations []error) error {
	const most = 8
	var shown []error
	count := map[error]int{}
	for _, v := range violations {
		promise := errors.Unwrap(v)
		count[promise]++
		if count[promise] <= most {
			shown = append(shown, v)
		}
	}
	slices.SortStableFunc(shown, func(a, b error) int {
		return strings.Compare(fmt.Sprint(errors.Unwrap(a)), fmt.Sprint(errors.Unwrap(b)))
	})
	if more := len(violations) - len(shown); more > 0 {
		shown = append(shown, fmt.Errorf("and %d more", more))
	}
	return errors.Join(shown...)
}

func (l *actorHistory) fail(promise error, format string, args ...any) {
	*l.found = append(*l.found, fmt.Errorf("%w: actor %s: %s", promise, l.actor, fmt.Sprintf(format, args...)))
}

// undisturbed reports whether nothing was done to the cluster or this guest from one time to another.
func (l *actorHistory) undisturbed(from, to Time) bool {
	from -= faultAftermath
	return !slices.ContainsFunc(l.h.Faults, func(f Fault) bool { return f.overlaps(from, to) }) &&
		!slices.ContainsFunc(l.crashes, func(s Span) bool { return s.overlaps(from, to) })
}

// stalled reports whether a router was dead, frozen or out of reach between two times.
func (h *History) stalled(router string, from, to Time) bool {
	return slices.ContainsFunc(h.Faults, func(f Fault) bool {
		return f.overlaps(from, to) && slices.Contains(f.Routers, router)
	})
}

// lag returns for how long the recorder did not run between two times.
func (h *History) lag(from, to Time) (sum time.Duration) {
	for _, s := range h.Lags {
		sum += max(0, min(s.End, to)-max(s.Start, from))
	}
	return sum
}

// clocksAgree reports whether guests' clocks were within Run.Skew up to time t.
func (h *History) clocksAgree(t Time) bool {
	return !slices.ContainsFunc(h.Faults, func(f Fault) bool { return f.Kind == FaultClock && f.Start <= t })
}
