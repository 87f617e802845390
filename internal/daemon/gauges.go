package daemon

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// healthCheckers is how many nodes examine the etcd members and the store servers. They are the first nodes by name.
	healthCheckers = 2
	// examineEvery is the least time between two examinations. A node makes one only after a scrape.
	examineEvery = time.Second
	// examineFor bounds one examination.
	examineFor = 20 * time.Second
)

func (d *daemon) exportGauges(context.Context) error {
	m := d.metrics
	m.Gauge("torpor_router_held_requests", "Requests that this router holds, and that have not been delivered.",
		func() int64 { return int64(d.router.Held()) })
	m.Gauge("torpor_nodes", "Nodes that have a lease, as far as this one knows.", func() int64 { return int64(len(d.router.Nodes())) })
	m.Seconds("torpor_lease_seconds", "This node's --lease.", func() time.Duration { return d.Lease })
	m.Seconds("torpor_lease_age_seconds", "Time since the registry last renewed this node's lease.", d.session.Age)
	m.Counter("torpor_lease_lapses_total", "Times that this node found its lease gone.", d.session.Lapses.Load)
	m.Gauge("torpor_draining", "1 while this node drains, or is drained.", func() int64 { return boolToInt(d.draining.Load()) })
	m.Gauge("torpor_drain_actors_left", "Actors that a drain has still to hand over.", func() int64 {
		load, _ := d.node.Load(d.lifetime) // It never fails.
		return boolToInt(load.Draining) * int64(load.Left)
	})
	m.Gauge("torpor_store_link_waiting", "Transfers that wait for their turn on the link to the store.", d.link.Waiting.Load)
	m.Timer("torpor_store_link_wait_seconds_total", "The sum of the times that they have waited.", d.link.Waited.Load)

	e := &healthCollector{d: d, wanted: make(chan struct{}, 1)}
	m.Register(e)
	d.background(e.run)
	return nil
}

func boolToInt(b bool) int64 {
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
	memberFull   = prometheus.NewDesc("torpor_member_full",
		"1 if a store server, or the store's folder, has no room for a pack.", memberLabels, nil)
)

// healthCollector exports the health of the processes that Prometheus has no credentials for.
// A scrape never waits: it asks for an examination, and gets the result of the previous one.
type healthCollector struct {
	d      *daemon
	wanted chan struct{}
	found  atomic.Pointer[[]actor.Member]
}

func (e *healthCollector) run(ctx context.Context) {
	for {
		select {
		case <-e.wanted:
			found := e.examine(ctx)
			e.found.Store(&found)
		case <-ctx.Done():
			return
		}
		_ = wait.Sleep(ctx, examineEvery)
	}
}

// examine finds nothing while the registry does not answer. The leases' ages show that.
func (e *healthCollector) examine(ctx context.Context) []actor.Member {
	names := slices.Sorted(slices.Values(*e.d.nodeNames.Load()))
	if !slices.Contains(names[:min(healthCheckers, len(names))], e.d.Name) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, examineFor)
	defer cancel()
	registry, _ := e.d.registry.Members(ctx)
	stores, _, _ := e.d.stores(ctx)
	return slices.Concat(registry, stores)
}

func (e *healthCollector) Describe(out chan<- *prometheus.Desc) {
	out <- memberUp
	out <- memberSize
	out <- memberFree
	out <- memberFull
}

func (e *healthCollector) Collect(out chan<- prometheus.Metric) {
	select {
	case e.wanted <- struct{}{}:
	default:
	}
	found := e.found.Load()
	if found == nil {
		return
	}
	// Members that are joining have no names yet, and a repeated series would fail the scrape.
	seen := map[[2]string]bool{}
	for _, m := range *found {
		key := [2]string{m.Role, m.Name}
		if seen[key] {
			continue
		}
		seen[key] = true
		out <- prometheus.MustNewConstMetric(memberUp, prometheus.GaugeValue, float64(boolToInt(m.State != "down")), key[:]...)
		if m.Role == "store" {
			out <- prometheus.MustNewConstMetric(memberFull, prometheus.GaugeValue, float64(boolToInt(m.State == "full")), key[:]...)
		}
		if m.Size > 0 {
			out <- prometheus.MustNewConstMetric(memberSize, prometheus.GaugeValue, float64(m.Size), key[:]...)
			out <- prometheus.MustNewConstMetric(memberFree, prometheus.GaugeValue, float64(m.Free), key[:]...)
		}
	}
}
