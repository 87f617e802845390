package main

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// leastIdle is the part of the processors' time that must be idle for another job to start. With 4% idle, the
	// heaviest scenarios missed their deadlines, whatever their weight. This much is a cautious guess: see journal/test-queue.md.
	// A fifth would save about three minutes of a whole run, if no test then fails by chance: see journal/shorter-suite.md.
	leastIdle = 0.3
	// leastAvailable is the part of the RAM that must be available.
	leastAvailable = 0.25
	// loadPeriod is the time over which the processors are watched.
	loadPeriod = time.Second
)

// load says what the machine is short of. Jobs can take more than the table says, and other programs and the host take some too.
type load struct{ cores, ram bool }

// A loadMeter watches the machine. What it cannot read, it takes to be plentiful.
type loadMeter struct {
	at    time.Time
	times processorTimes
	// spareCores is what was idle beyond leastIdle in the last period, less the claims that have been granted since.
	spareCores float64
	shortOfRAM bool
}

// shortages is asked about a job that is about to start. If there are cores for it, they count as taken.
func (m *loadMeter) shortages(cores float64) load {
	if time.Since(m.at) >= loadPeriod {
		m.measure()
	}
	if m.spareCores < 0 {
		return load{cores: true, ram: m.shortOfRAM}
	}
	m.spareCores -= cores
	return load{ram: m.shortOfRAM}
}

func (m *loadMeter) measure() {
	fs, _ := procfs.NewDefaultFS()
	stat, _ := fs.Stat()
	times := ownTimes(stat)
	spareSeconds := times.idle - m.times.idle - leastIdle*(times.all-m.times.all)
	m.spareCores = spareSeconds / time.Since(m.at).Seconds()
	m.at, m.times = time.Now(), times

	memory, err := fs.Meminfo()
	m.shortOfRAM = err == nil && float64(*memory.MemAvailable) < leastAvailable*float64(*memory.MemTotal)
}

// processorTimes are in seconds.
type processorTimes struct{ idle, all float64 }

// ownTimes adds up the times of the processors on which this process may run.
func ownTimes(stat procfs.Stat) (sum processorTimes) {
	var own unix.CPUSet
	_ = unix.SchedGetaffinity(0, &own) // This fails only on a machine of over 1,024 processors.
	for number, c := range stat.CPU {
		if own.IsSet(int(number)) {
			sum.idle += c.Idle + c.Iowait
			sum.all += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		}
	}
	return sum
}
