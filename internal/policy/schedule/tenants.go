package schedule

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// This file shares the workers among tenants. The actors of no tenant count as one more.
//
// The next worker goes to the tenant that has the fewest, and among equals to the one that got its last the longest ago.
// So a tenant with one request waits for one turn to end, however many another has sent. A tenant that is alone gets all the workers,
// but for one that has a quota: that gets no more than this node has permits for.

// Owner is the tenant of an actor.
type Owner struct {
	Tenant string
	// Quota is how many workers the tenant may have in the whole cluster, or 0 for any number.
	Quota int
}

// tenantTally is what one Plan knows of a tenant.
type tenantTally struct {
	running, inLine int
	lastGrant       time.Time
	rationed        bool          // rationed is set if the tenant has a quota.
	heldBack        int           // heldBack counts its waiters that lack a permit.
	atWork          bool          // atWork is set if it has work in progress.
	hasWake         [classes]bool // hasWake is set for each class of which lineUp has met a wake.
}

// SetPermits says how many workers a tenant that has a quota may have here. Until then it may have none.
func (t *Table[K]) SetPermits(tenant string, n int) {
	if t.permits == nil {
		t.permits = map[string]int{}
	}
	t.permits[tenant] = n
	if n == 0 {
		delete(t.permits, tenant)
	}
}

// Claims returns one for each tenant that wants or has permits here, by name.
func (t *Table[K]) Claims() []actor.WorkerClaim {
	claims := map[string]actor.WorkerClaim{}
	for tenant, n := range t.permits {
		claims[tenant] = actor.WorkerClaim{Tenant: tenant, Holds: n}
	}
	for _, e := range t.entries {
		if e.Quota == 0 || !e.Wants {
			continue
		}
		c := claims[e.Tenant]
		c.Tenant, c.Quota = e.Tenant, e.Quota
		if !e.Idle {
			c.Wants++
		}
		if e.hasWorker() {
			c.InUse++
		}
		c.Holds = max(c.Holds, c.InUse)
		claims[e.Tenant] = c
	}
	return slices.SortedFunc(maps.Values(claims), func(a, b actor.WorkerClaim) int { return cmp.Compare(a.Tenant, b.Tenant) })
}

// LacksPermits reports whether the last Plan held back some of a tenant's actors for its quota.
func (t *Table[K]) LacksPermits(tenant string) bool {
	tally := t.tenants[tenant]
	return tally != nil && tally.heldBack > 0
}

// countTenants sets t.tenants, and the owner of each entry.
func (t *Table[K]) countTenants(c *tally[K]) {
	t.tenants = nil
	hasTenant := func(e *entry[K]) bool { return e.Tenant != "" }
	if !slices.ContainsFunc(c.waiting, hasTenant) && !slices.ContainsFunc(c.busy, hasTenant) && !slices.ContainsFunc(c.idle, hasTenant) {
		return
	}
	t.tenants = map[string]*tenantTally{}
	for _, e := range t.entries {
		e.owner = t.tenants[e.Tenant]
		if e.owner == nil {
			e.owner = new(tenantTally)
			t.tenants[e.Tenant] = e.owner
		}
		e.owner.rationed = e.owner.rationed || e.Wants && e.Quota > 0
		if e.hasWorker() {
			e.owner.running++
		}
		if e.granted.After(e.owner.lastGrant) {
			e.owner.lastGrant = e.granted
		}
	}
}

// holdBackUnpermitted takes the waiters that lack a permit out of the line.
func (t *Table[K]) holdBackUnpermitted(c *tally[K]) {
	c.waiting = slices.DeleteFunc(c.waiting, func(e *entry[K]) bool {
		lacksPermit := e.Quota > 0 && e.place.nth >= t.permits[e.Tenant]
		if lacksPermit {
			e.owner.heldBack++
		}
		return lacksPermit
	})
}

// keepQuotas has a tenant's actors give up their workers: to its own waiters that lack permits, and for permits that this node has lost.
// The idle ones go first, and then those whose turns have lasted longest.
func (t *Table[K]) keepQuotas(c *tally[K]) {
	owed := map[*tenantTally]int{}
	for tenant, tally := range t.tenants {
		if n := tally.heldBack + max(tally.running-t.permits[tenant], 0); tally.rationed && n > 0 {
			owed[tally] = n
		}
	}
	if len(owed) == 0 {
		return
	}
	slices.SortStableFunc(c.busy, func(a, b *entry[K]) int { return a.granted.Compare(b.granted) })
	for _, e := range slices.Concat(c.idle, c.busy) {
		if owed[e.owner] == 0 {
			continue
		}
		owed[e.owner]--
		if e.Idle {
			e.order = Yield
		} else {
			e.turn.Wanted, e.turn.Ending = true, true
		}
	}
}

// aheadOf returns how many wakes get a worker before a new one of a tenant's. isAhead says which would, if there were no tenants.
func (t *Table[K]) aheadOf(tenant string, isAhead func(*entry[K]) bool) int {
	own := 0
	others := map[string]int{}
	for _, e := range t.entries {
		switch {
		case !isAhead(e):
		case e.Tenant == tenant:
			own++
		default:
			others[e.Tenant]++
		}
	}
	ahead := own
	for _, n := range others {
		ahead += min(n, own+1)
	}
	return ahead
}
