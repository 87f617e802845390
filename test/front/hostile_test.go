package front

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// rawConn is a connection on which a test writes what it likes.
type rawConn struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

// dialTCP connects to the ith router, and speaks no TLS.
func (r *testCluster) dialTCP(t *testing.T, i int) *rawConn {
	t.Helper()
	u, err := url.Parse(r.Info().Routers[i])
	rig.Check(t, err)
	c, err := net.DialTimeout("tcp", u.Host, patience)
	rig.Check(t, err)
	t.Cleanup(func() { c.Close() })
	rig.Check(t, c.SetDeadline(time.Now().Add(patience)))
	return &rawConn{c, t, bufio.NewReader(c)}
}

// dial speaks TLS if the router does.
func (r *testCluster) dial(t *testing.T, i int) *rawConn {
	t.Helper()
	w := r.dialTCP(t, i)
	if config := r.Client(i).HTTP.Transport.(*http.Transport).TLSClientConfig; config != nil {
		secure := tls.Client(w.Conn, config)
		rig.Check(t, secure.Handshake())
		w.Conn, w.in = secure, bufio.NewReader(secure)
	}
	return w
}

// say writes in the background, since the server may well stop reading.
func (w *rawConn) say(text string) *rawConn {
	go io.WriteString(w, text)
	return w
}

func (w *rawConn) write(text string) *rawConn {
	w.t.Helper()
	_, err := io.WriteString(w, text)
	rig.Check(w.t, err)
	return w
}

func (w *rawConn) answer() *client.Response {
	w.t.Helper()
	resp, err := http.ReadResponse(w.in, nil)
	rig.Check(w.t, err)
	if resp.StatusCode >= 400 {
		req, _ := http.NewRequest(http.MethodGet, "/", nil)
		rig.Check(w.t, conforms(req, resp))
	}
	body, err := io.ReadAll(resp.Body)
	rig.Check(w.t, err)
	return &client.Response{Status: resp.StatusCode, Header: resp.Header, Body: body}
}

func (w *rawConn) expect(want string) *rawConn {
	w.t.Helper()
	if resp := w.answer(); outcome(resp) != want {
		w.t.Errorf("got %s, want %s: %.300s", outcome(resp), want, resp.Body)
	}
	return w
}

// ends checks that the server says no more, and hangs up.
func (w *rawConn) ends() {
	w.t.Helper()
	rest, err := io.ReadAll(w.in)
	if timeout, ok := err.(net.Error); len(rest) > 0 || ok && timeout.Timeout() {
		w.t.Errorf("the connection went on: %.300q, %v", rest, err)
	}
}

// head returns the head of a request, without the empty line at its end.
func head(call, token string) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nTorpor-Wait: %v\r\n", call, token, patience)
}

func onEach(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	for name, r := range map[string]func(testing.TB) *testCluster{"http": pair, "https": secure} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, r(t))
		})
	}
}

func TestMalformedRequests(t *testing.T) {
	const bad, large = "400 bad_request", "413 too_large"
	onEach(t, func(t *testing.T, r *testCluster) {
		id := r.actor(t, "malformed")
		call := head("POST "+client.ActorPath(id, "bad"), r.Info().Token)
		put := head("PUT /v1/actors/"+id, r.Info().Token)
		smuggled := head("POST "+client.ActorPath(id, "smuggled"), r.Info().Token) + "\r\n"
		for name, c := range map[string][2]string{
			"no request line":     {bad, "hello\r\n\r\n"},
			"binary":              {bad, "\x00\xff\x16\x03\n\n"},
			"a bad escape":        {bad, "GET /%zz HTTP/1.1\r\nHost: x\r\n\r\n"},
			"another version":     {bad, "GET / HTTP/3.0\r\nHost: x\r\n\r\n"},
			"no host":             {bad, "GET /healthz HTTP/1.1\r\n\r\n"},
			"two hosts":           {bad, call + "Host: y\r\n\r\n"},
			"no colon":            {bad, call + "nonsense\r\n\r\n"},
			"a control character": {bad, call + "X: \x01\r\n\r\n"},
			"an odd expectation":  {bad, call + "Expect: miracles\r\n\r\n"},
			"a long path":         {large, "GET /" + strings.Repeat("a", 150_000) + " HTTP/1.1\r\n\r\n"},
			"a long header":       {large, call + "X: " + strings.Repeat("a", 150_000) + "\r\n\r\n"},
			"many headers":        {large, call + strings.Repeat("X: a\r\n", 2000) + "\r\n"},
			"a long body":         {large, call + "Content-Length: 1000000000000\r\n\r\n"},
			"a negative length":   {bad, call + "Content-Length: -1\r\n\r\n" + smuggled},
			"two lengths":         {bad, call + "Content-Length: 0\r\nContent-Length: 5\r\n\r\n" + smuggled},
			"length and chunks":   {bad, call + "Content-Length: 200\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n" + smuggled},
			"chunks and length":   {bad, call + "transfer-encoding: chunked\r\nCONTENT-LENGTH: 0\r\n\r\n0\r\n\r\n" + smuggled},
			"a space in the name": {bad, call + "Transfer-Encoding : chunked\r\n\r\n0\r\n\r\n" + smuggled},
			"another encoding":    {bad, call + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n" + smuggled},
			"chunks in HTTP/1.0": {bad, strings.Replace(call, "HTTP/1.1", "HTTP/1.0", 1) +
				"Connection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n" + smuggled},
			"a bad chunk":            {bad, call + "Transfer-Encoding: chunked\r\n\r\nzz\r\n" + smuggled},
			"a short chunk":          {bad, call + "Transfer-Encoding: chunked\r\n\r\n1\r\nabc\r\n0\r\n\r\n" + smuggled},
			"a bad chunk of JSON":    {bad, put + "Transfer-Encoding: chunked\r\n\r\n14\r\n{\"template\":\"probe\"}\r\nzz\r\n" + smuggled},
			"a body with no token":   {unauthenticated, head("PUT /v1/templates/x", "") + "Content-Length: 1000000000000\r\n\r\n"},
			"HTTP/2":                 {unauthenticated, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"},
			"a tunnel":               {"404 not_found", head("CONNECT 127.0.0.1:1", r.Info().Token) + "Connection: close\r\n\r\n"},
			"a question to the host": {"404 not_found", head("OPTIONS *", r.Info().Token) + "Connection: close\r\n\r\n"},
		} {
			t.Run(name, func(t *testing.T) {
				r.dial(t, 0).say(c[1]).expect(c[0]).ends()
				r.dial(t, 0).write("GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n").expect("200").say(c[1]).expect(c[0]).ends()
			})
		}
		// Behind another request, its head cannot be searched. It may be served, but nothing after it.
		r.dial(t, 0).write("GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n" + head("GET /v1/nodes", "") +
			"Content-Length: 200\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n" + smuggled).
			expect("200").expect(unauthenticated).ends()

		good := head("POST "+client.ActorPath(id, "good"), r.Info().Token) +
			"Transfer-Encoding: chunked\r\n\r\n13\r\n\r\nContent-Length: 1\r\n0\r\n\r\n"
		r.dial(t, 0).write(good).expect("200").write(good).expect("200")
		if notes := r.notes(t, id); fmt.Sprint(notes) != "[good good]" {
			t.Errorf("the actor got %q", notes)
		}
	})
}

func (r *testCluster) metric(t *testing.T, name string) float64 {
	t.Helper()
	found := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(expect(t, "200", r.admin(t), "GET /metrics", "").Body)
	if found == nil {
		t.Fatalf("there is no metric %s", name)
	}
	n, err := strconv.ParseFloat(string(found[1]), 64)
	rig.Check(t, err)
	return n
}

// No limit on time is tested for being kept: only that a client which never finishes gets its error in the end.
func TestSlowClients(t *testing.T) {
	t.Parallel()
	r := own(t, 1)
	id := r.actor(t, "slow")
	rig.Check(t, r.Stop())
	r.Options.Args = append(r.Options.Args, "--stall", "8s")
	rig.Check(t, r.Launch())

	token := r.Info().Token
	var all sync.WaitGroup
	defer all.Wait()
	for name, c := range map[string]struct{ first, then string }{
		"half a line":     {"GET /v1/no", ""},
		"half a head":     {head("GET /v1/nodes", token), ""},
		"an endless head": {head("GET /v1/nodes", "") + "X: ", "a"},
		"half a body":     {head("POST "+client.ActorPath(id, "slow"), token) + "Content-Length: 100000\r\n\r\na", ""},
		"a trickle":       {head("POST "+client.ActorPath(id, "slow"), token) + "Content-Length: 100000\r\n\r\n", "a"},
		"slow chunks":     {head("POST "+client.ActorPath(id, "slow"), token) + "Transfer-Encoding: chunked\r\n\r\n", "1\r\na\r\n"},
		"slow JSON":       {head("PUT /v1/actors/slow", token) + "Content-Length: 100000\r\n\r\n{", " "},
		"slow ids":        {head("POST /v1/actors", token) + "Content-Length: 100000\r\n\r\n{", " "},
		"a slow template": {head("PUT /v1/templates/slow", token) + "Content-Length: 100000\r\n\r\n{\"command\": [\"x\"]}\n", ""},
	} {
		all.Go(func() {
			t.Run(name, func(t *testing.T) {
				w := r.dial(t, 0).write(c.first)
				go func() {
					for err := error(nil); err == nil && c.then != ""; time.Sleep(200 * time.Millisecond) {
						_, err = io.WriteString(w, c.then)
					}
				}()
				resp := w.answer()
				w.ends()
				if outcome(resp) != "400 bad_request" || !regexp.MustCompile("too long|too slowly").Match(resp.Body) {
					t.Errorf("got %s: %s", outcome(resp), resp.Body)
				}
			})
		})
	}
	all.Go(func() { t.Run("silence", func(t *testing.T) { r.dial(t, 0).ends() }) })
	all.Go(func() {
		t.Run("a body that nobody wants", func(t *testing.T) {
			r.dial(t, 0).write(head("GET /healthz", "") + "Content-Length: 100\r\n\r\n").expect("200").ends()
		})
	})
	all.Go(func() {
		t.Run("a slow reader", func(t *testing.T) {
			w := r.dial(t, 0).write(head("GET "+client.ActorPath(id, "big?size=50000000"), token) + "\r\n")
			resp, err := http.ReadResponse(w.in, nil)
			rig.Check(t, err)
			poll.Eventually(t, func() error {
				if !strings.Contains(string(send(t, r.admin(t), "GET /metrics", "").Body), `"broken_off"} 1`) {
					return fmt.Errorf("its answer is still held")
				}
				return nil
			})
			if _, err := io.Copy(io.Discard, resp.Body); err == nil {
				t.Error("it got all of its answer")
			}
		})
	})
}

func TestACrowdIsBoundedAndShutsNobodyOut(t *testing.T) {
	t.Parallel()
	const bound = 64 << 20 // This is the bound for a node of this size.
	r := own(t, 1, "--node-memory", "1GiB", "--stall", "1h")
	id, token := r.actor(t, "crowd"), r.Info().Token
	call := head("POST "+client.ActorPath(id, "x"), token) + "\r\n"
	regular := r.dial(t, 0).write(call).expect("200")
	stream := r.dial(t, 0).write(head("GET "+client.ActorPath(id, "events"), token) + "\r\n")
	events, err := http.ReadResponse(stream.in, nil)
	rig.Check(t, err)

	// Together these send 400 MB, none of which the server could finish with.
	half := "GET / HTTP/1.1\r\nX: " + strings.Repeat("x", 100_000)
	for i := range 4000 {
		io.WriteString(r.dialTCP(t, 0), half) // The server may hang up.
		if i%500 == 0 {
			regular.write(call).expect("200")
		}
	}
	if closed := r.metric(t, "torpor_crowd_closed_total"); closed == 0 {
		t.Error("no connection was closed")
	}
	if heap := r.liveHeap(t); heap > 4*bound {
		t.Errorf("the node's heap has %d MB", heap>>20)
	}
	regular.write(head("POST "+client.ActorPath(id, "stop"), token) + "\r\n").expect("200")
	if _, err := io.Copy(io.Discard, events.Body); err != nil {
		t.Errorf("the stream was cut: %v", err)
	}
}

// liveHeap returns the bytes that the first node's heap has after a collection.
func (r *testCluster) liveHeap(t *testing.T) int {
	t.Helper()
	c := r.Client(0) // This call is not in the spec.
	defer c.HTTP.CloseIdleConnections()
	found := regexp.MustCompile(`# HeapAlloc = (\d+)`).FindSubmatch(send(t, c, "GET /debug/pprof/heap?gc=1&debug=1", "").Body)
	n, err := strconv.Atoi(string(found[1]))
	rig.Check(t, err)
	t.Logf("the heap has %d MB", n>>20)
	return n
}

func TestOneTokenCannotStarveTheOthers(t *testing.T) {
	t.Parallel()
	r := own(t, 1, "--node-memory", "1GiB", "--stall", "1h") // Such a node has 160 MiB for requests.
	victim := r.actor(t, "victim")
	hog := r.token(t, client.Scope{Prefix: "hog-"}, 0).Token

	// Each holds 8 MiB, for want of its last byte, until the router refuses.
	refused := make(chan *rawConn, 40)
	for range cap(refused) {
		w := r.dial(t, 0)
		io.WriteString(w, head("POST "+client.ActorPath("hog-1", "x"), hog)+"Content-Length: 8388608\r\n\r\n"+strings.Repeat("x", 8<<20-1))
		go func() {
			w.in.Peek(1)
			refused <- w
		}()
	}
	for range cap(refused) - 10 {
		(<-refused).expect("429 overloaded")
	}
	if held := r.metric(t, "torpor_request_bytes"); held > 81<<20 {
		t.Errorf("the router holds %v bytes for one token", held)
	}
	other := r.as(t, 0, r.token(t, client.Scope{Actor: victim}, 0).Token)
	expect(t, "200", other, "POST "+client.ActorPath(victim, "x"), strings.Repeat("x", 32<<20))
	expect(t, "200", r.admin(t), "POST "+client.ActorPath(victim, "x"), strings.Repeat("x", 32<<20))
}

// A busy client may make thousands of connections before it gets to write on the first.
func TestABurstOfConnectionsIsNoCrowd(t *testing.T) {
	t.Parallel()
	r := own(t, 1, "--node-memory", "512MiB", "--stall", "1h")
	conns := make([]*rawConn, 4000)
	for i := range conns {
		conns[i] = r.dial(t, 0)
	}
	call := head("GET /healthz", r.Info().Token) + "\r\n"
	conns[len(conns)-1].write(call).expect("200") // The answer shows that all the connections have been accepted.
	for _, w := range conns {
		w.write(call).expect("200")
	}
}

func TestUnreadAnswersCountAgainstTheirToken(t *testing.T) {
	t.Parallel()
	r := own(t, 1, "--node-memory", "1GiB", "--stall", "1h")
	id := r.actor(t, "flood")
	token := r.token(t, client.Scope{Actor: id}, 0).Token
	expect(t, "200", r.admin(t), "POST "+client.ActorPath(id, "sh"), `python3 -c '
import os, socket, time
server, conns, data = socket.create_server(("", 9000)), [], bytes(1 << 20)
if os.fork() == 0:
    server.setblocking(False)
    while True:
        try:
            c = server.accept()[0]
            c.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65536)
            c.send(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n")
            c.setblocking(False)
            conns.append(c)
        except OSError:
            for c in conns:
                try: c.send(data)
                except OSError: pass
            time.sleep(.001)' >/dev/null 2>&1`)
	for range 80 {
		_, err := r.dial(t, 0).write(head("GET "+client.ActorPath(id, "x"), token) + "Torpor-Port: 9000\r\n\r\n").in.Peek(1)
		rig.Check(t, err)
	}
	poll.Eventually(t, func() error {
		cut := 0
		if found := regexp.MustCompile(`"broken_off"} (\d+)`).FindSubmatch(send(t, r.admin(t), "GET /metrics", "").Body); found != nil {
			cut, _ = strconv.Atoi(string(found[1]))
		}
		if cut < 40 {
			return fmt.Errorf("the node holds %d answers of 2 MiB each, for a token whose share is 80 MiB", 80-cut)
		}
		return nil
	})
}
