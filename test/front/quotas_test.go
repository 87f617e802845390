package front

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

const overQuota = "403 over_quota"

func TestEveryWayToMakeAnActorKeepsToTheQuota(t *testing.T) {
	t.Parallel()
	r := pair(t)
	acme := r.tenant(t, client.TenantSettings{Quotas: client.Quotas{Actors: new(int64(101))}})
	id, more := acme.actor(t, "a"), acme.name+"-more"
	var forks []string
	for i := range 100 {
		forks = append(forks, fmt.Sprintf(`"%s-%d"`, id, i))
	}
	expect(t, "201", acme.Client, "POST /v1/actors/"+id+"/fork", `{"ids": [`+strings.Join(forks, ",")+`]}`)
	for _, c := range []*client.Client{acme.Client, r.admin(t)} {
		expect(t, overQuota, c, "PUT /v1/actors/"+more, `{"template": "probe"}`)
		expect(t, overQuota, c, "POST /v1/actors", `{"template": "probe", "ids": ["`+more+`"]}`)
		expect(t, overQuota, c, "POST /v1/actors/"+id+"/fork", `{"id": "`+more+`"}`)
	}
	refusal := r.e2b(t, 0, "POST /sandboxes", `{"templateID": "probe"}`, "X-Api-Key: "+acme.Token)
	if refusal.Status != http.StatusForbidden || !bytes.Contains(refusal.Body, []byte("quota of 101")) {
		t.Errorf("E2B's API answered %d %s", refusal.Status, refusal.Body)
	}
	rig.Check(t, acme.DeleteActor(t.Context(), id+"-0"))
	r.sandbox(t, acme.Token)
}

func TestUsageIsCountedAndAFullTenantMustDelete(t *testing.T) {
	t.Parallel()
	r := pair(t)
	acme := r.tenant(t, client.TenantSettings{})
	large, small := acme.actor(t, "large"), acme.actor(t, "small")
	began := time.Now().Truncate(time.Second)
	for range 2 {
		expect(t, "200", acme.Client, "POST "+client.ActorPath(large, "x?size=1000000"), strings.Repeat("x", 100_000))
		expect(t, "200", acme.Client, "POST /v1/actors/"+large+"/pause", "")
	}
	a, err := acme.Actor(t.Context(), large)
	rig.Check(t, err)
	u := a.Usage
	rightTraffic := u.Sent >= 2_000_000 && u.Sent < 2_500_000 && u.Received >= 200_000 && u.Received < 300_000
	if u.Wakes != 2 || u.CPU == 0 || u.Stored < 1<<20 || u.LastUse.Before(began) || !rightTraffic {
		t.Errorf("the usage is %+v", u)
	}

	expect(t, "200", r.admin(t), "PATCH /v1/tenants/"+acme.name, `{"quotas": {"stored_bytes": 1000000}}`)
	awaitFull := func(want bool) {
		poll.Eventually(t, func() error {
			if now, err := acme.Tenant(t.Context(), acme.name); err != nil || now.Full != want {
				return fmt.Errorf("the tenant is %+v: %v", now, err)
			}
			return nil
		})
	}
	awaitFull(true)
	expect(t, overQuota, acme.Client, "PUT /v1/actors/"+acme.name+"-more", `{"template": "probe"}`)
	expect(t, overQuota, acme.Client, "POST /v1/actors/"+large+"/snapshot", `{"name": "`+large+`"}`)
	rig.Equal(t, "a new template", client.Code(acme.derive(t, large, "probe", client.Spec{})), client.OverQuota)
	until(t, overQuota, acme.Client, "POST "+client.ActorPath(large, "x"))

	rig.Check(t, acme.DeleteActor(t.Context(), large))
	sum, err := acme.TenantUsage(t.Context(), acme.name)
	if err != nil || sum.Actors != 1 || sum.Stored != 0 || sum.CPU < u.CPU || sum.Sent < u.Sent {
		t.Errorf("after the deletion, the tenant's usage is %+v: %v", sum, err)
	}
	awaitFull(false)
	until(t, "200", acme.Client, "POST "+client.ActorPath(small, "x"))
}

// spinner computes for a third of a second in each request, and answers with each hundredth of a second in which it ran.
const spinner = `
import http.server as s, json, time
class H(s.BaseHTTPRequestHandler):
    def do_GET(self):
        ran, end = set(), time.process_time() + 0.33
        while time.process_time() < end:
            ran.add(int(time.time() * 100))
        self.send_response(200); self.end_headers(); self.wfile.write(json.dumps(list(ran)).encode())
s.HTTPServer(('', 8080), H).serve_forever()
`

func TestATenantsActorsTakeTurnsOnItsQuotaOfWorkers(t *testing.T) {
	t.Parallel()
	r := pair(t)
	acme := r.tenant(t, client.TenantSettings{Quotas: client.Quotas{Workers: new(int64(1))}})
	template := acme.name + "-spinner"
	rig.Check(t, rig.CreatePythonTemplate(t.Context(), acme.Client, template, client.Spec{Warm: true}, []byte(spinner)))
	var ids []string
	for i := range 6 {
		ids = append(ids, fmt.Sprint(acme.name, "-", i))
		rig.CreateActor(t.Context(), t, acme.Client, ids[i], template)
		rig.Check(t, acme.Resume(t.Context(), ids[i], fmt.Sprint("node-", 1+i%2)))
	}
	ran := make([][]int64, len(ids))
	var calls sync.WaitGroup
	for i, id := range ids {
		calls.Go(func() {
			rig.Check(t, json.Unmarshal(expect(t, "200", acme.Client, "GET "+client.ActorPath(id, ""), "").Body, &ran[i]))
		})
	}
	calls.Wait()
	// Two guests that take turns can share only the hundredth in which one stops and the other goes on.
	inMidTurn := map[int64]int{}
	for _, moments := range ran {
		for _, at := range moments {
			if slices.Contains(moments, at-1) && slices.Contains(moments, at+1) {
				inMidTurn[at]++
			}
		}
	}
	rig.Equal(t, "the most guests that ran at once", slices.Max(slices.AppendSeq([]int{0}, maps.Values(inMidTurn))), 1)
}

// It has its own cluster, since an actor that gave way to another test's would need one more wake for its reboot.
func TestUsageIsCountedUpToARebootAndADeletion(t *testing.T) {
	t.Parallel()
	acme := own(t, 2).tenant(t, client.TenantSettings{})
	id := acme.actor(t, "job")
	work := func() { expect(t, "200", acme.Client, "POST "+client.ActorPath(id, "x?size=1000000"), "") }
	work()
	expect(t, "200", acme.Client, "POST /v1/actors/"+id+"/reboot", "")
	a, err := acme.Actor(t.Context(), id)
	if err != nil || a.Usage.CPU == 0 {
		t.Errorf("after the reboot, the usage is %+v: %v", a.Usage, err)
	}
	work()
	rig.Check(t, acme.DeleteActor(t.Context(), id))
	poll.Eventually(t, func() error {
		if sum, err := acme.TenantUsage(t.Context(), acme.name); err != nil || sum.Wakes != 2 || sum.Sent < 2_000_000 || sum.Sent > 2_500_000 {
			return fmt.Errorf("after the deletion, the tenant's usage is %+v: %v", sum, err)
		}
		return nil
	})
}

func TestATenantThatMayReachTheInternetMayNameAPublicHost(t *testing.T) {
	t.Parallel()
	acme := pair(t).tenant(t, client.TenantSettings{})
	id := acme.actor(t, "a")
	rig.Check(t, acme.derive(t, acme.name+"-narrow", "probe", client.Spec{AllowEgress: []string{"api.example.com:443"}}))
	for entry, stored := range map[string]string{
		"api.example.com:443": "api.example.com.:443", "example.com.": "example.com.", "*.example.com": "*.example.com", "*:443": "*:443",
		"localhost": "", "localhost.": "", "db.Internal.": "", "10.0.0.1": "", "10.0.0.1.": "", "10.0.0.0/8": "",
	} {
		body := fmt.Sprintf(`{"allow_egress": [%q]}`, entry)
		if stored == "" {
			expect(t, forbidden, acme.Client, "PATCH /v1/actors/"+id, body)
		} else if got := expect(t, "200", acme.Client, "PATCH /v1/actors/"+id, body).Body; !strings.Contains(string(got), `["`+stored+`"]`) {
			t.Errorf("%s gave %s", entry, got)
		}
	}
}
