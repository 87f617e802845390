package front

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

const (
	unauthenticated = "401 unauthenticated"
	forbidden       = "403 forbidden"
)

// notes returns the paths that an actor has been asked for.
func (r *testCluster) notes(t *testing.T, id string) []string {
	t.Helper()
	var log struct{ Notes []string }
	rig.Check(t, json.Unmarshal(expect(t, "200", r.admin(t), "GET "+client.ActorPath(id, "log"), "").Body, &log))
	return log.Notes
}

func TestALimitedTokenHasItsActors(t *testing.T) {
	t.Parallel()
	r := pair(t)
	team, lone := rig.NewName("team")+"-", rig.NewName("lone")
	for id, scope := range map[string]client.Scope{team + "a": {Prefix: team}, lone: {Actor: lone}} {
		c := r.as(t, 1, r.token(t, scope, 0).Token)
		at := "/v1/actors/" + id
		for life := range 2 {
			if life > 0 && scope.Actor != "" { // Only a token for a prefix outlives a deletion.
				expect(t, unauthenticated, c, "PUT "+at, `{"template": "probe"}`)
				break
			}
			expect(t, "201", c, "PUT "+at, `{"template": "probe"}`)
			expect(t, "204", c, "POST /v1/actors", `{"template": "probe", "ids": ["`+id+`"]}`)
			if seen := expect(t, "200", c, "GET "+at+"/http/x", "").Body; strings.Contains(string(seen), c.Token) {
				t.Errorf("the guest saw the token: %s", seen)
			}
			expect(t, "200", c, "POST "+at+"/pause", "")
			expect(t, "202", c, "POST "+at+"/prefetch", "")
			expect(t, "200", c, "POST "+at+"/resume", "")
			expect(t, "200", c, "GET "+at, "")
			expect(t, "204", c, "DELETE "+at, "")
		}
	}
}

// It goes through the spec, so a call that is added later is tried too.
func TestALimitedTokenHasNothingElse(t *testing.T) {
	t.Parallel()
	r := pair(t)
	mine := r.actor(t, "mine")
	victim := mine + "x" // A careless match would take this id for mine.
	rig.Check(t, r.admin(t).CreateActor(t.Context(), victim, "probe"))
	defer r.admin(t).DeleteActor(t.Context(), victim)
	// Each body is one that its call takes, so that only the token stands in its way.
	bodies := map[string]string{
		"POST /v1/actors":        fmt.Sprintf(`{"template": "probe", "ids": [%q, %q]}`, mine, victim),
		"PUT /v1/actors/{id}":    `{"template": "probe"}`,
		"PUT /v1/secrets/{name}": `{"value": "v"}`,
		"POST /v1/tokens":        `{"admin": true}`,
	}

	// A tenant may make these calls, for what is its own. tenants_test.go and webhooks_test.go show that they give it no more.
	ofTenants := []string{"GET /v1/templates", "GET /v1/tokens", "DELETE /v1/tokens/{token}", "GET /v1/build-cache"}
	bodies["POST /v1/build-cache"] = `{"steps": [{"name": "torpor-build-1"}]}`
	tenant := r.tenant(t, client.TenantSettings{}).name

	for _, scope := range []client.Scope{{Actor: mine}, {Prefix: mine + "-"}, {Read: true}, {Tenant: tenant}} {
		c := r.as(t, 1, r.token(t, scope, 0).Token)
		for path, item := range spec().Paths.Map() {
			for method := range item.Operations() {
				if scope.Tenant != "" && slices.Contains(ofTenants, method+" "+path) {
					continue
				}
				status := !strings.Contains(path, "{id}/") || path == "/v1/actors/{id}/timeline"
				public := path == "/healthz" || path == "/readyz" || path == "/v1/revision"
				if public || method == http.MethodGet && (path == "/v1/actors" || scope.Read && status && path != "/v1/tokens") {
					continue
				}
				parts := strings.Split(path, "/")
				for i := range parts {
					if strings.HasPrefix(parts[i], "{") {
						parts[i] = victim
					}
				}
				target := strings.Join(parts, "/")
				if strings.HasPrefix(path, "/v1/secrets") {
					target += "?owner=actor:" + victim // Without an owner, these calls are about the token's own secrets.
				}
				if path == "/v1/webhook" {
					target += "?tenant=" + victim
				}
				expect(t, forbidden, c, method+" "+target, bodies[method+" "+path])
			}
		}
		for _, path := range []string{"/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/profile", client.ActorPath(victim, "x")} {
			expect(t, forbidden, c, "GET "+path, "")
		}
	}

	c := r.as(t, 0, r.token(t, client.Scope{Actor: mine}, 0).Token)
	tricks := []string{
		"MINE/../VICTIM", "MINE/%2e%2e/VICTIM", "MINE%2f..%2fVICTIM",
		"MINE/http/../../VICTIM", "MINE/http/..%2f..%2fVICTIM",
		"/VICTIM", "./VICTIM", "MINE%78", "MINE?/../VICTIM", "MINE;/../VICTIM", "MINE%00/../VICTIM",
		"MINE/pause/../../VICTIM", "MINE/http//v1/actors/VICTIM",
	}
	for _, trick := range tricks {
		at := "/v1/actors/" + strings.NewReplacer("MINE", mine, "VICTIM", victim).Replace(trick)
		for _, call := range []string{"POST " + at + "/http/stolen", "POST " + at + "/resume", "POST " + at + "/prefetch", "GET " + at} {
			if resp := send(t, c, call, ""); resp.Status < 400 && strings.Contains(string(resp.Body), `"id":"`+victim) {
				t.Errorf("%s got %s", call, resp.Body)
			}
		}
	}
	if a, err := r.admin(t).Actor(t.Context(), victim); err != nil || a.Epoch != 0 {
		t.Errorf("the victim was woken or deleted: %+v, %v", a, err)
	}
}

func TestATokenListsOnlyItsActors(t *testing.T) {
	t.Parallel()
	r := pair(t)
	base := rig.NewName("list")
	ids := []string{base + "-a", base + "-azz", base + "-b", base + "-b-1", base + "-b2", base + "-c"}
	rig.Check(t, r.admin(t).CreateActors(t.Context(), ids, "probe"))
	for scope, want := range map[client.Scope][]string{
		{Prefix: base + "-b"}: ids[2:5], {Actor: base + "-b"}: ids[2:3], {Actor: base + "-az"}: nil, {Prefix: base + "-"}: ids,
	} {
		c := r.as(t, 1, r.token(t, scope, 0).Token)
		for _, limit := range []int{1, 2, 100} {
			var got []string
			for after := "0"; after != ""; {
				page, next, err := c.Actors(t.Context(), after, limit)
				rig.Check(t, err)
				for _, a := range page {
					got = append(got, a.ID)
				}
				after = next
				if next != "" && !slices.Contains(want[:len(want)-1], next) {
					t.Fatalf("%+v: next is %q", scope, next)
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("%+v, %d at a time: got %q, want %q", scope, limit, got, want)
			}
		}
	}
	reader := r.as(t, 1, r.token(t, client.Scope{Read: true}, 0).Token)
	for _, path := range []string{"/metrics", "/v1/nodes", "/v1/templates", "/v1/actors", "/v1/actors/" + ids[0]} {
		expect(t, "200", reader, "GET "+path, "")
	}
}

func TestForgedTokens(t *testing.T) {
	t.Parallel()
	r := pair(t)
	real := r.token(t, client.Scope{Actor: "nobody"}, 0).Token
	grant, signature, _ := strings.Cut(real, ".")
	admin := "torpor_" + base64.RawURLEncoding.EncodeToString([]byte(`{"s":"admin"}`))
	forgeries := []string{admin, admin + ".", admin + "." + signature, grant, grant + ".",
		real + "A", real + "." + signature, real[:len(real)-1], "." + signature}
	for _, forged := range forgeries {
		expect(t, unauthenticated, r.as(t, 0, forged), "GET /v1/actors", "")
	}
	for _, body := range []string{``, `{}`, `{"prefix": ""}`, `{"actor": "a", "prefix": "b"}`,
		`{"actor": "a", "admin": true}`, `{"prefix": "A"}`,
		`{"admin": true, "ttl": "-1s"}`, `{"admin": true, "ttl": "0s"}`, `{"admin": true, "expires": "1h"}`, `{"admin": true} {}`} {
		expect(t, "400 bad_request", r.admin(t), "POST /v1/tokens", body)
	}
	expect(t, "404 not_found", r.admin(t), "DELETE /v1/tokens/nothing", "")
}

// streams opens an event stream and a WebSocket, and returns a function that waits for both to be broken off.
func streams(t *testing.T, r *testCluster, router int, token, id string) (awaitCut func()) {
	t.Helper()
	c := r.as(t, router, token)
	events, err := c.Open(t.Context(), http.MethodGet, client.ActorPath(id, "events"), nil, nil)
	rig.Check(t, err)
	socket, _, err := websocket.Dial(t.Context(), c.URL+client.ActorPath(id, "socket"),
		&websocket.DialOptions{
			HTTPClient: r.Client(router).HTTP,
			HTTPHeader: http.Header{"Authorization": {"Bearer " + token}, "Torpor-Wait": {patience.String()}},
		})
	rig.Check(t, err)
	return func() {
		t.Helper()
		defer events.Body.Close()
		defer socket.CloseNow()
		if _, err := io.Copy(io.Discard, events.Body); err != io.ErrUnexpectedEOF {
			t.Errorf("the stream ended with %v, want it broken off", err)
		}
		if _, _, err := socket.Read(t.Context()); err == nil {
			t.Error("the WebSocket got a message")
		}
	}
}

func TestRevocation(t *testing.T) {
	t.Parallel()
	r := pair(t)
	id := r.actor(t, "revoked")
	parent := r.token(t, client.Scope{Admin: true}, time.Hour)
	bystander := r.token(t, client.Scope{Actor: id}, 0)
	child, err := r.as(t, 1, parent.Token).CreateToken(t.Context(), client.Scope{Actor: id}, 0, "")
	rig.Check(t, err)
	if child.Parent != parent.ID || !child.Expires.Equal(parent.Expires) {
		t.Errorf("%+v would outlive %+v", child, parent)
	}
	awaitCut := streams(t, r, 1, child.Token, id)

	for range 2 {
		rig.Check(t, r.admin(t).RevokeToken(t.Context(), parent.ID))
	}
	awaitCut()
	for _, token := range []string{parent.Token, child.Token} {
		for i := range 2 { // One router took the revocation, and the other has ended the stream.
			expect(t, unauthenticated, r.as(t, i, token), "POST "+client.ActorPath(id, "late"), "")
		}
	}
	expect(t, "200", r.as(t, 1, bystander.Token), "POST "+client.ActorPath(id, "stop"), "")
	if notes := r.notes(t, id); slices.Contains(notes, "late") {
		t.Errorf("the actor got %q", notes)
	}
	listed := string(expect(t, "200", r.admin(t), "GET /v1/tokens?limit=1000", "").Body)
	showsRevoked := strings.Contains(listed, parent.ID) || strings.Contains(listed, child.ID)
	if showsRevoked || !strings.Contains(listed, bystander.ID) || strings.Contains(listed, "torpor_") {
		t.Errorf("the list is %s", listed)
	}
	for _, p := range r.Info().Role(localcluster.RoleNode) {
		if log, _ := os.ReadFile(p.Log()); strings.Contains(string(log), "torpor_ey") {
			t.Errorf("%s has a token", p.Log())
		}
	}
}

func TestExpiry(t *testing.T) {
	t.Parallel()
	r := pair(t)
	token := r.token(t, client.Scope{Read: true}, time.Second)
	until(t, unauthenticated, r.as(t, 1, token.Token), "GET /v1/nodes")
	if time.Now().Before(token.Expires) {
		t.Errorf("it was refused before %v", token.Expires)
	}
}

func (r *testCluster) torpor(t *testing.T, env []string, args ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), rig.Program, args...)
	cmd.Env = append([]string{"TORPOR_URL=" + r.Info().Routers[0], "TORPOR_TOKEN=" + r.Info().Token}, env...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &stderr)
	}
	return strings.TrimSpace(string(out)), err
}

func TestTokenCommands(t *testing.T) {
	t.Parallel()
	r := pair(t)
	prefix := rig.NewName("typed")
	secret, err := r.torpor(t, nil, "token", "create", "--prefix", prefix, "--ttl", "1h")
	rig.Check(t, err)
	expect(t, "200", r.as(t, 0, secret), "GET /v1/actors", "")
	list, err := r.torpor(t, nil, "token", "list")
	rig.Check(t, err)
	for line := range strings.Lines(list) {
		if strings.Contains(line, prefix+"*") {
			_, err = r.torpor(t, nil, "token", "revoke", strings.Fields(line)[0])
			rig.Check(t, err)
		}
	}
	expect(t, unauthenticated, r.as(t, 0, secret), "GET /v1/actors", "")
}
