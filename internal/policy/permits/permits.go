// Package permits shares each tenant's quota of workers among the nodes.
//
// A node lets only as many of a tenant's actors run as it has permits for. It claims them from one node's Ledger, and renews its claim
// while it has any. The ledger counts a permit as taken until the node says that it has given it up,
// so it never gives out more than the quota. It stores nothing: a new ledger learns what each node holds from its next claim.
package permits

import (
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// These are judgements.
const (
	// RenewEvery is how often a node renews its claims. One that is silent for claimLife has lost its permits.
	RenewEvery = 100 * time.Millisecond
	claimLife  = 5 * time.Second
	// turn is how long a node keeps its place if there are fewer permits than nodes that want one.
	turn = time.Second
)

// Ledger knows which nodes have permits. The zero value is ready, and it is safe for concurrent use.
type Ledger struct {
	mu sync.Mutex
	// lines has the nodes of each tenant, in the order of their turns.
	lines map[string][]*holder
}

// holder is one node's row for one tenant.
type holder struct {
	node         string
	wants, holds int
	heard        time.Time
	since        time.Time // since is when it last had no permit.
}

// Grant returns how many permits a node has from now on.
func (l *Ledger) Grant(node string, c actor.WorkerClaim, now time.Time) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lines == nil {
		l.lines = map[string][]*holder{}
	}
	line := slices.DeleteFunc(l.lines[c.Tenant], func(h *holder) bool { return now.Sub(h.heard) > claimLife })
	i := slices.IndexFunc(line, func(h *holder) bool { return h.node == node })
	if i < 0 {
		i = len(line)
		line = append(line, &holder{node: node})
	}
	own := line[i]
	own.wants, own.heard = c.Wants, now
	if own.holds == 0 {
		own.since = now
	}
	if now.Sub(own.since) > turn {
		own.since = now
		line = append(slices.Delete(line, i, i+1), own)
	}

	free := c.Quota + own.holds
	for _, h := range line {
		free -= h.holds
	}
	share, unwanted := shareOf(own, line, c.Quota)
	granted := max(min(share, free), 0)
	if c.Wants > 0 {
		// A node gets some that nobody wants, so that most of its wakes find a permit there already.
		granted = max(min(share+unwanted/(len(line)+1), free), granted)
	}
	// A node keeps what nobody wants, since its idle actors would otherwise give up their workers for nothing.
	granted = max(granted, min(c.InUse, share+unwanted, free))
	own.holds = max(granted, c.Holds)
	l.lines[c.Tenant] = slices.DeleteFunc(line, func(h *holder) bool { return h.holds == 0 && h.wants == 0 })
	if len(l.lines[c.Tenant]) == 0 {
		delete(l.lines, c.Tenant)
	}
	return granted
}

// shareOf deals a quota out to a line, a permit at a time, until each has what it wants.
// It returns what one of them gets, and what is left.
func shareOf(own *holder, line []*holder, quota int) (share, left int) {
	left = quota
	wanting := slices.Clone(line)
	for round := 0; left > 0 && len(wanting) > 0; round++ {
		wanting = slices.DeleteFunc(wanting, func(h *holder) bool { return h.wants <= round })
		served := wanting[:min(left, len(wanting))]
		left -= len(served)
		if slices.Contains(served, own) {
			share++
		}
	}
	return share, left
}
