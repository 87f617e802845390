package front

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/api"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
)

// patience bounds what must happen, however slow the machine is.
const patience = 2 * time.Minute

// fakeCell keeps tenants as a cluster does, and records every other call.
type fakeCell struct {
	name    string
	routers []*fakeRouter

	mu sync.Mutex
	// tenants has each one's id, by its name.
	tenants map[string]string
	calls   []*http.Request
	// guest answers those calls. By default the answer is the cell's name.
	guest http.HandlerFunc
	// beforeCreating runs, if it is set, when the call that creates a tenant has come.
	beforeCreating func()
	// listError is the code with which lists are refused, if they are.
	listError actor.Code
}

type fakeRouter struct {
	*httptest.Server
	t *testing.T
	// thawed is closed unless the router is frozen. It is guarded by the cell's lock.
	thawed chan struct{}
}

func newCell(t *testing.T, name string, tenants ...string) *fakeCell {
	c := &fakeCell{name: name, tenants: map[string]string{}}
	for _, tenant := range tenants {
		c.tenants[tenant] = c.idOf(tenant)
	}
	c.addRouter(t)
	return c
}

func (c *fakeCell) addRouter(t *testing.T) {
	router := &fakeRouter{t: t, thawed: make(chan struct{})}
	close(router.thawed)
	router.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.mu.Lock()
		thawed := router.thawed
		c.mu.Unlock()
		select {
		case <-thawed:
			c.serve(w, r)
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(router.Close)
	c.routers = append(c.routers, router)
}

func (c *fakeCell) idOf(tenant string) string { return tenant + " in " + c.name }

func (c *fakeCell) with(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// freeze has the first router take connections and answer nothing.
func (c *fakeCell) freeze() (thaw func()) {
	thawed := make(chan struct{})
	c.with(func() { c.routers[0].thawed = thawed })
	return func() { close(thawed) }
}

// kill has the router refuse connections. It keeps the port, which another test's cell could otherwise be given.
func (r *fakeRouter) kill() {
	address := &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: r.Listener.Addr().(*net.TCPAddr).Port}
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	check(r.t, err)
	r.t.Cleanup(func() { syscall.Close(fd) })
	check(r.t, syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	r.Close()
	check(r.t, syscall.Bind(fd, address))
}

func (c *fakeCell) has(tenant string) (has bool) {
	c.with(func() { has = c.tenants[tenant] != "" })
	return has
}

func (c *fakeCell) received() (calls []*http.Request) {
	c.with(func() { calls = slices.Clone(c.calls) })
	return calls
}

func (c *fakeCell) serve(w http.ResponseWriter, r *http.Request) {
	rest, aboutTenants := strings.CutPrefix(r.URL.Path, "/v1/tenants")
	c.mu.Lock()
	guest, beforeCreating := c.guest, c.beforeCreating
	if !aboutTenants && r.URL.Path != "/readyz" {
		c.calls = append(c.calls, r)
	}
	c.mu.Unlock()
	switch {
	case r.URL.Path == "/readyz":
	case aboutTenants:
		if r.Method == http.MethodPut && beforeCreating != nil {
			beforeCreating()
		}
		c.with(func() { c.serveTenantsLocked(w, r, strings.TrimPrefix(rest, "/")) })
	case guest != nil:
		guest(w, r)
	default:
		io.WriteString(w, c.name)
	}
}

func (c *fakeCell) serveTenantsLocked(w http.ResponseWriter, r *http.Request, name string) {
	bearer := httpx.BearerOf(r)
	switch {
	case bearer != "admin-of-"+c.name && (bearer != "reader-of-"+c.name || r.Method != http.MethodGet):
		api.Refuse(w, actor.Unauthenticated, io.EOF)
	case r.Method == http.MethodDelete:
		delete(c.tenants, name)
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut:
		if c.tenants[name] == "" {
			w.WriteHeader(http.StatusCreated)
		}
		c.tenants[name] = c.idOf(name)
	case c.listError != "":
		api.Refuse(w, c.listError, io.EOF)
	default:
		page := []actor.Tenant{} // A page has one tenant, so that each list has several.
		next := ""
		for _, name := range slices.Sorted(maps.Keys(c.tenants)) {
			if name > r.URL.Query().Get("after") && next == "" {
				page = append(page, actor.Tenant{Name: name, ID: c.tenants[name]})
				next = name
			}
		}
		httpx.Reply(w, http.StatusOK, map[string]any{"tenants": page, "next": next})
	}
}

func (c *fakeCell) admin() string { return "admin-of-" + c.name + "@" + c.name }

func (c *fakeCell) tokenOf(tenant string) string {
	return unsigned(token.Grant{Scope: token.ScopePrefix, Name: tenant + "-", Tenant: tenant, TenantID: c.idOf(tenant), Whole: true})
}

func unsigned(g token.Grant) string {
	text, _ := json.Marshal(g)
	return "torpor_" + base64.RawURLEncoding.EncodeToString(text) + ".signature"
}

// testFront is a front that serves until its test ends.
type testFront struct {
	t    *testing.T
	addr string
}

// start returns a front that never takes a slow router for a silent one.
func start(t *testing.T, cells ...*fakeCell) testFront { return startProbing(t, patience, cells...) }

func startProbing(t *testing.T, probeTimeout time.Duration, cells ...*fakeCell) testFront {
	cfg := Config{Log: slog.New(slog.DiscardHandler), probeTimeout: probeTimeout}
	for _, c := range cells {
		cell := Cell{Name: c.name, Token: "reader-of-" + c.name}
		for _, r := range c.routers {
			cell.Routers = append(cell.Routers, r.URL)
		}
		cfg.Cells = append(cfg.Cells, cell)
	}
	return serve(t, t.Context(), cfg)
}

func serve(t *testing.T, ctx context.Context, cfg Config) testFront {
	socket, err := listener.Socket("127.0.0.1:0")
	check(t, err)
	ended := make(chan error)
	go func() { ended <- Serve(ctx, socket, cfg) }()
	t.Cleanup(func() { check(t, <-ended) })
	return testFront{t, socket.Addr().String()}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type reply struct {
	*http.Response
	text string
}

// do makes a call such as "GET /path" on a new connection. header has names and values in turn.
func (f testFront) do(call, token string, header ...string) reply {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*patience)
	defer cancel()
	method, target, _ := strings.Cut(call, " ")
	r, err := http.NewRequestWithContext(ctx, method, "http://"+f.addr+target, nil)
	check(f.t, err)
	r.Header.Set("Torpor-Wait", patience.String())
	if token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	for pair := range slices.Chunk(header, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	r.Host = r.Header.Get("Host")
	r.Close = true
	answer, err := http.DefaultTransport.RoundTrip(r)
	check(f.t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	check(f.t, err)
	return reply{answer, string(text)}
}

// expect fails the test unless an answer has a status, and some text in its body.
func (f testFront) expect(got reply, status int, text string) {
	f.t.Helper()
	if got.StatusCode != status || !strings.Contains(got.text, text) {
		f.t.Fatalf("%s %s got %d %q, and not %d with %q", got.Request.Method, got.Request.URL.Path, got.StatusCode, got.text, status, text)
	}
}

// rawConn is a client's connection.
type rawConn struct {
	*net.TCPConn
	t *testing.T
	// in reads what the front sends, and token is sent with each request.
	in    *bufio.Reader
	token string
}

func (f testFront) connect(token string) rawConn {
	conn, err := net.Dial("tcp", f.addr)
	check(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	check(f.t, conn.SetDeadline(time.Now().Add(2*patience)))
	return rawConn{conn.(*net.TCPConn), f.t, bufio.NewReader(conn), token}
}

// send writes a request's first line, the usual headers, and the rest.
func (c rawConn) send(first, rest string) {
	_, err := io.WriteString(c, first+"\r\nHost: front\r\nTorpor-Wait: 2m\r\nAuthorization: Bearer "+c.token+"\r\n"+rest)
	check(c.t, err)
}

func (c rawConn) answer() *http.Response {
	c.t.Helper()
	answer, err := http.ReadResponse(c.in, nil)
	check(c.t, err)
	return answer
}

func (c rawConn) body(answer *http.Response) string {
	c.t.Helper()
	text, err := io.ReadAll(answer.Body)
	check(c.t, err)
	return string(text)
}
