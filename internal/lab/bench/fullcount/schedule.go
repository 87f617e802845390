package fullcount

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench"
)

// These are the phases that a load can have. The active actors' traffic goes on through all of them.
const (
	phaseSteady = "steady"
	phaseStorm  = "storm"
	phaseStall  = "stall"
	phaseLoss   = "loss"
)

// fullLengths gives a storm of a minute and a stall of 20 s. A loss gets time for its repair to begin, which takes half a minute.
var fullLengths = map[string]time.Duration{
	phaseSteady: 5 * time.Minute, phaseStorm: 90 * time.Second, phaseStall: time.Minute, phaseLoss: 2 * time.Minute,
}

// The lead-in is a tenth of the load, within these bounds. The busy actors come into RAM in it.
const minLeadIn, maxLeadIn = time.Second, 30 * time.Second

// Schedule returns the load whose lead-in begins at a time, with so many times the plan's rate.
// Each phase is a name, or NAME=LENGTH. Its storm or fault shrinks with it.
func (p Plan) Schedule(at time.Time, times float64, phases []string) (bench.Load, error) {
	load := bench.Load{Rate: times * p.Rate}
	if !(times > 0) || len(phases) == 0 {
		return load, errors.New("a load needs a phase, and a rate above zero")
	}
	for _, phase := range phases {
		part, err := p.parsePhase(phase)
		if err != nil {
			return load, err
		}
		if slices.ContainsFunc(load.Parts, func(earlier bench.Part) bool { return earlier.Name == part.Name }) {
			return load, fmt.Errorf("a load can have the phase %s only once", part.Name)
		}
		load.Parts = append(load.Parts, part)
	}
	load.LeadIn = min(max(load.End().Sub(load.Start)/10, minLeadIn), maxLeadIn)
	load.Start = at.Add(load.LeadIn).UTC()
	return load, nil
}

func (p Plan) parsePhase(text string) (part bench.Part, err error) {
	name, length, hasLength := strings.Cut(text, "=")
	part.Name = name
	part.Length = fullLengths[name]
	if part.Length == 0 {
		return part, fmt.Errorf("%q is not a phase: choose steady, storm, stall or loss", name)
	}
	if hasLength {
		if part.Length, err = time.ParseDuration(length); err != nil || part.Length < time.Second {
			return part, fmt.Errorf("%q needs a length of a second or more, as in %s=1m", text, name)
		}
	}
	switch name {
	case phaseStorm:
		part.Storm = true
		part.For = part.Length * 2 / 3
	case phaseStall:
		part.Node = nameOf(p.stalled())
		part.After = part.Length / 6
		part.For = part.Length / 3
	case phaseLoss:
		part.Node = nameOf(p.lost())
		part.After = part.Length / 12
		part.For = part.Length / 3
	}
	return part, nil
}
