package test

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/rig"
)

var smallNodes = []string{"--node-memory", "1GiB", "--node-cache", "512MiB", "--checkpoint-every", "1h"}

// shown describes what an actor remembers, and whether its client has been told of any loss.
func shown(a *actor) string {
	r := a.call("/log", "Torpor-Wait: 20s")
	if r.Status != http.StatusOK {
		return fmt.Sprint(r.Status, " ", r.Header.Get("Torpor-Error"))
	}
	return fmt.Sprintf("notes %q, with Torpor-Rollbacks: %d", strings.Join(r.seen().Notes, " "), r.rollbacks())
}

func mustRemember(t *testing.T, when string, a *actor, notes string) {
	t.Helper()
	a.connect()
	if got := shown(a); !strings.HasPrefix(got, fmt.Sprintf("notes %q", notes)) {
		t.Errorf("%s, an actor whose durable writes are %q gives: %s", when, notes, got)
	}
}

// ends reports whether a process ends within some time.
func ends(t *testing.T, p localcluster.Process, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	return p.Wait(ctx) == nil
}

// This is TestRunningNodesRefuseMembersThatWerePutBack, except that the store comes back some seconds after the members.
func TestAFrozenNodeRefusesOldMembersThoughTheStoreIsLate(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 2, Args: smallNodes})
	members := r.Info().Role(localcluster.RoleRegistry)
	servers := r.Info().Role(localcluster.RoleStore)
	nodes := r.Info().Role(localcluster.RoleNode)
	older := r.actor(t, probe)
	r.signal(t, syscall.SIGSTOP, nodes[2:])
	putBack := copiedWhileRunning(t, r, members)

	newer := r.handle(t, "newer")
	for _, a := range []*actor{older, newer} {
		a.routers = a.routers[:1]
		a.put(probe.name).ok()
		a.call("/one", "Torpor-Durable: true").ok()
	}
	r.kill(t, slices.Concat(nodes[:2], members, servers)...)
	putBack()
	r.startAll(t, members...)
	r.signal(t, syscall.SIGCONT, nodes[2:])
	time.Sleep(20 * time.Second)
	r.startAll(t, servers...)

	if !ends(t, nodes[2], 30*time.Second) {
		t.Error("a node goes on with a registry that has forgotten durable writes")
		r.startAll(t, nodes[:2]...)
		t.Error("the other nodes start on that registry too")
		mustRemember(t, "before a rebuild", older, "one")
		mustRemember(t, "before a rebuild", newer, "one")
		r.kill(t, nodes...)
	}
	said, err := torpor(t, nil, "registry", "rebuild", "--dir", r.Dir())
	t.Log("the rebuild says:", said, err)
	r.startAll(t, nodes...)
	mustRemember(t, "after the command to rebuild", older, "one")
	mustRemember(t, "after the command to rebuild", newer, "one")
}

// catalogHolders returns the three store servers that hold the catalog.
func catalogHolders(t *testing.T, r *testCluster) (holders []localcluster.Process) {
	listed, err := roster.Load(r.node().Dir)
	rig.Check(t, err)
	keys, err := trust.New(trust.NewSecret()) // No server is called.
	rig.Check(t, err)
	st := roster.Open(keys, listed, slog.New(slog.DiscardHandler))
	defer st.Close()
	for _, s := range st.Servers().First(seaweed.CatalogGroup) {
		p, _ := r.Info().Process(s.Name)
		holders = append(holders, p)
	}
	return holders
}

// copyStores is copyFolders for store servers, whose data is in a folder that onDisk leaves out.
func copyStores(t *testing.T, r *testCluster, servers []localcluster.Process) (putBack func()) {
	r.signal(t, syscall.SIGSTOP, servers)
	defer r.signal(t, syscall.SIGCONT, servers)
	saved := rig.TempDir(t)
	for _, p := range servers {
		copyInto(t, saved, []string{p.Dir})
	}
	return func() {
		for _, p := range servers {
			rig.Check(t, os.RemoveAll(p.Dir))
			rig.Check(t, os.Rename(filepath.Join(saved, p.Name), p.Dir))
		}
	}
}

// Every confirmed byte is still on a store server, but that server is down for the moment.
func TestARebuildDoesNotTrustAStoreServerWithAnOldDisk(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ nodes, old int }{"two old and one down": {3, 2}, "one old and two down": {5, 1}} {
		t.Run(name, func(t *testing.T) {
			r := ownCluster(t, localcluster.Options{Nodes: c.nodes, Workers: 2, Args: smallNodes})
			members := r.Info().Role(localcluster.RoleRegistry)
			nodes := r.Info().Role(localcluster.RoleNode)
			older := r.actor(t, probe)
			holders := catalogHolders(t, r)
			old, down := holders[:c.old], holders[c.old:]
			putBack := copyStores(t, r, old)
			time.Sleep(5 * time.Second) // Nodes avoid a server that has just been silent.
			newer := r.actor(t, probe)
			older.call("/one", "Torpor-Durable: true").ok()
			newer.call("/one", "Torpor-Durable: true").ok()

			r.kill(t, slices.Concat(nodes, members, holders)...)
			putBack()
			emptied(t, r, members)()
			r.startAll(t, slices.Concat(members, old)...)
			said, err := torpor(t, nil, "registry", "rebuild", "--dir", r.Dir())
			t.Log("the rebuild says:", said, err)
			r.startAll(t, down...)
			if err != nil { // To refuse is right.
				_, err = torpor(t, nil, "registry", "rebuild", "--dir", r.Dir())
				rig.Check(t, err)
			}
			r.startAll(t, nodes...)
			mustRemember(t, "with every server up again", older, "one")
			mustRemember(t, "with every server up again", newer, "one")
		})
	}
}

// One member's machine was given up for lost, and the registry was rebuilt. Then its disk turns up again.
func TestAMembersDiskFromBeforeARebuildDoesNotStopTheCluster(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 2, Args: smallNodes})
	members := r.Info().Role(localcluster.RoleRegistry)
	nodes := r.Info().Role(localcluster.RoleNode)
	a := r.actor(t, probe)
	a.call("/one", "Torpor-Durable: true").ok()
	time.Sleep(time.Minute) // The first registry has lived longer than the second will have.

	r.kill(t, slices.Concat(nodes, members)...)
	putBack := copyFolders(t, r, members[:1])
	emptied(t, r, members)()
	r.startAll(t, members...)
	_, err := torpor(t, nil, "registry", "rebuild", "--dir", r.Dir())
	rig.Check(t, err)
	r.startAll(t, nodes...)
	a.connect()
	a.call("/two", "Torpor-Durable: true").ok()

	r.kill(t, members[0])
	putBack()
	r.startAll(t, members[0])
	for range 30 {
		time.Sleep(time.Second)
		for _, p := range members {
			if !p.Alive() { // systemd would do this.
				t.Log(p.Name, "has ended")
				rig.Check(t, r.Restart(p.Name))
			}
		}
	}
	mustRemember(t, "30 s after one member came back with an old disk", a, "one two")
	if t.Failed() {
		for _, p := range members {
			log, _ := os.ReadFile(p.Log())
			t.Logf("%s ends:\n%s", p.Name, log[max(0, len(log)-1500):])
		}
		r.kill(t, slices.DeleteFunc(nodes, func(p localcluster.Process) bool { return !p.Alive() })...)
	}
}

// linkedStore returns the options of one node that reaches its store, a bucket, through a proxy. direct is the
// same bucket without that. While the link is cut, each call fails at once, and the bucket's client does not repeat it.
func linkedStore(t *testing.T) (options localcluster.Options, direct string, cut, mend func()) {
	vars := &envOf{TB: t}
	direct = storetest.S3(vars)
	bucket, gateway, _ := strings.Cut(direct, "http://")
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gateway})
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	var isCut atomic.Bool
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isCut.Load() {
			http.Error(w, "the link is cut", http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(link.Close)
	options = localcluster.Options{Nodes: 1, Workers: 4, Args: append([]string{"--store", bucket + link.URL}, smallNodes...), Env: vars.env}
	return options, direct, func() { isCut.Store(true) }, func() { isCut.Store(false) }
}

func callE2B(t *testing.T, r *testCluster, method, path, body string) (status int, id string) {
	req, err := http.NewRequestWithContext(t.Context(), method, r.Info().Routers[0]+path, strings.NewReader(body))
	rig.Check(t, err)
	req.Close = true
	req.Header.Set("X-API-Key", r.Info().Token)
	resp, err := http.DefaultClient.Do(req)
	rig.Check(t, err)
	defer resp.Body.Close()
	var answer struct{ SandboxID string }
	_ = json.NewDecoder(resp.Body).Decode(&answer) // Some answers have no body.
	return resp.StatusCode, answer.SandboxID
}

// The store is out of reach for some seconds, and then the node's disk is put back.
// A call may be refused, but one that succeeds must stand.
func TestWhatIsConfirmedDuringAnOutageOfTheStoreOutlivesAnOldDisk(t *testing.T) {
	t.Parallel()
	options, _, cut, mend := linkedStore(t)
	r := ownCluster(t, options)
	admin := r.Client(0)
	doomed := r.actor(t, probe)
	limited := r.actor(t, probe)
	leaked, err := admin.CreateToken(t.Context(), client.Scope{Admin: true}, 0, "")
	rig.Check(t, err)
	_, id := callE2B(t, r, http.MethodPost, "/sandboxes", `{"templateID": "probe", "timeout": 600}`)
	sandbox := r.handle(t, id)
	sandbox.call("/work", "Torpor-Durable: true").ok()
	sandbox.pause(client.DropNothing)
	status, _ := callE2B(t, r, http.MethodPost, "/sandboxes/"+id+"/timeout", `{"timeout": 20}`)
	rig.Equal(t, "the status of setTimeout", status, http.StatusNoContent)
	time.Sleep(time.Second)
	putBack := copiedWhileRunning(t, r, []localcluster.Process{r.node()})

	cut()
	paused, _ := callE2B(t, r, http.MethodPost, "/sandboxes/"+id+"/pause", "{}") // This comes before the timeout can.
	if paused == http.StatusNotFound {
		t.Log("the sandbox's timeout ran out before its pause")
	}
	const brief = "Torpor-Wait: 5s"
	created := r.handle(t, "created")
	wasCreated := created.do(http.MethodPut, "", []byte(`{"template": "probe"}`), brief).Status == http.StatusCreated
	wasDeleted := doomed.do(http.MethodDelete, "", nil, brief).Status == http.StatusNoContent
	wasLimited := limited.do(http.MethodPatch, "", []byte(`{"memory": 134217728}`), brief).Status == http.StatusOK
	wasRevoked := admin.RevokeToken(t.Context(), leaked.ID) == nil
	secret, err := admin.Do(t.Context(), http.MethodPut, "/v1/secrets/key", nil, strings.NewReader(`{"value": "new"}`))
	rig.Check(t, err)

	r.kill(t, r.node())
	putBack()
	mend()
	r.startAll(t, r.node())
	for _, a := range []*actor{created, doomed, limited, sandbox} {
		a.connect()
	}
	if got := created.do(http.MethodGet, "", nil); wasCreated && got.Status != http.StatusOK {
		t.Errorf("a PUT got 201, and now the actor gives %d", got.Status)
	}
	if got := doomed.do(http.MethodGet, "", nil); wasDeleted && got.Status != http.StatusNotFound {
		t.Errorf("a DELETE got 204, and now the actor gives %d", got.Status)
	}
	if got := limited.do(http.MethodGet, "", nil); wasLimited && !strings.Contains(got.String(), "134217728") {
		t.Error("a PATCH got 200, and its limit is gone")
	}
	if _, err := client.New(r.Info().Routers[0], leaked.Token).Tokens(t.Context()); wasRevoked && err == nil {
		t.Error("an admin's token was revoked, and works again")
	}
	secrets, err := r.Client(0).Do(t.Context(), http.MethodGet, "/v1/secrets", nil, nil)
	rig.Check(t, err)
	if secret.Status == http.StatusCreated && !strings.Contains(string(secrets.Body), `"key"`) {
		t.Error("a secret got 201, and is gone")
	}
	time.Sleep(30 * time.Second)
	if got := sandbox.do(http.MethodGet, "", nil); paused == http.StatusNoContent && got.Status != http.StatusOK {
		t.Errorf("E2B's pause got 204, and the old timeout has deleted the sandbox with its durable write: %d", got.Status)
	}
}

// The faults are those of the test above.
func TestAnIDThatIsAnsweredDuringAnOutageOfTheStoreOutlivesAnOldDisk(t *testing.T) {
	t.Parallel()
	options, _, cut, mend := linkedStore(t)
	r := ownCluster(t, options)
	caller := r.actor(t, probe)
	caller.call("/one", "Torpor-Durable: true").ok()
	caller.pause(client.DropNothing)
	time.Sleep(time.Second)
	putBack := copiedWhileRunning(t, r, []localcluster.Process{r.node()})

	cut()
	once := caller.call("/pay", "Idempotency-Key: pay", "Torpor-Wait: 5s")

	r.kill(t, r.node())
	putBack()
	mend()
	r.startAll(t, r.node())
	caller.connect()
	again := caller.call("/pay", "Idempotency-Key: pay", fmt.Sprint("Torpor-Expect-Rollbacks: ", once.rollbacks()))
	if once.Status == http.StatusOK && again.Status == http.StatusOK && again.Header.Get("Torpor-Replayed") == "" {
		t.Errorf("one id ran twice, with seqs %d and %d, epochs %d and %d, and rollbacks %d and %d",
			once.seq(), again.seq(), once.epoch(), again.epoch(), once.rollbacks(), again.rollbacks())
	}
}

// The store is healthy throughout.
func TestAnAnsweredIDIsNotDeliveredAgainAfterARebuild(t *testing.T) {
	t.Parallel()
	options, _, _, _ := linkedStore(t)
	r := ownCluster(t, options)
	a := r.actor(t, probe)
	const requests = 25
	for i := range requests {
		a.call("/pay", fmt.Sprint("Idempotency-Key: pay-", i)).ok()
	}
	r.kill(t, r.node())
	emptied(t, r, []localcluster.Process{r.node()})()
	r.startAll(t, r.node())
	a.connect()
	var twice []int
	for i := range requests {
		if a.call("/pay", fmt.Sprint("Idempotency-Key: pay-", i)).Status == http.StatusOK {
			twice = append(twice, i)
		}
	}
	if len(twice) > 0 {
		t.Errorf("these ids were answered, and have been delivered a second time: %v", twice)
	}
}

// A lone node is cut off from its store, and a replacement is started on that store. Then the first node's link comes back.
func TestASupersededNodeHarmsNothingWhenItsLinkReturns(t *testing.T) {
	t.Parallel()
	for round := range 3 { // The first node looks for its successor once a second, so now and then it finds that in time.
		t.Run(fmt.Sprint("round ", round), func(t *testing.T) {
			options, direct, cut, mend := linkedStore(t)
			first := ownCluster(t, options)
			a := first.actor(t, probe)
			confirmed := "one two three"
			for note := range strings.FieldsSeq(confirmed) {
				a.call("/"+note, "Torpor-Durable: true").ok()
			}
			cut()

			options.Dir = rig.TempDir(t)
			options.Args = append([]string{"--store", direct}, smallNodes...)
			copyInto(t, options.Dir, []string{localcluster.SecretPath(first.Dir())})
			second := ownCluster(t, options)

			mend()
			briefly := rig.Context(t, 5*time.Second)
			for range 20 {
				got, err := a.try(briefly, http.MethodPost, "/http/more", nil, "Torpor-Durable: true", "Torpor-Wait: 2s")
				if err != nil || got.Status != http.StatusOK {
					break
				}
				confirmed += " more"
			}
			if !ends(t, first.node(), 5*time.Second) { // It would go on trying to save its actor.
				first.kill(t, first.node())
			}
			_ = first.Stop() // Stop may report the node.
			first.Running = nil

			if said, err := torpor(t, options.Env, "store", "check", "--dir", second.Dir()); err != nil {
				t.Errorf("the first node has deleted packs that the second needs: %s", said)
			}
			mustRemember(t, "on the second node", second.handle(t, a.id), confirmed)
		})
	}
}

// Nothing can be saved, so the store should not grow. Only repair may add to it, by one copy of the packs that the other survivor has.
func TestAnOutageOfTwoStoreServersDoesNotFillTheOthers(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 1, Args: smallNodes})
	template := r.template(t, probe)
	holders := catalogHolders(t, r)
	others := slices.DeleteFunc(r.Info().Role(localcluster.RoleStore), func(p localcluster.Process) bool {
		return slices.ContainsFunc(holders, func(h localcluster.Process) bool { return h.Name == p.Name })
	})
	size := func(server localcluster.Process) (catalog, packs int64) {
		rig.Check(t, filepath.WalkDir(filepath.Join(server.Dir, "volumes"), func(path string, e fs.DirEntry, err error) error {
			info, statErr := os.Stat(path)
			switch {
			case statErr != nil || e.IsDir():
			case strings.HasPrefix(e.Name(), fmt.Sprint(seaweed.CatalogVolume, ".")):
				catalog += info.Size()
			default:
				packs += info.Size()
			}
			return err
		}))
		return catalog, packs
	}
	r.signal(t, syscall.SIGSTOP, holders[1:])
	defer r.signal(t, syscall.SIGCONT, holders[1:])
	for batch := range 10 {
		var ids []string
		for i := range 1000 {
			ids = append(ids, fmt.Sprint("a-", batch, "-", i))
		}
		_ = r.Client(0).CreateActors(rig.Context(t, 10*time.Second), ids, template) // The call may rightly be left unconfirmed.
	}
	catalogBefore, packsBefore := size(holders[0])
	_, repairable := size(others[0])
	time.Sleep(time.Minute)
	catalog, packs := size(holders[0])
	if grown := catalog - catalogBefore + max(packs-packsBefore-repairable, 0); grown > 2<<20 {
		t.Errorf("in a minute with no calls at all, %s has grown by %d KiB", holders[0].Name, grown>>10)
	}
}

// Each fork's record repeats its source's limits, and one transaction writes them all.
func TestForkingAnActorWithALongAllowListDoesNotWedgeIt(t *testing.T) {
	t.Parallel()
	host := strings.Repeat("a", 60) + "." + strings.Repeat("b", 30) + ".invalid"
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: smallNodes})
	a := r.actor(t, guest{"listed", testdata("probe.py"), client.Spec{AllowEgress: []string{host}}})
	tenant, err := r.Client(0).CreateToken(t.Context(), client.Scope{Prefix: "actor-"}, 0, "")
	rig.Check(t, err)
	a.routers = []*client.Client{client.New(r.Info().Routers[0], tenant.Token)}
	a.do(http.MethodPatch, "", marshal(map[string]any{"allow_egress": slices.Repeat([]string{host}, 1024)})).ok()
	a.call("/one").ok()

	var ids []string
	for i := range 100 {
		ids = append(ids, fmt.Sprint("actor-fork-", i))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	forked, err := a.try(ctx, http.MethodPost, "/fork", marshal(map[string]any{"ids": ids}), "Torpor-Wait: 5s")
	if err != nil {
		t.Errorf("a fork with a wait of 5 s has no answer after 30 s: %v", err)
	} else {
		t.Log("the fork says:", forked)
	}
	if got := shown(a); !strings.HasPrefix(got, `notes "one"`) {
		t.Errorf("after the fork, its source gives: %s", got)
	}
	a.delete()
	if got := shown(r.actorOf(t, "listed")); !strings.HasPrefix(got, "notes") {
		t.Errorf("after the source has been deleted, another actor gives: %s", got)
	}
	if t.Failed() {
		r.kill(t, r.node())
	}
}

// Two machines are lost, each with a member and a store server. The rebuild is run before the new store servers are up.
func TestNewStoreServersCanJoinAfterARebuildHasFailedForLackOfThem(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 2, Args: smallNodes})
	members := r.Info().Role(localcluster.RoleRegistry)
	nodes := r.Info().Role(localcluster.RoleNode)
	lost := r.Info().Role(localcluster.RoleStore)[:2]
	a := r.actor(t, probe)
	a.call("/one", "Torpor-Durable: true").ok()

	r.kill(t, slices.Concat(nodes, members, lost)...)
	for _, p := range slices.Concat(members, lost) {
		rig.Check(t, os.RemoveAll(p.Dir))
	}
	r.startAll(t, members...)
	_, err := torpor(t, nil, "registry", "rebuild", "--dir", r.Dir(), "--without", lost[0].Name, "--without", lost[1].Name)
	mentions(t, err, "too few store servers serve") // It has begun, and cannot finish.

	for _, p := range lost {
		if err := r.Restart(p.Name); err != nil || ends(t, p, 10*time.Second) {
			log, _ := os.ReadFile(p.Log())
			t.Errorf("the new %s does not start: %s", p.Name, log)
		}
	}
	_, err = torpor(t, nil, "registry", "rebuild", "--dir", r.Dir())
	rig.Check(t, err)
	r.startAll(t, nodes...)
	mustRemember(t, "after the rebuild", a, "one")
}

// Each member's folder is copied at one instant, but not at the same instant as the others.
func TestUpRebuildsFromMembersThatWereCopiedOneAfterAnother(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 2, Args: smallNodes})
	members := r.Info().Role(localcluster.RoleRegistry)
	a := r.actor(t, probe)
	var putBack []func()
	for i := range members {
		putBack = append(putBack, copiedWhileRunning(t, r, members[i:i+1]))
		time.Sleep(2 * time.Second)
	}
	a.call("/one", "Torpor-Durable: true").ok()
	rig.Check(t, r.Stop())
	for _, restore := range putBack {
		restore()
	}
	rig.Check(t, r.Launch())
	mustRemember(t, "after the start", a, "one")
}
