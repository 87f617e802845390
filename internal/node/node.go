// Package node runs actors: it wakes them on its workers, hands them their
// requests, lets their output out through the gate, and saves them.
//
// Each actor that the node knows of is a local actor, with one goroutine that makes
// all its decisions and all its registry transactions, one at a time. Requests
// and uploads run in goroutines of their own, and report back under Node.mu,
// which is the package's only lock.
//
// It may import policy, telemetry and support/wait. Only node/instance, below it, also
// imports storage, sandbox, support and agent/protocol.
package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
	"github.com/torpor-dev/torpor/internal/telemetry/overview"
)

// Registry is the part of *registry.Registry that a node needs.
type Registry interface {
	Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error)
	Confirm(ctx context.Context, rec actor.Record) error
	CatalogMark() int64
	CatalogTrouble() error
	AwaitCatalog(ctx context.Context, revision int64, giveUp bool) error
	TemplateOf(ctx context.Context, rec actor.Record) (actor.Template, error)
	AddGuestTimers(ctx context.Context, rec actor.Record, timers []actor.Timer) error
	RetryGuestTimer(ctx context.Context, rec actor.Record, callID string) error
	DropGuestTimers(ctx context.Context, rec actor.Record, names []string, seq actor.Seq) error
	BuildRetired(ctx context.Context, build string) (bool, error)
}

// Runtime makes instances.
type Runtime interface {
	// Start runs an actor from rec's head, or from its template if it has none.
	// ctx covers only the start. The instance's outbound traffic passes gate.
	Start(ctx context.Context, rec actor.Record, t actor.Template, gate Gate) (Instance, error)
	// StartFrozen is Start and then Instance.Freeze, but it runs none of the instance's code, and so needs no worker and no lease.
	// The instance has no gate until SetGate. It fails if the actor has no saved memory, since a boot runs the instance.
	StartFrozen(ctx context.Context, rec actor.Record, t actor.Template) (Instance, error)
	// StartHalted is Start and then Instance.Halt, but it reads none of the actor's memory, and runs nothing.
	StartHalted(ctx context.Context, rec actor.Record, t actor.Template) (Instance, error)
	// NewestBuild names the sandbox build that instances boot on. HasBuild reports whether another can be had.
	NewestBuild() string
	HasBuild(build string) bool
	// Cached reports whether this node's disk holds a checkpoint.
	Cached(root actor.Root) bool
	// Drop forgets what is cached of an actor in RAM, and on disk too if disk is set.
	Drop(uid actor.UID, disk bool)
	// Stored returns a count that rises while uploads make progress.
	Stored() int64
}

// Link is the node's way to the store.
type Link interface {
	// Near reports whether an actor's packs can be read without it.
	Near(uid actor.UID) bool
	// Delay returns how long a wake that needs it now waits for its working set.
	Delay() time.Duration
	// Fetch brings the working set of rec's head into the node's cache.
	Fetch(ctx context.Context, rec actor.Record) error
}

// Gate returns nil if what the instance made before the call may leave.
type Gate = func(context.Context) error

// Instance is an actor's processes, files and ledger.
type Instance interface {
	// Dial connects to a port of the instance. If nothing listens there, the error wraps syscall.ECONNREFUSED.
	Dial(ctx context.Context, port int) (net.Conn, error)
	// SetGate resets the outbound connections, and sends new ones through gate. nil refuses them.
	SetGate(gate Gate)
	Freeze() error
	// Thaw works from any rung. Pages that the instance's image has lost come from its packs.
	Thaw() error
	// SetLimits puts limits in force at once, in a running or a frozen instance. It does nothing if they are the same as before.
	// A larger disk takes a new Start.
	SetLimits(actor.Limits) error
	// Halt ends the processes for good, and keeps the files. It does not wait, and it ends a Freeze or a Cut that is in
	// progress. The instance then counts as frozen and not as crashed, and its cuts hold no memory.
	Halt()
	// Cut fixes memory, files and ledger at one instant. The instance is then running or frozen as before.
	Cut() (Cut, error)
	Ledger() Ledger
	// Resident returns the bytes of RAM that it holds. It may be called after Close.
	Resident() int64
	// Trim starts to give back the RAM that only caches its files.
	Trim()
	// Rung returns the rung that the instance is on. A running instance is on schedule.Frozen.
	Rung() schedule.Rung
	// Lower moves a frozen instance down to a rung. The instance must not have run since its last cut was committed.
	// If ctx ends first, Lower stops soon. After an error the instance is still usable, and Rung says where it is.
	// A Thaw, a Fill or a Close may overlap it, and ends it.
	Lower(ctx context.Context, to schedule.Rung) error
	// Fill brings into RAM all that the instance is likely to need: its memory, and the files that it has been using.
	// It needs no worker, and works on any rung, for a frozen or a running instance. It leaves the instance on schedule.Frozen.
	// A Thaw may overlap it. The priority class of ctx says how urgent it is.
	Fill(ctx context.Context) error
	// Footprint returns about how many bytes of RAM the instance would hold on a rung. For schedule.Frozen, that is after a Fill.
	Footprint(schedule.Rung) int64
	// DiskBytes returns the bytes that the instance's image holds on the node's disk.
	DiskBytes() int64
	// Done is closed when the instance has crashed, and Err says how. Err may know
	// first: what the instance made before a nil Err was not shaped by the crash.
	Done() <-chan struct{}
	Err() error
	// Close may be called twice, and ends a Freeze or a Cut that is in progress.
	Close()
}

// CrashAwareConn is a connection from Instance.Dial that knows why it ended.
type CrashAwareConn interface {
	// Dropped reports, after the end of file, whether a crash closed it.
	Dropped() bool
}

// Exiter is a Instance that can tell when it is on its way out.
type Exiter interface{ Exiting() bool }

// Meter is a Instance that can tell where its time goes.
type Meter interface {
	// Stalled returns how long it has waited for pages of its memory since it started.
	Stalled() time.Duration
	// CPUTime returns the processor time that its processes have used.
	CPUTime() time.Duration
}

// Cut is a checkpoint on its way to the store.
type Cut interface {
	// Save returns once the store has synced it. After an error its changes are part of the next cut.
	// lent is as in actor.Record.
	Save(ctx context.Context, fence actor.Fence, lent actor.PackID) (root actor.Root, dropped []actor.PackID, err error)
	Committed()
	// Build is as in actor.Head. It is empty only if the instance was halted.
	Build() string
}

// Ledger holds an actor's spent request ids, and its latest answers.
type Ledger interface {
	Lookup(ctx context.Context, key [16]byte) (actor.Entry, bool, error)
	Add(e actor.Entry)
	Keep(seq actor.Seq, answer []byte)
	Answer(ctx context.Context, seq actor.Seq) ([]byte, bool, error)
}

// Config describes a node.
type Config struct {
	Self     actor.Holder
	Registry Registry
	Runtime  Runtime
	Link     Link // nil if it is never slow

	// PlanFork returns the step that makes offspring of a record's head.
	PlanFork func(context.Context, actor.Record, actor.ForkTargets) (ownership.Step, error)

	Workers         int
	Memory          int64 // bytes of RAM for all instances, running or frozen
	CheckpointEvery time.Duration

	// Stray, if set, reports whether an actor's packs belong only on other machines. It is for the metrics.
	Stray func(actor.UID) bool

	// HandOver, if set, resumes an actor on another node, with a hold that a drain has interrupted.
	HandOver func(ctx context.Context, rec actor.Record, until time.Time) error

	// OutputKey is needed if instances are LogSources.
	OutputKey guestlog.Key

	// Passed is told of each step of a save: "cut", "packs" and "commit"; and of each "fork".
	// It is also told of each move of an instance: "lower", "prefetch" and "fill". Fault tests crash the node there.
	Passed  func(step string)
	Metrics *metrics.Metrics
	Log     *slog.Logger
}

// Node implements peer.Node.
type Node struct {
	cfg Config
	// ctx outlives every incarnation, because a transaction must be settled even
	// if nobody wants its result. It ends only when Close gives up.
	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup // local actors, and instances that are closing
	// fetched has the checkpoints that were fetched without a worker, and have not been woken. Their requests may have to be repeated first.
	fetched *lru.Cache[actor.Root, struct{}]
	wakes   overview.Window

	mu           sync.Mutex
	actors       map[actor.UID]*localActor
	table        *schedule.Table[actor.UID]
	predictor    schedule.Predictor[actor.UID]
	sizes        schedule.Sizes[actor.UID]
	costs        schedule.Costs[actor.UID]
	closingBytes int64 // RAM of instances that are closing, and no longer have a local actor
	planned      time.Time
	closing      time.Time // when requests in progress will be cut short; zero until Close
	draining     time.Time // when streams will be; zero unless the node drains
	handOvers    int       // holds on their way to other nodes
	// refused has the actors whose latest saves the store did not take. lastRefusal is the newest of those errors.
	refused     map[actor.UID]*actor.StoreError
	lastRefusal *actor.StoreError
}

// New returns a node with no actors.
func New(cfg Config) *Node {
	n := &Node{cfg: cfg, actors: map[actor.UID]*localActor{}, refused: map[actor.UID]*actor.StoreError{}}
	n.fetched, _ = lru.New[actor.Root, struct{}](maxFetched) // only a size below 1 is an error
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.table = schedule.New(cfg.Workers, cfg.Memory, &n.predictor)

	gauge := func(name, help string, pick func(running, waiting int, bytes int64) int64) {
		cfg.Metrics.Gauge(name, help, func() int64 {
			n.mu.Lock()
			defer n.mu.Unlock()
			running, waiting, bytes := n.table.Usage()
			return pick(len(running), waiting, bytes)
		})
	}
	gauge("torpor_actors_running", "Actors that hold a worker.", func(running, _ int, _ int64) int64 { return int64(running) })
	gauge("torpor_actors_waiting", "Actors that wait for a worker.", func(_, w int, _ int64) int64 { return int64(w) })
	gauge("torpor_actors_memory_bytes", "RAM held by running and frozen actors.", func(_, _ int, b int64) int64 { return b })
	n.exportGauges()
	return n
}

// Load implements peer.Node.
func (n *Node) Load(context.Context) (peer.Load, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	running, _, _ := n.table.Usage()
	return peer.Load{Workers: n.cfg.Workers, Running: running, Draining: !n.draining.IsZero(), Left: len(n.actors) + n.handOvers,
		Problem: n.storeProblemLocked()}, nil
}

// Drop implements peer.Node. Unless the actor was deleted, an incarnation is left alone.
func (n *Node) Drop(ctx context.Context, d peer.Drop) error {
	n.mu.Lock()
	done := make(chan struct{})
	if a := n.actors[d.UID]; a != nil {
		a.drops = append(a.drops, drop{park: d.Park, done: done})
		a.deleted = a.deleted || d.Deleted
		if d.Deleted && a.endIncarnation != nil {
			a.endIncarnation(actor.ErrFenced)
		}
		a.notify()
	} else {
		close(done)
	}
	n.mu.Unlock()
	select {
	case <-done:
	case <-ctx.Done():
	}
	n.cfg.Runtime.Drop(d.UID, d.Disk)
	return ctx.Err()
}

// Close turns new requests back, gives those in progress grace to end, and then
// saves and releases every actor. It fails if ctx ends first.
func (n *Node) Close(ctx context.Context, grace time.Duration) error {
	n.mu.Lock()
	n.closing = time.Now().Add(grace)
	for _, a := range n.actors {
		a.notify()
	}
	n.mu.Unlock()

	defer n.stop()
	giveUp := context.AfterFunc(ctx, n.stop)
	n.work.Wait()
	if !giveUp() {
		return errors.New("some actors could not be saved in time, and will resume from their last checkpoints: check the store and the registry")
	}
	return nil
}

// planLocked lets the scheduler decide, and tells the local actors that it concerns.
func (n *Node) planLocked() {
	now := time.Now()
	n.cfg.Metrics.SavingSeconds.Add(float64(n.table.Saving()) * now.Sub(n.planned).Seconds())
	n.planned = now
	if n.cfg.Link != nil {
		n.table.SetDelay(n.cfg.Link.Delay())
	}
	for _, uid := range n.table.Plan(now) {
		n.actors[uid].notify()
	}
}
