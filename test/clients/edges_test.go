package clients

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

// These cases are about names that are used again, second attempts and cancelled calls.

func replace(t *testing.T, id string) {
	ctx := rig.Context(t, rig.Patience)
	rig.Check(t, admin().DeleteActor(ctx, id))
	rig.Check(t, admin().CreateActor(ctx, id, template))
}

func exists(t *testing.T, id string) bool {
	_, err := admin().Actor(rig.Context(t, rig.Patience), id)
	if client.Code(err) != client.NotFound {
		rig.Check(t, err)
	}
	return err == nil
}

func unusedSession(t *testing.T, u *user, l *links) {
	if u.language == "go" {
		return // There no creation or fork gives a session.
	}
	made := u.id + "-made"
	fork, early := u.id+"-fork", u.id+"-early"
	u.do(step{Op: "create", ID: made, Name: template})
	u.do(step{Op: "fork", Name: fork})
	replace(t, made)
	replace(t, fork)
	l.meanwhile.Store(new(func() { replace(t, early) }))
	l.plan(t, "/fork", loseAnswer)
	u.do(step{Op: "fork", Name: early})
	for _, id := range []string{made, fork, early} {
		u.fails(step{Op: "delete", ID: id}, "refusal", client.NotFound)
		rig.Equal(t, "whether the next actor exists", exists(t, id), true)
	}
}

func repeatedDeletion(t *testing.T, u *user, l *links) {
	ctx := rig.Context(t, rig.Patience)
	id := u.id + "-job"
	create := func() { rig.Check(t, admin().CreateActor(ctx, id, template)) }
	create()
	l.meanwhile.Store(&create)
	l.plan(t, "DELETE /v1/actors/"+id, loseAnswer)
	u.do(step{Op: "delete by id", ID: id})
	rig.Equal(t, "whether the next actor exists", exists(t, id), true)

	// The client has made no call since this actor was created, and its first attempt has no effect.
	replace(t, id)
	l.plan(t, "DELETE /v1/actors/"+id, holdRequest)
	u.do(step{Op: "delete by id", ID: id})
	rig.Equal(t, "whether the actor exists", exists(t, id), false)

	snapshot := func() {
		_, err := admin().Snapshot(ctx, u.id, id)
		rig.Check(t, err)
	}
	snapshot()
	l.meanwhile.Store(&snapshot)
	l.plan(t, "DELETE /v1/templates/"+id, loseAnswer)
	u.do(step{Op: "delete snapshot", Name: id})
	rig.Check(t, admin().DeleteTemplate(ctx, id))

	set := func() {
		_, err := admin().Call(ctx, u.id, http.MethodPost, "/set?header=Torpor-Timer:later=2h", nil, nil)
		rig.Check(t, err)
	}
	set()
	l.plan(t, "/timers/later", loseAnswer)
	u.do(step{Op: "cancel timer", Name: "later"})
	set()
	l.meanwhile.Store(&set)
	l.plan(t, "/timers/later", loseAnswer)
	u.fails(step{Op: "cancel timer", Name: "later"}, "refusal", client.Unconfirmed)
	rig.Equal(t, "the timers left", u.do(step{Op: "timers"}).Text, "later")
}

func TestARepeatedDeletionSparesTheNextSecretTenantOrWebhook(t *testing.T) {
	ctx := rig.Context(t, rig.Patience)
	l := newLinks(t)
	c := client.New(l.urls[0], cluster.Info().Token).Retrying()
	name := rig.NewName("again")
	tenant := "/v1/tenants/" + name
	call := func(c *client.Client, method, path, body string) error {
		answer, err := c.Do(ctx, method, path, nil, strings.NewReader(body))
		if err == nil {
			err = answer.Err()
		}
		return err
	}
	create := func(path, body string) func() {
		return func() { rig.Check(t, call(admin(), http.MethodPut, path, body)) }
	}
	createTenant := func() {
		_, err := admin().CreateTenant(ctx, name, client.TenantSettings{})
		rig.Check(t, err)
	}
	for _, thing := range []struct {
		path, query string
		create      func()
		code        string
	}{
		{"/v1/secrets/" + name, "", create("/v1/secrets/"+name, `{"value": "a long enough value"}`), ""},
		{tenant, "", createTenant, ""},
		{"/v1/webhook", "?tenant=" + name, create("/v1/webhook?tenant="+name, `{"url": "https://hooks.invalid/"}`), client.Unconfirmed},
	} {
		if thing.query != "" {
			createTenant()
		}
		thing.create()
		l.meanwhile.Store(&thing.create)
		l.plan(t, "DELETE "+thing.path, loseAnswer)
		rig.Equal(t, "the code for "+thing.path, client.Code(call(c, http.MethodDelete, thing.path+thing.query, "")), thing.code)
		rig.Check(t, call(admin(), http.MethodDelete, thing.path+thing.query, "")) // It is still there.
	}
	rig.Check(t, call(admin(), http.MethodDelete, tenant, ""))
}

func refusedRepeat(t *testing.T, u *user, l *links) {
	for path, s := range map[string]step{"/Remove": {Op: "remove", Name: "/tmp/file"}, "/Write": {Op: "feed", Text: endless}} {
		l.meanwhile.Store(new(func() {
			probe, err := admin().Call(rig.Context(t, rig.Patience), u.id, http.MethodPost, stayAwake, rig.Header("Torpor-Durable: true"), nil)
			rig.Check(t, err)
			rig.Check(t, probe.Err())
			crash(t, u.id)
		}))
		l.plan(t, path, sayItRan)
		if out := u.fails(s, "rollback", ""); out.Code == client.StateLost {
			t.Errorf("%s has had its effect, and is said to have done nothing: %s", s.Op, out.Detail)
		}
		u.do(step{Op: "accept"})
	}
}

// endless is a command that only a signal ends.
const endless = "sleep 3000"

func endlessRuns(t *testing.T, id string) bool {
	all, err := agent.New(admin(), id).Processes(rig.Context(t, rig.Patience))
	rig.Check(t, err)
	return slices.ContainsFunc(all, func(p agent.ProcessInfo) bool { return slices.Contains(p.Config.Args, endless) })
}

func awaitEndless(t *testing.T, id string, runs bool) {
	t.Helper()
	if !poll.Until(func() bool { return endlessRuns(t, id) == runs }) {
		t.Fatal("whether the command runs is still", !runs)
	}
}

func cancelledStart(t *testing.T, u *user, l *links) {
	sign := filepath.Join(t.TempDir(), "cancel")
	l.meanwhile.Store(new(func() { rig.Check(t, os.WriteFile(sign, nil, 0o644)) }))
	l.plan(t, "/Start", holdAnswer)
	u.do(step{Op: "run until", Text: endless, File: sign})
	ended := poll.Until(func() bool {
		u.do(step{Op: "timers"}) // A slow kill goes on in the background, which in asyncio needs a loop that runs.
		return !endlessRuns(t, u.id)
	})
	rig.Equal(t, "whether the command has ended", ended, true)
}

func sharedOutput(t *testing.T, u *user, _ *links) {
	if u.language == "go" {
		return // There Wait is the only reader, and is called once.
	}
	again := u.do(step{Op: "wait twice", Text: "echo first; cat; echo second; exit 3", Seconds: 0.3})
	rig.Equal(t, "the result after a wait that was given up", fmt.Sprint(again.Text, again.Exit), "first\nsecond\n3")
	beside := u.do(step{Op: "read and wait", Text: "seq 100000; exit 3"})
	rig.Equal(t, "what a reader gets beside a wait", fmt.Sprint(beside.Sum, beside.Exit), u.do(step{Op: "run", Text: "seq 100000"}).Sum+"3")
}

func attachAfterTimeout(t *testing.T, u *user, _ *links) {
	pid := u.do(step{Op: "detach", Text: endless, Seconds: 1}).PID
	job := u.try(step{Op: "attach", PID: pid})
	if job.Code != "not_found" { // On a slow machine the first stream is told, and nothing is kept.
		rig.Equal(t, "a job that took too long", fmt.Sprint(job.TimedOut, job.Exit, job.Detail), "true -1")
	}
}
