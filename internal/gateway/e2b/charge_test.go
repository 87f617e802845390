package e2b

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
)

// repeatingNode gives every request the same answer.
type repeatingNode struct {
	peer.Node
	body []byte
}

func (n *repeatingNode) Serve(_ context.Context, _ *peer.Attempt, emit func(peer.Event) error) error {
	return emit(peer.Event{Stage: peer.Begun, Status: http.StatusOK, Header: http.Header{}, Body: n.body})
}

func TestWhatAGuestMakesTheRouterKeepIsCharged(t *testing.T) {
	node := new(repeatingNode)
	call := callTo(t, node)
	var charged int64
	call.Charge = func(_ context.Context, n int64) error {
		charged += n
		return nil
	}
	ctx := context.WithValue(t.Context(), waitKey{}, time.Hour)
	got := httptest.NewRecorder()
	out := &clientResponse{w: got}

	for _, size := range []int{44 << 10, maxFrame} {
		node.body = protocol.AppendFrame(nil, 0, make([]byte, size))[:size]
		s := &stream{agentCall: call, out: out}
		if _, err := s.attach(ctx, s.resumeRequest()); err != errEndedEarly || (charged >= maxFrame) != (size == maxFrame) {
			t.Errorf("an unfinished frame of %d bytes gave %v, and was charged %d", size, err, charged)
		}
	}

	charged = 0
	u := &upload{agentCall: call, out: out, header: http.Header{}}
	for _, list := range []string{"[1,2]\n", "[ ]", "null", "[3]"} {
		node.body = []byte(list)
		if err := u.post(ctx, url.Values{}, "application/octet-stream", nil, true); err != nil {
			t.Fatal(err)
		}
	}
	if err := u.reply(); err != nil || got.Body.String() != "[1,2,3]\n" || charged < int64(len(u.written)) {
		t.Errorf("the upload's list is %q, with the error %v, and was charged %d", got.Body, err, charged)
	}
}

// A page of sandboxes ends after 1 MiB.
func TestLargeMetadataHidesNoSandboxFromASignedURL(t *testing.T) {
	const count = 80
	call := callTo(t, nil)
	for i := range count {
		ws := registry.Workspace{
			ID:       actor.ID(fmt.Sprint("w", i)),
			Template: "box",
			Ends:     time.Now().Add(time.Hour),
			Metadata: map[string]string{"a": strings.Repeat("b", maxMetadata-100)},
		}
		noLimits := func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }
		if err := call.Registry.Workspaces().Create(t.Context(), &ws, noLimits); err != nil {
			t.Fatal(err)
		}
	}
	if _, _, err := call.search(t.Context(), signature{}, "address"); err != nil || len(call.signers.newest) != count+1 {
		t.Errorf("%d of %d sandboxes were tried, with the error %v", len(call.signers.newest), count+1, err)
	}
}

// A guest can have each stream hold a usual frame that it never finishes.
func TestAStreamIsChargedForAUsualFrameBeforeItBegins(t *testing.T) {
	call := callTo(t, &repeatingNode{body: protocol.AppendFrame(nil, protocol.FlagLast, []byte("{}"))})
	call.Charge = func(_ context.Context, n int64) error {
		if n < usualFrame {
			return nil
		}
		return actor.Errorf(actor.Overloaded, "no room")
	}
	call.streams.open = map[actor.UID]map[*stream]bool{}
	ctx := context.WithValue(t.Context(), waitKey{}, time.Hour)
	got := httptest.NewRecorder()
	start := peer.Request{Method: http.MethodPost, Target: "/process.Process/Start", Header: http.Header{}}
	err := call.stream(ctx, &clientResponse{w: got}, start)
	if actor.CodeOf(err) != actor.Overloaded || got.Body.Len() > 0 {
		t.Errorf("a stream for which there is no room gave %q and %v", got.Body, err)
	}
}

// The router holds a stream's last frame until the client has read it. JSON writes each < as six bytes.
func TestAGuestsErrorStaysWithinWhatItsStreamIsCharged(t *testing.T) {
	long := strings.Repeat("<", maxFrame-100)
	for _, fields := range []string{`"code": "internal", "message": "` + long + `"`, `"code": "` + long + `"`} {
		call := callTo(t, &repeatingNode{body: protocol.AppendFrame(nil, protocol.FlagLast, []byte(`{"error": {`+fields+`}}`))})
		charged := 0
		call.Charge = func(_ context.Context, n int64) error {
			charged += int(n)
			return nil
		}
		got := httptest.NewRecorder()
		err := call.stream(context.WithValue(t.Context(), waitKey{}, time.Hour), &clientResponse{w: got}, startRequest())
		if err != nil || got.Body.Len() > charged || !strings.Contains(got.Body.String(), `\u003c`) {
			t.Errorf("the stream was charged %d bytes, and ended with a frame of %d, and the error %v", charged, got.Body.Len(), err)
		}
	}
}
