// Package instance puts a running actor together from its parts: a checkpoint
// image, a volume on its disk, a sandbox on its memory, and a wire.
package instance

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/sandbox/gvisor"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/pager"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/templatemount"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/unpack"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// closeGrace is how long a dying guest may wait for a page before that read is failed.
const closeGrace = time.Second

const smallCache = 32 << 20

// Runtime implements node.Runtime.
type Runtime struct {
	Engine    *checkpoint.Engine
	Volumes   *volume.Host
	Templates *templatemount.Pool // nil if actors share no files
	Sandboxes *gvisor.Pool
	Machines  *network.Machines
	Agent     string // the path of the guest agent's program
	ImageDir  string // a folder on the disk where parked guests keep their memory
	Metrics   *metrics.Metrics
	Log       *slog.Logger
}

// Start implements node.Runtime.
func (rt *Runtime) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	return rt.startActor(ctx, rec, t, startOptions{gate: gate})
}

// StartFrozen implements node.Runtime.
func (rt *Runtime) StartFrozen(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	return rt.startActor(ctx, rec, t, startOptions{frozen: true})
}

// startOptions are the ways in which starts differ.
type startOptions struct {
	share  *templatemount.Handle // of the template's mount; may be nil
	gate   node.Gate
	frozen bool // no guest code runs until Thaw
	rescue bool // a boot first puts the guest agent among the files
}

func (rt *Runtime) startActor(ctx context.Context, rec actor.Record, t actor.Template, how startOptions) (node.Instance, error) {
	from, what := startOf(rec, t)
	image, err := rt.Engine.Open(ctx, rec.UID, from)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", what, err)
	}
	if rec.Head.Root.IsZero() && !t.HoldsAnActor() && image.Build() != "" && image.Build() != rt.NewestBuild() {
		// The template was warmed on another build. A new actor boots its files instead, and so has every fix.
		if err := image.ForgetMemory(); err != nil {
			image.Close()
			return nil, err
		}
	}
	printed := new(guestlog.Buffer)
	printed.SetFence(rec.Fence + 1)
	how.rescue = len(rec.Command) > 0
	how.share = rt.Templates.Join(t)
	g, err := rt.start(ctx, image, rec.Spec(t), printed, how)
	if err != nil {
		return nil, fmt.Errorf("start from %s: %w", what, err)
	}
	return g, nil
}

// startOf returns the checkpoint that an actor starts from, and what to call it.
func startOf(rec actor.Record, t actor.Template) (from actor.Root, what string) {
	if rec.Head.Root.IsZero() {
		return t.Root, "template " + t.Name
	}
	return rec.Head.Root, fmt.Sprint("checkpoint ", rec.Head.Epoch)
}

// NewestBuild implements node.Runtime.
func (rt *Runtime) NewestBuild() string { return rt.Sandboxes.NewestBuild() }

// HasBuild implements node.Runtime.
func (rt *Runtime) HasBuild(build string) bool { return rt.Sandboxes.HasBuild(build) }

// Cached implements node.Runtime.
func (rt *Runtime) Cached(root actor.Root) bool { return rt.Engine.Cached(root) }

// Drop implements node.Runtime.
func (rt *Runtime) Drop(uid actor.UID, disk bool) { rt.Engine.Drop(uid, disk) }

// Stored implements node.Runtime.
func (rt *Runtime) Stored() int64 { return rt.Engine.Stats().Stored }

// guest implements node.Instance.
type guest struct {
	log       *slog.Logger
	metrics   *metrics.Metrics
	counted   pager.Stats // guarded by mu
	port      int
	image     *checkpoint.Image
	volume    *volume.Volume
	share     *templatemount.Handle // of the template's mount; may be nil
	templates *templatemount.Pool
	charge    charge
	wire      *network.Network
	policy    *network.Policy
	limits    actor.Limits // in force
	printed   *guestlog.Buffer
	files     *fileReader

	rungs rungs

	frozen, trimming, halted atomic.Bool
	ioFailed                 chan struct{} // closed when ioErr is set

	mu      sync.Mutex
	sandbox *gvisor.Sandbox // set once, during start
	ioErr   error           // of the volume
}

// start takes over image and how.share, also if it fails.
func (rt *Runtime) start(ctx context.Context, image *checkpoint.Image, spec actor.Spec, printed *guestlog.Buffer,
	how startOptions) (_ *guest, err error) {
	g := &guest{printed: printed, log: rt.Log, metrics: rt.Metrics, port: spec.Port, image: image,
		share: how.share, templates: rt.Templates, limits: spec.Limits(), ioFailed: make(chan struct{})}
	g.rungs.dir = rt.ImageDir
	// The volume's reads have no context: only closing the image ends them.
	stop := context.AfterFunc(ctx, g.endReads)
	reads := new(progress)
	mount := sync.OnceValue(func() (err error) {
		disk := timedDisk{predictedDisk{image.Disk, g.files}, rt.Metrics, reads}
		if err := rt.growDisk(ctx, disk, spec.Disk, printed); err != nil {
			return err
		}
		if g.volume, err = rt.Volumes.Attach(disk, spec.Disk); err == nil {
			g.volume.OnFailure(g.FailIO)
			g.volume.ReadNeighbours(iopriority.With(context.WithoutCancel(ctx), iopriority.Prefetch), image.Disk)
		}
		return err
	})
	g.files = newFileReader(ctx, image.Disk, spec.Disk, func() (*volume.Volume, error) {
		err := mount()
		return g.volume, err
	})
	g.files.startUsual()
	go mount()
	defer func() {
		if !stop() {
			err = ctx.Err()
		}
		if err != nil {
			_ = mount()
			g.Close()
		}
	}()

	var names []byte
	box, err := rt.Sandboxes.Start(ctx, gvisor.Options{
		Spec: spec, Memory: image.Memory, Build: image.Build(), Frozen: how.frozen, Output: printed,
		DiskStalled: func() bool { return reads.stalled() || g.share.Reading() },
		Template:    func() *os.File { return g.templateRoot(ctx) },
		Files: func() (root, unlinked *os.File, err error) {
			if err := mount(); err != nil {
				return nil, nil, err
			}
			if image.Build() == "" {
				err = rt.prepareBoot(ctx, g.volume, how.rescue)
			}
			return g.volume.Root, g.volume.Unlinked, err
		},
		Kernel: func() ([]byte, error) {
			state, _, err := image.Kernel(ctx)
			hint, state := splitHint(state)
			g.share.ReadAhead(hint)
			names, state = splitNames(state)
			return state, err
		},
	})
	g.mu.Lock()
	g.sandbox = box
	if g.ioErr != nil {
		err = g.ioErr
	}
	g.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if g.policy, err = network.NewPolicy(spec.AllowEgress, rt.Machines, names); err != nil {
		return nil, err
	}
	if g.wire, err = network.New(box.Link(), g.policy); err != nil {
		return nil, err
	}
	g.frozen.Store(how.frozen)
	g.SetGate(how.gate)
	return g, nil
}

func (rt *Runtime) prepareBoot(ctx context.Context, v *volume.Volume, rescue bool) error {
	if err := v.ClearUnlinked(); err != nil {
		return fmt.Errorf("free the deleted files of earlier processes: %w", err)
	}
	if !rescue {
		return nil
	}
	if err := unpack.Program(ctx, v.Root, protocol.Program, rt.Agent); err != nil {
		// Not %w: the fault is not the client's, whatever unpack thinks.
		return fmt.Errorf("put the guest agent among the actor's files: %v", err)
	}
	return nil
}

// FailIO ends the guest before it can see an I/O error, and act on it. The first cause is the one that counts.
func (g *guest) FailIO(err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ioErr != nil {
		return
	}
	g.ioErr = fmt.Errorf("the actor's disk failed: %w", err)
	if g.sandbox != nil {
		g.sandbox.Kill()
	}
	close(g.ioFailed)
}

func (g *guest) Dial(ctx context.Context, port int) (net.Conn, error) {
	c, err := g.wire.Dial(ctx, port)
	if err != nil {
		return nil, err
	}
	return conn{c, g.sandbox, c.LocalAddr().(*net.TCPAddr).Port}, nil
}

// conn implements node.CrashAwareConn.
type conn struct {
	net.Conn
	sandbox *gvisor.Sandbox
	port    int
}

func (c conn) Dropped() bool { return c.sandbox.Dropped(c.port) }

func (g *guest) Freeze() error       { g.frozen.Store(true); return g.unlessHalted(g.sandbox.Freeze()) }
func (g *guest) Exiting() bool       { return g.sandbox.Exiting() }
func (g *guest) Ledger() node.Ledger { return g.image.Ledger }

func (g *guest) Done() <-chan struct{} {
	if g.halted.Load() {
		return g.ioFailed
	}
	return g.sandbox.Done()
}

func (g *guest) Resident() int64 {
	return g.ownResident() + g.image.Resident() + g.files.resident() + g.printed.Size()
}

// Output implements node.LogSource.
func (g *guest) Output() *guestlog.Buffer {
	g.sandbox.FlushOutput()
	return g.printed
}

func (g *guest) SetGate(gate node.Gate) {
	g.wire.CloseEgress()
	if gate == nil {
		return
	}
	g.wire.OpenEgress(func(ctx context.Context) error {
		if err := g.diskErr(); err != nil {
			return err
		}
		return gate(ctx)
	})
}

func (g *guest) Err() error {
	_ = g.diskErr() // calls FailIO if the volume server has died
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ioErr != nil {
		return g.ioErr
	}
	return g.unlessHalted(g.sandbox.Err())
}

// Trim leaves a small cache alone: the guest would only read it again.
func (g *guest) Trim() {
	if !g.trimming.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer g.trimming.Store(false)
		if g.ownFileCache()+g.files.resident() > smallCache && g.volume.Flush() == nil {
			g.dropFileCache()
			g.files.drop()
		}
		g.templates.Shrink(smallCache)
	}()
}

// Cut settles the volume while the sandbox is stopped, and keeps the guest's
// later writes off the disk until memory and disk have been fixed together.
func (g *guest) Cut() (node.Cut, error) {
	if g.halted.Load() {
		return g.cutFiles()
	}
	if !g.frozen.Load() {
		_ = g.volume.Flush() // leaves less for when the guest is stopped. SyncAndTrim reports any failure
	}
	release := func() {}
	defer func() { release() }()
	kernel, err := g.sandbox.Save(func() error {
		if err := g.volume.SyncAndTrim(); err != nil {
			return fmt.Errorf("settle the volume: %w", err)
		}
		release = g.volume.HoldWrites()
		return g.share.Err()
	})
	if err != nil {
		return nil, err
	}
	g.countFaults()
	g.image.AddOutput(g.Output().Take())
	state := joinHint(g.share.Hint(), joinNames(g.policy.Save(), kernel))
	g.image.SetKernel(state, g.sandbox.Build())
	return cut{g.image.Cut(), g.sandbox.Build()}, nil
}

type cut struct {
	*checkpoint.Cut
	build string
}

func (c cut) Build() string { return c.build }

func (c cut) Save(ctx context.Context, fence actor.Fence, lent actor.PackID) (actor.Root, []actor.PackID, error) {
	c.Lent = lent
	saved, err := c.Cut.Save(ctx, fence)
	return saved.Root, saved.Dropped, err
}

// endReads fails the reads that the guest is waiting for. Those of its template fail only if no other guest uses it.
//
// Preconditions: the guest has been killed, or its start has been called off.
func (g *guest) endReads() {
	g.share.Release()
	g.image.Close()
}

// Close also takes apart a guest that start has only partly made.
func (g *guest) Close() {
	stuck := time.AfterFunc(closeGrace, g.endReads)
	var errs []error
	if g.sandbox != nil {
		g.sandbox.Kill()
	}
	if g.wire != nil {
		g.wire.Close()
	}
	if g.sandbox != nil {
		errs = append(errs, g.sandbox.Close())
	}
	if g.volume != nil {
		errs = append(errs, g.volume.Close())
	}
	if stuck.Stop() {
		g.endReads()
	}
	if err := errors.Join(errs...); err != nil {
		g.log.Error("could not clean up after a guest", "error", err)
	}
}
