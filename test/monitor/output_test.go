package monitor

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
	"github.com/torpor-dev/torpor/test/rig"
)

func logsOf(t *testing.T, c *client.Client, id string) string {
	t.Helper()
	return string(send(t, 200, c, "GET /v1/actors/"+id+"/logs").Body)
}

// shows asks through both routers, so that one of them has to ask the other.
func shows(t *testing.T, id, when, want string) {
	t.Helper()
	for i := range 2 {
		if got := logsOf(t, shared.router(t, i), id); got != want {
			t.Fatalf("%s, router %d shows %.300q, want %.300q", when, i, got, want)
		}
	}
}

func TestOutputLastsAsLongAsItsActor(t *testing.T) {
	c := shared.router(t, 0)
	id := newActor(t, c)
	shows(t, id, "before it has run", "")
	follower, err := c.Logs(t.Context(), id, -1, true)
	rig.Check(t, err)
	defer follower.Close()
	lines, all := bufio.NewReader(follower), ""
	wrote := func(when string, texts ...string) {
		t.Helper()
		for _, text := range texts {
			all += text + "\n"
			if got, err := lines.ReadString('\n'); got != text+"\n" {
				t.Fatalf("%s, the follower got %q (%v), want %q", when, got, err, text)
			}
		}
		shows(t, id, when, all)
	}

	send(t, 200, c, ask(id, "out=hunter2-saved&err=two"))
	wrote("while it runs", "hunter2-saved", "two")
	send(t, 200, c, ask(id, "out=three"))
	pause(t, c, id, "true")
	before, err := c.Actor(t.Context(), id)
	rig.Check(t, err)
	wrote("while it sleeps", "three")
	if after, err := c.Actor(t.Context(), id); err != nil || after.Epoch != before.Epoch {
		t.Errorf("reading its output woke it: %+v, and then %+v (%v)", before, after, err)
	}
	for _, node := range []string{"node-1", "node-2"} {
		rig.Check(t, c.Resume(t.Context(), id, node))
		send(t, 200, c, ask(id, "out="+node))
		wrote("after a move", node)
		pause(t, c, id, "false")
		send(t, 200, c, ask(id, "out=thawed"), "Torpor-Durable: true")
		wrote("after a thaw", "thawed")
	}
	shared.restart(t, "node-2")
	wrote("after its node was killed")

	send(t, 502, c, ask(id, "err=hunter2-last&then=exit"))
	wrote("after a crash", "hunter2-last")
	send(t, 200, c, ask(id, "out=again"))
	pause(t, c, id, "true")
	wrote("after a rollback", "again")
	if got := string(send(t, 200, c, "GET /v1/actors/"+id+"/logs?tail=2").Body); got != "hunter2-last\nagain\n" {
		t.Errorf("its last two lines are %q", got)
	}
	rig.Check(t, filepath.WalkDir(shared.Dir(), func(path string, e fs.DirEntry, err error) error {
		if err != nil { // Files come and go.
			return nil
		}
		if e.IsDir() && strings.HasPrefix(filepath.Base(filepath.Dir(path)), "node-") && e.Name() != "cache" {
			return fs.SkipDir // The guests' own file systems are mounted there.
		}
		if e.Type().IsRegular() {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("hunter2")) {
				t.Errorf("%s has output in the clear", path)
			}
		}
		return nil
	}))

	fork := rig.NewName("a")
	_, err = c.Fork(t.Context(), id, fork)
	rig.Check(t, err)
	defer c.DeleteActor(t.Context(), fork)
	shows(t, fork, "in a new fork", "")
	send(t, 200, c, ask(fork, "out=mine"))
	pause(t, c, fork, "true")
	shows(t, fork, "in a fork that has slept", "mine\n")

	reg := shared.registry(t)
	rec, _, err := reg.Actors().Get(t.Context(), actor.ID(id))
	rig.Check(t, err)
	rig.Check(t, c.DeleteActor(t.Context(), id))
	if words, err := reg.Actors().CrashOutput(t.Context(), rec); words != nil || err != nil {
		t.Errorf("%d bytes of its last words outlived it (%v)", len(words), err)
	}
	send(t, 404, c, "GET /v1/actors/"+id+"/logs")
	rig.Check(t, c.CreateActor(t.Context(), id, "guest"))
	send(t, 200, c, ask(id, "out=successor"))
	shows(t, id, "in a new actor of that id", "successor\n")
	if rest, err := io.ReadAll(lines); len(rest) > 0 || err != nil {
		t.Errorf("after the deletion, the follower got %q (%v)", rest, err)
	}
}

func TestOnlyTheEndOfAFloodIsKept(t *testing.T) {
	const lines = 100_000
	c := shared.router(t, 0)
	id := newActor(t, c)
	send(t, 200, c, ask(id, fmt.Sprint("flood=", lines)))
	for _, when := range []string{"running", "asleep"} {
		got := logsOf(t, c, id)
		if len(got) < guestlog.Max || len(got) > guestlog.Max*9/8 {
			t.Fatalf("%s, it shows %d bytes", when, len(got))
		}
		var want strings.Builder
		for i := lines - len(got)/32 - 1; i < lines; i++ {
			fmt.Fprintf(&want, "%031d\n", i)
		}
		if !strings.HasSuffix(want.String(), got) {
			t.Errorf("%s, it does not show the last lines", when)
		}
		pause(t, c, id, "true")
	}
}

func TestOutputIsOnlyForItsOwnersAndHarmsNoTerminal(t *testing.T) {
	c := shared.router(t, 0)
	id := newActor(t, c)
	const text = "\x1b]0;title\a\u009b\u202e\rné"
	send(t, 200, c, ask(id, "out=first&err="+url.QueryEscape(text)))
	as := func(scope client.Scope) *client.Client {
		token, err := c.CreateToken(t.Context(), scope, 0, "")
		rig.Check(t, err)
		limited := shared.router(t, 0)
		limited.Token = token.Token
		return limited
	}
	send(t, 403, as(client.Scope{Read: true}), "GET /v1/actors/"+id+"/logs")
	send(t, 403, as(client.Scope{Actor: "other"}), "GET /v1/actors/"+id+"/logs")
	send(t, 400, c, "GET /v1/actors/"+id+"/logs?tail=-1")
	own := as(client.Scope{Actor: id})
	for flags, want := range map[string]string{
		"":               "first\n" + `\x1b]0;title\x07\u009b\u202e\x0dné` + "\n",
		"--raw --tail 1": text + "\n",
		"--json -n 0":    "",
	} {
		cmd := exec.CommandContext(t.Context(), rig.Program, append([]string{"actor", "logs", id}, strings.Fields(flags)...)...)
		cmd.Env = []string{"TORPOR_URL=" + own.URL, "TORPOR_TOKEN=" + own.Token}
		if got, err := cmd.CombinedOutput(); string(got) != want || err != nil {
			t.Errorf("torpor actor logs %s: got %q (%v), want %q", flags, got, err, want)
		}
	}
}
