package daemon

import (
	"context"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/permits"
)

// claimTimeout is how long a node waits for the steward before it goes by its own part of each quota. It is a judgement.
const claimTimeout = 3 * time.Second

// workerQuotas gets this node its permits, and gives out those of all nodes while it is the steward. It implements node.Tenants.
type workerQuotas struct {
	d      *daemon
	ledger permits.Ledger
	// wanted has a value when an actor has begun to wait for a worker.
	wanted chan struct{}
}

func (q *workerQuotas) Of(id actor.ID) actor.Tenant {
	return q.d.registry.Tenants().Known().Of(id).Tenant
}

func (q *workerQuotas) WantPermits() {
	select {
	case q.wanted <- struct{}{}:
	default:
	}
}

// grant answers a node's claims.
func (q *workerQuotas) grant(from peer.Claims) (map[string]int, error) {
	granted := map[string]int{}
	for _, c := range from.Claims {
		granted[c.Tenant] = q.ledger.Grant(from.Node, c, time.Now())
	}
	return granted, nil
}

// keepClaiming renews the node's claims until ctx ends. It sends nothing while no tenant with a quota has work here.
func (q *workerQuotas) keepClaiming(ctx context.Context, dialer *peer.Dialer) {
	var renew <-chan time.Time
	var last []actor.WorkerClaim
	var refused map[string]bool // refused has the tenants that last got less than they wanted. To ask sooner would not help them.
	for {
		isDue := false
		select {
		case <-ctx.Done():
			return
		case <-q.wanted:
		case <-renew:
			isDue, renew = true, nil
		}
		claims := withReleases(q.d.node.Claims(), last)
		isUrgent := func(c actor.WorkerClaim) bool { return c.Wants > c.Holds && !refused[c.Tenant] }
		if len(claims) == 0 || !isDue && renew != nil && !slices.ContainsFunc(claims, isUrgent) {
			continue
		}
		granted := q.ask(ctx, dialer, claims)
		q.d.node.SetPermits(granted)
		last = claims
		refused = map[string]bool{}
		for _, c := range claims {
			refused[c.Tenant] = granted[c.Tenant] < c.Wants
		}
		renew = time.After(permits.RenewEvery)
	}
}

// withReleases adds an empty claim for each tenant of which the node held permits at its last claim, and now wants none.
func withReleases(claims, last []actor.WorkerClaim) []actor.WorkerClaim {
	for _, old := range last {
		if old.Holds+old.Wants > 0 && !slices.ContainsFunc(claims, func(c actor.WorkerClaim) bool { return c.Tenant == old.Tenant }) {
			claims = append(claims, actor.WorkerClaim{Tenant: old.Tenant})
		}
	}
	return claims
}

// ask returns what the steward grants. If that does not answer, each node takes an equal part of each quota, and at least one permit.
// A tenant may then have too many workers for a while, which is better than none.
func (q *workerQuotas) ask(ctx context.Context, dialer *peer.Dialer, claims []actor.WorkerClaim) map[string]int {
	question := peer.Claims{Node: q.d.Name, Claims: claims}
	nodes := q.d.router.Nodes()
	steward := q.d.stewardName()
	if steward == q.d.Name {
		granted, _ := q.grant(question)
		return granted
	}
	if i := slices.IndexFunc(nodes, func(n actor.Node) bool { return n.Node == steward }); i >= 0 {
		ctx, cancel := context.WithTimeout(ctx, claimTimeout)
		defer cancel()
		if granted, err := peer.PermitsQuestion.Ask(ctx, dialer, nodes[i].Addr, question); err == nil {
			return granted
		}
	}
	granted := map[string]int{}
	for _, c := range claims {
		granted[c.Tenant] = min(c.Quota, max(c.Quota/max(len(nodes), 1), c.Holds, 1))
	}
	return granted
}
