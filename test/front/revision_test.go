package front

import (
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestARequestGoesOnlyToAnActorThatIsOlderThanItsRevision(t *testing.T) {
	t.Parallel()
	r := pair(t)
	c, id := r.admin(t), rig.NewName("revision")
	revisionOf := func(resp *client.Response) string { return "Torpor-Revision: " + resp.Header.Get("Torpor-Revision") }
	call := "POST " + client.ActorPath(id, "x")
	before := revisionOf(expect(t, "200", c, "GET /v1/revision", "", "Torpor-Revision: 0"))
	created := revisionOf(expect(t, "201", c, "PUT /v1/actors/"+id, `{"template": "probe"}`, before))

	other := r.as(t, 1, c.Token)
	for _, old := range []string{"Torpor-Revision: 0", before} {
		refusal := expect(t, "503 not_delivered", other, call, "", old)
		rig.Equal(t, "Retry-After", refusal.Header.Get("Retry-After"), "0")
		expect(t, "200", other, call, "", revisionOf(refusal))
	}
	expect(t, "200", other, call, "", created)
	expect(t, "400 bad_request", other, call, "", "Torpor-Revision: 7")
	rig.Equal(t, "the revision for a client that sent none", expect(t, "200", other, call, "").Header.Get("Torpor-Revision"), "")
	rig.Equal(t, "the requests that ran", len(r.notes(t, id)), 4)
}

func TestANewClientReachesANewActorWithAnyBody(t *testing.T) {
	t.Parallel()
	r := pair(t)
	for _, body := range []io.Reader{nil, strings.NewReader(strings.Repeat("x", 1<<20)), io.LimitReader(new(zeros), 10)} {
		id := r.actor(t, "new")
		resp, err := r.as(t, 1, r.Info().Token).Retrying().Do(t.Context(), http.MethodPost, client.ActorPath(id, "once"), nil, body)
		rig.Check(t, err)
		rig.Check(t, resp.Err())
		rig.Equal(t, "the requests that ran", strings.Join(r.notes(t, id), " "), "once")
	}
}

func TestASessionKeepsToItsActor(t *testing.T) {
	t.Parallel()
	r, ctx := pair(t), rig.Context(t, patience)
	admin, id := r.admin(t), r.actor(t, "session")
	s := admin.Session(id)
	_, err := s.Call(ctx, http.MethodPost, "/first", nil, nil)
	rig.Check(t, err)
	rig.Check(t, admin.DeleteActor(ctx, id))
	rig.Check(t, admin.CreateActor(ctx, id, "probe"))
	_, err = s.Call(ctx, http.MethodPost, "/second", nil, nil)
	rig.Equal(t, "the session's error", client.Code(err), client.NotFound)
	rig.Equal(t, "the requests that the next actor got", len(r.notes(t, id)), 0)
}

func TestEachRetryingClientIsStoppedOnceByARollback(t *testing.T) {
	t.Parallel()
	r := pair(t)
	id := r.actor(t, "rollback")
	call := "POST " + client.ActorPath(id, "x")
	first, second := r.admin(t).Retrying(), r.as(t, 1, r.Info().Token).Retrying()
	expect(t, "200", first, call, "")
	expect(t, "200", second, call, "")
	expect(t, "502 interrupted", r.admin(t), call+"?crash=exit", "")

	expect(t, "412 state_lost", first, call, "")
	expect(t, "200", first, call, "")
	expect(t, "412 state_lost", second, "POST /v1/actors/"+id+"/pause", "")
	expect(t, "200", second, call, "")

	t.Log("a client is not stopped by what it has asked for")
	_, err := first.Reboot(t.Context(), id)
	rig.Check(t, err)
	expect(t, "200", first, call, "")
	expect(t, "412 state_lost", second, call, "")
	rig.Check(t, first.DeleteActor(t.Context(), id))
	rig.Check(t, r.admin(t).CreateActor(t.Context(), id, "probe"))
	expect(t, "200", first, call, "")
}

func TestAClientIsStoppedByAClusterThatHasBeenPutBack(t *testing.T) {
	t.Parallel()
	r, ctx := own(t, 1), rig.Context(t, patience)
	id := r.actor(t, "back")
	backup := filepath.Join(rig.TempDir(t), "backup")
	restartAfter := func(meanwhile func() error) {
		rig.Check(t, r.Stop())
		rig.Check(t, meanwhile())
		rig.Check(t, r.Launch())
	}
	early, late := r.admin(t).Retrying(), r.admin(t).Retrying()
	expect(t, "200", early, "POST "+client.ActorPath(id, "kept"), "", "Torpor-Durable: true")
	expect(t, "200", late, "GET /v1/actors/"+id, "")
	restartAfter(exec.Command("cp", "-a", r.Options.Dir, backup).Run)
	expect(t, "200", late, "POST "+client.ActorPath(id, "lost"), "", "Torpor-Durable: true")
	restartAfter(func() error { return errors.Join(os.RemoveAll(r.Options.Dir), os.Rename(backup, r.Options.Dir)) })

	// The registry's revision passes any that the client has seen.
	for range 100 {
		r.token(t, client.Scope{Read: true}, 0)
	}
	expect(t, "200", early, "GET /v1/actors/"+id, "")
	expect(t, "400 bad_request", late, "GET /v1/actors?colour=red", "") // This answer must not make it forget what it has seen.
	for range 2 {
		_, err := late.Call(ctx, id, http.MethodPost, "/built-on-it", nil, nil)
		if e, ok := errors.AsType[*client.Error](err); !ok || !e.PutBack || e.Code != client.StateLost {
			t.Fatalf("the client that has lost an answer got %v", err)
		}
	}
	late.AcceptPutBack()
	expect(t, "200", late, "POST "+client.ActorPath(id, "next"), "")
	rig.Equal(t, "the requests that ran", strings.Join(r.notes(t, id), " "), "kept next")
}
