package front

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// It goes through the spec, so a call that is added later is tried too.
func TestATokenForOneActorEndsWithIt(t *testing.T) {
	t.Parallel()
	r := pair(t)
	admin, id := r.admin(t), rig.NewName("life")
	before := r.token(t, client.Scope{Actor: id}, 0)
	unused := r.token(t, client.Scope{Actor: id}, 0)
	rig.Check(t, admin.CreateActor(t.Context(), id, "probe"))
	during := r.token(t, client.Scope{Actor: id}, 0)
	request := "POST " + client.ActorPath(id, "x")
	for router := range 2 {
		expect(t, "200", r.as(t, router, before.Token), request, "")
		expect(t, "200", r.as(t, router, during.Token), request, "")
	}

	rig.Check(t, admin.DeleteActor(t.Context(), id))
	expect(t, unauthenticated, r.as(t, 1, during.Token), "PUT /v1/actors/"+id, `{"template": "probe"}`)
	next := r.token(t, client.Scope{Actor: id}, 0)
	rig.Check(t, admin.CreateActor(t.Context(), id, "probe"))

	fill := strings.NewReplacer("{id}", id, "{name}", id, "{path}", "stolen")
	bodies := map[string]string{"fork": `{"id": "` + id + `"}`, "snapshot": `{"name": "` + id + `"}`}
	for _, ended := range []client.Token{before, unused, during} {
		c := r.as(t, 1, ended.Token)
		for path, item := range spec().Paths.Map() {
			if !strings.HasPrefix(path, "/v1/actors") && !strings.HasPrefix(path, "/v1/secrets") {
				continue
			}
			for method := range item.Operations() {
				expect(t, unauthenticated, c, method+" "+fill.Replace(path), bodies[path[strings.LastIndex(path, "/")+1:]])
			}
		}
		// E2B's API has the secrets of the next owner too.
		resp, err := r.Client(1).Do(t.Context(), http.MethodGet, "/secrets", rig.Header("X-API-Key: "+ended.Token), nil)
		rig.Check(t, err)
		rig.Equal(t, "the status of E2B's API", resp.Status, http.StatusUnauthorized)
	}
	rig.Equal(t, "the requests that the next actor got", len(r.notes(t, id)), 0)
	expect(t, "200", r.as(t, 1, next.Token), request, "")

	tokens, err := admin.Tokens(t.Context())
	rig.Check(t, err)
	tokens = slices.DeleteFunc(tokens, func(token client.Token) bool { return token.Actor != id })
	if len(tokens) != 1 || tokens[0].ID != next.ID {
		t.Errorf("the tokens that are listed: %+v", tokens)
	}
}

func TestOnlyAnAdminSeesTheValuesOfATemplatesVariables(t *testing.T) {
	t.Parallel()
	r := pair(t)
	admin, name := r.admin(t), rig.NewName("env")
	server := []byte("import http.server as s; s.HTTPServer(('', 8080), s.SimpleHTTPRequestHandler).serve_forever()")
	rig.Check(t, rig.CreatePythonTemplate(t.Context(), admin, name, client.Spec{Env: []string{"API_KEY=only=ours"}}, server))
	for c, want := range map[*client.Client]string{
		admin: "API_KEY=only=ours",
		r.as(t, 1, r.token(t, client.Scope{Read: true}, 0).Token): "API_KEY",
	} {
		template, err := c.Template(t.Context(), name)
		rig.Check(t, err)
		rig.Equal(t, "the first variable", template.Env[0], want)
	}
}
