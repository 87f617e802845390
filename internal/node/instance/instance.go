// Package instance puts a running actor together from its four parts:
//
//   - a checkpoint image, which serves the pages of the actor's disk and memory, and collects their changes;
//   - a volume, which mounts the image's disk as a file system;
//   - a gVisor sandbox, which runs the guest on that volume and on the image's memory;
//   - the guest's network.
//
// It is the only part of the node that knows the sandbox and storage packages. runtime.go starts an instance,
// instance.go saves and closes it, stop.go stops it while it waits, and ladder.go moves its memory out of RAM and back.
//
// template.go builds a template, and decides when a warm one is ready to be saved. warmup.go then teaches a working set
// to a warm template that runs only the guest agent.
package instance

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/instance/lending"
	"github.com/torpor-dev/torpor/internal/sandbox/gvisor"
	"github.com/torpor-dev/torpor/internal/sandbox/headerproxy"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/pager"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/templatemount"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// closeGrace is how long a dying guest may wait for a page before that read is failed. It is a judgement.
const closeGrace = time.Second

// smallCache is the size up to which a cache of files is not worth dropping. It is a judgement.
const smallCache = 32 << 20

// instance implements node.Instance. The methods that have no comment here are described there.
type instance struct {
	// used is what Used has reported so far.
	used actor.Usage
	// cpuAtClose is the processor time of a halted sandbox, in milliseconds. Its count goes with it.
	cpuAtClose atomic.Int64

	log     *slog.Logger
	metrics *metrics.Metrics

	image   *checkpoint.Image
	volume  *volume.Volume
	files   *fileReader
	reads   *progress
	network *network.Network
	proxy   *headerproxy.Proxy
	// output holds what the guest has written to its stdout and stderr.
	output *guestlog.Buffer

	// share is this instance's use of its template's mount, and is nil if it shares no files.
	share     *templatemount.Handle
	templates *templatemount.Pool
	charge    charge
	// member is nil unless the guest may share memory.
	member *lending.Member

	// port is where the template says that the guest listens.
	port int
	// policy and limits are those in force.
	policy *network.Policy
	limits actor.Limits
	// privilege is nil for the guest that a template is made of, whose limits never change.
	privilege *privilege

	lineage lineage
	rungs   rungs

	frozen   atomic.Bool
	trimming atomic.Bool // trimming is set while a Trim runs in the background.
	halted   atomic.Bool // halted is set once Halt has killed the sandbox on purpose.
	// ioFailed is closed when ioErr is set.
	ioFailed chan struct{}

	mu sync.Mutex
	// sandbox is set once, during start. Only code that may run before start has returned needs mu to read it.
	sandbox *gvisor.Sandbox
	// ioErr is the first failure of the actor's disk.
	ioErr error
	// counted is what countFaults has already added to the metrics.
	counted pager.Stats
}

// FailIO ends the guest before it can see an I/O error, and act on it. The first cause is the one that counts.
func (inst *instance) FailIO(err error) {
	inst.mu.Lock()
	defer inst.mu.Unlock()
	if inst.ioErr != nil {
		return
	}
	inst.ioErr = fmt.Errorf("the actor's disk failed: %w", err)
	if inst.sandbox != nil {
		inst.sandbox.Kill()
	}
	close(inst.ioFailed)
}

func (inst *instance) Dial(ctx context.Context, port int) (net.Conn, error) {
	c, err := inst.network.Dial(ctx, port)
	if err != nil {
		return nil, err
	}
	return &conn{guestConn: c.(guestConn), sandbox: inst.sandbox, port: c.LocalAddr().(*net.TCPAddr).Port}, nil
}

// guestConn is what network.Network.Dial returns.
type guestConn interface {
	net.Conn
	node.MeteredConn
	node.OrderedConn
	node.QueuedConn
	node.ReusableConn
	Connection() network.Connection
	CloseWrite() error
	Abort()
}

// conn implements node.CrashAwareConn.
type conn struct {
	guestConn
	sandbox *gvisor.Sandbox
	port    int // port is that of our end of the connection.
	closed  atomic.Bool
}

func (c *conn) Close() error {
	c.closed.Store(true)
	return c.guestConn.Close()
}

// Dropped waits here and not in the sentry, so that the guest can be stopped or saved meanwhile.
func (c *conn) Dropped() bool {
	const firstPause, longestPause = 250 * time.Microsecond, 100 * time.Millisecond
	for pause := firstPause; !c.closed.Load(); pause = min(2*pause, longestPause) {
		if dropped, known := c.sandbox.Dropped(c.port); known {
			return dropped
		}
		time.Sleep(pause)
	}
	return true
}

func (inst *instance) Freeze() error {
	inst.frozen.Store(true)
	defer inst.volume.StopSweep()
	return inst.unlessHalted(inst.sandbox.Freeze())
}

func (inst *instance) Exiting() bool       { return inst.sandbox.Exiting() }
func (inst *instance) Ledger() node.Ledger { return inst.image.Ledger }
func (inst *instance) Tally() node.Tally   { return node.Tally(inst.sandbox.Tally()) }

// Listening implements node.Instance.
func (inst *instance) Listening(port int) (bool, error) { return inst.sandbox.Listening(port) }

// ServerLoss implements node.Instance.
func (inst *instance) ServerLoss(port int) (recent, stillAccepts bool) {
	return inst.sandbox.ServerLoss(port)
}

func (inst *instance) Done() <-chan struct{} {
	if inst.halted.Load() {
		return inst.ioFailed
	}
	return inst.sandbox.Done()
}

func (inst *instance) Resident() int64 {
	return inst.ownResident() + inst.image.Resident() + inst.files.resident() + inst.sweptInodes() + inst.output.Size()
}

// Output implements node.Instance.
func (inst *instance) Output() *guestlog.Buffer {
	inst.sandbox.FlushOutput()
	return inst.output
}

func (inst *instance) SetGate(gate node.Gate) {
	inst.network.CloseEgress()
	if gate == nil {
		return
	}
	inst.network.OpenEgress(func(ctx context.Context) error {
		if err := inst.diskErr(); err != nil {
			return err
		}
		return gate(ctx)
	})
}

func (inst *instance) Err() error {
	_ = inst.diskErr() // This calls FailIO if the volume server has died.
	inst.mu.Lock()
	defer inst.mu.Unlock()
	if inst.ioErr != nil {
		return inst.ioErr
	}
	return inst.unlessHalted(inst.sandbox.Err())
}

// Trim leaves a small cache alone: the guest would only read it again.
func (inst *instance) Trim() {
	if !inst.trimming.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer inst.trimming.Store(false)
		if inst.ownFileCache()+inst.files.resident() > smallCache && inst.volume.Flush() == nil {
			inst.dropFileCache()
			inst.files.drop()
		}
		inst.templates.MakeRoomFor(inst.Resident())
	}()
}

// Cut syncs the volume while the sandbox is stopped, and keeps the guest's
// later writes off the disk until memory and disk have been fixed together.
func (inst *instance) Cut() (node.Cut, error) {
	if inst.halted.Load() {
		return inst.cutFiles()
	}
	if !inst.frozen.Load() {
		_ = inst.volume.Flush() // This leaves less to do while the guest is stopped. SyncAndTrim reports any failure.
	}
	inst.network.BeforeCut()
	lasting, _ := inst.sandbox.LastingMemory() // An older sandbox build cannot say. Save reports any other failure.
	release := func() {}
	defer func() { release() }()
	var tally node.Tally
	kernel, err := inst.sandbox.Save(func() error {
		// Both are taken while the guest is stopped, so that the checkpoint's log shows no work that the checkpoint lacks.
		tally = inst.Tally()
		inst.image.AddOutput(inst.Output().Take())
		if err := inst.volume.SyncAndTrim(); err != nil {
			return fmt.Errorf("settle the volume: %w", err)
		}
		release = inst.volume.HoldWrites()
		return inst.share.Err()
	})
	if err != nil {
		return nil, err
	}
	inst.countFaults()
	state := joinHint(inst.share.Hint(), joinNames(inst.policy.Save(), kernel))
	inst.image.SetKernel(state, inst.sandbox.Build())
	return cut{inst.image.Cut(), inst.sandbox.Build(), lasting, tally}, nil
}

// cut implements node.Cut.
type cut struct {
	*checkpoint.Cut
	build   string
	lasting int64
	tally   node.Tally
}

func (c cut) Build() string     { return c.build }
func (c cut) Lasting() int64    { return c.lasting }
func (c cut) Tally() node.Tally { return c.tally }

func (c cut) Save(ctx context.Context, fence actor.Fence, lent actor.PackID) (actor.Root, []actor.PackID, error) {
	c.Lent = lent
	saved, err := c.Cut.Save(ctx, fence)
	return saved.Root, saved.Dropped, err
}

// endReads fails the reads that the guest is waiting for.
// If other guests use its template, only those reads of it fail that would keep it from dying.
//
// Preconditions: the guest has been killed, or its start has been called off.
func (inst *instance) endReads() {
	inst.share.Release()
	inst.image.Close()
}

// KeepPages implements node.PageKeeper.
func (inst *instance) KeepPages() (free func()) { return inst.sandbox.KeepPages() }

// Close also takes apart an instance that start has only partly made.
func (inst *instance) Close() {
	stuck := time.AfterFunc(closeGrace, inst.endReads)
	var errs []error
	if inst.sandbox != nil {
		inst.sandbox.Kill()
	}
	if inst.network != nil {
		inst.network.Close()
	}
	if inst.sandbox != nil {
		errs = append(errs, inst.sandbox.Close())
	}
	inst.member.Leave()
	if inst.volume != nil {
		errs = append(errs, inst.volume.Close())
	}
	if stuck.Stop() {
		inst.endReads()
	}
	if err := errors.Join(errs...); err != nil {
		inst.log.Error("could not clean up after a guest", "error", err)
	}
}
