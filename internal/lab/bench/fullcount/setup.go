package fullcount

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
)

// Setup starts those of this machine's processes that do not run. The first server founds the cluster, and the other
// nodes start once its node serves. The clients wait for every node, and the first of them makes the template.
// If roomy differs from the last time, the node is restarted. See roomyTimes.
func (m *Machine) Setup(ctx context.Context, roomy bool) error {
	return m.step(ctx, "setup", func(ctx context.Context, r *record) (string, error) {
		if err := m.setRoomy(ctx, roomy); err != nil {
			return "", err
		}
		if err := m.startProcesses(ctx); err != nil {
			return "", err
		}
		if err := m.keepTrying(ctx, "the first server", func() error { return m.askFirstServer(ctx) }); err != nil {
			return "", err
		}
		if err := m.checkClock(ctx); err != nil || m.role != roleClient {
			return "", err
		}
		if err := m.keepTrying(ctx, "the nodes", func() error { return m.countNodes(ctx) }); err != nil {
			return "", err
		}
		if m.cfg.Place == m.plan.firstClient() {
			if _, err := m.withShare(r, func(share *bench.Share) error { return m.createTemplate(ctx, share) }); err != nil {
				return "", err
			}
		}
		return fmt.Sprintf("%d nodes serve.", m.plan.Servers), nil
	})
}

func (m *Machine) startProcesses(ctx context.Context) error {
	var file roster.JoinFile
	for place := range m.plan.Machines() {
		if m.plan.hasStore(place) {
			file.Servers = append(file.Servers, actor.StoreServer{Name: nameOf(place), Addr: m.addr(place, storePort)})
		}
	}
	if err := roster.AmendJoinFile(m.joinFile(), file); err != nil {
		return err
	}
	_ = m.signal(syscall.SIGCONT) // A load that was killed may have left them stalled. Those that do not run are started below.
	for _, p := range m.processes() {
		if p.Role == localcluster.RoleNode {
			if err := m.keepTrying(ctx, "the cluster to be founded", func() error { return m.found(ctx) }); err != nil {
				return err
			}
		}
		if err := p.Start(ctx); err != nil {
			return err
		}
	}
	return nil
}

// found returns nil if the cluster has been founded. On the first server, it founds the cluster if need be.
func (m *Machine) found(ctx context.Context) error {
	if m.cfg.Place != m.plan.firstServer() {
		return m.askFirstServer(ctx)
	}
	if file, err := roster.ReadJoinFile(m.joinFile()); err != nil || file.Cluster != "" {
		return err
	}
	out, err := exec.CommandContext(ctx, m.cfg.Program, "cluster", "init", "--join", m.joinFlag(),
		"--join-file", m.joinFile(), "--secret-file", localcluster.SecretPath(m.cfg.PlanDir)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(out))
	}
	return nil
}

// askFirstServer returns nil if the first server's node serves.
func (m *Machine) askFirstServer(ctx context.Context) error {
	router := m.router(0)
	defer router.HTTP.CloseIdleConnections()
	return router.Healthy(ctx)
}

// countNodes returns an error that names a server whose node is not live, if there is one.
func (m *Machine) countNodes(ctx context.Context) error {
	router := m.router(m.cfg.Place)
	defer router.HTTP.CloseIdleConnections()
	nodes, err := router.Nodes(ctx)
	if err != nil {
		return err
	}
	live := map[string]bool{}
	for _, n := range nodes {
		live[n.Name] = true
	}
	for place := m.plan.firstServer(); place < m.plan.Machines(); place++ {
		if !live[nameOf(place)] {
			return fmt.Errorf("%d of %d are live, and not that of place %d", len(nodes), m.plan.Servers, place)
		}
	}
	return nil
}

// checkClock compares this machine's clock with the first server's, as well as a Date header allows.
func (m *Machine) checkClock(ctx context.Context) error {
	var asked time.Time
	var resp *client.Response
	err := m.keepTrying(ctx, "the first server's clock", func() (err error) { // This step may be restarting that node.
		asked = time.Now()
		resp, err = m.router(0).Do(ctx, http.MethodGet, "/healthz", nil, nil)
		return err
	})
	if err != nil {
		return err
	}
	theirs, err := http.ParseTime(resp.Header.Get("Date"))
	if err != nil {
		return fmt.Errorf("read the first server's clock: %w", err)
	}
	if theirs.Before(asked.Add(-skew).Truncate(time.Second)) || theirs.After(time.Now().Add(skew)) {
		return fmt.Errorf("this machine's clock is %v from the first server's: set them alike", asked.Sub(theirs).Abs().Round(time.Second))
	}
	return nil
}

// createTemplate makes the template, unless it exists.
func (m *Machine) createTemplate(ctx context.Context, share *bench.Share) error {
	missing := false
	err := m.keepTrying(ctx, "the list of templates", func() error { // This step may be restarting that node.
		_, err := m.router(0).Template(ctx, m.plan.Name)
		missing = client.Code(err) == client.NotFound
		if missing {
			return nil
		}
		return err
	})
	if err != nil || !missing {
		return err
	}
	return share.CreateTemplate(ctx, m.cfg.Rootfs)
}
