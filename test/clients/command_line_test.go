package clients

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// command returns the program with some arguments. SIGINT and SIGHUP are not ignored in it, whatever has started the tests.
func command(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(rig.Context(t, rig.Patience), "env", append([]string{"--default-signal", rig.Program}, args...)...)
	cmd.Env = environment(cluster.Info().Token, cluster.Info().Routers)
	return cmd
}

// says fails the test unless the program ends with a status, and has printed each of some words.
func says(t *testing.T, line string, status int, words ...string) {
	t.Helper()
	cmd := command(t, strings.Fields(line)...)
	out, _ := cmd.CombinedOutput()
	rig.Equal(t, fmt.Sprintf("the status of %q, which printed %q,", line, out), cmd.ProcessState.ExitCode(), status)
	mentions(t, line, string(out), words...)
}

// begin starts the program, and returns once it has printed a line.
func begin(t *testing.T, args ...string) (*exec.Cmd, io.ReadCloser) {
	cmd := command(t, args...)
	out, err := cmd.StdoutPipe()
	rig.Check(t, err)
	rig.Check(t, cmd.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	rig.Check(t, err)
	return cmd, out
}

func newActor(t *testing.T) string {
	id := newID(t)
	rig.Check(t, admin().CreateActor(rig.Context(t, rig.Patience), id, template))
	return id
}

func TestACreationSucceedsOnlyWithTheTTLThatTheActorHas(t *testing.T) {
	create := "actor create " + newID(t)
	says(t, create+" --ttl 10h", 0)
	says(t, create+" --ttl 10h", 0, "exists already", "will be deleted")
	says(t, create, 0, "exists already", "will be deleted")
	says(t, create+" --ttl 10h1m", 1, "another expiry")
	says(t, create+" --ttl 1h", 1, "another expiry")
	says(t, strings.Replace(create, "create", "expire", 1)+" 72h", 0)
	says(t, create+" --ttl 72h", 0, "exists already")
}

type sandbox struct{ SandboxID, EnvdAccessToken string }

// newSandbox makes an E2B sandbox whose timeout is an hour.
func newSandbox(t *testing.T) (made sandbox) {
	ctx := rig.Context(t, rig.Patience)
	key := rig.Header("X-API-Key: e2b_"+cluster.Info().Token, "Content-Type: application/json")
	poll.Eventually(t, func() error {
		body := strings.NewReader(`{"templateID": "base", "timeout": 3600, "secure": true}`)
		answer, err := cluster.Client(0).Do(ctx, http.MethodPost, "/sandboxes", key, body)
		if err == nil && (json.Unmarshal(answer.Body, &made) != nil || made.SandboxID == "") {
			err = fmt.Errorf("the sandbox was not made: %s", answer.Body)
		}
		return err
	})
	t.Cleanup(func() { _ = cluster.Client(0).DeleteActor(context.Background(), made.SandboxID) }) // If this fails, its timeout deletes it.
	return made
}

func TestAnExpiryThatASandboxWouldNotReachIsRefused(t *testing.T) {
	made := newSandbox(t)
	expire := "actor expire " + made.SandboxID
	says(t, expire+" never", 1, "setTimeout")
	says(t, expire+" 72h", 1, "setTimeout")
	says(t, expire+" 20m", 0, "will be deleted")
	says(t, "actor label "+made.SandboxID+" a=b", 0)
}

func TestCtrlCEndsTheProgramAsAShellExpects(t *testing.T) {
	id := newActor(t)
	pid, err := command(t, "actor", "exec", id, "-d", "--", "sh", "-c", "while :; do echo more; sleep 0.1; done").Output()
	rig.Check(t, err)
	const diesOfSIGINT = "import signal as s; s.signal(2, s.SIG_DFL); print(flush=True); s.pause()"
	for _, c := range []struct {
		end  string
		args []string
	}{
		{"signal: interrupt", []string{"output", id, strings.TrimSpace(string(pid)), "--follow"}},
		{"signal: interrupt", []string{"exec", id, "--", "python3", "-c", diesOfSIGINT}},
		{"exit status 3", []string{"exec", id, "--", "sh", "-c", "trap 'exit 3' INT; echo; while :; do sleep 0.1; done"}},
	} {
		cmd, _ := begin(t, append([]string{"actor"}, c.args...)...)
		rig.Check(t, cmd.Process.Signal(syscall.SIGINT))
		rig.Equal(t, fmt.Sprint("the end of ", c.args), fmt.Sprint(cmd.Wait()), c.end)
	}
}

func TestExecLeavesItsCommandsFlagsAlone(t *testing.T) {
	exec := "actor exec " + newActor(t)
	says(t, exec+" printf %s, -d -t --json -u f --help", 0, "-d,-t,--json,-u,f,--help,")
	says(t, exec+" -w /etc pwd -L", 0, "/etc")
	says(t, exec+" -w /etc -- printf %s, -- -w", 0, "--,-w,")
	says(t, exec+" other -- true", 125, "give one actor")
	says(t, exec+" --nothing -- true", 125, "unknown flag")
	says(t, exec+" -w /etc", 125, "give one actor")
	says(t, exec+" --help", 0, "Usage")
}

func TestSlipsAreRefused(t *testing.T) {
	id := newActor(t)
	says(t, "actor fork "+id+" "+id+"-fork --privileged false", 2, "--privileged=false")
	says(t, "actor create "+id+"-large --memory 1,5GiB", 2, "1.5GiB")
	says(t, "actor create "+id+"-small --memory 1,000MiB", 0)
	says(t, "token create --read --ttl 0s", 2, "above zero")
}

func TestExecTellsHowItsCommandWasCutShort(t *testing.T) {
	id := newActor(t)
	says(t, "actor exec "+id+" --json --timeout 1s -- "+endless, 125, `"timed_out": true`, `"stdout"`, `"pid"`)

	// The job prints once the first process has ended.
	const job = `(until grep -q ') Z' /proc/$$/stat || [ ! -e /proc/$$ ]; do sleep 0.05; done; echo; sleep 3000) &`
	cmd, _ := begin(t, "actor", "exec", id, "--wait-output", "--", "sh", "-c", job)
	rig.Check(t, cmd.Process.Signal(syscall.SIGTERM))
	rig.Equal(t, "the end of a wait for jobs", fmt.Sprint(cmd.Wait()), "exit status 143")
}

func TestExecHangsUpWhenItsOwnInputFails(t *testing.T) {
	id := newActor(t)
	folder, err := os.Open(t.TempDir())
	rig.Check(t, err)
	defer folder.Close()
	cmd := command(t, "actor", "exec", id, "--", "sh", "-c", endless)
	cmd.Stdin = folder
	rig.Equal(t, "its end", fmt.Sprint(cmd.Run()), "exit status 125")
	awaitEndless(t, id, false)
}

func TestAnswersOfNoKnownLengthAreNotToBeBuffered(t *testing.T) {
	ctx := rig.Context(t, rig.Patience)
	id := newActor(t)
	const start = `{"process": {"cmd": "cat"}}`
	header := rig.Header("Torpor-Port: 49983", "Content-Type: application/connect+json")
	body := strings.NewReader("\x00\x00\x00\x00" + string(rune(len(start))) + start)
	stream, err := admin().Open(ctx, http.MethodPost, client.ActorPath(id, "process.Process/Start"), header, body)
	rig.Check(t, err)
	defer stream.Body.Close()
	rig.Equal(t, "what nginx is told", stream.Header.Get("X-Accel-Buffering"), "no")
}

func TestAReaderThatLeavesHoldsNoJobUp(t *testing.T) {
	id := newActor(t)
	const job = "while [ ! -e /tmp/go ]; do echo waiting; sleep 0.1; done; seq 1000000; touch /tmp/done"
	printed, err := command(t, "actor", "exec", id, "-d", "--", "sh", "-c", job).Output()
	rig.Check(t, err)
	pid := strings.TrimSpace(string(printed))
	cmd, out := begin(t, "actor", "output", id, pid, "--follow")
	project := pythonProject(t)
	began := time.Now()
	out.Close()
	rig.Equal(t, "the end of the reader", fmt.Sprint(cmd.Wait()), "exit status 141")
	_, err = shell(project, fmt.Sprintf(`venv/bin/python -c 'import torpor
with torpor.Client() as c: next(c.session("%s").attach(%s).output())'`, id, pid))
	rig.Check(t, err)
	if time.Since(began) >= 5*time.Second {
		t.Log("the machine is so slow that a reader may rightly have left before its release arrived")
		return
	}
	probeShell(t, id, "touch /tmp/go; until [ -e /tmp/done ]; do sleep 0.1; done")
}
