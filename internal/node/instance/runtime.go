package instance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/instance/lending"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/internal/sandbox/gvisor"
	"github.com/torpor-dev/torpor/internal/sandbox/headerproxy"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/pager"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/templatemount"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/unpack"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// Runtime implements node.Runtime.
type Runtime struct {
	Engine    *checkpoint.Engine
	Volumes   *volume.Host
	Templates *templatemount.Pool // Templates is nil if actors share no files.
	Sandboxes *gvisor.Pool
	Machines  *network.Machines
	Proxy     *headerproxy.Proxy // Proxy adds egress headers to guests' requests.
	Agent     string             // Agent is the path of the guest agent's program.
	ImageDir  string             // ImageDir is a folder on the disk, where parked guests keep their memory.
	Metrics   *metrics.Metrics
	Log       *slog.Logger
	// TenantOf returns the tenant that owns an actor, or the zero one. It makes no call. If it is nil, there are no tenants.
	TenantOf func(actor.ID) actor.Tenant
	// AwaitPrivilege returns once TenantOf is right about whether an actor may be privileged. It is nil if TenantOf is.
	AwaitPrivilege func(context.Context, actor.ID) error
	// WriteKept is rootfs.WriteKept.
	WriteKept func(ctx context.Context, w io.Writer, folder string, paths, optional []string) error
	// NextRound paces the confirms of outbound traffic, as it does in node.Registry. If it is nil, none waits.
	NextRound func() <-chan struct{}
	// SpareRAM is the bytes of the guests' RAM that nobody holds. Its owner sets it again and again, and sweeps of files take from it.
	SpareRAM atomic.Int64
	// ReserveForSweep, if set, is node.Node.ReserveForSweep.
	ReserveForSweep func(bytes int64) (release func(), ok bool)
	// Loans has the memory that guests share.
	Loans lending.Pool

	processors cgroup.BusyMeter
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
	share  *templatemount.Handle // share is the use of the template's mount, and may be nil.
	gate   node.Gate
	frozen bool // frozen keeps the guest from running until Thaw.
	rescue bool // rescue makes a boot first put the guest agent among the files.
	// lineage is zero for the guest that a template is made of.
	lineage lineage
	kin     lending.Kin // kin is zero if the guest shares no memory.
}

func (rt *Runtime) startActor(ctx context.Context, rec actor.Record, t actor.Template, opts startOptions) (node.Instance, error) {
	from, what := startOf(rec, t)
	image, err := rt.Engine.Open(ctx, rec.UID, from)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", what, err)
	}
	inst, err := rt.startOpened(ctx, image, new(guestlog.Buffer), rec, t, opts)
	if err != nil {
		return nil, fmt.Errorf("start from %s: %w", what, err)
	}
	return inst, nil
}

// startOpened starts any guest of an actor, on an image that it takes over.
func (rt *Runtime) startOpened(ctx context.Context, image *checkpoint.Image, output *guestlog.Buffer, rec actor.Record, t actor.Template,
	opts startOptions) (node.Instance, error) {
	isNewActor := rec.Head.Root.IsZero() && !t.HoldsAnActor()
	warmOnOtherBuild := image.Build() != "" && image.Build() != rt.NewestBuild()
	spec := rec.Spec(t)
	askedPrivilege := spec.Privileged
	allowed := func() bool { return rt.ownerOf(rec.ID).MayBePrivileged() }
	if askedPrivilege {
		rt.awaitTenant(ctx, rec.ID)
	}
	owner := rt.ownerOf(rec.ID)
	spec.Privileged = askedPrivilege && owner.MayBePrivileged()
	warmOtherwise := warmOnOtherBuild || image.Build() != "" && t.StartOf(rec, owner).Build == ""
	if isNewActor && warmOtherwise {
		// A new actor boots its files instead, and so has every fix, and the privileges that are its due.
		if err := image.ForgetMemory(); err != nil {
			image.Close()
			return nil, err
		}
	}
	output.SetFence(rec.Fence + 1)
	opts.lineage = lineage{rec.UID, rec.Rollbacks}
	opts.rescue = len(rec.Command) > 0
	opts.share = rt.Templates.Join(t)
	opts.kin = rt.kinOf(rec, t)
	catchesUp := rec.Head.Awake && image.Build() != ""
	thaws := catchesUp && !opts.frozen
	opts.frozen = opts.frozen || catchesUp
	inst, err := rt.start(ctx, image, spec, output, opts)
	if err == nil && catchesUp {
		err = inst.catchUp(thaws)
	}
	if err != nil {
		return nil, err
	}
	inst.privilege = &privilege{allowed: allowed, given: spec.Privileged}
	_ = inst.privilege.ask(inst.sandbox, askedPrivilege) // That fails only for a sandbox that has ended, which the node finds out.
	return inst, nil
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

// start boots or restores a guest. It takes over image and opts.share, and releases them if it fails.
//
// The volume is mounted while the sandbox starts, because each takes a large part of a wake.
// Whatever needs the volume calls mount, which does the work once and makes the other callers wait.
func (rt *Runtime) start(ctx context.Context, image *checkpoint.Image, spec actor.Spec, output *guestlog.Buffer,
	opts startOptions) (_ *instance, err error) {
	inst := &instance{
		log:       rt.Log,
		metrics:   rt.Metrics,
		image:     image,
		output:    output,
		share:     opts.share,
		templates: rt.Templates,
		proxy:     rt.Proxy,
		port:      spec.Port,
		limits:    spec.Limits(),
		lineage:   opts.lineage,
		ioFailed:  make(chan struct{}),
	}
	inst.rungs.dir = rt.ImageDir
	// The volume's reads have no context: only closing the image ends them.
	stop := context.AfterFunc(ctx, inst.endReads)
	reads := new(progress)
	inst.reads = reads
	mount := sync.OnceValue(func() error { return rt.mountVolume(ctx, inst, spec.Disk, spec.Memory, reads) })
	inst.files = newFileReader(ctx, image.Disk, spec.Disk, func() (*volume.Volume, error) {
		err := mount()
		return inst.volume, err
	})
	inst.files.startUsual()
	go mount()
	defer func() {
		if !stop() {
			err = ctx.Err()
		}
		if err != nil {
			_ = mount()
			inst.Close()
		}
	}()

	if len(spec.EgressHeaders) > 0 {
		spec.Env = unpack.AuthorityForNode(spec.Env) // Only a boot uses the variables.
	}
	var names []byte
	var agent *os.File
	sandbox, err := rt.Sandboxes.Start(ctx, gvisor.Options{
		Spec:        spec,
		Memory:      image.Memory,
		Build:       image.Build(),
		Lineage:     opts.lineage.name(spec),
		Frozen:      opts.frozen,
		Output:      output,
		DiskStalled: func() bool { return reads.stalled() || inst.share.Reading() },
		Template:    func() *os.File { return inst.templateRoot(ctx) },
		Program:     func() *os.File { return agent },

		ReserveForSweep: rt.ReserveForSweep,
		Lender: func() pager.Lender {
			if opts.kin == (lending.Kin{}) {
				return nil
			}
			inst.member = rt.Loans.Join(opts.kin, image)
			return inst.member
		},
		Files: func() (root, unlinked *os.File, err error) {
			if err := mount(); err != nil {
				return nil, nil, err
			}
			if image.Build() == "" {
				agent, err = rt.prepareBoot(ctx, inst.volume, opts.rescue)
			}
			return inst.volume.Root, inst.volume.Unlinked, err
		},
		Kernel: func() ([]byte, error) {
			state, _, err := image.Kernel(ctx)
			hint, state := splitHint(state)
			inst.share.ReadAhead(hint)
			names, state = splitNames(state)
			return state, err
		},
	})
	inst.mu.Lock()
	inst.sandbox = sandbox
	if inst.ioErr != nil {
		err = inst.ioErr
	}
	inst.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if inst.policy, err = network.NewPolicy(spec.AllowEgress, rt.Machines, names); err != nil {
		return nil, err
	}
	inst.policy.Intercept(rt.Proxy.For(spec.EgressHeaders))
	if inst.network, err = network.New(sandbox.Link(), inst.policy); err != nil {
		return nil, err
	}
	inst.network.SetKernel(sandbox)
	if rt.NextRound != nil {
		inst.network.SetRounds(rt.NextRound)
	}
	inst.frozen.Store(opts.frozen)
	inst.SetGate(opts.gate)
	return inst, nil
}

// mountVolume sets inst.volume. It first grows the file system to size, if that is smaller.
func (rt *Runtime) mountVolume(ctx context.Context, inst *instance, size, memory int64, reads *progress) (err error) {
	disk := timedDisk{Device: predictedDisk{inst.image.Disk, inst.files}, metrics: rt.Metrics, reads: reads}
	inst.volume, err = rt.Volumes.AttachAfter(disk, size, func() error { return rt.growDisk(ctx, disk, size, inst.output) })
	if err != nil {
		return err
	}
	inst.volume.OnFailure(inst.FailIO)
	ahead := iopriority.With(context.WithoutCancel(ctx), iopriority.Prefetch)
	inst.volume.ReadNeighbours(ahead, inst.image.Disk)
	if inst.lineage == (lineage{}) {
		return nil // A template's actors inherit the list of what its guest has read, and a sweep would hide those reads.
	}
	room := sweepRoom{BusyMeter: &rt.processors, spare: &rt.SpareRAM, most: memory}
	inst.volume.SweepFiles(ahead, &sweptDisk{Space: inst.image.Disk, metrics: rt.Metrics}, room)
	return nil
}

// prepareBoot readies the files of an actor that has no saved memory. If a rescue's guest agent
// does not fit among them, it returns the agent's program, for the sandbox to keep in memory.
func (rt *Runtime) prepareBoot(ctx context.Context, v *volume.Volume, rescue bool) (agent *os.File, _ error) {
	if err := v.ClearUnlinked(); err != nil {
		return nil, fmt.Errorf("free the deleted files of earlier processes: %w", err)
	}
	if !rescue {
		return nil, nil
	}
	err := unpack.Program(ctx, v.Root, protocol.Program, rt.Agent)
	if actor.CodeOf(err) == actor.BadRequest {
		// Something of the guest's own is in the way. It is kept, under another name.
		root, folder := int(v.Root.Fd()), path.Base(path.Dir(protocol.Program))
		if err = syscall.Renameat(root, folder, root, fmt.Sprintf("%s.%d", folder, time.Now().UnixNano())); err == nil {
			err = unpack.Program(ctx, v.Root, protocol.Program, rt.Agent)
		}
	}
	if errors.Is(err, syscall.ENOSPC) {
		return os.Open(rt.Agent)
	}
	if err != nil {
		// The error is not wrapped, because unpack's errors blame the client and this one must not.
		return nil, fmt.Errorf("put the guest agent among the actor's files: %v", err)
	}
	return nil, nil
}
