package e2b

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
)

// commandNode answers a Start with one message and a last frame, and passes the name of any other call to onCall.
type commandNode struct {
	peer.Node
	last   protocol.Last
	onCall func(method string)
}

func (n commandNode) Serve(_ context.Context, a *peer.Attempt, emit func(peer.Event) error) error {
	answer := peer.Event{Stage: peer.Begun, Status: http.StatusOK, Header: http.Header{}}
	if method := path.Base(a.Target); method != "Start" {
		n.onCall(method)
		return emit(answer)
	}
	answer.Body = protocol.AppendFrame(nil, 0, []byte(`{"seq":1}`))
	answer.Body = protocol.AppendFrame(answer.Body, protocol.FlagLast, encode(n.last))
	return emit(answer)
}

func startRequest() peer.Request {
	return peer.Request{Method: http.MethodPost, Target: "/process.Process/Start", Header: http.Header{}}
}

func TestASmallStreamIsReleasedOnlyIfTheGuestAgentAsks(t *testing.T) {
	for _, asks := range []bool{false, true} {
		var released atomic.Bool
		call := callTo(t, commandNode{last: protocol.Last{Release: asks}, onCall: func(method string) { released.Store(method == "Release") }})
		ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
		answer := httptest.NewRecorder()
		err := call.stream(ctx, &clientResponse{w: answer}, startRequest())
		if err != nil || released.Load() != asks {
			t.Errorf("asked: %v, released: %v, error: %v", asks, released.Load(), err)
		}
		if plainEnd := protocol.AppendFrame(nil, protocol.FlagLast, []byte("{}")); !bytes.HasSuffix(answer.Body.Bytes(), plainEnd) {
			t.Errorf("asked: %v, and the client got %q", asks, answer.Body)
		}
	}
}

// stuckClient takes no byte until reads is closed.
type stuckClient struct {
	*httptest.ResponseRecorder
	reads <-chan struct{}
}

func (c stuckClient) Write(p []byte) (int, error) {
	<-c.reads
	return len(p), nil
}

func TestTheGuestAgentHearsOfAClientThatIsBehind(t *testing.T) {
	ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), waitKey{}, time.Minute), 2*time.Minute)
	defer cancel()
	kept, noteKept := context.WithCancel(ctx)
	defer noteKept()
	var first sync.Once
	var got string
	call := callTo(t, commandNode{onCall: func(method string) {
		first.Do(func() { got = method })
		noteKept()
	}})
	call.keepEvery = time.Millisecond
	err := call.stream(ctx, &clientResponse{w: stuckClient{httptest.NewRecorder(), kept.Done()}}, startRequest())
	if err != nil || got != "Keep" {
		t.Errorf("while the client did not read, the guest agent got %q, and the error is %v", got, err)
	}
}

// loudNode has more output after each response. It calls onStart once, and counts the requests to resume.
type loudNode struct {
	peer.Node
	onStart func()
	resumes atomic.Int64
}

func (n *loudNode) Serve(_ context.Context, a *peer.Attempt, emit func(peer.Event) error) error {
	answer := peer.Event{Stage: peer.Begun, Status: http.StatusOK, Header: http.Header{}}
	if path.Base(a.Target) == "Start" {
		n.onStart()
		answer.Body = protocol.AppendFrame(nil, 0, []byte(`{"seq":1}`))
	} else {
		n.resumes.Add(1)
	}
	answer.Body = protocol.AppendFrame(answer.Body, protocol.FlagLast, encode(protocol.Last{More: true}))
	return emit(answer)
}

func TestAStreamDoesNotWakeASandboxThatAnotherRouterHasPaused(t *testing.T) {
	ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
	node := new(loudNode)
	call := callTo(t, node)
	node.onStart = func() {
		_, err := call.change(ctx, call.ws, func(ws *registry.Workspace) error {
			ws.Paused = true
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	}
	err := call.stream(ctx, &clientResponse{w: httptest.NewRecorder()}, startRequest())
	if actor.CodeOf(err) != paused || node.resumes.Load() > 0 {
		t.Errorf("the paused sandbox got %d requests, and the error is %v", node.resumes.Load(), err)
	}
}

// lateClient calls meanwhile before it takes its first bytes.
type lateClient struct {
	*httptest.ResponseRecorder
	meanwhile func()
}

func (c lateClient) Write(p []byte) (int, error) {
	if c.Body.Len() == 0 {
		c.meanwhile()
	}
	return c.ResponseRecorder.Write(p)
}

func TestAStreamIsReleasedOnlyWhileThePauseWaitsForIt(t *testing.T) {
	const waits, hasRunOut, hasHungUp = "waits", "has run out of time", "has lost its client"
	for _, pauseState := range []string{waits, hasRunOut, hasHungUp} {
		patience := time.Hour
		if pauseState == hasRunOut {
			patience = 0
		}
		ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
		var released atomic.Bool
		call := callTo(t, commandNode{last: protocol.Last{Release: true}, onCall: func(string) { released.Store(true) }})
		var pausing sync.WaitGroup
		pause := func() {
			ws, err := call.change(ctx, call.ws, func(ws *registry.Workspace) error {
				ws.Paused = true
				return nil
			})
			if err != nil {
				t.Error(err)
			}
			told := make(chan struct{})
			call.streams.mu.Lock()
			for s := range call.streams.open[ws.UID] {
				cancel := s.cancel
				s.cancel = func(why error) {
					cancel(why)
					close(told)
				}
			}
			call.streams.mu.Unlock()
			waiting, hangUp := context.WithTimeout(ctx, patience)
			t.Cleanup(hangUp)
			pausing.Go(func() { call.streams.end(waiting, ws.UID, pausedError(ws)) })
			<-told
			if pauseState == hasHungUp {
				hangUp()
			}
		}
		_ = call.stream(ctx, &clientResponse{w: lateClient{httptest.NewRecorder(), pause}}, startRequest())
		pausing.Wait()
		if released.Load() != (pauseState == waits) {
			t.Errorf("the pause %s, and the paused sandbox got a request: %v", pauseState, released.Load())
		}
	}
}
