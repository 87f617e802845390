package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/auth/trust"
)

// startTimeout is long because a registry of millions of actors takes a while to load.
const startTimeout = 5 * time.Minute

// Config describes a cluster for Up.
type Config struct {
	Program    string // Program is the absolute path of the torpor program.
	Dir        string // Dir is the absolute path of the cluster's folder.
	Nodes      int
	Routers    int               // Routers is how many processes only route.
	Port       int               // Port is the first router's, and the others follow it. With 0, free ports are picked.
	Netns      bool              // Netns gives each process a network namespace of its own.
	Store      string            // Store is a folder or a bucket to use instead of store servers.
	Zones      int               // Zones is how many zones the store servers are dealt out among, or 0 for none.
	NodeArgs   []string          // NodeArgs are more flags for `torpor node`.
	RouterArgs []string          // RouterArgs are more flags for `torpor router`.
	Flags      map[string]string // Flags are saved, for LastFlags to return.
	// Disposable is set for the cluster of a test or a benchmark. A node that is slow to stop is then told to give up, and later killed.
	Disposable bool
	// GiveUp is closed when a stop is to wait no longer for guests that hang, or that cannot be saved.
	GiveUp <-chan struct{}

	Check func() error               // Check says what this machine lacks for a node.
	Clean func(nodeDir string) error // Clean removes what a killed node left behind.
	Ready func(Info)                 // Ready is called once the cluster serves.
	Log   *slog.Logger
	// Stranded reports whether the registry member in a folder has lost its log, and waits for the others to readmit it.
	Stranded func(memberDir string) bool
	// HasMoved reports whether the store server in a folder was enrolled under another path.
	HasMoved func(dir string) bool
	// CatchUp rebuilds the registry if it is old or empty. It is called once the members and the store serve, before any node starts.
	CatchUp func(context.Context, Config, *trust.Keys, []Process) error
	// Found founds a cluster of several nodes. It is called after CatchUp, and only if the cluster has never served.
	Found func(context.Context, Config, *trust.Keys, []Process) error
	// CheckGrowth returns no error if the cluster of one node that has this registry and this store can become one of several.
	// It reports whether the store is proven to have all that the node confirmed.
	CheckGrowth func(ctx context.Context, keys *trust.Keys, registryDir, store string) (proven bool, err error)
	// Grow then takes the place of CatchUp. It reports whether LoneStore may be deleted.
	Grow func(_ context.Context, _ Config, _ *trust.Keys, _ []Process, proven bool) (moved bool, err error)
	// CheckCatalog returns nil if the store could rebuild the registry. It must not need the members.
	CheckCatalog func(context.Context, Config, *trust.Keys, []Process) error
}

// run is one run of a cluster.
type run struct {
	Config
	lock      Lock
	layout    layout
	keys      *trust.Keys
	processes []Process
	children  map[string]*child // children has the processes that this run started, by name.
}

// Up runs a cluster until ctx ends, and then stops it and cleans up. Until then it restarts nothing that dies.
func Up(ctx context.Context, cfg Config) error {
	switch {
	case cfg.Nodes < 1 || cfg.Nodes > maxNodes:
		return fmt.Errorf("--nodes must be from 1 to %d", maxNodes)
	case cfg.Routers < 0 || cfg.Routers > maxRouters:
		return fmt.Errorf("--routers must be from 0 to %d", maxRouters)
	case cfg.Port < 0 || cfg.Port+cfg.Routers+cfg.Nodes-1 > maxPort:
		return fmt.Errorf("--port must be from 1 to %d, or 0 for free ports", maxPort-cfg.Routers-cfg.Nodes+1)
	}
	lock, err := LockDir(cfg.Dir)
	if err != nil {
		return err
	}
	r := &run{Config: cfg, lock: lock, children: map[string]*child{}}
	if err := r.clearLastRun(); err != nil {
		return err
	}
	if err := saveOTel(cfg.Dir); err != nil {
		return err
	}
	var claims claims
	defer claims.releaseFrom(0)
	token, err := r.prepare(&claims)
	if err != nil {
		return err
	}
	if err = r.start(ctx, token); err == nil {
		<-ctx.Done()
	} else if ctx.Err() != nil {
		err = nil // The cluster was told to stop before it served, which is no failure.
	}
	r.Log.Info("stopping")
	r.readPIDs()
	return errors.Join(err, r.stop(), r.removeInfo())
}

// EndEmptyRun stops an earlier `torpor up` of this folder, if all its processes have died.
// That one cannot end by itself, since its user may yet start them again by their argv.
func EndEmptyRun(ctx context.Context, cfg Config) error {
	info, err := Read(cfg.Dir)
	if err != nil || info.PID <= 0 || info.PID == os.Getpid() {
		return nil
	}
	hasEnded := func() (bool, error) { return lockHolder(cfg.Dir) != info.PID, nil }
	if ended, _ := hasEnded(); ended || slices.ContainsFunc(info.Processes, Process.Alive) {
		return nil
	}
	cfg.Log.Info("stopping the last run, which has no process left", "pid", info.PID)
	if syscall.Kill(info.PID, syscall.SIGTERM) != nil {
		return nil // It has gone, or else LockDir names it.
	}
	ctx, cancel := context.WithTimeout(ctx, emptyRunTimeout)
	defer cancel()
	if err := poll(ctx, hasEnded); err != nil {
		return fmt.Errorf("wait for process %d to give up %s: %w", info.PID, cfg.Dir, err)
	}
	return nil
}

// emptyRunTimeout is how long such a run gets to clean up. It is a judgement.
const emptyRunTimeout = 2 * time.Minute

// clearLastRun stops what an earlier `torpor up` left running when it was killed.
// It first removes that run's cluster.json, which someone who waits for this run could take for ours.
func (r *run) clearLastRun() (err error) {
	if r.layout, err = readLayout(r.Dir); err != nil {
		return err
	}
	r.processes = r.layout.processes(r.Config)
	r.readPIDs()
	if err := r.removeInfo(); err != nil {
		return err
	}
	// The clean-up needs the same privileges as a node does.
	if err := r.Check(); err != nil {
		return err
	}
	for _, p := range r.processes {
		if p.Alive() {
			r.Log.Info("stopping a process that the last run left", "process", p.Name)
		}
	}
	defer clear(r.children)
	return r.stop()
}

// prepare settles the layout and the secret, and makes them durable before any process depends on them.
func (r *run) prepare(claims *claims) (token string, err error) {
	if err := errors.Join(refuseUnfinishedChange(r.Dir), refuseUnfinishedRestore(r.Dir)); err != nil {
		return "", err
	}
	keys, err := readOrMakeSecret(SecretPath(r.Dir))
	if err != nil {
		return "", err
	}
	if mark := keys.CheckUnmarked(); mark != nil {
		r.Log.Warn("the store may refuse this secret", "file", SecretPath(r.Dir), "error", mark)
	}
	r.keys = keys
	if err := r.beginGrowth(); err != nil {
		return "", err
	}
	if err := r.layout.reshape(r.Config); err != nil {
		return "", err
	}
	if r.Netns {
		if err := r.layout.assignSubnet(claims); err != nil {
			return "", err
		}
	}
	if err := r.layout.assignPorts(claims, r.Port); err != nil {
		return "", err
	}
	r.processes = r.layout.processes(r.Config)
	if err := r.saveLayout(); err != nil {
		return "", err
	}
	return keys.Token(), r.nameStores()
}

// saveLayout writes layout.json, but never over that of a cluster whose disk was mounted during this start.
func (r *run) saveLayout() error {
	if err := r.lock.checkInPlace(r.Dir); err != nil {
		return err
	}
	return writeJSON(layoutPath(r.Dir), r.layout)
}

// start starts the registry, the store, the nodes and the routers, in that order. Once each sees every node, it writes cluster.json.
func (r *run) start(ctx context.Context, token string) error {
	info := Info{Token: token, Processes: r.processes, Host: loopback, PID: os.Getpid()}
	if r.Netns {
		info.Host = r.layout.Subnet.gateway().String()
		if err := r.layout.makeNetwork(r.Dir); err != nil {
			return err
		}
	}
	starting, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("gave up after %s", startTimeout))
	defer cancel()
	if err := r.startRole(starting, RoleRegistry); err != nil {
		return err
	}
	if err := r.startStoreAndCatchUp(ctx, starting); err != nil {
		return err
	}
	if r.joined() && !r.layout.Served {
		if err := r.Found(starting, r.Config, r.keys, r.processes); err != nil {
			return fmt.Errorf("found the cluster: %w", err)
		}
	}
	if err := r.startRole(starting, RoleNode); err != nil {
		return err
	}
	if err := r.startRole(starting, RoleRouter); err != nil {
		return err
	}
	for _, p := range info.APIs() {
		if err := r.await(starting, p, func() bool { return countNodes(starting, p, token) == r.Nodes }); err != nil {
			return err
		}
	}
	for _, p := range info.Doors() {
		info.Routers = append(info.Routers, p.Router)
	}
	r.layout.Served = true
	r.layout.Flags = r.Flags
	if err := r.saveLayout(); err != nil {
		return err
	}
	if err := forgetOldSecrets(r.Dir); err != nil {
		return err
	}
	if err := withInfoLock(r.Dir, func() error { return writeJSON(infoPath(r.Dir), info) }); err != nil {
		return err
	}
	var logs []string
	for _, p := range r.processes {
		go r.reportDeath(ctx, p, r.children[p.Name])
		logs = append(logs, p.Log())
	}
	go r.keepRotating(ctx, logs)
	r.Ready(info)
	return nil
}

// startRole starts every process that has a role, with any more flags, and waits until they all serve.
func (r *run) startRole(ctx context.Context, role string, flags ...string) error {
	var started []Process
	for i, p := range r.processes {
		if p.Role != role {
			continue
		}
		p.Argv = slices.Concat(p.Argv, flags)
		c, err := p.start()
		if err != nil {
			return fmt.Errorf("start %s: %w", p.Name, err)
		}
		r.children[p.Name] = c
		r.processes[i].PID = c.Pid
		started = append(started, r.processes[i])
	}
	for _, p := range started {
		if err := r.await(ctx, p, func() bool { return p.serves(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

// await waits until p is ready. It fails if any process ends meanwhile, since p may be waiting for that one.
func (r *run) await(ctx context.Context, p Process, ready func() bool) error {
	err := poll(ctx, func() (bool, error) {
		for _, p := range r.processes {
			if c := r.children[p.Name]; c != nil && c.hasExited() {
				return false, fmt.Errorf("%s could not start (%v). %s ends:\n%s", p.Name, c.err, p.Log(), tail(p.Log()))
			}
		}
		return ready(), nil
	})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("wait for %s to serve: %w. %s ends:\n%s", p.Name, err, p.Log(), tail(p.Log()))
	}
	return err
}

// countNodes returns how many live nodes a node knows of, or 0 if it does not answer.
func countNodes(ctx context.Context, node Process, token string) int {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	c := node.Client(token)
	defer c.HTTP.CloseIdleConnections()
	nodes, _ := c.Nodes(ctx)
	return len(nodes)
}

func (r *run) reportDeath(ctx context.Context, p Process, c *child) {
	<-c.exited
	if ctx.Err() == nil && (p.Role != RoleRouter || len(p.generations()) == 0) { // A router may have been replaced.
		r.Log.Warn("a process has ended; its argv in cluster.json starts it again", "process", p.Name, "error", c.err, "log", p.Log())
	}
}

// readPIDs takes each process's pid and argv from cluster.json, since any of them may have been restarted.
// A copy of a running cluster's folder lists the original's processes, which are not this run's to stop.
func (r *run) readPIDs() {
	info, _ := Read(r.Dir) // If the file is missing, the folders' locks still give the pids.
	for i, known := range r.processes {
		if p, ok := info.Process(known.Name); ok && p.Dir == known.Dir {
			r.processes[i].PID = p.PID
			r.processes[i].Argv = p.Argv
		}
	}
}

func (r *run) removeInfo() error {
	return withInfoLock(r.Dir, func() error {
		if err := os.Remove(infoPath(r.Dir)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}
