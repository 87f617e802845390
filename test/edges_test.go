package test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/coder/websocket"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestAThousandActorsAreRegisteredInOneCall(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: unharmed})
	old := r.actor(t, probe)
	old.call("/before").ok()
	post := func(template string, ids ...string) reply {
		return api(t, r.Client(0), http.MethodPost, "/v1/actors", string(marshal(map[string]any{"template": template, "ids": ids})))
	}
	numbered := func(prefix string, n int) (ids []string) {
		for i := range n {
			ids = append(ids, fmt.Sprintf("%s-%04d", prefix, i))
		}
		return ids
	}
	ids := numbered("bulk", 1000)
	for _, some := range [][]string{ids, ids, {old.id, old.id}} {
		rig.Equal(t, "the status", post(probe.name, some...).Status, http.StatusNoContent)
	}
	old.noted("before")
	post(probe.name, numbered("no", 1001)...).refused(http.StatusRequestEntityTooLarge, "too_large")
	for _, bad := range [][]string{{"no-1", "Bad"}, {}} {
		post(probe.name, bad...).refused(http.StatusBadRequest, "bad_request")
	}
	post("nothing", "no-1").refused(http.StatusNotFound, "not_found")

	var listed []string
	for page, after := 0, ""; page == 0 || after != ""; page++ {
		actors, next, err := r.Client(0).Actors(t.Context(), after, 300)
		rig.Check(t, err)
		for _, a := range actors {
			listed = append(listed, a.ID)
		}
		after = next
	}
	rig.Equal(t, "the list", fmt.Sprint(listed), fmt.Sprint(slices.Sorted(slices.Values(append(ids, old.id)))))
	last := r.handle(t, "bulk-0999")
	last.call("/first").ok()
	last.noted("first")
}

func TestTheEdgesOfARequest(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		rig.Equal(t, "the checkpoint of an actor that has never run", a.pause(client.DropNothing), 0)
		a.do(http.MethodPost, "/resume?node=nothing", nil).refused(http.StatusNotFound, "not_found")
		for _, uri := range []string{"/pause", "/?", "/x?a=%20&a=2;b"} {
			rig.Equal(t, "the path", a.call(uri).seen().URI, uri)
		}

		for _, call := range []string{"POST /http/x?size=0&status=204", "POST /http/x?size=9&status=503", "HEAD /http/x?size=9"} {
			method, path, _ := strings.Cut(call, " ")
			first := a.do(method, path, nil, "Idempotency-Key: "+method+path)
			a.pause(client.DropAll)
			a.do(method, path, nil, "Idempotency-Key: "+method+path).replays(first)
		}

		c := a.router()
		options := &websocket.DialOptions{HTTPHeader: headers("Authorization: Bearer "+c.Token, "Idempotency-Key: socket")}
		conn, resp, err := websocket.Dial(t.Context(), c.URL+client.ActorPath(a.id, "socket"), options)
		rig.Check(t, err)
		defer conn.CloseNow()
		for _, name := range []string{"Torpor-Epoch", "Torpor-Seq", "Torpor-Rollbacks", "Torpor-Node"} {
			rig.Equal(t, "whether a WebSocket's 101 has "+name, resp.Header.Get(name) != "", true)
		}
		_, resp, _ = websocket.Dial(t.Context(), c.URL+client.ActorPath(a.id, "socket"), options)
		if resp == nil || resp.Header.Get("Torpor-Error") != "already_ran" {
			t.Errorf("the repeat of a WebSocket got %v", resp)
		}

		resp, err = c.Open(t.Context(), http.MethodGet, client.ActorPath(a.id, "events"), headers("Torpor-Durable: true"), nil)
		rig.Check(t, err)
		defer resp.Body.Close()
		if began := (reply{&client.Response{Header: resp.Header}, t}); began.epoch() == 0 || began.checkpoint() < began.epoch() {
			t.Errorf("a durable stream began with %v", resp.Header)
		}

		// The streams keep the actor awake. A busy machine may still stop it for a moment.
		poll.Eventually(t, func() error { return a.call("/log", "Torpor-Wait: 0s").Err() })
	})
}

func TestAStockServerMayListenOnAnyAddress(t *testing.T) {
	for _, address := range []string{"0.0.0.0", "::", "127.0.0.1", "::1"} {
		t.Run(address, func(t *testing.T) {
			t.Parallel()
			a := one.get(t).fromCommand(t, "--rootfs", rig.Root+"/build/python.tar", "--",
				"python3", "-m", "http.server", "8080", "--bind", address)
			a.do(http.MethodGet, "/http/", nil).ok()
			a.pause(client.DropAll)
			a.do(http.MethodGet, "/http/", nil).ok()
		})
	}
}

func TestClientsThatStallHoldUpNoOther(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, probe)
	c := a.router()
	unread, err := c.Open(t.Context(), http.MethodGet, client.ActorPath(a.id, "unread?size=50000000"), headers(), nil)
	rig.Check(t, err)
	defer unread.Body.Close()
	mute, err := net.Dial("tcp", strings.TrimPrefix(c.URL, "http://"))
	rig.Check(t, err)
	defer mute.Close()
	fmt.Fprintf(mute, "POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\n\r\nhalf",
		client.ActorPath(a.id, "half"), c.Token)

	a.call("/other").ok()
	poll.Eventually(t, func() error { return a.do(http.MethodPost, "/pause", nil, "Torpor-Wait: 1s").Err() })
	rig.Check(t, mute.(*net.TCPConn).CloseWrite())
	_, _ = io.Copy(io.Discard, mute) // The router has then given the request up.
	a.noted("unread other")
}

func TestNoOutboundConnectionOutlivesARollback(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	a := one.get(t).actor(t, probe)
	a.inBackground(s.admit(a) + "only")
	s.awaitCalls(1)
	a.call("/saved", "Torpor-Durable: true").ok()
	a.call("/fatal?crash=exit").refused(http.StatusBadGateway, "interrupted")
	a.awaitRollbacks(1)
	close(s.answer)
	if out := a.outputOnceEnded(); !strings.Contains(out, "reset") {
		t.Errorf("the call ended with %q", out)
	}
}

func TestAStopSavesTheActorOfAFrozenNode(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 1, Args: unharmed})
	members, servers := r.Info().Role(localcluster.RoleRegistry), r.Info().Role(localcluster.RoleStore)
	rig.Equal(t, "the members and store servers of three nodes", [2]int{len(members), len(servers)}, [2]int{3, 4})
	a := r.actor(t, probe)
	holder := a.call("/unsaved?header=Torpor-Keep-Awake:10m").ok().Header.Get("Torpor-Node")
	rig.Check(t, r.Signal(holder, syscall.SIGSTOP))
	r.stopCleanly(t)
	rig.Check(t, r.Launch())
	a.connect()
	a.noted("unsaved")
	rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
}

func TestAForkHasNoTimers(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, probe)
	a.setTimers("later=1h")
	f := a.fork()
	f.call("/first").ok()
	f.awaitTimers("")
	a.awaitTimers("later")
}
