package listener

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/policy/mailbox"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// refused is the number of a request that newActorRig has refused.
const refused = -1

// newActorRig returns a rig that numbers requests as a router does for one actor. It does not serve yet.
// A request for /slow is kept from its answer until proceed is closed, and one for /linger from its end.
func newActorRig(t *testing.T) *rig {
	g := &rig{T: t, proceed: make(chan struct{})}
	var arrivals mailbox.Arrivals
	g.server = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := ConnOf(r)
		io.Copy(io.Discard, r.Body)
		c.Await(r.Context())
		n := refused
		g.mu.Lock()
		if arrivals.Admit(c.Arrival()) {
			g.count++
			n = g.count
		}
		g.mu.Unlock()
		c.Pass()
		if r.URL.Path == "/slow" {
			<-g.proceed
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(fmt.Sprint(n))))
		fmt.Fprint(w, n)
		if r.URL.Path == "/linger" {
			http.NewResponseController(w).Flush()
			<-g.proceed
		}
	})}
	var err error
	g.listener, err = Listen(t.Context(), "127.0.0.1:0", g.server)
	g.check(err)
	g.listener.maxBlocking = 1 << 60
	t.Cleanup(func() { g.server.Close() })
	return g
}

// numbers reads so many answers.
func (g *rig) numbers(c net.Conn, count int) []int {
	g.Helper()
	answers := bufio.NewReader(c)
	numbers := make([]int, count)
	for i := range numbers {
		resp, err := http.ReadResponse(answers, nil)
		g.check(err)
		body, err := io.ReadAll(resp.Body)
		g.check(err)
		_, err = fmt.Sscan(string(body), &numbers[i])
		g.check(err)
	}
	return numbers
}

func (g *rig) wantAll(c net.Conn, want ...int) {
	g.Helper()
	if got := g.numbers(c, len(want)); fmt.Sprint(got) != fmt.Sprint(want) {
		g.Errorf("they were numbered %v, want %v", got, want)
	}
}

// plainAndTLS runs a test on a rig that serves, with each kind of connection.
func plainAndTLS(t *testing.T, name string, test func(g *rig, dial func() net.Conn)) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprintf("%s, TLS %v", name, secure), func(t *testing.T) {
			t.Parallel()
			g := newActorRig(t)
			dial := func() net.Conn { return g.dial() }
			if secure {
				g.secure()
				dial = func() net.Conn { return g.shake(g.dial(), tls.VersionTLS13) }
			}
			go g.server.Serve(g.listener)
			test(g, dial)
		})
	}
}

// The first request has its place, and is slow to answer. The one that was sent behind it arrived well before the third.
func TestAPipelinedRequestIsNotOvertaken(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string][]string{
		"in one write":      {get("/slow") + get("/")},
		"in two":            {get("/slow"), get("/")},
		"with a large body": {get("/slow"), post("/", 10_000, "") + strings.Repeat("x", 10_000)},
	} {
		plainAndTLS(t, name, func(g *rig, dial func() net.Conn) {
			pipeline := g.say(dial(), writes...)
			g.want(g.say(dial(), get("/")), 2)
			close(g.proceed)
			g.wantAll(pipeline, 1, refused)
			g.want(g.say(pipeline, get("/")), 3)
		})
	}
}

func TestOnlyAPipelinedRequestThatWasOvertakenIsRefused(t *testing.T) {
	t.Parallel()
	plainAndTLS(t, "a pipeline with no later rival", func(g *rig, dial func() net.Conn) {
		pipeline := dial()
		g.want(g.say(pipeline, get("/")), 1)
		g.want(g.say(dial(), get("/")), 2)
		g.say(pipeline, get("/slow")+get("/"))
		g.say(pipeline, get("/"), get("/"))
		close(g.proceed)
		g.wantAll(pipeline, 3, 4, 5, 6)
	})
	plainAndTLS(t, "a client that waits for each answer", func(g *rig, dial func() net.Conn) {
		patient := g.say(dial(), get("/linger"))
		g.want(patient, 1)
		g.say(patient, get("/"))
		g.want(g.say(dial(), get("/")), 2)
		close(g.proceed)
		if n := g.numbers(patient, 1)[0]; n == refused {
			g.Error("a request that was not pipelined has been refused")
		}
	})
}

// In both cases the server is late, and takes a request for younger than it is. The request is then served after a later one.
func TestALateServerKnowsWhenEachRequestOfAConnectionArrived(t *testing.T) {
	inOrder := func(g *rig, earlier, later net.Conn) {
		var err error
		if n, m := g.numbers(earlier, 1)[0], g.numbers(later, 1)[0]; n > m && m != refused {
			err = fmt.Errorf("the earlier request was numbered %d, and the later one %d", n, m)
		}
		t := g.T
		knownbug.Expect(t, "NEW-230", err)
	}
	t.Run("it has yet to finish with an answer that the client has", func(t *testing.T) {
		g := newActorRig(t)
		go g.server.Serve(g.listener)
		first := g.say(g.dial(), get("/linger"))
		g.want(first, 1)
		g.say(first, get("/"))
		second := g.say(g.dial(), get("/"))
		close(g.proceed)
		inOrder(g, first, second)
	})
	t.Run("it has yet to read a request when another is pipelined behind it", func(t *testing.T) {
		g := newActorRig(t)
		first := g.say(g.dial(), get("/"))
		second := g.say(g.dial(), get("/"))
		g.say(first, get("/"))
		go g.server.Serve(g.listener)
		inOrder(g, first, second)
	})
}
