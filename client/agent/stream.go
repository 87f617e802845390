package agent

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

const maxMessage = 1 << 20

// stream reads a named stream, and resumes it as often as it has to.
type stream struct {
	c     *Client
	ctx   context.Context
	stop  context.CancelFunc
	name  string
	after uint64
	body  io.ReadCloser // nil if it has to be resumed
}

func framed(path string, message any) request {
	return post(path, protocol.StreamType, protocol.AppendFrame(nil, 0, encode(message)))
}

// open returns a stream that lasts until ctx ends, and its first message.
func (c *Client) open(ctx context.Context, path string, message any, timeout time.Duration) (s *stream, first protocol.Message, err error) {
	if c, err = c.pinned(ctx); err != nil {
		return nil, first, err
	}
	s = &stream{c: c, name: rand.Text()}
	s.ctx, s.stop = context.WithCancel(ctx)
	req := framed(path, message)
	req.header.Set(protocol.HeaderStream, s.name)
	if timeout > 0 {
		req.header.Set(protocol.HeaderTimeout, strconv.FormatInt(max(timeout.Milliseconds(), 1), 10))
	}
	if err = s.ask(req); err == nil {
		first, err = s.next()
	}
	if err != nil {
		s.stop()
		return nil, first, err
	}
	return s, first, nil
}

// ask hangs up on the last response only once the next has begun, so that the actor is never idle between them.
func (s *stream) ask(req request) error {
	resp, err := s.c.send(s.ctx, req)
	s.hangUp()
	switch {
	case errors.Is(err, errAlreadyRan):
		return nil
	case err != nil:
		return err
	case resp.StatusCode != http.StatusOK:
		defer resp.Body.Close()
		return refusal(resp)
	}
	s.body = resp.Body
	return nil
}

func (s *stream) hangUp() {
	if s.body != nil {
		s.body.Close()
		s.body = nil
	}
}

func (s *stream) resume() error {
	return s.ask(framed("agent.Stream/Resume", protocol.Resume{Stream: s.name, After: s.after}))
}

// next returns io.EOF at the stream's clean end.
func (s *stream) next() (m protocol.Message, err error) {
	for b := new(backoff); err == nil; {
		if s.body == nil {
			err = s.resume()
			continue
		}
		flags, message, broken := protocol.ReadFrame(s.body, maxMessage)
		switch {
		case hasCode(broken, protocol.InvalidArgument):
			err = broken
		case broken != nil:
			s.hangUp()
			err = b.wait(s.ctx, broken)
		case flags == protocol.FlagLast:
			err = s.last(message)
		default:
			if err = json.Unmarshal(message, &m); err == nil && m.Seq != s.after+1 {
				err = fmt.Errorf("the agent sent message %d after %d", m.Seq, s.after)
			} else if err == nil {
				s.after++
				return m, nil
			}
		}
	}
	s.hangUp()
	return m, err
}

func (s *stream) last(message []byte) error {
	var last protocol.Last
	switch err := json.Unmarshal(message, &last); {
	case err != nil:
		return err
	case last.More:
		return s.resume()
	case last.Error != nil:
		return last.Error
	}
	return io.EOF
}

// release frees what the agent keeps for the stream. If that fails, the agent does so later.
func (s *stream) release() {
	s.stop()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), 5*time.Second)
	defer cancel()
	_ = s.c.once(ctx, plain("agent.Stream/Release", protocol.Resume{Stream: s.name}), nil)
}
