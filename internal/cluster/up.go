package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/torpor-dev/torpor/internal/trust"
)

// startPatience is long because a registry of millions of actors takes a while to load.
const startPatience = 5 * time.Minute

// Config describes a cluster for Up.
type Config struct {
	Program  string // the torpor program; absolute
	Dir      string // absolute
	Nodes    int
	Port     int // of the first router; 0 for free ones
	Netns    bool
	Store    string            // a folder or a bucket to use instead of store servers
	NodeArgs []string          // more flags for `torpor node`
	Flags    map[string]string // kept for LastFlags

	Check func() error               // says what this host lacks
	Clean func(nodeDir string) error // removes what a killed node left behind
	Ready func(Info)                 // called once the cluster serves
	Log   *slog.Logger
	// CatchUp rebuilds the registry if it is old or empty. It is called once the members and the store serve, before any node starts.
	CatchUp func(context.Context, Config, *trust.Keys, []Process) error
}

// run is one run of a cluster.
type run struct {
	Config
	layout    layout
	keys      *trust.Keys
	processes []Process
	children  map[string]*child // by name; those that this run started
}

// Up runs a cluster until ctx ends, and then stops it and cleans up. Until then it restarts nothing that dies.
func Up(ctx context.Context, cfg Config) error {
	switch {
	case cfg.Nodes < 1 || cfg.Nodes > maxNodes:
		return fmt.Errorf("--nodes must be from 1 to %d", maxNodes)
	case cfg.Port < 0 || cfg.Port+cfg.Nodes-1 > maxPort:
		return fmt.Errorf("--port must be from 1 to %d, or 0 for free ports", maxPort-cfg.Nodes+1)
	}
	if _, err := LockDir(cfg.Dir); err != nil {
		return err
	}
	r := &run{Config: cfg, children: map[string]*child{}}
	if err := r.clearLastRun(); err != nil {
		return err
	}
	if err := keepOTel(cfg.Dir); err != nil {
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
		err = nil // told to stop before it served
	}
	r.Log.Info("stopping")
	r.readPIDs()
	return errors.Join(err, r.stop(), r.removeInfo())
}

// clearLastRun stops what an earlier `torpor up` left running when it was killed.
// Its cluster.json goes first of all, since someone may be waiting for ours.
func (r *run) clearLastRun() (err error) {
	if r.layout, err = readLayout(r.Dir); err != nil {
		return err
	}
	r.processes = r.layout.processes(r.Config)
	r.readPIDs()
	if err := r.removeInfo(); err != nil {
		return err
	}
	if err := r.Check(); err != nil { // the clean-up needs the same privileges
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
	if err := refuseUnfinishedChange(r.Dir); err != nil {
		return "", err
	}
	keys, err := readOrMakeSecret(SecretPath(r.Dir))
	if err != nil {
		return "", err
	}
	r.keys = keys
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
	return keys.Token(), writeJSON(layoutPath(r.Dir), r.layout)
}

func (r *run) start(ctx context.Context, token string) error {
	info := Info{Token: token, Processes: r.processes, Host: loopback, PID: os.Getpid()}
	if r.Netns {
		info.Host = r.layout.Subnet.gateway().String()
		if err := r.layout.makeNetwork(r.Dir); err != nil {
			return err
		}
	}
	starting, cancel := context.WithTimeoutCause(ctx, startPatience, fmt.Errorf("gave up after %s", startPatience))
	defer cancel()
	for _, role := range []string{RoleRegistry, RoleStore, RoleNode} {
		if role == RoleNode && r.CatchUp != nil {
			if err := r.CatchUp(ctx, r.Config, r.keys, r.processes); err != nil {
				return err
			}
		}
		for i, p := range r.processes {
			if p.Role == role {
				c, err := p.start()
				if err != nil {
					return fmt.Errorf("start %s: %w", p.Name, err)
				}
				r.children[p.Name], r.processes[i].PID = c, c.Pid
			}
		}
		for _, p := range info.Role(role) {
			if err := r.await(starting, p, func() bool { return p.serves(starting) }); err != nil {
				return err
			}
		}
	}
	for _, p := range info.Role(RoleNode) {
		if err := r.await(starting, p, func() bool { return countNodes(starting, p, token) == r.Nodes }); err != nil {
			return err
		}
		info.Routers = append(info.Routers, p.Router)
	}
	r.layout.Served, r.layout.Flags = true, r.Flags
	if err := writeJSON(layoutPath(r.Dir), r.layout); err != nil {
		return err
	}
	if err := whileEditing(r.Dir, func() error { return writeJSON(infoPath(r.Dir), info) }); err != nil {
		return err
	}
	for _, p := range r.processes {
		go r.reportDeath(ctx, p, r.children[p.Name])
	}
	r.Ready(info)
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
	if ctx.Err() == nil {
		r.Log.Warn("a process has ended; its argv in cluster.json starts it again", "process", p.Name, "error", c.err, "log", p.Log())
	}
}

// readPIDs takes in cluster.json as it reads now.
func (r *run) readPIDs() {
	info, _ := Read(r.Dir) // without it, the folders' locks still tell
	for i, known := range r.processes {
		if p, ok := info.Process(known.Name); ok {
			r.processes[i].PID, r.processes[i].Argv = p.PID, p.Argv
		}
	}
}

func (r *run) removeInfo() error {
	return whileEditing(r.Dir, func() error {
		if err := os.Remove(infoPath(r.Dir)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}
