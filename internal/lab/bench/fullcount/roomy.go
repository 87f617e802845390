package fullcount

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

// roomyTimes multiplies the nodes' workers and RAM while they are roomy. To fill or audit actors of the real size on the plan's
// own workers would take longer than all the loads. No load is played on roomy nodes.
const roomyTimes = 3

// roomyFile exists while the nodes are roomy.
func (m *Machine) roomyFile() string { return filepath.Join(m.dir, "roomy") }

// room returns how many times the plan's workers and RAM the nodes have now.
func (m *Machine) room() int {
	if _, err := os.Stat(m.roomyFile()); err == nil {
		return roomyTimes
	}
	return 1
}

// workers returns how many workers all nodes have now.
func (m *Machine) workers() int { return m.plan.Workers * m.room() }

// setRoomy notes how the nodes are to run. If this machine's runs otherwise, it is stopped in good order.
func (m *Machine) setRoomy(ctx context.Context, roomy bool) error {
	if roomy == (m.room() > 1) {
		return nil
	}
	for _, p := range m.processes() {
		if p.Role != localcluster.RoleNode || !p.Alive() {
			continue
		}
		if err := errors.Join(p.Signal(syscall.SIGTERM), p.Wait(ctx)); err != nil {
			return err
		}
	}
	if roomy {
		return os.WriteFile(m.roomyFile(), nil, 0o600)
	}
	return os.Remove(m.roomyFile())
}
