package fullcount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// All but the witness's are Torpor's default ports.
const (
	apiPort      = 7420
	registryPort = 7430
	storePort    = 7440
	witnessPort  = 7460
)

// Config is the command line of a step.
type Config struct {
	// PlanDir is the folder that Plan.Write has filled.
	PlanDir string
	// Hosts has the name or IPv4 address of each machine, and Place is this one's index there.
	Hosts []string
	Place int
	// Dir gets a folder for the machine's data, and Out gets its records.
	Dir, Out string
	// Limit is how long a step may take.
	Limit time.Duration
	// Program is the path of the torpor program, and Rootfs that of a tar with python3.
	Program, Rootfs string
	// Verdict gets a line when a step has ended, and Progress gets lines until then.
	Verdict, Progress io.Writer
}

// Machine does one machine's part of each step.
type Machine struct {
	cfg   Config
	plan  Plan
	role  string
	addrs []netip.Addr
	token string
	// dir is named for the plan, so that no run takes another's data for its own.
	dir string
}

// Open reads the plan, and looks up the machines.
func Open(ctx context.Context, cfg Config) (_ *Machine, err error) {
	if cfg.PlanDir, err = filepath.Abs(cfg.PlanDir); err != nil {
		return nil, err
	}
	m := &Machine{cfg: cfg}
	if m.plan, err = ReadPlan(cfg.PlanDir); err != nil {
		return nil, err
	}
	if m.token, err = readToken(cfg.PlanDir); err != nil {
		return nil, err
	}
	if n := m.plan.Machines(); len(cfg.Hosts) != n || cfg.Place < 0 || cfg.Place >= n {
		return nil, fmt.Errorf("the plan needs %d machines, in places 0 to %d. This is place %d of %d", n, n-1, cfg.Place, len(cfg.Hosts))
	}
	m.role = m.plan.roleOf(cfg.Place)
	for _, host := range cfg.Hosts {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return nil, err
		}
		addr := found[0].Unmap()
		if slices.Contains(m.addrs, addr) {
			return nil, fmt.Errorf("the list of machines has %s twice", addr)
		}
		m.addrs = append(m.addrs, addr)
	}
	if err := m.checkPlace(); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(filepath.Join(cfg.Dir, m.plan.Name))
	if err := errors.Join(err, os.MkdirAll(dir, 0o700), os.MkdirAll(cfg.Out, 0o755)); err != nil {
		return nil, err
	}
	m.dir, err = filepath.EvalSymlinks(dir) // A node knows what it has left behind by its real path.
	return m, err
}

// checkPlace returns an error unless this machine has the address at its place. Otherwise two could play one role.
func (m *Machine) checkPlace() error {
	l, err := net.Listen("tcp", m.addr(m.cfg.Place, 0))
	if err != nil {
		return fmt.Errorf("this is not the machine at place %d: %w", m.cfg.Place, err)
	}
	return l.Close()
}

func (m *Machine) addr(place int, port uint16) string {
	return netip.AddrPortFrom(m.addrs[place], port).String()
}

func (m *Machine) routerURL(place int) string { return "http://" + m.addr(place, apiPort) }

// router returns a client of the nth server's router, going round those that no fault strikes.
func (m *Machine) router(n int) *client.Client {
	return client.New(m.routerURL(m.plan.firstServer()+n%m.usableRouters()), m.token)
}

// usableRouters leaves out the two servers that the faults strike, as a load balancer would once it had noticed.
func (m *Machine) usableRouters() int { return m.plan.stalled() - m.plan.firstServer() }

func (m *Machine) say(format string, args ...any) { fmt.Fprintf(m.cfg.Progress, format+"\n", args...) }

// stepFunc is this machine's part of a step. It adds what it sees to the record, and returns a few words for the verdict.
type stepFunc func(context.Context, *record) (summary string, err error)

// step runs do within the time limit. Then it writes the record, whatever the outcome, and prints the verdict.
func (m *Machine) step(ctx context.Context, name string, do stepFunc) error {
	r := &record{Plan: m.plan, Place: m.cfg.Place, Step: name, Began: time.Now(), Cores: runtime.NumCPU()}
	ctx, cancel := context.WithTimeoutCause(ctx, m.cfg.Limit, fmt.Errorf("the step's %v are up", m.cfg.Limit))
	defer cancel()
	summary, err := do(ctx, r)
	err = errors.Join(err, m.noteDisk(r), m.noteDead(r))
	verdict := "ok"
	if err != nil {
		verdict = "FAILED"
		r.Error = err.Error()
	}
	if unwritten := r.write(m.cfg.Out); unwritten != nil {
		verdict = "FAILED"
		err = errors.Join(err, unwritten)
	}
	fmt.Fprintf(m.cfg.Verdict, "%s %s, %s %d, %.0f s, %s of disk in use. %s\n",
		name, verdict, m.role, r.Place, time.Since(r.Began).Seconds(), bytesText(r.DiskUsed), summary)
	return err
}

// noteDisk raises the record's DiskUsed to what is in use now.
func (m *Machine) noteDisk(r *record) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(m.dir, &disk); err != nil {
		return fmt.Errorf("measure the disk of %s: %w", m.dir, err)
	}
	r.DiskSize = int64(disk.Blocks) * disk.Bsize
	r.DiskUsed = max(r.DiskUsed, int64(disk.Blocks-disk.Bfree)*disk.Bsize)
	return nil
}

// noteDead records which of the machine's processes do not run. That is an error, except on the machine that is to be lost.
func (m *Machine) noteDead(r *record) error {
	for _, p := range m.processes() {
		if !p.Alive() {
			r.Dead = append(r.Dead, p.Role)
		}
	}
	if len(r.Dead) == 0 || m.cfg.Place == m.plan.lost() {
		return nil
	}
	return fmt.Errorf("not running: %s. The logs are in %s", strings.Join(r.Dead, ", "), m.dir)
}

// withShare runs a client's part of a step on its actors, and records what was checked. Other roles have nothing to do.
func (m *Machine) withShare(r *record, do func(*bench.Share) error) (summary string, err error) {
	if m.role != roleClient {
		return "", nil
	}
	// Two steps at once would each lose track of the other's requests.
	if _, err := localcluster.LockDir(m.dir); err != nil {
		return "", err
	}
	cfg := bench.ShareConfig{
		SharedCrowd: m.plan.SharedCrowd, Client: m.cfg.Place - m.plan.firstClient(),
		UsableRouters: m.usableRouters(), AtOnce: m.workers(), File: filepath.Join(m.dir, "actors"), Progress: m.cfg.Progress,
	}
	for place := m.plan.firstServer(); place < m.plan.Machines(); place++ {
		cfg.Routers = append(cfg.Routers, client.New(m.routerURL(place), m.token))
	}
	share, err := bench.OpenShare(cfg)
	if err != nil {
		return "", err
	}
	err = do(share)
	r.Tally = new(share.Close())
	if len(r.Tally.Wrong) > 0 {
		err = errors.Join(err, fmt.Errorf("an answer was wrong: %s", r.Tally.Wrong[0]))
	}
	return fmt.Sprintf("%d actors, %d answers checked, %d wrong.", r.Tally.Actors, r.Tally.Checked, len(r.Tally.Wrong)), err
}

// keepTrying calls try until it succeeds or ctx ends. Now and then it prints what it is waiting for.
func (m *Machine) keepTrying(ctx context.Context, what string, try func() error) error {
	const retryEvery, sayEvery = 250 * time.Millisecond, 20 * time.Second
	said := time.Now()
	for {
		err := try()
		if err == nil {
			return nil
		}
		if wait.Sleep(ctx, retryEvery) != nil {
			return fmt.Errorf("%w, while waiting for %s: %w", context.Cause(ctx), what, err)
		}
		if time.Since(said) > sayEvery {
			m.say("waiting for %s: %v", what, err)
			said = time.Now()
		}
	}
}

// sleepUntil waits until t, or returns why ctx has ended.
func sleepUntil(ctx context.Context, t time.Time) error {
	_ = wait.Sleep(ctx, time.Until(t)) // Its error is the context's.
	return context.Cause(ctx)
}
