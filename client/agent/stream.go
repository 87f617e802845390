package agent

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// maxMessage bounds the size of one message, since the guest may be hostile.
const maxMessage = 1 << 20

// mostAfterCuts is how much of the earlier pauses counts after a response is cut. It keeps the next pause near a quarter of a second.
const mostAfterCuts = 500 * time.Millisecond

// stream reads the messages of a call that streams its answer. The agent numbers them, and keeps them under the stream's name. So
// when a response breaks off, as it does if the actor moves, the stream resumes after the last message that it has read.
type stream struct {
	c     *Client
	ctx   context.Context
	stop  context.CancelFunc
	name  string
	after atomic.Uint64 // after is the number of the last message that has been read.
	body  io.ReadCloser // body is the current response. It is nil if the stream has to be resumed.

	current      atomic.Bool // current is set once an answer has shown that the agent is of this client's version, or later.
	resumed      bool        // resumed is set once a response has been lost or cut.
	releaseAsked bool        // releaseAsked is set if the last frame has asked for a release.
	callerAway   atomic.Bool // callerAway is set between a message and the next call of next.
}

func streamRequest(path string, message any) request {
	req := post(path, protocol.StreamType, protocol.AppendFrame(nil, 0, encode(message)))
	req.header.Set(protocol.HeaderRaw, "true")
	return req
}

// open returns a stream that lasts until ctx ends, and its first message.
func (c *Client) open(ctx context.Context, path string, message any, timeout time.Duration) (s *stream, first protocol.Message, err error) {
	if c, err = c.UntilRollback(ctx); err != nil {
		return nil, first, err
	}
	s = &stream{c: c, name: rand.Text()}
	s.ctx, s.stop = context.WithCancel(ctx)
	req := streamRequest(path, message)
	req.header.Set(protocol.HeaderStream, s.name)
	req.header.Set(protocol.HeaderReleases, "true")
	if timeout > 0 {
		req.header.Set(protocol.HeaderTimeout, strconv.FormatInt(max(timeout.Milliseconds(), 1), 10))
	}
	if err = s.sendAndSwitch(req); err == nil {
		first, err = s.next()
		if s.resumed && hasCode(err, protocol.NotFound) && path == startPath { // The agent may just have forgotten the stream.
			err = mayHaveRun(err)
		}
	}
	if err != nil {
		s.stop()
		if ctx.Err() != nil && path == startPath { // The command may have started, and nobody would know its pid.
			kill := jsonRequest("agent.Stream/Release", protocol.Resume{Stream: s.name, Kill: true})
			killInBackground(ctx, briefWait, func(ctx context.Context) error { return c.callOnce(ctx, kill, nil) })
		}
		return nil, first, err
	}
	go s.keepWhileBehind()
	return s, first, nil
}

// keepWhileBehind tells the agent that a slow caller is still there, until the stream is stopped.
// Only next would notice that a move has cut the response, and resume it.
func (s *stream) keepWhileBehind() {
	for wait.Sleep(s.ctx, protocol.KeepEvery) == nil {
		if s.callerAway.Load() {
			keep := jsonRequest("agent.Stream/Keep", protocol.Resume{Stream: s.name})
			_ = s.c.callOnce(client.Unheeded(s.ctx), keep, nil) // The next one may succeed.
		}
	}
}

// sendAndSwitch sends a request, and goes on reading from its response. It closes the last response only once the next has begun, so that
// the actor is never idle between them.
func (s *stream) sendAndSwitch(req request) error {
	resp, err := s.c.send(s.ctx, req)
	s.closeBody()
	switch {
	case errors.Is(err, errAnswerLost):
		return nil // The stream has no body now, so next resumes it.
	case err != nil:
		return err
	case resp.StatusCode != http.StatusOK:
		defer resp.Body.Close()
		return readRefusal(resp)
	}
	s.body = resp.Body
	s.current.Store(isCurrent(resp.Header))
	return nil
}

func (s *stream) closeBody() {
	if s.body != nil {
		s.body.Close()
		s.body = nil
	}
}

func (s *stream) resume() error {
	s.resumed = true
	err := s.sendAndSwitch(streamRequest("agent.Stream/Resume", protocol.Resume{Stream: s.name, After: s.after.Load()}))
	return afterBeginning(s.ctx, err)
}

// afterBeginning returns the error of a call that has begun, given that of one of its later requests.
// That such a request was refused, or reached no router, must not be taken to mean that the whole call did nothing.
func afterBeginning(ctx context.Context, err error) error {
	var unknown client.Error
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		if refusal.PutBack || refusal.Code == client.NotFound || refusal.Code == client.Unconfirmed {
			return err
		}
		unknown = *refusal
	} else if _, isOfLink := errors.AsType[*url.Error](err); !isOfLink || ctx.Err() != nil {
		return err
	}
	unknown.Status, unknown.Code = http.StatusGatewayTimeout, client.Unconfirmed
	unknown.Detail = "the work has begun, and may still be going on, but could not be followed: " + err.Error()
	return &unknown
}

// next returns the next message, and resumes the stream if need be. It returns io.EOF at the stream's clean end.
func (s *stream) next() (m protocol.Message, err error) {
	s.callerAway.Store(false)
	var b backoff
	for err == nil {
		if s.body == nil {
			err = s.resume()
			continue
		}
		flags, message, broken := protocol.ReadFrame(s.body, maxMessage)
		switch {
		case hasCode(broken, protocol.InvalidArgument):
			err = broken
		case broken == io.EOF: // The agent has ended its response with no last frame, which only a faulty one does.
			s.closeBody()
			err = b.sleep(s.ctx, broken)
		case broken != nil: // A pause or a move has cut the response, and a quiet command may meet any number of those.
			s.closeBody()
			b.waited = min(b.waited, mostAfterCuts)
			err = b.sleep(s.ctx, broken)
		case flags == protocol.FlagLast:
			err = s.handleLast(message, &b)
		default:
			if m, err = parse(flags, message); err == nil && m.Seq != s.after.Load()+1 {
				err = fmt.Errorf("the agent sent message %d after %d", m.Seq, s.after.Load())
			} else if err == nil {
				s.after.Add(1)
				s.callerAway.Store(true)
				return m, nil
			}
		}
	}
	s.closeBody()
	return m, err
}

func parse(flags byte, message []byte) (m protocol.Message, err error) {
	if flags == protocol.FlagRaw {
		return protocol.ParseRaw(message)
	}
	err = json.Unmarshal(message, &m)
	return m, err
}

// handleLast acts on the frame that ends a response. It returns nil if the stream goes on in another response.
func (s *stream) handleLast(message []byte, b *backoff) error {
	var frame protocol.Last
	if err := json.Unmarshal(message, &frame); err != nil {
		return err
	}
	s.releaseAsked = frame.Release
	if frame.More {
		return s.resume()
	}
	// The stream is over only when its response has ended, which waits for a checkpoint if the answer is durable.
	if _, err := io.Copy(io.Discard, io.LimitReader(s.body, maxMessage)); err != nil {
		s.closeBody()
		return b.sleep(s.ctx, err)
	}
	if frame.Error != nil {
		return frame.Error
	}
	return io.EOF
}

// release frees what the agent keeps for the stream. If that fails, the agent does so later.
func (s *stream) release() {
	s.stop()
	ctx, cancel := forCleanup(s.ctx)
	defer cancel()
	_ = s.c.callOnce(ctx, jsonRequest("agent.Stream/Release", protocol.Resume{Stream: s.name, After: s.after.Load()}), nil)
}
