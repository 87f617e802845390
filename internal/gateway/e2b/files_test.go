package e2b

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// cuttingNode serves one file, and breaks its answers off as a node does when the actor is moved.
type cuttingNode struct {
	peer.Node
	file []byte
	// cuts says after how many bytes each of the next answers is broken off.
	cuts  []int
	spent map[string]bool
}

func (n *cuttingNode) Serve(_ context.Context, a *peer.Attempt, emit func(peer.Event) error) error {
	if n.spent[a.Key] {
		return actor.Errorf(actor.AlreadyRan, "its answer is no longer held")
	}
	n.spent[a.Key] = true
	answer := httptest.NewRecorder()
	answer.Header().Set("Etag", `"unchanged"`)
	http.ServeContent(answer, &http.Request{Method: a.Method, Header: a.Header}, "", time.Time{}, bytes.NewReader(n.file))
	begun := peer.Event{Stage: peer.Begun, Status: answer.Code, Header: answer.Header(), Body: answer.Body.Bytes()}
	if len(n.cuts) == 0 {
		return emit(begun)
	}
	begun.Body = begun.Body[:n.cuts[0]]
	n.cuts = n.cuts[1:]
	if err := emit(begun); err != nil {
		return err
	}
	return actor.Errorf(actor.Interrupted, "the actor was put to sleep")
}

// callTo returns a call into a new workspace, whose actor is served by node.
func callTo(t *testing.T, node peer.Node, tweaks ...func(*router.Config)) *agentCall {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	reg := registrytest.Start(t).Connect(t)
	self := actor.Node{Holder: actor.Holder{Node: "node-1", Boot: 1}}
	session, err := reg.Nodes().Join(t.Context(), self, time.Hour)
	check(err)
	uid, err := reg.Templates().Begin(t.Context(), "box", self.Holder)
	check(err)
	check(reg.Templates().Commit(t.Context(), actor.Template{Name: "box", UID: uid}, nil))
	ws := registry.Workspace{ID: "w", Template: "box", Ends: time.Now().Add(time.Hour)}
	check(reg.Workspaces().Create(t.Context(), &ws, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))

	cfg := router.Config{
		Self:       self.Holder,
		Registry:   reg.Serving(),
		Reach:      func(actor.Node) peer.Node { return node },
		Machines:   func(actor.UID) []string { return nil },
		Recovering: session.Recovering,
		Lease:      time.Hour,
		Metrics:    metrics.New(),
		Log:        slog.New(slog.DiscardHandler),
	}
	for _, tweak := range tweaks {
		tweak(&cfg)
	}
	r := router.New(cfg)
	r.SetNodes([]actor.Node{self})
	free := func(context.Context, int64) error { return nil }
	return &agentCall{Server: New(Config{Registry: reg, Router: r, Count: func(error, bool) {}, Charge: free}), ws: ws}
}

// Two moves in a row once ended a download, if each came before the answer had filled the router's buffer.
func TestADownloadOutlastsMovesThatComeCloseTogether(t *testing.T) {
	for name, cuts := range map[string][]int{
		"at its start": {100, 0},
		"half way":     {2 * maxBuffered, 100, 0, 100, 2 * maxBuffered},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := make([]byte, 6*maxBuffered)
			rand.Read(file)
			call := callTo(t, &cuttingNode{file: file, cuts: cuts, spent: map[string]bool{}})
			ctx := context.WithValue(t.Context(), waitKey{}, time.Hour)
			got := httptest.NewRecorder()
			err := call.download(ctx, &clientResponse{w: got}, peer.Request{Method: http.MethodGet, Target: filesPath, Header: http.Header{}})
			if err != nil || !bytes.Equal(got.Body.Bytes(), file) {
				t.Errorf("got %d bytes of %d, and the error %v", got.Body.Len(), len(file), err)
			}
		})
	}
}

// slowNode takes a second over each answer, as a node does whose actor is paused or moved meanwhile.
type slowNode struct{ *cuttingNode }

func (n slowNode) Serve(ctx context.Context, a *peer.Attempt, emit func(peer.Event) error) error {
	time.Sleep(time.Second)
	return n.cuttingNode.Serve(ctx, a, emit)
}

func TestADownloadOutlastsMovesThatKeepItsFirstByteBack(t *testing.T) {
	t.Parallel()
	file := make([]byte, 2*maxBuffered)
	call := callTo(t, slowNode{&cuttingNode{file: file, cuts: make([]int, 15), spent: map[string]bool{}}})
	ctx := context.WithValue(t.Context(), waitKey{}, 10*time.Second)
	got := httptest.NewRecorder()
	err := call.download(ctx, &clientResponse{w: got}, peer.Request{Method: http.MethodGet, Target: filesPath, Header: http.Header{}})
	if err != nil || !bytes.Equal(got.Body.Bytes(), file) {
		t.Errorf("got %d bytes of %d, and the error %v", got.Body.Len(), len(file), err)
	}
}

func TestASmallListIsBegunAgainSevenTimes(t *testing.T) {
	t.Parallel()
	listing := bytes.Repeat([]byte("x"), maxBuffered/2)
	call := callTo(t, &cuttingNode{file: listing, cuts: make([]int, 7), spent: map[string]bool{}})
	ctx := context.WithValue(t.Context(), waitKey{}, time.Hour)
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/filesystem.Filesystem/ListDir", nil)
	got := httptest.NewRecorder()
	err := call.list(&clientResponse{w: got}, r, peer.Request{Method: r.Method, Target: r.URL.Path, Header: http.Header{}})
	if err != nil || !bytes.Equal(got.Body.Bytes(), listing) {
		t.Errorf("got %d bytes of %d, and the error %v", got.Body.Len(), len(listing), err)
	}
}
