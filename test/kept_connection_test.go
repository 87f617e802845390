package test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// keeper is an actor of keeps.py. It checks that each answer is that of its own request, and that none has been delivered twice.
type keeper struct {
	*actor
	count int
}

func newKeeper(t *testing.T, keeps bool) *keeper {
	g := guest{name: fmt.Sprint("keeps-", keeps), script: testdata("keeps.py"), spec: client.Spec{KeepConnection: keeps}}
	return &keeper{actor: four.get(t).actor(t, g)}
}

// post returns the port from which the guest got the request.
func (k *keeper) post(path string, body ...byte) (port int) {
	k.t.Helper()
	var count int
	_, err := fmt.Sscan(string(k.do(http.MethodPost, "/http"+path, body).ok().Body), &port, &count)
	rig.Check(k.t, err)
	k.count++
	rig.Equal(k.t, "the guest's count of requests", count, k.count)
	return port
}

// awaitSharing returns once a request has come on the connection of a request for path. A loaded machine may need several tries.
func (k *keeper) awaitSharing(path string) {
	k.t.Helper()
	poll.Eventually(k.t, func() error {
		if k.post(path) != k.post("/", []byte("body")...) {
			return fmt.Errorf("the connection of %s is not kept", path)
		}
		return nil
	})
}

func TestAConnectionIsKeptOnlyIfTheTemplateAsks(t *testing.T) {
	t.Parallel()
	plain := newKeeper(t, false)
	if first := plain.post("/"); plain.post("/") == first {
		t.Error("two requests have shared a connection")
	}
	k := newKeeper(t, true)
	k.awaitSharing("/")
	k.awaitSharing("/chunks")
	if k.post("/too-much") == k.post("/") {
		t.Error("a connection was kept after more than one answer")
	}
	for _, drop := range []client.Drop{client.DropNothing, client.DropAll} {
		k.pause(drop)
		k.awaitSharing("/")
	}
	k.move()
	k.awaitSharing("/")
}

func TestARequestOnAKeptConnectionIsNotSentAgainAfterAHangUp(t *testing.T) {
	t.Parallel()
	k := newKeeper(t, true)
	k.awaitSharing("/")
	k.post("/")
	k.call("/hang-up").refused(http.StatusBadGateway, "interrupted")
	k.count++
	k.post("/")
}

func TestABodyThatIsLeftUnreadBecomesNoRequest(t *testing.T) {
	t.Parallel()
	k := newKeeper(t, true)
	k.awaitSharing("/")
	k.post("/unread", []byte("POST / HTTP/1.1\r\nHost: guest\r\n\r\n")...)
	k.post("/")
}
