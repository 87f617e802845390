package fullcount

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench"
)

// These are the phases that a load can have. The active actors' traffic goes on through all of them but a thrash.
const (
	phaseSteady = "steady"
	phaseStorm  = "storm"
	phaseStall  = "stall"
	phaseLoss   = "loss"
	phaseCut    = "cut"
	phasePower  = "power"
	phaseLeader = "leader"
	phaseWriter = "writer"
	phaseThrash = "thrash"
)

// fullLengths gives a storm of a minute and a stall of 20 s. A loss gets time for its repair to begin, which takes half a minute.
var fullLengths = map[string]time.Duration{
	phaseSteady: 5 * time.Minute, phaseStorm: 90 * time.Second, phaseStall: time.Minute, phaseLoss: 2 * time.Minute,
	phaseCut: time.Minute, phasePower: time.Minute, phaseLeader: time.Minute, phaseWriter: time.Minute, phaseThrash: 100 * time.Second,
}

// thrashLoads are the steps of a thrash, which share its length.
var thrashLoads = []float64{0.25, 0.5, 1, 2}

// fullLength returns how long a phase lasts unless another length is given. A small crowd needs longer for a p99.
func (p Plan) fullLength(phase string) time.Duration {
	if p.RealSize && phase == phaseSteady {
		return 10 * time.Minute
	}
	return fullLengths[phase]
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
	named := map[string]bool{}
	for _, phase := range phases {
		part, err := p.parsePhase(phase)
		if err != nil {
			return load, err
		}
		if named[part.Name] {
			return load, fmt.Errorf("a load can have the phase %s only once", part.Name)
		}
		named[part.Name] = true
		load.Parts = append(load.Parts, stepsOf(part)...)
	}
	load.LeadIn = min(max(load.End().Sub(load.Start)/10, minLeadIn), maxLeadIn)
	load.Start = at.Add(load.LeadIn).UTC()
	return load, nil
}

// stepsOf returns the steps of a thrash, or any other part as it is.
func stepsOf(part bench.Part) (steps []bench.Part) {
	if part.Name != phaseThrash {
		return []bench.Part{part}
	}
	for _, load := range thrashLoads {
		stretch := bench.Stretch{Name: "thrash " + percent(load), Length: part.Length / time.Duration(len(thrashLoads))}
		steps = append(steps, bench.Part{Stretch: stretch, Thrash: load})
	}
	return steps
}

func (p Plan) parsePhase(text string) (part bench.Part, err error) {
	name, length, hasLength := strings.Cut(text, "=")
	part.Name = name
	part.Length = p.fullLength(name)
	if part.Length == 0 {
		return part, fmt.Errorf("%q is not a phase: choose steady, storm, thrash, stall, cut, loss, power, leader or writer", name)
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
	case phaseStall, phaseCut:
		part.Node = nameOf(p.stalled())
		fallthrough
	case phasePower, phaseLeader, phaseWriter: // Whom these strike is known only when they do.
		part.Fault = true
		part.After = part.Length / 6
		part.For = part.Length / 3
	case phaseLoss:
		part.Node = nameOf(p.lost())
		part.Fault = true
		part.After = part.Length / 12
		part.For = part.Length / 3
	}
	return part, nil
}
