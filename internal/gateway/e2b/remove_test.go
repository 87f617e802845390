package e2b

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/test/skip"
)

// movingNode passes requests to a guest agent, and loses the first answer as a move does.
type movingNode struct {
	peer.Node
	agent *agent.Agent
	// meanwhile runs after the first request, and before any other.
	meanwhile func()
	cutKey    string
}

func (n *movingNode) Serve(_ context.Context, a *peer.Attempt, emit func(peer.Event) error) error {
	if a.Key != n.cutKey {
		r := httptest.NewRequest(a.Method, a.Target, bytes.NewReader(a.Body))
		r.Header = a.Header
		answer := httptest.NewRecorder()
		n.agent.ServeHTTP(answer, r)
		if n.cutKey != "" {
			return emit(peer.Event{Stage: peer.Begun, Status: answer.Code, Header: answer.Header(), Body: answer.Body.Bytes()})
		}
		n.cutKey = a.Key
		n.meanwhile()
	}
	return actor.Errorf(actor.AlreadyRan, "its answer is no longer held")
}

func TestARemovalWhoseAnswerIsLostSparesWhatIsMadeAfterIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "build")
	must(t, os.Mkdir(path, 0o700))
	remake := func() { must(t, os.Mkdir(path, 0o700)) } // This fails unless the folder has been removed.
	call := callTo(t, &movingNode{agent: agent.New("", ""), meanwhile: remake})
	ctx := context.WithValue(t.Context(), waitKey{}, time.Hour)
	remove := func() {
		t.Helper()
		a, err := call.ask(ctx, peer.Request{
			Method: http.MethodPost,
			Target: "/filesystem.Filesystem/Remove",
			Header: http.Header{"Content-Type": {"application/json"}},
			Body:   encode(protocol.Files{Path: path}),
		}, nil)
		if err != nil || a.Status != http.StatusOK {
			t.Fatalf("the removal got %d %s: %v", a.Status, a.Body, err)
		}
	}
	remove()
	if _, err := os.Stat(path); err != nil {
		t.Errorf("the removal ran twice: %v", err)
	}
	remove()
	if _, err := os.Stat(path); err == nil {
		t.Error("a second call removed nothing")
	}
}

func TestAnUploadWhoseAnswerIsLostSparesALaterEdit(t *testing.T) {
	if os.Getuid() != 0 {
		skip.Loudly(t, "the guest agent needs root")
	}
	path := filepath.Join(t.TempDir(), "notes")
	edit := func() { must(t, os.WriteFile(path, []byte("edited"), 0o600)) }
	call := callTo(t, &movingNode{agent: agent.New("", ""), meanwhile: edit})
	for _, want := range []string{"edited", "draft"} {
		a, err := call.ask(context.WithValue(t.Context(), waitKey{}, time.Hour),
			peer.Request{Method: http.MethodPost, Target: filesPath + "?path=" + path, Header: http.Header{}, Body: []byte("draft")}, nil)
		if got, _ := os.ReadFile(path); err != nil || a.Status != http.StatusOK || string(got) != want {
			t.Errorf("the file has %q, want %q, after %d %s: %v", got, want, a.Status, a.Body, err)
		}
	}
}
