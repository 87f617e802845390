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
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// patience bounds every wait. No test passes or fails by being quick.
const patience = rig.Patience

var poll = rig.Poller{Every: 20 * time.Millisecond, Limit: patience}

// running is the cluster of all the tests. Its lease outlasts a stall of the machine, and only a pause saves an actor.
var running = &rig.Cluster{Options: localcluster.Options{
	Nodes:   2,
	Workers: 16,
	Args:    []string{"--lease", "1m", "--checkpoint-every", "1h", "--node-memory", "3GiB"},
}}

// boxes counts the boxes, which take turns between the two routers.
var boxes atomic.Int64

func TestMain(m *testing.M) {
	rig.Main(m, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		if err := running.StartShared(); err != nil {
			return err
		}
		return firstUse(ctx)
	})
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
	n := boxes.Add(1)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	b := &box{agent.New(running.Client(int(n%2)), fmt.Sprint("box-", n)), t, ctx}
	rig.CreateActor(ctx, t, b.API, b.Actor, template)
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
	rig.Check(b.t, err)
	return p
}

func (b *box) status() client.Actor {
	b.t.Helper()
	status, err := b.API.Actor(b.ctx, b.Actor)
	rig.Check(b.t, err)
	return status
}

// insist makes a call that cuts streams after a short wait, until it has not been refused for being held too long.
func (b *box) insist(path string) *client.Response {
	b.t.Helper()
	for {
		resp, err := b.API.Do(b.ctx, http.MethodPost, "/v1/actors/"+b.Actor+path, http.Header{"Torpor-Wait": {"300ms"}}, nil)
		rig.Check(b.t, err)
		if code := resp.Header.Get("Torpor-Error"); code != "not_delivered" && code != "unconfirmed" {
			rig.Check(b.t, resp.Err())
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
	cmd := exec.CommandContext(rig.Context(t, patience), rig.Program, args...)
	cmd.Env = append(os.Environ(), rig.ClientEnv(running.Info())...)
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
	if !poll.Until(func() bool { return strings.Contains(s.String(), want) }) {
		t.Fatalf("never got %q, only %q", want, s)
	}
}

func codeOf(err error) string {
	if e, ok := errors.AsType[*agent.Error](err); ok {
		return string(e.Code)
	}
	return fmt.Sprint(err)
}
