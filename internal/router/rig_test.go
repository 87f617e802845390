package router

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// rig is nodes and routers on a real registry and real connections, with stand-in guests.
type rig struct {
	// twoServers has a catalog that is stalled take interim segments, as it would with two store servers.
	twoServers atomic.Bool

	*testing.T
	etcd     registrytest.Server
	logs     *nodeLogs // logs is nil if the nodes have none.
	registry *registry.Registry
	runtime  *nodetest.Runtime
	routers  []*Router
	nodes    []*node.Node
	// meddle, if set, stands between every router and every node.
	meddle atomic.Pointer[func(context.Context, peer.Node, *peer.Attempt, func(peer.Event) error) error]
	// proceed lets a guest that was asked to /block go on.
	proceed chan struct{}
	// flooded counts the reads of every flood.
	flooded atomic.Int64
}

type meddled struct {
	peer.Node
	rig *rig
}

func (m meddled) Serve(ctx context.Context, a *peer.Attempt, emit func(peer.Event) error) error {
	if meddle := m.rig.meddle.Load(); meddle != nil {
		return (*meddle)(ctx, m.Node, a, emit)
	}
	return m.Node.Serve(ctx, a, emit)
}

func newRig(t *testing.T, nodes, workers int, tweaks ...func(*node.Config)) *rig {
	const lease = 30 * time.Second
	etcd, logs := startRegistry(t)
	g := &rig{T: t, etcd: etcd, logs: logs, registry: etcd.Connect(t), proceed: make(chan struct{})}
	g.runtime = &nodetest.Runtime{Serve: g.guest}
	log := slog.New(slog.DiscardHandler)
	var all []actor.Node
	for i := range nodes {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		g.check(err)
		self := actor.Node{Holder: actor.Holder{Node: fmt.Sprint("node-", i), Boot: uint64(i+1) << 40}, Addr: l.Addr().String()}
		reg, m := etcd.Connect(t), metrics.New()
		reg.Catalog().SetInterimWriter(g.putInterim)
		session, err := reg.Nodes().Join(t.Context(), self, lease)
		g.check(err)
		cfg := node.Config{Self: self.Holder, Registry: reg.Serving(), Runtime: g.runtime, PlanFork: forks{reg.Forks()}.PlanFork,
			Workers: workers, Memory: 4 << 20,
			CheckpointEvery: time.Hour, Passed: func(string) {}, Metrics: m, Log: log}
		if logs != nil {
			g.giveLog(&cfg, reg, self, session)
		}
		for _, tweak := range tweaks {
			tweak(&cfg)
		}
		n := node.New(cfg)
		g.nodes = append(g.nodes, n)
		server := peer.NewServer(n, registry.RecordCodec{}, etcd.Keys.TLS(), lease, log)
		dialer := peer.NewDialer(registry.RecordCodec{}, etcd.Keys.TLS(), lease)
		holdings := ShareHoldings(server, dialer)
		go server.ServeTLS(l, "", "")
		t.Cleanup(func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			if err := errors.Join(n.Close(ctx, 0), server.Close()); err != nil {
				t.Error(err)
			}
		})
		all = append(all, self)
		g.routers = append(g.routers, New(Config{Self: self.Holder, Registry: reg.Serving(), Forks: forks{reg.Forks()}, Holdings: holdings,
			Recovering: session.Recovering, Lease: lease, Metrics: m, Log: log,
			Machines: func(actor.UID) []string { return nil },
			Reach: func(to actor.Node) peer.Node {
				if to == self {
					return meddled{n, g}
				}
				return meddled{dialer.Node(to.Addr), g}
			}}))
	}
	t.Cleanup(func() { // A guest that is /stuck would keep its node from closing.
		select {
		case <-g.proceed:
		default:
			close(g.proceed)
		}
	})
	for _, r := range g.routers {
		r.SetNodes(all)
	}
	uid, err := g.registry.Templates().Begin(t.Context(), "t", all[0].Holder)
	g.check(err)
	g.check(g.registry.Templates().Commit(t.Context(), actor.Template{Name: "t", UID: uid, Spec: actor.Spec{MaxBusy: time.Hour}}, nil))
	return g
}

func (g *rig) check(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

// guest answers with the ids of all the requests that it has had.
func (g *rig) guest(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
	seen := strings.Join(self.Append(r.Header.Get(peer.HeaderKey)), " ")
	switch r.URL.Path {
	case "/crash":
		self.Close()
	case "/block":
		<-g.proceed
	case "/hold":
		w.Header().Set(peer.HeaderKeepAwake, "1h")
	case "/stuck":
		w.Header().Set(peer.HeaderKeepAwake, "1h")
		self.Stick(g.proceed)
	case "/stream":
		w.Header().Set("Content-Type", "text/event-stream")
		http.NewResponseController(w).Flush()
		<-r.Context().Done()
	case "/trickle":
		http.NewResponseController(w).Flush()
		time.Sleep(15 * time.Millisecond)
	case "/flood":
		io.Copy(w, flood{g})
	case "/deaf":
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: deaf\r\n\r\n")
		<-g.Context().Done()
		return
	case "/echo":
		conn, rw, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n")
		io.CopyN(conn, rw, 5)
		return
	}
	io.WriteString(w, seen)
}

// flood has bytes without end.
type flood struct{ rig *rig }

func (f flood) Read(p []byte) (int, error) {
	f.rig.flooded.Add(1)
	return len(p), nil
}

func (g *rig) create(id actor.ID) actor.ID {
	_, _, err := g.registry.Actors().Create(g.Context(), id, "t")
	g.check(err)
	return id
}

func (g *rig) record(id actor.ID) actor.Record {
	rec, err := g.routers[0].Lookup(g.Context(), id)
	g.check(err)
	return g.logs.catchUp(rec)
}

func call(id actor.ID, key, path string) *Request {
	post := peer.Request{Key: key, Method: "POST", Target: path, Header: http.Header{"Host": {"guest"}}}
	return &Request{ID: id, Wait: time.Minute, Request: post}
}

func pause(id actor.ID) *Request { return &Request{ID: id, Kind: peer.Pause, Wait: time.Minute} }

type result struct {
	http.Header
	body string
	err  error
}

func (g *rig) do(router int, req *Request) (res result) {
	req.Arrived = time.Now()
	res.err = g.routers[router].Do(g.Context(), req, func(e peer.Event) error {
		res.body += string(e.Body)
		if e.Stage == peer.Begun {
			res.Header = e.Header
		}
		return nil
	})
	return res
}

// start returns once the router has given the request its place.
func (g *rig) start(router int, req *Request) <-chan result {
	r := g.routers[router]
	counter := func() uint64 {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.counter
	}
	before, done := counter(), make(chan result, 1)
	go func() { done <- g.do(router, req) }()
	g.await(func() bool { return counter() > before })
	return done
}

func (g *rig) await(cond func() bool) {
	g.Helper()
	for deadline := time.Now().Add(time.Minute); !cond(); time.Sleep(200 * time.Microsecond) {
		if time.Now().After(deadline) {
			g.Fatal("waited for a minute")
		}
	}
}

// want checks a result. headers are pairs of a name and a value.
func (g *rig) want(res result, body string, headers ...string) {
	g.Helper()
	if res.err != nil || body != "" && res.body != body {
		g.Fatalf("got %q, %v; want %q", res.body, res.err, body)
	}
	for ; len(headers) > 0; headers = headers[2:] {
		if got := res.Get(headers[0]); got != headers[1] {
			g.Fatalf("%s is %q, want %q", headers[0], got, headers[1])
		}
	}
}

func (g *rig) wantError(res result, code actor.Code) {
	g.Helper()
	if actor.CodeOf(res.err) != code {
		g.Fatalf("got %q, %v; want %s", res.body, res.err, code)
	}
}
