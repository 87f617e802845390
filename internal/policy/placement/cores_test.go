package placement

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// sharedCores is a node whose guests divide its cores evenly.
type sharedCores struct {
	pace *Pace
	// Each guest has the seconds that it has yet to compute, and those that it has lost to the others.
	guests []struct{ left, lost float64 }
}

// playSharedCores has 40 nodes of six cores, of which guests get five, compute for so large a share of the time.
// It returns the p99 of the time that a request loses to other guests, and the attempts for each request.
func playSharedCores(load float64, counted bool) (p99 time.Duration, attempts float64) {
	const nodeCount, cores, forGuests, step, meanHold, spread = 40, 6, 5.0, 0.01, 0.5, 1.3
	random := rand.New(rand.NewPCG(1, 2))
	list := cluster(nodeCount)
	nodes := map[string]*sharedCores{}
	for _, n := range list {
		p := NewPace(cores)
		for range paceRestores {
			p.Begin()
			p.End(usual, noon)
		}
		nodes[n.Node] = &sharedCores{pace: p}
	}
	var paces Paces
	var lost []float64
	place := func() *sharedCores {
		var rec actor.Record
		binary.LittleEndian.PutUint64(rec.UID[:], random.Uint64())
		group := []string{fmt.Sprint("m", random.IntN(nodeCount)), fmt.Sprint("m", random.IntN(nodeCount))}
		for try := 0; ; try++ {
			attempts++
			choice := Choose(rec, list, group, try)
			n := nodes[choice.Node.Node]
			if counted {
				n.pace.SetComputing(len(n.guests))
			}
			declines := n.pace.Declines(paces.Limit(choice), true, noon)
			paces.Heard(n.pace.Time())
			if !declines {
				return n
			}
		}
	}
	requests := 0
	for now, next := 0.0, 0.0; now < 60; now += step {
		for ; next < now; next += random.ExpFloat64() * meanHold / (load * forGuests * nodeCount) {
			n := place()
			requests++
			hold := meanHold * math.Exp(spread*random.NormFloat64()-spread*spread/2)
			n.guests = append(n.guests, struct{ left, lost float64 }{left: hold})
		}
		for _, n := range nodes {
			ran := step * min(1, forGuests/float64(len(n.guests)))
			going := n.guests[:0]
			for _, g := range n.guests {
				g.left -= ran
				g.lost += step - ran
				if g.left > 0 {
					going = append(going, g)
				} else {
					lost = append(lost, g.lost)
				}
			}
			n.guests = going
		}
	}
	slices.Sort(lost)
	return time.Duration(lost[len(lost)*99/100] * float64(time.Second)), attempts / float64(requests)
}

func TestRequestsDoNotShareCoresWhileOtherNodesHaveSome(t *testing.T) {
	t.Parallel()
	for _, load := range []float64{0.4, 0.65, 0.85, 1} {
		blind, _ := playSharedCores(load, false)
		got, attempts := playSharedCores(load, true)
		t.Logf("at a load of %v, the p99 is %v in place of %v, for %.2f attempts", load, got, blind, attempts)
		if got > blind*2/3 || attempts > 2 {
			t.Errorf("at a load of %v, that is too long, or too many", load)
		}
	}
}
