package listener

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/policy/mailbox"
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
		later := g.say(dial(), get("/"))
		close(g.proceed)
		g.want(patient, 2)
		g.want(later, 3)
	})
}

// In each case the server is late, and could take a request for younger than it is.
func TestALateServerKnowsWhenEachRequestOfAConnectionArrived(t *testing.T) {
	inOrder := func(g *rig, earlier, later net.Conn) {
		if n, m := g.numbers(earlier, 1)[0], g.numbers(later, 1)[0]; n > m && m != refused {
			g.Errorf("the earlier request was numbered %d, and the later one %d", n, m)
		}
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
	t.Run("TLS has both requests, and has given the server one", func(t *testing.T) {
		g := newActorRig(t)
		g.secure()
		reading := g.server.ConnState
		var once sync.Once
		g.server.ConnState = func(c net.Conn, state http.ConnState) {
			reading(c, state)
			if state == http.StateIdle && unwrap(c).number == 1 {
				once.Do(func() { <-g.proceed })
			}
		}
		go g.server.Serve(g.listener)
		first := g.say(g.shake(g.dial(), tls.VersionTLS13), get("/"))
		g.want(first, 1)
		g.say(first, get("/"))
		second := g.say(g.shake(g.dial(), tls.VersionTLS13), get("/"))
		g.say(first, get("/"))
		close(g.proceed)
		inOrder(g, first, second)
	})
}

func TestAFramingFindsTheEndOfAMessage(t *testing.T) {
	for _, message := range []string{
		get("/"),
		"GET / HTTP/1.1\nHost: x\n\n",
		post("/", 4, "") + "\r\n\r\n",
		"POST / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\na;x=y\r\n\r\n0\r\n\r\nabc\r\n0\r\nSum: 1\r\n\r\n",
		"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi",
		"HTTP/1.1 304 Not Modified\r\nContent-Length: 2\r\n\r\n",
	} {
		var f framing
		for i := range len(message) {
			f.feed([]byte{message[i]}, false)
			if f.atEnd() != (i == len(message)-1) {
				t.Errorf("atEnd is %v after %q", f.atEnd(), message[:i+1])
			}
		}
		f.feed([]byte(message+message), false)
		if f.begun != 3 || !f.atEnd() {
			t.Errorf("three times %q counts as %d", message, f.begun)
		}
	}
}

// If the answer seemed to end, the client's next bytes would be taken for a request, and would hold up all others.
func TestAnUpgradeLastsAsLongAsItsConnection(t *testing.T) {
	for _, rest := range []string{"\r\n", "Content-Length: 0\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n"} {
		for _, headOnly := range []bool{false, true} {
			var f framing
			f.feed([]byte("HTTP/1.1 101 Switching Protocols\r\n"+rest), headOnly)
			if f.atEnd() {
				t.Errorf("it has ended after %q", rest)
			}
		}
	}
}
