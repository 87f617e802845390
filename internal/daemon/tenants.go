package daemon

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/service/webhook"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// One node is the steward: it measures what tenants store, shares out their workers, and delivers events.
// It keeps nothing that lasts, and no harm is done if two nodes take themselves for it.

// These are judgements.
const (
	// The steward looks at the tenants once in stewardEvery, and at their copies of templates and their deleted actors once in retireEvery.
	stewardEvery = 2 * time.Second
	retireEvery  = time.Minute
	// measuredPerSecond is about how many records it reads, for all the tenants together. A tenant counts for at least leastMeasured.
	measuredPerSecond = 10_000
	leastMeasured     = 200
)

// startTenants follows the tenants, and takes on this node's part in serving them.
func (d *daemon) startTenants(ctx context.Context) error {
	d.copier = &copier{d: d, running: make(chan struct{}, copiesAtOnce)}
	d.quotas = &workerQuotas{d: d, wanted: make(chan struct{}, 1)}
	hooks := webhook.Config{Registry: d.registry, Key: d.webhookKey(), Leads: d.isSteward, Dial: d.dialFor, Roots: d.proxy.Roots, Log: d.Log}
	d.onceReleased(func(ctx context.Context) { webhook.Run(ctx, hooks) })
	d.background(d.tendTenants)
	return d.watchTenants(ctx)
}

func (d *daemon) watchTenants(ctx context.Context) error {
	watch, started := d.watching(ctx)
	defer started()
	return d.registry.Tenants().Watch(watch)
}

func (d *daemon) webhookKey() webhook.Key { return d.packKey.Derive("webhooks") }

// stewardName returns the last live node by name. The first ones have other duties.
func (d *daemon) stewardName() string {
	names := d.nodeNames.Load()
	if names == nil || len(*names) == 0 {
		return ""
	}
	return (*names)[len(*names)-1]
}

func (d *daemon) isSteward() bool { return d.stewardName() == d.Name }

// dialFor connects to a HOST:PORT that a tenant's guests could reach. If the tenant is zero, an admin has
// named the address, and it counts as if it were in an --allow-egress.
func (d *daemon) dialFor(ctx context.Context, t actor.Tenant, address string) (net.Conn, error) {
	allow := t.Ceiling.AllowEgress
	if t.Name == "" {
		allow = []string{address}
	}
	return network.DialFor(ctx, allow, &d.addresses.Machines, address)
}

// tendTenants does the steward's regular work until ctx ends. While there are no tenants, it makes no call.
func (d *daemon) tendTenants(ctx context.Context) {
	due := map[string]time.Time{}
	var retired time.Time
	var spentBy int64
	for wait.Sleep(ctx, stewardEvery) == nil {
		if !d.isSteward() || len(d.registry.Tenants().Known()) == 0 {
			continue
		}
		err := d.measureStored(ctx, due)
		if time.Since(retired) > retireEvery {
			var folding error
			spentBy, folding = d.registry.Tenants().FoldSpent(ctx, spentBy)
			err = errors.Join(err, folding)
			retired = time.Now()
			err = errors.Join(err, d.registry.Templates().RetireCopies(ctx))
		}
		if err != nil && ctx.Err() == nil {
			d.Log.Warn("cannot add up what tenants have used", "error", err)
		}
	}
}

// measureStored marks the tenants that store more than their quotas, and no others. due has when each is to be measured next, by its id.
// Each gets an equal part of measuredPerSecond, so a large one does not make the small ones late.
func (d *daemon) measureStored(ctx context.Context, due map[string]time.Time) error {
	tenants := d.registry.Tenants()
	bounded := slices.DeleteFunc(slices.Collect(maps.Values(tenants.Known())), func(a registry.Account) bool { return a.Quotas.Stored == 0 })
	maps.DeleteFunc(due, func(_ string, at time.Time) bool { return time.Now().After(at) })
	for _, a := range bounded {
		if _, later := due[a.ID]; later {
			continue
		}
		usage, err := tenants.Usage(ctx, a.Tenant)
		if err != nil {
			return err
		}
		records := usage.Actors + usage.Templates
		due[a.ID] = time.Now().Add(measuringInterval(records, int64(len(bounded))))
		if a.Full == (usage.Stored > a.Quotas.Stored) {
			continue
		}
		if _, err := tenants.Update(ctx, a.Name, func(t *actor.Tenant) {
			t.Full = t.ID == a.ID && t.Quotas.Stored != 0 && usage.Stored > t.Quotas.Stored
		}); err != nil {
			return err
		}
	}
	return nil
}

// measuringInterval returns how long a tenant of so many records rests, if it is one of so many tenants.
func measuringInterval(records, tenants int64) time.Duration {
	const longest = 5 * time.Minute // With 2,000,000 actors in all, this still keeps to measuredPerSecond.
	return min(time.Duration(max(records, leastMeasured)*tenants)*(time.Second/measuredPerSecond), longest)
}
