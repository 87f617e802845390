package front

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func (r *testCluster) signalAll(t *testing.T, role string, sig syscall.Signal) {
	t.Helper()
	for _, p := range r.Info().Role(role) {
		rig.Check(t, r.Signal(p.Name, sig))
	}
}

func (r *testCluster) kill(t *testing.T, name string) {
	t.Helper()
	rig.Check(t, r.Signal(name, syscall.SIGKILL))
	rig.Check(t, r.Wait(t.Context(), name))
}

func (r *testCluster) restart(t *testing.T, name string) {
	t.Helper()
	rig.Check(t, r.Restart(name))
	rig.Check(t, r.Ready(t.Context(), name))
}

func TestRevocationThroughFaults(t *testing.T) {
	t.Parallel()
	r := own(t, 2)
	missed := r.token(t, client.Scope{Read: true}, 0)
	kept := r.token(t, client.Scope{Read: true}, 0)
	const call = "GET /metrics" // This call needs no registry.
	expect(t, "200", r.as(t, 1, missed.Token), call, "")

	t.Log("a router that was down does not take a token that was revoked meanwhile")
	r.kill(t, "node-2")
	rig.Check(t, r.admin(t).RevokeToken(t.Context(), missed.ID))
	r.restart(t, "node-2")
	expect(t, unauthenticated, r.as(t, 1, missed.Token), call, "")
	expect(t, "200", r.as(t, 1, kept.Token), call, "")

	t.Log("a router that cannot reach the registry stops taking tokens that can be revoked")
	r.signalAll(t, localcluster.RoleRegistry, syscall.SIGSTOP)
	defer r.signalAll(t, localcluster.RoleRegistry, syscall.SIGCONT)
	until(t, "503 not_delivered", r.as(t, 1, kept.Token), call, "Torpor-Wait: 0s")
	expect(t, unauthenticated, r.as(t, 1, missed.Token), call, "")
	expect(t, "200", r.as(t, 1, r.Info().Token), call, "")
	r.signalAll(t, localcluster.RoleRegistry, syscall.SIGCONT)
	expect(t, "200", r.as(t, 1, kept.Token), call, "")
}

// lossy is a proxy to a router that passes each request on, and loses the answers to the first few.
// It always answers the methods that are spared, and an attempt that is refused for its series, since that has done nothing.
func lossy(t *testing.T, to *client.Client, lose *atomic.Int32, spared ...string) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		resp, err := to.Do(r.Context(), r.Method, r.RequestURI, r.Header, r.Body)
		if err != nil || !slices.Contains(spared, r.Method) && resp.Header.Get("Torpor-Series") == "" && lose.Add(-1) >= 0 {
			panic(http.ErrAbortHandler)
		}
		for name, values := range resp.Header {
			w.Header()[name] = values
		}
		w.WriteHeader(resp.Status)
		w.Write(resp.Body)
	}))
	t.Cleanup(s.Close)
	return s.URL
}

// delaying returns a retrying client whose first call with the given method breaks off. deliver sends that call on to the router.
func delaying(t *testing.T, to *client.Client, method string) (_ *client.Client, deliver func()) {
	late := make(chan func(), 1)
	var delayed atomic.Bool
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		send := func() (*client.Response, error) {
			return to.Do(t.Context(), r.Method, r.RequestURI, r.Header, bytes.NewReader(body))
		}
		if r.Method == method && !delayed.Swap(true) {
			late <- func() {
				_, err := send()
				rig.Check(t, err)
			}
			panic(http.ErrAbortHandler)
		}
		resp, err := send()
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		maps.Copy(w.Header(), resp.Header)
		w.WriteHeader(resp.Status)
		w.Write(resp.Body)
	}))
	t.Cleanup(s.Close)
	return client.New(s.URL, "").Retrying(), func() { (<-late)() }
}

func TestALateDeletionSparesTheNextActorOfItsID(t *testing.T) {
	t.Parallel()
	r, ctx := pair(t), rig.Context(t, patience)
	for _, existed := range []bool{true, false} {
		c, deliver := delaying(t, r.admin(t), http.MethodDelete)
		id := rig.NewName("late")
		if existed {
			rig.Check(t, c.CreateActor(ctx, id, "probe"))
		}
		rig.Check(t, c.DeleteActor(ctx, id))
		rig.Check(t, c.CreateActor(ctx, id, "probe"))
		deliver()
		if _, err := c.Actor(ctx, id); err != nil {
			t.Errorf("the first actor existed: %v, and the next one gave %v", existed, err)
		}
	}
}

// lateRequestAfter has a client delete an actor while an attempt at a request is on its way, and create make the next actor of that id.
func lateRequestAfter(t *testing.T, create func(ctx context.Context, same, other *client.Client, id string) error) {
	r, ctx := pair(t), rig.Context(t, patience)
	c, deliver := delaying(t, r.admin(t), http.MethodPost)
	id := rig.NewName("late")
	rig.Check(t, c.CreateActor(ctx, id, "probe"))
	_, err := c.Call(ctx, id, http.MethodPost, "/once", nil, nil)
	rig.Check(t, err)
	rig.Check(t, c.DeleteActor(ctx, id))
	rig.Check(t, create(ctx, c, r.admin(t), id))
	deliver()
	if notes := r.notes(t, id); len(notes) > 0 {
		t.Errorf("the next actor got %q", notes)
	}
	answer, err := c.Call(ctx, id, http.MethodPost, "/next", nil, nil)
	rig.Check(t, err)
	rig.Equal(t, "the error of the client's next request", answer.Header.Get("Torpor-Error"), "")
}

func TestALateRequestSparesTheNextActorOfItsID(t *testing.T) {
	lateRequestAfter(t, func(ctx context.Context, same, _ *client.Client, id string) error {
		return same.CreateActor(ctx, id, "probe")
	})
	lateRequestAfter(t, func(ctx context.Context, same, _ *client.Client, id string) error {
		return same.CreateActors(ctx, []string{id}, "probe")
	})
}

func TestALateRequestSparesAnActorThatAnotherClientHasMade(t *testing.T) {
	lateRequestAfter(t, func(ctx context.Context, _, other *client.Client, id string) error {
		return other.CreateActor(ctx, id, "probe")
	})
	lateRequestAfter(t, func(ctx context.Context, _, other *client.Client, id string) error {
		_, err := other.Fork(ctx, pair(t).actor(t, "source"), id)
		return err
	})
}

func TestALateCreationBringsNoActorBack(t *testing.T) {
	r, ctx := pair(t), rig.Context(t, patience)
	c, deliver := delaying(t, r.admin(t), http.MethodPut)
	id := rig.NewName("late")
	rig.Check(t, c.CreateActor(ctx, id, "probe"))
	rig.Check(t, c.DeleteActor(ctx, id))
	deliver()
	if _, err := c.Actor(ctx, id); client.Code(err) != client.NotFound {
		t.Errorf("the deleted actor gave %v", err)
	}
}

func TestNoLateCallUndoesALaterOne(t *testing.T) {
	t.Parallel()
	r, ctx := pair(t), rig.Context(t, patience)
	admin := r.admin(t)
	// Each case has a token of its own, whose series has not ended before the first attempt.
	late := func(method string) (*client.Client, func()) {
		return delaying(t, r.as(t, 1, r.token(t, client.Scope{Admin: true}, 0).Token), method)
	}

	c, deliver := late(http.MethodPost)
	id := rig.NewName("late")
	rig.Check(t, c.CreateActors(ctx, []string{id}, "probe"))
	rig.Check(t, admin.DeleteActor(ctx, id))
	deliver()
	_, err := admin.Actor(ctx, id)
	rig.Equal(t, "the actor that was deleted after a creation of many", client.Code(err), client.NotFound)

	c, deliver = late(http.MethodPatch)
	id = r.actor(t, "late")
	_, err = c.SetLimits(ctx, id, client.Limits{Memory: 512 << 20})
	rig.Check(t, err)
	_, err = admin.SetLimits(ctx, id, client.Limits{Memory: 768 << 20})
	rig.Check(t, err)
	deliver()
	a, err := admin.Actor(ctx, id)
	rig.Check(t, err)
	rig.Equal(t, "the limit on memory", a.Memory, 768<<20)

	c, deliver = late(http.MethodPost)
	_, err = c.Pause(ctx, id, client.DropNothing)
	rig.Check(t, err)
	expect(t, "200", admin, "POST "+client.ActorPath(id, "x?header=Torpor-Keep-Awake:10m"), "")
	deliver()
	a, err = admin.Actor(ctx, id)
	rig.Check(t, err)
	rig.Equal(t, "whether a pause has ended a later hold", a.State == "asleep", false)

	c, deliver = late(http.MethodDelete)
	setTimer := "POST " + client.ActorPath(id, "x?header=Torpor-Timer:t%3D1h")
	expect(t, "200", admin, setTimer, "")
	rig.Check(t, c.CancelTimer(ctx, id, "t"))
	expect(t, "200", admin, setTimer, "")
	deliver()
	timers, err := admin.Timers(ctx, id)
	rig.Check(t, err)
	rig.Equal(t, "timers", len(timers), 1)

	for path, create := range map[string][2]string{
		"/v1/secrets/" + id:   {"PUT /v1/secrets/" + id, `{"value": "v"}`},
		"/v1/templates/" + id: {"POST /v1/actors/" + id + "/snapshot", `{"name": "` + id + `"}`},
	} {
		c, deliver = late(http.MethodDelete)
		expect(t, "201", admin, create[0], create[1])
		expect(t, "204", c, "DELETE "+path, "")
		expect(t, "201", admin, create[0], create[1])
		deliver()
		expect(t, "204", admin, "DELETE "+path, "")
	}
}

func TestTheClientRepeatsOnlyWhatIsSafe(t *testing.T) {
	t.Parallel()
	r, ctx := pair(t), rig.Context(t, patience)
	var lose atomic.Int32
	c := client.New(lossy(t, r.admin(t), &lose), "").Retrying()
	id := rig.NewName("lossy")

	lose.Store(2)
	rig.Check(t, c.CreateActor(ctx, id, "probe"))
	lose.Store(2)
	resp, err := c.Call(ctx, id, http.MethodPost, "/once", nil, []byte("body"))
	rig.Check(t, err)
	if notes := r.notes(t, id); resp.Header.Get("Torpor-Replayed") != "true" || !slices.Equal(notes, []string{"once"}) {
		t.Errorf("the actor got %q, and the answer is %v", notes, resp.Header)
	}
	lose.Store(1)
	if _, err := c.Session(id).Call(ctx, http.MethodPost, "/?status=503", nil, nil); err != nil {
		t.Errorf("a guest's own 503 is %v", err)
	}
	lose.Store(1)
	streaming := client.New(lossy(t, r.admin(t), &lose, http.MethodGet), "").Retrying()
	_, err = streaming.Do(ctx, http.MethodPost, client.ActorPath(id, "stream"), nil, io.LimitReader(new(zeros), 10))
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Code != client.Unconfirmed || e.Key == "" {
		t.Errorf("a body that cannot be sent again: %v", err)
	}
	lose.Store(1)
	rig.Check(t, client.New(lossy(t, r.admin(t), &lose, http.MethodGet), "").Retrying().DeleteActor(ctx, id))
	rig.Equal(t, "whether the answer to the deletion was lost", lose.Load() <= 0, true)
	if err := c.DeleteActor(ctx, id); client.Code(err) != client.NotFound {
		t.Errorf("a second deletion: %v", err)
	}

	lose.Store(1)
	if _, err := c.CreateToken(ctx, client.Scope{Actor: id}, 0, ""); client.Code(err) != client.Unconfirmed {
		t.Errorf("a token whose answer was lost: %v", err)
	}
	tokens, err := c.Tokens(ctx)
	rig.Check(t, err)
	if made := len(slices.DeleteFunc(tokens, func(token client.Token) bool { return token.Actor != id })); made != 1 {
		t.Errorf("%d tokens were made", made)
	}
}

type zeros struct{}

func (*zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

func TestASessionThroughFaults(t *testing.T) {
	t.Parallel()
	r, ctx := own(t, 2, "--lease", "5s"), rig.Context(t, patience)
	id := r.actor(t, "session")
	routers := r.Info().Routers
	s := client.New(routers[0], r.Info().Token).Retrying(routers[1]).Session(id)

	// want is what the actor must have noted, going only by what the session has told.
	type ack struct {
		note   string
		answer *client.Response
	}
	var want []ack
	rollbacks := 0
	call := func(query string, header http.Header) {
		t.Helper()
		for {
			note := rig.NewName("n")
			answer, err := s.Call(ctx, http.MethodPost, note+query, header, nil)
			if lost, ok := errors.AsType[*client.RollbackError](err); ok {
				if _, err := s.Pause(ctx); client.Code(err) != client.StateLost && client.Code(err) != client.Unconfirmed {
					t.Fatalf("the session went on unasked: %v", err)
				}
				want = slices.DeleteFunc(want, func(a ack) bool { return lost.Undid(a.answer) })
				rollbacks++
				s.Accept(lost)
				continue
			}
			rig.Check(t, err)
			want = append(want, ack{note, answer})
			var got struct{ Notes []string }
			rig.Check(t, json.Unmarshal(answer.Body, &got))
			if !slices.EqualFunc(got.Notes, want, func(note string, a ack) bool { return note == a.note }) {
				t.Fatalf("the actor has %q, want %v", got.Notes, want)
			}
			return
		}
	}
	holder := func() string { return want[len(want)-1].answer.Header.Get("Torpor-Node") }
	other := map[string]string{"node-1": "node-2", "node-2": "node-1"}
	unsaved := "?header=Torpor-Keep-Awake:1h"

	call("", http.Header{"Torpor-Durable": {"true"}})
	_, err := s.Pause(ctx)
	rig.Check(t, err)
	t.Log("its router freezes")
	rig.Check(t, r.Signal("node-1", syscall.SIGSTOP))
	defer r.Signal("node-1", syscall.SIGCONT)
	call(unsaved, nil)
	rig.Check(t, r.Signal("node-1", syscall.SIGCONT))

	for range 2 {
		t.Log("the actor's node dies, with work unsaved")
		call(unsaved, nil)
		dead, before := holder(), rollbacks
		r.kill(t, dead)
		call(unsaved, nil)
		if rollbacks == before || holder() != other[dead] {
			t.Errorf("after %s died, %s answered, and the session told of no rollback", dead, holder())
		}
		r.restart(t, dead)
	}
}

// The lease is longer than the test's patience, so only the lifeline can end it.
func TestADeadNodeIsNotWaitedForAndAFrozenOneIs(t *testing.T) {
	t.Parallel()
	r := own(t, 2, "--lease", "1h")
	admin := r.admin(t)
	actorPath := "/v1/actors/" + r.actor(t, "lifeline")
	held := "POST " + actorPath + "/http/?header=Torpor-Keep-Awake:1h"
	expect(t, "200", admin, "POST "+actorPath+"/resume?node=node-2", "")
	expect(t, "200", admin, held, "")
	poll.Eventually(t, func() error {
		if !strings.Contains(string(send(t, admin, "GET /metrics", "").Body), "\ntorpor_lifelines 1\n") {
			return errors.New("node-1 has no lifeline")
		}
		return nil
	})

	r.Freeze(t, "node-2")
	defer r.Signal("node-2", syscall.SIGCONT)
	if resp := send(t, admin, held, "", "Torpor-Wait: 2s"); resp.Status == http.StatusOK {
		t.Errorf("%s answered for the frozen node", resp.Header.Get("Torpor-Node"))
	}
	rig.Check(t, r.Signal("node-2", syscall.SIGCONT))
	rig.Equal(t, "rollbacks after the stall", expect(t, "200", admin, held, "").Header.Get("Torpor-Rollbacks"), "0")

	r.kill(t, "node-2")
	until(t, "200", admin, held)
	rig.Equal(t, "the node after the death", expect(t, "200", admin, held, "").Header.Get("Torpor-Node"), "node-1")
}

// The copy of the registry is from before the revocation, and must not undo it.
func TestAnOldRegistryBringsNoTokenBack(t *testing.T) {
	t.Parallel()
	r := own(t, 1)
	restart := func(between func()) {
		t.Helper()
		rig.Check(t, r.Stop())
		between()
		rig.Check(t, r.Launch())
	}
	token, kept := r.token(t, client.Scope{Read: true}, 0), r.token(t, client.Scope{Read: true}, 0)
	folder := filepath.Join(r.Dir(), "node-1", "registry")
	old := filepath.Join(rig.Scratch(), rig.NewName("old"))
	restart(func() { rig.Check(t, os.CopyFS(old, os.DirFS(folder))) })
	expect(t, "200", r.as(t, 0, token.Token), "GET /v1/nodes", "")
	rig.Check(t, r.admin(t).RevokeToken(t.Context(), token.ID))
	restart(func() {
		rig.Check(t, os.RemoveAll(folder))
		rig.Check(t, os.Rename(old, folder))
	})
	expect(t, "200", r.as(t, 0, kept.Token), "GET /v1/nodes", "")
	expect(t, unauthenticated, r.as(t, 0, token.Token), "GET /v1/nodes", "")
	expect(t, "200", r.as(t, 0, r.token(t, client.Scope{Read: true}, 0).Token), "GET /v1/nodes", "")
}
