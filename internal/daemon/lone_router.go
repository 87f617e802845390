package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/api"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// A lone router is a node's gateway and router, without the rest. It has no actors, no lease and no folder, and nobody calls it
// but clients. It reads the store, so that it checks the registry as a node does. See journal/lone-routers.md.

// These are judgements.
const (
	// askNodesEvery is the rest after a node has failed a question.
	askNodesEvery = 20 * time.Millisecond
	// askNodeTimeout is how long a node has for a question that needs no work.
	askNodeTimeout = time.Second
	// firstDialTimeout is how long the first node has to open a tunnel. It doubles, so a frozen node costs little, and slow ones get time.
	firstDialTimeout = 500 * time.Millisecond
	// quietConnection is how long a connection must have been idle before a router that has been replaced closes it.
	quietConnection = 10 * time.Second
	// routerEngineMemory is for the few checkpoints that a router opens.
	routerEngineMemory = 64 << 20
)

// Succession is how a lone router takes over from an earlier process, and gives way to a later one.
type Succession struct {
	// Listen returns the earlier process's socket, or a new one.
	Listen func(addr string) (net.Listener, error)
	// Ready is called once this process serves.
	Ready func() error
	// AwaitSuccessor returns true once a later process serves. It returns false once ctx has ended, and none can come.
	AwaitSuccessor func(ctx context.Context) bool
}

type loneRouter struct {
	*daemon
	ownName    string
	succession Succession
	// departures counts the times that a node has lost its lease, and 1 for the start. A node has since been steady for settled of them.
	departures, settled atomic.Int64
	departed            chan struct{}
}

// RunRouter serves as a lone router until ctx ends, or until it has been replaced and its last connection has ended.
// It ignores the fields of cfg that are about actors, peers and folders.
func RunRouter(ctx context.Context, cfg Config, s Succession) (err error) {
	r := &loneRouter{ownName: cfg.Name, succession: s, departed: make(chan struct{}, 1)}
	cfg.Name = "router " + cfg.Name // A node may have the same name.
	r.daemon = newDaemon(ctx, cfg)
	r.listen = s.Listen
	steps := []step{
		r.holdFolders,
		r.startRegistry,
		r.requireFounded,
		r.startStore,
		r.joinTiers,
		r.readDataKey,
		r.awaitNodesFormat,
		r.followCatalog,
		r.startSecrets,
		r.watchTenants,
		r.startEngine,
		r.startRouting,
		r.startGateway,
	}
	return r.run(ctx, steps, r.serveUntilLeft)
}

func (r *loneRouter) readDataKey(ctx context.Context) (err error) {
	if r.Store == "" {
		servers, err := r.registry.Stores().List(ctx)
		if err == nil && len(servers) == 0 {
			return errors.New("the cluster has no store servers: give the --store that its nodes have")
		}
	}
	for warned := time.Now(); ; {
		r.packKey, err = datakey.Load(ctx, r.store.(store.ObjectStore), r.Keys)
		if isVerdict(err) || errors.Is(err, datakey.ErrNone) || errors.Is(err, actor.ErrTooNew) || wait.Sleep(ctx, checkRetry) != nil {
			return wrap("load the data key", cmp.Or(ctx.Err(), err))
		}
		if time.Since(warned) >= checkWarning {
			r.Log.Warn("waiting to read the data key from the store", "error", err)
			warned = time.Now()
		}
	}
}

func wrap(action string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", action, err)
}

// awaitNodesFormat returns once the cluster has a format that this program can write. Only a node raises it.
func (r *loneRouter) awaitNodesFormat(ctx context.Context) error {
	for told := false; ; told = true {
		err := r.registry.CheckSameFormat(ctx)
		if !errors.Is(err, kv.ErrEarlierFormat) {
			return err
		}
		if !told {
			r.Log.Warn("this router waits until a node of its format has started", "error", err)
		}
		_ = wait.Sleep(ctx, olderNodePoll) // If ctx has ended, the next try fails.
	}
}

// followCatalog makes sure that the registry is not old, now and whenever it has been out of touch.
func (r *loneRouter) followCatalog(ctx context.Context) error {
	w := r.newCatalogWriter()
	if err := r.untilChecked(ctx, w, w.Begin); err != nil {
		return err
	}
	if w.SharesStore {
		r.registry.Catalog().HoldMarks()
	}
	r.background(func(ctx context.Context) {
		if err := w.VouchForMarks(ctx); err != nil {
			r.registry.Disown(err)
		}
	})
	return r.registry.CheckFormat(ctx) // The registry is now known not to be old.
}

// startEngine makes an engine that only reads. A fork of a sleeping actor needs one.
func (r *loneRouter) startEngine(context.Context) (err error) {
	r.engine, err = checkpoint.NewEngine(checkpoint.Config{
		OnlyReads: true, Store: r.store, Cold: r.tiered, Key: r.packKey, MemoryBytes: routerEngineMemory, Log: r.Log,
	})
	if err == nil {
		r.atExit(r.engine.Close)
	}
	return err
}

// startRouting makes the router, and keeps it told of the live nodes.
func (r *loneRouter) startRouting(ctx context.Context) error {
	r.dialer = peer.NewDialer(registry.RecordCodec{}, r.Keys.ResumingTLS(), r.Lease)
	r.holdings = router.AskForHoldings(r.dialer)
	r.makeRouter(r.recovering)
	r.nodesHaveLogs = r.Store == ""
	if r.nodesHaveLogs {
		r.registry.NodeLogs().SetHooks(registry.LogHooks{WarnHolder: r.warnHolder})
	}
	r.noteDeparture()
	err := r.watchNodes(ctx, func(_ context.Context, nodes []actor.Node) {
		leased := map[actor.Holder]bool{}
		for _, n := range nodes {
			leased[n.Holder] = true
		}
		for _, n := range r.router.Nodes() {
			if !leased[n.Holder] {
				r.noteDeparture()
			}
		}
	})
	r.background(r.settleDepartures)
	r.background(r.keepAnnouncing)
	return err
}

// recovering is router.Config.Recovering. A node's router goes by its own lease. This one gives up on a node that has lost its
// lease only once another node has said that its own router would.
func (r *loneRouter) recovering() bool { return r.settled.Load() != r.departures.Load() }

func (r *loneRouter) noteDeparture() {
	r.departures.Add(1)
	select {
	case r.departed <- struct{}{}:
	default:
	}
}

func (r *loneRouter) settleDepartures(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.departed:
		}
		departures := r.departures.Load()
		err := r.askNodes(ctx, func(n actor.Node) error {
			ctx, cancel := context.WithTimeout(ctx, askNodeTimeout)
			defer cancel()
			if steady, err := peer.SteadyQuestion.Ask(ctx, r.dialer, n.Addr, true); !steady {
				return cmp.Or(err, errors.New("it is recovering"))
			}
			return nil
		})
		if err == nil {
			r.settled.Store(departures)
		}
	}
}

// askNodes calls ask for one node after another, until that succeeds, fails with a code, or ctx ends. Drained nodes come last.
func (r *loneRouter) askNodes(ctx context.Context, ask func(actor.Node) error) error {
	failure := errors.New("no node has a lease")
	for {
		nodes := r.router.Nodes()
		order := rand.Perm(len(nodes))
		for _, drained := range []bool{false, true} {
			for _, i := range order {
				if nodes[i].Draining != drained || ctx.Err() != nil {
					continue
				}
				if failure = ask(nodes[i]); failure == nil || actor.CodeOf(failure) != "" {
					return failure
				}
			}
		}
		if wait.Sleep(ctx, askNodesEvery) != nil {
			return failure
		}
	}
}

// dialNode is api.Config.DialNode.
func (r *loneRouter) dialNode(ctx context.Context) (conn api.NodeConn, _ error) {
	timeout := firstDialTimeout
	err := r.askNodes(ctx, func(n actor.Node) (err error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		conn.Conn, err = r.dialer.Tunnel(ctx, n.Addr)
		conn.Ping = func(ctx context.Context) error {
			_, err := peer.SteadyQuestion.Ask(ctx, r.dialer, n.Addr, true)
			return err
		}
		if ctx.Err() != nil {
			timeout = min(2*timeout, r.Lease/2)
		}
		return err
	})
	return conn, err
}

// haveNodePrepare returns once some node has made a template. That goes on if ctx ends.
func (r *loneRouter) haveNodePrepare(ctx context.Context, p peer.Prepare) error {
	err := r.askNodes(ctx, func(n actor.Node) error {
		_, err := peer.PrepareQuestion.Ask(ctx, r.dialer, n.Addr, p)
		return err
	})
	if err != nil && actor.CodeOf(err) == "" {
		return actor.Errorf(actor.NotDelivered, "template %q is not ready for its first use (%.300v): try again", p.Template, err)
	}
	return err
}

func (r *loneRouter) startGateway(ctx context.Context) error {
	revisions, err := r.registry.FollowRevisions(ctx)
	if err != nil {
		return err
	}
	r.background(func(ctx context.Context) { revisions.Follow(ctx, r.Lease) })
	r.base = &base.Maker{Bin: r.Bin, Elsewhere: func(ctx context.Context, name string) error {
		return r.haveNodePrepare(ctx, peer.Prepare{Template: name})
	}}
	r.background(func(ctx context.Context) {
		for wait.Sleep(ctx, measureEvery) == nil {
			r.liveHeap.Store(readMetrics("/gc/heap/live:bytes"))
		}
	})
	return r.serveAPI(ctx, api.Config{
		Revisions: revisions,
		DialNode:  r.dialNode,
		Copy: func(ctx context.Context, needed registry.CopyNeeded) error {
			return r.haveNodePrepare(ctx, peer.Prepare{Template: needed.Source.Name, Copy: true, Tenant: needed.Owner.Name})
		},
		WhyNotReady: r.whyNotReady,
	})
}

// whyNotReady returns the reason why a load balancer should use another router, or nothing.
// One that has been replaced is ready, since its successor has the same address.
func (r *loneRouter) whyNotReady() string {
	switch {
	case r.stopping.Load():
		return "this router is stopping"
	case r.registry.InDoubt():
		return "this router is checking the registry against the store"
	}
	return ""
}

func (r *loneRouter) serveUntilLeft(ctx context.Context) error {
	if err := r.succession.Ready(); err != nil {
		return err
	}
	r.Log.Info("serving", "listen", r.Listen)
	replaced := make(chan bool, 1)
	go func() { replaced <- r.succession.AwaitSuccessor(ctx) }()
	select {
	case err := <-r.failed:
		return err
	case ok := <-replaced:
		r.draining.Store(true)
		if ok {
			r.outliveConnections(ctx)
			break
		}
		r.stopping.Store(true)
		if r.awaitWhileRelieved(closeNotice, func() bool { return false }) {
			r.listener.CloseGracefully()
		}
	}
	r.server.SetKeepAlivesEnabled(false) // This closes the connections that are still idle.
	r.awaitWhileRelieved(r.drainGrace, r.listener.Empty)
	return nil
}

// outliveConnections leaves new connections to the successor, and returns once this process has none, or ctx has ended.
func (r *loneRouter) outliveConnections(ctx context.Context) {
	_ = r.listener.Close() // The socket lives on in the successor, with its queue.
	r.Log.Info("a new process has taken over, and this one ends with its last connection")
	for wait.Sleep(ctx, closeNotice) == nil && !r.listener.Empty() {
		r.listener.CloseIdle(quietConnection)
	}
}
