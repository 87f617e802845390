package test

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// unborn returns a handle on an id that a fork will have.
func (a *actor) unborn() *actor {
	f := a.cluster.handle(a.t, rig.NewName("fork"))
	if a.cluster == one || a.cluster == four {
		a.t.Cleanup(func() { f.router().DeleteActor(context.Background(), f.id) }) // The test may have deleted it already.
	}
	return f
}

func (a *actor) forkInto(f *actor, header ...string) reply {
	a.t.Helper()
	return a.do(http.MethodPost, "/fork", marshal(map[string]string{"id": f.id}), header...)
}

func (a *actor) fork() *actor {
	a.t.Helper()
	f := a.unborn()
	rig.Equal(a.t, "a fork's status", a.forkInto(f).ok().Status, http.StatusCreated)
	return f
}

func (a *actor) delete() {
	a.t.Helper()
	a.do(http.MethodDelete, "", nil).ok()
}

func TestAForkIsANewActorWithItsSourcesState(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		first := a.call("/one", "Idempotency-Key: k").seen()
		pid := a.shell("sleep 1000 >/dev/null 2>&1 & echo $! | tee /tmp/pid").Output
		stream, err := a.router().Open(t.Context(), http.MethodGet, client.ActorPath(a.id, "/events"), headers(), nil)
		rig.Check(t, err)
		defer stream.Body.Close()
		events := bufio.NewReader(stream.Body)
		_, err = events.ReadString('\n')
		rig.Check(t, err)

		f, g := a.fork(), a.fork()
		if s := f.status(); s.Epoch != 0 || s.Checkpoint != 0 || s.State != "asleep" || s.Template != probe.name {
			t.Errorf("a new fork is %+v", s)
		}
		again := f.call("/two", "Idempotency-Key: k")
		seen := again.seen()
		rig.Equal(t, "the fork's notes", strings.Join(seen.Notes, " "), "one sh events two")
		rig.Equal(t, "its process", seen.Boot, first.Boot)
		rig.Equal(t, "its Torpor-Actor", seen.Header.Get("Torpor-Actor"), f.id)
		rig.Equal(t, "its first seq and epoch", [2]uint64{again.seq(), again.epoch()}, [2]uint64{1, 1})
		rig.Equal(t, "its background process", f.shell("kill -0 $(cat /tmp/pid) && cat /tmp/pid").Output, pid)
		if sibling := g.call("/two", "Idempotency-Key: k").seen(); sibling.Random == seen.Random {
			t.Error("two forks got the same bytes from the kernel's random source")
		}

		// The source's stream has been open all along, and ends cleanly.
		a.call("/stop").ok()
		_, err = io.Copy(io.Discard, events)
		rig.Check(t, err)
		a.noted("one sh events stop")
		rig.Equal(t, "the source's own repeat", a.call("/one", "Idempotency-Key: k").ok().Header.Get("Torpor-Replayed"), "true")

		a.delete()
		f.call("/stop").ok()
		f.pause(client.DropAll)
		f.move()
		rig.Equal(t, "the fork's own repeat", f.call("/two", "Idempotency-Key: k").seen().Random, seen.Random)
		grandchild := f.fork()
		f.delete()
		grandchild.pause(client.DropAll)
		grandchild.noted("one sh events two sh stop")
		rig.Equal(t, "Torpor-Rollbacks", grandchild.call("/log").rollbacks(), 0)
	})
}

func TestAForkWaitsItsTurn(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe).pinned()
		a.call("/log").ok()
		f := a.unborn()
		slow := a.send("/http/slow?sleep=2")
		time.Sleep(settle)
		fork := a.sendBody("/fork", marshal(map[string]string{"id": f.id}))
		time.Sleep(settle)
		for _, conn := range []net.Conn{a.send("/http/later"), fork, slow} {
			a.receive(conn).ok()
		}
		f.noted("slow")
	})
}

func TestForksOfASleeperAndTheirRefusals(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		stranger := r.actor(t, probe)
		blank := a.fork()
		rig.Equal(t, "the epoch of a source that never ran", a.status().Epoch, 0)
		rig.Equal(t, "Torpor-Woke-From", blank.call("/log").ok().wokeFrom(), "template")

		a.call("/one").ok()
		refused := a.unborn()
		a.forkInto(refused, "Torpor-Expect-Rollbacks: 7").refused(http.StatusPreconditionFailed, "state_lost")
		saved := a.pause(client.DropNothing)
		before := a.status()
		a.forkInto(refused, "Torpor-Expect-Rollbacks: 7").refused(http.StatusPreconditionFailed, "state_lost")
		a.forkInto(stranger).refused(http.StatusConflict, "conflict")
		a.forkInto(a).refused(http.StatusConflict, "conflict")
		refused.forkInto(a.unborn()).refused(http.StatusNotFound, "not_found")
		a.do(http.MethodPost, "/fork", marshal(map[string]any{"ids": []string{refused.id, stranger.id}})).refused(http.StatusConflict, "conflict")
		for _, body := range []string{``, `{}`, `{"id": "No"}`, `{"id": "a", "ids": ["b"]}`} {
			a.do(http.MethodPost, "/fork", []byte(body)).refused(http.StatusBadRequest, "bad_request")
		}
		refused.do(http.MethodGet, "", nil).refused(http.StatusNotFound, "not_found")

		forks := make([]*actor, 100)
		ids := make([]string, 100)
		for i := range forks {
			forks[i] = a.unborn()
			ids[i] = forks[i].id
		}
		var made client.Forked
		a.do(http.MethodPost, "/fork", marshal(map[string]any{"ids": ids}), "Idempotency-Key: all").ok().decode(&made)
		rig.Equal(t, "the checkpoint", made.Checkpoint, saved)
		if after := a.status(); after.Epoch != before.Epoch || after.State != "asleep" {
			t.Errorf("the source was woken: %+v", after)
		}

		rig.Equal(t, "where a fork wakes", strings.Join(forks[0].status().Group, " "), strings.Join(before.Group, " "))

		a.call("/two").ok()
		a.forkInto(forks[99]).refused(http.StatusConflict, "conflict")
		repeat := a.do(http.MethodPost, "/fork", marshal(map[string]any{"ids": ids}), "Idempotency-Key: all").ok()
		repeat.decode(&made)
		rig.Equal(t, "a repeat's status and checkpoint", [2]uint64{uint64(repeat.Status), made.Checkpoint}, [2]uint64{http.StatusOK, saved})
		forks[99].noted("one")
		forks[0].fork().noted("one") // This is a fork of a fork that never ran.
	})
}

func TestASnapshotOutlivesItsSourceAndItsTemplate(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		snapshot := func(a *actor) string {
			name := rig.NewName("snapshot")
			_, err := r.torpor(t, "actor", "snapshot", a.id, name)
			rig.Check(t, err)
			t.Cleanup(func() { a.router().DeleteTemplate(context.Background(), name) }) // The test may have deleted it already.
			return name
		}
		a := r.actor(t, probe)
		boot := a.call("/one", "Idempotency-Key: k").seen().Boot
		older := snapshot(a)
		if _, err := r.torpor(t, "actor", "snapshot", a.id, older); err == nil {
			t.Error("a second snapshot under one name has succeeded")
		}
		a.do(http.MethodPost, "/snapshot", marshal(map[string]string{"name": probe.name})).refused(http.StatusConflict, "conflict")
		a.delete()

		b := r.actorOf(t, older)
		rig.Equal(t, "the process", b.call("/two", "Idempotency-Key: k").seen().Boot, boot)
		newer, f := snapshot(b), b.unborn()
		_, err := r.torpor(t, "actor", "fork", b.id, f.id)
		rig.Check(t, err)
		b.delete()
		mentions(t, a.router().DeleteTemplate(t.Context(), older), "in use", f.id)
		f.noted("one two")
		f.delete()
		rig.Check(t, a.router().DeleteTemplate(t.Context(), older))
		r.actorOf(t, newer).noted("one two")
	})
}

func TestALimitedTokenCannotReachAnothersStateByForking(t *testing.T) {
	t.Parallel()
	r := one.get(t)
	admin := r.Client(0)
	template := r.template(t, probe)
	as := func(prefix string) *client.Client {
		token, err := admin.CreateToken(t.Context(), client.Scope{Prefix: prefix}, patience, "")
		rig.Check(t, err)
		return client.New(admin.URL, token.Token)
	}
	ours, theirs := rig.NewName("ours")+"-", rig.NewName("theirs")+"-"
	we, they := as(ours), as(theirs)
	forbidden := func(_ client.Forked, err error) { t.Helper(); mentions(t, err, "forbidden") }

	rig.Check(t, we.CreateActor(t.Context(), ours+"a", template))
	forbidden(we.Fork(t.Context(), ours+"a", ours+"b", theirs+"b"))
	forbidden(they.Fork(t.Context(), ours+"a", theirs+"b"))
	forbidden(we.Snapshot(t.Context(), ours+"a", theirs+"s"))
	forbidden(they.Snapshot(t.Context(), ours+"a", theirs+"s"))
	_, err := we.Snapshot(t.Context(), ours+"a", ours+"s")
	rig.Check(t, err)
	mentions(t, they.CreateActor(t.Context(), theirs+"a", ours+"s"), "forbidden")
	mentions(t, they.CreateActors(t.Context(), []string{theirs + "a"}, ours+"s"), "forbidden")
	mentions(t, they.DeleteTemplate(t.Context(), ours+"s"), "forbidden")
	mentions(t, as("pro").DeleteTemplate(t.Context(), template), "forbidden")

	rig.Check(t, we.CreateActor(t.Context(), ours+"b", ours+"s"))
	rig.Check(t, we.DeleteActor(t.Context(), ours+"a"))
	rig.Check(t, we.DeleteActor(t.Context(), ours+"b"))
	rig.Check(t, we.DeleteTemplate(t.Context(), ours+"s"))
}
