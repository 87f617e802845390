package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// moments is how many parts a timeline has.
const moments = 60

// meter measures what is due between two times.
type meter struct {
	from, to time.Duration
	stopped  time.Duration // stopped is how long the load lasted, if it was ended early.
	event    checker.Span  // event is the time of the storm or the stall.

	requests     []*request
	wakesAsked   int // wakesAsked counts the requests since the start, except the storm's and those that needed no wake.
	woken        int // woken counts the wakes that were answered.
	stormFetched int64
	timeline     []Moment
	mostInRAM    int
	rises        [schedule.Closed]int // rises counts the wakes and returns of guests that a node has kept, by their rungs.
	// fromPacks has the numbers of the calls that woke their actors from packs. Torpor-Woke-From says "disk" for an image too.
	fromPacks  []int
	stepsAside int
	fills      int

	counters          // These count from the start of the run.
	spent    counters // spent is their growth between from and to.
}

type counters struct {
	Bytes
	attempts, transactions int
	coreSeconds            float64
}

// add notes a request that is due now.
func (m *meter) add(w *world, r *request) {
	if w.now >= m.from {
		m.requests = append(m.requests, r)
	}
	if r.group != "storm" {
		m.wakesAsked++
		r.foundRunning = func() { m.wakesAsked-- }
	}
}

// moment returns the part of the timeline that a time is in, or one that is thrown away.
func (m *meter) moment(t time.Duration) *Moment {
	if t < m.from || t >= m.to {
		return new(Moment)
	}
	return &m.timeline[int64(t-m.from)*moments/int64(m.to-m.from)]
}

// watch looks at the nodes a few times in each moment.
func (w *world) watch(t *task) {
	const looks = 5
	m := &w.meter
	m.timeline = make([]Moment, moments)
	t.sleep(m.from - w.now)
	before, step := m.counters, (m.to-m.from)/moments
	for i := range m.timeline {
		at, fetched := &m.timeline[i], m.Fetched
		for range looks {
			t.sleep(step / looks)
			inRAM := 0
			for _, machine := range w.machines {
				_, waiting, _ := machine.node.table.Usage()
				at.Waiting += float64(waiting) / looks
				for _, r := range machine.node.actors {
					if r.guest != nil && r.guest.rung == schedule.Frozen {
						inRAM++
					}
					if r.waking || r.inc != nil && r.inc.Working > 0 {
						at.Busy++
					}
				}
			}
			m.mostInRAM = max(m.mostInRAM, inRAM)
		}
		at.At = (time.Duration(i) * step).Seconds()
		at.Busy = round(at.Busy / looks)
		at.Waiting = round(at.Waiting)
		at.Fetched = round(float64(m.Fetched-fetched) / step.Seconds())
	}
	m.spent = counters{
		Bytes:        Bytes{Fetched: m.Fetched - before.Fetched, Stored: m.Stored - before.Stored, Network: m.Network - before.Network},
		attempts:     m.attempts - before.attempts,
		transactions: m.transactions - before.transactions,
		coreSeconds:  m.coreSeconds - before.coreSeconds,
	}
}

// outcome sums a run up.
func (w *world) outcome(violations []error) Outcome {
	c := &w.cfg
	m := &w.meter
	length := c.Length.Seconds()
	hosts := c.Nodes
	if c.oneHost {
		hosts = 1
	}
	o := Outcome{
		StoppedAt:    round(m.stopped.Seconds()),
		Violations:   len(violations),
		Bytes:        m.spent.Bytes,
		StormFetched: m.stormFetched,
		Timeline:     m.timeline,
		MostInRAM:    m.mostInRAM,
		RegistryPerS: round(float64(m.spent.transactions) / length),
		Attempts:     round(float64(m.spent.attempts) / float64(max(1, len(m.requests)))),
		CPU:          round(100*m.spent.coreSeconds/length/float64(hosts*c.Cores)) / 100,
	}
	for _, v := range violations[:min(len(violations), 10)] {
		o.Broken = append(o.Broken, v.Error())
	}
	for _, s := range w.touched {
		o.Rollbacks += s.rec.Rollbacks
	}
	w.addRefusals(&o)
	w.addLatencies(&o)
	return o
}

// addRefusals counts the refusals, and finds the slowest one from a router that had no fault.
func (w *world) addRefusals(o *Outcome) {
	m := &w.meter
	for i := range w.history.Ops {
		op := &w.history.Ops[i]
		refused := op.Status == 503 || op.Status == 429
		if !refused || op.Sent < m.from || op.Work.Audit {
			continue
		}
		o.Refused++
		m.moment(op.Answered).Refused++
		hitRouter := func(f checker.Fault) bool { return f.Target == op.Router && f.Start < op.Ended && op.Sent < f.End }
		if !slices.ContainsFunc(w.history.Faults, hitRouter) {
			o.SlowestRefusal = max(o.SlowestRefusal, millis(op.Answered-op.Sent))
		}
	}
}

// addLatencies fills in the rows, and turns the timeline's counts into rates.
//
// Preconditions: addRefusals has run.
func (w *world) addLatencies(o *Outcome) {
	c := &w.cfg
	m := &w.meter
	rows := map[string][]time.Duration{}
	byMoment := map[*Moment][]time.Duration{}
	for _, r := range m.requests {
		for _, name := range []string{"all", r.from, r.group} {
			rows[name] = append(rows[name], r.latency)
		}
		if r.far {
			rows["far"] = append(rows["far"], r.latency)
		}
		if r.from != "running" {
			rows["wakes"] = append(rows["wakes"], r.latency)
		}
		due := m.moment(r.due)
		due.Offered++
		byMoment[due] = append(byMoment[due], r.latency)
		if r.latency != forever {
			m.moment(r.due+r.latency+r.template.Work.Sleep).Answered++
		}
	}
	for _, name := range []string{"all", "wakes", "running", "memory", "disk", "remote", "far", "storm", "stalled", "bystanders"} {
		if len(rows[name]) > 0 {
			o.Rows = append(o.Rows, newRow(name, rows[name]))
		}
	}
	wakes := o.Row("wakes")
	o.WakesPerS = round(float64(m.woken) / cmp.Or(m.stopped, c.Length).Seconds())
	o.WakeP50 = wakes.P50
	o.WakeP99 = wakes.P99
	o.RemoteP99 = o.Row("remote").P99
	o.Unserved = o.Row("all").Unserved
	step := c.Length.Seconds() / moments
	for i := range o.Timeline {
		at := &o.Timeline[i]
		at.P99 = newRow("", byMoment[at]).P99
		at.Offered = round(at.Offered / step)
		at.Answered = round(at.Answered / step)
		at.Refused = round(at.Refused / step)
	}
}

// newRow takes percentiles by nearest rank, as the benchmark does.
func newRow(name string, times []time.Duration) Row {
	if len(times) == 0 {
		return Row{Name: name}
	}
	slices.Sort(times)
	at := func(percent int) Millis { return millis(times[(len(times)*percent+99)/100-1]) }
	served, _ := slices.BinarySearch(times, forever)
	return Row{Name: name, Requests: len(times), Unserved: len(times) - served, P50: at(50), P90: at(90), P99: at(99), Max: at(100)}
}

func round(x float64) float64 { return math.Round(x*100) / 100 }
