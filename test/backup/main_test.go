// Package backup tests rewinds, backups, exports and the growth of a cluster, with real sandboxes.
package backup

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m, nil) }

var soon = rig.Poller{Every: 50 * time.Millisecond, Limit: rig.Patience}

// site is a cluster, and a client of it that waits as long as a busy machine needs.
type site struct {
	*rig.Cluster
	t   testing.TB
	api *client.Client
}

// patient has every call wait for rig.Patience.
type patient struct{ http.RoundTripper }

func (p patient) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("Torpor-Wait", rig.Patience.String())
	return p.RoundTripper.RoundTrip(r)
}

func siteOf(t testing.TB, c *rig.Cluster) site {
	api := c.Client(0)
	api.HTTP.Transport = patient{api.HTTP.Transport}
	return site{c, t, api}
}

func options(dir string, nodes int, args ...string) localcluster.Options {
	args = append([]string{"--node-memory", "2GiB", "--lease", "1m"}, args...)
	return localcluster.Options{Dir: dir, Nodes: nodes, Workers: 2, Args: args}
}

// start starts the cluster in dir. If that is empty, it makes a new one, which has the template "probe".
func start(t testing.TB, dir string, nodes int, args ...string) site {
	t.Helper()
	s := siteOf(t, rig.Start(t, options(dir, nodes, args...)))
	if dir == "" {
		rig.Check(t, rig.CreateProbeTemplate(t.Context(), s.api))
	}
	return s
}

var sharedCluster = rig.Once(func() (*rig.Cluster, error) {
	c := &rig.Cluster{Options: options("", 1)}
	if err := c.StartShared(); err != nil {
		return nil, err
	}
	return c, rig.CreateProbeTemplate(context.Background(), c.Client(0))
})

func shared(t testing.TB) site { return siteOf(t, sharedCluster(t)) }

// as returns the site with a new token.
func (s site) as(scope client.Scope) site {
	s.t.Helper()
	token, err := s.api.CreateToken(s.t.Context(), scope, time.Hour, "")
	rig.Check(s.t, err)
	return s.with(token.Token)
}

func (s site) with(token string) site {
	s.api = &client.Client{URL: s.api.URL, Token: token, HTTP: s.api.HTTP}
	return s
}

// actor makes an actor of the probe, and has it note some words.
func (s site) actor(prefix string, notes ...string) string {
	s.t.Helper()
	id := rig.NewName(prefix)
	rig.Check(s.t, s.api.CreateActor(s.t.Context(), id, "probe"))
	for _, note := range notes {
		s.note(id, note)
	}
	return id
}

// call sends a request whose id is its path.
func (s site) call(id, path string, header ...string) *client.Response {
	s.t.Helper()
	resp, err := s.api.Call(s.t.Context(), id, http.MethodPost, path, rig.Header(append(header, "Idempotency-Key: "+path)...), nil)
	rig.Check(s.t, err)
	return resp
}

func (s site) note(id, path string) *client.Response {
	s.t.Helper()
	resp := s.call(id, path)
	rig.Check(s.t, resp.Err())
	return resp
}

// report is what the probe answers.
type report struct {
	Notes, Filed []string
	Boot, Output string
}

func (s site) ask(id, path, body string) (r report) {
	s.t.Helper()
	resp, err := s.api.Call(s.t.Context(), id, http.MethodPost, path, nil, []byte(body))
	rig.Check(s.t, err)
	rig.Check(s.t, resp.Err())
	rig.Check(s.t, json.Unmarshal(resp.Body, &r))
	return r
}

// holds checks the notes in an actor's memory and in its file.
func (s site) holds(id, notes string) {
	s.t.Helper()
	r := s.ask(id, "log", "")
	rig.Equal(s.t, "the memory of "+id, strings.Join(r.Notes, " "), notes)
	rig.Equal(s.t, "the file of "+id, strings.Join(r.Filed, " "), notes)
}

func (s site) show(id string) client.Actor {
	s.t.Helper()
	a, err := s.api.Actor(s.t.Context(), id)
	rig.Check(s.t, err)
	return a
}

// try runs a command with the site's token, and returns all that it printed.
func (s site) try(args ...string) (string, error) {
	cmd := exec.CommandContext(s.t.Context(), rig.Program, args...)
	cmd.Env = append(os.Environ(), "TORPOR_URL="+s.api.URL, "TORPOR_TOKEN="+s.api.Token, "XDG_CACHE_HOME="+rig.Scratch())
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (s site) torpor(args ...string) string {
	s.t.Helper()
	out, err := s.try(args...)
	if err != nil {
		s.t.Fatalf("torpor %q: %v\n%s", args, err, out)
	}
	return out
}

// refuses runs a command that must fail, and name a cause.
func (s site) refuses(cause string, args ...string) {
	s.t.Helper()
	if out, err := s.try(args...); err == nil || !strings.Contains(out, cause) {
		s.t.Errorf("torpor %q should fail with %q, and gave %v:\n%s", args, cause, err, out)
	}
}

func (s site) secret() string { return localcluster.SecretPath(s.Dir()) }

// packsIn lists the files of the packs in a folder that is laid out as a store.
func packsIn(t testing.TB, folder string) []string {
	files, err := filepath.Glob(filepath.Join(folder, "packs", "*", "*"))
	rig.Check(t, err)
	return files
}
