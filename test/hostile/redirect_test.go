package hostile

import (
	"net/http"
	"net/url"
	"os/exec"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// wantVictimAlive runs a call of the admin's to a hostile guest, whose answer must not get another actor deleted.
func (w *world) wantVictimAlive(call func()) {
	w.must(w.admin, "PUT /v1/actors/victim", `{"template": "guest"}`)
	call()
	if _, err := w.admin.Actor(w.t.Context(), "victim"); client.Code(err) == client.NotFound {
		w.t.Error("the guest's redirect had its caller delete another actor")
	}
}

// fetch and Python's requests join two Location headers with a comma. The router judges each alone. This test needs node.
func TestTwoLocationsCannotLeadToTheAPI(t *testing.T) {
	if knownbug.Open(t, "SEC-2") {
		return
	}
	for name, locations := range map[string][]string{
		"control": {"/v1/actors/victim"},
		"two":     {"/a", "b/../v1/actors/victim"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.must(w.tenant, "PUT /v1/actors/evil-a", `{"template": "guest"}`)
			w.wantVictimAlive(func() {
				const script = `const [url, token] = process.argv.slice(1)
					fetch(url, {method: "DELETE", headers: {Authorization: "Bearer " + token}}).then(r => console.log(r.status, r.url))`
				target := w.admin.URL + "/v1/actors/evil-a/http/redirect?" + url.Values{"to": locations}.Encode()
				out, err := exec.Command("node", "-e", script, target, w.admin.Token).CombinedOutput()
				t.Logf("%s", out)
				rig.Check(t, err)
			})
		})
	}
}

// The answers of an E2B sandbox's other ports do not pass through redirectFilter at all.
func TestAnE2BPortCannotRedirectToTheAPI(t *testing.T) {
	if knownbug.Open(t, "SEC-2") {
		return
	}
	w := newWorld(t)
	id, _ := w.sandbox(w.tenant, "")
	w.wantVictimAlive(func() {
		query := url.Values{"to": {w.admin.URL + "/v1/actors/victim"}}
		req, err := http.NewRequest(http.MethodDelete, w.admin.URL+"/redirect?"+query.Encode(), nil)
		rig.Check(t, err)
		req.Host = "8080-" + id + ".localhost"
		req.Header.Set("Authorization", "Bearer "+w.admin.Token)
		resp, err := http.DefaultClient.Do(req)
		rig.Check(t, err)
		resp.Body.Close()
		t.Log(resp.Status, resp.Request.URL)
	})
}
