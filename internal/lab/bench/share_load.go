package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// Load is traffic that all the clients of a SharedCrowd play together. Each must be given the same one.
type Load struct {
	// Start is when the first part begins. The requests of the LeadIn before it are checked, but not timed.
	Start  time.Time     `json:"start"`
	LeadIn time.Duration `json:"lead_in"`
	// Rate is the requests a second to the active actors of all clients.
	Rate  float64 `json:"rate"`
	Parts []Part  `json:"parts"`
}

// Part is a stretch of a Load, and what happens in it.
type Part struct {
	Stretch
	// Thrash, unless zero, replaces the active actors' traffic by that of "thrash", at this share of what the workers could serve.
	Thrash float64 `json:"thrash,omitempty"`
	// Storm is set if the cold actors wake, and Fault if the caller takes a machine away.
	Storm bool `json:"storm,omitempty"`
	Fault bool `json:"fault,omitempty"`
	// Node names that machine, and Router is the URL of its router. Only Merge needs them, so they may be set afterwards.
	Node   string `json:"node,omitempty"`
	Router string `json:"router,omitempty"`
	// A storm or a fault begins After the part does, and lasts For so long.
	After time.Duration `json:"after,omitempty"`
	For   time.Duration `json:"for,omitempty"`
}

// StartOf returns when the ith part begins. One past the last gives the load's end.
func (l Load) StartOf(i int) time.Time {
	at := l.Start
	for _, p := range l.Parts[:i] {
		at = at.Add(p.Length)
	}
	return at
}

// EventOf returns when the storm or the fault of the ith part begins.
func (l Load) EventOf(i int) time.Time { return l.StartOf(i).Add(l.Parts[i].After) }

// End returns when the last part ends.
func (l Load) End() time.Time { return l.StartOf(len(l.Parts)) }

// partAt returns the index of the part that t is in, or -1.
func (l Load) partAt(t time.Time) int {
	for i := range l.Parts {
		if !t.Before(l.StartOf(i)) && t.Before(l.StartOf(i+1)) {
			return i
		}
	}
	return -1
}

// partOf returns the part in which an arrival is due. That is the zero Part in the lead-in.
func (l Load) partOf(a workload.Arrival) Part {
	if i := l.partAt(l.Start.Add(a.At)); i >= 0 {
		return l.Parts[i]
	}
	return Part{}
}

// faultAt returns the fault of the part that t is in, or nil.
func (l Load) faultAt(t time.Time) *fault {
	i := l.partAt(t)
	if i < 0 || !l.Parts[i].Fault {
		return nil
	}
	return &fault{node: l.Parts[i].Node, router: l.Parts[i].Router, start: l.EventOf(i), length: l.Parts[i].For}
}

func (l Load) stretches() (all []Stretch) {
	for _, p := range l.Parts {
		all = append(all, p.Stretch)
	}
	return all
}

// In a thrash, each worker has thrashPerWorker actors, and a request rewrites one part in thrashRewrite of its actor's memory.
const (
	thrashPerWorker = 30
	thrashRewrite   = 4
)

// draw returns the arrivals of the whole crowd. They follow from the load's start, so all clients draw the same ones.
func (l Load) draw(c SharedCrowd) []workload.Arrival {
	r := rand.New(rand.NewPCG(uint64(l.Start.UnixNano()), 0))
	arrivals := workload.AgentsAtOnce(r, c.Active, l.Rate, l.LeadIn+l.End().Sub(l.Start))
	for i := range arrivals {
		a := &arrivals[i]
		a.At -= l.LeadIn
		if l.partOf(*a).Storm {
			a.Group = stormBystanders
		}
	}
	arrivals = slices.DeleteFunc(arrivals, func(a workload.Arrival) bool { return l.partOf(a).Thrash > 0 })
	turn := 0 // The steps of a thrash go on round the actors, each from where the last one ended.
	for i, p := range l.Parts {
		if p.Thrash > 0 {
			actors := min(thrashPerWorker*c.Workers, c.Active+c.Cold)
			for _, a := range workload.Rounds(actors, c.Workers, workload.Step{Load: p.Thrash, Length: p.Length}) {
				arrivals = append(arrivals, workload.Arrival{At: l.StartOf(i).Sub(l.Start) + a.At, Hold: a.Hold, Actor: turn % actors})
				turn++
			}
		}
		if p.Storm {
			arrivals = append(arrivals, workload.Storm(r, c.Active, c.Cold, l.EventOf(i).Sub(l.Start), p.For)...)
		}
	}
	return workload.Sort(arrivals)
}

// arrivalsOf returns the arrivals for one client's actors, and numbers each actor by its place in that client's share.
func (l Load) arrivalsOf(c SharedCrowd, client int) (own []workload.Arrival) {
	for _, a := range l.draw(c) {
		if a.Actor%c.Clients == client {
			a.Actor /= c.Clients
			own = append(own, a)
		}
	}
	return own
}

// Played is what one client saw of a Load.
type Played struct {
	// Samples has every request, with At counted from the load's start.
	Samples []Sample `json:"samples"`
	// Counters has the growth of the whole cluster's counters in each part. Only the first client reads them.
	Counters []map[string]float64 `json:"counters,omitempty"`
}

// Play sends this client's part of a load, and checks the answers. It returns no record of a load that was cut short.
func (sh *Share) Play(ctx context.Context, l Load) (played *Played, err error) {
	if err := sh.requireFilled(); err != nil {
		return nil, err
	}
	hasStorm := slices.ContainsFunc(l.Parts, func(p Part) bool { return p.Storm })
	if hasStorm && slices.ContainsFunc(sh.coldActors(), func(s *benchActor) bool { return !sh.states[s].Cold }) {
		return nil, errors.New("the storm's actors have been woken: fill the actors again, which makes those cold")
	}
	arrivals := l.arrivalsOf(sh.cfg.SharedCrowd, sh.cfg.Client)
	if late := time.Since(l.Start.Add(-l.LeadIn)); late > 0 {
		return nil, fmt.Errorf("this client was ready %v after the load was to begin: choose a later time", late.Round(time.Millisecond))
	}
	for _, a := range arrivals {
		*sh.states[sh.actors[a.Actor]] = actorState{}
	}
	err = sh.change(ctx, func() error {
		sh.progress.begin("load", len(arrivals))
		unread := usage{counters: make([]map[string]float64, len(sh.routers))}
		samples, marks := sh.sendAll(ctx, sh.sender(l), arrivals, l.Start, l.stretches(), unread)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		played = &Played{Samples: samples}
		for i := range l.Parts {
			played.Counters = append(played.Counters, marks[i+1].since(marks[i]))
		}
		return nil
	})
	return played, err
}

// sender returns the sender of a load's requests.
func (sh *Share) sender(l Load) sender {
	shape := sh.cfg.Shape()
	return func(ctx context.Context, s *benchActor, due time.Time, a workload.Arrival) Sample {
		rewrite := shape.Rewrite
		if l.partOf(a).Thrash > 0 {
			rewrite = shape.Memory / thrashRewrite
		}
		s.mu.Lock()
		lastNode := s.node
		req := s.model.NextRewriting(rewrite)
		s.mu.Unlock()
		req.Hold = a.Hold
		router := sh.routerOf(s, 0).URL
		sample := sh.sendWork(ctx, s, req, due)
		sample.Group = a.Group
		sample.LastNode = lastNode
		sample.Router = router
		if sh.cfg.RealSize {
			sample.Near = slices.Contains(s.group, sample.Node)
			sample.Guest = guestKind(s, req)
		}
		return sample
	}
}

func guestKind(s *benchActor, req model.Request) string {
	switch {
	case req.Collect:
		return "Node.js, collecting"
	case s.suffix == nodeSuffix:
		return "Node.js"
	}
	return "Python"
}

// NewReport returns a report that describes the crowd, and has no phases yet.
func (c SharedCrowd) NewReport(workload string) *Report {
	r := &Report{Workers: c.Workers, Actors: c.Active + c.Cold}
	if c.RealSize {
		r.describe(workload, c.Shape())
		r.Shape += fmt.Sprintf(" But one in %d is Node.js, as in `full --node`, and all data compresses about 3.8 to 1.", nodeEvery)
	} else {
		r.describeCrowd(workload, c.Shape(), c.template())
	}
	return r
}

// Merge returns a phase for each part of a load. It works from every client's every request, so its
// percentiles are those that one client would have found, had it sent them all.
func (c SharedCrowd) Merge(l Load, clients []*Played) []Phase {
	var samples []Sample
	for _, played := range clients {
		samples = append(samples, played.Samples...)
	}
	slices.SortStableFunc(samples, func(a, b Sample) int { return cmp.Compare(a.At, b.At) })
	for i, s := range samples {
		due := l.Start.Add(seconds(s.At))
		if f := l.faultAt(due); f != nil {
			samples[i].Group = f.group(due, s.LastNode, s.Router)
		}
	}

	// The counters are made to look like those of one router, which has counted for all.
	marks := []usage{{counters: []map[string]float64{{}}}}
	for i := range l.Parts {
		total := maps.Clone(marks[i].counters[0])
		for _, played := range clients {
			for name, growth := range played.Counters[i] {
				total[name] += growth
			}
		}
		marks = append(marks, usage{counters: []map[string]float64{total}})
	}
	r := &run{target: &target{workers: c.Workers}}
	if c.RealSize {
		// Even a running actor of this size waits for pages. So the floor takes the quickest request of each kind for a warm one.
		r.warmTimes = workTimes(slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool { return s.Error != "" }), slices.Min)
		setFloors(samples, c.Workers, r.warmTimes)
	}
	return r.sumUp(l.Start, l.stretches(), samples, marks)
}
