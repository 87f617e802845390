package node

import (
	"context"
	"net"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

// Registry is the part of registry.Serving that a node needs. Its methods are described there.
type Registry interface {
	Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error)
	Confirm(ctx context.Context, rec actor.Record) error
	NextRound() <-chan struct{}
	CheckSeries(ctx context.Context, series actor.Series) error
	CatalogMark() int64
	RefreshMark(ctx context.Context) error
	CatalogTrouble() error
	AwaitRecorded(ctx context.Context, revision int64) error
	AwaitCatalog(ctx context.Context, revision int64, giveUp bool) error
	TemplateOf(ctx context.Context, rec actor.Record) (actor.Template, error)
	AddGuestTimers(ctx context.Context, activated actor.Record, changes ...actor.TimerChange) error
	HasGuestTimer(ctx context.Context, rec actor.Record, callID string) (bool, error)
	RetryGuestTimers(ctx context.Context, rec actor.Record, callIDs []string) error
	DropReplacedTimers(ctx context.Context, rec actor.Record, names []string, saved actor.Epoch) error
	KeepWakeTimer(ctx context.Context, rec actor.Record) error
	SetWakeTimer(ctx context.Context, rec actor.Record, at time.Time) error
	SetComeBackTimer(ctx context.Context, rec actor.Record, at time.Time, hold actor.Hold) error
	WithLostPages(ctx context.Context, rec actor.Record) (actor.Record, error)
	BuildRetired(ctx context.Context, build string) (bool, error)
	RaiseSpent(ctx context.Context, t actor.Tenant, rec actor.Record) error
}

// Runtime makes instances. Package instance has the real one, and package nodetest has a fake.
type Runtime interface {
	// Start runs an actor from rec's head, or from its template if it has none.
	// ctx covers only the start. The guest's outbound traffic passes gate.
	Start(ctx context.Context, rec actor.Record, t actor.Template, gate Gate) (Instance, error)
	// StartFrozen is Start and then Instance.Freeze, but it runs none of the guest's code, and so needs no worker and no incarnation.
	// The instance has no gate until SetGate. StartFrozen fails if the actor has no saved memory, since a boot runs the guest.
	StartFrozen(ctx context.Context, rec actor.Record, t actor.Template) (Instance, error)
	// StartHalted is Start and then Instance.Halt, but it reads none of the actor's memory, and runs nothing.
	StartHalted(ctx context.Context, rec actor.Record, t actor.Template) (Instance, error)
	// NewestBuild names the sandbox build that guests boot on.
	NewestBuild() string
	// HasBuild reports whether a sandbox build is installed on this node.
	HasBuild(build string) bool
	// Cached reports whether this node's disk holds a checkpoint.
	Cached(root actor.Root) bool
	// Drop forgets what is cached of an actor in RAM, and on disk too if disk is set.
	Drop(uid actor.UID, disk bool)
	// Stored returns a count that rises while uploads make progress.
	Stored() int64
}

// Link is the node's network link to the store's servers.
type Link interface {
	// Near reports whether an actor's packs can be read without the link.
	Near(uid actor.UID) bool
	// Delay returns how long a wake that needs the link now waits for its working set.
	Delay() time.Duration
	// Fetch brings the working set of rec's head into the node's cache.
	Fetch(ctx context.Context, rec actor.Record) error
}

// Gate returns nil if the output that the guest made before the call may leave the node.
type Gate = func(context.Context) error

// Instance is one running, stopped or frozen actor: its processes, its files, its network and its ledger.
type Instance interface {
	Traffic
	Inspector

	// Dial connects to a port of the guest. If nothing listens there, the error wraps syscall.ECONNREFUSED.
	Dial(ctx context.Context, port int) (net.Conn, error)
	// SetGate resets the outbound connections, and sends new ones through gate. A nil gate refuses them.
	SetGate(gate Gate)
	// Freeze puts a running or a stopped guest to sleep. Its processes stay in RAM, and its monotonic clock stands still.
	Freeze() error
	// CountSleep has the monotonic clock of a frozen guest go on during this sleep.
	CountSleep() error
	// Thaw lets a frozen guest run. It works from any rung. Pages that the instance's image has lost come from its packs.
	Thaw() error
	// Blocked returns a channel that gets a value when every task of a running guest has become blocked. It is only a hint.
	Blocked() <-chan struct{}
	// StopIfBlocked stops the guest if every task is blocked, and reports whether it did. Nothing is interrupted, and no guest code
	// runs until Continue. The guest's clocks run, and its TCP goes on. A task that waits for a page or the disk is not blocked.
	StopIfBlocked() (bool, error)
	// Preempt stops the guest as StopIfBlocked does, even if tasks are computing. The guest sees only that time has passed.
	Preempt() error
	// Runnable returns a channel that gets a value when a task of a stopped guest has a reason to run: data, a timer or a signal.
	// After Preempt that is at once, if a task was computing.
	Runnable() <-chan struct{}
	// Continue lets a stopped guest run. It works from any rung.
	Continue() error
	// RanSinceCut reports whether the guest has run since the last Cut.
	RanSinceCut() bool
	// Tally counts what the guest has done. It is cheap, never waits, and may be called after Close.
	Tally() Tally
	// Rollbacks returns the count of rollbacks with which the instance was started.
	Rollbacks() uint64
	// CheckMemory refuses, with actor.Conflict, a limit on memory that the guest could not meet by losing processes.
	CheckMemory(limit int64) error
	// SetLimits puts limits in force at once, whether or not the guest runs. It does nothing if they are the same as before.
	// A larger disk takes a new Start.
	SetLimits(actor.Limits) error
	// Halt ends the processes for good, and keeps the files. It does not wait, and it ends a Freeze or a Cut that is in
	// progress. The instance then counts as frozen and not as crashed, and its cuts hold no memory.
	Halt()
	// Cut fixes memory, files and ledger at one instant. The instance is then running, stopped or frozen as before.
	Cut() (Cut, error)
	// Ledger returns the actor's ledger, which each cut includes.
	Ledger() Ledger
	// Resident returns the bytes of RAM that the instance holds. It may be called after Close.
	Resident() int64
	// Trim starts to give back the RAM that only caches the guest's files.
	Trim()
	// Rung returns the rung that the instance is on. A running instance is on schedule.Frozen.
	Rung() schedule.Rung
	// Lower moves a frozen or a stopped instance down to a rung.
	// The guest must not have run since its last cut, and no upload may be in progress.
	// If ctx ends first, Lower stops soon. After an error the instance is still usable, and Rung says where it is.
	// A Thaw, a Continue, a Fill or a Close may overlap a Lower, and ends it.
	Lower(ctx context.Context, to schedule.Rung) error
	// Unload is Lower to schedule.Parked, but writes no image. The guest's pages come back from its cuts.
	Unload(ctx context.Context) error
	// Fill brings into RAM all that the guest is likely to need: its memory, and the files that it has been using.
	// It needs no worker, and works on any rung, for a frozen or a running instance. It leaves the instance on schedule.Frozen.
	// A Thaw may overlap it. The priority class of ctx says how urgent it is.
	Fill(ctx context.Context) error
	// Footprint returns about how many bytes of RAM the instance would hold on a rung. For schedule.Frozen, that is after a Fill.
	Footprint(schedule.Rung) int64
	// DiskBytes returns the bytes that the instance's image holds on the node's disk.
	DiskBytes() int64
	// Done returns a channel that is closed when the instance has crashed.
	Done() <-chan struct{}
	// Err says how the instance has crashed, and may know before Done is closed.
	// If it returns nil, no crash has shaped what the guest made before the call.
	Err() error
	// Close frees all that the instance holds. It may be called twice, and it ends a Freeze or a Cut that is in progress.
	Close()
}

// CrashAwareConn is a connection from Instance.Dial that knows why it ended.
type CrashAwareConn interface {
	// Dropped reports, after the end of file, whether a crash closed the connection.
	Dropped() bool
}

// MeteredConn is a connection from Instance.Dial that can see the guest read.
type MeteredConn interface {
	// Reading returns a count that rises while the guest reads, and whether bytes are still on their way to it.
	// They have arrived once a checkpoint would hold them or, with untilRead, once the guest has read them.
	Reading(untilRead bool) (read int64, more bool)
	// NoteWhole says that nothing more will be written. Without it, a restore ends the connection with a reset.
	NoteWhole()
}

// OrderedConn is a connection to a guest that can tell in which order the guest wrote to it and to its other connections.
type OrderedConn interface {
	// ArrivedAt returns when a byte that has been read came from the guest.
	ArrivedAt(offset int64) time.Time
}

// CountingConn is a connection to a guest that knows of bytes which have not been read yet.
type CountingConn interface {
	// Sent returns how many bytes the guest had sent before the call. It need not count beyond a response's header.
	Sent(context.Context) int64
}

// QueuedConn is a connection to a guest that can tell when the guest's kernel has finished its handshake.
type QueuedConn interface {
	// Queued is closed once the guest's kernel has acknowledged a byte, and so has given the connection its place in the server's queue.
	Queued() <-chan struct{}
}

// Traffic is the part of an Instance that follows its guest's network. network.Network says more of the methods.
type Traffic interface {
	// Outbound returns how many outbound connections are in use.
	// The channel gets a value when that, HeldCalls or Unfinished may have changed.
	Outbound() (int, <-chan struct{})
	// Connections counts the outbound connections that are open.
	Connections() int
	// Unfinished counts those that may be in the middle of an answer.
	Unfinished() int
	// Awaited counts those that are seen to be in the middle of a call.
	Awaited() int
	// Unread counts those with bytes that the guest has not read, and that its sandbox build would drop in a sleep.
	Unread() int
	// LastAnswered returns when a server last answered a call.
	LastAnswered() time.Time
	// HoldCalls has new calls wait, or lets them go on. HeldCalls counts those that wait.
	HoldCalls(hold bool)
	HeldCalls() int
	// ArrivedSinceCut reports whether a server's bytes have reached the guest's kernel since the last Cut.
	ArrivedSinceCut() bool
	// Input returns when the network last carried anything to the guest, and a channel that gets a value when it next does.
	Input() (time.Time, <-chan struct{})
	// LastTraffic returns when the guest last sent or got more than an acknowledgement or a keepalive.
	LastTraffic() time.Time
	// BatchTrickles says whether an answer in many small parts, such as a model's words, is gathered, so that the guest runs less often.
	BatchTrickles(on bool)
}

// Inspector is the part of an Instance that tells what its guest is doing. gvisor.Sandbox says more of the methods.
type Inspector interface {
	// CanStop reports whether the sandbox build can say when the guest is blocked, and has NextTimer and CountSleep.
	CanStop() bool
	// NextTimer returns how long it is until a stopped guest's next timer expires.
	NextTimer() (time.Duration, error)
	// LastWatchEvent returns when a watcher of files in the guest was last told of a change.
	LastWatchEvent() time.Time
	// StartedWithin tells what the guest has begun within period, and has not finished. Only waits count that have at most longest left.
	StartedWithin(period, longest time.Duration) lifecycle.Work
	// Listening reports whether the guest listens on a port, with no connection that it would see. An older sandbox build cannot say.
	Listening(port int) (bool, error)
	// ServerLoss reports whether a port has lost its server since the last such call, and whether it still accepts for one that is exiting.
	ServerLoss(port int) (recent, stillAccepts bool)
	// Exiting reports whether the guest has begun to exit.
	Exiting() bool
	// AwaitsStore reports whether the guest may be waiting for the store or the disk.
	AwaitsStore() bool
	// Stalled returns how long the guest has waited for pages of its memory since the instance started.
	Stalled() time.Duration
	// StalledOnFiles returns for how long a read of its files has been in progress since then.
	StalledOnFiles() time.Duration
	// Misses counts the pages and blocks that have been read for the guest since the instance started. Any goroutine may call it.
	Misses() int64
	// CPUTime returns the processor time that the guest's processes have used.
	CPUTime() time.Duration
	// Output has all that the guest wrote to stdout and stderr before the call, as far as there is room. It may be called after Close.
	Output() *guestlog.Buffer
}

// Cut is a checkpoint on its way to the store.
type Cut interface {
	// SetNonce gives the nonce with which Save names its packs.
	SetNonce(actor.Nonce)
	// Save returns once the store has synced the checkpoint. After an error, its changes are part of the next cut.
	// lent is as in actor.Record, and dropped is as in ownership.Checkpoint.
	Save(ctx context.Context, fence actor.Fence, lent actor.PackID) (root actor.Root, dropped []actor.PackID, err error)
	// Committed is called once the registry has made the checkpoint the actor's head.
	Committed()
	// Build is as in actor.Head. It is empty only if the instance was halted.
	Build() string
	// Lasting is as in actor.Head.
	Lasting() int64
	// Tally returns Instance.Tally as of the cut.
	Tally() Tally
}

// Ledger holds an actor's spent request ids, and its latest answers.
type Ledger interface {
	// Lookup returns the entry of a request id, given its hash, and whether the id is spent.
	Lookup(ctx context.Context, key [16]byte) (actor.Entry, bool, error)
	// Add records that a request id is spent. It replaces any entry of that id.
	Add(e actor.Entry)
	// Keep stores the answer to a request, for repeats.
	Keep(seq actor.Seq, answer []byte)
	// Answer returns the answer to a request, and whether it is still kept.
	Answer(ctx context.Context, seq actor.Seq) ([]byte, bool, error)
}
