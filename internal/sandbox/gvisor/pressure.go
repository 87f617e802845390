package gvisor

import (
	"fmt"
	"maps"
	"math/bits"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
)

// This file keeps one guest from taking so much of the machine's memory, threads or descriptors that the node fails.

// machineFull is the reason that a guest is given when it loses a process because the whole machine is short of memory.
const machineFull = "the node's machine had no more"

var errMachineFull = fmt.Errorf("%w: %s", ErrOutOfMemory, machineFull)

// poolCapacity is what all sandboxes together may take. Limits are ceilings, so their sum may be
// far more than the machine has. The rest is for the node, which dies if it cannot start a thread.
func poolCapacity(machine cgroup.Capacity) cgroup.Capacity {
	// The node keeps an eighth of the RAM, but at least 256 MiB and at most half, and a quarter of the threads.
	reserved := min(max(machine.Bytes/8, 256<<20), machine.Bytes/2)
	return cgroup.Capacity{Bytes: machine.Bytes - reserved, Threads: machine.Threads / 4 * 3}
}

// checkPoolEvery is how many bytes a guest grows by between two checks of the whole pool's memory.
const checkPoolEvery = 32 << 20

// killProcessTimeout is how long a guest may take to give up a process. It stops growing as soon as it hears,
// so this only bounds what a sentry that does not answer can do. It is a guess, far above what we have seen.
const killProcessTimeout = 10 * time.Second

// killIfFull is for what the node cannot mend by keeping its guests within Room, such as one guest that is larger than the machine.
// It has the guest that is most to blame lose its largest process, for as long as the pool is about to run out of memory. The
// kernel would kill too, but only a whole sandbox, and only after it has evicted every program's text, which it may
// read in and evict again for minutes. journal/hogs.md has the measurements.
func (p *Pool) killIfFull() {
	p.killMu.Lock()
	defer p.killMu.Unlock()
	for victim := p.victimIfFull(); victim != nil; victim = p.victimIfFull() {
		timeout := time.AfterFunc(killProcessTimeout, func() { victim.fail(errMachineFull) })
		if err := victim.killLargestProcess(machineFull); err != nil {
			victim.fail(errMachineFull)
		}
		victim.spurt.Store(nil)
		timeout.Stop()
	}
}

// spurtGap is how long a guest must not have grown by checkPoolEvery for its growth to count as over. It is a judgement.
const spurtGap = 10 * time.Second

// A spurt is a guest's growth since it last kept its size for spurtGap. Pages that only come back into RAM are no growth.
type spurt struct {
	bytes int64
	until time.Time
}

// recentGrowth returns the bytes of the guest's spurt, unless that is over.
func (s *Sandbox) recentGrowth() int64 {
	if last := s.spurt.Load(); last != nil && time.Now().Before(last.until) {
		return last.bytes
	}
	return 0
}

// noteGrowth adds to the guest's spurt, or begins one.
func (s *Sandbox) noteGrowth(bytes int64) {
	s.spurt.Store(&spurt{bytes: s.recentGrowth() + bytes, until: time.Now().Add(spurtGap)})
}

// victimIfFull returns the guest that is most to blame for a full pool, or nil if the pool has enough left.
// What a guest has just grown by counts four times, so one that keeps its size goes first only if it is far larger.
func (p *Pool) victimIfFull() (victim *Sandbox) {
	sizes, sum := p.sizes()
	if sum <= p.fullMark() {
		return nil
	}
	var most int64
	for s, resident := range sizes {
		if blame := resident + 3*min(s.recentGrowth(), resident); blame > most {
			victim = s
			most = blame
		}
	}
	return victim
}

// sizes returns the RAM of each guest, and that of all with their sandboxes.
func (p *Pool) sizes() (sizes map[*Sandbox]int64, sum int64) {
	const perSandbox = 9 << 20 // This is about what a sandbox holds besides its guest's memory.
	p.mu.Lock()
	live := slices.Collect(maps.Keys(p.live))
	p.mu.Unlock()
	sizes = make(map[*Sandbox]int64, len(live))
	for _, s := range live {
		if s.started.Load() && s.Err() == nil {
			sizes[s], _ = s.pager.Size()
			sum += sizes[s] + perSandbox
		}
	}
	return sizes, sum
}

// fullMark is the size past which the pool is full.
func (p *Pool) fullMark() int64 {
	capacity := p.capacity.Bytes
	return capacity - min(max(capacity/16, 128<<20), capacity/4)
}

// Room returns how much RAM the guests should hold at most, for none to lose a process. held is what they hold now.
// It allows for other programs on the machine, and leaves guests something to grow by until the node has stopped them.
func (p *Pool) Room(held int64) int64 {
	const mostSlack = 4 << 30 // Sixteen guests that each take a GiB a second need this until they are stopped.
	room := p.fullMark()
	fs, _ := procfs.NewDefaultFS()
	if info, err := fs.Meminfo(); err == nil && info.MemAvailableBytes != nil {
		room = min(room, held+int64(*info.MemAvailableBytes))
	}
	return room - min(room/3, mostSlack)
}

// setOOMScore tells the host's kernel to kill the largest guest first, if it must kill. By itself it goes by what a
// process has mapped, and a guest can hold any amount with none of it mapped.
func (s *Sandbox) setOOMScore(resident int64) {
	const (
		baseScore   = 200      // The launcher gives this to every sandbox.
		maxExtra    = 800      // The kernel's highest score is 1000.
		smallGuest  = 32 << 20 // A guest below this size gets no more.
		perDoubling = 75
	)
	score := int64(min(perDoubling*bits.Len64(uint64(resident/smallGuest)), maxExtra))
	if s.oomScore.Swap(score) != score {
		s.sentry.withPid(func(pid int) {
			_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), fmt.Append(nil, baseScore+score), 0)
		})
	}
}

// reserveDescriptors keeps a sixteenth of the sentry's descriptors from its guest, or gives them
// back. A save and a restore need a few, however many files the guest has open.
func (s *sentry) reserveDescriptors(hold bool) {
	s.withPid(func(pid int) {
		var limit unix.Rlimit
		if unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit) != nil {
			return // The sentry is dying.
		}
		limit.Cur = limit.Max
		if hold {
			limit.Cur -= limit.Max / 16
		}
		_ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil)
	})
}

// withPid calls do unless the sentry has been reaped, after which its pid may be another's.
func (s *sentry) withPid(do func(pid int)) {
	s.reaping.Lock()
	defer s.reaping.Unlock()
	if !s.reaped {
		do(s.pid)
	}
}
