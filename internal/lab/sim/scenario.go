package sim

import (
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/workload"
)

const (
	// warmUp is played and not measured, so that RAM is full when the measuring begins.
	warmUp = 30 * time.Second
	// stormLength is the time in which a storm's actors wake.
	stormLength = time.Minute
)

// play sends a scenario's requests, and returns when all have ended, and its faults too.
func (w *world) play(t *task) {
	c := &w.cfg
	m := &w.meter
	var arrivals []workload.Arrival
	m.from = warmUp
	switch c.Scenario {
	case "thrash":
		m.from = 0
		arrivals = w.thrash()
	case "faults":
		m.from = 0
		w.clients.spawn(w.randomTraffic)
	case "replay":
		m.from = 0
		arrivals = w.replay()
	default:
		arrivals = w.agents()
	}
	m.to = m.from + c.Length
	w.clients.spawn(w.watch)
	for _, a := range arrivals {
		w.simActor(a.Actor)
	}
	for _, a := range arrivals {
		t.sleep(a.At - w.now)
		if w.overloaded() {
			m.stopped = w.now - m.from
			break
		}
		w.arrive(a)
	}
	t.sleep(m.to + c.Hold - w.now)
	for w.open > 0 {
		t.sleep(100 * time.Millisecond)
	}
	for _, f := range w.history.Faults {
		t.sleep(f.End - w.now)
	}
	for _, r := range m.requests {
		if r.group == "storm" {
			m.stormFetched += r.simActor.fetched
		}
	}
}

// overloaded reports whether the cluster has fallen so far behind that more load would show nothing new.
func (w *world) overloaded() bool {
	c := &w.cfg
	behind := 20 * time.Second // This is how many seconds' worth of requests may be open.
	switch c.Scenario {
	case "storm":
		behind += seconds(float64(c.Storm) / c.Rate)
	case "stall":
		behind += c.StallFor
	case "thrash", "replay":
		return false
	}
	return w.now > w.meter.from+10*time.Second && float64(w.open) > max(c.Rate*behind.Seconds(), 1000)
}

// agents returns the traffic of `torpor bench packed`, and adds the storm or the stall a third of the way in.
func (w *world) agents() []workload.Arrival {
	c := &w.cfg
	arrivals := workload.Agents(w.load, c.Active, c.Rate, warmUp+c.Length)
	at := warmUp + c.Length/3
	for i := range c.Active {
		w.simActor(i)
	}
	switch c.Scenario {
	case "storm":
		length := min(stormLength, c.Length/2)
		w.meter.event = checker.Span{Start: at, End: at + length}
		arrivals = workload.Sort(append(arrivals, workload.Storm(w.load, c.Registered-c.Storm, c.Storm, at, length)...))
	case "stall":
		w.meter.event = checker.Span{Start: at, End: at + c.StallFor}
		w.at(at, func() { w.injectFault("stall", c.StallFor, w.busiest(min(c.Stalled, (c.Nodes+1)/2))...) })
	}
	prompted := map[int]bool{}
	for i, a := range arrivals {
		arrivals[i].Hold = c.stretch(a.Hold)
		prompted[a.Actor] = true
	}
	quiet := slices.DeleteFunc(w.load.Perm(c.Active), func(i int) bool { return prompted[i] })
	w.clients.spawn(func(t *task) { w.topUp(t, quiet) })
	return arrivals
}

// busiest returns the machines that hold the most actors.
func (w *world) busiest(n int) []*machine {
	held := map[string]int{}
	for _, s := range w.touched {
		held[s.rec.Holder.Node]++
	}
	return slices.SortedStableFunc(slices.Values(w.machines), func(a, b *machine) int { return held[b.name] - held[a.name] })[:n]
}

// topUp makes Rate the rate of wakes, and not of requests. For each request that finds its
// actor running, and in each lull, it wakes one of the active actors that no prompt reaches in this run.
func (w *world) topUp(t *task, quiet []int) {
	const margin = 1.005 // The margin keeps chance from leaving the rate below its aim.
	c := &w.cfg
	m := &w.meter
	next := 0
	for w.now < m.to && m.stopped == 0 && len(quiet) > 0 {
		if float64(m.wakesAsked) < margin*c.Rate*w.now.Seconds() {
			w.arrive(workload.Arrival{Actor: quiet[next%len(quiet)], Hold: c.stretch(workload.Hold(w.load))})
			next++
		}
		t.sleep(seconds(w.load.ExpFloat64() / c.Rate))
	}
}

// stretch scales a time from package workload by the ratio of Hold to that package's mean hold.
func (c *Config) stretch(d time.Duration) time.Duration {
	return scale(d, float64(c.Hold)/float64(workload.MeanHold))
}

// thrash is the traffic of `torpor bench thrash`, stretched to the hold.
func (w *world) thrash() []workload.Arrival {
	c := &w.cfg
	step := c.Length / time.Duration(len(workload.ThrashLoads))
	arrivals := workload.Thrash(c.Active, c.Workers, scale(step, float64(workload.MeanHold)/float64(c.Hold)))
	for i := range arrivals {
		arrivals[i].At = c.stretch(arrivals[i].At)
		arrivals[i].Hold = c.Hold
	}
	return arrivals
}

// arrive sends a request that is due now, and measures it.
func (w *world) arrive(a workload.Arrival) {
	s := w.simActor(a.Actor)
	r := &request{simActor: s, group: a.Group, readAll: w.cfg.ReadAll && a.Group == "storm",
		template: checker.Op{Kind: checker.Call, Wait: defaultWait, Work: checker.Work{Sleep: a.Hold}}}
	s.dormant = s.dormant || a.Group == "storm"
	if e := w.meter.event; r.group == "" && e.Start <= w.now && w.now < e.End {
		r.group = "bystanders"
		if s.lastNode != nil && s.lastNode.stalled {
			r.group = "stalled"
		}
	}
	w.meter.add(w, r)
	w.ask(r)
}

// randomTraffic sends every kind of request to a few actors, often through one router, and injects faults at random.
func (w *world) randomTraffic(t *task) {
	c, rand := &w.cfg, w.load
	for ; w.now < c.Length; t.sleep(seconds(rand.ExpFloat64() / c.Rate)) {
		i := rand.IntN(1 + rand.IntN(c.Active))
		r := &request{simActor: w.simActor(i), sendsOutbound: rand.IntN(4) == 0, template: checker.Op{Kind: checker.Call,
			Wait: scale(defaultWait, rand.Float64()*rand.Float64()), Work: checker.Work{Sleep: scale(c.Hold, rand.ExpFloat64())}}}
		if rand.IntN(3) > 0 {
			r.router = w.machines[i%len(w.machines)]
		}
		op := &r.template
		switch n := rand.IntN(100); {
		case n < 8:
			op.Kind = checker.Pause
			op.Work = checker.Work{}
		case n < 16:
			op.Durable = true
		case n < 26:
			op.Key = r.simActor.lastKey
		case n < 28:
			op.Work.Crash = true
		case n < 36: // Others queue behind this one, far enough apart for their order to be judged.
			op.Work.Sleep = scale(5*time.Second, rand.Float64())
		}
		w.meter.add(w, r)
		w.ask(r)
		if rand.Float64() < 0.25/c.Rate {
			w.after(scale(c.Hold, rand.Float64()), w.injectRandomFault)
		}
		w.after(scale(c.Hold, rand.Float64()), w.resetAtRandom)
	}
}

// audit ends the history as the checker wants: with a durable answer from each actor.
func (w *world) audit(t *task) {
	var ask func(s *simActor, tries int)
	ask = func(s *simActor, tries int) {
		w.ask(&request{
			simActor: s,
			template: checker.Op{Kind: checker.Call, Wait: defaultWait, Durable: true, Work: checker.Work{Audit: true}},
			ended: func(served bool) {
				t.notify()
				if !served && tries < 3 {
					ask(s, tries+1)
				}
			},
		})
	}
	for _, s := range w.touched {
		if s.asked {
			t.await(forever, func() bool { return w.open <= w.cfg.Nodes/2 })
			ask(s, 1)
		}
	}
	t.await(forever, func() bool { return w.open == 0 })
}
