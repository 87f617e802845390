package api

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// fork makes new actors that begin as copies of this one.
func (s *server) fork(w http.ResponseWriter, r *http.Request) error {
	const shape = `{"id": "NEW"} or {"ids": ["NEW", ...]}, and perhaps ` + limitsShape
	var body struct {
		ID  actor.ID   `json:"id"`
		IDs []actor.ID `json:"ids"`
		limitsJSON
	}
	if err := decodeJSON(r, &body, shape); err != nil {
		return err
	}
	if (body.ID == "") == (len(body.IDs) == 0) {
		return actor.Errorf(actor.BadRequest, "the body must name the forks in one way: send %s", shape)
	}
	if body.ID != "" {
		body.IDs = []actor.ID{body.ID}
	}
	if len(body.IDs) > actor.MaxForks {
		return actor.Errorf(actor.TooLarge, "send at most %d ids at a time, or make a snapshot", actor.MaxForks)
	}
	for _, id := range body.IDs {
		if err := actor.CheckName("actor id", string(id)); err != nil {
			return err
		}
		if err := mayUse(r, id); err != nil {
			return err
		}
	}
	change, err := s.limitChange(r, body.limitsJSON) // Whoever makes the forks knows their template.
	if err != nil {
		return err
	}
	ids := slices.Compact(slices.Sorted(slices.Values(body.IDs)))
	return s.createForks(w, r, actor.ForkTargets{Forks: ids, Limits: change}, map[string]any{"ids": ids})
}

// snapshot makes a template whose actors begin as copies of this one.
func (s *server) snapshot(w http.ResponseWriter, r *http.Request) error {
	var body struct {
		Name string `json:"name"`
	}
	if err := decodeJSON(r, &body, `{"name": "TEMPLATE"}`); err != nil {
		return err
	}
	if err := actor.CheckName("template name", body.Name); err != nil {
		return err
	}
	if err := grantOf(r).CheckSnapshotName(body.Name); err != nil {
		return err
	}
	if err := base.CheckSnapshotName(grantOf(r), body.Name); err != nil {
		return err
	}
	return s.createForks(w, r, actor.ForkTargets{Snapshot: body.Name}, map[string]any{"name": body.Name})
}

// createForks has the actor's node make the forks or the snapshot. It replies with answer, and adds the checkpoint to
// it.
func (s *server) createForks(w http.ResponseWriter, r *http.Request, want actor.ForkTargets, answer map[string]any) error {
	req, err := parse(r, peer.Fork, r.PathValue("id"))
	if err != nil {
		return err
	}
	want.Source = req.ID
	key, err := keyOf(w, r)
	if err != nil {
		return err
	}
	want.Call = callNumber(key, want)
	req.ForkTargets = want
	req.ArrivalOrder = listener.ConnOf(r)
	s.admitInOrder(w, r, req)
	forked, err := s.Router.Fork(r.Context(), req)
	s.Metrics.Requests.WithLabelValues(outcome(err, false)).Inc()
	if err != nil {
		return s.explainNotFound(r, err)
	}
	if len(want.Forks) > 0 {
		reading, cancel := context.WithTimeout(r.Context(), defaultWait)
		defer cancel()
		if answer["uids"], err = s.Registry.Forks().UIDsOf(reading, want); err != nil {
			return actor.Errorf(actor.Unconfirmed, "the forks are made, but could not be read (%v): it is safe to make the same call again", err)
		}
	}
	peer.SetNumber(w.Header(), peer.HeaderRollbacks, forked.Rollbacks)
	answer["checkpoint"] = forked.Checkpoint
	if forked.Created {
		return httpx.Reply(w, http.StatusCreated, answer)
	}
	return httpx.Reply(w, http.StatusOK, answer)
}

// callNumber returns the ForkTargets.Call of a call with a request id. Only a repeat that asks for the same gets the same number.
func callNumber(key string, want actor.ForkTargets) uint64 {
	asked, _ := json.Marshal([]any{want.Forks, want.Snapshot, want.Limits.To}) // These were decoded from JSON.
	sum := sha256.Sum256(append(asked, key...))
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

// mayClone refuses a snapshot that the token does not allow, and any other template that has another owner's secrets.
func (s *server) mayClone(r *http.Request, name string) error {
	if grantOf(r).Admin() {
		return nil
	}
	t, err := s.Registry.Templates().Get(r.Context(), name)
	if err != nil {
		return err
	}
	return vault.CheckTemplate(grantOf(r), t)
}

// mayDeleteTemplate lets an admin delete any template, a tenant its own, and other tokens only the snapshots that they allow.
func (s *server) mayDeleteTemplate(r *http.Request, name string) error {
	if templateOwners(grantOf(r), r) {
		return nil
	}
	if err := grantOf(r).CheckSnapshotName(name); err != nil {
		return err
	}
	t, err := s.Registry.Templates().Get(r.Context(), name)
	if err != nil {
		return err
	}
	if !t.Snapshot {
		return actor.Errorf(actor.Forbidden, "template %q is no snapshot: use an admin's token to delete it", name)
	}
	return grantOf(r).CheckSnapshot(t)
}
