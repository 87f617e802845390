package pager

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The host's kernel maps watched memory one page at a time, and other memory 16 at a time. The first costs a language
// server 250 ms for its heap, even though all of that is in RAM. The second costs a guest that jumps about more than it
// saves, and the neighbours of each touched page then count as used, which spoils the next wake's working set.
// So a guest that has been swept stays watched until it shows that it is walking over much of its memory.
const (
	// It is looked at after each walkCheck, and is walking if it has mapped walkPages more pages each time, walkChecks times
	// in a row. A thread that does nothing but map pages does 2,700 in that time.
	walkCheck  = 5 * time.Millisecond
	walkPages  = 1500
	walkChecks = 2
	// watchFor bounds the looking. The wake is over by then.
	watchFor = time.Second
)

// unwatchAfterSweep is unwatchIfWhole, once the guest is walking or watchFor has passed. It does nothing if ctx ends first.
func (p *Pager) unwatchAfterSweep(ctx context.Context) {
	pids := p.oneProcessPerSpace()
	mapped := mappedPages(pids)
	for checks, end := 0, time.Now().Add(watchFor); checks < walkChecks && time.Now().Before(end); checks++ {
		if wait.Sleep(ctx, walkCheck) != nil {
			return
		}
		before := mapped
		mapped = mappedPages(pids)
		if mapped-before < walkPages {
			checks = -1
		}
	}
	p.unwatchIfWhole()
}

// oneProcessPerSpace returns a host process for each of the guest's address spaces.
func (p *Pager) oneProcessPerSpace() (pids []int) {
	if p.Processes == nil {
		return nil
	}
	for _, pid := range p.Processes() {
		// Each of a guest's threads on the host is a process, so most share their memory with another.
		lastSeen := pids[max(0, len(pids)-8):]
		if !slices.ContainsFunc(lastSeen, func(other int) bool { return sameMemory(pid, other) }) {
			pids = append(pids, pid)
		}
	}
	return pids
}

// mappedPages counts the pages in the page tables of some processes. One that has gone has none.
func mappedPages(pids []int) (pages int) {
	for _, pid := range pids[:min(len(pids), maxSpaces)] {
		var size, resident int
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
		_, _ = fmt.Sscan(string(text), &size, &resident)
		pages += resident
	}
	return pages
}

// unwatchIfWhole stops watching the guest's memory if no page of it is absent.
func (p *Pager) unwatchIfWhole() {
	// The lock keeps a lowering from making pages absent meanwhile. The mappings that follow a lowering must stay watched.
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.absent.Load() > 0 {
		return
	}
	p.spacesMu.Lock()
	defer p.spacesMu.Unlock()
	for _, s := range p.spaces {
		s.unwatch()
	}
}
