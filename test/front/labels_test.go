package front

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestFiltersFindActorsByTheirLabels(t *testing.T) {
	t.Parallel()
	r := pair(t)
	acme, bolt := r.tenant(t, client.TenantSettings{}), r.tenant(t, client.TenantSettings{})
	at := "/v1/actors/" + acme.name
	for _, c := range []tenant{acme, bolt} {
		for i, labels := range []string{`"plan": "pro", "zone": "é u"`, `"plan": "free"`, `"plan": "pro"`, ``} {
			expect(t, "201", c.Client, fmt.Sprint("PUT /v1/actors/", c.name, "-", i), `{"template": "probe", "labels": {`+labels+`}}`)
		}
	}
	finds := func(want string, f client.Filter) {
		t.Helper()
		got := ""
		for after := "0"; after != ""; {
			page, next, err := acme.FindActors(t.Context(), f, after, 1)
			rig.Check(t, err)
			for _, a := range page {
				got += strings.TrimPrefix(a.ID, acme.name+"-")
			}
			after = next
		}
		rig.Equal(t, fmt.Sprintf("%+v", f), got, want)
	}
	finds("02", client.Filter{Labels: []string{"plan=pro"}})
	finds("0", client.Filter{Labels: []string{"plan=pro", "zone=é u"}})
	finds("", client.Filter{Labels: []string{"plan=pro"}, Prefix: bolt.name})
	finds("", client.Filter{Template: "other"})
	finds("", client.Filter{UnusedFor: time.Hour})

	expect(t, "200", acme.Client, "POST "+at+"-0/http/x?header=Torpor-Keep-Awake:1h", "")
	expect(t, "200", acme.Client, "PATCH "+at+"-0", `{"labels": {"plan": "free", "zone": null}}`)
	expect(t, "200", acme.Client, "POST "+at+"-0/http/x", "", "Torpor-Expect-Rollbacks: 0")
	finds("01", client.Filter{Labels: []string{"plan=free"}, Template: "probe"})
	finds("", client.Filter{Labels: []string{"zone=é u"}})
	finds("123", client.Filter{State: "asleep"})
	finds("123", client.Filter{UnusedFor: time.Nanosecond})

	expect(t, "200", acme.Client, "PUT "+at+"-1", `{"template": "probe", "labels": {"plan": "free"}}`)
	expect(t, "409 conflict", acme.Client, "PUT "+at+"-1", `{"template": "probe", "labels": {"plan": "pro"}}`)
	expect(t, "409 conflict", acme.Client, "PUT "+at+"-1", `{"template": "probe", "ttl": "1h"}`)
	for _, bad := range []string{`{"labels": {"": "v"}}`, `{"labels": {"k": "a,b"}}`, `{"labels": {"k": "\u001b"}}`, `{"ttl": "0s"}`,
		`{"ttl": ""}`, `{"expires": "2001-01-01T00:00:00Z"}`, `{"ttl": "1h", "expires": "2099-01-01T00:00:00Z"}`} {
		expect(t, "400 bad_request", acme.Client, "PATCH "+at+"-1", bad)
	}
	for _, bad := range []string{"labels=plan", "labels=", "labels=a=1,a=2", "state=gone", "unused_for=30d",
		"template=", "state=", "unused_for="} {
		expect(t, "400 bad_request", acme.Client, "GET /v1/actors?"+bad, "")
	}
	// Every id begins with the empty prefix, and Actors sends one.
	all, _, err := acme.ActorsWithPrefix(t.Context(), "", "", 100)
	rig.Check(t, err)
	rig.Equal(t, "the tenant's actors that have the empty prefix", len(all), 4)
}
