// Package agent tests the guest agent, its client and its commands, in real sandboxes that are moved meanwhile.
// It needs root, and `make build base rootfs`.
package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/cluster"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = 4 * time.Minute

var (
	program, _ = filepath.Abs("../../bin/torpor")
	running    *cluster.Running
	names      atomic.Int64
)

// TestMain starts one cluster for all. Its lease outlasts a stall of the machine, and only a pause saves an actor.
func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "torpor-agent-")
	if err != nil {
		panic(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	code := 1
	running, err = cluster.Launch(ctx, cluster.Options{Program: program, Dir: dir, Nodes: 2, Workers: 16,
		Args: []string{"--lease", "1m", "--checkpoint-every", "1h", "--node-memory", "3GiB"}})
	if err == nil {
		if err = firstUse(ctx); err == nil {
			code = m.Run()
		}
		err = errors.Join(err, running.Stop())
	}
	if err := errors.Join(err, os.RemoveAll(dir)); err != nil {
		fmt.Println(err)
		code = 1
	}
	os.Exit(code)
}

// firstUse checks that base costs nothing until it is asked for, and that routers may race to make it.
func firstUse(ctx context.Context) error {
	list, err := running.Client(0).Do(ctx, http.MethodGet, "/v1/templates", nil, nil)
	if err != nil || string(list.Body) != `{"offered":["base"],"templates":[]}`+"\n" {
		return fmt.Errorf("a new cluster's templates: %v, %v", list, err)
	}
	errs := make([]error, 4)
	var all sync.WaitGroup
	for i := range errs {
		all.Go(func() { errs[i] = running.Client(i%2).CreateActor(ctx, fmt.Sprint("first-", i), "base") })
	}
	all.Wait()
	return errors.Join(errs...)
}

// box is an actor with the agent.
type box struct {
	*agent.Client
	t   *testing.T
	ctx context.Context
}

func newBox(t *testing.T) *box { return boxOf(t, "base") }

func boxOf(t *testing.T, template string) *box {
	t.Helper()
	n := names.Add(1)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	b := &box{agent.New(running.Client(int(n%2)), fmt.Sprint("box-", n)), t, ctx}
	check(t, b.API.CreateActor(ctx, b.Actor, template))
	t.Cleanup(func() {
		defer cancel()
		_ = b.API.DeleteActor(ctx, b.Actor) // only to make room
	})
	return b
}

func bash(script string) agent.Config { return agent.Config{Cmd: "bash", Args: []string{"-c", script}} }

// sh returns what a script that succeeds prints.
func (b *box) sh(script string) string {
	b.t.Helper()
	var out bytes.Buffer
	end, err := b.Run(b.ctx, bash(script), nil, &out, &out)
	if err != nil || end.ExitCode != 0 {
		b.t.Fatalf("%s: %v, %+v: %s", script, err, end, &out)
	}
	return strings.TrimSpace(out.String())
}

func (b *box) start(cmd agent.Command) *agent.Process {
	b.t.Helper()
	p, err := b.Start(b.ctx, cmd)
	check(b.t, err)
	return p
}

func (b *box) status() client.Actor {
	b.t.Helper()
	status, err := b.API.Actor(b.ctx, b.Actor)
	check(b.t, err)
	return status
}

// insist makes a call that cuts streams after a short wait, until it has not been refused for being held too long.
func (b *box) insist(path string) *client.Response {
	b.t.Helper()
	for {
		resp, err := b.API.Do(b.ctx, http.MethodPost, "/v1/actors/"+b.Actor+path, http.Header{"Torpor-Wait": {"300ms"}}, nil)
		check(b.t, err)
		if code := resp.Header.Get("Torpor-Error"); code != "not_delivered" && code != "unconfirmed" {
			check(b.t, resp.Err())
			return resp
		}
	}
}

// move cuts the actor's streams, and has it wake on the other node.
func (b *box) move() {
	b.t.Helper()
	from := b.insist("/pause?drop=true").Header.Get("Torpor-Node")
	b.insist("/resume?node=" + map[string]string{"node-1": "node-2", "node-2": "node-1"}[from])
}

// torpor prepares a client command.
func torpor(t *testing.T, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), "TORPOR_URL="+running.Info().Routers[0], "TORPOR_TOKEN="+running.Info().Token)
	return cmd
}

// outcome runs a command to its end.
func outcome(t *testing.T, cmd *exec.Cmd) (output string, status int) {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(out)), cmd.ProcessState.ExitCode()
}

func succeeds(t *testing.T, args ...string) string {
	t.Helper()
	out, status := outcome(t, torpor(t, args...))
	if status != 0 {
		t.Fatalf("torpor %q: status %d: %s", args, status, out)
	}
	return out
}

// screen gathers output, for a test to wait on.
type screen struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (s *screen) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.Write(p)
}

func (s *screen) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.String()
}

func (s *screen) await(t *testing.T, want string) {
	t.Helper()
	if !eventually(func() bool { return strings.Contains(s.String(), want) }) {
		t.Fatalf("never got %q, only %q", want, s)
	}
}

func eventually(met func() bool) bool {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if met() {
			return true
		}
	}
	return false
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %.2000v, want %.2000v", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func codeOf(err error) string {
	if e, ok := errors.AsType[*agent.Error](err); ok {
		return string(e.Code)
	}
	return fmt.Sprint(err)
}
