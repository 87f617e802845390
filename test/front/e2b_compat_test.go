package front

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// These are the calls of newer SDKs than the one that test/e2b runs, and of packages that are built on them.
func TestE2BsAPITakesWhatNewerClientsSend(t *testing.T) {
	t.Parallel()
	r := pair(t)
	prefix := rig.NewName("newer") + "-"
	key := r.token(t, client.Scope{Prefix: prefix}, 0).Token
	call := func(want int, call, body string, header ...string) string {
		t.Helper()
		method, path, _ := strings.Cut(call, " ")
		req, err := http.NewRequestWithContext(t.Context(), method, r.Info().Routers[0]+path, strings.NewReader(body))
		rig.Check(t, err)
		req.Header = rig.Header(append(header, "Torpor-Wait: "+patience.String())...)
		resp, err := http.DefaultClient.Do(req)
		rig.Check(t, err)
		defer resp.Body.Close()
		text, err := io.ReadAll(resp.Body)
		rig.Check(t, err)
		if resp.StatusCode != want {
			t.Fatalf("%s got %d, want %d: %s", call, resp.StatusCode, want, text)
		}
		return string(text)
	}
	for _, credentials := range []string{"X-API-Key: e2b_" + key, "Authorization: Bearer " + key, "Authorization: Bearer e2b_" + key} {
		for _, path := range []string{"/v2/sandboxes", "/snapshots", "/secrets"} {
			call(http.StatusOK, "GET "+path, "", credentials)
			call(http.StatusUnauthorized, "GET "+path, "", credentials+"x")
		}
	}

	owner := "X-API-Key: " + key
	var box struct{ SandboxID, EnvdAccessToken string }
	rig.Check(t, json.Unmarshal([]byte(call(http.StatusCreated, "POST /v2/sandboxes", `{"templateID": "probe"}`, owner)), &box))
	at := "/sandboxes/" + box.SandboxID
	call(http.StatusNotImplemented, "POST "+at+"/snapshots", `{"memory": false}`, owner)
	call(http.StatusCreated, "POST "+at+"/snapshots", `{"memory": true}`, owner)

	for _, end := range []string{"POST " + at + "/pause", "DELETE " + at} {
		call(http.StatusNoContent, end, "", owner)
		for _, into := range []string{"GET /files?path=a", "GET /health", "POST /process.Process/List"} {
			got := call(http.StatusBadGateway, into, "", "E2b-Sandbox-Id: "+box.SandboxID, "X-Access-Token: "+box.EnvdAccessToken)
			if !strings.Contains(got, "was not found") {
				t.Errorf("after %s, the SDK cannot tell from this that the sandbox is not running: %s", end, got)
			}
		}
	}
}
