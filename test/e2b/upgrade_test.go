package e2b

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestLongCommandsOutlastARollToTheNextFormat(t *testing.T) {
	t.Parallel()
	ctx := rig.Context(t, patience)
	programs := map[string]string{"old": rig.Program, "next": rig.InstallNext(t)}
	c := &rig.Cluster{StartLimit: patience, Options: localcluster.Options{
		Nodes:   4,
		Workers: 3,
		Args:    []string{"--lease", "1m", "--node-memory", "1GiB", "--routers", "1"},
	}}
	c.Start(t)
	rig.Check(t, rig.LinkRouter(ctx, c.Running, "router-1"))
	info := c.Info()
	env := slices.Concat(os.Environ(), rig.ClientEnv(info))
	run := func(name string, args ...string) error {
		cmd := exec.CommandContext(ctx, name, args...)
		cmd.Env = env
		out, err := cmd.CombinedOutput()
		if err != nil {
			return fmt.Errorf("%s: %w\n%s", cmd, err, out)
		}
		if name != rig.Program {
			t.Logf("%s", out)
		}
		return nil
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /{machine}/{release}", func(w http.ResponseWriter, r *http.Request) {
		err := run(rig.Program, "ready", "--wait", "10m")
		if err == nil {
			err = install(ctx, c.Running, r.PathValue("machine"), programs[r.PathValue("release")])
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	installer := httptest.NewServer(mux)
	defer installer.Close()
	var nodeRouters []string
	for _, p := range info.Role(localcluster.RoleNode) {
		nodeRouters = append(nodeRouters, p.Router)
	}
	env = append(env, "E2B_API_URL="+info.Routers[0], "E2B_SANDBOX_URL="+info.Routers[0], "E2B_API_KEY="+info.Token,
		"ROUTERS="+strings.Join(info.Routers, " "), "NODE_ROUTERS="+strings.Join(nodeRouters, " "), "INSTALL="+installer.URL)

	rig.Check(t, run(rig.Program, "template", "create", "offline", "--rootfs", rig.Rootfs, "--agent"))
	rig.Check(t, run("../../build/node", "upgrade.test.mjs"))
}

// install restarts the node, the store server and any member of one number with another program. Or it replaces the router.
func install(ctx context.Context, c *localcluster.Running, number, program string) (err error) {
	if number == "router" {
		_, err := rig.ReplaceRouter(ctx, c, "router-1", program)
		return err
	}
	var names []string
	for _, role := range []string{localcluster.RoleNode, localcluster.RoleStore, localcluster.RoleRegistry} {
		if p, ok := c.Info().Process(role + "-" + number); ok {
			err = errors.Join(err, p.Signal(syscall.SIGTERM), p.Wait(ctx), c.SetProgram(p.Name, program))
			names = append(names, p.Name)
		}
	}
	for _, name := range slices.Backward(names) {
		err = errors.Join(err, c.Restart(name), c.Ready(ctx, name))
	}
	return err
}
