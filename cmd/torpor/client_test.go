package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/creack/pty"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// failsAs checks a failure's exit status and its JSON.
func (s shell) failsAs(t *testing.T, status int, code string, args ...string) {
	t.Helper()
	out, errs, err := s.run(t, append(args, "--json")...)
	var got struct {
		Error struct{ Code, Message, Hint string }
	}
	exit, _ := errors.AsType[*exec.ExitError](err)
	if json.Unmarshal([]byte(errs), &got) != nil || got.Error.Code != code || got.Error.Hint == "" ||
		out != "" || exit == nil || exit.ExitCode() != status {
		t.Errorf("torpor %q gave %v, %q and %q; want the status %d, and only an error %s with a hint", args, err, out, errs, status, code)
	}
}

// via returns a shell whose router is a proxy, which may do with each request what it likes.
func (s shell) via(t *testing.T, router string, handle func(http.ResponseWriter, *http.Request, http.Handler)) shell {
	target, err := url.Parse(router)
	rig.Check(t, err)
	pass := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w, r, pass) }))
	t.Cleanup(proxy.Close)
	return append(slices.Clone(s), "TORPOR_URL="+proxy.URL)
}

func TestCallsSurviveAndSayWhatWasLost(t *testing.T) {
	t.Parallel()
	r := launch(t, localcluster.Options{Dir: t.TempDir(), Args: []string{"--lease", "1m", "--checkpoint-every", "1h"}})
	sh := clientOf(r.Info())
	router := r.Info().Routers[0]
	sh.newActor(t)
	sh.prints(t, "/shell.py", "template", "show", "shell")
	sh.prints(t, "1", "actor", "call", "a", "--durable", longWait)

	t.Log("An answer that is lost is fetched again, and the request runs once")
	var cut atomic.Bool
	sh.via(t, router, func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		// The first attempt has no revision, and so does not run.
		if r.URL.Path != "/healthz" && r.Header.Get("Torpor-Revision") != "0" && !cut.Swap(true) {
			pass.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		pass.ServeHTTP(w, r)
	}).counts(t, 2)

	t.Log("A dead router is passed over, but never for another cluster's")
	const dead = "http://127.0.0.1:1"
	append(sh, "TORPOR_URL="+dead, "TORPOR_ROUTERS="+dead+","+router).counts(t, 3)
	append(sh, "TORPOR_URL="+dead, "TORPOR_ROUTERS="+router).failsAs(t, statusTryLater, "unreachable", "status")

	t.Log("Bytes reach a pipe as they are, and a terminal spelt out")
	const wipe = `printf 'a\033[2Jb'`
	sh.guestPrints(t, "a\x1b[2Jb", wipe)
	sh.prints(t, `"body_base64": "/w=="`, "actor", "call", "a", "--json", "-d", `printf '\377'`, longWait)
	cmd := exec.CommandContext(rig.Context(t, patience), rig.Program, "actor", "call", "a", "-d", wipe, longWait)
	cmd.Env = sh
	terminal, err := pty.Start(cmd)
	rig.Check(t, err)
	defer terminal.Close()
	seen, _ := io.ReadAll(terminal) // A terminal ends with an error, and not with EOF.
	rig.Check(t, cmd.Wait())
	if !strings.Contains(string(seen), `a\x1b[2Jb`) {
		t.Errorf("the terminal got %q", seen)
	}

	t.Log("A crash is told of")
	crash := []string{"actor", "call", "a", "--id", "crash", "-d", "kill -9 $PPID", longWait}
	sh.failsAs(t, statusUnknown, client.Interrupted, crash...)
	sh.failsAs(t, statusRolledBack, client.RolledBack, crash...)
	sh.failsAs(t, statusRolledBack, client.StateLost, "actor", "call", "a", "--expect-rollbacks", "0", longWait)
	for i, warns := range []bool{true, false} {
		out, errs, err := sh.run(t, "actor", "call", "a", longWait)
		if err != nil || out != fmt.Sprint(2+i) || strings.Contains(errs, "rolled back") != warns {
			t.Errorf("call %d after the crash gave %v, %q and %q", i+1, err, out, errs)
		}
	}

	sh.failsAs(t, statusFailed, client.NotFound, "actor", "show", "nobody")
	sh.failsAs(t, statusFailed, client.NotFound, "template", "show", "nothing")
	sh.failsAs(t, statusUsage, "usage", "actor", "list", "--no-such-flag")
	sh.failsAs(t, statusUsage, "usage", "actor", "list", "--prefix", "")
	sh.failsAs(t, statusOurFault, "usage", "actor", "exec", "a")
	sh.ok(t, "node", "drain", "node-1", "--force")
	sh.failsAs(t, statusTryLater, client.NotDelivered, "actor", "call", "a", "--header=Torpor-Wait: 1s")
	rig.Check(t, r.Stop())
}

func TestCompletion(t *testing.T) {
	t.Parallel()
	r := launch(t, localcluster.Options{Dir: t.TempDir(), Args: []string{"--lease", "1m"}})
	sh := clientOf(r.Info())
	sh.newActor(t)
	sh.ok(t, "actor", "create", "user", "--template", "shell", "--count", "1200")
	sh.ok(t, "actor", "create", "usual", "--template", "shell")
	sh.prints(t, "usual", "actor", "list", "--prefix", "usu", "--limit", "1")

	// The shell's Tab is in a hurry, and a test must not be. So the listers are tried alone, and then the wiring until it has an answer.
	c, ctx := r.Client(0), rig.Context(t, patience)
	if got := actorIDs(ctx, c, "user-119"); len(got) != 11 || got[0] != "user-119" || got[10] != "user-1199" {
		t.Errorf("user-119 is completed to %q", got)
	}
	if got := actorIDs(ctx, c, "u"); len(got) > 110 || !slices.Contains(got, "usual") {
		t.Errorf("u is completed to %q, want one page and usual, or the shell would type user-", got)
	}
	for line, want := range map[string]string{
		"actor pause usu":                "usual",
		"actor cp usu":                   "usual:",
		"actor create x --template sh":   "shell",
		"actor resume a --node n":        "node-1",
		"actor pause a --drop=m":         "memory",
		"template delete s":              "shell",
		"node drain n":                   "node-1",
		"token create --actor user-1199": "user-1199",
	} {
		waitUntil(t, line+" is completed", func() bool {
			return slices.Contains(strings.Fields(sh.ok(t, strings.Fields("__complete "+line)...)), want)
		})
	}
	for _, name := range []string{"bash", "zsh", "fish"} {
		sh.prints(t, "__complete", "completion", name)
	}
	rig.Check(t, r.Stop())
}

func TestAFrozenRouterHangsNothing(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0") // The kernel accepts connections, and nobody reads them.
	rig.Check(t, err)
	defer l.Close()
	sh := shell{"TORPOR_URL=http://" + l.Addr().String(), "TORPOR_TOKEN=x"}
	if got := sh.ok(t, "__complete", "actor", "show", ""); got != ":4" {
		t.Errorf("the offers are %q, want none", got)
	}
	sh.failsAs(t, statusUnknown, client.Unconfirmed, "actor", "call", "a", "--wait", "1s")
}

func TestACallThatAlreadyRanIsNotReportedAsFailed(t *testing.T) {
	t.Parallel()
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Torpor-Error", client.AlreadyRan)
		w.WriteHeader(http.StatusConflict)
		json.NewEncoder(w).Encode(map[string]any{"code": client.AlreadyRan, "status": http.StatusConflict, "detail": "it ran"})
	}))
	defer router.Close()
	shell{"TORPOR_URL=" + router.URL, "TORPOR_TOKEN=x"}.failsAs(t, statusUnknown, client.AlreadyRan, "actor", "call", "a")
}
