package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
)

// Session is a conversation with one actor that does not go on past a crash unawares. Once a crash has undone
// some of the actor's work, each call is a *RollbackError, and is not delivered, until Accept. It is safe for concurrent use.
type Session struct {
	client *Client
	id     string

	mu        sync.Mutex
	begun     bool
	rollbacks uint64 // the count that it expects, once it has begun
	since     uint64 // the seq up to which losses are old news
}

// Session returns a session with an actor, which begins at its first call. It retries, even if c does not.
func (c *Client) Session(id string) *Session {
	if c.routers == nil {
		c = c.Retrying()
	}
	return &Session{client: c, id: id}
}

// RollbackError says that an actor has gone back to a checkpoint.
type RollbackError struct {
	Actor     string
	Rollbacks uint64     // the actor's count now
	Lost      []SeqRange // compare each answer's Torpor-Seq. It is empty if only work in the background was lost
	// Err is what became of the call that found it out. Its code is StateLost if that was not delivered.
	Err error
}

func (e *RollbackError) Error() string {
	return fmt.Sprintf("actor %s has been rolled back, and has lost the requests %v: %v", e.Actor, e.Lost, e.Err)
}

func (e *RollbackError) Unwrap() error { return e.Err }

// Undid reports whether the request that got this answer is among those lost.
func (e *RollbackError) Undid(answer *Response) bool {
	seq := answer.Number("Torpor-Seq")
	return slices.ContainsFunc(e.Lost, func(r SeqRange) bool { return uint64(r.First) <= seq && seq <= uint64(r.Last) })
}

// Accept lets the session go on from where the actor was rolled back to. A later rollback is a new error.
func (s *Session) Accept(e *RollbackError) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rollbacks, s.since = e.Rollbacks, max(s.since, lastOf(e.Lost))
}

func lastOf(lost []SeqRange) (last uint64) {
	for _, r := range lost {
		last = max(last, uint64(r.Last))
	}
	return last
}

// Call is Client.Call, but a refusal by the runtime is an error. Any answer is the guest's own, whatever its status.
// With the header Torpor-Durable: true, no crash can undo a request that was answered.
func (s *Session) Call(ctx context.Context, method, path string, header http.Header, body []byte) (*Response, error) {
	return s.do(ctx, header, func(h http.Header) (*Response, error) { return s.client.Call(ctx, s.id, method, path, h, body) })
}

// Pause returns once all that the session has been answered is in a complete checkpoint, whose number it gives.
func (s *Session) Pause(ctx context.Context) (checkpoint uint64, err error) {
	resp, err := s.do(ctx, nil, func(h http.Header) (*Response, error) {
		return s.client.Do(ctx, http.MethodPost, actorPath(s.id)+"/pause", h, nil)
	})
	if err != nil {
		return 0, err
	}
	var p Paused
	err = json.Unmarshal(resp.Body, &p)
	return p.Checkpoint, err
}

// expected asks for the count at first, so that a crash during the very first call is noticed too.
func (s *Session) expected(ctx context.Context) (rollbacks, since uint64, err error) {
	s.mu.Lock()
	begun := s.begun
	s.mu.Unlock()
	var a Actor
	if !begun {
		if a, err = s.client.Actor(ctx, s.id); err != nil {
			return 0, 0, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.begun {
		s.begun, s.rollbacks, s.since = true, a.Rollbacks, lastOf(a.Lost)
	}
	return s.rollbacks, s.since, nil
}

func (s *Session) do(ctx context.Context, header http.Header, call func(http.Header) (*Response, error)) (*Response, error) {
	rollbacks, since, err := s.expected(ctx)
	if err != nil {
		return nil, err
	}
	if header = header.Clone(); header == nil {
		header = http.Header{}
	}
	header.Set("Torpor-Expect-Rollbacks", strconv.FormatUint(rollbacks, 10))
	resp, err := call(header)
	if err == nil {
		if err = resp.Err(); err == nil {
			return resp, nil
		}
	}
	if !slices.Contains([]string{StateLost, Interrupted, RolledBack, Unconfirmed}, Code(err)) || ctx.Err() != nil {
		return nil, err
	}
	a, failed := s.client.Actor(ctx, s.id)
	if failed != nil || a.Rollbacks == rollbacks {
		return nil, errors.Join(err, failed)
	}
	lost := slices.DeleteFunc(a.Lost, func(r SeqRange) bool { return uint64(r.Last) <= since })
	return nil, &RollbackError{Actor: s.id, Rollbacks: a.Rollbacks, Lost: lost, Err: err}
}
