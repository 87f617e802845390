package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// events is a stream of numbered server-sent events.
type events struct {
	t    *testing.T
	body *bufio.Reader
	next int
}

func (a *actor) events() *events {
	a.t.Helper()
	resp, err := a.router().Open(a.t.Context(), http.MethodGet, client.ActorPath(a.id, "events"), headers(), nil)
	rig.Check(a.t, err)
	a.t.Cleanup(func() { resp.Body.Close() })
	if resp.StatusCode != http.StatusOK || resp.Header.Get("Torpor-Epoch") == "" {
		a.t.Fatalf("the stream began with %s, %v", resp.Status, resp.Header)
	}
	return &events{t: a.t, body: bufio.NewReader(resp.Body)}
}

// read checks that the next event follows the last. The error is io.EOF if the stream has ended well.
func (e *events) read() error {
	e.t.Helper()
	want := fmt.Sprintf("data: %d\n\n", e.next)
	got := make([]byte, len(want))
	if _, err := io.ReadFull(e.body, got); err != nil {
		return err
	}
	if string(got) != want {
		e.t.Fatalf("got %q, want %q", got, want)
	}
	e.next++
	return nil
}

func (e *events) readToEnd() (err error) {
	for err == nil {
		err = e.read()
	}
	return err
}

// socket is a WebSocket to the probe.
type socket struct {
	*websocket.Conn
	t *testing.T
}

func (a *actor) socket() socket {
	a.t.Helper()
	c := a.router()
	conn, resp, err := websocket.Dial(a.t.Context(), c.URL+client.ActorPath(a.id, "socket"),
		&websocket.DialOptions{HTTPHeader: headers("Authorization: Bearer " + c.Token)})
	rig.Check(a.t, err)
	a.t.Cleanup(func() { conn.CloseNow() })
	if resp.Header.Get("Torpor-Epoch") == "" {
		a.t.Errorf("the WebSocket began with %v", resp.Header)
	}
	return socket{conn, a.t}
}

func (s socket) send(text string) error {
	return s.Write(s.t.Context(), websocket.MessageText, []byte(text))
}

func (s socket) receive() (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	_, data, err := s.Read(ctx)
	rig.Check(s.t, ctx.Err())
	return string(data), err
}

func (s socket) echo(text string) {
	s.t.Helper()
	rig.Check(s.t, s.send(text))
	got, err := s.receive()
	rig.Check(s.t, err)
	rig.Equal(s.t, "the echo", got, text)
}

// blocker is a request that has been delivered, and does not begin its response until told to through a WebSocket.
type blocker struct {
	socket socket
	reply  func() reply
}

func (a *actor) block() blocker {
	a.t.Helper()
	s := a.socket()
	b := blocker{s, a.start("/http/block?until=go")}
	s.echo("?block")
	return b
}

func (b blocker) release() reply {
	b.socket.t.Helper()
	b.socket.echo("go")
	b.socket.Close(websocket.StatusNormalClosure, "")
	return b.reply().ok()
}

func TestStreamsDoNotBlockRequests(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		e, s := a.events(), a.socket()
		rig.Check(t, e.read())
		s.echo("one")
		a.call("/durable", "Torpor-Durable: true").ok()
		s.echo("two")
		rig.Equal(t, "whether it is awake", a.status().State != "asleep", true)
		a.call("/stop").ok()
		rig.Equal(t, "the end of the events", e.readToEnd(), io.EOF)
		rig.Check(t, s.Close(websocket.StatusNormalClosure, ""))
		a.pause(client.DropAll)
		a.noted("events socket one durable two stop")
	})
}

func TestPauseWaitsForStreams(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		e, s := a.events(), a.socket()
		pause := a.start("/pause?drop=true")
		time.Sleep(2 * settle)
		s.echo("stop")
		rig.Equal(t, "the end of the events", e.readToEnd(), io.EOF)
		rig.Check(t, s.Close(websocket.StatusNormalClosure, ""))
		pause().ok()
		a.noted("events socket stop")
	})
}

func TestPauseCutsStreamsAtItsDeadline(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		e, s := a.events(), a.socket()
		s.echo("said")
		start := time.Now()
		rig.Equal(t, "Torpor-Rollbacks", a.do(http.MethodPost, "/pause?drop=true", nil, "Torpor-Wait: 2s").ok().rollbacks(), 0)
		if waited := time.Since(start); waited < 1500*time.Millisecond {
			t.Errorf("the pause waited only %v", waited)
		}
		if err := e.readToEnd(); err == io.EOF {
			t.Error("a stream that was cut looks whole")
		}
		if text, err := s.receive(); err == nil {
			t.Errorf("the WebSocket went on with %q", text)
		}
		a.noted("events socket said")
	})
}

func TestPeriodicCheckpoints(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 4} {
		t.Run("nodes="+strconv.Itoa(nodes), func(t *testing.T) {
			t.Parallel()
			r := ownCluster(t, localcluster.Options{Nodes: nodes, Workers: 2, Args: []string{"--checkpoint-every", "500ms"}})

			t.Run("an idle actor is saved", func(t *testing.T) {
				a := r.actor(t, probe)
				a.awaitCheckpoint(a.call("/kept").ok().epoch())
				a.call("/fatal?crash=exit").refused(http.StatusBadGateway, "interrupted")
				a.noted("kept")
			})

			t.Run("streams go on", func(t *testing.T) {
				a := r.actor(t, probe)
				e, s := a.events(), a.socket()
				for i := range 3 {
					s.echo(strconv.Itoa(i))
					a.awaitCheckpoint(a.status().Epoch + 1) // This checkpoint was cut after the echo.
					rig.Check(t, e.read())
				}
				s.echo("stop")
				rig.Equal(t, "the end of the events", e.readToEnd(), io.EOF)

				// What was said on the stream is safe, and the actor resumes though the stream does not.
				// The next checkpoint may have been cut already, but not the one after it.
				a.awaitCheckpoint(a.status().Epoch + 2)
				a.call("/fatal?crash=exit").refused(http.StatusBadGateway, "interrupted")
				a.noted("events socket 0 1 2 stop")
			})

			t.Run("a crash during a stream is a rollback", func(t *testing.T) {
				a := r.actor(t, probe)
				s := a.socket()
				a.awaitCheckpoint(a.status().Epoch) // With this checkpoint, no request is lost.
				rig.Check(t, s.send("!"))
				a.awaitRollbacks(1)
				a.noted("socket")
			})
		})
	}
}

// Such a response ends when the guest hangs up, and a process that dies hangs up too.
func TestAResponseWithNoLengthIsWholeOnlyIfTheGuestEndedIt(t *testing.T) {
	t.Parallel()
	r := one.get(t)
	for query, whole := range map[string]bool{
		"end=close": true, "end=0": false, "end=3": false, // These end in the guest's first process.
		"end=0&fork=": true, "end=3&fork=": false, "end=kill&fork=": false, "shut=1&end=3&fork=": false,
	} {
		a := r.actor(t, probe)
		for i, proto := range []string{"HTTP/1.1", "HTTP/1.0"} {
			conn, err := net.Dial("tcp", strings.TrimPrefix(r.Info().Routers[0], "http://"))
			rig.Check(t, err)
			defer conn.Close()
			path := "unframed?" + query
			forks := strings.HasSuffix(query, "fork=")
			if forks {
				path += proto
			}
			fmt.Fprintf(conn, "GET %s %s\r\nHost: guest\r\nAuthorization: Bearer %s\r\nTorpor-Wait: %v\r\n\r\n",
				client.ActorPath(a.id, path), proto, r.Info().Token, patience)
			resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
			rig.Check(t, err)
			_, err = io.ReadFull(resp.Body, make([]byte, len("half")))
			rig.Check(t, err)
			if forks {
				a.call("/log?until=" + proto).ok() // The child must be the last to close the connection.
			}
			_, _ = a.try(t.Context(), http.MethodPost, "/http/sh", []byte("touch /tmp/go")) // The guest may not live to answer.
			if _, err = io.ReadAll(resp.Body); (err == nil) != whole {
				t.Errorf("with %s, a response in %s ended with the error %v", query, proto, err)
			}
			if !whole && !forks {
				a.awaitRollbacks(uint64(i + 1))
			}
		}
	}
}
