package e2b

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// inputBuffer is the most that is read ahead of a StreamInput. The messages in it share one request.
	inputBuffer = 64 << 10
	// inputCopies is how many times its size a message takes, on its way from a frame to a request.
	inputCopies = 4
)

// streamInput serves StreamInput. A request to a guest has its whole body, so each run of messages becomes a SendInput
// as soon as it has come.
func (c *agentCall) streamInput(out *clientResponse, r *http.Request, req peer.Request) error {
	listener.ConnOf(r).Pass()
	listener.ConnOf(r).AllowIdleBody()
	req.Target = "/process.Process/SendInput"
	req.Header.Set("Content-Type", "application/json")
	in := &inputReader{Reader: bufio.NewReaderSize(r.Body, inputBuffer), reserve: func(n int64) error { return c.Streamed(r, n) }}
	var run protocol.Control
	for r.ContentLength != 0 {
		m, err := in.next()
		if m.Data != nil {
			run.Input.Stdin = append(append(run.Input.Stdin, m.Data.Input.Stdin...), m.Data.Input.PTY...)
		}
		runEnds := err != nil || m.Start != nil || !in.hasFrame() || len(run.Input.Stdin) >= inputBuffer
		if runEnds && len(run.Input.Stdin) > 0 {
			req.Body = encode(run)
			if err := c.sendInput(r.Context(), req); err != nil {
				return err
			}
			run.Input = protocol.Data{}
		}
		if m.Start != nil {
			run.Process = m.Start.Process
		}
		if err == io.EOF {
			break
		}
		if err != nil {
			return unreadable(err)
		}
	}
	answer := protocol.AppendFrame(nil, 0, []byte("{}"))
	_ = out.send(protocol.AppendFrame(answer, protocol.FlagLast, []byte("{}"))) // If this fails, the client has gone.
	return nil
}

// sendInput makes one SendInput of a stream. The client cannot send it again, so a refusal is tried again for resumeTimeout.
func (c *agentCall) sendInput(ctx context.Context, req peer.Request) error {
	for began := time.Now(); ; {
		if err := c.stillRunning(ctx); err != nil {
			return err
		}
		a, err := c.ask(ctx, req, nil)
		if _, crashed := errors.AsType[*crashReport](err); crashed {
			return errCrashed // As with any handle, nobody may be waiting for it.
		}
		if err == nil && a.Status != http.StatusOK {
			refusal := &protocol.Error{Code: protocol.CodeOf(a.Status), Message: "the guest agent refused the input"}
			_ = json.Unmarshal(a.Body, refusal) // If this fails, the status is all that is known.
			err = shorten(refusal)
		}
		if actor.WasPassed(err) { // Only a stream's first message can be, so none has run.
			return err
		}
		if !wasRefused(err) && (err == nil || a.Status != http.StatusTooManyRequests) {
			return err
		}
		if time.Since(began) > resumeTimeout {
			return actor.Errorf(actor.Unconfirmed, "only part of the input was delivered: %v", err)
		}
		_ = wait.Sleep(ctx, pollEvery) // stillRunning reports the end of ctx.
	}
}

// inputReader reads the messages of a StreamInput, and reserves memory for the largest.
type inputReader struct {
	*bufio.Reader
	reserve  func(more int64) error
	reserved int64
}

// inputMessage has one field set, or none if it is a keepalive.
type inputMessage struct{ Start, Data *protocol.Control }

func (in *inputReader) next() (m inputMessage, err error) {
	size := int64(0)
	if in.reserved > 0 { // The first reservation comes before any read, which would be charged by itself.
		head, err := in.Peek(frameHeaderSize)
		if err != nil && err != io.EOF {
			return m, err
		}
		if err == nil {
			size = min(int64(binary.BigEndian.Uint32(head[1:])), maxMessage)
		}
	}
	if need := inputCopies * (size + inputBuffer); need > in.reserved {
		if err := in.reserve(need - in.reserved); err != nil {
			return m, err
		}
		in.reserved = need
	}
	_, message, err := protocol.ReadFrame(in, int(in.reserved/inputCopies))
	if err == nil {
		err = json.Unmarshal(message, &m)
	}
	return m, err
}

// hasFrame reports whether next would return a message with no wait.
func (in *inputReader) hasFrame() bool {
	buffered, _ := in.Peek(in.Buffered())
	frame, _ := firstFrame(buffered)
	return frame != nil
}
