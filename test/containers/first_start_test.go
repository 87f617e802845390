package containers

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// bootTryer answers with what it could do as it started.
const bootTryer = `
import http.server, socket
try:
    socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    could = b"raw"
except PermissionError:
    could = b""

class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", len(could))
        self.end_headers()
        self.wfile.write(could)

http.server.HTTPServer(("", 8080), Handler).serve_forever()
`

// patient has every call wait for rig.Patience.
type patient struct{ http.RoundTripper }

func (p patient) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("Torpor-Wait", rig.Patience.String())
	return p.RoundTripper.RoundTrip(r)
}

func TestEveryCopyOfANewActorHasBootedWithItsOwnPrivilege(t *testing.T) {
	t.Parallel()
	r, ctx := newRights(t), t.Context()
	r.admin.HTTP.Transport = patient{r.admin.HTTP.Transport}
	for id, c := range map[string]struct {
		limits client.Limits
		want   string
	}{"lowered": {off, ""}, "raised": {on, "raw"}} {
		template, snapshot := id+"-warm", id+"-fresh"
		spec := client.Spec{Warm: true, Privileged: !*c.limits.Privileged}
		rig.Check(t, rig.CreatePythonTemplate(ctx, r.admin, template, spec, []byte(bootTryer)))
		rig.Check(t, r.admin.CreateActorWithLimits(ctx, id, template, c.limits))
		r.must(r.admin.Snapshot(ctx, id, snapshot))
		rig.Check(t, r.admin.CreateActor(ctx, id+"-clone", snapshot))
		var file bytes.Buffer
		r.must(r.admin.Export(ctx, id, &file))
		rig.Check(t, r.admin.Import(ctx, id+"-import", &file))
		for _, each := range []string{id, id + "-clone", id + "-import"} {
			r.want("as it starts", each, c.want)
		}
		sleep(t, r.admin, id, client.DropAll)
		resp, err := r.admin.Do(ctx, http.MethodPost, "/v1/actors/"+id+"/rewind", nil, bytes.NewReader([]byte(`{"checkpoint": 0}`)))
		rig.Check(t, err)
		rig.Check(t, resp.Err())
		r.want("at checkpoint 0", id, c.want)
		r.must(r.admin.Rewind(ctx, id, snapshot))
		r.want("at its snapshot", id, c.want)
	}
}
