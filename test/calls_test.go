package test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// site stands in for a model. It is silent until the test lets it answer, and notes the path of each call.
type site struct {
	t    *testing.T
	port int
	// answer lets one call be answered for each value, and all of them once it is closed.
	answer chan struct{}

	mu     sync.Mutex
	calls  []string
	broken []string // broken has the calls whose guest went away before the answer.
}

func newSite(t *testing.T) *site {
	s := &site{t: t, answer: make(chan struct{})}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.note(&s.calls, r)
		select {
		case <-s.answer:
			fmt.Fprintln(w, "answer", r.URL.Path[1:])
		case <-r.Context().Done():
			s.note(&s.broken, r)
		}
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	s.port = server.Listener.Addr().(*net.TCPAddr).Port
	return s
}

func (s *site) note(list *[]string, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*list = append(*list, r.URL.Path[1:])
}

func (s *site) seen() (calls, broken []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.calls, s.broken
}

func (s *site) awaitCalls(n int) {
	s.t.Helper()
	poll.Eventually(s.t, func() error {
		if calls, _ := s.seen(); len(calls) < n {
			return fmt.Errorf("the site has had the calls %v, and not %d", calls, n)
		}
		return nil
	})
}

// admit lets an actor reach the site, and returns a command that calls it. The path is still to be added.
func (s *site) admit(a *actor) (curl string) {
	a.patch(fmt.Sprintf(`{"allow_egress": ["127.0.0.1:%d"]}`, s.port)).ok()
	return fmt.Sprintf("curl -sS http://169.254.7.1:%d/", s.port) // A guest finds its node's loopback at this address.
}

// inBackground starts a command that no request waits for, with its output in /tmp/out. /tmp/ended appears when it has ended.
func (a *actor) inBackground(command string) {
	a.t.Helper()
	a.run(fmt.Sprintf("(%s; touch /tmp/ended) >/tmp/out 2>&1 &", command))
}

func (a *actor) outputOnceEnded() string {
	a.t.Helper()
	return a.run("until [ -e /tmp/ended ]; do sleep 0.05; done; cat /tmp/out")
}

func TestAnOutboundCallIsAHoldAndStaysOutOfForks(t *testing.T) {
	t.Parallel()
	r := one.get(t)
	s := newSite(t)
	a := r.actor(t, probe)
	a.inBackground(s.admit(a) + "only")
	s.awaitCalls(1)
	a.awaitState("waiting")

	id := rig.NewName("child")
	_, err := r.Client(0).Fork(t.Context(), a.id, id)
	rig.Check(t, err)
	child := r.handle(t, id)
	defer child.delete()
	if out := child.outputOnceEnded(); !strings.Contains(out, "reset") {
		t.Errorf("the fork's copy of the call ended with %q", out)
	}

	close(s.answer)
	rig.Equal(t, "the source's output", a.outputOnceEnded(), "answer only")
	calls, broken := s.seen()
	rig.Equal(t, "the calls, and the broken ones", fmt.Sprint(calls, broken), "[only] []")
}

func TestAnOutboundCallHoldsOnlyWithinMaxBusy(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	a := one.get(t).actor(t, guest{"brief-calls", probe.script, client.Spec{MaxBusy: 15 * time.Second}})
	a.inBackground(s.admit(a) + "endless")
	s.awaitCalls(1)
	a.awaitState("asleep") // The site never answers.
}

// The guest makes one call after another, with no pause and no retry, and gets no request after the first.
func TestAnActorLeavesItsNodeBetweenTwoCalls(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 1, Args: withMemory("1GiB")})
	s := newSite(t)
	a := r.actor(t, probe)
	a.inBackground(fmt.Sprintf("i=0; until [ -e /tmp/stop ]; do %s$i; i=$((i+1)); done", s.admit(a)))

	answered := 0
	leave := func(how string, order func(from string) (wait func())) {
		s.awaitCalls(answered + 1)
		from := a.status().Node
		wait := order(from)
		// The next call reaches the site only from the other node, unless the order was slower than the answer.
		for node := from; node == from; node = a.status().Node {
			time.Sleep(time.Second)
			s.answer <- struct{}{}
			answered++
			s.awaitCalls(answered + 1)
		}
		wait()
		t.Logf("after %s, %d calls have been answered", how, answered)
	}
	leave("a move", func(from string) func() {
		to := "node-1"
		if from == to {
			to = "node-2"
		}
		reply := a.start("/resume?node="+to, "Torpor-Wait: 5m")
		return func() { reply().ok() }
	})
	leave("a drain", func(from string) func() {
		api(t, r.Client(0), http.MethodPost, "/v1/nodes/"+from+"/drain?streams=10m", "").ok()
		return func() {}
	})

	a.run("touch /tmp/stop")
	close(s.answer)
	out := a.outputOnceEnded()
	calls, broken := s.seen()
	var want []string
	for i, call := range calls {
		rig.Equal(t, "a call", call, fmt.Sprint(i))
		want = append(want, "answer "+call)
	}
	rig.Equal(t, "the broken calls", len(broken), 0)
	rig.Equal(t, "the guest's output", out, strings.Join(want, "\n"))
	rig.Equal(t, "the rollbacks", a.status().Rollbacks, 0)
}

// The node has RAM for fewer than the four actors. Each is in a call, and has a timer that ticks twice a second.
func TestWaitingActorsLeaveRAMWithTheirConnections(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: withMemory("1GiB")})
	s := newSite(t)
	var actors []*actor
	var outputs []func() string
	for i := range 4 {
		a := r.actor(t, probe)
		actors = append(actors, a)
		curl := s.admit(a)
		a.call("/log?keep=130&header=Torpor-Keep-Awake:1m", "Torpor-Wait: 5m").ok()
		// The second call comes from a timer, in a guest that may be out of RAM by then.
		command := fmt.Sprintf("%[1]sfirst-%[2]d & sleep 15; %[1]ssecond-%[2]d >/dev/null; wait", curl, i)
		if i%2 == 0 { // This one waits before its response has begun.
			conn := a.sendBody("/http/sh", []byte(command))
			outputs = append(outputs, func() string { return strings.TrimSpace(a.receive(conn).ok().seen().Output) })
		} else {
			a.inBackground(command)
			outputs = append(outputs, a.outputOnceEnded)
		}
		poll.Eventually(t, func() error {
			if calls, _ := s.seen(); !slices.Contains(calls, fmt.Sprint("first-", i)) {
				return fmt.Errorf("the site has had only %v", calls)
			}
			return nil
		})
	}
	s.awaitCalls(2 * len(actors))
	poll.Eventually(t, func() error {
		metrics := string(api(t, r.Client(0), http.MethodGet, "/metrics", "").ok().Body)
		if strings.Contains(metrics, "\ntorpor_parked_bytes 0\n") {
			return errors.New("no actor is parked")
		}
		return nil
	})
	rig.Equal(t, "the checkpoint of the one that has waited longest, in a request", actors[0].status().Checkpoint, 0)

	close(s.answer)
	for i, a := range actors {
		rig.Equal(t, "the output", outputs[i](), fmt.Sprint("answer first-", i))
		a.pause(client.DropAll)
	}
	for _, a := range actors { // At each request, the guest checks all the memory that it keeps.
		rig.Equal(t, "the rollbacks", a.call("/log", "Torpor-Wait: 5m").ok().rollbacks(), 0)
	}
	calls, broken := s.seen()
	rig.Equal(t, "the calls, and the broken ones", fmt.Sprint(len(calls), broken), "8 []")
}

// The node has RAM for a few of these guests, and none is ever quiet. Each makes its calls one after another, with no retry and no request.
func TestAgentsTakeTurnsInRAMAndRepeatNoCall(t *testing.T) {
	t.Parallel()
	const agents, callsEach = 10, 12
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 4, Args: withMemory("768MiB")})
	s := newSite(t)
	close(s.answer)
	var want []string
	var actors []*actor
	for i := range agents {
		a := r.actor(t, probe)
		actors = append(actors, a)
		curl := s.admit(a)
		a.call("/log?keep=30", "Torpor-Wait: 5m").ok()
		turn := fmt.Sprintf("(for n in $(seq %d); do %s%d-$n || break; sleep 1; done) >/tmp/out 2>&1 &", callsEach, curl, i)
		a.do(http.MethodPost, "/http/sh?header=Torpor-Keep-Awake:20s", []byte(turn), "Torpor-Wait: 5m").ok()
		for n := range callsEach {
			want = append(want, fmt.Sprintf("%d-%d", i, n+1))
		}
		poll.Eventually(t, func() error {
			if calls, _ := s.seen(); !slices.Contains(calls, fmt.Sprint(i, "-1")) {
				return fmt.Errorf("agent %d has made no call", i)
			}
			return nil
		})
	}
	for n := range want { // The test is patient for as long as there is progress.
		s.awaitCalls(n + 1)
	}
	calls, broken := s.seen()
	slices.Sort(want)
	rig.Equal(t, "the calls", fmt.Sprint(slices.Sorted(slices.Values(calls))), fmt.Sprint(want))
	rig.Equal(t, "the broken calls", len(broken), 0)
	for _, a := range actors {
		status := a.status()
		rig.Equal(t, "the rollbacks", status.Rollbacks, 0)
		t.Logf("%s is in epoch %d", a.id, status.Epoch)
	}
	metrics := string(api(t, r.Client(0), http.MethodGet, "/metrics", "").ok().Body)
	if strings.Contains(metrics, "\ntorpor_waiting_lowered_total 0\n") {
		t.Error("no actor had to leave RAM")
	}
}

// A move waits for a call in progress, and not for a connection that is only open.
func TestAnIdleGuestWithAnAnsweredConnectionPutsOffNoMove(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 2, Workers: 1, Args: withMemory("1GiB")})
	s := newSite(t)
	close(s.answer)
	a := r.actor(t, probe)
	s.admit(a)
	a.inBackground(fmt.Sprintf(`python3 -c "import http.client, time; c = http.client.HTTPConnection('169.254.7.1', %d); `+
		`c.request('GET', '/only'); c.getresponse().read(); open('/tmp/read', 'w'); time.sleep(1e6)"`, s.port))
	a.run("until [ -e /tmp/read ]; do sleep 0.05; done")
	time.Sleep(3 * time.Second) // The call is then no longer in use.

	to := "node-1"
	if a.status().Node == to {
		to = "node-2"
	}
	began := time.Now()
	a.start("/resume?node="+to, "Torpor-Wait: 5m")().ok()
	t.Log("the move took", time.Since(began))
	if took := time.Since(began); took > 100*time.Second {
		t.Errorf("the move took %v, as if the guest had yet to read its answer", took)
	}
}
