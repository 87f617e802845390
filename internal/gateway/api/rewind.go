package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// rewindJSON says where a rewind goes. A client gives one of its two exported fields.
type rewindJSON struct {
	Snapshot   string       `json:"snapshot"`
	Checkpoint *actor.Epoch `json:"checkpoint"` // Checkpoint is the number of a fallback.

	key, earlierKey uint64 // These are as for findRepeat.
}

// name returns a text that stands for the target, if the caller may use that.
func (to rewindJSON) name(r *http.Request) (string, error) {
	switch {
	case to.Checkpoint == nil:
		return to.Snapshot, cmp.Or(actor.CheckName("snapshot name", to.Snapshot), grantOf(r).CheckSnapshotName(to.Snapshot))
	case to.Snapshot != "":
		return "", actor.Errorf(actor.BadRequest, "a rewind goes to a snapshot or to a checkpoint: name only one")
	case !grantOf(r).Manages(): // Nobody chose to share a fallback, which may hold what was erased before the token was made.
		return "", actor.Errorf(actor.Forbidden, "this token is %v: a rewind to a checkpoint needs an admin's or a tenant's", grantOf(r))
	}
	return fmt.Sprint("checkpoint ", *to.Checkpoint), nil // No snapshot's name has a space.
}

// rewind takes an actor back to one of its snapshots or fallbacks. To its node, that is a reboot with another checkpoint.
func (s *server) rewind(w http.ResponseWriter, r *http.Request) error {
	var body rewindJSON
	if err := decodeJSON(r, &body, `{"snapshot": "NAME"} or {"checkpoint": 7}`); err != nil {
		return err
	}
	target, err := body.name(r)
	if err != nil {
		return err
	}
	req, err := parse(r, peer.Reboot, r.PathValue("id"))
	if err != nil {
		return err
	}
	key, err := keyOf(w, r)
	if err != nil {
		return err
	}
	body.key = actor.RebootKeyFor(key, "rewind", target)
	body.earlierKey = actor.RebootKey(key + "\x00" + target)
	answer, err := s.tryRewind(r, *req, body)
	// Each try expects the count of rollbacks that it has read, whether or not the client does.
	for actor.CodeOf(err) == actor.StateLost && !req.Expects || err == errPlanAgain {
		answer, err = s.tryRewind(r, *req, body)
	}
	s.Metrics.Requests.WithLabelValues(outcome(err, false)).Inc()
	if err != nil {
		return err
	}
	for _, name := range []string{peer.HeaderEpoch, peer.HeaderCheckpoint, peer.HeaderRollbacks} {
		w.Header().Set(name, answer.Header.Get(name))
	}
	return httpx.Reply(w, http.StatusOK, json.RawMessage(answer.Body))
}

// proveRewind returns nil once it has seen that the actor could wake from the checkpoint of a rewind, if req has one.
// That goes on for as long as it makes progress, as a save does, and its time is added to the request's wait.
// It also notes in req which timers a fallback has served.
func (s *server) proveRewind(ctx context.Context, req *router.Request, rec actor.Record) error {
	if req.Reboot.Rewind.IsZero() {
		return nil
	}
	ctx, cancel := wait.WithPatience(ctx, max(req.Wait, minRegistryWait))
	defer cancel()
	began := time.Now()
	err := s.ProveRewind(ctx, req.Reboot.Rewind, rec.Head.Root)
	if err == nil && req.Reboot.ToFallback {
		req.Reboot.Timers, err = s.ServedTimers(ctx, rec, req.Reboot.Rewind)
	}
	req.Wait += time.Since(began).Round(time.Millisecond)
	switch {
	case err == nil || actor.CodeOf(err) != "":
		return err
	case req.Reboot.ToFallback && s.lostFallback(ctx, req):
		return errPlanAgain
	case errors.Is(err, actor.ErrDamaged):
		return actor.Errorf(actor.Conflict,
			"the actor stays as it is, since that checkpoint is not whole (%.300s): see `torpor store check`", err)
	}
	return actor.Errorf(actor.NotDelivered, "the actor stays as it is, since that checkpoint cannot be read (%.300s): try again", err)
}

func (s *server) planFallback(ctx context.Context, rec actor.Record, checkpoint actor.Epoch) (actor.Rewind, error) {
	t, err := s.Registry.Templates().Of(ctx, rec)
	if err == nil {
		t, err = s.Registry.Templates().StartOf(ctx, rec, t)
	}
	if err != nil {
		return actor.Rewind{}, err
	}
	return rec.PlanFallback(checkpoint, t)
}

// errPlanAgain means that a fallback has left the record while it was being read.
var errPlanAgain = errors.New("the rewind must be planned again")

func (s *server) lostFallback(ctx context.Context, req *router.Request) bool {
	now, _, err := s.Registry.Actors().Get(ctx, req.ID)
	return actor.CodeOf(err) == actor.NotFound || err == nil && !now.HasFallback(req.Reboot.Rewind)
}

// tryRewind returns the node's answer to a rewind.
func (s *server) tryRewind(r *http.Request, req router.Request, to rewindJSON) (answer peer.Event, err error) {
	release := func(context.Context) {}
	var rec actor.Record
	plan := func(ctx context.Context) (err error) {
		rec, err = s.record(r.WithContext(ctx))
		if err != nil {
			return err
		}
		req.UID = rec.UID
		repeat, err := s.findRepeat(ctx, rec, &req, to.key, to.earlierKey)
		if err == nil && !repeat {
			if err := req.CheckRollbacks(rec.Rollbacks); err != nil {
				return err
			}
			req.Reboot.ToFallback = to.Checkpoint != nil
			if req.Reboot.ToFallback {
				req.Reboot.Rewind, err = s.planFallback(ctx, rec, *to.Checkpoint)
			} else {
				key := req.Reboot.Key
				req.Reboot, release, err = s.Registry.Forks().PlanRewind(ctx, rec, to.Snapshot)
				req.Reboot.Key = key
			}
		}
		req.Expects = true
		req.Rollbacks = rec.Rollbacks
		return err
	}
	if err := httpx.CallRegistry(r.Context(), max(req.Wait, minRegistryWait), plan, orNotDelivered); err != nil {
		return answer, err
	}

	// A rewind goes on without its client, and only its outcome says whether the snapshot's checkpoint is still needed.
	ctx := context.WithoutCancel(r.Context())
	if err = s.proveRewind(r.Context(), &req, rec); err == nil {
		err = s.Router.Do(ctx, &req, func(e peer.Event) error {
			answer = peer.Event{Header: e.Header, Body: bytes.Clone(e.Body)}
			return nil
		})
	}
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(req.Arrived.Add(req.Wait)), minRegistryWait))
	defer cancel()
	if actor.CodeOf(err) != actor.Unconfirmed {
		release(ctx)
	}
	return answer, err
}
