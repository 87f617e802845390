package clients

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// cases are run with each client.
var cases = map[string]func(*testing.T, *user, *links){
	"a request whose answer is lost runs once":     lostAnswers,
	"a silent link is left for another":            silentLink,
	"a download leaves a link that falls silent":   stalledDownload,
	"a call that is given up in doubt says so":     givenUp,
	"a retry hides no rollback":                    crashBetweenAttempts,
	"a session stays stopped until it accepts":     stoppedSession,
	"a session keeps to its actor":                 replacedActor,
	"a late attempt undoes nothing":                lateAttempt,
	"a cluster that was put back stops the client": putBack,
	"forks, rewinds and reboots happen once":       forksAndRewinds,
	"a rebase happens once":                        rebase,
	"a reboot hides no crash":                      crashBeforeReboot,
	"timers":                                       timers,
	"commands":                                     commands,
	"a command goes on across cuts and a move":     cutCommands,
	"files go on across cuts":                      files,
	"bad input changes nothing":                    badInput,
	"an unused session keeps to its actor":         unusedSession,
	"a repeated deletion spares the next":          repeatedDeletion,
	"a refused repeat denies no effect":            refusedRepeat,
	"a cancelled start kills its command":          cancelledStart,
	"no wait loses output":                         sharedOutput,
	"a later reader learns of a timeout":           attachAfterTimeout,
}

func TestEveryClientKeepsThePromises(t *testing.T) {
	for language, start := range drivers {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			drive := start(t)
			for name, play := range cases {
				t.Run(name, func(t *testing.T) {
					links := newLinks(t)
					// With a second link, a stall of the machine could make the client leave the first before a fault has struck.
					play(t, newUser(t, language, drive, links.urls[:1]), links)
				})
			}
		})
	}
}

func lostAnswers(t *testing.T, u *user, l *links) {
	l.plan(t, "/http/large", cutAnswer)
	u.fails(step{Op: "call", Name: "/large?size=200000"}, "refusal", client.AlreadyRan) // An answer of this size is not kept.
	for i, f := range []fault{loseAnswer, failAsProxy} {
		name := fmt.Sprint("n", i)
		l.plan(t, "/http/"+name, f)
		rig.Equal(t, "whether the answer is a replay", u.do(note(name)).Replayed, true)
	}
	rig.Equal(t, "the guest's own error", u.do(step{Op: "call", Name: "/own?status=503"}).Status, 503)
	redirect := step{Op: "call", Name: "/away?status=307&header=Location:elsewhere&header=Set-Cookie:secret=1"}
	rig.Equal(t, "the guest's redirect", u.do(redirect).Status, 307)
	if next := u.do(step{Op: "call", Name: "/log"}).Text; strings.Contains(next, "secret") {
		t.Errorf("the client has kept a guest's cookie: %s", next)
	}
	u.hasNotes("", "large n0 n1 own away")
}

func silentLink(t *testing.T, u *user, l *links) {
	u.connect(l.urls)
	l.plan(t, "/http/once", goSilent)
	rig.Equal(t, "whether the answer is a replay", u.do(note("once")).Replayed, true)
	u.hasNotes("", "once")
}

func stalledDownload(t *testing.T, u *user, l *links) {
	file, want := randomFile(t, 1<<20)
	u.do(step{Op: "write", Name: "/tmp/file", File: file})
	u.connect(l.urls)
	l.plan(t, "/http/files", stallAnswer)
	rig.Equal(t, "the sum of the download", u.do(step{Op: "read", Name: "/tmp/file"}).Sum, want)
}

func givenUp(t *testing.T, u *user, l *links) {
	l.plan(t, "/http/once", endToken)
	again := note("once")
	again.Key = u.fails(again, "refusal", client.Unconfirmed).Key
	rig.Equal(t, "whether the answer is a replay", u.do(again).Replayed, true)
	u.hasNotes("", "once")
}

func crashBetweenAttempts(t *testing.T, u *user, l *links) {
	kept := note("kept")
	kept.Durable = true
	u.do(kept)
	u.do(note("lost"))
	l.meanwhile.Store(new(func() { crash(t, u.id) }))
	l.plan(t, "/http/unanswered", loseAnswer)
	rollback := u.fails(note("unanswered"), "rollback", "")
	rig.Equal(t, "what was undone", fmt.Sprint(rollback.Undid), "[false true]")
	if rollback.Code == client.StateLost {
		t.Errorf("a request that was delivered is said to have done nothing: %s", rollback.Detail)
	}
	u.do(step{Op: "accept"})
	u.hasNotes("", "kept")

	// A second rollback does not name what the first undid.
	crash(t, u.id)
	rig.Equal(t, "what was undone again", u.fails(note("late"), "rollback", client.StateLost).Undid[1], false)
}

func stoppedSession(t *testing.T, u *user, _ *links) {
	u.sh("echo saved >/tmp/file")
	u.do(step{Op: "save"})
	u.do(note("lost"))
	u.sh("echo lost >/tmp/file")
	crash(t, u.id)
	u.do(step{Op: "new session"})
	u.fails(note("first"), "rollback", client.StateLost)
	u.fails(note("second"), "rollback", client.StateLost)
	u.fails(step{Op: "pause"}, "rollback", client.StateLost)
	u.do(step{Op: "accept"})
	u.hasNotes("", "")
	rig.Equal(t, "the file", u.sh("cat /tmp/file"), "saved\n")

	for _, next := range []step{{Op: "run", Text: "echo unaware >/tmp/file"}, {Op: "fork", Name: u.id + "-fork"}} {
		crash(t, u.id)
		u.fails(next, "rollback", "")
		u.do(step{Op: "accept"})
	}
	rig.Equal(t, "the file", u.sh("cat /tmp/file"), "saved\n")
	u.fails(step{Op: "call", ID: u.id + "-fork", Name: "/log"}, "refusal", client.NotFound)
}

func replacedActor(t *testing.T, u *user, _ *links) {
	ctx := rig.Context(t, rig.Patience)
	u.do(note("old"))
	rig.Check(t, admin().DeleteActor(ctx, u.id))
	rig.Check(t, admin().CreateActor(ctx, u.id, template))
	u.fails(note("stray"), "refusal", client.NotFound)
	u.do(step{Op: "new session"})
	u.hasNotes("", "")
}

func lateAttempt(t *testing.T, u *user, l *links) {
	id := u.id + "-late"
	l.plan(t, "PUT /v1/actors/"+id, holdRequest)
	u.do(step{Op: "create", ID: id, Name: template})
	l.plan(t, "DELETE /v1/actors/"+id, loseAnswer)
	u.do(step{Op: "delete", ID: id})
	late, err := onward.RoundTrip(<-l.held)
	rig.Check(t, err)
	late.Body.Close()
	rig.Equal(t, "the late creation's status", late.StatusCode, http.StatusServiceUnavailable)
	_, err = admin().Actor(rig.Context(t, rig.Patience), id)
	rig.Equal(t, "the deleted actor", client.Code(err), client.NotFound)
}

func putBack(t *testing.T, u *user, l *links) {
	l.plan(t, "/http/log", sayPutBack)
	u.fails(step{Op: "call", Name: "/log"}, "put back", client.StateLost)
	u.fails(note("unaware"), "put back", client.StateLost)
	u.do(step{Op: "accept put back"})
	u.hasNotes("", "")
}

func forksAndRewinds(t *testing.T, u *user, l *links) {
	fork, snapshot := u.id+"-fork", u.id+"-saved"
	for _, verb := range []string{"/fork", "/snapshot", "/rewind", "/reboot"} {
		l.plan(t, verb, loseAnswer)
	}
	u.do(note("shared"))
	u.do(step{Op: "snapshot", Name: snapshot})
	u.do(note("later"))
	u.do(step{Op: "fork", Name: fork})
	u.do(step{Op: "rewind", Name: snapshot})
	u.hasNotes("", "shared")
	u.hasNotes(fork, "shared later")
	u.do(step{Op: "reboot"})
	u.hasNotes("", "")
	status, err := admin().Actor(rig.Context(t, rig.Patience), u.id)
	rig.Check(t, err)
	rig.Equal(t, "the count of rollbacks", status.Rollbacks, 2)
}

func rebase(t *testing.T, u *user, l *links) {
	u.sh("mkdir /work; touch /work/kept /dropped")
	l.plan(t, "/reboot", loseAnswer)
	u.do(step{Op: "rebase", Name: template, Text: "/work"})
	rig.Equal(t, "the files left", u.sh("ls /work/kept /dropped"), "/work/kept\n")
	status, err := admin().Actor(rig.Context(t, rig.Patience), u.id)
	rig.Check(t, err)
	rig.Equal(t, "the count of rollbacks", status.Rollbacks, 1)
}

func crashBeforeReboot(t *testing.T, u *user, _ *links) {
	u.do(note("lost"))
	crash(t, u.id)
	u.do(step{Op: "reboot"})
	rig.Equal(t, "what was undone", fmt.Sprint(u.fails(note("next"), "rollback", client.StateLost).Undid), "[true]")
}

func timers(t *testing.T, u *user, _ *links) {
	u.do(step{Op: "call", Name: "/set?header=Torpor-Timer:later=2h,sooner=1h"})
	rig.Equal(t, "the timers", u.do(step{Op: "timers"}).Text, "sooner later")
	u.do(step{Op: "cancel timer", Name: "sooner"})
	rig.Equal(t, "the timers left", u.do(step{Op: "timers"}).Text, "later")
}

func commands(t *testing.T, u *user, _ *links) {
	ran := u.do(step{Op: "run", Text: `pwd; echo "$X" >&2; exit 3`, Name: "/etc", Env: map[string]string{"X": "größe $(y)"}})
	rig.Equal(t, "the result", fmt.Sprint(ran.Text, ran.Exit, ran.Stderr), "/etc\n3größe $(y)\n")
	rig.Equal(t, "the exit code after a signal", u.do(step{Op: "run", Text: "kill -TERM $$"}).Exit, 143)
	late := u.do(step{Op: "run", Text: "sleep 1000", Seconds: 0.2})
	rig.Equal(t, "a command that took too long", fmt.Sprint(late.TimedOut, late.Exit), "true -1")
	input, _ := randomFile(t, 5<<20)
	rig.Equal(t, "a command that leaves its input", u.do(step{Op: "run", Text: "head -c 3 | wc -c", File: input}).Text, "3\n")

	pid := u.do(step{Op: "detach", Text: "until [ -e /tmp/go ]; do sleep 0.1; done; echo done; exit 4"}).PID
	u.do(step{Op: "pause"})
	u.sh("touch /tmp/go")
	job := u.do(step{Op: "attach", PID: pid})
	rig.Equal(t, "the job's result", fmt.Sprint(job.Text, job.Exit), "done\n4")
}

func cutCommands(t *testing.T, u *user, l *links) {
	input, inputSum := randomFile(t, 5<<20)
	l.plan(t, "/Start", cutAnswer)
	l.plan(t, "/agent.Input/Write", loseAnswer)
	l.plan(t, "/Resume", cutAnswer)
	rig.Equal(t, "the sum of the echo", u.do(step{Op: "run", Text: "cat", File: input}).Sum, inputSum)
	l.plan(t, "/Start", loseAnswer)
	rig.Equal(t, "the output", u.sh("echo once >>/tmp/file; cat /tmp/file"), "once\n")

	ended := u.runUntilTold()
	ctx := rig.Context(t, rig.Patience)
	status, err := admin().Actor(ctx, u.id)
	rig.Check(t, err)
	other := map[string]string{"node-1": "node-2", "node-2": "node-1"}[status.Node]
	poll.Eventually(t, func() error { // A move waits for the stream until its Torpor-Wait is over.
		answer, err := admin().Do(ctx, http.MethodPost, "/v1/actors/"+u.id+"/resume?node="+other, rig.Header("Torpor-Wait: 1s"), nil)
		rig.Check(t, err)
		return answer.Err()
	})
	probeShell(t, u.id, "touch /tmp/go")
	out := <-ended
	rig.Equal(t, "the result after a move", out.Text+out.Detail, "before\nafter\n")
}

// runUntilTold starts a command that ends once /tmp/go exists, and returns when it has begun.
func (u *user) runUntilTold() <-chan outcome {
	ended := make(chan outcome, 1)
	go func() {
		ended <- u.try(step{Op: "run", Text: "echo before; touch /tmp/began; until [ -e /tmp/go ]; do sleep 0.1; done; echo after"})
	}()
	probeShell(u.t, u.id, "until [ -e /tmp/began ]; do sleep 0.05; done")
	return ended
}

func probeShell(t testing.TB, id, script string) {
	_, err := admin().Session(id).Call(rig.Context(t, rig.Patience), http.MethodPost, "/sh", nil, []byte(script))
	rig.Check(t, err)
}

func files(t *testing.T, u *user, l *links) {
	const path = "/work/a b&c=d+ö%41.txt"
	for _, size := range []int{0, 8 << 20, 8<<20 + 5} { // A part has 8 MiB.
		file, want := randomFile(t, size)
		l.plan(t, "POST "+client.ActorPath(u.id, "files"), loseAnswer)
		u.do(step{Op: "write", Name: path, File: file})
		mentions(t, "the file's sum in the guest", u.sh("sha256sum '"+path+"'"), want)
		l.plan(t, "GET "+client.ActorPath(u.id, "files"), cutAnswer)
		rig.Equal(t, "the sum of the download", u.do(step{Op: "read", Name: path}).Sum, want)
	}
	rig.Equal(t, "the folder", u.do(step{Op: "list", Name: "/work"}).Text, "a b&c=d+ö%41.txt:file:8388613")
	u.do(step{Op: "remove", Name: path})
	rig.Equal(t, "the empty folder", u.do(step{Op: "list", Name: "/work"}).Text, "")
}

func badInput(t *testing.T, u *user, _ *links) {
	refused := func(s step, kind, code, cause string) {
		t.Helper()
		mentions(t, "the error of "+s.Op, u.fails(s, kind, code).Detail, cause)
	}
	refused(step{Op: "create", ID: "Not An Id", Name: template}, "refusal", client.BadRequest, "Not An Id")
	refused(step{Op: "create", ID: u.id + "-b", Name: "nothing"}, "refusal", client.NotFound, "nothing")
	refused(step{Op: "fork", Name: u.id + "/b"}, "refusal", client.BadRequest, "/b")
	refused(step{Op: "rewind", Name: "nothing"}, "refusal", client.NotFound, "nothing")
	refused(step{Op: "read", Name: "/nowhere"}, "agent", "not_found", "/nowhere")
	refused(step{Op: "run", Text: "touch /tmp/touched", Name: "/nowhere"}, "agent", "", "/nowhere")
	refused(step{Op: "call", Name: "/first", Key: "two\nlines"}, "input", "", "")
	u.do(step{Op: "call", Name: "/log", Key: "key"})
	refused(step{Op: "call", Name: "/second", Key: "key"}, "refusal", client.KeyReused, "")

	// A client either refuses such a path or leaves it as it is. If it resolved it, the request would be a fork.
	for _, path := range []string{"/../fork", "/%2e%2E/fork", `/..\fork`, "/.\t./fork"} {
		u.try(step{Op: "call", Name: path, Text: `{"id": "` + u.id + `-b"}`})
	}
	u.fails(step{Op: "call", ID: u.id + "-b", Name: "/log"}, "refusal", client.NotFound)
	rig.Equal(t, "the requests and commands that have run", u.sh("grep -e first -e second /tmp/notes; ls /tmp/touched"), "")

	u.do(step{Op: "connect", URLs: cluster.Info().Routers, Text: "wrong", Seconds: rig.Patience.Seconds()})
	refused(note("third"), "refusal", client.Unauthenticated, "token")
}

// The clients share one kill, because a node takes seconds to come back. Each has been using the router of that node.
func TestEveryClientIsToldWhatAKilledNodeHasLost(t *testing.T) {
	ctx := rig.Context(t, 2*rig.Patience)
	const victim = "node-1"
	ended := map[*user]<-chan outcome{}
	for language, start := range drivers {
		u := newUser(t, language, start(t), cluster.Info().Routers)
		poll.Eventually(t, func() error { // The actor may fall asleep, and wake elsewhere, until it has its hold.
			rig.Check(t, admin().Resume(ctx, u.id, victim))
			answer, err := admin().Session(u.id).Call(ctx, http.MethodPost, stayAwake, nil, nil)
			if err == nil && answer.Header.Get("Torpor-Node") != victim {
				err = fmt.Errorf("%s is not on %s", u.id, victim)
			}
			return err
		})
		kept := note("kept")
		kept.Durable = true
		u.do(kept)
		u.do(note("lost"))
		ended[u] = u.runUntilTold()
	}
	rig.Check(t, cluster.Restart(victim))
	for u, command := range ended {
		out := <-command
		if out.Error != "rollback" || out.Code == client.StateLost {
			t.Fatalf("in %s, the command that the kill has cut gave %+v", u.language, out)
		}
		rig.Equal(t, "what was undone in "+u.language, fmt.Sprint(u.fails(note("unaware"), "rollback", "").Undid), "[false true]")
		u.do(step{Op: "accept"})
		u.hasNotes("", "kept")
		rig.Equal(t, "the command's work in "+u.language, u.sh("ls /tmp/began"), "")
	}
	rig.Check(t, cluster.Ready(ctx, victim))
}
