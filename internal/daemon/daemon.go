// Package daemon builds one node from its parts, starts them, and stops them.
//
// daemon.start lists the steps of a start. Each step may use what the earlier ones have made, and registers its own clean-up,
// which runs in the opposite order. startup.go has the main steps, and drain.go has the way a node stops.
// lone_router.go builds a router alone from some of the same steps.
// memory.go divides the node's RAM among its parts, which also sets the number of spare sandboxes.
//
// It may import every group but admin and lab.
package daemon

import (
	"cmp"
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
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/instance"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/logged"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/internal/sandbox/gvisor"
	"github.com/torpor-dev/torpor/internal/sandbox/headerproxy"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/support/handshakes"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
	"github.com/torpor-dev/torpor/internal/support/systemd"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog/gather"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
	"github.com/torpor-dev/torpor/internal/telemetry/overview"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// Config describes a node.
type Config struct {
	Name    string
	Machine string // Machine is as in actor.Node.
	Dir     string // Dir is the node's own folder.
	Keys    *trust.Keys
	Bin     string // Bin is the folder of the torpor program.

	Listen          string        // Listen is the HOST:PORT for clients.
	TLSCert, TLSKey string        // These name PEM files, if clients use TLS.
	Stall           time.Duration // Stall is the listener's StallTimeout. Zero means the default.
	PeerListen      string        // PeerListen is the HOST:PORT for other nodes.
	PeerAddr        string        // PeerAddr is the address that other nodes should dial.

	// Registry has the HOST:PORT of each etcd member. If it is empty, the node runs its own, under Dir.
	Registry []string
	// Cluster is the id in the join file, if that has one. The node then joins no other cluster.
	Cluster string
	// Store is a folder's path or an s3:// URL. If it is empty, the cluster's store servers are used.
	Store string
	// ColdStore is the s3:// URL of the cold tier's bucket. If it is empty, this node compacts cold actors in the store.
	ColdStore string
	// ColdAfter is how long an actor sleeps before it is cold. Zero means for ever.
	ColdAfter time.Duration
	// DirectReads lets the node read the files of a store server on its machine.
	DirectReads bool
	// ShareTemplates lets the node's actors share the host's cache of their template's files, and the memory that they began with.
	ShareTemplates bool
	// DenyEgress lists addresses and ranges that count as this machine's.
	DenyEgress []string
	// EgressRoots names a PEM file of private authorities, which may vouch for a server that gets egress headers.
	EgressRoots string
	// Without names the store servers that are lost for good, so that the node's start does not wait for them.
	Without []string
	// LocalNodes is how many nodes `torpor up` runs on this machine, or zero if this is the only one.
	LocalNodes int
	// Hurry runs collection, scrubbing, vacuum and repair with hardly a pause, so that a fault test meets their races.
	Hurry bool
	// StandIn makes what runs and saves guests in place of sandboxes. Only test/fleet sets it.
	StandIn func(store.Store) node.Runtime

	Workers         int
	Memory, Cache   int64 // These bound the node's RAM and its disk cache, in bytes.
	CheckpointEvery time.Duration
	// E2BBackground makes the E2B sandboxes that this node creates background actors.
	E2BBackground bool
	// TrustedProxies may tell a preview where its visitors are.
	TrustedProxies []net.IPNet
	Lease          time.Duration
	Log            *slog.Logger
	// GiveUp is closed when a stop is to wait no longer for guests that hang, or that cannot be saved.
	GiveUp <-chan struct{}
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

// daemon holds a node's parts.
type daemon struct {
	Config
	self    actor.Node
	metrics *metrics.Metrics
	// lifetime outlasts the context of Run, because saving the actors needs every part. It ends early, and
	// every part with it, if the registry turns out to be old, replaced or superseded.
	lifetime context.Context
	end      context.CancelFunc
	// cleanups are run, last first, when Run returns.
	cleanups []func() error
	// failed gets the error of any part that stops by itself. The node then stops.
	failed chan error
	// released is closed once this is known to be no restored cluster that waits for its operator.
	released chan struct{}

	// dir is the node's own folder. single is its store if that is a folder or a bucket, and otherwise nil.
	dir    *os.File
	single store.Scanner

	registry *registry.Registry
	// logged is the registry as the node uses it. It is nil in a cluster that has no keepers.
	logged *logged.Registry
	// nodesHaveLogs is set in a lone router whose cluster has keepers.
	nodesHaveLogs bool
	// addresses has those of the cluster's machines, which guests may not reach.
	addresses clusterAddresses

	store   store.Store
	tiered  *cold.Store // tiered is store, with the packs of the cold tier too.
	packKey *checkpoint.Key
	link    iopriority.Link
	warm    pagecache.Budget // warm keeps the kernel's cache of the node's files within warmMemory.
	// askRepair is the other end of repair.Config.Asked.
	askRepair chan chan<- struct{}
	// census finds the packs that lack copies. It is nil until repair has started, and if there are no store servers.
	census atomic.Pointer[repair.Census]
	// machines returns the machines that store an actor's packs. It returns none for a folder or a bucket.
	machines func(actor.UID) []string

	// inquiryWait is how long this node, as it starts, waits for another registry's writer to answer. A test raises it.
	inquiryWait time.Duration

	// logClient opens this node's logs. It is nil if the store has no keepers.
	logClient *nodelog.Client

	vault *vault.Vault
	proxy *headerproxy.Proxy

	// inTouch is set if the node reached the store and the registry at its last look. See cut_off.go.
	inTouch atomic.Bool

	// runtime is nil if Config.StandIn is set. nodeRuntime is what the node uses: runtime, or its stand-in.
	runtime     *instance.Runtime
	nodeRuntime node.Runtime
	// engine is the runtime's, or one that only reads.
	engine  *checkpoint.Engine
	node    *node.Node
	session *registry.Session
	drain

	router   *router.Router
	dialer   *peer.Dialer
	holdings *router.Holdings
	copier   *copier
	quotas   *workerQuotas

	// nodeNames has the names of the live nodes.
	nodeNames atomic.Pointer[[]string]
	// liveNodes has those nodes. Unlike the router, it may be asked while the node is starting.
	liveNodes atomic.Pointer[[]actor.Node]
	// board gathers the cluster's overview. It is nil until there is a router.
	board atomic.Pointer[overview.Board]
	logs  gather.Sources
	base  *base.Maker

	// listen returns the socket for clients. listener and server use it, from the time that serving is set.
	listen   func(addr string) (net.Listener, error)
	listener *listener.Listener
	server   *http.Server
	serving  atomic.Bool

	liveHeap   atomic.Int64 // liveHeap is the bytes that the last garbage collection left.
	processors cgroup.BusyMeter
}

func newDaemon(ctx context.Context, cfg Config) *daemon {
	d := &daemon{Config: cfg, metrics: metrics.New(), failed: make(chan error, 4), released: make(chan struct{})}
	d.listen = listener.Socket
	d.drainGrace = drainGrace
	d.callGrace = callGrace
	d.requestGrace = requestGrace
	d.closeGrace = closeGrace
	d.lookEvery = lookEvery
	d.inquiryWait = catalog.InquiryWait
	d.lifetime, d.end = context.WithCancel(context.WithoutCancel(ctx))
	d.self = actor.Node{
		Holder:    actor.Holder{Node: cfg.Name, Boot: rand.Uint64() | 1}, // A boot is never zero.
		Addr:      cfg.PeerAddr,
		Machine:   cfg.Machine,
		Workers:   cfg.Workers,
		Format:    actor.Format,
		Addresses: strings.Join(append([]string{network.OwnAddresses()}, cfg.DenyEgress...), " "),
	}
	d.addresses.Add(d.self.Addresses)
	return d
}

// Run serves until ctx ends, and then checkpoints every actor and cleans up.
// /healthz answers only once the node serves.
//
// A node that finds its registry old, replaced or superseded stops at once, and saves, deletes and answers nothing more.
func Run(ctx context.Context, cfg Config) error {
	d := newDaemon(ctx, cfg)
	return d.run(ctx, []step{d.start}, d.serveUntilStopped)
}

// step is one part of a start.
type step = func(context.Context) error

func takeSteps(ctx context.Context, steps []step) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// run takes the steps of a start, serves, and cleans up.
func (d *daemon) run(ctx context.Context, start []step, serve step) (err error) {
	defer d.end()
	defer func() { err = errors.Join(err, d.cleanUp()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(d.lifetime, cancel)
	err = takeSteps(ctx, append(start, serve))
	return cmp.Or(d.whyHalted(), err)
}

func (d *daemon) start(ctx context.Context) error {
	return takeSteps(ctx, []step{
		d.fitMemory,
		d.holdFolders,
		d.checkForm,
		d.startRegistry,
		d.keepPlace,
		d.requireFounded,
		d.refuseSecondCluster,
		d.keepRoster,
		d.startStore,
		d.joinTiers,
		d.loadDataKey,
		d.startCatalog,
		d.agreeOnFormat,
		d.findKeepers,
		d.startSecrets,
		d.startRuntime,
		d.startTenants,
		d.startNode,
		d.startRouter,
		d.startLog,
		d.startRepair,
		d.startReachWatch,
		d.exportGauges,
		d.startBaseTemplate,
		d.startCooling,
		d.startTimers,
		d.recordStart,
		d.recordForm,
		d.startAPI,
	})
}

func (d *daemon) serveUntilStopped(ctx context.Context) (err error) {
	d.Log.Info("serving", "listen", d.Listen, "workers", d.Workers, "drained", d.draining.Load())
	systemd.Ready()
	select {
	case <-ctx.Done():
	case <-d.lifetime.Done():
	case err = <-d.failed:
	}
	err = errors.Join(err, d.stop(err == nil))
	return cmp.Or(d.whyHalted(), err)
}

// haltWhenReplaced ends the node's lifetime as soon as its registry is found to be wrong, even during a start or a stop.
// That ends the collector, repair and every save, and closes every connection.
func (d *daemon) haltWhenReplaced() {
	select {
	case <-d.registry.Replaced():
		d.end()
		d.Log.Error("stopping at once, and saving nothing", "error", d.whyHalted())
	case <-d.lifetime.Done():
	}
}

// breakOffWhenHalted drops the answer of a request that has ended because the registry was found to be wrong.
// Such a request may end a moment before its connection is closed.
func (d *daemon) breakOffWhenHalted(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r)
		if d.whyHalted() != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

// whyHalted returns what is wrong with the registry, or nil.
func (d *daemon) whyHalted() error {
	if d.registry == nil {
		return nil
	}
	return d.registry.WhyReplaced()
}

func (d *daemon) cleanUp() (err error) {
	for _, cleanup := range slices.Backward(d.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}

// atExit registers a clean-up.
func (d *daemon) atExit(cleanup func() error) { d.cleanups = append(d.cleanups, cleanup) }

// background runs work until the node stops, and waits for it before what it depends on is closed.
func (d *daemon) background(work func(context.Context)) {
	ctx, cancel := context.WithCancel(d.lifetime)
	done := make(chan struct{})
	go func() {
		defer close(done)
		work(ctx)
	}()
	d.atExit(func() error {
		cancel()
		<-done
		return nil
	})
}

// watching returns a context for a watch. It ends with ctx until started is called, and then with the node.
func (d *daemon) watching(ctx context.Context) (_ context.Context, started func() bool) {
	watch, cancel := context.WithCancel(d.lifetime)
	d.atExit(func() error {
		cancel()
		return nil
	})
	return watch, context.AfterFunc(ctx, cancel)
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

// serveOn runs s in the background, until the node stops.
func (d *daemon) serveOn(l net.Listener, s *http.Server) {
	// If the lifetime ends, the connections close before their requests end, so that no handler's last words get out.
	serving, giveUp := context.WithCancel(context.WithoutCancel(d.lifetime))
	s.BaseContext = func(net.Listener) context.Context { return serving }
	context.AfterFunc(d.lifetime, func() {
		s.Close()
		giveUp()
	})
	go func() {
		if s.TLSConfig != nil {
			handshakes.Bound(s)
			d.failed <- s.ServeTLS(l, "", "")
		} else {
			d.failed <- s.Serve(l)
		}
	}()
	d.atExit(func() error {
		// Answers that are on their way get a second. Requests that are still held then get an error.
		defer time.AfterFunc(time.Second, giveUp).Stop()
		draining, cancel := context.WithTimeout(d.lifetime, 3*time.Second)
		defer cancel()
		_ = s.Shutdown(draining)
		return s.Close()
	})
}
