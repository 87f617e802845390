package lifecycle

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func (c cluster) status(id string) (status struct {
	State     string
	Rollbacks int
}) {
	rig.Check(c.t, json.Unmarshal([]byte(c.must("GET", "/v1/actors/"+id, "")), &status))
	return status
}

func TestEachPauseRebootsOnceAndAlwaysSaves(t *testing.T) {
	c := start(t, 1)
	c.template("--rootfs", rig.Rootfs, "--agent")
	id := c.sandbox("notes")
	c.call("GET", "/crash", "", portOf(id)...)
	for pause := 1; pause <= 2; pause++ {
		c.must("POST", "/sandboxes/"+id+"/connect", `{"timeout":3600}`)
		c.port(id, "/put/first")
		before := c.status(id).Rollbacks
		c.must("POST", "/sandboxes/"+id+"/pause", `{"memory":false}`)
		// Torpor's own API can run the actor of a paused sandbox.
		c.must("GET", "/v1/actors/"+id+"/http/put/second", "")
		again, text := c.call("POST", "/sandboxes/"+id+"/pause", `{"memory":false}`)
		if got := c.status(id); again != http.StatusConflict || got.State != "asleep" || got.Rollbacks != before+1 {
			t.Errorf("pause %d began at %d rollbacks, and its repeat got %d %s, and left %+v", pause, before, again, text, got)
		}
	}
}

func TestNoNumberOfConnectsHidesARollback(t *testing.T) {
	c := start(t, 1)
	c.template("--rootfs", rig.Rootfs, "--agent")
	id := c.sandbox("notes")
	connect := func() string {
		var box struct{ EnvdAccessToken string }
		rig.Check(t, json.Unmarshal([]byte(c.must("POST", "/sandboxes/"+id+"/connect", `{"timeout":3600}`)), &box))
		return box.EnvdAccessToken
	}
	read := func(who, token string, want int) {
		t.Helper()
		if got, text := c.call("GET", "/files?path=/guest.py", "", "X-Access-Token: "+token); got != want {
			t.Errorf("%s got %d, and not %d: %.100s", who, got, want, text)
		}
	}
	patient, other := connect(), connect()
	read("the patient client", patient, http.StatusOK)
	c.call("GET", "/crash", "", portOf(id)...)
	read("the other client", other, http.StatusGone)
	read("the first later client, which may be the patient one's program", connect(), http.StatusGone)
	for range 70 {
		read("a later client", connect(), http.StatusOK)
	}
	read("the patient client", patient, http.StatusGone)
	read("the patient client", patient, http.StatusOK)
	read("the other client", other, http.StatusOK)

	sum := sha256.Sum256([]byte("/guest.py:read::" + patient))
	link := "/files?path=/guest.py&signature=v1_" + strings.ReplaceAll(base64.RawStdEncoding.EncodeToString(sum[:]), "+", "%2B")
	c.must("GET", link, "")
	c.must("GET", link+"&sandbox="+id, "")
	if got, text := c.call("GET", strings.Replace(link, "guest", "other", 1), ""); got != http.StatusUnauthorized {
		t.Errorf("a forged link got %d: %.100s", got, text)
	}
}

func TestEveryClientIsToldOfARollbackOnce(t *testing.T) {
	c := start(t, 1)
	c.template("--rootfs", rig.Rootfs, "--agent")
	var box struct{ SandboxID, EnvdAccessToken string }
	tokenFrom := func(path, body string) string {
		rig.Check(t, json.Unmarshal([]byte(c.must("POST", path, body)), &box))
		return box.EnvdAccessToken
	}
	creator := tokenFrom("/sandboxes", `{"timeout":3600,"templateID":"notes"}`)
	connect := func() string { return tokenFrom("/sandboxes/"+box.SandboxID+"/connect", `{"timeout":3600}`) }
	read := func(who, token string, wants ...int) {
		t.Helper()
		for i, want := range wants {
			if got, text := c.call("GET", "/files?path=/guest.py", "", "X-Access-Token: "+token); got != want {
				t.Errorf("call %d of %s got %d, and not %d: %.100s", i+1, who, got, want, text)
			}
		}
	}
	second := connect()
	read("the creator", creator, http.StatusOK)
	read("the second client", second, http.StatusOK)
	c.call("GET", "/crash", "", portOf(box.SandboxID)...)

	// Whoever follows a link is not the client that made it.
	sum := sha256.Sum256([]byte("/guest.py:read::" + second))
	link := "/files?path=/guest.py&signature=v1_" + strings.ReplaceAll(base64.RawStdEncoding.EncodeToString(sum[:]), "+", "%2B")
	if got, text := c.call("GET", link, ""); got != http.StatusGone {
		t.Errorf("the link got %d: %.100s", got, text)
	}
	c.must("GET", link, "")
	read("the creator", creator, http.StatusGone, http.StatusOK)
	read("the first later client, which may be the second one's program", connect(), http.StatusGone, http.StatusOK)
	read("a client that came later", connect(), http.StatusOK)

	// A reboot that was asked for is no news, and hides no crash.
	c.must("POST", "/sandboxes/"+box.SandboxID+"/pause", `{"memory":false}`)
	connect()
	read("the creator, after the reboot", creator, http.StatusOK)
	read("the second client", second, http.StatusGone, http.StatusOK)
}

// crashedBox is a sandbox that has been rolled back since two clients got their access tokens.
type crashedBox struct {
	cluster
	id, first, second string
}

func newCrashedBox(t *testing.T) crashedBox {
	b := crashedBox{cluster: start(t, 1)}
	b.template("--rootfs", rig.Rootfs, "--agent")
	b.id = b.sandbox("notes")
	b.first, b.second = b.connect(), b.connect()
	b.call("GET", "/crash", "", portOf(b.id)...)
	return b
}

func (b crashedBox) connect() string {
	var box struct{ EnvdAccessToken string }
	rig.Check(b.t, json.Unmarshal([]byte(b.must("POST", "/sandboxes/"+b.id+"/connect", `{"timeout":3600}`)), &box))
	return box.EnvdAccessToken
}

// reads returns the statuses of two reads with an access token, or else by a URL that it has signed.
func (b crashedBox) reads(token string, signed bool, header ...string) (statuses [2]int) {
	path := "/files?path=/guest.py"
	if signed {
		sum := sha256.Sum256([]byte("/guest.py:read::" + token))
		path += "&signature=v1_" + url.QueryEscape(base64.RawStdEncoding.EncodeToString(sum[:]))
	} else {
		header = append(header, "X-Access-Token: "+token)
	}
	for i := range statuses {
		statuses[i], _ = b.call("GET", path, "", header...)
	}
	return statuses
}

var (
	toldOnce   = [2]int{http.StatusGone, http.StatusOK}
	toldAlways = [2]int{http.StatusGone, http.StatusGone}
	notTold    = [2]int{http.StatusOK, http.StatusOK}
)

func TestASignedURLIsToldOfARollbackUnlessItsSignerHasBeen(t *testing.T) {
	b := newCrashedBox(t)
	rig.Equal(t, "the first client", b.reads(b.first, false), toldOnce)
	rig.Equal(t, "the first client's link", b.reads(b.first, true), notTold)
	rig.Equal(t, "the second client's link", b.reads(b.second, true), toldOnce)
	rig.Equal(t, "a later client's link", b.reads(b.connect(), true), toldOnce)
	rig.Equal(t, "the second client", b.reads(b.second, false), toldOnce)
}

// The router cannot tell whether the proxy has passed an error on, so no number of errors may let a client through.
func TestAProxyHidesNoRollback(t *testing.T) {
	b := newCrashedBox(t)
	const proxy = "X-Forwarded-Proto: https"
	rig.Equal(t, "a client from before the crash", b.reads(b.first, false, proxy), toldAlways)
	rig.Equal(t, "its link", b.reads(b.first, true, proxy), toldAlways)
	for _, call := range [][2]string{{"GET", "/files?path=/guest.py"}, {"POST", "/filesystem.Filesystem/Stat"}} {
		_, body := b.call(call[0], call[1], "{}", "E2b-Sandbox-Id: "+b.id, "X-Access-Token: "+b.first, "Content-Type: application/json", proxy)
		rig.Equal(t, "whether this says how to go on: "+body, strings.Contains(body, "Sandbox.connect"), true)
	}
	later := b.connect()
	rig.Equal(t, "the first client since", b.reads(later, false, proxy), toldOnce)
	rig.Equal(t, "the next client since", b.reads(b.connect(), false, proxy), notTold)
	rig.Equal(t, "a client from before the crash, with no proxy", b.reads(b.second, false), toldOnce)
	b.call("GET", "/crash", "", portOf(b.id)...)
	rig.Equal(t, "the first client since, after another crash", b.reads(later, false, proxy), toldAlways)
}
