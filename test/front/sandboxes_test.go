package front

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// These attack E2B's API with requests that its SDK would not send. Its answers are not in the spec.

// e2b makes a call of the ith router. Headers are lines, as for send.
func (r *testCluster) e2b(t *testing.T, i int, call, body string, header ...string) *client.Response {
	t.Helper()
	c := r.Client(i)
	defer c.HTTP.CloseIdleConnections()
	c.Token = ""
	return send(t, c, call, body, append(header, "Torpor-Wait: "+patience.String())...)
}

type sandbox struct {
	ID     string `json:"sandboxID"`
	Access string `json:"envdAccessToken"`
}

// sandbox makes a probe with an API key. Its ports are public.
func (r *testCluster) sandbox(t *testing.T, key string) (box sandbox) {
	t.Helper()
	body := `{"templateID": "probe", "timeout": 3600, "network": {"allowPublicTraffic": true}}`
	resp := r.e2b(t, 0, "POST /sandboxes", body, "X-Api-Key: "+key)
	if json.Unmarshal(resp.Body, &box) != nil || box.ID == "" {
		t.Fatalf("got %d %s", resp.Status, resp.Body)
	}
	return box
}

func TestAnAccessTokenOnlyLeadsIntoItsSandbox(t *testing.T) {
	t.Parallel()
	r := pair(t)
	key := "X-Api-Key: " + r.Info().Token // With the admin's key, the access token can never be revoked.
	box := r.sandbox(t, r.Info().Token)
	holder := r.as(t, 1, box.Access)
	if resp := r.e2b(t, 1, "GET /health", "", "E2b-Sandbox-Id: "+box.ID, "X-Access-Token: "+box.Access); resp.Status != http.StatusNoContent {
		t.Errorf("it does not lead in: %d %s", resp.Status, resp.Body)
	}
	extended := r.e2b(t, 1, "POST /sandboxes/"+box.ID+"/timeout", `{"timeout": 999999}`, "X-Api-Key: "+box.Access)
	if extended.Status != http.StatusForbidden {
		t.Errorf("to put off the timeout got %d", extended.Status)
	}
	expect(t, forbidden, holder, "POST /v1/actors/"+box.ID+"/snapshot", `{"name": "`+box.ID+`"}`)
	r.e2b(t, 0, "DELETE /sandboxes/"+box.ID, "", key)
	// It would get an actor for ever, with the variables and the network of any template.
	expect(t, forbidden, holder, "PUT /v1/actors/"+box.ID, `{"template": "probe"}`)
}

func TestNoTenantTakesTheReadyTemplatesName(t *testing.T) {
	t.Parallel()
	r := pair(t)
	key := r.token(t, client.Scope{Prefix: "b"}, 0).Token
	box := r.sandbox(t, key)
	for _, name := range []string{"base", "base:latest"} {
		resp := r.e2b(t, 0, "POST /sandboxes/"+box.ID+"/snapshots", `{"name": "`+name+`"}`, "X-Api-Key: "+key)
		if resp.Status != http.StatusForbidden {
			t.Errorf("%s: got %d %s", name, resp.Status, resp.Body)
		}
	}
	expect(t, forbidden, r.as(t, 0, key), "POST /v1/actors/"+box.ID+"/snapshot", `{"name": "base"}`)
}

func TestManyPublicSandboxesGetOneShare(t *testing.T) {
	t.Parallel()
	r := own(t, 1, "--node-memory", "1GiB", "--stall", "1h") // Such a node has 160 MiB for requests.
	hog := r.token(t, client.Scope{Prefix: "hog-"}, 0).Token

	// Each holds 8 MiB, for want of its last byte, unless the router refuses.
	refused := make(chan *rawConn, 40)
	for range cap(refused) {
		w := r.dial(t, 0)
		fmt.Fprintf(w, "POST / HTTP/1.1\r\nHost: 8080-%s.localhost\r\nContent-Length: 8388608\r\n\r\n%s",
			r.sandbox(t, hog).ID, strings.Repeat("x", 8<<20-1))
		go func() {
			w.in.Peek(1)
			refused <- w
		}()
	}
	for range cap(refused) - 19 { // At most 19 requests fit.
		<-refused
	}
	if held := r.metric(t, "torpor_request_bytes"); held > 81<<20 {
		t.Errorf("the router holds %v bytes for one tenant", held)
	}
}

// A client that follows a redirect sends its token again, and its body too.
func TestAGuestCannotTurnItsCallersTokenOnTheAPI(t *testing.T) {
	t.Parallel()
	r := pair(t)
	hostile := r.actor(t, "hostile")
	victim := r.actor(t, "victim")
	redirect := func(to string) string {
		return client.ActorPath(hostile, "x") + "?status=307&header=" + url.QueryEscape("Location:"+to)
	}
	req, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, r.Info().Routers[0]+redirect("/v1/actors/"+victim), nil)
	rig.Check(t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + r.Info().Token}, "Torpor-Wait": {patience.String()}}
	resp, err := http.DefaultClient.Do(req)
	rig.Check(t, err)
	resp.Body.Close()
	expect(t, "200", r.admin(t), "GET /v1/actors/"+victim, "")

	for _, to := range []string{"/login", "y", "/v1/chat", "https://example.com/v1/a?b=/v1/actors", client.ActorPath(hostile, "v1/actors")} {
		if got := send(t, r.admin(t), "GET "+redirect(to), "").Header.Get("Location"); got != to {
			t.Errorf("%s became %q", to, got)
		}
	}
}

func TestForgedLinksKeepNoOtherWaiting(t *testing.T) {
	t.Parallel()
	r := pair(t)
	// With a search of the registry for each, and its rest, the last would be refused for want of a turn.
	forged := fmt.Sprintf("GET /files?path=x&signature=v1_%s HTTP/1.1\r\nHost: x\r\nTorpor-Wait: 2m\r\n\r\n", strings.Repeat("A", 43))
	conns := make([]*rawConn, 1500)
	for i := range conns {
		conns[i] = r.dial(t, 1).write(forged)
	}
	for _, w := range conns {
		if line, err := w.in.ReadString('\n'); !strings.Contains(line, " 401 ") {
			t.Fatalf("got %q, %v", line, err)
		}
	}
}
