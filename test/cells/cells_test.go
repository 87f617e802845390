// Package cells tests real cells behind a front. It needs root, and `make build rootfs base e2b-sdk`.
// The front's own rules are tested in internal/front, against cells that are fakes.
package cells

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m, nil) }

// cells is a `torpor cells` of two.
type cells struct {
	t     *testing.T
	front string
	infos [2]localcluster.Info
	// stop may be called again.
	stop func()
}

func start(t *testing.T, dir string, flags ...string) *cells {
	args := append([]string{"cells", "--dir", dir, "--port", "0"}, flags...)
	cmd := exec.Command(rig.Program, append(args, "--", rig.DenyEgress, "--lease", "1m", "--node-memory", "2GiB")...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err := cmd.StderrPipe()
	rig.Check(t, err)
	rig.Check(t, cmd.Start())
	c := &cells{t: t}
	lines := bufio.NewReader(output)
	c.stop = func() {
		if cmd.ProcessState == nil {
			cmd.Process.Signal(syscall.SIGTERM)
			rest, _ := io.ReadAll(lines)
			if err := cmd.Wait(); err != nil {
				t.Errorf("torpor cells: %v\n%s", err, rest)
			}
		}
	}
	t.Cleanup(c.stop)
	first, _ := lines.ReadString('\n')
	found := regexp.MustCompile(`^2 cells are up behind (\S+)\. `).FindStringSubmatch(first)
	if found == nil {
		t.Fatal("torpor cells says:", first)
	}
	c.front = found[1]
	for i := range c.infos {
		c.infos[i], err = localcluster.Read(filepath.Join(dir, localcluster.CellName(i)))
		rig.Check(t, err)
	}
	return c
}

func (c *cells) as(token string) *client.Client { return client.New(c.front, token).Retrying() }

func (c *cells) admin(cell int) *client.Client {
	return c.as(c.infos[cell].Token + "@" + localcluster.CellName(cell))
}

// newTenant returns the token of a new tenant.
func (c *cells) newTenant(cell int, name string) client.Token {
	ctx := rig.Context(c.t, rig.Patience)
	_, err := c.admin(cell).CreateTenant(ctx, name, client.TenantSettings{})
	rig.Check(c.t, err)
	token, err := c.admin(cell).CreateToken(ctx, client.Scope{Tenant: name}, 0, "")
	rig.Check(c.t, err)
	return token
}

// run returns a command's standard output. It runs in an empty folder.
func run(t *testing.T, env []string, args ...string) string {
	var stderr strings.Builder
	cmd := exec.CommandContext(rig.Context(t, 5*rig.Patience), args[0], args[1:]...)
	cmd.Dir = t.TempDir()
	cmd.Env = append(os.Environ(), env...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %s%s", err, out, &stderr)
	}
	return string(out)
}

func TestTenantsStayApartAndOneIsMovedAsTheManualSays(t *testing.T) {
	ctx := rig.Context(t, 5*rig.Patience)
	dir := rig.TempDir(t)
	c := start(t, dir, "--count", "2")
	script, err := os.ReadFile(filepath.Join(rig.Root, "test", "testdata", "probe.py"))
	rig.Check(t, err)
	token := c.newTenant(0, "acme")
	acme, other := c.as(token.Token), c.as(c.newTenant(1, "other").Token)
	rig.Check(t, rig.CreatePythonTemplate(ctx, acme, "acme-probe", client.Spec{}, script))
	ids := []string{"acme-a", "acme-b"}
	rig.Check(t, acme.CreateActors(ctx, ids, "acme-probe"))
	// The probe's log has the requests that it remembers, and those that it has filed.
	logOf := func(as *client.Client, id string) string {
		answer, err := as.Call(ctx, id, http.MethodGet, "/log", nil, nil)
		rig.Check(t, err)
		rig.Check(t, answer.Err())
		var log struct{ Notes, Filed []string }
		rig.Check(t, json.Unmarshal(answer.Body, &log))
		return strings.Join(append(log.Notes, log.Filed...), " ")
	}
	before := map[string]string{}
	for _, id := range ids {
		_, err := acme.Call(ctx, id, http.MethodPost, "/for-"+id, nil, nil)
		rig.Check(t, err)
		before[id] = logOf(acme, id)
		rig.Equal(t, "notes and lines in "+before[id], strings.Count(before[id], "for-"+id), 2)
	}

	_, err = c.admin(1).CreateTenant(ctx, "acme-labs", client.TenantSettings{})
	rig.Equal(t, "a tenant over another cell's names", client.Code(err), "conflict")
	_, err = other.Actor(ctx, ids[0])
	rig.Equal(t, "another tenant's call", client.Code(err), "forbidden")
	_, err = c.as(other.Token+"@cell-1").Actor(ctx, ids[0])
	rig.Equal(t, "that call, sent to the actor's cell", client.Code(err), "unauthenticated")

	manual, err := os.ReadFile(filepath.Join(rig.Root, "docs", "cells.md"))
	rig.Check(t, err)
	rig.Check(t, c.admin(0).RevokeToken(ctx, token.ID))
	said := run(t, []string{
		"PATH=" + filepath.Dir(rig.Program) + ":" + os.Getenv("PATH"),
		"OLD_URL=" + c.infos[0].Routers[0], "OLD_ADMIN=" + c.infos[0].Token,
		"NEW_URL=" + c.infos[1].Routers[0], "NEW_ADMIN=" + c.infos[1].Token,
	}, "bash", "-c", string(regexp.MustCompile("(?s)```sh\n(.*?)```").FindSubmatch(manual)[1]))
	moved := regexp.MustCompile(`torpor_\S+`).FindString(said)
	for _, id := range ids {
		rig.Equal(t, "the moved "+id, logOf(c.as(moved), id), before[id])
		rig.Check(t, c.admin(0).DeleteActor(ctx, id))
	}
	rig.Check(t, c.admin(0).DeleteTemplate(ctx, "acme-probe"))
	rig.Check(t, c.admin(0).DeleteTenant(ctx, "acme"))

	c.stop()
	c = start(t, dir, "--count", "1") // The second cell must start all the same.
	rig.Equal(t, "the actor after a restart", logOf(c.as(moved), ids[0]), before[ids[0]])
	_, err = c.as(token.Token).Actor(ctx, ids[0])
	rig.Equal(t, "a call with the old token", client.Code(err), "unauthenticated")
}

func TestE2BsSDKWorksThroughAFront(t *testing.T) {
	c := start(t, rig.TempDir(t), "--count", "2")
	env := []string{"E2B_API_URL=" + c.front, "E2B_SANDBOX_URL=" + c.front, "E2B_API_KEY=e2b_" + c.newTenant(1, "acme").Token}
	run(t, env, filepath.Join(rig.Root, "build", "node"), filepath.Join(rig.Root, "test", "e2b", "front.mjs"))
}
