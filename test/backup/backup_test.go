package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/rig"
)

// keepBusy has each actor note the numbers from 0 on, with a save after each, until stop is called. acked counts its answers.
func (s site) keepBusy(ids []string) (acked []atomic.Int64, stop func()) {
	acked = make([]atomic.Int64, len(ids))
	var stopped atomic.Bool
	var callers sync.WaitGroup
	for i, id := range ids {
		callers.Go(func() {
			for n := 0; !stopped.Load(); n++ {
				resp, err := s.api.Call(s.t.Context(), id, http.MethodPost, fmt.Sprint(n), rig.Header("Torpor-Durable: true"), nil)
				if err != nil || resp.Err() != nil {
					s.t.Errorf("request %d to %s: %v %v", n, id, err, resp)
					return
				}
				acked[i].Add(1)
			}
		})
	}
	return acked, func() {
		stopped.Store(true)
		callers.Wait()
	}
}

func (s site) restore(dest string, nodes int, flags ...string) site {
	s.t.Helper()
	dir := rig.TempDir(s.t)
	s.torpor(append([]string{"backup", "restore", dest, "--dir", dir, "--secret-file", s.secret()}, flags...)...)
	restored := start(s.t, dir, nodes)
	restored.torpor("store", "check", "--dir", dir)
	return restored
}

func TestABackupOfBusyActorsRestoresThemWhole(t *testing.T) {
	t.Parallel()
	s := start(t, "", 3)
	ids := []string{s.actor("busy"), s.actor("busy"), s.actor("busy")}
	acked, stop := s.keepBusy(ids)
	defer stop()
	before := make([]int, len(ids))
	for i := range ids {
		soon.Until(func() bool { return acked[i].Load() >= 3 })
		before[i] = int(acked[i].Load())
	}
	dest := rig.TempDir(t)
	// At this rate the collector has several rounds in which to delete what the actors have dropped.
	s.torpor("backup", "create", dest, "--dir", s.Dir(), "--rate", "16MiB")
	stop()
	rig.Check(t, s.Stop())

	restored := s.restore(dest, 3)
	for i, id := range ids {
		r := restored.ask(id, "log", "")
		if len(r.Notes) < before[i] || !slices.Equal(r.Notes, r.Filed) || r.Notes[len(r.Notes)-1] != fmt.Sprint(len(r.Notes)-1) {
			t.Errorf("%s had %d answers before the backup, and came back with %v", id, before[i], r)
		}
	}
}

func TestARestoreBringsBackTheWholeClusterAndTellsOnlyOfRealLoss(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1, "--checkpoint-every", "1h")
	idle := s.actor("idle", "a", "b?header=Torpor-Timer:later=1h")
	s.torpor("actor", "snapshot", idle, "snap")
	s.torpor("actor", "fork", idle, "fork")
	s.torpor("actor", "pause", idle)
	s.as(client.Scope{Actor: idle})
	_, err := s.api.Do(t.Context(), http.MethodPut, "/v1/secrets/key", nil, strings.NewReader(`{"value": "v"}`))
	rig.Check(t, err)
	working := s.actor("working")
	session := s.api.Session(working)
	early, err := session.Call(t.Context(), http.MethodPost, "a?header=Torpor-Keep-Awake:10m", nil, nil) // Only the backup saves this.
	rig.Check(t, err)
	dest := rig.TempDir(t)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	late, err := session.Call(t.Context(), http.MethodPost, "b", nil, nil)
	rig.Check(t, err)
	rig.Check(t, s.Stop())

	r := s.restore(dest, 1)
	rig.Equal(t, "what the idle actor is said to have lost", fmt.Sprint(r.show(idle).Lost), "[]")
	if said := r.torpor("actor", "call", idle, "/log"); !strings.Contains(said, "any request after number 2,") {
		t.Errorf("the first call after the restore says: %s", said)
	}
	r.as(client.Scope{Actor: idle}).holds(idle, "a b")
	r.holds("fork", "a b")
	r.holds(working, "a")
	r.torpor("actor", "create", "new", "--template", "snap")
	r.holds("new", "a b")
	rig.Equal(t, "whether the timer is back", strings.Contains(r.torpor("actor", "timers", idle), "later"), true)
	rig.Equal(t, "whether the secret is back", strings.Contains(r.torpor("secret", "list"), "key"), true)

	// The session's client now finds the restored cluster at the old address.
	s.api.HTTP.Transport = &http.Transport{Proxy: func(*http.Request) (*url.URL, error) { return url.Parse(r.api.URL) }}
	_, err = session.Call(t.Context(), http.MethodPost, "c", nil, nil)
	lost, ok := errors.AsType[*client.RollbackError](err)
	if !ok || lost.Undid(early) || !lost.Undid(late) {
		t.Errorf("a session that had an answer after the backup got %v", err)
	}
	count := r.show(idle).Rollbacks
	rig.Check(t, r.Stop())
	if again := s.restore(dest, 1).show(idle).Rollbacks; again <= count {
		t.Errorf("a second restore has the count of rollbacks %d, and the first had %d", again, count)
	}
}

func TestBackupsAreIncrementalCheckedAndPruned(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1)
	dest := rig.TempDir(t)
	create := func(flags ...string) (made struct {
		Name  string
		Added int64 `json:"added_bytes"`
	}) {
		out := s.torpor(append([]string{"backup", "create", dest, "--dir", s.Dir(), "--json"}, flags...)...)
		rig.Check(t, json.Unmarshal([]byte(out[strings.Index(out, "{"):]), &made))
		return made
	}
	inDest := func(verb string, flags ...string) []string {
		return append([]string{"backup", verb, dest, "--secret-file", s.secret()}, flags...)
	}
	kept, gone := s.actor("kept", "a"), s.actor("gone", "a")
	s.torpor("actor", "pause", kept)
	s.torpor("actor", "pause", gone)
	first := create()
	withBoth := len(packsIn(t, dest))
	s.torpor("actor", "delete", gone)
	rig.Equal(t, "bytes that a second backup adds", create().Added, 0)

	for _, file := range packsIn(t, dest) {
		data, err := os.ReadFile(file)
		rig.Check(t, err)
		if strings.HasSuffix(file, "-0-1") { // This is a pack of the template.
			data[100]++
			rig.Check(t, os.WriteFile(file, data, 0o600))
		}
	}
	s.refuses("template probe", inDest("check")...)
	create("--reread")
	s.torpor(inDest("check")...)
	older := s.restore(dest, 1, "--backup", first.Name)
	older.holds(gone, "a")
	rig.Check(t, older.Stop())

	s.torpor(inDest("prune", "--keep", "1")...)
	if left := len(packsIn(t, dest)); left >= withBoth {
		t.Errorf("the prune left %d of %d packs", left, withBoth)
	}
	s.refuses("there is no backup", inDest("check", "--backup", first.Name)...)
	s.restore(dest, 1).holds(kept, "a")

	other := shared(t)
	s.refuses("another cluster", "backup", "create", dest, "--dir", other.Dir())
	s.refuses("store of a cluster", "backup", "create", localcluster.LoneStore(s.Dir()), "--dir", s.Dir())
	s.refuses("store of a cluster", "backup", "prune", localcluster.LoneStore(s.Dir()), "--keep", "1", "--secret-file", s.secret())
	s.refuses("another join secret", "backup", "restore", dest, "--dir", rig.TempDir(t), "--secret-file", other.secret())
	s.refuses("not empty", inDest("restore", "--dir", s.Dir())...)
	s.refuses("--keep", inDest("prune")...)
	s.refuses("holds no backup", "backup", "restore", rig.TempDir(t), "--dir", rig.TempDir(t), "--secret-file", s.secret())
}

func TestABackupInABucketRestoresIntoMembersAndServers(t *testing.T) {
	dest := storetest.S3(t) // It sets variables, so the test cannot be parallel.
	s := start(t, "", 2)
	id := s.actor("moved", "a")
	info := s.Info()
	join := []string{"--join", info.Role(localcluster.RoleRegistry)[0].Addr, "--secret-file", s.secret()}
	s.torpor(append([]string{"backup", "create", dest}, join...)...)
	restore := append([]string{"backup", "restore", dest}, join...)
	s.refuses("has a cluster already", restore...)

	ctx := rig.Context(t, rig.Patience)
	for _, p := range info.Processes {
		rig.Check(t, s.Signal(p.Name, syscall.SIGTERM))
		rig.Check(t, s.Wait(ctx, p.Name))
		if p.Role != localcluster.RoleNode {
			rig.Check(t, os.RemoveAll(p.Dir))
		}
	}
	startAll := func(role string) {
		for _, p := range info.Role(role) {
			rig.Check(t, os.RemoveAll(filepath.Join(p.Dir, "cache")))
			rig.Check(t, s.Restart(p.Name))
		}
		for _, p := range info.Role(role) {
			rig.Check(t, s.Ready(ctx, p.Name))
		}
	}
	startAll(localcluster.RoleRegistry)
	startAll(localcluster.RoleStore)
	s.torpor(restore...)
	startAll(localcluster.RoleNode)
	s.holds(id, "a")
}

func TestOneNodeGrowsIntoSeveralAndLosesNothing(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1)
	id := s.actor("grown", "a")
	s.torpor("actor", "expire", id, "100h")
	s.note(id, "b")
	before := s.show(id)
	rig.Check(t, s.Stop())

	grown := start(t, s.Dir(), 3)
	after := grown.show(id)
	rig.Equal(t, "rollbacks, losses and expiry", fmt.Sprint(after.Rollbacks, after.Lost, after.Expires), "0 [] "+before.Expires.String())
	rig.Equal(t, "the next seq", grown.note(id, "c").Number("Torpor-Seq"), 3)
	rig.Equal(t, "a repeat", grown.note(id, "b").Header.Get("Torpor-Replayed"), "true")
	grown.torpor("actor", "resume", id, "--node", "node-3")
	grown.holds(id, "a b c")
	grown.torpor("store", "check", "--dir", s.Dir())
	rig.Check(t, grown.Stop())
	start(t, s.Dir(), 0).holds(id, "a b c")
}
