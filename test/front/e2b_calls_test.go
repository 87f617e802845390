package front

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// e2bKey makes calls of E2B's API with one API key, through both routers in turn.
type e2bKey struct {
	t     *testing.T
	r     *testCluster
	key   string
	calls *int
}

func (r *testCluster) withKey(t *testing.T, key string) e2bKey { return e2bKey{t, r, key, new(int)} }

func (k e2bKey) want(status int, call, body string, header ...string) string {
	k.t.Helper()
	*k.calls++
	resp := k.r.e2b(k.t, *k.calls%2, call, body, append(header, "X-Api-Key: "+k.key)...)
	if resp.Status != status {
		k.t.Fatalf("%s %s got %d, want %d: %s", call, body, resp.Status, status, resp.Body)
	}
	return string(resp.Body)
}

func decoded[T any](t *testing.T, text string) (value T) {
	t.Helper()
	rig.Check(t, json.Unmarshal([]byte(text), &value))
	return value
}

// sameRouter takes out of an answer the port of the router that gave it.
func sameRouter(answer string) string {
	return regexp.MustCompile(`localhost:\d+`).ReplaceAllString(answer, "")
}

const lastingProbe = `{"templateID": "probe", "timeout": 3600}`

func TestACallWithAnIdempotencyKeyMakesOneThing(t *testing.T) {
	t.Parallel()
	r := pair(t)
	newOwner := func() e2bKey {
		return r.withKey(t, r.token(t, client.Scope{Prefix: rig.NewName("once") + "-"}, 0).Token)
	}
	k := newOwner()
	count := func(path string) int { return len(decoded[[]any](t, k.want(http.StatusOK, "GET "+path, ""))) }
	const key = "Idempotency-Key: job-1"
	k.want(http.StatusNotFound, "POST /v2/sandboxes", `{"templateID": "nothing"}`, key) // A refusal leaves the key unspent.
	k.want(http.StatusBadRequest, "POST /v2/sandboxes", lastingProbe, key+strings.Repeat("x", 255))

	var answers [6]string
	var calls sync.WaitGroup
	for i := range answers {
		calls.Go(func() {
			answers[i] = string(r.e2b(t, i%2, "POST /v2/sandboxes", lastingProbe, key, "X-Api-Key: "+k.key).Body)
		})
	}
	calls.Wait()
	for _, answer := range answers {
		rig.Equal(t, "a repeat's answer", sameRouter(answer), sameRouter(answers[0]))
	}
	rig.Equal(t, "how many sandboxes there are", count("/v2/sandboxes"), 1)
	if text := k.want(http.StatusConflict, "POST /v2/sandboxes", `{"templateID": "probe"}`, key); !strings.Contains(text, "request_mismatch") {
		t.Errorf("another request got %s", text)
	}
	box := decoded[sandbox](t, answers[0])
	others := decoded[sandbox](t, newOwner().want(http.StatusCreated, "POST /v2/sandboxes", lastingProbe, key))
	rig.Equal(t, "whether another owner got the same sandbox", others.ID == box.ID, false)

	at := "/sandboxes/" + box.ID
	fork := func() string {
		return k.want(http.StatusCreated, "POST "+at+"/fork", `{"count": 2, "timeout": 3600}`, key+"-fork")
	}
	snapshot := func() string { return k.want(http.StatusCreated, "POST "+at+"/snapshots", `{}`, key+"-snapshot") }
	forked, saved := fork(), snapshot()
	k.want(http.StatusNoContent, "DELETE "+at, "")
	rig.Equal(t, "the repeat of a fork", sameRouter(fork()), sameRouter(forked))
	rig.Equal(t, "the repeat of a snapshot", snapshot(), saved)
	k.want(http.StatusConflict, "POST /v2/sandboxes", lastingProbe, key)
	rig.Equal(t, "how many sandboxes and snapshots there are", [2]int{count("/v2/sandboxes"), count("/snapshots")}, [2]int{2, 1})
}

func TestOnlyAPausedSandboxHasAnExpiry(t *testing.T) {
	t.Parallel()
	r := pair(t)
	k := r.withKey(t, r.Info().Token)
	for _, bad := range []string{"3599", "3153600001", "-1", "3600.5", `"3600"`} {
		k.want(http.StatusBadRequest, "POST /v2/sandboxes", `{"templateID": "probe", "pausedRetentionSeconds": `+bad+`}`)
	}
	id := decoded[sandbox](t, k.want(http.StatusCreated, "POST /v2/sandboxes",
		`{"templateID": "probe", "timeout": 99999, "pausedRetentionSeconds": 3600}`)).ID
	at := "/sandboxes/" + id
	// step makes a call, after which the sandbox must expire so long later, or never.
	step := func(after time.Duration, status int, call, body string) {
		t.Helper()
		began := time.Now()
		k.want(status, call, body)
		info := decoded[struct{ ExpiresAt time.Time }](t, k.want(http.StatusOK, "GET "+at, ""))
		hasTimer := strings.Contains(string(expect(t, "200", r.admin(t), "GET /v1/actors/"+id+"/timers", "").Body), "retention")
		inTime := !info.ExpiresAt.Before(began.Add(after)) && info.ExpiresAt.Before(time.Now().Add(after))
		if hasTimer != (after > 0) || after > 0 && !inTime || after == 0 && !info.ExpiresAt.IsZero() {
			t.Errorf("after %s %s, it expires at %v, and whether it has a timer is %v", call, body, info.ExpiresAt, hasTimer)
		}
	}
	retain := "PUT " + at + "/paused-retention"
	step(0, http.StatusBadRequest, retain, `{}`)
	step(time.Hour, http.StatusNoContent, "POST "+at+"/pause", "")
	step(3153600000*time.Second, http.StatusNoContent, retain, `{"pausedRetentionSeconds": 3153600000}`)
	step(0, http.StatusCreated, "POST "+at+"/connect", `{"timeout": 99999}`)
	step(0, http.StatusNoContent, retain, `{"pausedRetentionSeconds": 7200}`)
	step(2*time.Hour, http.StatusNoContent, "POST "+at+"/pause", "")
	step(0, http.StatusNoContent, retain, `{"pausedRetentionSeconds": null}`)
}

func TestEachTenantHasItsOwnSnapshotOfAnyName(t *testing.T) {
	t.Parallel()
	r := pair(t)
	names := []string{"plain", "Task_1__0a1b", "team/my.snapshot", "a--b", "tagged_one:v1.0", strings.Repeat("long_", 25)}
	ids := map[string]bool{}
	var tenants []e2bKey
	for range 2 {
		tenant := r.tenant(t, client.TenantSettings{})
		k := r.withKey(t, tenant.Token)
		tenants = append(tenants, k)
		at := "/sandboxes/" + r.sandbox(t, k.key).ID
		for _, bad := range []string{"a b", "a:", ":a", strings.Repeat("a", 129), "torpor-build-a"} {
			k.want(http.StatusBadRequest, "POST "+at+"/snapshots", fmt.Sprintf(`{"name": %q}`, bad))
		}
		k.want(http.StatusForbidden, "POST "+at+"/snapshots", `{"name": "base"}`)
		for _, name := range names {
			create := fmt.Sprintf(`{"templateID": %q}`, name)
			k.want(http.StatusNotFound, "POST /v2/sandboxes", create)
			made := k.want(http.StatusCreated, "POST "+at+"/snapshots", fmt.Sprintf(`{"name": %q}`, name))
			id := decoded[struct{ SnapshotID string }](t, made).SnapshotID
			if ids[id] || !strings.HasPrefix(id, tenant.name+"-") || !strings.Contains(made, `"`+name+`"`) {
				t.Errorf("%s became %s", name, made)
			}
			ids[id] = true
			rig.Equal(t, "what is listed", k.want(http.StatusOK, "GET /snapshots?name="+name, ""), "["+strings.TrimSpace(made)+"]\n")
			box := decoded[struct{ SandboxID, TemplateID string }](t, k.want(http.StatusCreated, "POST /v2/sandboxes", create))
			rig.Equal(t, "a sandbox's template", box.TemplateID, id)
			k.want(http.StatusNoContent, "DELETE /sandboxes/"+box.SandboxID, "")
		}
	}
	for _, k := range tenants {
		for _, name := range names {
			k.want(http.StatusNoContent, "DELETE /templates/"+strings.ReplaceAll(name, "/", "%2F"), "")
		}
		k.want(http.StatusNotFound, "DELETE /templates/plain", "")
		rig.Equal(t, "what is left", k.want(http.StatusOK, "GET /snapshots", ""), "[]\n")
	}
}
