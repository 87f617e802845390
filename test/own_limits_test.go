package test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func (a *actor) patch(body string) reply {
	a.t.Helper()
	return a.do(http.MethodPatch, "", []byte(body))
}

// fits reports whether a process that touches so many MiB lives to say so.
func (a *actor) fits(mib int) bool {
	a.t.Helper()
	return a.shell(fmt.Sprintf(`python3 -c 'import time; x = b"x" * (%d << 20); time.sleep(1)'`, mib)).Exit == 0
}

func TestAnActorsOwnMemoryTakesEffectInEveryTier(t *testing.T) {
	t.Parallel()
	a := four.get(t).actor(t, cramped)
	boot := a.call("/log").seen().Boot
	rig.Equal(t, "the template's limit", a.status().Memory, 256<<20)
	for _, tier := range []string{"running", "memory", "remote"} {
		for _, mib := range []int{768, 256} {
			switch tier {
			case "memory":
				a.pause(client.DropNothing)
			case "remote":
				a.pause(client.DropAll)
			}
			var answer client.Actor
			a.patch(fmt.Sprintf(`{"memory": %d}`, mib<<20)).ok().decode(&answer)
			rig.Equal(t, "the limit in the answer", answer.Memory, int64(mib)<<20)
			rig.Equal(t, fmt.Sprintf("whether 500 MiB fit in %d, from %s", mib, tier), a.fits(500), mib > 500)
			rig.Equal(t, "what the guest is told", a.shell("awk '/MemTotal/ {printf $2}' /proc/meminfo").Output, fmt.Sprint(mib<<10))
		}
	}
	rig.Equal(t, "the guest's boot", a.call("/log").seen().Boot, boot)
	rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
}

func TestALimitBelowPid1IsRefusedEarlyAndCanBeTakenBack(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, probe)
	a.call("/grown?keep=100").ok()
	a.pause(client.DropAll)
	a.patch(fmt.Sprintf(`{"memory": %d}`, 64<<20)).ok()
	refusal := a.call("/refused").refused(http.StatusServiceUnavailable, "not_delivered")
	mentions(t, refusal.Err(), "raise its memory", "reboot")
	rig.Equal(t, "whether it was refused before its deadline", strings.Contains(string(refusal.Body), "needs_reboot"), true)

	a.patch(fmt.Sprintf(`{"memory": %d}`, 256<<20)).ok()
	a.noted("grown")
	rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
}

func TestLimitsAreGivenAtCreationAndInherited(t *testing.T) {
	t.Parallel()
	r := one.get(t)
	a := r.handle(t, rig.NewName("actor"))
	template := r.template(t, cramped)
	body := func(mib int) []byte {
		return fmt.Appendf(nil, `{"template": %q, "memory": %d, "cpus": 1}`, template, mib<<20)
	}
	rig.Equal(t, "the first PUT", a.do(http.MethodPut, "", body(768)).Status, http.StatusCreated)
	defer a.delete()
	rig.Equal(t, "the same again", a.do(http.MethodPut, "", body(768)).Status, http.StatusOK)
	rig.Equal(t, "one that names no limits", a.put(template).Status, http.StatusOK)
	mentions(t, a.do(http.MethodPut, "", body(512)).refused(http.StatusConflict, "conflict").Err(), "PATCH")
	rig.Equal(t, "the processors that it sees", a.shell("nproc").Output, "1\n")

	snapshot := rig.NewName("snapshot")
	_, err := a.router().Snapshot(t.Context(), a.id, snapshot)
	rig.Check(t, err)
	t.Cleanup(func() { rig.Check(t, r.Client(0).DeleteTemplate(context.Background(), snapshot)) })
	a.reboot()
	for _, heir := range []*actor{a, a.fork(), r.actorOf(t, snapshot)} {
		rig.Equal(t, "its memory", heir.status().Memory, 768<<20)
		heir.run(`python3 -c 'import time; x = b"x" * (500 << 20); time.sleep(1)'`)
	}

	for _, bad := range []string{`{}`, `{"memory": 1}`, `{"memory": 0}`, `{"memory": "1GiB"}`, `{"cpus": -1}`, `{"memry": 536870912}`,
		`{"allow_egress": ["http://x"]}`, `{"memory": 536870912, "processes": 5}`, `{"disk": 33554432}`} {
		a.patch(bad).refused(http.StatusBadRequest, "bad_request")
	}
	rig.Equal(t, "its memory after all those", a.status().Memory, 768<<20)
	api(t, a.router(), http.MethodPost, "/v1/actors", `{"template": "cramped", "ids": ["x"], "memory": 536870912}`).
		refused(http.StatusBadRequest, "bad_request")
}

func TestAnActorsDiskGrowsUnderItsProcesses(t *testing.T) {
	t.Parallel()
	r := one.get(t)
	const fill = "fallocate -l 700M /big; status=$?; rm /big; exit $status"
	a := r.actor(t, cramped)
	a.run(leaveFilesOpen)
	boot := a.call("/log").seen().Boot
	rig.Equal(t, "the status of a write that is too large", a.shell(fill).Exit, 1)
	a.patch(fmt.Sprintf(`{"disk": %d}`, 20<<30)).ok()
	for range 2 {
		a.run(fill)
		rig.Equal(t, "the size of a deleted file that is open", a.run("cat $(cat /work/path-of-gone) | wc -c"), fmt.Sprint(64<<20))
		a.pause(client.DropAll)
	}
	rig.Equal(t, "the guest's boot", a.call("/log").seen().Boot, boot)
	mentions(t, a.patch(fmt.Sprintf(`{"disk": %d}`, 10<<30)).refused(http.StatusBadRequest, "bad_request").Err(), "only grow")

	b := r.handle(t, rig.NewName("actor"))
	_, err := r.torpor(t, "actor", "create", b.id, "--template", r.template(t, cramped), "--disk", "2GiB")
	rig.Check(t, err)
	defer b.delete()
	b.run(fill)
}

func TestAnActorsShareOfTheProcessorsChangesAtOnce(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, probe)
	a.call("/log").ok()
	a.patch(`{"cpus": 0.1}`).ok()
	// A stall is a gap that a spinning process sees in its clock. At this share it is stopped for most of each 100 ms.
	var stalled float64
	fmt.Sscan(a.run(`python3 -c '
import time
start = last = time.monotonic()
stalled = 0
while last < start + 2:
    now = time.monotonic()
    stalled += now - last if now - last > 0.02 else 0
    last = now
print(stalled / (last - start))'`), &stalled)
	if stalled < 0.6 {
		t.Errorf("with a tenth of a processor, it was stopped for %.2f of the time", stalled)
	}
}

func TestAnActorsOwnEgressTakesEffectAtOnce(t *testing.T) {
	t.Parallel()
	hungUp := make(chan struct{})
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/open" {
			http.NewResponseController(w).Flush()
			<-r.Context().Done()
			close(hungUp)
		}
	}))
	defer site.Close()
	defer site.CloseClientConnections()
	port := site.Listener.Addr().(*net.TCPAddr).Port
	url := fmt.Sprint("http://169.254.7.1:", port) // A guest finds its node's loopback at this address.
	a := four.get(t).actor(t, probe)
	reaches := func() bool { return a.shell("curl -s "+url).Exit == 0 }

	rig.Equal(t, "whether it reaches the site at first", reaches(), false)
	a.patch(fmt.Sprintf(`{"allow_egress": ["127.0.0.1:%d"]}`, port)).ok()
	rig.Equal(t, "whether it reaches the site once allowed", reaches(), true)
	a.pause(client.DropAll)
	a.move()
	a.call("/hold?header=Torpor-Keep-Awake:10m").ok()
	a.run(fmt.Sprintf("curl -sN -D /tmp/head %s/open >/dev/null 2>&1 & until test -s /tmp/head; do sleep 0.1; done", url))
	a.patch(`{"allow_egress": []}`).ok()
	<-hungUp
	rig.Equal(t, "whether it reaches the site once forbidden", reaches(), false)
	rig.Equal(t, "allow_egress", len(a.status().AllowEgress), 0)
}

func TestOnlyAnAdminRaisesLimits(t *testing.T) {
	t.Parallel()
	r := four.get(t)
	online := guest{"online", probe.script, client.Spec{Memory: 256 << 20, CPUs: 1, AllowEgress: []string{"a.invalid", "b.invalid"}}}
	ctx := t.Context()
	admin := r.Client(0)
	template := r.template(t, online)
	id := rig.NewName("tenant")
	token, err := admin.CreateToken(ctx, client.Scope{Actor: id}, patience, "")
	rig.Check(t, err)
	tenant := client.New(r.Client(1).URL, token.Token).Retrying()
	more := []client.Limits{{Memory: 512 << 20}, {CPUs: 2}, {Disk: 8 << 30}, {AllowEgress: []string{"a.invalid", "localhost"}}}
	for _, limits := range more {
		mentions(t, tenant.CreateActorWithLimits(ctx, id, template, limits), "forbidden")
	}
	rig.Check(t, tenant.CreateActorWithLimits(ctx, id, template, client.Limits{AllowEgress: []string{"b.invalid"}}))
	a := r.handle(t, id)
	defer a.delete()

	for range 2 { // First the router makes the change, and then the actor's node.
		for _, limits := range append(more, client.Limits{AllowEgress: []string{"a.invalid"}}) {
			_, err := tenant.SetLimits(ctx, id, limits)
			mentions(t, err, "forbidden")
		}
		a.call("/hold?header=Torpor-Keep-Awake:10m").ok()
	}
	_, err = tenant.SetLimits(ctx, id, client.Limits{Memory: 128 << 20, AllowEgress: []string{}})
	rig.Check(t, err)
	_, err = tenant.Rescue(ctx, id)
	mentions(t, err, "forbidden")
	_, err = tenant.Reboot(ctx, id)
	rig.Check(t, err)

	// The empty list has now been from node to node, and must not have come to mean the template's.
	a.move()
	out, err := r.torpor(t, "actor", "limit", id, "--memory", "1GiB")
	rig.Check(t, err)
	if !strings.Contains(out, "1GiB of memory") || !strings.Contains(out, "may reach nothing") {
		t.Errorf("the command printed %q", out)
	}
}
