package fullcount

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench"
)

// afterLoad is what a step must have left when its load ends. A request is retried for a minute, and may then hold its worker for 30 s.
const afterLoad = 100 * time.Second

// Load plays the load that Plan.Schedule makes of its arguments. The clients send it, every machine notes
// how busy it is, and those that the faults strike do those to themselves.
func (m *Machine) Load(ctx context.Context, at time.Time, times float64, phases []string) error {
	load, err := m.plan.Schedule(at, times, phases)
	if err != nil {
		return err
	}
	if late := time.Since(at); late > 0 {
		return fmt.Errorf("the load was to begin %v ago: choose a time by which every machine has the command", late.Round(time.Second))
	}
	if need := time.Until(load.End()) + afterLoad; need > m.cfg.Limit {
		return fmt.Errorf("this load may take %v: play fewer phases at a time, or raise the limit of %v", need.Round(time.Second), m.cfg.Limit)
	}
	if m.room() > 1 {
		return errors.New("the nodes have more workers and RAM than the plan gives them: run setup without --roomy")
	}
	return m.step(ctx, "load", func(ctx context.Context, r *record) (summary string, err error) {
		r.Load = &load
		var watching sync.WaitGroup
		var watchErr error
		watching.Go(func() { watchErr = m.watch(ctx, r) })
		if m.plan.RealSize {
			watching.Go(func() { m.keepStoreOutOfRAM(ctx, load.End()) })
		}
		if m.cfg.Place == m.plan.firstClient() {
			watching.Go(func() { r.Faults = m.observePowerLosses(ctx, load) })
		}
		if m.role == roleClient {
			summary, err = m.send(ctx, r)
		} else {
			err = m.sufferFaults(ctx, r)
		}
		watching.Wait()
		return summary + describeUse(load, r.Use), errors.Join(err, watchErr)
	})
}

// send plays this client's share. The first client records the judged history beside it, whose failure must not cost the load.
func (m *Machine) send(ctx context.Context, r *record) (summary string, err error) {
	var judging sync.WaitGroup
	var judgeErr error
	judged, cancel := context.WithCancel(ctx)
	defer cancel()
	if m.cfg.Place == m.plan.firstClient() {
		judging.Go(func() { r.History, judgeErr = m.recordHistory(judged, *r.Load) })
	}
	summary, err = m.withShare(r, func(share *bench.Share) (err error) {
		r.Played, err = share.Play(ctx, *r.Load)
		return err
	})
	if r.Played == nil {
		cancel()
		judging.Wait()
		return summary + " ", err
	}
	judging.Wait()
	for _, phase := range m.plan.Merge(*r.Load, []*bench.Played{r.Played}) {
		all := phase.Rows[0]
		summary += fmt.Sprintf(" %s: %d requests, %d unserved, p99 %v ms.", phase.Name, all.Requests, all.Unserved, all.Latency.P99)
	}
	return summary + " ", errors.Join(err, judgeErr)
}

// evictEvery is how long a pack may stay in a page cache. A real store is some tens of times as large as its machines' RAM.
const evictEvery = 5 * time.Second

// keepStoreOutOfRAM evicts the files of this machine's store server from the page cache, again and again.
func (m *Machine) keepStoreOutOfRAM(ctx context.Context, until time.Time) {
	for m.plan.hasStore(m.cfg.Place) && time.Now().Before(until) {
		bench.EvictFolder(filepath.Join(m.dir, localcluster.RoleStore))
		if sleepUntil(ctx, time.Now().Add(evictEvery)) != nil {
			return
		}
	}
}

// processorUse has the shares of a machine's processor time in one part of a load. It includes the kernel's, and any other program's.
type processorUse struct {
	Busy float64 `json:"busy"`
	// Stolen is the time for which a virtual machine's host kept it from running.
	Stolen float64 `json:"stolen"`
}

// watch notes the use of the machine's processors and of its disk, at the end of each part of the load.
func (m *Machine) watch(ctx context.Context, r *record) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	var last procfs.CPUStat
	for i := range len(r.Load.Parts) + 1 {
		if err := sleepUntil(ctx, r.Load.StartOf(i)); err != nil {
			return err
		}
		stat, err := proc.Stat()
		if err := errors.Join(err, m.noteDisk(r)); err != nil {
			return err
		}
		if i > 0 {
			r.Use = append(r.Use, useBetween(last, stat.CPUTotal))
		}
		last = stat.CPUTotal
	}
	return nil
}

func useBetween(from, to procfs.CPUStat) processorUse {
	busySeconds := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }
	busy := busySeconds(to) - busySeconds(from)
	stolen := to.Steal - from.Steal
	all := busy + stolen + to.Idle + to.Iowait - from.Idle - from.Iowait
	if all <= 0 { // This process was kept from running for a whole part.
		return processorUse{}
	}
	return processorUse{Busy: busy / all, Stolen: stolen / all}
}

func describeUse(load bench.Load, use []processorUse) string {
	text := "Busy:"
	for i, u := range use {
		text += fmt.Sprintf(" %s %s", load.Parts[i].Name, percent(u.Busy))
	}
	return text
}

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }
