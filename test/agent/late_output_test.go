package agent

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

// Each job prints long before a wait for a filter would end, and long after the command should have.
func TestAJobThatReadsAPipeIsNoFilter(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	for _, job := range []string{
		`echo x | python3 -c 'import time; time.sleep(25); print("late")' &`,
		`python3 - <<< 'import time; time.sleep(25); print("late")' &`,
		`echo x | node -e 'net.createServer().listen(0); setTimeout(console.log, 25000, "late")' &`,
	} {
		var out strings.Builder
		end, err := b.Run(b.ctx, bash(job), nil, &out, &out)
		rig.Check(t, err)
		if out.Len() > 0 || !end.OutputOpen {
			t.Errorf("%s was waited for: it printed %q, and ended with %+v", job, &out, end)
		}
	}
}

// lateJob prints only when the test lets it, which is after its command has ended.
const lateJob = `echo early; (until [ -e go ]; do sleep 0.05; done; echo late; echo worse >&2) &`

func TestTheOutputOfABackgroundJobArrives(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	var stderr strings.Builder
	cmd := torpor(t, "actor", "exec", b.Actor, "--json", "--", "bash", "-c", lateJob)
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	rig.Check(t, err)
	var result struct {
		PID        int
		Stdout     string
		OutputOpen bool `json:"output_open"`
	}
	rig.Check(t, json.Unmarshal(stdout, &result))
	pid := fmt.Sprint(result.PID)
	if result.Stdout != "early\n" || !result.OutputOpen || !strings.Contains(stderr.String(), "torpor actor output "+b.Actor+" "+pid) {
		t.Errorf("exec gave %+v, and said %q", result, &stderr)
	}
	b.sh(`touch go; while pgrep -f '[e]cho earl[y]'; do sleep 0.05; done`)
	b.move()

	p, err := b.Connect(b.ctx, agent.Selector{PID: result.PID})
	rig.Check(t, err)
	var late, worse strings.Builder
	end, err := p.Wait(&late, &worse)
	rig.Check(t, err)
	rig.Equal(t, "what Connect gives", fmt.Sprint(&late, &worse, end.OutputOpen), "late\n worse\n false")
	words := strings.Fields(succeeds(t, "actor", "output", b.Actor, pid))
	slices.Sort(words)
	rig.Equal(t, "what the command gives", fmt.Sprint(words), "[late worse]")
}

func TestExecCanWaitForTheOutputOfItsJobs(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	out, status := outcome(t, torpor(t, "actor", "exec", b.Actor, "--wait-output", "--", "sh", "-c", `(sleep 1; echo late) & exit 3`))
	rig.Equal(t, "the outcome", fmt.Sprint(out, status), "late3")

	t.Log("a server can still be killed, though its command has ended")
	p := b.start(agent.Command{Config: bash(`sleep 1000 &`), WaitOutput: true})
	b.sh(fmt.Sprintf(`until ps -o stat= %d | grep Z; do sleep 0.05; done`, p.PID))
	rig.Check(t, p.Signal(syscall.SIGKILL))
	_, err := p.Wait(io.Discard, io.Discard)
	rig.Check(t, err)
	b.sh(`while pgrep -fx 'sleep 1000'; do sleep 0.05; done`)
}

func TestTheOutputOfADetachedCommandIsKept(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	for _, terminal := range []string{"--tty=false", "--tty"} {
		const script = `echo first; until rm go 2>/dev/null; do sleep 0.05; done; echo last; exit 3`
		pid := succeeds(t, "actor", "exec", b.Actor, "--detach", terminal, "--", "sh", "-c", script)
		rig.Equal(t, "its first line is there", poll.Until(func() bool { return succeeds(t, "actor", "output", b.Actor, pid) == "first" }), true)
		b.sh(`touch go`)
		var result struct {
			Stdout   string
			ExitCode int `json:"exit_code"`
		}
		rig.Check(t, json.Unmarshal([]byte(succeeds(t, "actor", "output", b.Actor, pid, "--follow", "--json")), &result))
		rig.Equal(t, "all of it", fmt.Sprint(strings.Fields(result.Stdout), result.ExitCode), "[first last] 3")
	}
}

func TestADetachedCommandCanKeepItsActorAwake(t *testing.T) {
	t.Parallel()
	held, other := newBox(t), newBox(t)
	succeeds(t, "actor", "exec", held.Actor, "--detach", "--keep-awake", "30m", "--", "sleep", "1000")
	succeeds(t, "actor", "exec", held.Actor, "--detach", "--keep-awake", "1ms", "--", "true")
	succeeds(t, "actor", "exec", other.Actor, "--detach", "--keep-awake", "0", "--", "sleep", "1000")
	rig.Equal(t, "the other sleeps", poll.Until(func() bool { return other.status().State == "asleep" }), true)
	rig.Equal(t, "the one that has been quiet for longer is awake", held.status().State != "asleep", true)
}

func TestADetachedCommandKeepsItsActorAwakeUntilItEnds(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	pid := succeeds(t, "actor", "exec", b.Actor, "--detach", "--", "sh", "-c", "sleep 13; touch done") // An idle actor sleeps after 10 s.
	rig.Equal(t, "it sleeps in the end", poll.Until(func() bool { return b.status().State == "asleep" }), true)
	rig.Equal(t, "what is left of the command", b.sh("ls done; ps -o comm= "+pid+" || true"), "done")
}

func TestAMovedActorSleepsOnceItsJobHasEnded(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	succeeds(t, "actor", "exec", b.Actor, "--detach", "--", "sh", "-c", "sleep 15; touch done")
	for _, node := range []string{"node-1", "node-2"} {
		b.insist("/resume?node=" + node)
	}
	rig.Equal(t, "it sleeps in the end", poll.Until(func() bool { return b.status().State == "asleep" }), true)
	rig.Equal(t, "what the command has left", b.sh("ls done"), "done")
}

func TestACommandWaitsForItsFiltersAndNotForItsServers(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	for script, leftOpen := range map[string]bool{
		`exec > >(exec 2>&-; (sleep 1; cat) | cat); echo hello`: false,
		`echo hello; sleep 1000 &`:                              true,
		`echo hello; sleep 1000 | cat &`:                        true,
	} {
		var out strings.Builder
		end, err := b.Run(b.ctx, bash(script), nil, &out, &out)
		rig.Check(t, err)
		if out.String() != "hello\n" || end.OutputOpen != leftOpen {
			t.Errorf("%s printed %q, and ended with %+v", script, &out, end)
		}
	}
}
