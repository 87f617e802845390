package fullcount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/daemon"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// processes describes what this machine runs, in the order in which they start. These are the commands of docs/deploy.md.
func (m *Machine) processes() (all []localcluster.Process) {
	place := m.cfg.Place
	name := nameOf(place)
	add := func(role string, port uint16, args ...string) {
		p := localcluster.Process{Name: name, Role: role, Dir: filepath.Join(m.dir, role), Addr: m.addr(place, port)}
		p.Argv = []string{m.cfg.Program, role, "--name", name, "--dir", p.Dir, "--secret-file", localcluster.SecretPath(m.cfg.PlanDir)}
		if role != localcluster.RoleRegistry {
			p.Argv = append(p.Argv, "--join", m.joinFlag(), "--join-file", m.joinFile(), "--host", m.addrs[place].String(), "--machine", name)
		}
		p.Argv = append(p.Argv, args...)
		if role == localcluster.RoleNode {
			p.Router = m.routerURL(place)
		}
		all = append(all, p)
	}
	if m.role == roleRegistry {
		var members []string
		for member := range registryMembers {
			members = append(members, nameOf(member)+"="+m.addr(member, registryPort))
		}
		add(localcluster.RoleRegistry, registryPort, "--members", strings.Join(members, ","))
	}
	if m.plan.hasStore(place) {
		add(localcluster.RoleStore, storePort, "--zone", m.plan.zoneOf(place))
	}
	if m.role == roleServer {
		add(localcluster.RoleNode, apiPort, "--listen", m.addr(place, apiPort),
			"--tls-ends-elsewhere",            // The secret is made for this run, on machines that are taken to share a private network.
			"--deny-egress", "0.0.0.0/0,::/0", // Only the judged actors call out, and they are given the witness's address outright.
			"--lease", lease.String(), "--checkpoint-every", checkpointEvery.String(),
			"--workers", fmt.Sprint(m.workers()/m.plan.Servers),
			"--node-memory", fmt.Sprint(m.plan.NodeMemory*int64(m.room())), "--node-cache", fmt.Sprint(m.plan.NodeCache))
	}
	return all
}

// joinFlag lists the members. A process keeps to the first for as long as that answers promptly, so each machine begins at another.
func (m *Machine) joinFlag() string {
	var members []string
	for member := range registryMembers {
		members = append(members, m.addr((m.cfg.Place+member)%registryMembers, registryPort))
	}
	return strings.Join(members, ",")
}

func (m *Machine) joinFile() string { return localcluster.JoinPath(m.dir) }

// signal signals each of this machine's processes. It finds them by the locks on their folders, so it can hit no other.
func (m *Machine) signal(sig syscall.Signal) (err error) {
	for _, p := range m.processes() {
		if failed := p.Signal(sig); failed != nil {
			err = errors.Join(err, fmt.Errorf("signal the %s: %w", p.Role, failed))
		}
	}
	return err
}

// kill ends those of this machine's processes that run, and returns once they are gone.
func (m *Machine) kill(ctx context.Context) error {
	_ = m.signal(syscall.SIGKILL) // Some may have ended already, and one that outlives this fails the wait.
	for _, p := range m.processes() {
		if err := p.Wait(ctx); err != nil {
			return fmt.Errorf("kill the %s: %w", p.Role, err)
		}
	}
	return nil
}

// Stop kills this machine's processes, and deletes its data. The records stay.
// Nothing is saved first: all machines stop at once, so a node would wait for ever for the store.
func (m *Machine) Stop(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, m.cfg.Limit)
	defer cancel()
	if err := m.kill(ctx); err != nil {
		return err
	}
	for _, p := range m.processes() {
		switch p.Role {
		case localcluster.RoleStore:
			seaweed.RemoveSockets(p.Addr)
		case localcluster.RoleNode:
			if err := daemon.Clean(p.Dir); err != nil {
				return fmt.Errorf("clean up after the node: %w", err)
			}
			// A killed node leaves its cgroup behind. The last process to leave that removes it.
			if leave, err := cgroup.Prioritize(p.Dir); err == nil {
				leave()
			}
		}
	}
	if err := os.RemoveAll(m.dir); err != nil {
		return err
	}
	_, err := fmt.Fprintf(m.cfg.Verdict, "stop ok, %s %d.\n", m.role, m.cfg.Place)
	return err
}
