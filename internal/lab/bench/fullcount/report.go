package fullcount

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify"
)

// Result is what the records of one run come to.
type Result struct {
	Report *bench.Report
	// Err has each wrong answer, broken promise and missing record. A target for speed that was missed is not among them.
	Err error

	plan    Plan
	records []*record
	// best is the steady phase with the most wakes that met the target for the p99, or nil.
	best *bench.Phase
	// trials has the steady phases in which some actor woke from the store.
	trials []trial
}

// Merge makes one report of the records under some folders.
func Merge(dirs ...string) (*Result, error) {
	records, err := readRecords(dirs)
	if err != nil {
		return nil, err
	}
	return merge(records), nil
}

// merge takes the records of one plan, oldest first.
func merge(records []*record) *Result {
	plan := records[0].Plan
	res := &Result{Report: plan.NewReport("full-count"), plan: plan, records: records}
	res.Report.Started = records[0].Began.UTC().Truncate(time.Second)
	res.Report.Nodes = plan.Servers
	res.Report.Cores = res.serverCores()
	switch {
	case plan.isFull():
		res.note("This is the full count: %s", plan.counts())
	case plan.isHundredth():
		res.note("This is a hundredth of the full count, at the real size: %s", plan.counts())
	default:
		res.note("This is a rehearsal, and not the full count: %s", plan.counts())
	}
	use := bench.Table{Title: "The machines' processors"}
	use.Add("phase, role", "machines", "mean busy", "most busy", "its place", "most stolen")
	for i, load := range res.loads() {
		res.addLoad(i+1, load, &use)
	}
	res.Report.Tables = []bench.Table{use}
	res.addTallies()
	res.checkMachines()
	return res
}

func (res *Result) note(format string, args ...any) {
	res.Report.Notes = append(res.Report.Notes, fmt.Sprintf(format, args...))
}

func (res *Result) fail(format string, args ...any) {
	res.Err = errors.Join(res.Err, fmt.Errorf(format, args...))
}

// where returns the records that match, oldest first.
func (res *Result) where(match func(*record) bool) []*record {
	return slices.DeleteFunc(slices.Clone(res.records), func(r *record) bool { return !match(r) })
}

// serverCores returns the cores of all servers. One of which there is no record is taken to be as planned.
func (res *Result) serverCores() (sum int) {
	for place := res.plan.firstServer(); place < res.plan.Machines(); place++ {
		cores := res.plan.Cores
		if own := res.where(func(r *record) bool { return r.Place == place }); len(own) > 0 {
			cores = own[0].Cores
		}
		sum += cores
	}
	return sum
}

// loads returns the records of each load. Machines that were given different loads for one time are kept apart.
func (res *Result) loads() (loads [][]*record) {
	index := map[string]int{}
	for _, r := range res.where(func(r *record) bool { return r.Load != nil }) {
		key := fmt.Sprint(*r.Load)
		if _, ok := index[key]; !ok {
			index[key] = len(loads)
			loads = append(loads, nil)
		}
		loads[index[key]] = append(loads[index[key]], r)
	}
	return loads
}

// addLoad adds the nth load's phases and its verdicts. A load that lacks a client was lighter than it says, and gets no figures.
func (res *Result) addLoad(n int, records []*record, use *bench.Table) {
	load := withTargets(records)
	byClient := map[int]*bench.Played{}
	for _, r := range records {
		if r.Played != nil {
			byClient[r.Place] = r.Played
		}
	}
	var played []*bench.Played
	for place := res.plan.firstClient(); place < res.plan.firstStore(); place++ {
		if byClient[place] == nil {
			res.fail("load %d, of %s, is left out: the client at place %d did not play all of it", n, load.Start.Format(time.TimeOnly), place)
			return
		}
		played = append(played, byClient[place])
	}
	for i, phase := range res.plan.Merge(load, played) {
		phase.Name = fmt.Sprint(n, " ", phase.Name)
		res.Report.Phases = append(res.Report.Phases, phase)
		res.addUse(use, phase.Name, i, records)
		switch part := load.Parts[i]; {
		case part.Name == phaseSteady:
			res.judgeSpeed(phase)
		case part.Storm || part.Fault:
			res.judgeBystanders(phase.Bystanders())
		}
	}
	res.judgeHistory(n, load, records)
}

// withTargets returns the load of some records, in which each fault has the machine that it did strike, and the time.
func withTargets(records []*record) bench.Load {
	load := *records[0].Load
	load.Parts = slices.Clone(load.Parts)
	for i := range load.Parts {
		if f, found := faultIn(records, load, i); found {
			load.Parts[i].After = load.Start.Add(f.Start).Sub(load.StartOf(i))
			load.Parts[i].Node = f.Target
			load.Parts[i].Router = cmp.Or(f.Routers...)
		}
	}
	return load
}

// faultIn returns the fault that began in the ith part of a load.
func faultIn(records []*record, load bench.Load, i int) (checker.Fault, bool) {
	for _, r := range records {
		for _, f := range r.Faults {
			if began := load.Start.Add(f.Start); !began.Before(load.StartOf(i)) && began.Before(load.StartOf(i+1)) {
				return f, true
			}
		}
	}
	return checker.Fault{}, false
}

// judgeBystanders holds the bystanders of a storm or a fault to the target. They may be too few for a p99, which is then their worst.
func (res *Result) judgeBystanders(phase bench.Phase) {
	if phase.Rows[0].Requests == 0 {
		res.note("Phase %s had no bystanders.", phase.Name)
		return
	}
	verdict := "within"
	var rows []string
	for _, row := range phase.Rows {
		rows = append(rows, fmt.Sprintf("%v ms for %s (%d requests)", row.Latency.P99, row.Name, row.Requests))
		if row.Latency.P99 >= bench.TargetP99 {
			verdict = "OVER"
		}
	}
	res.note("The bystanders of phase %s had a p99 of %s, which is %s the target.", phase.Name, strings.Join(rows, " and "), verdict)
}

// judgeSpeed holds a steady phase to the target. It is not met unless some actor woke from the store.
func (res *Result) judgeSpeed(phase bench.Phase) {
	p99 := phase.Rows[0].Latency.P99
	remote := "no wake was remote"
	missed := p99 >= bench.TargetP99
	hasRemote := false
	if i := slices.IndexFunc(phase.Rows, func(row bench.Row) bool { return row.Name == "remote" }); i >= 0 {
		remoteP99 := phase.Rows[i].Latency.P99
		remote = fmt.Sprintf("%v ms for remote alone", remoteP99)
		missed = missed || remoteP99 >= bench.TargetP99
		hasRemote = true
		res.trials = append(res.trials, trial{rate: phase.Wakes() / float64(res.Report.Cores), p99: float64(max(p99, remoteP99))})
	}
	if hasRemote && !missed && (res.best == nil || phase.Wakes() > res.best.Wakes()) {
		res.best = &phase
	}
	verdict := "MET"
	switch {
	case missed:
		verdict = "MISSED"
	case !hasRemote || phase.Wakes() < res.plan.Wakes:
		verdict = "NOT SHOWN, for too few wakes"
	case phase.Seconds < res.plan.fullLength(phaseSteady).Seconds():
		verdict = "NOT SHOWN, for too short a time"
	}
	res.note("Phase %s had %.1f wakes a second for %.0f s, or %.3f for each core. The p99 was %v ms, and %s. The target is %s.",
		phase.Name, phase.Wakes(), phase.Seconds, phase.Wakes()/float64(res.Report.Cores), p99, remote, verdict)
}

// judgeHistory adds to a load's history the faults that the servers have recorded, and has the checker judge it.
func (res *Result) judgeHistory(n int, load bench.Load, records []*record) {
	var history *checker.History
	var faults []checker.Fault
	for _, r := range records {
		history = cmp.Or(r.History, history)
		faults = append(faults, r.Faults...)
	}
	for i, part := range load.Parts {
		if _, found := faultIn(records, load, i); part.Fault && !found {
			res.fail("load %d is not judged: no record of %s says that its %s happened", n, cmp.Or(part.Node, "any machine"), part.Name)
			return
		}
	}
	if history == nil {
		res.fail("load %d is not judged: the first client recorded no history", n)
		return
	}
	offset := load.Start.Sub(history.Run.Start)
	for _, f := range faults {
		f.Span = checker.Span{Start: f.Start + offset, End: f.End + offset}
		history.Faults = append(history.Faults, f)
	}
	var summary strings.Builder
	verdict := "Every promise was kept."
	if err := verify.Judge(&summary, history); err != nil {
		verdict = "The checker OBJECTS."
		res.fail("the history of load %d: %w", n, err)
	}
	res.note("Load %d: %s %s", n, verdict, strings.TrimSpace(summary.String()))
}

// addUse adds a row for each role, on the use of its machines in the ith part of a load.
func (res *Result) addUse(t *bench.Table, phase string, i int, records []*record) {
	for _, role := range []string{roleServer, roleStore, roleRegistry, roleClient} {
		var busiest *record
		var machines int
		var busy, stolen float64
		for _, r := range records {
			if res.plan.roleOf(r.Place) != role || i >= len(r.Use) {
				continue
			}
			machines++
			busy += r.Use[i].Busy
			stolen = max(stolen, r.Use[i].Stolen)
			if busiest == nil || r.Use[i].Busy > busiest.Use[i].Busy {
				busiest = r
			}
		}
		if busiest != nil {
			t.Add(phase+", "+role, machines, percent(busy/float64(machines)), percent(busiest.Use[i].Busy), busiest.Place, percent(stolen))
		}
	}
}

// addTallies counts the checks of every step that the clients ran, and requires each to have registered and audited its share.
func (res *Result) addTallies() {
	for place := res.plan.firstClient(); place < res.plan.firstStore(); place++ {
		registered := false
		var last bench.Tally
		for _, r := range res.where(func(r *record) bool { return r.Place == place }) {
			registered = registered || r.Step == "register" && r.Error == ""
			if r.Tally != nil {
				last = *r.Tally
				res.Report.Checked += last.Checked
				res.Report.Wrong = append(res.Report.Wrong, last.Wrong...)
			}
		}
		res.Report.Rollbacks += last.Rollbacks
		if !registered {
			res.fail("the client at place %d has not registered its share of the idle actors", place)
		}
		if last.Actors == 0 || last.Audited < last.Actors {
			res.fail("the client at place %d has audited only %d of its actors since their last requests", place, last.Audited)
		}
	}
	if wrong := res.Report.Wrong; len(wrong) > 0 {
		res.fail("%d answers were wrong; the first: %s", len(wrong), wrong[0])
	}
}

// checkMachines tells of the steps that failed, of the processes that died by themselves, and of the fullest disk.
func (res *Result) checkMachines() {
	if failed := res.where(func(r *record) bool { return r.Error != "" }); len(failed) > 0 {
		first := failed[0]
		res.note("Steps that failed on some machine: %d. The first was %s at place %d: %s", len(failed), first.Step, first.Place, first.Error)
	}
	isLoss := func(f checker.Fault) bool { return f.Kind == checker.FaultKill && f.Target == nameOf(res.plan.lost()) }
	killed := false
	died := map[int]bool{}
	for _, r := range res.records {
		killed = killed || slices.ContainsFunc(r.Faults, isLoss)
		expected := r.Step == "setup" || killed && r.Place == res.plan.lost() // A setup that fails has not started them all.
		if len(r.Dead) > 0 && !expected && !died[r.Place] {
			died[r.Place] = true
			res.fail("at place %d, no fault explains that these had ended by the step %s: %s", r.Place, r.Step, strings.Join(r.Dead, ", "))
		}
	}
	if servers := res.where(func(r *record) bool { return res.plan.roleOf(r.Place) == roleServer }); len(servers) > 0 {
		fullest := slices.MaxFunc(servers, func(a, b *record) int { return cmp.Compare(a.DiskUsed, b.DiskUsed) })
		res.note("The fullest server was at place %d, with %s of %s in use.",
			fullest.Place, bytesText(fullest.DiskUsed), bytesText(fullest.DiskSize))
	}
}

// Costs returns what the run shows of the costs. It takes the fullest disk for that of every server.
func (res *Result) Costs() (Costs, error) {
	if res.best == nil {
		return Costs{}, fmt.Errorf("no steady phase had a p99 under %v ms, both overall and for remote alone: play a lower rate", bench.TargetP99)
	}
	servers := res.where(func(r *record) bool { return res.plan.roleOf(r.Place) == roleServer })
	if len(servers) == 0 || servers[0].Step != "setup" {
		return Costs{}, errors.New("the servers' records, from their setup on, are needed to size the disks")
	}
	base := servers[0].DiskUsed
	fullest := base
	for _, r := range servers {
		fullest = max(fullest, r.DiskUsed)
	}
	perActor := (fullest - base) * int64(res.plan.Servers) / int64(res.plan.Active+res.plan.Cold)
	return Costs{
		WakesPerCore: res.best.Wakes() / float64(res.Report.Cores),
		WakeShare:    res.best.Wakes() / res.best.Offered,
		ActorDisk:    max(0, perActor-copies*res.plan.Shape().Size()),
	}, nil
}
