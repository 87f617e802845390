package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// settle is time for something that a client cannot see to reach a router.
const settle = 500 * time.Millisecond

func TestRequestReachesTheGuestUnchanged(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		body := make([]byte, 3<<20)
		rand.Read(body)
		for _, method := range []string{"GET", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "PROPFIND"} {
			for _, uri := range []string{"/", "/a/b?c=d&c=%20e", "/a%2Fb//c/../d/"} {
				got := a.do(method, "/http"+uri, body[:100], "X-Mine: kept").seen()
				rig.Equal(t, "the request", got.Method+" "+got.URI+" "+got.Header.Get("X-Mine"), method+" "+uri+" kept")
			}
		}
		rig.Equal(t, "HEAD", a.do(http.MethodHead, "/http/x", nil).Status, http.StatusOK)

		sum := fmt.Sprintf("%x", sha256.Sum256(body))
		rig.Equal(t, "a large body", a.do(http.MethodPost, "/http/x", body).seen().SHA256, sum)
		chunked, err := a.router().Do(t.Context(), http.MethodPost, client.ActorPath(a.id, "x"), headers(), io.MultiReader(bytes.NewReader(body)))
		rig.Check(t, err)
		rig.Equal(t, "a body of unknown length", reply{chunked, t}.seen().SHA256, sum)
		rig.Equal(t, "a large answer", len(a.call("/x?size=20000000").ok().Body), 20_000_000)

		for _, status := range []int{201, 302, 404, 503} {
			got := a.call(fmt.Sprintf("/x?status=%d&header=Set-Cookie:a&header=Set-Cookie:b", status))
			rig.Equal(t, "the guest's answer", fmt.Sprint(got.Status, got.Header["Set-Cookie"], got.Err()), fmt.Sprint(status, " [a b] <nil>"))
		}
	})
}

func TestHeaders(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		got := a.call("/x?sleep=0.2&header=Torpor-Keep-Awake:10m", "Torpor-Actor: forged", "Torpor-Epoch: 999", "Torpor-Seq: 999")
		inside := got.seen().Header
		for _, name := range []string{"Torpor-Epoch", "Torpor-Seq", "Idempotency-Key"} {
			if outside := got.Header.Get(name); outside == "" || outside == "999" || !slices.Equal(inside[name], []string{outside}) {
				t.Errorf("%s: the guest saw %q, and the client %q", name, inside[name], outside)
			}
		}
		rig.Equal(t, "Torpor-Actor", fmt.Sprint(inside["Torpor-Actor"]), "["+a.id+"]")
		if bytes.Contains(got.Body, []byte(r.Info().Token)) || inside["Authorization"] != nil {
			t.Errorf("the guest saw the token: %v", inside)
		}
		rig.Equal(t, "Torpor-Checkpoint", got.Header.Get("Torpor-Checkpoint"), "0")
		rig.Equal(t, "Torpor-Rollbacks", got.Header.Get("Torpor-Rollbacks"), "0")
		if _, ok := r.Info().Process(got.Header.Get("Torpor-Node")); !ok {
			t.Errorf("Torpor-Node is %q", got.Header.Get("Torpor-Node"))
		}
		timing := regexp.MustCompile(`^queue;dur=[\d.]+, lease;dur=[\d.]+, restore;dur=[\d.]+, actor;dur=([2-9]\d\d|\d{4,})[.\d]*$`)
		if !timing.MatchString(got.Header.Get("Server-Timing")) {
			t.Errorf("Server-Timing is %q, for a request of 200 ms", got.Header.Get("Server-Timing"))
		}

		next := a.call("/x").ok()
		if next.Header.Get("Idempotency-Key") == got.Header.Get("Idempotency-Key") {
			t.Error("two requests were given one id")
		}
	})
}

func TestGuestCannotForgeHeaders(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		path := "/x?header=Server-Timing:queue%3Bdur=777777"
		for _, name := range []string{"Torpor-Epoch", "torpor-checkpoint", "Torpor-Seq", "TORPOR-ROLLBACKS", "Torpor-Node", "Torpor-Woke-From",
			"Torpor-Error", "Torpor-Replayed", "Torpor-Anything", "Idempotency-Key"} {
			path += "&header=" + name + ":777777"
		}
		a := r.actor(t, probe)
		for range 2 { // The second is a replay.
			if got := a.call(path, "Idempotency-Key: k").ok(); strings.Contains(fmt.Sprint(got.Header), "777777") {
				t.Errorf("a forged header got out: %v", got.Header)
			}
		}
	})
}

func TestBadRequestsAreNotDelivered(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		for _, header := range []string{
			"Torpor-Wait: soon", "Torpor-Wait: -1s", "Torpor-Wait: 5m1s", "Torpor-Durable: perhaps",
			"Torpor-Expect-Rollbacks: few", "Torpor-Expect-Rollbacks: -1", "Idempotency-Key: " + strings.Repeat("k", 129),
		} {
			name, _, _ := strings.Cut(header, ":")
			mentions(t, a.call("/bad", header).refused(http.StatusBadRequest, "bad_request").Err(), name)
		}
		a.call("/bad", "X-Long: "+strings.Repeat("x", 100_000)).refused(http.StatusRequestEntityTooLarge, "too_large")
		a.call("/longest", "Torpor-Wait: 5m", "Idempotency-Key: "+strings.Repeat("k", 128)).ok()

		// The body is announced and never sent, so the refusal cannot race with it.
		never, _ := io.Pipe()
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, a.router().URL+client.ActorPath(a.id, "huge"), never)
		rig.Check(t, err)
		req.ContentLength, req.Header = 1<<40, headers("Authorization: Bearer "+r.Info().Token)
		resp, err := a.router().HTTP.Do(req)
		rig.Check(t, err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		rig.Check(t, err)
		answer := &client.Response{Status: resp.StatusCode, Header: resp.Header, Body: body}
		reply{answer, t}.refused(http.StatusRequestEntityTooLarge, "too_large")
		a.noted("longest")
	})
}

func TestReplay(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		const path = "/http/once?status=201&header=X-Mine:kept"
		first := a.do(http.MethodPost, path, []byte("body"))
		key := "Idempotency-Key: " + first.Header.Get("Idempotency-Key")
		rig.Equal(t, "Torpor-Replayed", first.Header.Get("Torpor-Replayed"), "")
		for _, between := range []func(){
			func() {},
			func() { a.pause(client.DropNothing) },
			func() { a.pause(client.DropAll) },
			func() { a.move() },
		} {
			between()
			for range a.routers {
				a.do(http.MethodPost, path, []byte("body"), key).replays(first)
			}
			a.do(http.MethodPut, path, []byte("body"), key).refused(http.StatusUnprocessableEntity, "key_reused")
			a.do(http.MethodPost, "/http/other", []byte("body"), key).refused(http.StatusUnprocessableEntity, "key_reused")
			a.do(http.MethodPost, path, []byte("other"), key).refused(http.StatusUnprocessableEntity, "key_reused")
		}
		a.noted("once")
		rig.Equal(t, "another actor's use of the id", fmt.Sprint(r.actor(t, probe).call("/mine", key).seen().Notes), "[mine]")
	})
}

func (r reply) replays(first reply) {
	r.t.Helper()
	rig.Equal(r.t, "Torpor-Replayed", r.Header.Get("Torpor-Replayed"), "true")
	if r.Status != first.Status || !bytes.Equal(r.Body, first.Body) {
		r.t.Errorf("the replay is %.100v, want %.100v", r, first)
	}
	for name, values := range first.Header {
		if name != "Date" {
			rig.Equal(r.t, "the replay's "+name, fmt.Sprint(r.Header[name]), fmt.Sprint(values))
		}
	}
}

func TestTheLast64AnswersAreKept(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		call := func(i int) reply { return a.call("/x?size=65536", fmt.Sprint("Idempotency-Key: ", i)) }
		a.call("/large?size=5000000", "Idempotency-Key: large").ok()
		var answers []reply
		for i := range 200 {
			answers = append(answers, call(i).ok())
		}
		a.pause(client.DropAll)
		for i, first := range answers {
			if again := call(i); i < len(answers)-64 && again.Err() != nil {
				again.refused(http.StatusConflict, "already_ran")
			} else {
				again.replays(first)
			}
		}
		a.call("/large?size=5000000", "Idempotency-Key: large").refused(http.StatusConflict, "already_ran")
		rig.Equal(t, "requests that ran", len(a.call("/log").seen().Notes), 201)
	})
}

func TestRacingRepeatsRunOnce(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		var racers []func() reply
		for range 16 {
			racers = append(racers, a.start("/http/once?sleep=0.2", "Idempotency-Key: k"))
		}
		originals := 0
		for _, wait := range racers {
			if got := wait(); got.Err() != nil {
				got.refused(http.StatusConflict, "already_ran")
			} else if got.Header.Get("Torpor-Replayed") == "" {
				originals++
			}
		}
		rig.Equal(t, "answers that were no replay", originals, 1)
		a.noted("once")
	})
}

func TestGuestCrash(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		saved := a.call("/saved", "Torpor-Durable: true", "Idempotency-Key: saved").ok()
		if saved.checkpoint() < saved.epoch() {
			t.Errorf("a durable answer in epoch %d names checkpoint %d", saved.epoch(), saved.checkpoint())
		}
		lost := a.call("/lost?header=Torpor-Keep-Awake:10m", "Idempotency-Key: lost", "Torpor-Expect-Rollbacks: 0").ok()
		a.call("/fatal?crash=exit", "Idempotency-Key: fatal").refused(http.StatusBadGateway, "interrupted")

		s := a.status()
		if s.Checkpoint < lost.checkpoint() || s.Checkpoint < saved.epoch() || s.Checkpoint >= lost.epoch() ||
			s.Rollbacks != 1 || len(s.Lost) != 1 {
			t.Fatalf("the status is %+v, after epoch %d was saved and %d lost", s, saved.epoch(), lost.epoch())
		}
		if l := s.Lost[0]; uint64(l.First) <= saved.seq() || uint64(l.First) > lost.seq() || uint64(l.Last) <= lost.seq() {
			t.Errorf("lost is %v, but %d was saved, and %d and the next were not", s.Lost, saved.seq(), lost.seq())
		}
		a.call("/stale", "Torpor-Expect-Rollbacks: 0", "Idempotency-Key: stale").refused(http.StatusPreconditionFailed, "state_lost")
		a.do(http.MethodPost, "/pause", nil, "Torpor-Expect-Rollbacks: 0").refused(http.StatusPreconditionFailed, "state_lost")

		next := a.call("/stale", "Torpor-Expect-Rollbacks: 1", "Idempotency-Key: stale").ok() // A refusal spends no id.
		if next.epoch() <= lost.epoch() || next.seq() <= uint64(s.Lost[0].Last) || next.rollbacks() != 1 {
			t.Errorf("after losing epoch %d and requests %v: %v", lost.epoch(), s.Lost, next.Header)
		}
		for range 2 { // The ids are first in the registry, and then in the checkpoint.
			a.call("/lost?header=Torpor-Keep-Awake:10m", "Idempotency-Key: lost").refused(http.StatusGone, "rolled_back")
			a.call("/fatal?crash=exit", "Idempotency-Key: fatal").refused(http.StatusGone, "rolled_back")
			if again := a.call("/saved", "Idempotency-Key: saved"); again.Err() != nil {
				again.refused(http.StatusConflict, "already_ran")
			} else {
				again.replays(saved)
			}
			paused := a.do(http.MethodPost, "/pause?drop=true", nil, "Torpor-Expect-Rollbacks: 1").ok()
			rig.Equal(t, "Torpor-Rollbacks of a pause", paused.rollbacks(), 1)
		}
		a.noted("saved stale")
	})
}

func TestCrashUnderAHoldIsARollback(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		a.call("/hold?crash=later&header=Torpor-Keep-Awake:10m", "Torpor-Durable: true")
		a.awaitState("asleep")
		a.awaitRollbacks(1)
	})
}

func TestAGuestThatExitsAtEveryWakeIsLeftAsleep(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, probe)
	a.call("/doom?crash=waking").ok()
	a.pause(client.DropMemory)
	time.Sleep(2 * time.Second) // The guest needs a gap in its clock that it can notice.
	a.await("a crash loop", func(s client.Actor) bool {
		if s.CrashLoop == nil {
			a.do(http.MethodPost, "/resume", nil, "Torpor-Wait: 2s")
			return false
		}
		rig.Equal(t, "the cause", s.CrashLoop.Cause, "the guest exited with status 5")
		rig.Equal(t, "rollbacks", s.Rollbacks, 0)
		return true
	})
}

func TestUnconfirmed(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 4, Workers: 1, Args: []string{"--lease", "30s"}})
	a := r.actor(t, probe)
	holder := a.call("/first?header=Torpor-Keep-Awake:10m").ok().Header.Get("Torpor-Node")
	stalled, _ := r.Info().Process(holder)
	a.routers = slices.DeleteFunc(a.routers, func(c *client.Client) bool { return c.URL == stalled.Router })

	rig.Check(t, stalled.Signal(syscall.SIGSTOP))
	doubt, err := a.try(t.Context(), http.MethodPost, "/http/once", nil, "Torpor-Wait: 2s", "Idempotency-Key: k")
	rig.Check(t, errors.Join(err, stalled.Signal(syscall.SIGCONT)))
	doubt.refused(http.StatusGatewayTimeout, "unconfirmed")

	a.call("/once", "Idempotency-Key: k").ok()
	a.noted("first once")
}

func TestHeldThenRefused(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		b := a.block()
		for wait, want := range map[string]time.Duration{"1s": time.Second, "": 10 * time.Second} {
			start := time.Now()
			a.call("/late", "Torpor-Wait: "+wait, "Idempotency-Key: k").refused(http.StatusServiceUnavailable, "not_delivered")
			if held := time.Since(start); held < want*9/10 {
				t.Errorf("it was held for %v, want %v", held, want)
			}
		}
		b.release()
		a.noted("socket block go")
		a.call("/late?header=Torpor-Keep-Awake:10m", "Idempotency-Key: k").ok()
		a.call("/slow?sleep=4", "Torpor-Wait: 3s").ok() // The deadline is for delivery, not for the answer.
		a.noted("socket block go late slow")
	})
}

func TestFullQueue(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe).pinned()
		b := a.block()
		ctx, giveUp := context.WithCancel(t.Context())
		refusals := make(chan reply, 2000)
		var clients sync.WaitGroup
		for range cap(refusals) {
			clients.Go(func() {
				if got, err := a.try(ctx, http.MethodPost, "/http/log", nil); err == nil {
					refusals <- got
				}
			})
		}
		(<-refusals).refused(http.StatusTooManyRequests, "overloaded")
		giveUp()
		clients.Wait()
		b.release()
		poll.Eventually(t, func() error { return a.call("/log").Err() })
	})
}

func TestOrder(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe).pinned()
		b := a.block()
		var conns []*net.TCPConn
		for _, path := range []string{"/http/1", "/http/2", "/http/gone", "/http/3", "/pause?drop=true", "/http/4", "/http/5"} {
			conns = append(conns, a.send(path))
			time.Sleep(settle)
		}
		// The router answers a client that has hung up, and so shows that it has noticed.
		rig.Check(t, conns[2].CloseWrite())
		a.receive(conns[2])
		time.Sleep(settle)
		b.release()
		var got []reply
		for _, conn := range slices.Delete(conns, 2, 3) {
			got = append(got, a.receive(conn).ok())
		}
		var p client.Paused
		got[3].decode(&p)
		if p.Checkpoint < got[2].epoch() || p.Checkpoint >= got[4].epoch() {
			t.Errorf("checkpoint %d is not between epochs %d and %d", p.Checkpoint, got[2].epoch(), got[4].epoch())
		}
		a.noted("socket block go 1 2 3 4 5")
	})
}

// Many clients call each actor through every router, and the actors take turns on the workers.
func TestMoreActorsThanWorkers(t *testing.T) {
	onEachOwn(t, 4, func(t *testing.T, r *testCluster) {
		const calls = 6
		waits := map[*actor][]func() reply{}
		for range max(25, 2*r.Options.Nodes*r.Options.Workers+1) {
			waits[r.actor(t, probe)] = nil
		}
		for i := range calls {
			for a := range waits {
				waits[a] = append(waits[a], a.start(fmt.Sprintf("/http/%s.%d?sleep=0.05", a.id, i)))
			}
			time.Sleep(settle)
		}
		for a, all := range waits {
			var got []reply
			for _, wait := range all {
				got = append(got, wait())
			}
			slices.SortFunc(got, func(x, y reply) int { return int(x.seq() - y.seq()) })
			var want []string
			for _, each := range got {
				s := each.seen()
				want = append(want, strings.TrimSuffix(s.URI[1:], "?sleep=0.05"))
				rig.Equal(t, a.id+": the notes, in the order of Torpor-Seq", fmt.Sprint(s.Notes), fmt.Sprint(want))
			}
		}
	})
}

func TestAHoldKeepsItsActorAwake(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1})
	a, rival := r.actor(t, probe), r.actor(t, probe)
	rival.call("/first").ok()
	a.call("/hold?after=1&header=Torpor-Keep-Awake:10m").ok()
	rival.call("/second?header=Torpor-Keep-Awake:10m").ok()
	rival.compute()
	a.awaitState("waiting")
	a.call("/log?until=after").ok()
	a.noted("hold after")
	rival.pause(client.DropNothing)

	a.pause(client.DropNothing) // The pause ends the hold.
	a.call("/brief?header=Torpor-Keep-Awake:2s").ok()
	rival.noted("first second")
	a.awaitState("asleep")
}
