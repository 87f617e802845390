package fullcount

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify/faults"
)

// aimAhead is how long before a fault each machine asks whether it is the target. All must have asked before one is struck.
const aimAhead = 2 * skew

// isTarget reports whether a part's fault would strike the machine at a place, if it began now.
func (m *Machine) isTarget(ctx context.Context, part bench.Part, place int) bool {
	switch role := m.plan.roleOf(place); {
	case part.Name == phaseWriter && role == roleServer:
		node := client.New(m.routerURL(place), m.token)
		defer node.HTTP.CloseIdleConnections()
		return bench.Gauge(ctx, node, "torpor_catalog_writer") == 1
	case part.Name == phaseLeader && role == roleRegistry:
		all, _ := m.router(0).Members(ctx) // If this fails, nobody is struck, and the report says so.
		return slices.ContainsFunc(all.Members, func(p client.Member) bool { return p.Name == nameOf(place) && p.State == "leading" })
	}
	return part.Node == nameOf(place)
}

// sufferFaults does to this machine's processes what the load has planned for them.
func (m *Machine) sufferFaults(ctx context.Context, r *record) error {
	for i, part := range r.Load.Parts {
		if !part.Fault {
			continue
		}
		at := r.Load.EventOf(i)
		if err := sleepUntil(ctx, at.Add(-aimAhead)); err != nil {
			return err
		}
		if !m.isTarget(ctx, part, m.cfg.Place) {
			continue
		}
		if err := sleepUntil(ctx, at); err != nil {
			return err
		}
		f := checker.Fault{Target: nameOf(m.cfg.Place), Node: m.role == roleServer, Registry: m.role == roleRegistry}
		if f.Node {
			f.Routers = []string{m.routerURL(m.cfg.Place)}
		}
		f.Start = time.Since(r.Load.Start)
		kind, undo, err := m.strike(ctx, part.Name)
		if err != nil {
			return fmt.Errorf("%s: %w", part.Name, err)
		}
		m.say("%s: this machine is struck for %v", part.Name, part.For)
		err = errors.Join(sleepUntil(ctx, at.Add(part.For)), undo(ctx))
		f.Kind = kind
		f.End = time.Since(r.Load.Start)
		r.Faults = append(r.Faults, f)
		if err != nil {
			return err
		}
	}
	return nil
}

// strike begins a phase's fault on this machine. It returns the checker's name for it, and what ends it.
func (m *Machine) strike(ctx context.Context, phase string) (kind string, undo func(context.Context) error, err error) {
	if phase == phaseCut {
		return "cut-machine", m.heal, nft(ctx, faults.CutRules(m.otherClusterMachines(), "input", "output"))
	}
	// A loss begins as a stall too. Other machines would see a killed process at once, and a lost machine only falls silent.
	if err := m.signal(syscall.SIGSTOP); err != nil {
		_ = m.signal(syscall.SIGCONT) // One of them does not run, so this fails too.
		return "", nil, err
	}
	switch phase {
	case phaseStall:
		return "freeze", m.thaw, nil
	case phaseLoss:
		return checker.FaultKill, m.kill, nil
	}
	return checker.FaultKill, m.restart, nil
}

// otherClusterMachines leaves out the clients, so that a node which is cut off can still be called, and its guests can call the witness.
func (m *Machine) otherClusterMachines() (addrs []string) {
	for place, addr := range m.addrs {
		if place != m.cfg.Place && m.plan.roleOf(place) != roleClient {
			addrs = append(addrs, addr.String())
		}
	}
	return addrs
}

func nft(ctx context.Context, script string) error {
	cmd := exec.CommandContext(ctx, "nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, out)
	}
	return nil
}

// heal ends a cut, even if ctx has ended, and returns once the node serves.
func (m *Machine) heal(ctx context.Context) error {
	if err := nft(context.WithoutCancel(ctx), faults.HealRules); err != nil {
		return err
	}
	return m.awaitOwnNode(ctx)
}

// thaw ends a stall, even if ctx has ended, and returns once the node serves.
func (m *Machine) thaw(ctx context.Context) error {
	if err := m.signal(syscall.SIGCONT); err != nil {
		return err
	}
	return m.awaitOwnNode(ctx)
}

func (m *Machine) awaitOwnNode(ctx context.Context) error {
	router := client.New(m.routerURL(m.cfg.Place), m.token)
	return m.keepTrying(ctx, "the node to serve again", func() error { return router.Healthy(ctx) })
}

// restart kills this machine's processes, and returns once new ones serve.
func (m *Machine) restart(ctx context.Context) error {
	if err := m.kill(ctx); err != nil {
		return err
	}
	return m.startProcesses(ctx)
}

// observePowerLosses returns the times in a load's phase "power" for which a member refused connections.
// No program can cut its own machine's power, so the operator does that, and the machine keeps no record of it.
func (m *Machine) observePowerLosses(ctx context.Context, load bench.Load) []checker.Fault {
	i := slices.IndexFunc(load.Parts, func(p bench.Part) bool { return p.Name == phasePower })
	if i < 0 || sleepUntil(ctx, load.StartOf(i)) != nil {
		return nil
	}
	seen := make([]checker.Fault, registryMembers)
	var all sync.WaitGroup
	for member := range seen {
		all.Go(func() {
			span := observeOutage(ctx, m.addr(member, registryPort), load.Start, load.StartOf(i+1))
			seen[member] = checker.Fault{Span: span, Kind: "power-off", Target: nameOf(member), Registry: true}
		})
	}
	all.Wait()
	return slices.DeleteFunc(seen, func(f checker.Fault) bool { return f.End == 0 })
}

// observeOutage dials an address until a time. It returns the span, counted from zero, that has every dial which failed.
func observeOutage(ctx context.Context, addr string, zero, until time.Time) (outage checker.Span) {
	const every, timeout = 250 * time.Millisecond, 3 * time.Second
	lastUp := time.Now()
	for time.Now().Before(until) && sleepUntil(ctx, time.Now().Add(every)) == nil {
		conn, err := net.DialTimeout("tcp", addr, timeout)
		if err == nil {
			conn.Close()
			lastUp = time.Now()
			continue
		}
		if outage.End == 0 {
			outage.Start = lastUp.Sub(zero)
		}
		outage.End = time.Since(zero) + every
	}
	return outage
}
