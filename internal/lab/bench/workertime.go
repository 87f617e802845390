package bench

// WorkerTime divides the workers' time in a phase by its answers. All parts but Stalled add up to that.
// It uses only what clients saw and one counter, so it treats every version of Torpor alike.
type WorkerTime struct {
	Hold Millis `json:"hold"`
	// Work is the guest's warm time, and Faults the rest of its time before its hold. A stop in that time counts among the faults.
	Work   Millis `json:"work"`
	Faults Millis `json:"faults"`
	// Restore includes the lease.
	Restore Millis `json:"restore"`
	Saving  Millis `json:"saving"`
	// Rest is handovers, waits for RAM and idleness. It is below zero if guests have loaded or stood still without a worker.
	Rest Millis `json:"rest"`
	// Stalled is the time in its hold in which a guest was stopped, or had no processor.
	Stalled Millis `json:"stalled"`
}

// newWorkerTime sums up the answers that came in a phase, which began at from. It returns nil if there were none.
func newWorkerTime(p Phase, samples []Sample, from float64, workers int, warmTimes map[string]Millis) *WorkerTime {
	answered := func(s Sample) bool { return from <= s.end() && s.end() <= from+p.Seconds }
	var answers Millis
	for _, s := range samples {
		if answered(s) {
			answers++
		}
	}
	if answers == 0 {
		return nil
	}
	whole := Millis(1000*p.Seconds*float64(workers)) / answers
	w := &WorkerTime{Saving: Millis(p.Saving) * whole}
	for _, s := range samples {
		if answered(s) {
			w.Hold += s.Hold / answers
			w.Work += warmTimes[s.kind()] / answers
			w.Faults += (s.Timing["actor"] - s.Stalled - warmTimes[s.kind()]) / answers
			w.Restore += (s.Timing["lease"] + s.Timing["restore"]) / answers
			w.Stalled += s.Stalled / answers
		}
	}
	w.Rest = whole - w.Hold - w.Work - w.Faults - w.Restore - w.Saving
	return w
}

func (r *Report) workerTable() Table {
	t := Table{Title: "A worker's time for each answer, and beside it the time that a guest stalled in its hold (ms)"}
	t.Add("phase", "hold", "warm work", "faults", "restore", "saving", "handover, idle", "stalled")
	for _, p := range r.Phases {
		if w := p.WorkerTime; w != nil {
			t.Add(p.Name, w.Hold, w.Work, w.Faults, w.Restore, w.Saving, w.Rest, w.Stalled)
		}
	}
	return t
}
