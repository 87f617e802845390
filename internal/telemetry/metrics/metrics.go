// Package metrics names what a node and its router count.
package metrics

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/torpor-dev/torpor/internal/telemetry/overview"
)

// Metrics has the series of one node. New gives each its name, labels and help text, and docs/monitoring.md explains them.
type Metrics struct {
	Wakes          *prometheus.CounterVec
	StrayWakes     *prometheus.CounterVec
	DeclinedWakes  prometheus.Counter
	WakeSeconds    *prometheus.HistogramVec
	Faults         *prometheus.CounterVec
	FaultSeconds   *prometheus.CounterVec
	LoadedBytes    *prometheus.CounterVec
	ImageBytes     *prometheus.CounterVec
	Sweeps         prometheus.Counter
	Checkpoints    prometheus.Counter
	SaveSeconds    *prometheus.HistogramVec
	SaveFailures   prometheus.Counter
	Fenced         *prometheus.CounterVec
	EgressRequests *prometheus.CounterVec
	Crashes        prometheus.Counter
	Rollbacks      prometheus.Counter
	SavingSeconds  prometheus.Counter
	Stops          *prometheus.CounterVec
	SetAside       prometheus.Counter
	Evictions      prometheus.Counter
	Fetches        prometheus.Counter
	RungWakes      *prometheus.CounterVec
	Fills          *prometheus.CounterVec
	Prefetches     *prometheus.CounterVec
	MoveSeconds    *prometheus.HistogramVec
	MoveFailures   prometheus.Counter
	Requests       *prometheus.CounterVec
	RequestSeconds *prometheus.HistogramVec
	QueueSeconds   *prometheus.HistogramVec

	// Recent has the latest events, for the dashboard.
	Recent overview.Recent

	registry *prometheus.Registry
	factory  promauto.Factory
}

// New returns metrics that are all zero.
func New() *Metrics {
	m := &Metrics{registry: prometheus.NewRegistry()}
	m.factory = promauto.With(m.registry)
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	counter := func(name, help string) prometheus.Counter {
		return m.factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	counters := func(name, help, label string, values ...string) *prometheus.CounterVec {
		vec := m.factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
		for _, v := range values {
			vec.WithLabelValues(v)
		}
		return vec
	}
	seconds := func(name, help, label string, values ...string) *prometheus.HistogramVec {
		buckets := prometheus.ExponentialBuckets(0.001, 2, 15)
		vec := m.factory.NewHistogramVec(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets}, []string{label})
		for _, v := range values {
			vec.WithLabelValues(v)
		}
		return vec
	}
	tiers := []string{"memory", "disk", "remote", "template"}
	m.Wakes = counters("torpor_wakes_total", "Actors woken, by where they were.", "from", tiers...)
	m.StrayWakes = counters("torpor_stray_wakes_total", "Those of the wakes whose packs are all on other machines.",
		"from", tiers...)
	m.DeclinedWakes = counter("torpor_declined_wakes_total", "Wakes left to other nodes, because this one was slower than they.")
	m.WakeSeconds = seconds("torpor_wake_seconds", "Time from getting a worker to a running guest.", "from", tiers...)
	m.Faults = counters("torpor_faults_total",
		"Reads of memory that a guest waited for, and of its disk, which include those made ahead.", "of", "memory", "disk")
	m.FaultSeconds = counters("torpor_fault_seconds_total", "The sum of the times that they took.", "of", "memory", "disk")
	m.LoadedBytes = counters("torpor_loaded_bytes_total",
		"Bytes given to guests: of memory at a fault, of memory ahead of need, and of disk.", "for", "memory", "ahead", "disk")
	m.ImageBytes = counters("torpor_image_bytes_total",
		"Bytes of guests' memory images: written (compressed), loaded, and lost to damage.", "what", "written", "loaded", "lost")
	m.Sweeps = counter("torpor_sweeps_total", "Times that all of a guest's memory was loaded, because its faults would have taken longer.")
	m.Checkpoints = counter("torpor_checkpoints_total", "Checkpoints committed.")
	m.SaveSeconds = seconds("torpor_save_seconds", "Time spent in each step of a save.", "step", "cut", "upload", "commit")
	m.SaveFailures = counter("torpor_save_failures_total", "Saves that failed, and left their changes for the next.")
	m.Fenced = counters("torpor_fenced_total", "Output of fenced incarnations that was kept in.",
		"kind", "answer", "outbound", "checkpoint")
	m.EgressRequests = counters("torpor_egress_requests_total", "Guests' requests to hosts that have egress headers.",
		"outcome", "sent", "refused", "no_secret", "untrusted_server", "quoted_secret")
	m.Crashes = counter("torpor_crashes_total", "Incarnations on this node that failed.")
	m.Rollbacks = counter("torpor_rollbacks_total", "Rollbacks that this node recorded, of its own actors or a dead node's.")
	m.SavingSeconds = counter("torpor_worker_saving_seconds_total",
		"Workers' time spent on a cut, waiting for a save, or waiting for the RAM that a save will free.")
	m.Evictions = counter("torpor_evictions_total", "Sleeping actors whose sandboxes were closed to make room.")
	m.Stops = counters("torpor_stops_total", "Times that a busy actor gave up its worker, by reason.",
		"reason", "blocked", "preempted", "loaded")
	m.SetAside = counter("torpor_waiting_lowered_total", "Times that a waiting actor was told to leave RAM.")
	m.RungWakes = counters("torpor_rung_wakes_total", "Wakes of actors that still had a sandbox, by its rung.",
		"rung", "frozen", "compressed", "parked")
	m.Fills = counters("torpor_fills_total", "Actors brought wholly into RAM ahead of a request, by the reason.",
		"reason", "hinted", "doubted", "expected", "costly")
	m.Prefetches = counters("torpor_prefetches_total", "Hints that reached this node, by what it made of them.",
		"outcome", "taken", "doubted", "refused")
	m.MoveSeconds = seconds("torpor_move_seconds", "Time to lower a guest, to start a frozen one for a hint, or to fill one.",
		"to", "compressed", "parked", "started", "frozen")
	m.MoveFailures = counter("torpor_move_failures_total", "Such moves that failed. Their actors wake from packs.")
	m.Fetches = counter("torpor_early_fetches_total",
		"Wakes that got their working set before their worker, because the link to the store was slow.")
	m.Requests = counters("torpor_requests_total", "Requests to actors that this router received, by outcome.",
		"code", "ok", "not_delivered", "overloaded", "unconfirmed", "interrupted")
	m.RequestSeconds = seconds("torpor_request_seconds", "Time from a request's arrival at this router to the start of its answer.",
		"kind", "call", "pause", "resume")
	m.QueueSeconds = seconds("torpor_queue_seconds",
		"Time that a request spent in a mailbox, that a wake waited for a worker, and that a stopped actor waited for its turn.",
		"queue", "mailbox", "worker", "turn")
	return m
}

// Counter exports a count that its caller keeps. Each scrape calls read.
func (m *Metrics) Counter(name, help string, read func() int64) {
	m.factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
}

// Gauge exports a level that its caller keeps. Each scrape calls read.
func (m *Metrics) Gauge(name, help string, read func() int64) {
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
}

// LabelledGauge is Gauge for one value of a label. Call it for each.
func (m *Metrics) LabelledGauge(name, help, label, value string, read func() int64) {
	options := prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{label: value}}
	m.factory.NewGaugeFunc(options, func() float64 { return float64(read()) })
}

// Seconds is Gauge for a duration.
func (m *Metrics) Seconds(name, help string, read func() time.Duration) {
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read().Seconds() })
}

// Timer is Counter for nanoseconds, which it exports as seconds.
func (m *Metrics) Timer(name, help string, read func() int64) {
	m.factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return time.Duration(read()).Seconds() })
}

// Register exports metrics whose labels come and go.
func (m *Metrics) Register(c prometheus.Collector) { m.registry.MustRegister(c) }

// Handler serves Prometheus text.
func (m *Metrics) Handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}
