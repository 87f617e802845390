package test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// api calls any path.
func api(t *testing.T, c *client.Client, method, path, body string) reply {
	t.Helper()
	resp, err := c.Do(t.Context(), method, path, nil, strings.NewReader(body))
	rig.Check(t, err)
	return reply{resp, t}
}

func (a *actor) put(template string) reply {
	a.t.Helper()
	return a.do(http.MethodPut, "", marshal(map[string]string{"template": template}))
}

func TestToken(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		for _, url := range r.Info().Routers {
			for _, token := range []string{"", "wrong", r.Info().Token + "x"} {
				c := client.New(url, token)
				for _, call := range []string{
					"PUT /v1/actors/new", "GET /v1/actors", "GET /v1/actors/ID", "DELETE /v1/actors/ID", "POST /v1/actors/ID/http/x",
					"POST /v1/actors/ID/pause", "POST /v1/actors/ID/resume", "GET /v1/templates", "PUT /v1/templates/new",
					"POST /v1/actors/ID/prefetch", "DELETE /v1/templates/probe", "GET /v1/nodes", "GET /metrics",
				} {
					method, path, _ := strings.Cut(strings.Replace(call, "ID", a.id, 1), " ")
					api(t, c, method, path, "").refused(http.StatusUnauthorized, "unauthenticated")
				}
				api(t, c, http.MethodGet, "/healthz", "").ok()
			}
		}
		a.noted("")
	})
}

func TestRegister(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		template := r.template(t, probe)
		a := r.handle(t, (rig.NewName("0") + strings.Repeat("-", 63))[:63])
		for _, call := range []string{"GET ", "DELETE ", "POST /http/x", "POST /pause", "POST /resume"} {
			method, path, _ := strings.Cut(call, " ")
			a.do(method, path, nil).refused(http.StatusNotFound, "not_found")
		}
		a.put("nothing").refused(http.StatusNotFound, "not_found")
		for _, body := range []string{"", "{", "{}", `{"template": 7}`} {
			a.do(http.MethodPut, "", []byte(body)).refused(http.StatusBadRequest, "bad_request")
		}
		rig.Equal(t, "the first PUT", a.put(template).Status, http.StatusCreated)
		rig.Equal(t, "the second PUT", a.put(template).Status, http.StatusOK)
		a.put(r.template(t, big)).refused(http.StatusConflict, "conflict")

		var fields map[string]any
		a.do(http.MethodGet, "", nil).ok().decode(&fields)
		wanted := map[string]any{
			"id":         a.id,
			"template":   template,
			"state":      "asleep",
			"node":       "",
			"epoch":      0,
			"checkpoint": 0,
			"rollbacks":  0,
			"lost":       []int{},
			"in_part":    []int{},
		}
		for name, want := range wanted {
			rig.Equal(t, name, string(marshal(fields[name])), string(marshal(want)))
		}
		rig.Equal(t, "Torpor-Woke-From after a GET", a.call("/x").ok().wokeFrom(), "template")

		for _, id := range []string{"Upper", "-dash", "under_score", "dot.dot", "a%2Fb", strings.Repeat("a", 64)} {
			mentions(t, r.handle(t, id).put(template).refused(http.StatusBadRequest, "bad_request").Err(), "lower-case")
		}
		api(t, a.router(), http.MethodGet, "/v1/nothing", "").refused(http.StatusNotFound, "not_found")
	})
}

func TestPaging(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		want := map[string]bool{}
		for range 25 {
			want[r.actor(t, probe).id] = true
		}
		var got []string
		for page, after := 0, ""; page == 0 || after != ""; page++ {
			actors, next, err := r.Client(page%r.Options.Nodes).Actors(t.Context(), after, 7)
			rig.Check(t, err)
			if len(actors) > 7 || next != "" && len(actors) == 0 {
				t.Fatalf("a page of %d, followed by %q", len(actors), next)
			}
			for _, a := range actors {
				if want[a.ID] { // Other tests have actors too.
					got = append(got, a.ID)
					rig.Equal(t, "its template and state", a.Template+" "+a.State, "probe asleep")
				}
			}
			after = next
		}
		rig.Equal(t, "the actors", fmt.Sprint(got), fmt.Sprint(slices.Sorted(maps.Keys(want))))
		api(t, r.Client(0), http.MethodGet, "/v1/actors?limit=&after=", "").ok()
		for _, limit := range []string{"many", "-1"} {
			api(t, r.Client(0), http.MethodGet, "/v1/actors?limit="+limit, "").refused(http.StatusBadRequest, "bad_request")
		}
	})
}

func TestDeleteAndCreateAgain(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		for _, leave := range []func(){
			func() {},
			func() { a.pause(client.DropNothing) },
			func() { a.call("/crash?crash=exit") },
		} {
			woke := a.call("/old", "Idempotency-Key: same")
			rig.Equal(t, "the notes", fmt.Sprint(woke.seen().Notes), "[old]")
			rig.Equal(t, "Torpor-Woke-From", woke.wokeFrom(), "template")
			rig.Equal(t, "Torpor-Replayed", woke.Header.Get("Torpor-Replayed"), "")
			rig.Equal(t, "Torpor-Rollbacks", woke.rollbacks(), 0)
			leave()
			rig.Equal(t, "DELETE", a.do(http.MethodDelete, "", nil).Status, http.StatusNoContent)
			for range a.routers {
				a.call("/gone").refused(http.StatusNotFound, "not_found")
			}
			rig.Equal(t, "PUT", a.put("probe").Status, http.StatusCreated)
		}
		a.noted("")
	})
}

func TestDeleteFences(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		b := a.block()
		waiting := a.start("/http/waiting")
		rig.Equal(t, "DELETE", a.do(http.MethodDelete, "", nil).Status, http.StatusNoContent)
		b.socket.send("go") // The guest may still hear it, but nothing that it says gets out.
		if text, err := b.socket.receive(); err == nil {
			t.Errorf("a deleted actor said %q", text)
		}
		b.reply().refused(http.StatusBadGateway, "interrupted")
		waiting().refused(http.StatusNotFound, "not_found")
	})
}

func TestPauseAndResume(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		a.pause(client.DropAll) // The actor has never run.
		last := a.call("/0").ok()
		for _, c := range []struct {
			drop client.Drop
			from string
		}{{client.DropNothing, "memory"}, {client.DropMemory, "disk"}, {client.DropAll, "remote"}} {
			saved := a.pause(c.drop)
			if saved < last.epoch() {
				t.Errorf("checkpoint %d does not hold epoch %d", saved, last.epoch())
			}
			rig.Equal(t, "a second pause", a.pause(c.drop), saved)
			s := a.status()
			rig.Equal(t, "the status", fmt.Sprint(s.State, s.Checkpoint), fmt.Sprint("asleep", saved))

			// Only the node that has the cache can wake it from there, and a busy one may send it elsewhere.
			woke := a.call("/" + c.from).ok()
			if c.drop == client.DropAll || woke.Header.Get("Torpor-Node") == last.Header.Get("Torpor-Node") {
				rig.Equal(t, "Torpor-Woke-From", woke.wokeFrom(), c.from)
			}
			rig.Equal(t, "Torpor-Checkpoint", woke.checkpoint(), saved)
			if woke.epoch() <= saved || woke.seq() <= last.seq() {
				t.Errorf("epoch %d and seq %d follow checkpoint %d and seq %d", woke.epoch(), woke.seq(), saved, last.seq())
			}
			last = woke
		}

		a.call("/hold?header=Torpor-Keep-Awake:10m").ok()
		rig.Equal(t, "Torpor-Rollbacks of a pause", a.do(http.MethodPost, "/pause?drop=true", nil).ok().Header.Get("Torpor-Rollbacks"), "0")
		a.do(http.MethodPost, "/resume", nil).ok()
		if from := a.call("/resumed").ok().wokeFrom(); from != "running" && from != "memory" {
			t.Errorf("after a resume it woke from %q", from)
		}
		for range a.routers {
			node := a.move()
			rig.Equal(t, "Torpor-Node", a.call("/log?header=Torpor-Keep-Awake:10m").ok().Header.Get("Torpor-Node"), node)
			rig.Equal(t, "the node", a.status().Node, node)
		}
		mentions(t, a.do(http.MethodPost, "/resume?node=nowhere", nil).Err(), "nowhere")
		a.do(http.MethodPost, "/pause?drop=perhaps", nil).refused(http.StatusBadRequest, "bad_request")
		a.noted("0 memory disk remote hold resumed")
		rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
	})
}

func TestPauseQueuesLikeARequest(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		b := a.block()
		a.do(http.MethodPost, "/pause", nil, "Torpor-Wait: 300ms").refused(http.StatusServiceUnavailable, "not_delivered")
		pause := a.start("/pause")
		last := b.release()
		var p client.Paused
		pause().ok().decode(&p)
		if p.Checkpoint < last.epoch() {
			t.Errorf("checkpoint %d does not hold epoch %d", p.Checkpoint, last.epoch())
		}
	})
}

func TestTemplatesAreListedAndDeleted(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		tree := tinyTree(t)
		a := r.fromCommand(t, "--rootfs", tree, "--", "/tiny", "8080")
		name := a.status().Template
		listed := func() bool {
			templates, err := a.router().Templates(t.Context())
			rig.Check(t, err)
			return slices.ContainsFunc(templates, func(each client.Template) bool { return each.Name == name })
		}
		create := func() error {
			_, err := r.torpor(t, "template", "create", name, "--rootfs", tree, "--", "/tiny", "8080")
			return err
		}
		rig.Equal(t, "listed", listed(), true)
		mentions(t, create(), name)
		api(t, a.router(), http.MethodDelete, "/v1/templates/"+name, "").refused(http.StatusConflict, "conflict")
		a.serves("/etc/motd", "first")

		a.do(http.MethodDelete, "", nil).ok()
		rig.Equal(t, "DELETE", api(t, a.router(), http.MethodDelete, "/v1/templates/"+name, "").Status, http.StatusNoContent)
		rig.Equal(t, "listed", listed(), false)
		api(t, a.router(), http.MethodDelete, "/v1/templates/"+name, "").refused(http.StatusNotFound, "not_found")
		a.put(name).refused(http.StatusNotFound, "not_found")

		// No router may remember the old template under the name.
		write(t, tree+"/etc/motd", []byte("second"))
		rig.Check(t, create())
		for range a.routers {
			a.put(name).ok()
			a.move()
			a.serves("/etc/motd", "second")
		}
	})
}

func TestNodesAndMetrics(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		host := a.call("/hold?header=Torpor-Keep-Awake:10m").ok().Header.Get("Torpor-Node")
		a.compute()
		var want []string
		for _, p := range r.Info().Role(localcluster.RoleNode) {
			want = append(want, p.Name)
		}
		for i, c := range a.routers {
			nodes, err := c.Nodes(t.Context())
			rig.Check(t, err)
			var got []string
			for _, n := range nodes {
				got = append(got, n.Name)
				if n.Workers != r.Options.Workers || n.FreeWorkers > n.Workers || n.Name == host && n.FreeWorkers == n.Workers {
					err = errors.Join(err, fmt.Errorf("%+v, while %s runs an actor", n, host))
				}
			}
			rig.Check(t, err)
			rig.Equal(t, "the nodes", fmt.Sprint(got), fmt.Sprint(want))

			metrics := api(t, c, http.MethodGet, "/metrics", "").ok()
			if want[i] == host && !bytes.Contains(metrics.Body, []byte("\ntorpor_wakes_total{from=\"template\"} ")) {
				t.Errorf("%s counts no wake: %v", host, metrics)
			}
		}
	})
}
