// Package daemon builds one node from its parts, starts them, and stops them.
//
// Run lists the steps of a start. Each step may use what the earlier ones have made, and registers its own clean-up,
// which runs in the opposite order. startup.go has the main steps, and drain.go has the way a node stops.
// memory.go divides the node's RAM among its parts, which also sets the number of spare sandboxes.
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
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/instance"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/sandbox/gvisor"
	"github.com/torpor-dev/torpor/internal/sandbox/headerproxy"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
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
	// Store is a folder's path or an s3:// URL. If it is empty, the cluster's store servers are used.
	Store string
	// DirectReads lets the node read the files of a store server on its machine.
	DirectReads bool
	// ShareTemplates lets the node's actors share the host's cache of their template's files.
	ShareTemplates bool
	// DenyEgress lists addresses and ranges that count as this machine's.
	DenyEgress []string
	// EgressRoots names a PEM file of private authorities, which may vouch for a server that gets egress headers.
	EgressRoots string
	// Hurry runs collection, scrubbing, vacuum and repair with hardly a pause, so that a fault test meets their races.
	Hurry bool
	// StandIn makes what runs and saves guests in place of sandboxes. Only test/fleet sets it.
	StandIn func(store.Store) node.Runtime

	Workers         int
	Memory, Cache   int64 // These bound the node's RAM and its disk cache, in bytes.
	CheckpointEvery time.Duration
	// E2BBackground makes the E2B sandboxes that this node creates background actors.
	E2BBackground bool
	Lease         time.Duration
	Log           *slog.Logger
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
	// lifetime outlasts the context of Run, because saving the actors needs every part.
	lifetime context.Context
	// cleanups are run, last first, when Run returns.
	cleanups []func() error
	// failed gets the error of any part that stops by itself. The node then stops.
	failed chan error

	registry *registry.Registry
	// addresses has those of the cluster's machines, which guests may not reach.
	addresses clusterAddresses

	store   store.Store
	packKey *checkpoint.Key
	link    iopriority.Link
	warm    pagecache.Budget // warm keeps the kernel's cache of the node's files within warmMemory.
	// machines returns the machines that store an actor's packs. It returns none for a folder or a bucket.
	machines func(actor.UID) []string

	vault *vault.Vault
	proxy *headerproxy.Proxy

	// runtime is nil if Config.StandIn is set. nodeRuntime is what the node uses: runtime, or its stand-in.
	runtime     *instance.Runtime
	nodeRuntime node.Runtime
	node        *node.Node
	session     *registry.Session
	drain

	router *router.Router
	// nodeNames has the names of the live nodes.
	nodeNames atomic.Pointer[[]string]
	// board gathers the cluster's overview. It is nil until there is a router.
	board atomic.Pointer[overview.Board]
	logs  gather.Sources
	base  *base.Maker

	// listener and server are those for clients.
	listener *listener.Listener
	server   *http.Server
}

func newDaemon(lifetime context.Context, cfg Config) *daemon {
	d := &daemon{Config: cfg, metrics: metrics.New(), lifetime: lifetime, failed: make(chan error, 4)}
	d.self = actor.Node{
		Holder:    actor.Holder{Node: cfg.Name, Boot: rand.Uint64() | 1}, // A boot is never zero.
		Addr:      cfg.PeerAddr,
		Machine:   cfg.Machine,
		Workers:   cfg.Workers,
		Addresses: strings.Join(append([]string{network.OwnAddresses()}, cfg.DenyEgress...), " "),
	}
	d.addresses.Add(d.self.Addresses)
	return d
}

// Run serves until ctx ends, and then checkpoints every actor and cleans up.
// /healthz answers only once the node serves.
func Run(ctx context.Context, cfg Config) (err error) {
	lifetime, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	d := newDaemon(lifetime, cfg)
	defer func() {
		for _, cleanup := range slices.Backward(d.cleanups) {
			err = errors.Join(err, cleanup())
		}
	}()
	steps := []func(context.Context) error{
		d.startRegistry,
		d.keepRoster,
		d.startStore,
		d.loadDataKey,
		d.startCatalog,
		d.startSecrets,
		d.startRuntime,
		d.startNode,
		d.startRouter,
		d.startRepair,
		d.exportGauges,
		d.startBaseTemplate,
		d.startTimers,
		d.recordStart,
		d.startAPI,
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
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
	serving, giveUp := context.WithCancel(d.lifetime)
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
		draining, cancel := context.WithTimeout(d.lifetime, 3*time.Second)
		defer cancel()
		_ = s.Shutdown(draining)
		return s.Close()
	})
}
