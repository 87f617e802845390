package front

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// visit asks a probe, under a host name of its own, for an answer with some headers. It returns that, and the headers that the probe saw.
func (r *testCluster) visit(t *testing.T, host string, answer []string, header ...string) (*client.Response, http.Header) {
	t.Helper()
	query := url.Values{"header": answer, "status": {"302"}}
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, r.Info().Routers[0]+"/x?"+query.Encode(), strings.NewReader("order"))
	rig.Check(t, err)
	req.Host = host
	for _, line := range append(header, "Torpor-Wait: "+patience.String()) {
		name, value, _ := strings.Cut(line, ": ")
		req.Header.Add(name, value)
	}
	resp, err := http.DefaultTransport.RoundTrip(req)
	rig.Check(t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	rig.Check(t, err)
	var seen struct{ Header http.Header }
	_ = json.Unmarshal(body, &seen) // A refusal has no such field.
	return &client.Response{Status: resp.StatusCode, Header: resp.Header, Body: body}, seen.Header
}

func previewOf(box sandbox) string { return "8080-" + box.ID + ".localhost" }

func TestNoVisitorOfAPreviewGetsAnothersAnswer(t *testing.T) {
	t.Parallel()
	r := pair(t)
	host := previewOf(r.sandbox(t, r.Info().Token))
	for _, key := range []string{"order-1", strings.Repeat("k", 255), ""} {
		for _, user := range []string{"ann", "bob"} {
			sent := []string{"Cookie: user=" + user}
			if key != "" {
				sent = append(sent, "Idempotency-Key: "+key)
			}
			resp, seen := r.visit(t, host, nil, sent...)
			rig.Equal(t, "whose answer it is", seen.Get("Cookie"), "user="+user)
			rig.Equal(t, "the key that the guest saw", seen.Get("Idempotency-Key"), key)
			rig.Equal(t, "the key of the answer", resp.Header.Get("Idempotency-Key"), "")
		}
	}
}

// A proxy may pass its visitors on by headers, where the key is the request id.
func TestByHeadersOnlyTheSameVisitorGetsAReplay(t *testing.T) {
	t.Parallel()
	r := pair(t)
	box := r.sandbox(t, r.Info().Token)
	for _, name := range []string{"Authorization", "X-Api-Key", "X-Access-Token"} {
		outcome := func(credentials ...string) string {
			header := append(credentials, "E2b-Sandbox-Id: "+box.ID, "E2b-Sandbox-Port: 8080", "Idempotency-Key: by-"+name)
			resp, _ := r.visit(t, "localhost", nil, header...)
			return fmt.Sprint(resp.Status, resp.Header["Torpor-Replayed"])
		}
		rig.Equal(t, "the first request", outcome(name+": ann"), "302 []")
		rig.Equal(t, "another visitor's", outcome(name+": bob"), "422 []")
		rig.Equal(t, "one with no credentials", outcome(), "422 []")
		rig.Equal(t, "a repeat, with a token of Torpor's too", outcome(name+": ann", name+": "+box.Access), "302 [true]")
	}
}

func TestByHeadersAnyDifferenceMakesAnotherVisitor(t *testing.T) {
	t.Parallel()
	r := pair(t)
	box := r.sandbox(t, r.Info().Token)
	outcome := func(key, host string, header ...string) string {
		resp, _ := r.visit(t, host, nil, append(header, "E2b-Sandbox-Id: "+box.ID, "E2b-Sandbox-Port: 8080", "Idempotency-Key: "+key)...)
		return fmt.Sprint(resp.Status, resp.Header["Torpor-Replayed"])
	}
	for _, name := range []string{"X-Session", "Cookie", "Accept-Language", "User-Agent"} {
		rig.Equal(t, "the first request with "+name, outcome(name, "127.0.0.1:1", name+": ann"), "302 []")
		rig.Equal(t, "another visitor's", outcome(name, "127.0.0.1:1", name+": bob"), "422 []")
		rig.Equal(t, "one without that header", outcome(name, "127.0.0.1:1"), "422 []")
		repeat := outcome(name, "127.0.0.2:2", name+": ann", "Torpor-Durable: false", "Tracestate: try=2")
		rig.Equal(t, "a repeat, at another router's address", repeat, "302 [true]")
	}
	rig.Equal(t, "the first request to a customer's name", outcome("by-host", "ann.example"), "302 []")
	rig.Equal(t, "one to another customer's", outcome("by-host", "bob.example"), "422 []")
}

func TestAPreviewsNameMayBeInCapitals(t *testing.T) {
	t.Parallel()
	r := pair(t)
	host := strings.ToUpper(previewOf(r.sandbox(t, r.Info().Token)))
	_, seen := r.visit(t, host, nil)
	wantLines(t, seen, "Host: "+host)
}

func TestAPreviewsHeadersAreItsOwnInBothDirections(t *testing.T) {
	t.Parallel()
	r := pair(t)
	box := r.sandbox(t, r.Info().Token)
	host := previewOf(box)
	sent := []string{"X-Api-Key: e2b_0123abcd", "X-Access-Token: the-apps", "Authorization: Bearer the-apps", "E2B-Sandbox-Id: other"}
	answer := []string{
		"Idempotency-Key: theirs", "Server-Timing: db;dur=1", "Location: https://example.com/v1/tokens", `Clear-Site-Data: "storage"`,
		"Set-Cookie: a=1; Path=/domains", "Set-Cookie: b=2; Domain=" + host,
	}
	resp, seen := r.visit(t, host, append(answer, "Set-Cookie: c=3; domain = .localhost", `Clear-Site-Data: "cookies"`), sent...)
	wantLines(t, seen, sent...)
	wantLines(t, resp.Header, answer...)
	rig.Equal(t, "how many cookies were set", len(resp.Header["Set-Cookie"]), 2)
	rig.Equal(t, "how many kinds of data were cleared", len(resp.Header["Clear-Site-Data"]), 1)

	revoked := r.token(t, client.Scope{Read: true}, 0)
	expect(t, "204", r.admin(t), "DELETE /v1/tokens/"+revoked.ID, "")
	for _, ours := range []string{r.Info().Token, "e2b_" + hex.EncodeToString([]byte(r.Info().Token)), box.Access + "~1", revoked.Token} {
		for _, name := range []string{"X-Api-Key: ", "X-Access-Token: ", "Authorization: ", "Authorization: Bearer "} {
			resp, seen := r.visit(t, host, []string{"Location: /v1/actors/other"}, name+"the-apps", name+ours)
			wantLines(t, seen, name+"the-apps")
			if strings.Contains(fmt.Sprint(seen), ours) || resp.Header["Location"] != nil {
				t.Errorf("with a token in %q, the guest saw %v, and answered with %v", name, seen, resp.Header)
			}
		}
	}
}

func wantLines(t *testing.T, h http.Header, lines ...string) {
	t.Helper()
	for _, line := range lines {
		if name, value, _ := strings.Cut(line, ": "); !slices.Contains(h[name], value) {
			t.Errorf("%q is not among %v", line, h)
		}
	}
}

func TestAPreviewIsToldOfItsVisitorUnderItsMaskUntilItIsKilled(t *testing.T) {
	t.Parallel()
	r := pair(t)
	key := "X-Api-Key: " + r.Info().Token
	create := func(mask string) *client.Response {
		network := fmt.Sprintf(`{"allowPublicTraffic": true, "maskRequestHost": %q}`, mask)
		return r.e2b(t, 0, "POST /sandboxes", `{"templateID": "probe", "timeout": 3600, "network": `+network+`}`, key)
	}
	for _, bad := range []string{"a\r\nX: y", "http://localhost", "${HOST}", "a b"} {
		if resp := create(bad); resp.Status != http.StatusBadRequest || !strings.Contains(string(resp.Body), "maskRequestHost") {
			t.Errorf("%q got %d %s", bad, resp.Status, resp.Body)
		}
	}
	var box sandbox
	rig.Check(t, json.Unmarshal(create("localhost:${PORT}").Body, &box))
	var forks []struct{ Sandbox sandbox }
	rig.Check(t, json.Unmarshal(r.e2b(t, 0, "POST /sandboxes/"+box.ID+"/fork", `{"timeout": 3600}`, key).Body, &forks))
	for _, box := range []sandbox{box, forks[0].Sandbox} {
		host := previewOf(box)
		_, seen := r.visit(t, host, nil, "X-Forwarded-For: 192.0.2.1", "X_Forwarded_For: 192.0.2.1", "X-Forwarded-Host: 192.0.2.1",
			"X-Forwarded-Proto: https", "Forwarded: for=192.0.2.1", "X-Real-Ip: 192.0.2.1",
			"Connection: X-Forwarded-For, X-Forwarded-Host, X-Forwarded-Proto")
		wantLines(t, seen, "Host: localhost:8080", "X-Forwarded-For: 127.0.0.1", "X-Forwarded-Proto: http", "X-Forwarded-Host: "+host)
		if told := fmt.Sprint(seen); strings.Contains(told, "192.0.2.1") || strings.Contains(told, "https") {
			t.Errorf("the guest saw what its visitor claimed: %v", seen)
		}

		r.e2b(t, 0, "DELETE /sandboxes/"+box.ID, "", key)
		if resp, _ := r.visit(t, host, nil); resp.Status != http.StatusBadGateway || !strings.Contains(string(resp.Body), "was not found") {
			t.Errorf("after the kill, a visitor got %d %s", resp.Status, resp.Body)
		}
	}
}

func TestAnAPIKeyMayHaveItsTokenInHexadecimal(t *testing.T) {
	t.Parallel()
	r := pair(t)
	for _, token := range []string{r.Info().Token, r.token(t, client.Scope{Prefix: "hex-"}, 0).Token} {
		r.sandbox(t, "e2b_"+hex.EncodeToString([]byte(token)))
		wrong := r.e2b(t, 0, "GET /v2/sandboxes", "", "X-Api-Key: e2b_"+hex.EncodeToString([]byte(token+"x")))
		rig.Equal(t, "the status for another key", wrong.Status, http.StatusUnauthorized)
	}
}
