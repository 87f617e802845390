package listener

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
)

// rig is a server that numbers requests, and answers with the number.
type rig struct {
	*testing.T
	listener *Listener
	server   *http.Server
	// A request for /late is kept from its place until proceed is closed, and one for /slow from its answer.
	proceed chan struct{}
	arrived sync.Map // It has each request's time of arrival, by path.

	mu    sync.Mutex
	count int
}

func newRig(t *testing.T) *rig {
	g := &rig{T: t, proceed: make(chan struct{})}
	g.server = &http.Server{Handler: g}
	var err error
	g.listener, err = Listen(t.Context(), "127.0.0.1:0", g.server)
	g.check(err)
	g.listener.maxBlocking = time.Hour
	t.Cleanup(func() { g.server.Close() })
	return g
}

func (g *rig) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := ConnOf(r)
	g.arrived.Store(r.URL.Path, c.Arrived())
	if id := r.URL.Query().Get("actor"); id != "" {
		c.SetActor(actor.ID(id))
	}
	io.Copy(io.Discard, r.Body)
	if r.URL.Path == "/late" {
		<-g.proceed
	}
	c.Await(context.Background())
	g.mu.Lock()
	g.count++
	n := g.count
	g.mu.Unlock()
	c.Pass()
	if r.URL.Path == "/slow" {
		<-g.proceed
	}
	if r.URL.Path == "/stream" {
		<-r.Context().Done()
	}
	fmt.Fprint(w, n)
}

func (g *rig) check(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func (g *rig) dial() *net.TCPConn {
	c, err := net.DialTCP("tcp", nil, g.listener.Addr().(*net.TCPAddr))
	g.check(err)
	g.check(c.SetDeadline(time.Now().Add(5 * time.Minute)))
	g.Cleanup(func() { c.Close() })
	return c
}

// send returns well over a Gap after the text has arrived.
func (g *rig) send(c *net.TCPConn, text string) *net.TCPConn {
	_, err := io.WriteString(c, text)
	g.check(err)
	time.Sleep(3 * OrderGap)
	return c
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: x\r\n\r\n" }

func (g *rig) want(c net.Conn, number int) {
	g.Helper()
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	g.check(err)
	body, err := io.ReadAll(resp.Body)
	g.check(err)
	if string(body) != fmt.Sprint(number) {
		g.Errorf("it was numbered %s, want %d", body, number)
	}
}

func TestALateGoroutineIsNotOvertaken(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]string{
		"no body": get("/late"),
		"a body":  "POST /late HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\nhi",
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			go g.server.Serve(g.listener)
			first := g.send(g.dial(), late)
			second := g.send(g.dial(), get("/"))
			close(g.proceed)
			g.want(first, 1)
			g.want(second, 2)
		})
	}
}

// oneByOne takes a connection for each token.
type oneByOne struct {
	*Listener
	tokens chan struct{}
}

func (l oneByOne) Accept() (net.Conn, error) {
	<-l.tokens
	return l.Listener.Accept()
}

func TestAConnectionInTheKernelsQueueIsNotOvertaken(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	l := oneByOne{g.listener, make(chan struct{}, 1)}
	go g.server.Serve(l)
	l.tokens <- struct{}{}
	old := g.dial()
	young := g.send(g.dial(), get("/"))
	g.send(old, get("/"))
	close(l.tokens)
	g.want(young, 1)
	g.want(old, 2)
}

func TestAFrozenServerKeepsOrderAndTime(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	conns := []*net.TCPConn{g.dial(), g.dial(), g.dial(), g.dial()}
	order := []int{2, 0, 3, 1}
	for _, i := range order {
		g.send(conns[i], get(fmt.Sprint("/", i)))
	}
	thawed := time.Now()
	go g.server.Serve(g.listener)
	for n, i := range order {
		g.want(conns[i], n+1)
		if at, _ := g.arrived.Load(fmt.Sprint("/", i)); !at.(time.Time).Before(thawed) {
			t.Errorf("request %d counts from the thaw", i)
		}
	}
}

func TestNoClientCanHoldUpAnother(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	go g.server.Serve(g.listener)
	g.dial()
	g.send(g.dial(), "GET / HTTP/1.1\r\nHo")
	g.send(g.dial(), "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\nh")
	// These leave room for just one byte in net/http's buffer.
	g.send(g.dial(), strings.Repeat("G", 4095))
	g.send(g.dial(), "POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n1;"+strings.Repeat("x", 4093))
	raw, err := g.dial().SyscallConn()
	g.check(err)
	raw.Control(func(fd uintptr) { err = unix.Send(int(fd), []byte("G"), unix.MSG_OOB) })
	g.check(err)
	g.send(g.send(g.dial(), get("/stream")), get("/behind-the-stream"))
	c := g.dial()
	g.want(g.send(c, get("/")), 2)
	g.want(g.send(c, get("/")), 3)
}

// The first request stands for one that waits for the registry, for longer than any request may hold up all others.
func TestARequestHoldsUpOnlyThoseForItsActor(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.listener.maxBlocking = maxBlocking
	go g.server.Serve(g.listener)
	first := g.send(g.dial(), get("/late?actor=a"))
	second := g.send(g.dial(), get("/?actor=a"))
	g.want(g.send(g.dial(), get("/?actor=b")), 1)
	time.Sleep(maxBlocking + time.Second)
	close(g.proceed)
	g.want(first, 2)
	g.want(second, 3)
}
