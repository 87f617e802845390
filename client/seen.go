package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	headerRevision        = "Torpor-Revision"
	headerUID             = "Torpor-Uid"
	headerRollbacks       = "Torpor-Rollbacks"
	headerExpectRollbacks = "Torpor-Expect-Rollbacks"
)

// seen is what a retrying client remembers of its answers, so that it builds on nothing which has been undone since.
type seen struct {
	mu sync.Mutex
	// revision is that of the latest answer. While putBack is set, it is that of the refusal.
	revision string
	// putBack is the refusal that said that the cluster has been put back, until that is accepted.
	putBack *Error
	// rollbacks has the count that each actor is expected to have, by its id as a path has it.
	rollbacks *counts
}

func newSeen() *seen { return &seen{revision: actor.NoRevision, rollbacks: new(counts)} }

// AcceptPutBack lets a retrying client go on after an Error with PutBack. Until then, each of its calls fails with that error.
func (c *Client) AcceptPutBack() {
	if c.routers == nil {
		return
	}
	s := c.routers.seen
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.putBack != nil {
		s.putBack = nil
		s.rollbacks = new(counts)
	}
}

// nextRevision returns the revision for an attempt, or the error that stops the client.
func (s *seen) nextRevision() (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.putBack != nil {
		return "", s.putBack
	}
	return s.revision, nil
}

// noteRevision takes in an answer's revision. It returns an error if the answer says that the cluster has been put back.
func (s *seen) noteRevision(resp *http.Response) error {
	var refusal *Error
	if resp.Header.Get(headerError) == StateLost {
		refusal = peekRefusal(resp)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if revision := resp.Header.Get(headerRevision); revision != "" && (refusal == nil || refusal.PutBack) {
		s.revision = revision // The body of any other such refusal may have been cut short, and so may not have said all.
	}
	if refusal != nil && refusal.PutBack {
		s.putBack = refusal
		return refusal
	}
	return nil
}

// splitActorPath returns the id in the path of a call about one actor, and the word after it, if there is one.
func splitActorPath(path string) (id, verb string) {
	path, _, _ = strings.Cut(path, "?")
	rest, ok := strings.CutPrefix(path, "/v1/actors/")
	if !ok {
		return "", ""
	}
	id, rest, _ = strings.Cut(rest, "/")
	verb, _, _ = strings.Cut(rest, "/")
	return id, verb
}

// buildingVerbs lists the calls whose results build on an actor's earlier work.
var buildingVerbs = []string{"http", "pause", "fork", "snapshot", "export"}

// Rollbacks returns an actor's count of rollbacks, for calls that are to expect it.
// For a retrying client, this is a call that builds on the actor's work: it is refused as StateLost once after each rollback.
func (c *Client) Rollbacks(ctx context.Context, id string) (uint64, error) {
	a, err := c.ActorToBuildOn(ctx, id)
	return a.Rollbacks, err
}

// ActorToBuildOn is like Rollbacks, but returns all of the actor's status.
func (c *Client) ActorToBuildOn(ctx context.Context, id string) (Actor, error) {
	a, err := c.Actor(ctx, id)
	if err != nil || c.routers == nil {
		return a, err
	}
	id, _ = splitActorPath(actorPath(id))
	s := c.routers.seen
	s.mu.Lock()
	defer s.mu.Unlock()
	last, known := s.rollbacks.get(id)
	s.rollbacks.set(id, a.Rollbacks)
	if known && last != a.Rollbacks {
		detail := fmt.Sprintf("the actor's count of rollbacks has gone from %d to %d", last, a.Rollbacks)
		return a, &Error{Status: http.StatusPreconditionFailed, Code: StateLost, Detail: detail}
	}
	return a, nil
}

// expectRollbacks has a call expect the count that the client last saw, unless the caller has named a count.
func (s *seen) expectRollbacks(path string, header http.Header) {
	id, verb := splitActorPath(path)
	if !slices.Contains(buildingVerbs, verb) || header.Get(headerExpectRollbacks) != "" {
		return
	}
	if count, known := s.lastRollbacks(id); known {
		header.Set(headerExpectRollbacks, strconv.FormatUint(count, 10))
	}
}

// countTimeout is how long an answer may wait for the read of its actor's count of rollbacks. It is a judgement.
const countTimeout = 30 * time.Second

type unheededKey struct{}

// Unheeded marks the calls whose errors nobody will see, such as those that clean up. If a retrying client refuses
// one for a rollback, it refuses a later call too.
func Unheeded(ctx context.Context) context.Context {
	return context.WithValue(ctx, unheededKey{}, true)
}

// noteAnswer takes in the answer that a caller is about to get. sent is the call's header.
func (c *Client) noteAnswer(ctx context.Context, method, path string, sent http.Header, resp *http.Response) {
	if ctx.Value(unheededKey{}) != nil || !c.routers.seen.noteRollbacks(method, path, sent, resp) {
		return
	}
	// The refusal covers each rollback up to now. If the count cannot be read, the caller is told again.
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	escaped, _ := splitActorPath(path)
	if id, err := url.PathUnescape(escaped); err == nil {
		_, _ = c.Rollbacks(ctx, id)
	}
}

// lastRollbacks returns the count that the client expects an actor to have, if it has one.
func (s *seen) lastRollbacks(id string) (count uint64, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rollbacks.get(id)
}

// noteRollbacks is the part of noteAnswer that makes no call.
// It reports whether the count has to be read.
func (s *seen) noteRollbacks(method, path string, sent http.Header, resp *http.Response) (mustRead bool) {
	id, verb := splitActorPath(path)
	code := resp.Header.Get(headerError)
	count, err := strconv.ParseUint(resp.Header.Get(headerRollbacks), 10, 64)
	hasCount := err == nil && code == ""
	madeOrDeleted := verb == "" && code == "" && (resp.StatusCode == http.StatusCreated || method == http.MethodDelete)

	s.mu.Lock()
	defer s.mu.Unlock()
	last, known := s.rollbacks.get(id)
	switch {
	case code == StateLost && known && sent.Get(headerExpectRollbacks) == strconv.FormatUint(last, 10):
		return true
	case code == AlreadyRan && verb == "http" && !known: // The call has done work, and its answer has no count.
		return true
	case code == NotFound && verb == "http" && sent.Get(headerUID) == "", madeOrDeleted: // A uid may be an earlier actor's.
		s.rollbacks.remove(id) // The actor that had this count is gone.
	case hasCount && (verb == "reboot" || verb == "rewind") && known && count == last+1:
		s.rollbacks.set(id, count) // The caller has asked for this rise.
	case hasCount && slices.Contains(buildingVerbs, verb) && (!known || sent.Get(headerExpectRollbacks) != ""):
		s.rollbacks.set(id, count)
	}
	return false
}

// hasNoRevision reports whether no answer has had a revision yet.
func (s *seen) hasNoRevision() bool {
	revision, _ := s.nextRevision()
	return revision == actor.NoRevision
}

// isNewRevision reports whether an answer has another revision than its request had.
func isNewRevision(resp *http.Response, sent string) bool {
	revision := resp.Header.Get(headerRevision)
	return revision != "" && revision != sent
}

// isLarge reports whether to send a body twice would cost more than a call that asks for a revision first.
func isLarge(body io.Reader) bool {
	sized, ok := body.(interface{ Len() int })
	return ok && sized.Len() > 64<<10
}
