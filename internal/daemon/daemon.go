// Package daemon wires the parts of one node together.
//
// It and the packages below it may import every group but admin and lab.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/gateway/api"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/instance"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/sandbox/gvisor"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/templatemount"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/support/systemd"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog/gather"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
	"github.com/torpor-dev/torpor/internal/telemetry/overview"
	"github.com/torpor-dev/torpor/internal/template/base"
)

const (
	// The disk cache leaves this share of its bound for its folders, and for files on their way out.
	cacheSlack = 16
)

// Config describes a node.
type Config struct {
	Name    string
	Machine string // see actor.Node
	Dir     string
	Keys    *trust.Keys
	Bin     string // the folder of the torpor program

	Listen          string        // HOST:PORT of the front door
	TLSCert, TLSKey string        // PEM files, if it speaks TLS
	Stall           time.Duration // see listener.Listener; zero for the default
	PeerListen      string        // HOST:PORT for other nodes
	PeerAddr        string        // the same, as they should dial it

	// Registry lists members' HOST:PORT. If it is empty, the node runs its own, under Dir.
	Registry []string
	// Store is a folder's path or an s3:// URL. If it is empty, the cluster's store servers are used.
	Store string
	// DirectReads lets the node read the files of a store server on its machine.
	DirectReads bool
	// ShareTemplates lets the node's actors share the host's cache of their template's files.
	ShareTemplates bool
	// DenyEgress lists addresses and ranges that count as this machine's.
	DenyEgress []string
	// Hurry has collection, scrubbing, vacuum and repair hardly rest, so that a fault test meets their races.
	Hurry bool
	// StandIn makes what runs and saves guests in place of sandboxes. Only test/fleet sets it.
	StandIn func(store.Store) node.Runtime

	Workers         int
	Memory, Cache   int64
	CheckpointEvery time.Duration
	Lease           time.Duration
	Log             *slog.Logger
}

// Check says what this host lacks, and how to mend it.
func Check(bin string) error {
	if err := gvisor.Check(filepath.Join(bin, "sandbox")); err != nil {
		return err
	}
	return volume.Check()
}

// Clean removes what a killed node left behind for dir.
func Clean(dir string) error {
	return errors.Join(gvisor.Clean(filepath.Join(dir, "sandboxes")), volume.Clean(filepath.Join(dir, "volumes")))
}

// daemon is a node's parts, in the order in which they start.
type daemon struct {
	Config
	self    actor.Node
	metrics *metrics.Metrics
	// life outlasts the context of Run, because saving the actors needs every part.
	life   context.Context
	undo   []func() error
	failed chan error

	registry *registry.Registry
	store    store.Store
	packKey  *checkpoint.Key
	link     iopriority.Link
	machines func(actor.UID) []string
	inside   inside
	runtime  *instance.Runtime
	guests   node.Runtime // runtime, or its stand-in
	node     *node.Node
	session  *registry.Session
	router   *router.Router
	logs     gather.Sources
	base     *base.Maker
	live     atomic.Pointer[[]string]       // the nodes' names
	board    atomic.Pointer[overview.Board] // set once there is a router
	front    *listener.Listener
	server   *http.Server // of the front door
	drain
}

// Run serves until ctx ends, and then checkpoints every actor and cleans up.
// /healthz answers only once the node serves.
func Run(ctx context.Context, cfg Config) (err error) {
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	d := &daemon{Config: cfg, metrics: metrics.New(), life: life, failed: make(chan error, 4),
		self: actor.Node{Holder: actor.Holder{Node: cfg.Name, Boot: rand.Uint64() | 1}, Addr: cfg.PeerAddr, Machine: cfg.Machine, Workers: cfg.Workers}}
	d.self.Addresses = strings.Join(append([]string{network.OwnAddresses()}, cfg.DenyEgress...), " ")
	d.inside.Add(d.self.Addresses)
	defer func() {
		for _, undo := range slices.Backward(d.undo) {
			err = errors.Join(err, undo())
		}
	}()
	for _, start := range []func(context.Context) error{d.startRegistry, d.keepRoster, d.startStore, d.loadDataKey, d.startCatalog, d.startRuntime, d.startNode, d.startRepair, d.exportGauges, d.offerBase, d.startTimers, d.recordStart, d.startAPI} {
		if err := start(ctx); err != nil {
			return err
		}
	}
	d.Log.Info("serving", "listen", cfg.Listen, "workers", cfg.Workers, "drained", d.draining.Load())
	systemd.Ready()
	select {
	case <-ctx.Done():
	case err = <-d.failed:
	case <-d.registry.Replaced():
		err = registry.ErrReplaced
	}
	return errors.Join(err, d.stop(err == nil))
}

func (d *daemon) atExit(undo func() error) { d.undo = append(d.undo, undo) }

// background runs work until the node stops, and waits for it before what it depends on is closed.
func (d *daemon) background(work func(context.Context)) {
	ctx, cancel := context.WithCancel(d.life)
	done := make(chan struct{})
	go func() {
		defer close(done)
		work(ctx)
	}()
	d.atExit(func() error { cancel(); <-done; return nil })
}

// watching returns a context for a watch. It ends with ctx until started is called, and then with the node.
func (d *daemon) watching(ctx context.Context) (_ context.Context, started func() bool) {
	watch, cancel := context.WithCancel(d.life)
	d.atExit(func() error { cancel(); return nil })
	return watch, context.AfterFunc(ctx, cancel)
}

func (d *daemon) startRegistry(ctx context.Context) (err error) {
	addrs, remember := d.Registry, d.Dir
	if len(addrs) == 0 {
		m, err := server.Start(ctx, server.Config{Name: d.Name, Dir: filepath.Join(d.Dir, "registry"), Listen: "127.0.0.1:0", Keys: d.Keys, Log: d.Log})
		if err != nil {
			return fmt.Errorf("start the registry: %w", err)
		}
		d.atExit(m.Close)
		go func() {
			<-m.Done()
			d.failed <- errors.New("the registry has stopped")
		}()
		addrs, remember = []string{m.Addr()}, ""
		if err := d.catchUp(ctx, addrs); err != nil {
			return err
		}
	}
	if d.registry, err = registry.ConnectAsWitness(ctx, addrs, d.Keys, remember, d.witness().ReadStore, d.Log); err != nil {
		return fmt.Errorf("reach the registry: %w", err)
	}
	d.atExit(d.registry.Close)
	d.background(func(ctx context.Context) { d.inside.follow(ctx, d.registry.Addrs) })
	return nil
}

func (d *daemon) startStore(ctx context.Context) (err error) {
	if d.Store != "" {
		d.machines = func(actor.UID) []string { return nil }
		d.store, err = store.Open(ctx, d.Store)
		return err
	}
	copies := replica.New(d.Keys, d.Machine, d.Log)
	copies.Lister = d.registry.Stores
	copies.ShortCircuit = d.DirectReads
	// A folder or a bucket gets no such order. Their delays vary too much to tell when a link is full.
	copies.Link, copies.Disk = &d.link, new(iopriority.Link)
	d.metrics.Counter("torpor_store_held_total", "Transfers that waited for their turn on the link to the store.", d.link.Held.Load)
	d.atExit(func() error { copies.Close(); return nil })
	d.store = copies
	d.machines = copies.Machines
	watch, started := d.watching(ctx)
	defer started()
	return d.registry.WatchStores(watch, func(servers []actor.StoreServer) {
		copies.SetServers(servers)
		for _, s := range servers {
			d.inside.note(d.life, s.Addr, s.Addresses)
		}
	})
}

func (d *daemon) stray(uid actor.UID) bool {
	machines := d.machines(uid)
	return len(machines) > 0 && !slices.Contains(machines, d.Machine)
}

// local returns the test of whether a pack is as near as the disk cache is, or nil if none is.
// A folder outside the node's own may be anywhere.
func (d *daemon) local() func(actor.PackID) bool {
	if copies, ok := d.store.(*replica.Store); ok {
		return copies.Local
	}
	if filepath.Dir(d.Store) == filepath.Clean(d.Dir) {
		return func(actor.PackID) bool { return true }
	}
	return nil
}

func (d *daemon) startRuntime(ctx context.Context) error {
	if d.StandIn != nil {
		d.guests = d.StandIn(d.store)
		return nil
	}
	// The first node sets the features that guests see, for good, so that any node can resume any guest.
	features, err := d.registry.Agree(ctx, "cpu-features", strings.Join(gvisor.PortableCPUFeatures(), ","))
	if err != nil {
		return err
	}
	rt := &instance.Runtime{Machines: &d.inside.Machines, Agent: filepath.Join(d.Bin, "torpor-agent"), Metrics: d.metrics, Log: d.Log}
	rt.Engine, err = checkpoint.NewEngine(checkpoint.Config{Store: d.store, Key: d.packKey, Local: d.local(), LocalIsWarm: d.Store == "", Dir: filepath.Join(d.Dir, "cache"),
		CacheBytes: d.Cache - d.Cache/cacheSlack, MemoryBytes: d.engineMemory(), WarmBytes: d.warmMemory(), Log: d.Log})
	if err != nil {
		return err
	}
	d.atExit(rt.Engine.Close)
	d.background(rt.Engine.KeepRoom)
	if rt.Volumes, err = volume.NewHost(filepath.Join(d.Dir, "volumes"), d.Log); err != nil {
		return err
	}
	d.atExit(rt.Volumes.Close)
	if d.ShareTemplates {
		rt.Templates = templatemount.NewPool(templatemount.Config{Volumes: rt.Volumes, Open: rt.OpenTemplate, Log: d.Log})
		d.atExit(rt.Templates.Close)
	}
	// Images have no names, so only a crash while one is made leaves a file here.
	rt.ImageDir = filepath.Join(d.Dir, "images")
	if err := errors.Join(os.RemoveAll(rt.ImageDir), os.Mkdir(rt.ImageDir, 0o700)); err != nil {
		return err
	}
	rt.Sandboxes, err = gvisor.NewPool(gvisor.Config{Builds: filepath.Join(d.Bin, "sandbox"), Dir: filepath.Join(d.Dir, "sandboxes"),
		Spares: d.spares(), CPUFeatures: strings.Split(features, ","), Log: d.Log})
	if err != nil {
		return err
	}
	d.atExit(rt.Sandboxes.Close)
	d.runtime = rt
	d.guests = rt

	m, stats := d.metrics, rt.Engine.Stats
	m.Counter("torpor_store_fetched_bytes_total", "Bytes read from the store.", func() int64 { return stats().Fetched })
	m.Counter("torpor_store_stored_bytes_total", "Bytes written to the store, for one copy.", func() int64 { return stats().Stored })
	m.Counter("torpor_compacted_bytes_total", "Those of them that had not changed, and that compaction copied.", func() int64 { return stats().Compacted })
	m.Counter("torpor_store_reads_total", "Reads sent to the store.", func() int64 { return stats().StoreReads })
	m.Counter("torpor_cache_read_bytes_total", "Bytes read from this node's disk cache.", func() int64 { return stats().CacheRead })
	m.Gauge("torpor_cache_bytes", "Size of this node's disk cache.", func() int64 { return stats().CacheBytes })
	m.Gauge("torpor_shared_file_bytes", "RAM that caches templates' files, for all of this node's actors.", rt.Templates.Cached)
	m.Gauge("torpor_unsaved_bytes", "Changed pages that wait for a checkpoint.", func() int64 { return stats().UnsavedBytes })
	return nil
}

func (d *daemon) startNode(ctx context.Context) error {
	passed, err := crashPoint()
	if err != nil {
		return err
	}
	d.self.Build = d.guests.NewestBuild()
	if retired, err := d.registry.BuildRetired(ctx, d.self.Build); err != nil {
		return err
	} else if retired {
		return fmt.Errorf("this node's newest sandbox build, %s, is retired: install a newer Torpor here", d.self.Build)
	}
	cfg := node.Config{Self: d.self.Holder, Registry: d.registry, Runtime: d.guests, PlanFork: forks{d}.PlanFork, Workers: d.Workers,
		Memory: d.Memory, CheckpointEvery: d.CheckpointEvery, Link: link{d}, Stray: d.stray, HandOver: d.handOver, OutputKey: d.outputKey(), Passed: passed, Metrics: d.metrics, Log: d.Log}
	if d.StandIn != nil {
		cfg.Link = nil
	}
	d.node = node.New(cfg)
	if d.StandIn == nil {
		d.keepMemory()
	}
	d.stayDrained()
	if err := d.serve(d.withOutput(d.withOverview(peer.NewServer(host{d.node, d}, d.Keys.ResumingTLS(), d.Lease, d.Log))), d.PeerListen); err != nil {
		return err
	}
	if err := d.join(ctx); err != nil {
		return fmt.Errorf("join the cluster: %w", err)
	}
	d.atExit(func() error {
		leaving, cancel := context.WithTimeout(d.life, time.Second)
		defer cancel()
		_ = d.session.Leave(leaving) // or else it runs out
		return nil
	})

	dialer := peer.NewDialer(d.Keys.ResumingTLS(), d.Lease)
	d.router = router.New(router.Config{Self: d.self.Holder, Registry: d.registry, Machines: d.machines, Forks: forks{d},
		Lapsed: d.session.Lapsed, Lease: d.Lease, Metrics: d.metrics, Log: d.Log,
		Reach: func(n actor.Node) peer.Node {
			if n.Holder == d.self.Holder {
				return host{d.node, d}
			}
			return dialer.Node(n.Addr)
		}})
	d.startOverview(dialer)
	d.logs = d.logSources(dialer)
	watch, started := d.watching(ctx)
	defer started()
	return d.registry.WatchNodes(watch, func(nodes []actor.Node) {
		names := make([]string, len(nodes))
		for i, n := range nodes {
			names[i] = n.Node
			d.inside.note(d.life, n.Addr, n.Addresses)
		}
		d.live.Store(&names)
		dialer.SetCount(len(nodes))
		d.router.SetNodes(nodes)
	})
}

func (d *daemon) startAPI(ctx context.Context) error {
	tokens := token.New(d.Keys, d.registry.Tokens())
	d.background(tokens.Run)
	s := &http.Server{
		Handler: api.New(api.Config{EnvKey: d.packKey.Derive("environment variables"),
			Tokens: tokens, Memory: d.requestMemory(), Registry: d.registry, Router: d.router,
			CheckLimits: instance.CheckLimits,
			Overview:    d.board.Load().Get, Logs: d.logs, Build: d.buildTemplate, Base: d.base, Members: d.members, Draining: d.draining.Load, Metrics: d.metrics, Log: d.Log}),
	}
	s.Handler = d.seeOff(s.Handler)
	front, err := d.openDoor(ctx, s)
	if err != nil {
		return err
	}
	d.front = front
	d.server = s
	d.serveOn(front, s)
	return nil
}

func (d *daemon) serve(s *http.Server, addr string) error {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return cannotListen(err)
	}
	d.serveOn(l, s)
	return nil
}

func cannotListen(err error) error {
	return fmt.Errorf("%w: stop what uses that port, or choose another", err)
}

func (d *daemon) serveOn(l net.Listener, s *http.Server) {
	serving, giveUp := context.WithCancel(d.life)
	s.BaseContext = func(net.Listener) context.Context { return serving }
	go func() {
		if s.TLSConfig != nil {
			d.failed <- s.ServeTLS(l, "", "")
		} else {
			d.failed <- s.Serve(l)
		}
	}()
	d.atExit(func() error {
		// Answers that are on their way get a second. Requests that are still held then get an error.
		defer time.AfterFunc(time.Second, giveUp).Stop()
		draining, cancel := context.WithTimeout(d.life, 3*time.Second)
		defer cancel()
		_ = s.Shutdown(draining)
		return s.Close()
	})
}
