// Package gvisor runs guests in single-use gVisor sandboxes.
//
// gVisor is a kernel that runs as an ordinary process, which it calls the sentry. A Pool keeps spare sandboxes that
// have done all that they can without knowing their guest. Start gives one a root folder, limits, and either a command
// or a saved kernel. The node then drives the sentry with calls over a socket (sentry.go):
//
//   - Freeze and Thaw stop and resume the guest.
//   - Save returns the kernel's state. Memory goes through package pager, and files remain on the volume.
//   - Lower and Raise move a frozen guest's memory to a compressed image and back.
//
// A guest may take over its sentry, so the node bounds the time, memory and replies of every call. docs/sandbox.md says
// what a guest can count on.
package gvisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
)

var (
	// ErrNoBuild means that this node lacks the sandbox build that made a checkpoint.
	ErrNoBuild = errors.New("sandbox build is not installed")
	// ErrOutOfMemory means that the guest ran out of memory, and no process but pid 1 could be killed for it.
	ErrOutOfMemory = actor.ErrOutOfMemory
	// ErrExited means that the guest's first process ended.
	ErrExited = actor.ErrExited
	// ErrKilled means that Kill or Close ended the sandbox.
	ErrKilled = errors.New("the sandbox was killed")

	errPoolClosed = errors.New("the sandbox pool is closed")
)

// Config is the same for all the sandboxes of a node.
type Config struct {
	// Builds is bin/sandbox. It has a folder for each build, and a file "current" that names the one that boots new actors.
	Builds string
	// FetchedBuilds, if set, is a second folder of builds: those that the node has fetched from the store.
	FetchedBuilds string
	// Dir is a folder of this node's own. Its path may be long.
	Dir string
	// Spares is how many sandboxes to keep pre-warmed. A node chooses it in daemon/memory.go.
	Spares int
	// LocalNodes is how many nodes share this machine's processors. Zero counts as one.
	LocalNodes int
	// CPUFeatures is what a guest that boots may use. If it is empty, PortableCPUFeatures applies.
	CPUFeatures []string
	Log         *slog.Logger
}

// Pool keeps sandboxes pre-warmed.
type Pool struct {
	cfg      Config
	current  string       // current is the build that boots new actors, and that the spares have.
	group    cgroup.Group // group is the parent of every sandbox's cgroup.
	shared   sharedFiles
	capacity cgroup.Capacity // capacity is the limit of group.

	spares  chan *Sandbox // Each spare has a goroutine that waits to send it here.
	ready   atomic.Int32  // ready counts the goroutines that are waiting so.
	closing chan struct{}
	tasks   sync.WaitGroup

	killMu sync.Mutex // killMu is held by killIfFull, so that one shortage costs one process.

	mu       sync.Mutex
	made     int                 // made counts the sandboxes so far, and names their cgroups.
	prepared map[string]prepared // prepared is keyed by build.
	live     map[*Sandbox]bool   // live is nil once the pool is closed.
}

// NewPool cleans up after the last run, and starts to make spares. If the host lacks some of cfg.CPUFeatures, the error
// names them.
func NewPool(cfg Config) (_ *Pool, err error) {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	if len(cfg.CPUFeatures) == 0 {
		cfg.CPUFeatures = PortableCPUFeatures()
	}
	if lacking := lackingOf(cfg.CPUFeatures); len(lacking) > 0 {
		return nil, fmt.Errorf("this processor lacks %s, which the cluster's guests may use: run this node on a newer one",
			strings.Join(lacking, ", "))
	}
	if cfg.Builds, err = filepath.Abs(cfg.Builds); err != nil {
		return nil, err
	}
	p := &Pool{
		cfg:      cfg,
		spares:   make(chan *Sandbox),
		closing:  make(chan struct{}),
		live:     map[*Sandbox]bool{},
		prepared: map[string]prepared{},
	}
	if p.current, err = currentBuild(cfg.Builds); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	if err := Clean(cfg.Dir); err != nil {
		return nil, err
	}
	if p.shared.netns, err = newNetns(); err != nil {
		return nil, err
	}
	if p.shared.null, err = openReadOnlyNull(); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	var weight int
	if p.group, weight, err = makeGroup(cfg.Dir); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	p.capacity = poolCapacity(p.group.Capacity())
	if err := p.group.SetCapacity(p.capacity); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	p.tasks.Go(func() {
		share := cgroup.LeastShare(runtime.NumCPU(), cfg.LocalNodes)
		if err := p.group.KeepShare(p.closing, share, weight); err != nil {
			p.cfg.Log.Warn("cannot give guests a least share of the processors, so they may starve on a swamped machine", "error", err)
		}
	})
	for range cfg.Spares {
		p.tasks.Go(p.keepSpare)
	}
	return p, nil
}

// Close kills all the pool's sandboxes, those in use too, and waits for them.
func (p *Pool) Close() error {
	p.mu.Lock()
	live := p.live
	p.live = nil
	p.mu.Unlock()
	if live == nil {
		return nil
	}
	close(p.closing)
	for s := range live {
		s.Kill()
	}
	p.tasks.Wait()
	closeAll(p.shared.netns, p.shared.null)
	return Clean(p.cfg.Dir)
}

// SpareBytes returns the RAM of the sandboxes that have no guest yet.
func (p *Pool) SpareBytes() (sum int64) {
	p.mu.Lock()
	live := slices.Collect(maps.Keys(p.live))
	p.mu.Unlock()
	for _, s := range live {
		if !s.taken.Load() {
			sum += s.group.MemoryUsed()
		}
	}
	return sum
}

// keepSpare keeps one spare ready until the pool closes. It makes another when that one is taken, or dies.
func (p *Pool) keepSpare() {
	for {
		s, err := p.create(context.Background(), p.current)
		if err == nil {
			s.spareProcesses = len(s.group.Processes())
			p.ready.Add(1)
			select {
			case p.spares <- s:
				p.ready.Add(-1)
				p.delayReplacement()
				continue
			case <-s.Done():
				p.ready.Add(-1)
				err = s.Err()
			}
		}
		select {
		case <-p.closing:
			return
		default:
			p.cfg.Log.Warn("could not keep a sandbox pre-warmed", "error", err)
		}
		select {
		case <-p.closing:
			return
		case <-time.After(time.Second):
		}
	}
}

// delayReplacement waits a little before a spare is replaced, as long as others are left. The wake that took the spare
// then has the processors first: for its restore, and with plenty left for its request too.
func (p *Pool) delayReplacement() {
	const (
		plenty     = 8
		forRestore = 60 * time.Millisecond
		longest    = 500 * time.Millisecond
		step       = 20 * time.Millisecond
	)
	for held := time.Duration(0); held < longest; held += step {
		if left := p.ready.Load(); left == 0 || left < plenty && held >= forRestore {
			return
		}
		time.Sleep(step)
	}
}

// take returns a spare if one is ready and whole, and a new sandbox otherwise.
func (p *Pool) take(ctx context.Context, build string) (*Sandbox, error) {
	if build == p.current {
		select {
		case s := <-p.spares:
			if len(s.group.Processes()) >= s.spareProcesses {
				return s, nil
			}
			p.cfg.Log.Warn("a pre-warmed sandbox has lost a process, so a new one takes its place")
			s.Kill()
		default:
		}
	}
	return p.create(ctx, build)
}

// launcher returns the program that starts a sandbox of a build. An installed build comes before a fetched one.
func (p *Pool) launcher(build string) (string, error) {
	program, err := launcher(p.cfg.Builds, build)
	if err != nil && p.cfg.FetchedBuilds != "" {
		if fetched, err := launcher(p.cfg.FetchedBuilds, build); err == nil {
			return fetched, nil
		}
	}
	return program, err
}

// create starts a sandbox of a build, and prepares it as far as is possible without a guest.
func (p *Pool) create(ctx context.Context, build string) (*Sandbox, error) {
	program, err := p.launcher(build)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	if p.live == nil {
		p.mu.Unlock()
		return nil, errPoolClosed
	}
	p.made++
	group := p.group.Child(strconv.Itoa(p.made)).Watched()
	known := p.prepared[build]
	p.tasks.Add(1)
	p.mu.Unlock()

	s, theirs, err := newSandbox(program, build, p.cfg.CPUFeatures, group, p.shared)
	if err != nil {
		p.tasks.Done()
		return nil, fmt.Errorf("create a sandbox: %w", err)
	}
	defer closeAll(theirs...)
	s.onGrowth = p.killIfFull
	s.maxThreads = int(p.capacity.Threads / 3 * 2) // No one guest can then take them all.
	p.mu.Lock()
	if p.live != nil {
		p.live[s] = true
	} else {
		s.Kill()
	}
	p.mu.Unlock()
	go func() {
		defer p.tasks.Done()
		if err := s.supervise(); err != nil {
			p.cfg.Log.Warn("could not clean up after a sandbox", "error", err)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.live, s)
	}()

	defer context.AfterFunc(ctx, func() { s.fail(context.Cause(ctx)) })()
	if known, err = s.prepare(theirs, known); err != nil {
		s.Close()
		return nil, fmt.Errorf("create a sandbox: %w", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.prepared[build] = known
	return s, nil
}
