package agent

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestBaseHasWhatACodingAgentNeeds(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	rig.Equal(t, "the user", b.sh(`echo $(id -un) $USER $HOME $PWD $(sudo id -u)`), "user user /home/user /home/user 0")
	b.sh(`set -e; git init -q repo; curl --version; python3 -c 'import ssl, venv, ensurepip'; node -e 1; npm --version`)
	rig.Equal(t, "output by name", b.sh(`echo a >/dev/stdout; cat /dev/stdin`), "a")
	rig.Equal(t, "the agent, to the guest's own processes",
		b.sh(`for host in localhost 169.254.7.2; do curl -s $host:49983/envs || echo shut; done`), "shut\nshut")
	b.User = "root"
	rig.Equal(t, "root", b.sh(`kill 1; echo $(id -u) $PWD`), "0 /root")
	rig.Equal(t, "rollbacks", b.status().Rollbacks, 0)
	b.User = "stranger"
	_, err := b.Start(b.ctx, agent.Command{Config: bash("true")})
	rig.Equal(t, "a stranger", codeOf(err), "unauthenticated")

	const draw = `head -c 16 /dev/urandom | od -x; echo $RANDOM$RANDOM$RANDOM; python3 -c 'import random; print(random.random())'`
	others := strings.Split(newBox(t).sh(draw), "\n")
	for i, line := range strings.Split(newBox(t).sh(draw), "\n") {
		if line == others[i] && line != "0000020" {
			t.Errorf("two actors both drew %q", line)
		}
	}
}

// mover moves an actor each time so many bytes have been written to it, and so while more are on their way.
type mover struct {
	box         *box
	every, size int
	moves       int
}

func (m *mover) Write(p []byte) (int, error) {
	m.size += len(p)
	if m.size/m.every > m.moves {
		m.moves++
		m.box.move()
	}
	return len(p), nil
}

func TestNothingIsLostOrRepeatedAcrossMoves(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	input := make([]byte, 14<<20)
	rand.Read(input)
	var stdout, stderr bytes.Buffer
	m := &mover{box: b, every: 3<<20 + 12345}
	end, err := b.Run(b.ctx, bash(`tee copy; sha256sum <copy >&2; exit 7`), bytes.NewReader(input), io.MultiWriter(&stdout, m), &stderr)
	rig.Check(t, err)
	rig.Equal(t, "the output is the input", bytes.Equal(stdout.Bytes(), input), true)
	rig.Equal(t, "stderr", stderr.String(), fmt.Sprintf("%x  -\n", sha256.Sum256(input)))
	rig.Equal(t, "the exit code", end.ExitCode, 7)
	rig.Equal(t, "moves", m.moves, 4)
	rig.Equal(t, "rollbacks", b.status().Rollbacks, 0)
}

func TestAnExitIsKeptForAStreamThatWasCut(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	p := b.start(agent.Command{Config: bash(`until [ -e go ]; do sleep 0.05; done; echo late; exit 3`)})
	b.move()
	b.sh(fmt.Sprintf(`touch go; while kill -0 %d; do sleep 0.05; done`, p.PID))
	b.move()
	var out bytes.Buffer
	end, err := p.Wait(&out, &out)
	rig.Check(t, err)
	rig.Equal(t, "the end", fmt.Sprint(end.ExitCode, " ", &out), "3 late\n")
}

func TestAServerSleepsWithItsActorAndACommandHoldsItAwake(t *testing.T) {
	t.Parallel()
	b, held := newBox(t), newBox(t)
	p := held.start(agent.Command{Config: bash("cat"), Stdin: true})

	// One server is left behind by its command, and the other is detached. Both write more than any buffer holds.
	b.sh(`echo hello >page; (until [ -e go ]; do sleep 0.05; done; head -c 9M /dev/zero && python3 -m http.server -b 127.0.0.1 3000) &`)
	b.sh(`touch go`)
	b.start(agent.Command{Config: bash(`head -c 9M /dev/zero; exec python3 -m http.server -b 127.0.0.1 3001`), Tag: "web"}).Detach()
	serves := func() bool {
		for _, port := range []string{"3000", "3001", "3000"} {
			resp, err := b.API.Call(b.ctx, b.Actor, http.MethodGet, "page", http.Header{"Torpor-Port": {port}}, nil)
			rig.Check(t, err)
			if string(resp.Body) != "hello\n" {
				return false
			}
		}
		return true
	}
	rig.Equal(t, "they serve", poll.Until(serves), true)
	rig.Equal(t, "it sleeps", poll.Until(func() bool { return b.status().State == "asleep" }), true)
	rig.Equal(t, "the one with a command, which has been quiet for longer, is awake", held.status().State != "asleep", true)
	b.move()
	rig.Equal(t, "they still serve", poll.Until(serves), true)

	list, err := b.Processes(b.ctx)
	rig.Check(t, err)
	if len(list) != 1 || list[0].Tag != "web" {
		t.Fatalf("the processes are %+v", list)
	}
	web, err := b.Connect(b.ctx, agent.Selector{Tag: "web"})
	rig.Check(t, err)
	rig.Equal(t, "the pid", web.PID, list[0].PID)
	serves()
	rig.Check(t, web.Signal(syscall.SIGTERM))
	var log bytes.Buffer
	end, err := web.Wait(io.Discard, &log)
	rig.Check(t, err)
	rig.Equal(t, "the end", end, agent.End{ExitCode: -1, Signal: 15, Status: "signal: terminated", Error: "signal: terminated"})
	rig.Equal(t, "it logged the request", strings.Contains(log.String(), "GET /page"), true)

	rig.Check(t, p.CloseStdin())
	_, err = p.Wait(io.Discard, io.Discard)
	rig.Check(t, err)
}

func TestAProcessThatDoesNotReadHoldsUpNobody(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	p := b.start(agent.Command{Config: bash(`head -c 1 >began; until [ -e go ]; do sleep 0.05; done; wc -c`), Stdin: true})
	fed := make(chan error)
	go func() { fed <- p.Feed(bytes.NewReader(make([]byte, 3<<20))) }()
	b.sh(`until [ -s began ]; do sleep 0.05; done`)
	b.move()
	b.sh(`touch go`)
	rig.Check(t, <-fed)
	rig.Check(t, p.CloseStdin())
	var out bytes.Buffer
	_, err := p.Wait(&out, &out)
	rig.Check(t, err)
	rig.Equal(t, "what it read", out.String(), fmt.Sprintln(3<<20-1))
}

func TestATimeoutKillsTheGroupAndOrphansAreReaped(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	_, err := b.start(agent.Command{Config: bash(`sleep 1000 & sleep 1000`), Timeout: 300 * time.Millisecond}).Wait(io.Discard, io.Discard)
	rig.Equal(t, "the error", codeOf(err), "deadline_exceeded")
	b.sh(`for i in 1 2 3; do (sleep 0.1 &); done`)
	rig.Equal(t, "none is left, dead or alive", poll.Until(func() bool { return !strings.Contains(b.sh(`ps ax -o comm`), "sleep") }), true)
}

func TestTheAgentOutlivesALackOfProcesses(t *testing.T) {
	t.Parallel()
	name := rig.NewName("few")
	succeeds(t, "template", "create", name, "--rootfs", rig.Rootfs, "--agent", "--processes", "40")
	b := boxOf(t, name)
	var all []*agent.Process
	for {
		p, err := b.Start(b.ctx, agent.Command{Config: agent.Config{Cmd: "cat"}, Stdin: true})
		if codeOf(err) == "resource_exhausted" {
			break
		} else if len(all) > 40 {
			t.Fatal("there is no limit")
		}
		rig.Check(t, err)
		all = append(all, p)
	}
	errs := make(chan error)
	for i := range 16 {
		go func() { errs <- b.WriteFile(b.ctx, fmt.Sprint("/tmp/", i), bytes.NewReader(make([]byte, 1<<20))) }()
	}
	for range 16 {
		rig.Check(t, <-errs)
	}
	for _, p := range all {
		p.Detach()
	}
	rig.Equal(t, "rollbacks", b.status().Rollbacks, 0)
}

func TestTheAgentNeedsNothingOfItsTemplate(t *testing.T) {
	t.Parallel()
	name := rig.NewName("empty")
	succeeds(t, "template", "create", name, "--rootfs", t.TempDir(), "--agent")
	b := boxOf(t, name)
	succeeds(t, "actor", "cp", "rig_test.go", b.Actor+":")
	e, err := b.Stat(b.ctx, "/rig_test.go")
	rig.Check(t, err)
	rig.Equal(t, "the owner", e.Owner, "0")
}

func TestATemplateWithACommandOfItsOwn(t *testing.T) {
	t.Parallel()
	name := rig.NewName("own")
	succeeds(t, "template", "create", name, "--rootfs", rig.Rootfs, "--agent", "--workdir", "/srv", "--env", "A=b",
		"--", "sh", "-c", "echo $$ >/pid; exec python3 -m http.server -b 127.0.0.1 8080")
	b := boxOf(t, name)
	rig.Equal(t, "the defaults", b.sh(`echo $(id -u) $PWD $A | tee page`), "0 /srv b")
	rig.Equal(t, "its own server", succeeds(t, "actor", "call", b.Actor, "/page"), "0 /srv b")

	var out screen
	cmd := torpor(t, "actor", "exec", b.Actor, "--", "bash", "-c", "echo began; sleep 1000")
	cmd.Stdout = &out
	cmd.Stderr = &out
	rig.Check(t, cmd.Start())
	out.await(t, "began")
	b.move()
	_, err := b.Run(b.ctx, bash(`rm page; kill $(cat /pid); sleep 1000`), nil, io.Discard, io.Discard)
	rig.Equal(t, "the error when its command ends", err, agent.ErrRolledBack)
	_ = cmd.Wait()
	rig.Equal(t, "exec's status", cmd.ProcessState.ExitCode(), 125)
	out.await(t, "rolled back")
	rig.Equal(t, "the file that was removed", b.sh(`cat page`), "0 /srv b")
}

func TestOnlyAnAdminMayTakeTheNameOfBase(t *testing.T) {
	t.Parallel()
	admin := running.Client(0)
	rig.Check(t, admin.CreateActor(t.Context(), "bait", "base"))
	resp, err := admin.Do(t.Context(), http.MethodPost, "/v1/tokens", nil, strings.NewReader(`{"prefix": "ba"}`))
	rig.Check(t, err)
	var made struct{ Token string }
	rig.Check(t, json.Unmarshal(resp.Body, &made))
	tenant := client.New(admin.URL, made.Token)
	resp, err = tenant.Do(t.Context(), http.MethodPost, "/v1/actors/bait/snapshot", nil, strings.NewReader(`{"name": "base"}`))
	rig.Check(t, err)
	rig.Equal(t, "the refusal, which is not just that the name is taken", resp.Status, http.StatusForbidden)
}
