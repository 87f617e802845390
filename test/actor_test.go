package test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/test/rig"
)

// actor is a test's handle on one actor. Its calls go through each router in turn.
type actor struct {
	t       *testing.T
	cluster *testCluster
	id      string
	routers []*client.Client
	turn    *atomic.Int64
	node    *atomic.Value // node is the name of the node that last answered.
}

func (r *testCluster) actor(t *testing.T, g guest) *actor {
	t.Helper()
	return r.actorOf(t, r.template(t, g))
}

func (r *testCluster) actorOf(t *testing.T, template string) *actor {
	t.Helper()
	a := r.handle(t, rig.NewName("actor"))
	a.put(template).ok()
	if r == one || r == four {
		t.Cleanup(func() { a.router().DeleteActor(context.Background(), a.id) }) // The test may have deleted it already.
	}
	return a
}

func (r *testCluster) handle(t *testing.T, id string) *actor {
	a := &actor{t: t, cluster: r, id: id, turn: new(atomic.Int64), node: new(atomic.Value)}
	a.connect()
	return a
}

// connect replaces connections that a restart has broken.
func (a *actor) connect() {
	a.routers = nil
	for i := range a.cluster.Info().Routers {
		c := a.cluster.Client(i)
		c.HTTP.Timeout = 2 * patience
		a.routers = append(a.routers, c)
		a.t.Cleanup(c.HTTP.CloseIdleConnections)
	}
}

func (a *actor) router() *client.Client { return a.routers[int(a.turn.Add(1))%len(a.routers)] }

// pinned returns a handle that keeps to one router.
func (a *actor) pinned() *actor {
	pinned := *a
	pinned.routers = []*client.Client{a.router()}
	return &pinned
}

// headers turns lines such as "Torpor-Durable: true" into a header. Unless they say otherwise, it waits with patience.
func headers(lines ...string) http.Header {
	h := http.Header{"Torpor-Wait": {patience.String()}}
	for _, line := range lines {
		name, value, _ := strings.Cut(line, ": ")
		h.Set(name, value)
		if value == "" {
			h.Del(name)
		}
	}
	return h
}

// reply is an answer, from the runtime or the guest.
type reply struct {
	*client.Response
	t *testing.T
}

func (a *actor) try(ctx context.Context, method, path string, body []byte, header ...string) (reply, error) {
	resp, err := a.router().Do(ctx, method, "/v1/actors/"+a.id+path, headers(header...), bytes.NewReader(body))
	if err == nil && resp.Header.Get("Torpor-Node") != "" && resp.Header.Get("Torpor-Replayed") == "" {
		a.node.Store(resp.Header.Get("Torpor-Node"))
	}
	return reply{resp, a.t}, err
}

// do calls a path under the actor's own.
func (a *actor) do(method, path string, body []byte, header ...string) reply {
	a.t.Helper()
	r, err := a.try(a.t.Context(), method, path, body, header...)
	rig.Check(a.t, err)
	return r
}

// call sends the guest a request.
func (a *actor) call(path string, header ...string) reply {
	a.t.Helper()
	return a.do(http.MethodPost, "/http"+path, nil, header...)
}

// start is do in the background. It returns a function that waits for the reply.
func (a *actor) start(path string, header ...string) func() reply {
	var r reply
	done := make(chan error, 1)
	go func() {
		var err error
		r, err = a.try(a.t.Context(), http.MethodPost, path, nil, header...)
		done <- err
	}()
	return func() reply {
		a.t.Helper()
		rig.Check(a.t, <-done)
		return r
	}
}

// send is start for a test of order: by the time that it returns, the request has been written to the connection.
func (a *actor) send(path string) *net.TCPConn {
	a.t.Helper()
	return a.sendBody(path, nil)
}

func (a *actor) sendBody(path string, body []byte, header ...string) *net.TCPConn {
	a.t.Helper()
	c := a.router()
	req, err := http.NewRequest(http.MethodPost, c.URL+"/v1/actors/"+a.id+path, bytes.NewReader(body))
	rig.Check(a.t, err)
	req.Header = headers(append(header, "Authorization: Bearer "+c.Token)...)
	conn, err := net.Dial("tcp", req.Host)
	rig.Check(a.t, err)
	a.t.Cleanup(func() { conn.Close() })
	rig.Check(a.t, errors.Join(conn.SetDeadline(time.Now().Add(2*patience)), req.Write(conn)))
	return conn.(*net.TCPConn)
}

func (a *actor) receive(conn net.Conn) reply {
	a.t.Helper()
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	rig.Check(a.t, err)
	body, err := io.ReadAll(resp.Body)
	rig.Check(a.t, err)
	return reply{&client.Response{Status: resp.StatusCode, Header: resp.Header, Body: body}, a.t}
}

// pause returns the checkpoint. drop is "", "memory" or "true".
func (a *actor) pause(drop client.Drop) uint64 {
	a.t.Helper()
	var p client.Paused
	path := "/pause"
	if drop != client.DropNothing {
		path += "?drop=" + string(drop)
	}
	a.do(http.MethodPost, path, nil).ok().decode(&p)
	return p.Checkpoint
}

func (a *actor) status() (s client.Actor) {
	a.t.Helper()
	a.do(http.MethodGet, "", nil).ok().decode(&s)
	return s
}

func (a *actor) await(what string, met func(client.Actor) bool) {
	a.t.Helper()
	poll.Eventually(a.t, func() error {
		if s := a.status(); !met(s) {
			return fmt.Errorf("the status is %+v, want %s", s, what)
		}
		return nil
	})
}

func (a *actor) awaitState(want string) {
	a.t.Helper()
	a.await(want, func(s client.Actor) bool { return s.State == want })
}

// awaitSettled is for a scene that needs more than the state "asleep": see rig.AwaitSettled.
func (a *actor) awaitSettled() client.Actor {
	a.t.Helper()
	return rig.AwaitSettled(a.t, a.router(), a.id)
}

// compute starts a process that never blocks, and ends when /tmp/stop exists. Under a hold, the actor then always wants a worker.
func (a *actor) compute() {
	a.t.Helper()
	a.call("/log?compute=1").ok()
}

func (a *actor) awaitCheckpoint(epoch uint64) {
	a.t.Helper()
	a.await(fmt.Sprint("checkpoint ", epoch), func(s client.Actor) bool { return s.Checkpoint >= epoch })
}

func (a *actor) awaitRollbacks(n uint64) {
	a.t.Helper()
	a.await(fmt.Sprint(n, " rollbacks"), func(s client.Actor) bool { return s.Rollbacks == n })
}

// move wakes the actor on the node after its last, and returns that node's name.
func (a *actor) move() string {
	a.t.Helper()
	nodes, err := a.router().Nodes(a.t.Context())
	rig.Check(a.t, err)
	last := a.node.Load()
	next := nodes[(slices.IndexFunc(nodes, func(n client.Node) bool { return n.Name == last })+1)%len(nodes)].Name
	a.do(http.MethodPost, "/resume?node="+next, nil).ok()
	return next
}

func (r reply) String() string { return fmt.Sprintf("%d %.2000s", r.Status, r.Body) }

func (r reply) ok() reply {
	r.t.Helper()
	if r.Status/100 != 2 {
		r.t.Fatalf("got %v, want success", r)
	}
	return r
}

func (r reply) decode(out any) {
	r.t.Helper()
	if err := json.Unmarshal(r.Body, out); err != nil {
		r.t.Fatalf("decode %v: %v", r, err)
	}
}

// refused checks that the runtime gave an error, in the documented form.
func (r reply) refused(status int, code string) reply {
	r.t.Helper()
	if r.Status != status || r.Header.Get("Torpor-Error") != code {
		r.t.Fatalf("got %v (%s), want %d %s", r, r.Header.Get("Torpor-Error"), status, code)
	}
	rig.Equal(r.t, "Content-Type", r.Header.Get("Content-Type"), "application/problem+json")
	var problem struct {
		Status int
		Detail string
	}
	r.decode(&problem)
	if problem.Status != status || problem.Detail == "" || !bytes.Contains(r.Body, []byte(code)) {
		r.t.Errorf("the problem lacks its status, code or detail: %s", r.Body)
	}
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		if r.Header.Get("Retry-After") == "" {
			r.t.Errorf("no Retry-After on %v", r)
		}
	}
	return r
}

func (r reply) epoch() uint64      { return r.Number("Torpor-Epoch") }
func (r reply) checkpoint() uint64 { return r.Number("Torpor-Checkpoint") }
func (r reply) seq() uint64        { return r.Number("Torpor-Seq") }
func (r reply) rollbacks() uint64  { return r.Number("Torpor-Rollbacks") }
func (r reply) wokeFrom() string   { return r.Header.Get("Torpor-Woke-From") }

// seen is the answer of testdata/probe.py.
type seen struct {
	Notes, Filed        []string
	Boot, Random        string
	Overlap             bool
	Method, URI, SHA256 string
	Header              http.Header
	Output              string
	Exit                int
}

func (r reply) seen() (s seen) {
	r.t.Helper()
	r.ok().decode(&s)
	if !slices.Equal(s.Notes, s.Filed) || s.Overlap {
		r.t.Errorf("the guest's memory and files differ, or it got two requests at once: %v", r)
	}
	return s
}

// noted checks which requests the probe has run, in order.
func (a *actor) noted(want string) {
	a.t.Helper()
	rig.Equal(a.t, "the guest's notes", strings.Join(a.call("/log").seen().Notes, " "), want)
}

func (a *actor) shell(command string) seen {
	a.t.Helper()
	return a.do(http.MethodPost, "/http/sh", []byte(command)).seen()
}

// modelled is the big guest, and its model.
type modelled struct {
	*actor
	model *model.Model
}

func (r *testCluster) modelled(t *testing.T, shape model.Shape) *modelled {
	t.Helper()
	a := &modelled{r.actor(t, big), model.New(shape, rand.New(rand.NewPCG(rand.Uint64(), 0)))}
	a.do(http.MethodPost, "/http/fill", marshal(a.model.Layout)).ok()
	return a
}

// work reads and rewrites some memory and files, and checks what was read.
func (a *modelled) work(header ...string) reply {
	a.t.Helper()
	req := a.model.Next()
	r := a.do(http.MethodPost, "/http/work", marshal(req), header...).ok()
	var answer model.Answer
	r.decode(&answer)
	rig.Check(a.t, a.model.Check(req.ID, answer))
	return r
}

// audit checks every byte.
func (a *modelled) audit() reply {
	a.t.Helper()
	var audit model.Audit
	r := a.do(http.MethodPost, "/http/audit", marshal(a.model.Layout)).ok()
	r.decode(&audit)
	rig.Check(a.t, a.model.CheckAudit(audit))
	return r
}

func marshal(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}
