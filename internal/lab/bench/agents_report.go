package bench

import (
	"fmt"
	"slices"
)

// TurnPhase sums up a phase of Agents.
type TurnPhase struct {
	Name string `json:"name"`

	// Time is that of a whole turn, and OverScript is the part that its script did not ask for.
	Time       Spread `json:"time_ms"`
	OverScript Spread `json:"over_script_ms"`
	// Added is each turn's OverScript, less that of the same turn with a worker for each agent. It is nil if that phase was not run.
	Added *Spread `json:"added_ms,omitempty"`
	// Lag is a word's time from the model to the client.
	Lag Spread `json:"word_lag_ms"`

	// Disturbed counts the turns whose client hung up, or whose node was told to hand them over.
	Disturbed int `json:"disturbed"`
	Repeats   int `json:"repeated_calls"`
	Stalled   int `json:"stalled"`

	// Cost is that of a turn. NodeCPU is the part of its CPU time that the node processes took themselves.
	Cost       Cost    `json:"per_turn"`
	NodeCPU    Millis  `json:"node_cpu_ms,omitempty"`
	Saves      float64 `json:"saves_per_turn"`
	Processors float64 `json:"processors,omitempty"`
	// Memory is the RAM that the nodes held for each agent at the end.
	Memory int64 `json:"memory_bytes"`

	Counters map[string]float64 `json:"counters"`
	Turns    []TurnSample       `json:"turns"`
}

func newTurnPhase(name string, turns []TurnSample, departures []departure, before, after usage) TurnPhase {
	p := TurnPhase{Name: name, Turns: turns, Counters: after.since(before)}
	var times, overScript, lags []Millis
	for _, t := range turns {
		times = append(times, t.Time)
		overScript = append(overScript, t.overScript())
		lags = append(lags, t.lags...)
		p.Repeats += t.Repeats
		if t.overScript() > millis(stallLimit) {
			p.Stalled++
		}
		if name == phaseHangUp || slices.ContainsFunc(departures, t.wasOpenAt) {
			p.Disturbed++
		}
	}
	p.Time = spread(times)
	p.OverScript = spread(overScript)
	p.Lag = spread(lags)
	if name != phaseRestart { // A process takes its counters with it.
		p.Cost = newCost(len(turns), before, after)
		p.NodeCPU = millis(after.nodeCPU-before.nodeCPU) / Millis(len(turns))
		p.Saves = p.Counters["torpor_checkpoints_total"] / float64(len(turns))
		p.Processors = after.processorsSince(before)
	}
	return p
}

func (t TurnSample) overScript() Millis { return t.Time - t.Script }

// wasOpenAt reports whether the turn's stream was open on a node at its departure.
func (t TurnSample) wasOpenAt(d departure) bool {
	return slices.ContainsFunc(t.streams, func(s openStream) bool { return s.node == d.node && s.from.Before(d.at) && s.to.After(d.at) })
}

// compareWithOwnWorker fills in each phase's Added, if the agents had a worker each in the first.
func (r *Report) compareWithOwnWorker() {
	if len(r.TurnPhases) == 0 || r.TurnPhases[0].Name != phaseOwnWorker {
		return
	}
	reference := r.TurnPhases[0].Turns
	for i := 1; i < len(r.TurnPhases); i++ {
		var added []Millis
		for number, t := range r.TurnPhases[i].Turns {
			if reference[number].Time != never {
				added = append(added, t.overScript()-reference[number].overScript())
			}
		}
		r.TurnPhases[i].Added = new(spread(added))
	}
}

func (r *Report) turnTable() Table {
	t := Table{Title: "A turn: its time, the part beyond its script, and what sharing workers added to it (s)"}
	t.Add("phase", "turns", "p50", "p90", "beyond p50", "p90", "max", "added p50", "p90", "max")
	for _, p := range r.TurnPhases {
		cells := []any{p.Name, len(p.Turns), inSeconds(p.Time.P50), inSeconds(p.Time.P90),
			inSeconds(p.OverScript.P50), inSeconds(p.OverScript.P90), inSeconds(p.OverScript.Max)}
		if p.Added == nil {
			t.Add(append(cells, "-", "-", "-")...)
		} else {
			t.Add(append(cells, inSeconds(p.Added.P50), inSeconds(p.Added.P90), inSeconds(p.Added.Max))...)
		}
	}
	return t
}

func (r *Report) wordTable() Table {
	t := Table{Title: "A word's lag from the model to the client (ms), and what went wrong"}
	t.Add("phase", "p50", "p90", "p99", "max", "turns disturbed", "turns stalled", "calls repeated")
	for _, p := range r.TurnPhases {
		t.Add(p.Name, p.Lag.P50, p.Lag.P90, p.Lag.P99, p.Lag.Max, p.Disturbed, p.Stalled, p.Repeats)
	}
	return t
}

func (r *Report) turnCostTable() Table {
	t := Table{Title: "Cost of a turn"}
	t.Add("phase", "CPU s", "in the node", "stored", "saves", "processors", "RAM for an agent")
	for _, p := range r.TurnPhases {
		if p.Cost.CPU > 0 {
			t.Add(p.Name, inSeconds(p.Cost.CPU), inSeconds(p.NodeCPU), mib(p.Cost.Stored), fmt.Sprintf("%.1f", p.Saves),
				tenthsOrDash(p.Processors), mib(p.Memory))
		}
	}
	return t
}

func inSeconds(m Millis) string {
	if m == never {
		return m.String()
	}
	return fmt.Sprintf("%.2f", m.seconds())
}

// turnRemarks names the first turn of each phase that never ended.
func (r *Report) turnRemarks() (lines []string) {
	for _, p := range r.TurnPhases {
		if i := slices.IndexFunc(p.Turns, func(t TurnSample) bool { return t.Error != "" }); i >= 0 {
			lines = append(lines, fmt.Sprintf("The first turn that never ended in %q: %s", p.Name, p.Turns[i].Error))
		}
	}
	return lines
}
