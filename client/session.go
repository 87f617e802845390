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

	"github.com/torpor-dev/torpor/internal/actor"
)

// Session is a series of calls to one actor that cannot overlook a crash. Once a crash has undone some of the actor's work, each
// call fails with a *RollbackError, and is not delivered, until Accept is called. It is safe for concurrent use.
// A session keeps to its actor: once that has been deleted, its calls are NotFound, even if another actor has the same id.
type Session struct {
	client *Client
	id     string

	mu        sync.Mutex
	begun     bool   // begun is set once the first call has read the actor's rollback count.
	uid       string // uid is the actor's. It does not change once begun is set.
	rollbacks uint64 // rollbacks is the count that each call expects the actor to have.
	// accepted has the requests that were undone at that count. A rewind can undo earlier ones than a crash has, so no one seq would do.
	accepted undone
}

// undone is an actor's Lost and InPart.
type undone struct{ lost, inPart []SeqRange }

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
	Rollbacks uint64 // Rollbacks is the actor's count now.
	// Lost has the requests that were undone, by their Torpor-Seq. It is empty if only work in the background was lost.
	Lost []SeqRange
	// InPart has the requests that were undone only in part, as Actor.InPart does. They may be in Lost too.
	InPart []SeqRange
	// Restores has the actor's restores from backups. Each has undone any request that came after its backup.
	Restores []Restore
	// Err is the error of the call that discovered the rollback. Its code is StateLost if that call was not delivered.
	Err error

	all undone // all also has the requests that the session had accepted before.
}

func (e *RollbackError) Error() string {
	if n := len(e.Restores); n > 0 {
		last := e.Restores[n-1]
		return fmt.Sprintf("actor %s has been restored from the backup of %v, and has lost the requests %v and any after %d: %v",
			e.Actor, last.Backup, e.Lost, last.LastSeq, e.Err)
	}
	if len(e.InPart) > 0 {
		return fmt.Sprintf("actor %s has been rolled back, has lost the requests %v, and has only a part of %v: %v",
			e.Actor, e.Lost, e.InPart, e.Err)
	}
	return fmt.Sprintf("actor %s has been rolled back, and has lost the requests %v: %v", e.Actor, e.Lost, e.Err)
}

// Unwrap returns e.Err.
func (e *RollbackError) Unwrap() error { return e.Err }

// Undid reports whether any of the work of the request that got this answer is gone. Before you send it again, ask UndidInPart.
func (e *RollbackError) Undid(answer *Response) bool {
	if len(e.Restores) > 0 && answer.Number("Torpor-Rollbacks") > e.Rollbacks {
		return true // The cluster that answered had gone further than the restore could know.
	}
	seq := answer.Number("Torpor-Seq")
	if slices.ContainsFunc(e.Restores, func(r Restore) bool { return r.Undid(seq) }) {
		return true
	}
	return actor.Among(actor.Seq(seq), e.Lost) || actor.Among(actor.Seq(seq), e.InPart)
}

// UndidInPart reports whether the guest has the start of a request that Undid reports, and so may have finished it.
// To send that request again could do its work twice.
func (e *RollbackError) UndidInPart(answer *Response) bool {
	return e.Undid(answer) && actor.Among(actor.Seq(answer.Number("Torpor-Seq")), e.all.inPart)
}

// Accept lets the session go on from where the actor was rolled back to. A later rollback is a new error.
func (s *Session) Accept(e *RollbackError) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rollbacks = e.Rollbacks
	s.accepted = e.all
}

// Call is Client.Call, but a refusal by the runtime is an error. Any answer is the guest's own, whatever its status.
// With the header Torpor-Durable: true, no crash can undo a request that was answered.
func (s *Session) Call(ctx context.Context, method, path string, header http.Header, body []byte) (*Response, error) {
	return s.do(ctx, header, func(h http.Header) (*Response, error) { return s.client.Call(ctx, s.id, method, path, h, body) })
}

// Pause returns once every request that the session has had an answer to is in a complete checkpoint. It returns that checkpoint's
// number.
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

// expectedRollbacks returns the rollback count that the next call must find. The first time, it asks the cluster, so that a crash during
// the very first call is noticed too.
func (s *Session) expectedRollbacks(ctx context.Context) (rollbacks uint64, accepted undone, err error) {
	s.mu.Lock()
	begun := s.begun
	s.mu.Unlock()
	var a Actor
	if !begun {
		if a, err = s.client.Actor(ctx, s.id); err != nil {
			return 0, undone{}, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.begun {
		s.begun = true
		s.uid = a.UID
		s.rollbacks = a.Rollbacks
		s.accepted = undone{a.Lost, a.InPart}
		id, _ := splitActorPath(actorPath(s.id))
		if last, known := s.client.routers.seen.lastRollbacks(id); known && last < a.Rollbacks {
			s.rollbacks, s.accepted = last, undone{} // The client has yet to be told.
		}
	}
	return s.rollbacks, s.accepted, nil
}

// do makes a call that expects the session's rollback count. If the call fails and the count has risen, the error is a
// *RollbackError.
func (s *Session) do(ctx context.Context, header http.Header, call func(http.Header) (*Response, error)) (*Response, error) {
	rollbacks, accepted, err := s.expectedRollbacks(ctx)
	if err != nil {
		return nil, err
	}
	header = cloneHeader(header)
	header.Set(headerExpectRollbacks, strconv.FormatUint(rollbacks, 10))
	header.Set(headerUID, s.uid)
	resp, err := call(header)
	if err == nil {
		err = resp.Err()
	}
	if err == nil {
		return resp, nil
	}
	mayBeRollback := slices.Contains([]string{StateLost, Interrupted, RolledBack, Unconfirmed}, Code(err))
	if !mayBeRollback || ctx.Err() != nil {
		return nil, err
	}
	if e, ok := errors.AsType[*Error](err); ok && e.PutBack {
		return nil, err
	}
	a, statusErr := s.client.Actor(ctx, s.id)
	if statusErr != nil || a.UID != s.uid || a.Rollbacks == rollbacks {
		return nil, errors.Join(err, statusErr)
	}
	return nil, &RollbackError{
		Actor:     s.id,
		Rollbacks: a.Rollbacks,
		// A rewind can undo the rest of a request that was accepted as undone in part.
		Lost:     actor.Without(a.Lost, actor.Without(accepted.lost, actor.Without(accepted.inPart, a.InPart))),
		InPart:   actor.Without(a.InPart, accepted.inPart),
		Restores: restoresSince(a, rollbacks),
		Err:      err,
		all:      undone{a.Lost, a.InPart},
	}
}

// restoresSince returns the restores that an actor has had since its count of rollbacks was at some number.
func restoresSince(a Actor, rollbacks uint64) []Restore {
	if n := len(a.Restores); n > 0 && a.Rollbacks < rollbacks { // Only a restore lowers the count.
		return a.Restores[n-1:]
	}
	// A restore takes the count to just below its NextSeq.
	return slices.DeleteFunc(a.Restores, func(r Restore) bool { return uint64(r.NextSeq)-1 <= rollbacks })
}
