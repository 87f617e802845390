package front

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// tenant is one that a test has made, with a client of the second router.
type tenant struct {
	*client.Client
	name string
}

func (r *testCluster) tenant(t *testing.T, s client.TenantSettings) tenant {
	t.Helper()
	name := rig.NewName("tenant")
	_, err := r.admin(t).CreateTenant(t.Context(), name, s)
	rig.Check(t, err)
	_, err = r.admin(t).ShareTemplate(t.Context(), "probe", client.Sharing{Shared: true, SharePages: true})
	rig.Check(t, err)
	return tenant{r.as(t, 1, r.token(t, client.Scope{Tenant: name}, 0).Token), name}
}

// actor makes one of the tenant's probes.
func (c tenant) actor(t *testing.T, suffix string) string {
	t.Helper()
	id := c.name + "-" + suffix
	rig.CreateActor(t.Context(), t, c.Client, id, "probe")
	return id
}

// derive makes a template that has the files of another.
func (c tenant) derive(t *testing.T, name, from string, spec client.Spec) error {
	spec.Command = []string{"python3", "/guest.py"}
	_, err := c.PutTemplate(t.Context(), name, client.TemplateRequest{Spec: spec, From: from}, http.NoBody)
	return err
}

func TestATemplateIsPrivateUntilItIsShared(t *testing.T) {
	t.Parallel()
	r := pair(t)
	acme, bolt := r.tenant(t, client.TenantSettings{}), r.tenant(t, client.TenantSettings{})
	app, old := acme.name+"-app", rig.NewName("old")
	rig.Check(t, acme.derive(t, app, "probe", client.Spec{Env: []string{"KEY=acme's"}, Warm: true}))
	from := `{"template": "` + app + `"}`
	prefix := r.as(t, 0, r.token(t, client.Scope{Prefix: old}, 0).Token)
	listed := func(c tenant) bool {
		return bytes.Contains(expect(t, "200", c.Client, "GET /v1/templates", "").Body, []byte(app))
	}

	expect(t, "201", acme.Client, "PUT /v1/actors/"+app, from)
	expect(t, forbidden, prefix, "PUT /v1/actors/"+old, from)
	expect(t, forbidden, bolt.Client, "PUT /v1/actors/"+bolt.name+"-a", from)
	rig.Equal(t, "many at once", client.Code(bolt.CreateActors(t.Context(), []string{bolt.name + "-a"}, app)), client.Forbidden)
	rig.Equal(t, "a template of it", client.Code(bolt.derive(t, bolt.name+"-app", app, client.Spec{})), client.Forbidden)
	sandbox := func() int {
		return r.e2b(t, 0, "POST /sandboxes", `{"templateID": "`+app+`"}`, "X-Api-Key: "+bolt.Token).Status
	}
	rig.Equal(t, "a sandbox of it", sandbox(), http.StatusForbidden)
	rig.Equal(t, "E2B's description", r.e2b(t, 0, "GET /v2/templates/"+app, "", "X-Api-Key: "+bolt.Token).Status, http.StatusNotFound)
	rig.Equal(t, "only its owner lists it", listed(acme) && !listed(bolt), true)
	expect(t, forbidden, acme.Client, "PATCH /v1/templates/"+app, `{"shared": true}`)

	expect(t, "200", r.admin(t), "PATCH /v1/templates/"+app, `{"shared": true}`)
	rig.Equal(t, "a sandbox once it is shared", sandbox(), http.StatusCreated)
	rig.Equal(t, "another lists it", listed(bolt), true)
	expect(t, "201", bolt.Client, "PUT /v1/actors/"+bolt.name+"-a", from)
	rig.Check(t, bolt.derive(t, bolt.name+"-app", app, client.Spec{}))

	// Bolt has a copy of its own, so it needs nothing of acme's.
	expect(t, "204", acme.Client, "DELETE /v1/actors/"+app, "")
	expect(t, "204", acme.Client, "DELETE /v1/templates/"+app, "")
	expect(t, "200", bolt.Client, "POST "+client.ActorPath(bolt.name+"-a", "x"), "")
}

func TestATenantStaysWithinItsLimits(t *testing.T) {
	t.Parallel()
	r := pair(t)
	acme := r.tenant(t, client.TenantSettings{Limits: client.Limits{Memory: 2 << 30, AllowEgress: []string{"api.test:443"}}})
	for what, spec := range map[string]client.Spec{
		"memory":    {Memory: 3 << 30},
		"egress":    {AllowEgress: []string{"other.test"}},
		"processes": {Processes: 1 << 20},
		"secrets":   {EgressHeaders: []client.EgressHeader{{Host: "api.test", Name: "Key", Value: "${secrets.key}", Owner: "admin"}}},
	} {
		rig.Equal(t, what, client.Code(acme.derive(t, acme.name+"-app", "probe", spec)), client.Forbidden)
	}
	admin, open := tenant{Client: r.admin(t)}, rig.NewName("open")
	rig.Check(t, admin.derive(t, open, "probe", client.Spec{AllowEgress: []string{"other.test"}}))
	expect(t, "200", admin.Client, "PATCH /v1/templates/"+open, `{"shared": true, "share_pages": true}`)
	expect(t, forbidden, acme.Client, "PUT /v1/actors/"+acme.name+"-b", `{"template": "`+open+`"}`)
	rig.Equal(t, "many at once", client.Code(acme.CreateActors(t.Context(), []string{acme.name + "-b"}, open)), client.Forbidden)
	expect(t, "201", acme.Client, "PUT /v1/actors/"+acme.name+"-b", `{"template": "`+open+`", "allow_egress": []}`)

	id := acme.actor(t, "a")
	narrower, err := acme.CreateToken(t.Context(), client.Scope{Actor: id}, 0, "")
	rig.Check(t, err)
	expect(t, forbidden, r.as(t, 0, narrower.Token), "PATCH /v1/actors/"+id, `{"memory": 2147483648}`)
	expect(t, forbidden, acme.Client, "PATCH /v1/actors/"+id, `{"memory": 3221225472}`)
	expect(t, "200", acme.Client, "PATCH /v1/actors/"+id, `{"memory": 2147483648, "allow_egress": ["api.test:443"]}`)
}

func TestATenantMakesNarrowerTokensThatEndWithItsOwn(t *testing.T) {
	t.Parallel()
	r := pair(t)
	acme, bolt := r.tenant(t, client.TenantSettings{}), r.tenant(t, client.TenantSettings{})
	for _, wider := range []client.Scope{{Admin: true}, {Read: true}, {Prefix: acme.name}, {Tenant: bolt.name}, {Actor: bolt.name + "-a"}} {
		_, err := acme.CreateToken(t.Context(), wider, 0, "")
		rig.Equal(t, fmt.Sprint(wider), client.Code(err), client.Forbidden)
	}
	child, err := acme.CreateToken(t.Context(), client.Scope{Prefix: acme.name + "-"}, time.Hour, "")
	rig.Check(t, err)
	expect(t, "200", r.as(t, 0, child.Token), "GET /v1/actors", "")
	expect(t, forbidden, r.as(t, 0, child.Token), "POST /v1/tokens", `{"actor": "`+acme.name+`-a"}`)
	expect(t, "404 not_found", bolt.Client, "DELETE /v1/tokens/"+child.ID, "")
	tokens, err := acme.Tokens(t.Context())
	rig.Check(t, err)
	rig.Equal(t, "the tokens that it lists", len(tokens), 2)

	rig.Check(t, acme.RevokeToken(t.Context(), child.Parent))
	expect(t, unauthenticated, r.as(t, 1, child.Token), "GET /v1/actors", "")
}

func TestADeletedTenantLeavesNothingToTheNextOfItsName(t *testing.T) {
	t.Parallel()
	r := pair(t)
	admin, acme := r.admin(t), r.tenant(t, client.TenantSettings{})
	id := acme.actor(t, "a")
	expect(t, "201", acme.Client, "PUT /v1/secrets/key", `{"value": "the first's"}`)
	expect(t, "409 conflict", admin, "DELETE /v1/tenants/"+acme.name, "")
	rig.Check(t, acme.DeleteActor(t.Context(), id))
	rig.Check(t, admin.DeleteTenant(t.Context(), acme.name))

	expect(t, "201", admin, "PUT /v1/tenants/"+acme.name, "{}")
	expect(t, unauthenticated, r.as(t, 0, acme.Token), "GET /v1/actors", "")
	expect(t, "404 not_found", r.as(t, 0, r.token(t, client.Scope{Tenant: acme.name}, 0).Token), "DELETE /v1/secrets/key", "")
}

func TestTenantCommands(t *testing.T) {
	t.Parallel()
	r := pair(t)
	name := r.tenant(t, client.TenantSettings{}).name + "x"
	var env []string
	run := func(want, line string) string {
		t.Helper()
		out, err := r.torpor(t, env, strings.Fields(strings.ReplaceAll(line, "NAME", name))...)
		if err != nil || !strings.Contains(out, want) {
			t.Fatalf("torpor %s printed %q and %v, want %q", line, out, err, want)
		}
		return out
	}
	run("Created", "tenant create NAME --actors 3 --stored 1GiB")
	run("any", "tenant set NAME --stored none --workers 2")
	run(name, "tenant list")
	env = []string{"TORPOR_TOKEN=" + run("torpor_", "token create --tenant NAME")}
	run("tenant "+name, "token list")
	run("Created", "actor create NAME-a --count 3 --template probe --label plan=free --ttl 1h")
	run("plan=pro", "actor label NAME-a-2 plan=pro")
	run("no expiry", "actor expire NAME-a-2 never")
	run("-a-2 ", "actor list --label plan=pro --limit 1")
	run("will be deleted", "actor show NAME-a-1")
	run("It has 3 actors", "tenant show NAME")
}

func TestLowerLimitsHoldForEverythingNew(t *testing.T) {
	t.Parallel()
	r := pair(t)
	acme := r.tenant(t, client.TenantSettings{})
	id := acme.actor(t, "a")
	expect(t, "201", acme.Client, "POST /v1/actors/"+id+"/snapshot", `{"name": "`+id+`"}`)
	expect(t, "200", r.admin(t), "PATCH /v1/tenants/"+acme.name, `{"limits": {"cpus": 0.5}}`)

	expect(t, forbidden, acme.Client, "PUT /v1/actors/"+id+"-clone", `{"template": "`+id+`"}`)
	expect(t, "201", acme.Client, "PUT /v1/actors/"+id+"-clone", `{"template": "`+id+`", "cpus": 0.5}`)
	fork := "POST /v1/actors/" + id + "/fork"
	expect(t, forbidden, acme.Client, fork, `{"id": "`+id+`-fork"}`)
	expect(t, "201", acme.Client, fork, `{"id": "`+id+`-fork", "cpus": 0.5}`)
	expect(t, "201", r.admin(t), fork, `{"id": "`+id+`-admins"}`)
}

func TestATemplateInheritsNoDiskBeyondItsTenantsLimit(t *testing.T) {
	t.Parallel()
	acme := pair(t).tenant(t, client.TenantSettings{Limits: client.Limits{Disk: 32 << 20}})
	rig.Equal(t, "the error", client.Code(acme.derive(t, acme.name+"-app", "probe", client.Spec{})), client.Forbidden)
}

func TestNoTagGivesTheAdminsTemplateToATenant(t *testing.T) {
	t.Parallel()
	r := pair(t)
	name := r.tenant(t, client.TenantSettings{}).name
	status := func(call, body string) int { return r.e2b(t, 0, call, body, "X-Api-Key: "+r.admin(t).Token).Status }
	rig.Equal(t, "a build", status("POST /v3/templates", `{"name": "`+name+`"}`), http.StatusAccepted)
	rig.Equal(t, "a build with a tag", status("POST /v3/templates", `{"name": "`+name+`:v1"}`), http.StatusConflict)
	rig.Equal(t, "a new tag", status("POST /templates/tags", `{"target": "`+name+`", "tags": ["v1"]}`), http.StatusConflict)
}
