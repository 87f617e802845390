package test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

var (
	forkKills   = flag.Int("fork-kills", 2, "how many times a node dies among forks")
	forkServers = flag.Bool("fork-servers", false, "have those forks use store servers, whose packs cannot be counted, and not a folder")
)

// member is what a client knows of one actor of a family, or of a snapshot.
type member struct {
	name  string
	notes []string // notes has every note that the actor may hold.
	// It holds at least so many of them: safe whatever happens, and sure unless it has had more rollbacks.
	safe, sure int
	rollbacks  uint64
}

// family is one client, which works on actors, forks them and deletes them, and goes on through any failure.
type family struct {
	t                 *testing.T
	routers           []*client.Client
	actors, snapshots []*member
	forks, doubts     *atomic.Int64
}

// insist repeats a call until its outcome is known.
func (f *family) insist(method, path string, body any, header ...string) (r reply, repeated bool) {
	f.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		h := headers(append(header, "Torpor-Wait: 5s")...)
		resp, err := f.routers[rand.N(len(f.routers))].Do(f.t.Context(), method, path, h, bytes.NewReader(marshal(body)))
		if err == nil && !slices.Contains([]string{"not_delivered", "overloaded", "unconfirmed"}, resp.Header.Get("Torpor-Error")) {
			return reply{resp, f.t}, repeated
		}
		repeated = true
		if time.Now().After(deadline) {
			f.t.Fatalf("%s %s: %v, %v", method, path, resp, err)
		}
	}
}

// work adds a note, and checks what the guest holds.
func (f *family) work(m *member) {
	f.t.Helper()
	for {
		note := rig.NewName("n")
		path := client.ActorPath(m.name, fmt.Sprintf("/%s?keep=%d", note, min(len(m.notes), 4)))
		r, _ := f.insist(http.MethodPost, path, nil, "Idempotency-Key: "+note)
		if slices.Contains([]string{"interrupted", "rolled_back", "already_ran"}, r.Header.Get("Torpor-Error")) {
			m.notes = append(m.notes, note)
			continue
		}
		got, least := r.seen().Notes, m.sure
		if r.rollbacks() != m.rollbacks {
			least = m.safe
		}
		// Past those, a crash may have lost any, and a later request then got in.
		rest := slices.DeleteFunc(slices.Clone(m.notes[least:]), func(n string) bool { return !slices.Contains(got, n) })
		if want := slices.Concat(m.notes[:least], rest, []string{note}); !slices.Equal(got, want) {
			f.t.Fatalf("%+v holds %v, with %d rollbacks", *m, got, r.rollbacks())
		}
		m.notes = got
		m.sure = len(got)
		m.rollbacks = r.rollbacks()
		return
	}
}

func (f *family) bear(source *member, call, field string) *member {
	f.t.Helper()
	m := &member{name: rig.NewName(call), notes: slices.Clone(source.notes)}
	r, repeated := f.insist(http.MethodPost, "/v1/actors/"+source.name+"/"+call, map[string]string{field: m.name}, "Idempotency-Key: "+m.name)
	if r.ok().rollbacks() == source.rollbacks {
		source.safe = source.sure
	}
	m.safe, m.sure = source.safe, source.safe
	if repeated && r.Status == http.StatusOK {
		f.doubts.Add(1)
	}
	f.forks.Add(1)
	return m
}

func (f *family) create(template *member) {
	f.t.Helper()
	m := *template
	m.name = rig.NewName("clone")
	m.notes = slices.Clone(m.notes)
	r, _ := f.insist(http.MethodPut, "/v1/actors/"+m.name, map[string]string{"template": template.name})
	r.ok()
	f.actors = append(f.actors, &m)
}

func (f *family) remove(path string) {
	f.t.Helper()
	if r, repeated := f.insist(http.MethodDelete, path, nil); !repeated || r.Status != http.StatusNotFound {
		r.ok()
	}
}

func (f *family) step() {
	f.t.Helper()
	i := rand.N(len(f.actors))
	m := f.actors[i]
	f.work(m)
	switch dice := rand.N(10); {
	case len(f.actors) > 3:
		f.remove("/v1/actors/" + m.name)
		f.actors = slices.Delete(f.actors, i, i+1)
	case dice < 2:
		r, _ := f.insist(http.MethodPost, "/v1/actors/"+m.name+"/pause?drop=true", nil)
		r.ok()
		fallthrough
	case dice < 8:
		f.actors = append(f.actors, f.bear(m, "fork", "id"))
	default:
		f.snapshots = append(f.snapshots, f.bear(m, "snapshot", "name"))
		f.create(f.snapshots[rand.N(len(f.snapshots))])
	}
}

func TestForksWhileNodesDie(t *testing.T) {
	t.Parallel()
	dir := rig.TempDir(t)
	args := []string{"--hurry", "--checkpoint-every", "1s", "--node-memory", "1GiB"}
	where := []string{}
	if !*forkServers {
		where = []string{"--store", filepath.Join(dir, "shared")}
	}
	r := ownCluster(t, localcluster.Options{Dir: dir, Nodes: 3, Workers: 3, Args: append(args, where...)})
	template := r.template(t, probe)
	packs := func() []string {
		names, err := filepath.Glob(filepath.Join(dir, "shared/packs/*/*"))
		rig.Check(t, err)
		return names
	}
	templates := packs()

	var forks, doubts atomic.Int64
	var families []*family
	var clients sync.WaitGroup
	working, stop := context.WithCancel(t.Context())
	defer clients.Wait()
	defer stop()
	for range 4 {
		f := &family{t: t, routers: r.handle(t, "").routers, forks: &forks, doubts: &doubts}
		f.create(&member{name: template})
		families = append(families, f)
		clients.Go(func() {
			defer stop() // The clients must also stop if the test fails.
			for working.Err() == nil {
				f.step()
			}
		})
	}

	// Each node is killed at a random moment, and its successor dies at a step of a fork.
	nodes := r.Info().Role(localcluster.RoleNode)
	for i := 0; i < *forkKills && working.Err() == nil; i++ {
		node := nodes[i%len(nodes)].Name
		step := []string{"fork", "commit", "packs", "cut"}[i%4]
		ctx, cancel := context.WithTimeout(working, patience)
		defer cancel()
		if err := r.Restart(node, "TORPOR_CRASH_AT="+step+":2"); err != nil && !strings.Contains(err.Error(), "ended at once") {
			t.Fatal(err)
		}
		for dead := false; !dead; { // The node gets no work unless the test asks for it.
			rig.Check(t, ctx.Err())
			bait := &family{t: t, routers: families[0].routers, forks: &forks, doubts: &doubts}
			bait.create(&member{name: template})
			m := bait.actors[0]
			_, _ = bait.routers[0].Do(ctx, http.MethodPost, "/v1/actors/"+m.name+"/resume?node="+node, nil, nil)
			bait.work(m)
			fork := bait.bear(m, "fork", "id")
			bait.remove("/v1/actors/" + m.name)
			bait.work(fork)
			bait.remove("/v1/actors/" + fork.name)
			glance, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
			dead = r.Wait(glance, node) == nil
			cancel()
		}
		rig.Check(t, r.Restart(node))
		rig.Check(t, r.Ready(ctx, node))
	}
	stop()
	clients.Wait()
	if t.Failed() {
		return
	}

	for _, f := range families {
		for _, s := range f.snapshots {
			f.create(s)
		}
		for _, m := range f.actors {
			reply, _ := f.insist(http.MethodPost, "/v1/actors/"+m.name+"/pause?drop=true", nil)
			reply.ok()
			f.work(m)
		}
	}
	_, err := torpor(t, nil, append([]string{"store", "check", "--dir", dir}, where...)...)
	rig.Check(t, err)
	t.Logf("%d forks and snapshots, of which %d were made by a call that got no answer", forks.Load(), doubts.Load())

	for _, f := range families {
		for _, m := range f.actors {
			f.remove("/v1/actors/" + m.name)
		}
		for _, s := range f.snapshots {
			f.remove("/v1/templates/" + s.name)
		}
	}
	poll.Eventually(t, func() error {
		if left := packs(); !slices.Equal(left, templates) {
			return fmt.Errorf("the store has %d packs, and had %d with only its template", len(left), len(templates))
		}
		return nil
	})
}
