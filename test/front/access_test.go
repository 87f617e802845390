package front

import (
	"cmp"
	"encoding/json"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// These are the kinds of token, each by its letter. All the calls are about the names of one tenant.
//
//	a  an admin's     t  that tenant's                      p  one for that tenant's prefix
//	r  a reader's     o  one for the very actor of the call  x  another tenant's
const kindsOfToken = "artpox"

// whoMay has, for each call, the kinds of token that it does not forbid. A call with a body gets one that it cannot read.
var whoMay = map[string]string{
	"PUT /v1/actors/{id}": "atpo", "GET /v1/actors/{id}": "artpo", "PATCH /v1/actors/{id}": "atpo", "DELETE /v1/actors/{id}": "atpo",
	"POST /v1/actors": "artpox", "GET /v1/actors": "artpox", // These two check each id.
	"GET /v1/actors/{id}/timeline": "artpo", "GET /v1/actors/{id}/logs": "atpo", "* /v1/actors/{id}/http/{path}": "atpo",
	"POST /v1/actors/{id}/pause": "atpo", "POST /v1/actors/{id}/resume": "atpo", "POST /v1/actors/{id}/prefetch": "atpo",
	"POST /v1/actors/{id}/reboot": "atpo", "POST /v1/actors/{id}/rewind": "atpo", "POST /v1/actors/{id}/fork": "atpo",
	"POST /v1/actors/{id}/snapshot": "atpo", "POST /v1/actors/{id}/export": "atpo", "POST /v1/actors/{id}/import": "a",
	"GET /v1/actors/{id}/timers": "atpo", "DELETE /v1/actors/{id}/timers/{name}": "atpo",

	"PUT /v1/templates/{name}": "at", "PATCH /v1/templates/{name}": "a", "GET /v1/templates": "artx", "DELETE /v1/templates/{name}": "atpo",
	"GET /v1/build-cache": "atx", "POST /v1/build-cache": "atx",
	"GET /v1/builds": "ar", "POST /v1/builds/{build}/retire": "a", "DELETE /v1/builds/{build}/retire": "a",

	"POST /v1/tokens": "atx", "GET /v1/tokens": "atx", "DELETE /v1/tokens/{token}": "atx",
	"PUT /v1/tenants/{tenant}": "a", "PATCH /v1/tenants/{tenant}": "a", "DELETE /v1/tenants/{tenant}": "a",
	"GET /v1/tenants": "ar", "GET /v1/tenants/{tenant}": "art", "GET /v1/tenants/{tenant}/usage": "art",
	"PUT /v1/webhook": "atx", "GET /v1/webhook": "atx", "DELETE /v1/webhook": "atx",
	"PUT /v1/secrets/{name}": "atpox", "GET /v1/secrets": "atpox", "DELETE /v1/secrets/{name}": "atpox",

	"GET /v1/nodes": "ar", "GET /v1/nodes/{name}": "ar", "POST /v1/nodes/{name}/drain": "a", "DELETE /v1/nodes/{name}/drain": "a",
	"GET /v1/members": "ar", "GET /v1/revision": "artpox", "GET /v1/overview": "ar", "GET /metrics": "ar",
	"POST /v1/upgrade/finish": "a",
}

// It goes through the spec, so a call that is added with no row fails it.
func TestEachCallTakesOnlyTheTokensOfItsRow(t *testing.T) {
	t.Parallel()
	r := own(t, 2)
	acme, bolt := r.tenant(t, client.TenantSettings{}), r.tenant(t, client.TenantSettings{})
	acme.actor(t, "keeps-the-tenant")
	id := acme.name + "-absent"
	with := func(scope client.Scope) *client.Client { return r.as(t, 0, r.token(t, scope, 0).Token) }
	clients := []*client.Client{r.admin(t), with(client.Scope{Read: true}), acme.Client,
		with(client.Scope{Prefix: acme.name + "-"}), with(client.Scope{Actor: id}), bolt.Client}
	fill := strings.NewReplacer("{id}", id, "{name}", id, "{build}", id, "{token}", id, "{path}", id, "{tenant}", acme.name)
	for pattern, item := range spec().Paths.Map() {
		for method, operation := range item.Operations() {
			if operation.Security != nil && len(*operation.Security) == 0 {
				continue // It takes no token.
			}
			body, got := "", ""
			if operation.RequestBody != nil {
				body = "?"
			}
			for i, c := range clients {
				if outcome(send(t, c, method+" "+fill.Replace(pattern), body)) != forbidden {
					got += kindsOfToken[i : i+1]
				}
			}
			if want := cmp.Or(whoMay[method+" "+pattern], whoMay["* "+pattern], "a row"); got != want {
				t.Errorf("%s %s takes the tokens %s, want %s", method, pattern, got, want)
			}
		}
	}
}

// A fallback may hold what was erased before the token was made.
func TestOnlyAnAdminOrATenantMayRewindToAFallback(t *testing.T) {
	t.Parallel()
	r := pair(t)
	acme := r.tenant(t, client.TenantSettings{})
	id := acme.name + "-absent"
	with := func(scope client.Scope) *client.Client { return r.as(t, 0, r.token(t, scope, 0).Token) }
	for c, want := range map[*client.Client]string{
		r.admin(t):  client.NotFound,
		acme.Client: client.NotFound,
		with(client.Scope{Prefix: acme.name + "-"}): client.Forbidden,
		with(client.Scope{Actor: id}):               client.Forbidden,
	} {
		for _, checkpoint := range []uint64{0, 1} {
			_, err := c.RewindToCheckpoint(t.Context(), id, checkpoint)
			rig.Equal(t, "the answer", client.Code(err), want)
		}
	}
}

func TestALongIDNamesItsSandboxInEveryPlace(t *testing.T) {
	t.Parallel()
	r := pair(t)
	var made struct{ SandboxID string }
	overHTTPS := []string{"X-Api-Key: " + r.Info().Token, "X-Forwarded-Proto: https"}
	rig.Check(t, json.Unmarshal(expect(t, "201", r.Client(0), "POST /sandboxes", `{"templateID": "base"}`, overHTTPS...).Body, &made))
	long := made.SandboxID
	a, err := r.admin(t).Actor(t.Context(), long)
	rig.Check(t, err)
	rig.Equal(t, "whether the id is a long one", a.ID != long, true)

	own := r.as(t, 0, r.token(t, client.Scope{Actor: long}, 0).Token)
	expect(t, "200", own, "GET /v1/actors/"+long, "")
	expect(t, "201", r.admin(t), "PUT /v1/secrets/key?owner=actor:"+long, `{"value": "a secret value"}`)
	for call, want := range map[string]string{"GET /v1/secrets": `"key"`, "GET /v1/actors?prefix=" + long: a.ID} {
		if got := expect(t, "200", own, call, "").Body; !strings.Contains(string(got), want) {
			t.Errorf("%s gave %s", call, got)
		}
	}
}
