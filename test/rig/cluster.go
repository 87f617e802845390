package rig

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

// DenyEgress is the flag of `torpor up` that keeps guests from every address that a wildcard, a range or DNS leads to.
// A guest still reaches an exact address or "localhost" if its template lists that, so a test can serve it on this machine.
const DenyEgress = "--deny-egress=0.0.0.0/0,::/0"

// A Cluster is a `torpor up` that a test can start, stop and start again.
type Cluster struct {
	// Running is nil before the first launch, and after one that failed.
	*localcluster.Running
	// Options are used at each launch. An empty Program means the one that `make build` made.
	Options localcluster.Options
	// StartLimit bounds each launch. Zero means Patience.
	StartLimit time.Duration
	// OpenEgress leaves DenyEgress out. It is only for tests of the egress rules themselves,
	// in which every address that a guest can reach is one of this machine's.
	OpenEgress bool
}

// Launch starts the cluster in Options.Dir, and returns once it serves. The caller must stop it.
func (c *Cluster) Launch() error {
	options := c.Options
	options.Program = cmp.Or(options.Program, Program)
	if !c.OpenEgress {
		options.Args = append([]string{DenyEgress}, options.Args...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(c.StartLimit, Patience))
	defer cancel()
	running, err := localcluster.Launch(ctx, options)
	c.Running = running
	if err != nil {
		return err
	}
	// Otherwise another test's cluster could take this one's addresses while it is stopped.
	return localcluster.Reserve(running.Dir())
}

// Start launches the cluster for one test, in a temporary folder unless Options.Dir is set.
// When the test ends, the cluster must stop without an error. If the test has failed, the nodes' logs are shown.
func (c *Cluster) Start(t testing.TB) {
	t.Helper()
	if c.Options.Dir == "" {
		c.Options.Dir = TempDir(t)
	}
	Check(t, c.Launch())
	t.Cleanup(func() {
		if c.Running == nil {
			return
		}
		if err := c.Stop(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			t.Log(c.Logs())
		}
	})
}

// Start returns a new cluster for one test. See Cluster.Start.
func Start(t testing.TB, options localcluster.Options) *Cluster {
	t.Helper()
	c := &Cluster{Options: options}
	c.Start(t)
	return c
}

// Freeze sends SIGSTOP to a process.
func (c *Cluster) Freeze(t testing.TB, name string) {
	t.Helper()
	Check(t, c.Signal(name, syscall.SIGSTOP))
}

// shared lists the clusters that Main must stop.
var shared struct {
	sync.Mutex
	clusters []*Cluster
}

func sharedClusters() []*Cluster {
	shared.Lock()
	defer shared.Unlock()
	return slices.Clone(shared.clusters)
}

// StartShared launches the cluster for all of a package's tests, in the scratch folder unless Options.Dir is set.
//
// Preconditions: the package's TestMain calls Main, which stops the cluster.
func (c *Cluster) StartShared() error {
	if c.Options.Dir == "" {
		c.Options.Dir = filepath.Join(scratch, NewName("shared"))
	}
	if err := c.Launch(); err != nil {
		return err
	}
	shared.Lock()
	defer shared.Unlock()
	shared.clusters = append(shared.clusters, c)
	return nil
}

// Once returns a function that calls start when a test first needs its result. If start fails, so does every test that asks.
func Once[T any](start func() (T, error)) func(testing.TB) T {
	once := sync.OnceValues(start)
	return func(t testing.TB) T {
		t.Helper()
		value, err := once()
		Check(t, err)
		return value
	}
}

// Logs returns the end of each node's log.
func (c *Cluster) Logs() string {
	const shownBytes = 6000
	var text strings.Builder
	for _, p := range c.Info().Role(localcluster.RoleNode) {
		log, _ := os.ReadFile(p.Log()) // A test may have removed the node's folder.
		fmt.Fprintf(&text, "--- the end of %s\n%s", p.Log(), log[max(0, len(log)-shownBytes):])
	}
	return text.String()
}

// ClientEnv returns the variables that point a client command at a cluster's first router, as its admin.
func ClientEnv(info localcluster.Info) []string {
	return []string{"TORPOR_URL=" + info.Routers[0], "TORPOR_TOKEN=" + info.Token}
}

// WriteCgroupLauncher writes a script at path that joins a cgroup through its joinFiles, and then becomes Program.
// With that script as its Options.Program, a whole cluster runs in the cgroup.
func WriteCgroupLauncher(path string, joinFiles []string) error {
	script := "#!/bin/sh -e\n"
	for _, file := range joinFiles {
		script += fmt.Sprintf("echo 0 >'%s'\n", file)
	}
	script += fmt.Sprintf("exec '%s' \"$@\"\n", Program)

	// A child that inherited the open file would keep it from being run, so no test may fork meanwhile.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return os.WriteFile(path, []byte(script), 0o700)
}
