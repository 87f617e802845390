// Package idle leaves real coding agents, and a program that polls, alone in E2B sandboxes.
// It needs root, and `make build rootfs idle-agents`.
package idle

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/template/base"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

const (
	// patience only catches a hang.
	patience        = 10 * time.Minute
	checkpointEvery = time.Second
)

var poll = rig.Poller{Every: 100 * time.Millisecond, Limit: patience}

func TestMain(m *testing.M) { rig.Main(m, nil) }

// sandbox is an E2B sandbox, alone on a cluster of one node.
type sandbox struct {
	*testing.T
	ctx     context.Context
	cluster *rig.Cluster
	id      string
}

// startSandbox runs a script of testdata under the guest agent. programs has further files, by their paths in the guest.
func startSandbox(t *testing.T, spec client.Spec, programs map[string]string, script string, args ...string) *sandbox {
	s := &sandbox{T: t, ctx: rig.Context(t, patience)}
	s.cluster = rig.Start(t, localcluster.Options{Nodes: 1, Workers: 2, Args: []string{"--node-memory", "3GiB"}})
	read := func(guestPath, path string) io.Reader {
		data, err := os.ReadFile(path)
		rig.Check(t, err)
		return model.TarProgram(guestPath[1:], data)
	}
	files := []io.Reader{read("/guest.py", "testdata/"+script), read(protocol.Program, filepath.Join(rig.Root, "bin", "torpor-agent"))}
	for guestPath, path := range programs {
		files = append(files, read(guestPath, path))
	}
	tree, err := os.Open(rig.Rootfs)
	rig.Check(t, err)
	defer tree.Close()
	spec.Command = append([]string{"python3", "/guest.py"}, args...)
	spec.Port = 8080
	spec.CheckpointEvery = checkpointEvery
	_, err = s.client().CreateTemplate(s.ctx, "guest", base.UnderAgent(spec), io.MultiReader(append(files, tree)...))
	rig.Check(t, err)

	resp, err := s.client().Do(s.ctx, http.MethodPost, "/sandboxes", nil, strings.NewReader(`{"templateID": "guest", "timeout": 3600}`))
	rig.Check(t, err)
	var made struct{ SandboxID string }
	rig.Check(t, json.Unmarshal(resp.Body, &made))
	s.id = made.SandboxID
	return s
}

func (s *sandbox) client() *client.Client { return s.cluster.Client(0) }

func (s *sandbox) post(body string) []byte {
	s.Helper()
	resp, err := s.client().Call(s.ctx, s.id, http.MethodPost, "/", rig.Header("Torpor-Wait: 5m"), []byte(body))
	rig.Check(s, err)
	rig.Equal(s, "the status", resp.Status, http.StatusOK)
	return resp.Body
}

func (s *sandbox) status() client.Actor {
	s.Helper()
	a, err := s.client().Actor(s.ctx, s.id)
	rig.Check(s, err)
	return a
}

// awaitLull returns once the sandbox has been awake for five intervals with no checkpoint.
func (s *sandbox) awaitLull() {
	s.Helper()
	last, since := s.status(), time.Now()
	poll.Eventually(s, func() error {
		now := s.status()
		if now.Checkpoint != last.Checkpoint || now.Checkpoint < now.Epoch || now.State == "asleep" {
			last, since = now, time.Now()
		}
		if time.Since(since) < 5*checkpointEvery {
			return fmt.Errorf("the sandbox is still being saved: %+v", now)
		}
		return nil
	})
}

// crash kills the node, and starts it again.
func (s *sandbox) crash() {
	s.Helper()
	name := s.status().Node
	rig.Check(s, s.cluster.Signal(name, syscall.SIGKILL))
	rig.Check(s, s.cluster.Wait(s.ctx, name))
	rig.Check(s, s.cluster.Restart(name))
	rig.Check(s, s.cluster.Ready(s.ctx, name))
}

func TestAnIdleClaudeCodeIsNotSavedAndLosesNothing(t *testing.T) {
	testAgent(t, "claude", map[string]string{"/opt/claude/claude": "node_modules/@anthropic-ai/claude-code-linux-x64/claude"})
}

func TestAnIdleCodexIsNotSavedAndLosesNothing(t *testing.T) { testAgent(t, "codex", codexFiles()) }

func codexFiles() map[string]string {
	files := map[string]string{}
	for _, name := range []string{"codex-package.json", "bin/codex", "bin/codex-code-mode-host", "codex-path/rg", "codex-resources/bwrap"} {
		files["/opt/codex/"+name] = "node_modules/@openai/codex-linux-x64/vendor/x86_64-unknown-linux-musl/" + name
	}
	return files
}

func testAgent(t *testing.T, name string, programs map[string]string) {
	t.Parallel()
	script := new(scriptedModel)
	scripted := httptest.NewServer(script)
	defer scripted.Close()
	port := scripted.URL[strings.LastIndex(scripted.URL, ":"):]
	spec := client.Spec{Memory: 2 << 30, Disk: 4 << 30, AllowEgress: []string{"localhost" + port}}
	s := startSandbox(t, spec, programs, "terminal.py", name, "http://169.254.7.1"+port) // A guest finds its node's loopback there.

	before, output := s.turn(script, "apple")
	rig.Equal(t, "the first turn's output", output, "words=apple,")
	s.awaitLull()
	s.crash()
	after, output := s.turn(script, "banana")
	rig.Equal(t, "the agent's process", after, before)
	rig.Equal(t, "the second turn's output", output, "words=apple,banana,")
}

// turn types a prompt until the model has it, since an agent drops what is typed while it starts. It then waits for the tool's output.
func (s *sandbox) turn(script *scriptedModel, word string) (pid, output string) {
	s.Helper()
	var typedAt time.Time
	poll.Eventually(s, func() error {
		if _, asked := script.asked.Load(word); !asked && time.Since(typedAt) > 10*time.Second {
			pid = string(s.post("RUN:" + word))
			typedAt = time.Now()
		}
		printed, ok := script.outputs.Load(word)
		if !ok {
			return fmt.Errorf("the model has no output for the prompt %q", word)
		}
		output = printed.(string)
		return nil
	})
	return pid, output
}

// clock returns the monotonic clock of poller.py.
func (s *sandbox) clock() time.Duration {
	s.Helper()
	ns, err := strconv.ParseInt(string(s.post("")), 10, 64)
	rig.Check(s, err)
	return time.Duration(ns)
}

// A sandbox in a lull may be restored from a cut that is minutes old. Its timers must not be late by that.
func TestTheClockOfASandboxGoesOnThroughACrash(t *testing.T) {
	t.Parallel()
	s := startSandbox(t, client.Spec{}, nil, "poller.py")
	before := s.clock()
	began := time.Now()
	s.awaitLull()
	s.crash()
	passed := time.Since(began)
	if counted := s.clock() - before; counted < passed-time.Second {
		t.Errorf("the guest's monotonic clock has moved by %v in %v", counted, passed)
	}
}

func TestTheClockOfASandboxStandsStillInAPauseThatFoundItAsleep(t *testing.T) {
	t.Parallel()
	const pausedFor = 3 * time.Second
	s := startSandbox(t, client.Spec{}, nil, "poller.py")
	ask := func(verb, body string) {
		resp, err := s.client().Do(s.ctx, http.MethodPost, "/sandboxes/"+s.id+"/"+verb, nil, strings.NewReader(body))
		if err == nil && resp.Status == http.StatusGone { // The first call is told of the crash.
			resp, err = s.client().Do(s.ctx, http.MethodPost, "/sandboxes/"+s.id+"/"+verb, nil, strings.NewReader(body))
		}
		rig.Check(t, err)
		if resp.Status >= http.StatusMultipleChoices {
			knownbug.CannotTell(t, "NEW-1310", string(resp.Body))
		}
	}
	s.clock() // This waits for the boot.
	began := time.Now()
	before := s.clock()
	s.awaitLull()
	s.crash()
	ask("pause", "{}")
	time.Sleep(pausedFor)
	ask("connect", `{"timeout": 3600}`)
	counted := s.clock() - before
	var err error
	if ran := time.Since(began) - pausedFor; counted > ran {
		err = fmt.Errorf("the guest's monotonic clock has moved by %v, though it ran for %v at most", counted, ran)
	}
	knownbug.Expect(t, "NEW-1310", err)
}
