package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// syncEvery is the time between two syncs of the probe. It is short enough to meet every stall that spoils a p99.
	syncEvery = 200 * time.Millisecond
	// A phase is called spoiled from this steal or this sync on. Both are judgements: see journal/true-benchmarks.md.
	spoilingSteal        = 0.02
	spoilingSync  Millis = 250
)

// Machine is how the machine fared in a phase, so that a spoiled run is seen as one.
type Machine struct {
	// Others is how many of the benchmark's cores were busy outside the cluster: with the kernel's threads, the twins,
	// the benchmark itself, and whatever else ran.
	Others float64 `json:"other_processors"`
	// Steal is the share of those cores' time that the machine's host took.
	Steal float64 `json:"steal_share"`
	// SlowestSync is that of a probe, which appends to a file in the cluster's folder.
	SlowestSync Millis `json:"slowest_sync_ms"`
	// SlowestLease is the longest that a request waited for its write to the registry.
	SlowestLease Millis `json:"slowest_lease_ms"`
}

// coreTimes are the seconds that the cores on which this process may run have spent since the machine started.
type coreTimes struct {
	busy, stolen, all float64
}

// readCoreTimes returns zero times if it cannot read them.
func readCoreTimes() (sum coreTimes) {
	var allowed unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return sum
	}
	stat, _ := fs.Stat()
	for core, c := range stat.CPU {
		if allowed.IsSet(int(core)) {
			busy := c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
			sum.busy += busy
			sum.stolen += c.Steal
			sum.all += busy + c.Steal + c.Idle + c.Iowait
		}
	}
	return sum
}

// BusySeconds returns for how long the cores on which this process may run have been busy since the machine started, in steps of 10 ms.
func BusySeconds() float64 { return readCoreTimes().busy }

// machineBetween describes the time between two readings. It returns nil unless the benchmark started the cluster.
func (t *target) machineBetween(before, after usage, samples []Sample) *Machine {
	if t.syncs == nil || after.machine.all <= before.machine.all {
		return nil
	}
	busy := (after.machine.busy - before.machine.busy) / after.at.Sub(before.at).Seconds()
	m := &Machine{
		Others:      max(0, busy-after.processorsSince(before)),
		Steal:       max(0, after.machine.stolen-before.machine.stolen) / (after.machine.all - before.machine.all),
		SlowestSync: t.syncs.slowest(before.at, after.at),
	}
	for _, s := range samples {
		m.SlowestLease = max(m.SlowestLease, s.Timing["lease"])
	}
	return m
}

// syncProbe appends to a file and syncs it, as a log does, and remembers how long each sync took.
type syncProbe struct {
	cancel context.CancelFunc
	ended  chan error

	mu    sync.Mutex
	syncs []timedSync // syncs is guarded by mu.
}

// timedSync is one sync. Its end is zero while it is in progress.
type timedSync struct {
	start, end time.Time
}

// startSyncProbe probes the disk that holds dir. Its file has no name, so it leaves nothing behind.
func startSyncProbe(dir string) (*syncProbe, error) {
	f, err := os.CreateTemp(dir, "sync-probe-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &syncProbe{cancel: cancel, ended: make(chan error, 1)}
	go func() { p.ended <- errors.Join(p.probe(ctx, f), f.Close()) }()
	return p, nil
}

func (p *syncProbe) probe(ctx context.Context, f *os.File) error {
	record := make([]byte, 512)
	for sleepUntil(ctx, time.Now().Add(syncEvery)) == nil {
		p.mu.Lock()
		p.syncs = append(p.syncs, timedSync{start: time.Now()})
		p.mu.Unlock()
		_, err := f.Write(record)
		err = errors.Join(err, f.Sync())
		p.mu.Lock()
		p.syncs[len(p.syncs)-1].end = time.Now()
		p.mu.Unlock()
		if err != nil {
			return fmt.Errorf("probe the disk: %w", err)
		}
	}
	return nil
}

// slowest returns the time of the slowest sync that was in progress between two moments.
func (p *syncProbe) slowest(from, to time.Time) (slowest Millis) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.syncs {
		if s.end.IsZero() {
			s.end = time.Now()
		}
		if s.start.Before(to) && s.end.After(from) {
			slowest = max(slowest, millis(s.end.Sub(s.start)))
		}
	}
	return slowest
}

func (p *syncProbe) stop() error {
	p.cancel()
	return <-p.ended
}

func (r *Report) machineTable() Table {
	t := Table{Title: "The machine"}
	t.Add("phase", "cores: cluster", "all else", "steal", "slowest sync ms", "slowest lease ms")
	for _, p := range r.Phases {
		if m := p.Machine; m != nil {
			t.Add(p.Name, tenthsOrDash(p.Processors), tenthsOrDash(m.Others), fmt.Sprintf("%.1f%%", 100*m.Steal), m.SlowestSync, m.SlowestLease)
		}
	}
	return t
}

// machineRemarks names the phases that the machine has probably spoiled.
func (r *Report) machineRemarks() (lines []string) {
	for _, p := range r.Phases {
		if p.Machine == nil {
			continue
		}
		if p.Machine.Steal >= spoilingSteal {
			lines = append(lines, fmt.Sprintf("%q may be spoiled: the host took %.0f%% of the cores' time.", p.Name, 100*p.Machine.Steal))
		}
		if p.Machine.SlowestSync >= spoilingSync {
			lines = append(lines, fmt.Sprintf("%q may be spoiled: the disk stalled for %v ms, perhaps under the cluster's own writes.",
				p.Name, p.Machine.SlowestSync))
		}
	}
	return lines
}
