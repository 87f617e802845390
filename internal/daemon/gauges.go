package daemon

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// So many nodes examine the registry's members and the store's servers, and the rest leave them alone.
	examiners = 2
	// They do so when they are scraped, and at most this often.
	examineEvery = time.Second
	examineFor   = 20 * time.Second
)

func (d *daemon) exportGauges(context.Context) error {
	m := d.metrics
	m.Gauge("torpor_router_held_requests", "Requests that this router holds, and that have not been delivered.", func() int64 { return int64(d.router.Held()) })
	m.Gauge("torpor_nodes", "Nodes that have a lease, as far as this one knows.", func() int64 { return int64(len(d.router.Nodes())) })
	m.Seconds("torpor_lease_seconds", "This node's --lease.", func() time.Duration { return d.Lease })
	m.Seconds("torpor_lease_age_seconds", "Time since the registry last renewed this node's lease.", d.session.Age)
	m.Counter("torpor_lease_lapses_total", "Times that this node found its lease gone.", d.session.Lapses.Load)
	m.Gauge("torpor_draining", "1 while this node drains, or is drained.", func() int64 { return one(d.draining.Load()) })
	m.Gauge("torpor_drain_actors_left", "Actors that a drain has still to hand over.", func() int64 {
		load, _ := d.node.Load(d.life) // it cannot fail
		return one(load.Draining) * int64(load.Left)
	})
	m.Gauge("torpor_store_link_waiting", "Transfers that wait for their turn on the link to the store.", d.link.Waiting.Load)
	m.Timer("torpor_store_link_wait_seconds_total", "The sum of the times that they have waited.", d.link.Waited.Load)

	e := &examiner{d: d, wanted: make(chan struct{}, 1)}
	m.Register(e)
	d.background(e.run)
	return nil
}

func one(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

var (
	memberLabels = []string{"role", "name"}
	memberUp     = prometheus.NewDesc("torpor_member_up", "1 if a registry member or a store server serves.", memberLabels, nil)
	memberSize   = prometheus.NewDesc("torpor_member_size_bytes", "A registry member's quota, or a store server's disk.", memberLabels, nil)
	memberFree   = prometheus.NewDesc("torpor_member_free_bytes", "How much of that it may still fill.", memberLabels, nil)
	memberFull   = prometheus.NewDesc("torpor_member_full", "1 if a store server, or the store's folder, has no room for a pack.", memberLabels, nil)
)

// examiner speaks for the processes that Prometheus has no credentials for. A scrape never waits: it gets what the last one asked for.
type examiner struct {
	d      *daemon
	wanted chan struct{}
	found  atomic.Pointer[[]actor.Member]
}

func (e *examiner) run(ctx context.Context) {
	for {
		select {
		case <-e.wanted:
			found := e.examine(ctx)
			e.found.Store(&found)
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(examineEvery):
		case <-ctx.Done():
		}
	}
}

// examine finds nothing while the registry does not answer. The leases' ages show that.
func (e *examiner) examine(ctx context.Context) []actor.Member {
	if names := slices.Sorted(slices.Values(*e.d.live.Load())); !slices.Contains(names[:min(examiners, len(names))], e.d.Name) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, examineFor)
	defer cancel()
	registry, _ := e.d.registry.Members(ctx)
	stores, _ := e.d.stores(ctx)
	return slices.Concat(registry, stores)
}

func (e *examiner) Describe(out chan<- *prometheus.Desc) {
	out <- memberUp
	out <- memberSize
	out <- memberFree
	out <- memberFull
}

func (e *examiner) Collect(out chan<- prometheus.Metric) {
	select {
	case e.wanted <- struct{}{}:
	default:
	}
	found := e.found.Load()
	if found == nil {
		return
	}
	seen := map[[2]string]bool{} // members that are joining have no names yet, and a repeat would fail the scrape
	for _, m := range *found {
		key := [2]string{m.Role, m.Name}
		if seen[key] {
			continue
		}
		seen[key] = true
		out <- prometheus.MustNewConstMetric(memberUp, prometheus.GaugeValue, float64(one(m.State != "down")), key[:]...)
		if m.Role == "store" {
			out <- prometheus.MustNewConstMetric(memberFull, prometheus.GaugeValue, float64(one(m.State == "full")), key[:]...)
		}
		if m.Size > 0 {
			out <- prometheus.MustNewConstMetric(memberSize, prometheus.GaugeValue, float64(m.Size), key[:]...)
			out <- prometheus.MustNewConstMetric(memberFree, prometheus.GaugeValue, float64(m.Free), key[:]...)
		}
	}
}
