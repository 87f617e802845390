package e2b

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// The package @e2b/code-interpreter calls a port of the sandbox. For Torpor's own interpreter, each such call becomes a command of
// the guest agent, so that it runs once, goes on after a sleep or a move, and hears of a rollback. The command reads
// "METHOD PATH", a line end and the body. It prints a status, a line end and the answer. See journal/code-interpreter.md.

const (
	interpreterPort = 49999
	executePath     = "/execute"
	// maxCode bounds a call's body. It is as much as the guest agent queues for a process.
	maxCode = 8 << 20
)

// hasInterpreter reports whether an actor's template descends from the ready-made interpreter. Any other may have a server of
// its own on that port.
func (s *Server) hasInterpreter(ctx context.Context, rec actor.Record) (bool, error) {
	t, err := s.templateOf(ctx, rec)
	return slices.Contains(t.Env, base.InterpreterMark), err
}

// serveInterpreter serves one call. It returns an error only if it has written nothing.
func (s *Server) serveInterpreter(w http.ResponseWriter, r *http.Request, to address, ws registry.Workspace) error {
	// No preview's name opens the interpreter. Only an access token runs code, but the SDK does not send that with its other calls.
	guarded := ws
	guarded.Public = new(false)
	if r.URL.Path == executePath {
		guarded.Grants = nil
	}
	answer := &interpreterAnswer{to: &clientResponse{w: w, filter: s.FilterFor(r, to.id, Agent)}}
	access := r.Header.Get(headerAccess)
	g, err := s.portGrant(r, to, guarded)
	if err != nil {
		return err
	}
	err = s.serveWithGrant(r, g, func(r *http.Request) error { return s.callInterpreter(answer, r, ws.ID, clientOf(access, g)) })
	if err != nil && answer.to.begun {
		if r.Context().Err() == nil && err != errClientGone {
			s.Log.Warn("broke off an answer of the interpreter", "actor", ws.ID, "error", err) // The client cannot be told why.
		}
		panic(http.ErrAbortHandler) // The client must not take part of an execution for the whole.
	}
	return err
}

func (s *Server) callInterpreter(answer *interpreterAnswer, r *http.Request, id actor.ID, caller client) error {
	ctx := r.Context()
	body, err := readBody(r, maxCode)
	if err != nil {
		return err
	}
	if err := s.Charge(ctx, 4*int64(len(body))); err != nil { // The body is copied, encoded in base64, and put in a frame.
		return err
	}
	s.tellings.await(r, id)
	ws, _, err := s.load(ctx, id)
	if err != nil {
		return err
	}
	if ws, err = s.ensureRunning(ctx, ws); err != nil {
		return err
	}
	c := s.newAgentCall(r, ws, caller)
	start := protocol.Start{
		Process: protocol.Config{Cmd: base.InterpreterCall[0], Args: base.InterpreterCall[1:], Cwd: "/"},
		Input:   fmt.Appendf(nil, "%s %s\n%s", r.Method, r.URL.EscapedPath(), body),
		Tied:    true,
	}
	err = c.stream(ctx, &clientResponse{w: answer.to.w, divert: answer.take}, peer.Request{
		Method: http.MethodPost,
		Target: "/process.Process/Start",
		Header: http.Header{"Content-Type": {protocol.StreamType}},
		Body:   protocol.AppendFrame(nil, 0, encode(start)),
	})
	if clientLeft := ctx.Err() != nil || err == errClientGone; clientLeft && answer.pid != 0 && answer.end == nil {
		c.abandon(context.WithoutCancel(ctx), answer.pid)
	}
	if err != nil {
		return err
	}
	return answer.outcome()
}

// abandon kills the command of a call that its client has given up. That interrupts the code, and so frees its context.
func (c *agentCall) abandon(ctx context.Context, pid int) {
	ctx, cancel := withStepTimeout(ctx)
	defer cancel()
	// If this fails, the code runs to its end, or until the context is restarted.
	_, _ = c.askWithRetries(ctx, peer.Request{
		Method: http.MethodPost,
		Target: "/process.Process/SendSignal",
		Header: http.Header{"Content-Type": {"application/json"}},
		Body:   encode(protocol.Control{Process: protocol.Selector{PID: pid}, Signal: "SIGNAL_SIGKILL"}),
	}, nil)
}

// interpreterAnswer turns the frames of the command into the answer to its call.
type interpreterAnswer struct {
	to *clientResponse

	// mu is needed because a stream's keepalives have their own goroutine.
	mu  sync.Mutex
	pid int
	// head gathers the output until the line of the status is whole.
	head []byte
	// inLine is set while the client has only a part of a line.
	inLine bool
	end    *protocol.End
	// complaint is the last thing that the command wrote to stderr, or the guest agent's refusal.
	complaint string
}

// take is a clientResponse's divert.
func (a *interpreterAnswer) take(frames []byte) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for rest := bytes.NewReader(frames); rest.Len() > 0; {
		var m struct {
			protocol.Message
			protocol.Last
		}
		flags, message, err := protocol.ReadFrame(rest, maxFrame)
		if err != nil || json.Unmarshal(message, &m) != nil {
			return protocol.Errorf(protocol.Internal, "the guest agent sent a message that cannot be read")
		}
		switch e := m.Event; {
		case m.Error != nil:
			a.complaint = m.Error.Message
		case e.Start != nil:
			a.pid = e.Start.PID
		case e.End != nil:
			a.end = e.End
		case e.Data != nil && len(e.Data.Stdout) == 0:
			a.complaint = string(e.Data.Stderr)
		case e.Data != nil:
			err = a.writeLocked(e.Data.Stdout)
		case flags != protocol.FlagLast && a.to.begun && !a.inLine:
			err = a.writeLocked([]byte(`{"type":"keepalive"}` + "\n"))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *interpreterAnswer) writeLocked(output []byte) error {
	a.inLine = output[len(output)-1] != '\n'
	if a.to.begun {
		return a.to.pass(peer.Event{Body: output})
	}
	a.head = append(a.head, output...)
	if len(a.head) < len("200\n") {
		return nil
	}
	line, body, _ := bytes.Cut(a.head, []byte("\n"))
	status, _ := strconv.Atoi(string(line))
	if status != http.StatusOK && (status < http.StatusBadRequest || status > http.StatusInternalServerError) {
		return protocol.Errorf(protocol.Internal, "the interpreter's answer began with %.40q", line)
	}
	return a.to.pass(peer.Event{Status: status, Header: http.Header{"Content-Type": {"application/json"}}, Body: body})
}

// outcome returns nil if the client has the whole answer.
//
// Preconditions: the stream has ended.
func (a *interpreterAnswer) outcome() error {
	if a.end != nil && a.end.ExitCode == 0 && a.to.begun {
		return nil
	}
	return actor.Errorf(actor.Unconfirmed, "the interpreter failed: %.2000s", a.complaint)
}
