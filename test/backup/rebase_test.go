package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// edition makes a template of the probe that has a variable and a file of its own, and returns its name.
// Its command fails if /tmp/poison exists.
func (s site) edition(name string) string {
	s.t.Helper()
	script, err := os.ReadFile(filepath.Join(rig.Root, "test", "testdata", "probe.py"))
	rig.Check(s.t, err)
	script = fmt.Appendf(nil, "#%s\nimport os\nassert not os.path.exists('/tmp/poison'), 'poisoned'\n%s", name, script)
	rig.Check(s.t, rig.CreatePythonTemplate(s.t.Context(), s.api, name, client.Spec{Env: []string{"EDITION=" + name}}, script))
	return name
}

// runs checks that an actor has the name, the variable and the file of an edition.
func (s site) runs(id, edition string) {
	s.t.Helper()
	rig.Equal(s.t, "the edition of "+id, s.ask(id, "sh", "echo -n $EDITION; head -n 1 /guest.py").Output, edition+"#"+edition+"\n")
}

// filed returns the notes in an actor's file, but for those of its commands.
func (s site) filed(id string) string {
	s.t.Helper()
	return strings.Join(strings.Fields(strings.ReplaceAll(strings.Join(s.ask(id, "log", "").Filed, " "), "sh", "")), " ")
}

func (s site) rebase(id, template, key string) (*client.Response, error) {
	body := strings.NewReader(`{"template": "` + template + `", "keep": ["/tmp"]}`)
	return s.api.Do(s.t.Context(), http.MethodPost, "/v1/actors/"+id+"/reboot", rig.Header("Idempotency-Key: "+key), body)
}

func (s site) snapshotsOf(id string) (names []string) {
	s.t.Helper()
	templates, err := s.api.Templates(s.t.Context())
	rig.Check(s.t, err)
	for _, t := range templates {
		if strings.HasPrefix(t.Name, id+"-before-") {
			names = append(names, t.Name)
		}
	}
	return names
}

func TestARebaseKeepsAnActorsOwnAndOutlivesTheOldTemplate(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1, "--hurry")
	old, next := s.edition("old"), s.edition("next")
	rig.Check(t, s.api.CreateActor(t.Context(), "a", old))
	own := s.as(client.Scope{Actor: "a"})
	own.note("a", "one")
	s.ask("a", "sh", `echo said >/proc/1/fd/1; touch /gone; cd /tmp; head -c 3000000 /dev/urandom >data; ln data twin; ln -s /etc link
		mkfifo fifo; chown 7:8 data; chmod 640 data; touch -d 2001-02-03 data`)
	const describe = "cd /tmp; stat -c '%N %F %h %u %g %a %Y' data twin link fifo; sha256sum data"
	files, boot := s.ask("a", "sh", describe).Output, s.ask("a", "log", "").Boot

	rebased, err := s.api.Rebase(t.Context(), "a", next, "/tmp", "/tmp/data")
	rig.Check(t, err)
	own.runs("a", next)
	a := s.show("a")
	started := rebased.Started || strings.HasPrefix(rebased.Problem, "held for 10s") // The answer waits no longer, however busy the machine.
	rig.Equal(t, "the actor", fmt.Sprint(a.Template, started, a.Rollbacks, a.Lost), "nexttrue 1 []")
	rig.Equal(t, "the kept files", s.ask("a", "sh", describe+"; ls /gone 2>/dev/null").Output, files)
	rig.Equal(t, "a repeat from before", own.note("a", "one").Header.Get("Torpor-Replayed"), "true")
	rig.Equal(t, "whether its output is kept", strings.Contains(s.torpor("actor", "logs", "a"), "said"), true)
	s.note("a", "two")
	s.torpor("actor", "snapshot", "a", "after", "--wait", "3m")
	s.refuses("in use", "template", "delete", next)

	// The way back has the old memory, and the way forth the new template.
	s.torpor("actor", "rewind", "a", rebased.Snapshot, "--wait", "3m")
	s.runs("a", old)
	rig.Equal(t, "the actor after the way back", s.show("a").Template+s.ask("a", "log", "").Boot+s.filed("a"), old+boot+"one")
	rig.Equal(t, "a repeat from in between", client.Code(s.call("a", "two").Err()), client.RolledBack)
	s.refuses("in use", "template", "delete", old)
	s.torpor("actor", "rewind", "a", "after", "--wait", "3m")
	rig.Equal(t, "the actor after the way forth", s.show("a").Template+s.filed("a"), next+"one two")

	s.torpor("template", "delete", old)
	s.torpor("actor", "fork", "a", "fork", "--wait", "3m")
	file, dest := filepath.Join(t.TempDir(), "a"), rig.TempDir(t)
	s.torpor("actor", "export", "a", file, "--wait", "3m")
	s.torpor("actor", "import", "imported", file)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	restored := s.restore(dest, 1)
	for _, id := range []string{"a", "fork", "imported"} {
		restored.runs(id, next)
		rig.Equal(t, "the notes of "+id, restored.show(id).Template+restored.filed(id), next+"one two")
	}
	soon.Eventually(t, func() error {
		if overview, err := restored.api.Overview(t.Context()); overview.Actors.Registered != 3 {
			return fmt.Errorf("the overview counts %d actors (error: %v)", overview.Actors.Registered, err)
		}
		return nil
	})

	// With the old template gone, its snapshot stands in for it.
	s.torpor("actor", "delete", "fork")
	s.torpor("actor", "rewind", "a", rebased.Snapshot, "--wait", "3m")
	s.torpor("template", "delete", "after")
	s.torpor("template", "delete", next)
	s.torpor("actor", "reboot", "a", "--wait", "3m")
	s.runs("a", old)
	rig.Equal(t, "the kept files at the end", s.ask("a", "sh", describe).Output, files)
	s.torpor("store", "check", "--dir", s.Dir())
	for _, name := range []string{"a", "imported"} {
		s.torpor("actor", "delete", name)
	}
	s.torpor("template", "delete", rebased.Snapshot)
	s.torpor("template", "delete", "probe")
	soon.Eventually(t, func() error {
		if left := packsIn(t, s.Info().StoreDirs()[0]); len(left) > 0 {
			return fmt.Errorf("packs are left: %v", left)
		}
		return nil
	})
}

func TestARebaseThatIsRefusedChangesNothing(t *testing.T) {
	t.Parallel()
	s := shared(t)
	next := s.edition(rig.NewName("next"))
	id := s.actor("stays", "a")
	s.ask(id, "sh", "touch /tmp/poison; ln -s /etc /link; head -c 200000000 /dev/zero | tr '\\0' x >/large")
	s.torpor("actor", "snapshot", id, id, "--wait", "3m")
	small := rig.NewName("small")
	rig.Check(t, rig.CreatePythonTemplate(t.Context(), s.api, small, client.Spec{Disk: 256 << 20},
		[]byte("import http.server as h; h.test(h.BaseHTTPRequestHandler, port=8080)")))
	boot := s.ask(id, "log", "").Boot
	tenant := strings.ReplaceAll(rig.NewName("t"), "-", "")
	s.torpor("tenant", "create", tenant)
	other := s.as(client.Scope{Tenant: tenant})
	for _, c := range []struct {
		by                          site
		template, keep, code, cause string
	}{
		{s, next, "/tmp", client.Conflict, "poisoned"},
		{s, next, "/nowhere", client.Conflict, "has no"},
		{s, next, "/link/hostname", client.Conflict, "is no folder"},
		{s, small, "/large", client.Conflict, "do not fit"},
		{s, next, "/", client.BadRequest, "cannot be kept"},
		{s, next, "tmp", client.BadRequest, "absolute"},
		{s, "none", "/tmp", client.NotFound, "no template"},
		{s, id, "/tmp", client.Conflict, "snapshot"},
		{s.as(client.Scope{Actor: id}), next, "/tmp/notes", client.Forbidden, "a tenant's"},
		{other, next, "/tmp/notes", client.Forbidden, "token"},
	} {
		_, err := c.by.api.Rebase(t.Context(), id, c.template, c.keep)
		if client.Code(err) != c.code || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("a rebase onto %s with %s: %v, want %s and %q", c.template, c.keep, err, c.code, c.cause)
		}
	}
	a := s.show(id)
	rig.Equal(t, "the actor", fmt.Sprint(a.Template, a.Rollbacks, s.snapshotsOf(id), s.ask(id, "log", "").Boot), "probe0 []"+boot)

	for _, body := range []string{"{}", "null", " ", `{"template": ""}`, `{"keep": ["/tmp"]}`} {
		resp, err := s.api.Do(t.Context(), http.MethodPost, "/v1/actors/"+id+"/reboot", nil, strings.NewReader(body))
		rig.Check(t, err)
		rig.Equal(t, "whether a reboot takes the body "+body, resp.Status == http.StatusOK, len(body) <= len("null"))
	}

	// A tenant may use another's template only once that is shared, and then gets its own copy.
	theirs := tenant + "-a"
	rig.Check(t, s.api.CreateActor(t.Context(), theirs, next))
	_, err := other.api.Rebase(t.Context(), theirs, small, "/tmp")
	rig.Equal(t, "a rebase onto a private template", client.Code(err), client.Forbidden)
	_, err = s.api.ShareTemplate(t.Context(), small, client.Sharing{Shared: true})
	rig.Check(t, err)
	var rebased client.Rebooted
	soon.Eventually(t, func() error { // An answer waits only 10 s for the start, and a repeat waits again.
		resp, err := other.rebase(theirs, small, "once")
		rig.Check(t, err)
		rig.Check(t, resp.Err())
		rig.Check(t, json.Unmarshal(resp.Body, &rebased))
		if !rebased.Started {
			return fmt.Errorf("the tenant's actor has not started: %s", rebased.Problem)
		}
		return nil
	})
	_, err = s.as(client.Scope{Prefix: theirs}).api.Rewind(t.Context(), theirs, rebased.Snapshot)
	rig.Equal(t, "a way back by a lesser token", client.Code(err), client.Forbidden)
}

func TestARebaseOfABusyActorLosesNoRequest(t *testing.T) {
	t.Parallel()
	s := shared(t)
	next := s.edition(rig.NewName("next"))
	id := s.actor("busy")
	acked, stop := s.keepBusy([]string{id})
	soon.Until(func() bool { return acked[0].Load() > 1 })
	s.torpor("actor", "reboot", id, "--template", next, "--keep", "/tmp", "--wait", "3m")
	then := acked[0].Load()
	soon.Until(func() bool { return acked[0].Load() > then })
	stop()
	s.runs(id, next)
	var want []string
	for n := range acked[0].Load() {
		want = append(want, fmt.Sprint(n))
	}
	rig.Equal(t, "the notes", s.filed(id), strings.Join(want, " "))
}

func TestARebaseHappensOnceWhereverItsNodeDies(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1, "--checkpoint-every", "1h")
	next := s.edition("next")
	// An actor that is awake passes each step twice: as it is put to sleep, and with the new files.
	for _, step := range []string{"cut:2", "packs:1", "packs:2", "commit:1", "commit:2"} {
		id := s.actor("crashed", "saved")
		s.torpor("actor", "pause", id, "--wait", "3m")
		rig.Check(t, s.Restart("node-1", "TORPOR_CRASH_AT="+step))
		rig.Check(t, s.Ready(t.Context(), "node-1"))
		s.api.HTTP = siteOf(t, s.Cluster).api.HTTP
		s.note(id, "unsaved")
		if resp, err := s.rebase(id, next, "once"); err == nil {
			t.Fatalf("the node did not die at %s: %d %s", step, resp.Status, resp.Body)
		}
		rig.Check(t, s.Restart("node-1"))
		rig.Check(t, s.Ready(t.Context(), "node-1"))
		want, rollbacks := "saved unsaved", uint64(1)
		if step == "packs:1" {
			want, rollbacks = "saved", 2
		}
		rig.Equal(t, "whether the death at "+step+" came after the rebase", s.show(id).Template == next, step == "commit:2")
		for _, note := range []string{"first", "second"} {
			resp, err := s.rebase(id, next, "once")
			rig.Check(t, err)
			rig.Check(t, resp.Err())
			rig.Equal(t, "the notes after "+step, s.filed(id), want)
			s.note(id, note)
			want += " " + note
		}
		more := s.do(http.MethodPost, id, "/reboot", `{"template": "`+next+`", "keep": ["/tmp", "/etc"]}`, "Idempotency-Key: once")
		rig.Equal(t, "the same key with other paths", client.Code(more.Err()), client.KeyReused)
		s.runs(id, next)
		rig.Equal(t, "the rollbacks and the snapshots", fmt.Sprint(s.show(id).Rollbacks, len(s.snapshotsOf(id))), fmt.Sprint(rollbacks, 1))
		s.torpor("actor", "pause", id, "--wait", "3m")
	}
	s.torpor("store", "check", "--dir", s.Dir())
}

func TestARebasedE2BSandboxKeepsItsVariables(t *testing.T) {
	t.Parallel()
	s := shared(t)
	old, next := rig.NewName("agent"), rig.NewName("agent")
	s.torpor("template", "create", old, "--agent", "--rootfs", rig.PythonRootfs)
	s.torpor("template", "create", next, "--agent", "--rootfs", rig.PythonRootfs, "--env", "EDITION=next")
	e2b := func(method, path, body string) string {
		resp, err := s.api.Do(t.Context(), method, path, rig.Header("X-API-Key: "+s.api.Token), strings.NewReader(body))
		rig.Check(t, err)
		rig.Equal(t, string(resp.Body), resp.Status/100, 2)
		return string(resp.Body)
	}
	var box struct{ SandboxID string }
	created := e2b("POST", "/sandboxes", `{"templateID": "`+old+`", "timeout": 3600, "envVars": {"OWN": "own"}}`)
	rig.Check(t, json.Unmarshal([]byte(created), &box))
	run := func(script string) string {
		return s.torpor("actor", "exec", box.SandboxID, "--wait", "3m", "--", "sh", "-c", script)
	}
	rig.Equal(t, "its variables at first", run("echo kept >/tmp/f; echo $OWN $EDITION"), "own\n")

	s.torpor("actor", "reboot", box.SandboxID, "--template", next, "--keep", "/tmp", "--wait", "3m")
	s.torpor("template", "delete", old)
	rig.Equal(t, "whether its caller is told", strings.Contains(run("true"), "rebooted"), true)
	rig.Equal(t, "its variables and its file", run("echo $OWN $EDITION $(cat /tmp/f)"), "own next kept\n")
	for _, path := range []string{"/sandboxes/" + box.SandboxID, "/v2/sandboxes"} {
		rig.Equal(t, "whether "+path+" shows the new template", strings.Contains(e2b("GET", path, ""), `"templateID":"`+next), true)
	}
	e2b("DELETE", "/sandboxes/"+box.SandboxID, "")
	s.torpor("template", "delete", next)
}
