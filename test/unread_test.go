package test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

var unread = guest{name: "unread", script: testdata("unread.py")}

// readAtLast lets the guest read what it has left unread, and checks what it makes of that.
func (a *actor) readAtLast(want string) {
	a.t.Helper()
	r := a.call("/read", "Torpor-Wait: 1m")
	rig.Equal(a.t, "what the guest read", r.String(), "202 "+want)
}

// leaveAnswerUnread has the guest make a call whose answer has so many bytes. It returns the server's count of calls.
func (a *actor) leaveAnswerUnread(size int, closes bool) *atomic.Int64 {
	a.t.Helper()
	calls := new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		if closes { // Only the close then ends the answer.
			w.Header().Set("Transfer-Encoding", "identity")
		} else {
			w.Header().Set("Content-Length", strconv.Itoa(size))
		}
		w.Write(make([]byte, size))
	}))
	a.t.Cleanup(server.Close)
	port := server.Listener.Addr().(*net.TCPAddr).Port
	a.patch(fmt.Sprintf(`{"allow_egress": ["127.0.0.1:%d"]}`, port)).ok()
	rig.Equal(a.t, "the status", a.call(fmt.Sprintf("/call/%d/only", port)).Status, http.StatusAccepted)
	return calls
}

func TestABodyThatIsReadAfterADurableAnswerIsWhole(t *testing.T) {
	t.Parallel()
	for name, closeSandbox := range map[string]func(*actor){
		"move": func(a *actor) { a.move() },
		"drop": func(a *actor) { a.pause(client.DropAll) },
		"fork": func(a *actor) { // A fork starts from the checkpoint alone, as a wake after a crash does.
			id := rig.NewName("child")
			_, err := a.router().Fork(a.t.Context(), a.id, id)
			rig.Check(a.t, err)
			child := a.cluster.handle(a.t, id)
			defer child.delete()
			child.readAtLast("60000 bytes")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := four.get(t).actor(t, unread)
			r := a.do(http.MethodPost, "/http/accept", make([]byte, 60_000), "Torpor-Durable: true")
			rig.Equal(t, "the status", r.Status, http.StatusAccepted)
			closeSandbox(a)
			a.readAtLast("60000 bytes")
		})
	}
}

// The guest's window is far smaller than the body, so most of that reaches its kernel only once it reads.
func TestADurableAnswerEndsOnlyOnceTheBodyHasArrived(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, unread)
	a.do(http.MethodPost, "/http/soon", make([]byte, 60_000), "Torpor-Durable: true", "Torpor-Port: 8081").ok()
	a.pause(client.DropAll)
	a.readAtLast("60000 bytes")
}

// A fork has the bytes that had come, and no client that could send the rest.
func TestAClientsStreamThatIsCutShortEndsWithAReset(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, unread)
	conn := a.sendBody("/http/upgrade", nil, "Connection: Upgrade", "Upgrade: count")
	_, err := conn.Read(make([]byte, 1))
	rig.Check(t, err)
	id := rig.NewName("child")
	_, err = a.router().Fork(t.Context(), a.id, id)
	rig.Check(t, err)
	child := a.cluster.handle(t, id)
	defer child.delete()
	child.readAtLast("ConnectionResetError")
}

func TestAnAnswerThatHasArrivedMovesWithItsActor(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		size   int
		closes bool
	}{{500, false}, {8000, true}, {100_000, false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			a := four.get(t).actor(t, unread)
			calls := a.leaveAnswerUnread(c.size, c.closes)
			a.move()
			a.readAtLast(fmt.Sprint(c.size, " bytes"))
			rig.Equal(t, "the server's calls", calls.Load(), 1)
		})
	}
}

func TestASandboxThatGivesWayKeepsItsUnreadAnswer(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 2, Args: withMemory("768MiB")})
	body := fmt.Sprintf(`{"templateID": %q, "timeout": 3600}`, r.template(t, unread))
	key := rig.Header("X-API-Key: " + r.Info().Token)
	created, err := r.Client(0).Do(t.Context(), http.MethodPost, "/sandboxes", key, strings.NewReader(body))
	rig.Check(t, err)
	var sandbox struct{ SandboxID string }
	rig.Check(t, json.Unmarshal(created.Body, &sandbox))
	a := r.handle(t, sandbox.SandboxID)
	a.leaveAnswerUnread(4000, true)

	// Its connection is open, so only a lack of RAM puts the sandbox to sleep.
	hog := r.actor(t, probe)
	hog.call("/log?keep=400&header=Torpor-Keep-Awake:10m", "Torpor-Wait: 1m").ok()
	a.awaitState("asleep")
	a.pause(client.DropAll)
	hog.delete()
	a.readAtLast("4000 bytes")
	rig.Equal(t, "the rollbacks", a.status().Rollbacks, 0)
}
