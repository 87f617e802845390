package gvisor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/pager"
)

// Memory is where a sandbox's pages come from and go to. *checkpoint.Space is one.
type Memory = pager.Memory

// Options describe one guest.
type Options struct {
	// Spec has the command and the limits. A limit of zero is no limit.
	Spec   actor.Spec
	Memory Memory
	// Files waits for the volume, which is mounted while memory is prefetched. The caller keeps both files.
	Files func() (root, unlinked *os.File, err error)
	// Template, if set, is called after Files. It returns the root of the template's shared mount, or nil. The caller keeps it.
	Template func() *os.File
	// Program, if set, is called after Files at a boot. If it returns a file, the guest gets a copy of that as the
	// command's program, in a tmpfs that covers the program's folder. The file is closed afterwards.
	Program func() *os.File
	// Kernel returns the state to restore. If Build is empty it is not called, and Spec.Command boots.
	Kernel func() ([]byte, error)
	// Build names the sandbox build that saved that state.
	Build string
	// Lineage names the guest's unbroken history. A restore with another lineage than the save's makes the guest a copy: its
	// random generators are seeded again, and it is told (patch 0080-copies). An older build ignores it.
	// If a guest is saved with none, the time until its restore is left out of its uptime (patch 0060-clocks).
	Lineage string
	// Frozen has the guest restored as Freeze leaves it, so that none of its code runs before Thaw. It needs a Build.
	Frozen bool
	// Output gets the guest's stdout and stderr. It may be nil.
	Output io.Writer
	// DiskStalled, if set, reports whether the volume has kept the guest waiting since it was last asked.
	DiskStalled func() bool
	// ReserveForSweep, if set, is pager.Pager.Reserve.
	ReserveForSweep func(bytes int64) (release func(), ok bool)
	// Lender, if set, is called at a restore by a build that can borrow pages. It returns pager.Pager.Lender.
	Lender func() pager.Lender
}

const (
	defaultPath = "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	// linkBuffer holds a full TCP window. The sentry drops frames that do not fit.
	linkBuffer = 8 << 20
)

// newSandbox launches a sentry, and returns the files that prepare must give it.
func newSandbox(
	program, build string, cpuFeatures []string, group cgroup.Group, shared sharedFiles,
) (_ *Sandbox, theirs []*os.File, err error) {
	s := &Sandbox{
		build:    build,
		group:    group,
		yielder:  cgroup.NewYielder(group),
		tick:     silenceTick,
		done:     make(chan struct{}),
		released: make(chan struct{}),
	}
	s.state.resumed = make(chan struct{}, 1)
	s.state.idle.Store(true)
	s.news.period = firstPeriod
	s.news.blocked = make(chan struct{}, 1)
	s.news.runnable = make(chan struct{}, 1)
	var link, output *os.File
	var pagerFiles []*os.File
	defer func() {
		output.Close()
		if err != nil {
			closeAll(append(pagerFiles, link)...)
			s.release()
			group.Remove()
		}
	}()
	if err := group.Make(); err != nil {
		return nil, nil, err
	}
	if s.pager, pagerFiles, err = pager.New(); err != nil {
		return nil, nil, err
	}
	if s.link, link, err = socketPair(unix.SOCK_SEQPACKET); err != nil {
		return nil, nil, err
	}
	linkFD := int(link.Fd())
	if unix.SetsockoptInt(linkFD, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, linkBuffer) != nil {
		unix.SetsockoptInt(linkFD, unix.SOL_SOCKET, unix.SO_SNDBUF, linkBuffer) // This gets as much as is allowed.
	}
	if s.output, output, err = os.Pipe(); err != nil {
		return nil, nil, err
	}
	args := append([]string{strings.Join(cpuFeatures, ",")}, group.JoinFiles()...)
	if s.sentry, err = launch(program, args, output, shared); err != nil {
		return nil, nil, err
	}
	s.pager.Descriptor = s.sentry.descriptor
	s.pager.Processes = func() []int {
		return slices.DeleteFunc(group.Processes(), func(pid int) bool { return pid == s.sentry.pid })
	}
	return s, append([]*os.File{link}, pagerFiles...), nil
}

// prepared is what one sandbox has worked out, before it had a guest, that the next of its build can use.
type prepared struct {
	Filter json.RawMessage // Filter is the sentry's compiled seccomp filter.
	Types  uint64          // Types is a hash of all the types that the sentry can save.

	LateVolume bool // LateVolume is set if the build can begin a restore before it has its volume.
	Borrows    bool // Borrows is set if the build can map pages from a loan.
}

// prepare gives the sentry its network link and the pager's files, and gets its two memory files in return.
func (s *Sandbox) prepare(theirs []*os.File, known prepared) (result prepared, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return result, err
	}
	args := map[string]any{
		"GuestIP":   network.GuestIP,
		"GuestMAC":  network.GuestMAC,
		"HostIP":    network.HostIP,
		"HostMAC":   network.HostMAC,
		"PrefixLen": network.PrefixLen,
		"MTU":       network.MTU,
		"Filter":    known.Filter,
		"Types":     known.Types,
		"TryLoad":   true, // A build must also run under the node before it, so it makes no new request of the pager unasked.
	}
	s.memoryFiles, err = s.sentry.call("Prepare", args, &result, theirs, 2)
	if err != nil {
		return result, s.explainCallError(err)
	}
	s.takesLateVolume = result.LateVolume
	s.borrows = result.Borrows
	if err := s.shareTallyLocked(); err != nil {
		return result, err
	}
	return result, s.watchTasksLocked()
}

// guestArgs is the argument of the sentry's Boot and Restore.
type guestArgs struct {
	Memory       int64
	Cores, Tasks int
	Lineage      string

	HostMemory int64 // HostMemory is what the whole sandbox may hold.
	Restored   int64 // Restored is the bytes of memory in the checkpoint.
	Frozen     bool  // Frozen makes a restore leave the guest frozen.
	LateVolume bool  // LateVolume says that the volume's folders will follow. See restoreBesideMountLocked.

	Command, Env []string
	Workdir      string
	UID, GID     uint32
	Groups       []uint32
	Privileged   bool
}

func newGuestArgs(spec actor.Spec) (guestArgs, error) {
	a := guestArgs{
		Memory:  cmp.Or(spec.Memory, unlimitedMemory),
		Cores:   min(cmp.Or(int(math.Ceil(spec.CPUs)), runtime.NumCPU()), runtime.NumCPU()),
		Tasks:   cmp.Or(spec.Processes, 1<<16),
		Command: spec.Command,
		Env:     spec.Env,
		Workdir: spec.Workdir,
		Groups:  spec.Groups,

		Privileged: spec.Privileged,
	}
	// The sentry adds HOME, from the guest's /etc/passwd.
	if !slices.ContainsFunc(a.Env, func(v string) bool { return strings.HasPrefix(v, "PATH=") }) {
		a.Env = append(slices.Clip(a.Env), defaultPath)
	}
	if spec.User != "" {
		if _, err := fmt.Sscanf(spec.User, "%d:%d", &a.UID, &a.GID); err != nil {
			return a, fmt.Errorf("user %q is not UID:GID in numbers", spec.User)
		}
	}
	return a, nil
}

// Start boots or restores a guest. ctx covers only the start. After an error,
// nothing uses o.Memory or the volume any more.
func (p *Pool) Start(ctx context.Context, o Options) (*Sandbox, error) {
	args, err := newGuestArgs(o.Spec)
	if err != nil {
		return nil, err
	}
	s, err := p.take(ctx, cmp.Or(o.Build, p.current))
	if err != nil {
		return nil, err
	}
	s.taken.Store(true)
	stop := context.AfterFunc(ctx, func() { s.fail(context.Cause(ctx)) })
	err = s.start(ctx, o, args)
	if !stop() && err == nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Sandbox) start(ctx context.Context, o Options, args guestArgs) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	s.outputWriter = o.Output
	s.tasks.Go(s.copyOutput)
	s.cpus = o.Spec.CPUs
	s.diskStalled = o.DiskStalled
	s.pager.Reserve = o.ReserveForSweep
	s.maxTasks = args.Tasks
	s.cores = args.Cores
	s.limit.Store(args.Memory)
	s.ceiling.Store(ceilingFor(args.Memory))
	args.HostMemory = s.hostMemoryLocked()
	args.Lineage = o.Lineage

	if o.Build == "" && o.Frozen {
		return errors.New("a guest with no saved memory cannot be started frozen")
	}
	var err error
	if o.Build == "" {
		err = s.bootLocked(o, args)
	} else {
		err = s.restoreLocked(ctx, o, args)
	}
	if err != nil {
		return err
	}
	s.started.Store(true)
	s.sentry.reserveDescriptors(true)
	s.state.dirty.Store(o.Build == "") // No checkpoint holds a guest that has just booted.
	if !o.Frozen {
		s.beginRunningLocked()
	}
	go s.watchMemory()
	// The CPU limit comes last, so that a small share of a processor does not slow the wake.
	return s.group.LimitCPU(s.cpus)
}

func (s *Sandbox) bootLocked(o Options, args guestArgs) error {
	if len(args.Command) == 0 {
		return errors.New("the template has no command")
	}
	s.pager.Start(s.memoryFiles[0], o.Memory, s.ceiling.Load(), s.fail)
	files, err := s.readyLocked(o, args)
	if err == nil && o.Program != nil {
		if program := o.Program(); program != nil {
			defer program.Close()
			files = append(files, program)
		}
	}
	if err == nil {
		err = s.callLocked("Boot", args, files...)
	}
	if err != nil {
		return fmt.Errorf("boot %s: %w", args.Command[0], err)
	}
	return nil
}

func (s *Sandbox) restoreLocked(ctx context.Context, o Options, args guestArgs) error {
	saved, err := o.Kernel()
	if err != nil {
		return err
	}
	pageMap, kernel, err := splitState(saved)
	if err != nil {
		return err
	}
	if s.borrows && o.Lender != nil {
		s.pager.Lender, s.pager.HandOver = o.Lender(), s.handOverLoan
	}
	s.pager.Start(s.memoryFiles[1], o.Memory, s.ceiling.Load(), s.fail)
	if err := s.pager.Restore(pageMap); err != nil {
		return fmt.Errorf("%w: %w", actor.ErrDamaged, err)
	}
	args.Restored = s.pager.Restored()
	args.Frozen = o.Frozen
	state, err := memFile("kernel", kernel)
	if err != nil {
		return err
	}
	defer state.Close()
	if s.takesLateVolume {
		return s.restoreBesideMountLocked(ctx, o, args, state)
	}
	files, err := s.readyLocked(o, args)
	if err != nil {
		return fmt.Errorf("restore the sandbox: %w", err)
	}
	ended := s.watchRestore(ctx, o.DiskStalled)
	defer ended()
	if err := s.callLocked("Restore", args, append(files, state)...); err != nil {
		return s.classifyRestoreError(err)
	}
	return nil
}

// readyLocked sets the host's limits, and waits for the volume. It returns the files that Boot, and an older build's Restore, begin with.
func (s *Sandbox) readyLocked(o Options, args guestArgs) ([]*os.File, error) {
	if err := s.limitHostLocked(args); err != nil {
		return nil, err
	}
	root, unlinked, err := o.Files()
	if err != nil {
		return nil, err
	}
	if template := o.template(); template != nil {
		err = s.useTemplateLocked(template)
	}
	return []*os.File{root, unlinked}, err
}

// limitHostLocked sets the host's limits. They only back up the guest's, so they leave room for the sandbox's own needs.
func (s *Sandbox) limitHostLocked(args guestArgs) error {
	if err := s.limitCgroupLocked(); err != nil {
		return err
	}
	return s.group.LimitThreads(min(1024+args.Tasks*(args.Cores+4), s.maxThreads))
}

// template calls o.Template, if that is set.
func (o Options) template() *os.File {
	if o.Template == nil {
		return nil
	}
	return o.Template()
}

// copyOutput reads at most 8 MiB a second, which bounds what a flood costs the node.
// It goes on after Output fails, so that the guest never blocks for long.
func (s *Sandbox) copyOutput() {
	for pace := rate.NewLimiter(2048, 256); s.awaitOutput() == nil; {
		time.Sleep(pace.Reserve().Delay())
	}
}
