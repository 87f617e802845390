//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/telemetry/logging"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// These are the default ports of a registry member and of a store server.
const (
	registryPort = 7430
	storePort    = roster.DefaultPort
)

// role holds what `torpor node`, `torpor router`, `torpor store` and `torpor registry` have in common.
type role struct {
	kind       string // kind is "node", "router", "store" or "registry".
	name       string
	dir        string
	netns      string
	clusterDir string // clusterDir is the folder of `torpor up`, if that started this process.
	readSecret func() (*trust.Keys, error)
	secretFile *pflag.Flag

	// These are set by begin.
	keys *trust.Keys
	bin  string // bin is the folder that holds this program.
	lock localcluster.Lock
	log  *slog.Logger
}

func roleFlags(cmd *cobra.Command) *role {
	r := folderlessRoleFlags(cmd)
	cmd.Flags().StringVar(&r.dir, "dir", "", "`folder` for its data")
	return r
}

func folderlessRoleFlags(cmd *cobra.Command) *role {
	r := &role{kind: cmd.Name(), readSecret: secretFlag(cmd)}
	flags := cmd.Flags()
	r.secretFile = flags.Lookup("secret-file")
	flags.StringVar(&r.name, "name", hostname(), "a name that no other "+cmd.Name()+" of the cluster has")
	// `torpor up` sets these two.
	flags.StringVar(&r.netns, "netns", "", "run in this network namespace")
	flags.StringVar(&r.clusterDir, "cluster-dir", "", "keep this process's pid in this folder's cluster.json")
	flags.MarkHidden("netns")
	flags.MarkHidden("cluster-dir")
	return r
}

// begin readies this process for its role, and claims its folder.
func (r *role) begin() (err error) {
	if err := r.beginWithoutFolder(); err != nil {
		return err
	}
	if r.dir, err = realDir(r.dir); err != nil {
		return err
	}
	if r.lock, err = localcluster.LockDir(r.dir); err != nil {
		return err
	}
	r.joinLocalCluster()
	return nil
}

func (r *role) beginWithoutFolder() (err error) {
	if r.netns != "" {
		if err := localcluster.EnterNetns(r.netns); err != nil {
			return err
		}
	}
	if r.name == "" {
		return errors.New("give a --name")
	}
	r.log = newLog().With("role", r.kind, "process", r.name)
	logging.SetDefault(r.log)
	if r.keys, err = r.readSecret(); err != nil {
		return err
	}
	if path := r.secretFile.Value.String(); path != "" {
		if err := syncSecret(path); err != nil {
			return fmt.Errorf("sync --secret-file: %w", err)
		}
	}
	if err := r.keys.NameFormat(actor.Format); err != nil {
		return err
	}
	os.Unsetenv("TORPOR_SECRET") // Child processes must not inherit the secret.
	setPath()
	program, err := os.Executable()
	if err != nil {
		return err
	}
	r.bin = filepath.Dir(program)
	return nil
}

// joinLocalCluster makes this process known to the `torpor up` that it belongs to, if there is one.
func (r *role) joinLocalCluster() {
	if r.clusterDir == "" {
		return
	}
	// A process that was restarted by hand has not inherited the cgroup of `torpor up`, so it joins it here. `torpor up`
	// removes that cgroup when it stops.
	prioritize(r.clusterDir, r.log)
	if err := localcluster.Announce(r.clusterDir, r.name, os.Getpid()); err != nil {
		// `torpor up` can still find this process by the lock on its folder, or a router by its arguments.
		r.log.Warn("cannot put this pid in cluster.json", "error", err)
	}
}

// isListedAlive reports whether the process that cluster.json has under this one's name runs.
func (r *role) isListedAlive() bool {
	if r.clusterDir == "" {
		return false
	}
	info, err := localcluster.Read(r.clusterDir)
	p, ok := info.Process(r.name)
	return err == nil && ok && p.Alive()
}

func (r *role) startTracing(ctx context.Context) (stop func(), _ error) {
	if r.clusterDir != "" {
		if err := localcluster.RecallOTel(r.clusterDir); err != nil {
			r.log.Warn("cannot read the OTEL variables that `torpor up` had", "error", err)
		}
	}
	return tracing.Start(ctx, r.name, r.log)
}

// prioritize moves this process into a cgroup that gets processor time ahead of guests and other programs. Processes that give the
// same dir share one cgroup. A server can do without it, so a failure is only logged.
func prioritize(dir string, log *slog.Logger) (undo func()) {
	undo, err := cgroup.Prioritize(dir)
	if err != nil {
		log.Warn("cannot get priority for processor time, so refusals may be late when the machine is swamped", "error", err)
		return func() {}
	}
	return undo
}

// address says how a node or a store server finds the cluster, and is found by it.
type address struct {
	join    []string
	host    string
	machine string
	port    int
}

func addressFlags(cmd *cobra.Command, port int, portUsage string) *address {
	p := &address{}
	flags := cmd.Flags()
	flags.StringSliceVar(&p.join, "join", nil, "`HOST[:PORT]` of one or more registry members")
	flags.StringVar(&p.host, "host", "", "this machine's `address` for other members (default: the one that leads to --join)")
	flags.IntVar(&p.port, "port", port, portUsage)
	flags.StringVar(&p.machine, "machine", hostname(), "the same on a node and a store server that share a machine")
	return p
}

// resolve fills in the defaults that depend on --join.
func (p *address) resolve() error {
	if p.port < 1 || p.port > 65535 {
		return errors.New("--port must be from 1 to 65535")
	}
	for i, addr := range p.join {
		p.join[i] = withPort(addr, registryPort)
	}
	if p.host == "" && len(p.join) == 0 {
		p.host = "127.0.0.1"
	} else if p.host == "" {
		conn, err := net.Dial("udp", p.join[0]) // This sends nothing, but has the kernel pick a route.
		if err != nil {
			return fmt.Errorf("find the way to --join: %w. Check that address, or give --host", err)
		}
		defer conn.Close()
		p.host = conn.LocalAddr().(*net.UDPAddr).IP.String()
	}
	return nil
}

func (p *address) addr() string { return net.JoinHostPort(p.host, strconv.Itoa(p.port)) }

// withPort adds port to addr, unless addr already has one.
func withPort(addr string, port int) string {
	if _, _, err := net.SplitHostPort(addr); err == nil {
		return addr
	}
	return net.JoinHostPort(addr, strconv.Itoa(port))
}

func hostname() string {
	name, _ := os.Hostname()
	return name
}

// realDir makes --dir, and returns its absolute path with no symlinks. A later run finds what this one left behind by that path,
// however --dir is spelt.
func realDir(dir string) (string, error) {
	if dir == "" {
		return "", errors.New("give --dir, a folder for the data")
	}
	dir, err := filepath.Abs(dir)
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return "", fmt.Errorf("%w: choose a --dir that you can write to", err)
	}
	return filepath.EvalSymlinks(dir)
}

// setPath adds the system's folders to PATH, so that tools such as mkfs.ext4 and ip are found in any environment.
func setPath() {
	path := "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	if given := os.Getenv("PATH"); given != "" {
		path = given + ":" + path
	}
	os.Setenv("PATH", path)
}

// unlessStopped drops the error of a server that was told to stop while it was starting.
func unlessStopped(cmd *cobra.Command, err error) error {
	if cmd.Context().Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
