package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// rebootedJSON is the answer to a reboot. Problem says why the guest did not start, if it did not.
type rebootedJSON struct {
	Checkpoint uint64 `json:"checkpoint"`
	Started    bool   `json:"started"`
	Problem    string `json:"problem,omitempty"`
	// Snapshot has the actor as it was before it got another template.
	Snapshot string `json:"snapshot,omitempty"`
}

// reboot replaces the actor's checkpoint with one that has only its files, and then wakes it.
// The reboot stands even if that wake fails, so such a failure is only part of the answer.
func (s *server) reboot(w http.ResponseWriter, r *http.Request) error {
	req, err := parse(r, peer.Reboot, r.PathValue("id"))
	if err != nil {
		return err
	}
	key, err := keyOf(w, r)
	if err != nil {
		return err
	}
	req.Reboot.Key = actor.RebootKey(key)
	req.Admit = allOf(s.bindStep(r, req))
	rescue, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("rescue"), "false"))
	if err != nil {
		return actor.Errorf(actor.BadRequest, "rescue must be true or false")
	}
	if rescue && actor.WrittenFormat() >= keysCoverRequests {
		req.Reboot.Key = actor.RebootKeyFor(key, "rescue")
	}
	if r.ContentLength != 0 {
		if err := s.planRebase(r, req, key); err != nil {
			return err
		}
	}
	if build := r.URL.Query().Get("build"); build != "" {
		onlyOnBuild := func(_ http.ResponseWriter, r *http.Request) error { return s.bindToBuild(r, req, build) }
		if err := s.withRegistryTimeout(onlyOnBuild)(w, r); err != nil {
			return err
		}
	}
	port := 0
	if rescue {
		if err := s.withRegistryTimeout(s.mayRescue)(w, r); err != nil {
			return err
		}
		req.Reboot.Command = base.UnderAgent(actor.Spec{}).Command
		port = protocol.Port
	}

	answer := rebootedJSON{Snapshot: req.Reboot.Onto.Snapshot}
	err = s.Router.Do(r.Context(), req, func(e peer.Event) error {
		s.Metrics.RequestSeconds.WithLabelValues(req.Kind.String()).Observe(time.Since(req.Arrived).Seconds())
		for _, name := range []string{peer.HeaderEpoch, peer.HeaderCheckpoint, peer.HeaderRollbacks, peer.HeaderNode} {
			w.Header().Set(name, e.Header.Get(name))
		}
		answer.Checkpoint, _ = strconv.ParseUint(e.Header.Get(peer.HeaderCheckpoint), 10, 64) // The node wrote this number.
		return nil
	})
	s.Metrics.Requests.WithLabelValues(outcome(err, false)).Inc()
	if err != nil {
		return err
	}
	switch err := s.boot(r.Context(), req, port); {
	case actor.CodeOf(err) == actor.Unconfirmed && req.Series != (actor.Series{}):
		return err // Its series may have ended. A client that still waits repeats the call, which then only wakes the actor.
	case err != nil:
		answer.Problem = err.Error()
	default:
		answer.Started = true
	}
	return httpx.Reply(w, http.StatusOK, answer)
}

// keysCoverRequests is the first format in which a reboot's key is that of actor.RebootKeyFor.
const keysCoverRequests = 11

// findRepeat gives a rebase or a rewind its key, and reports whether it has happened. The router answers a repeat from the record.
// earlier is the key that the same call has in earlier formats.
func (s *server) findRepeat(ctx context.Context, rec actor.Record, req *router.Request, key, earlier uint64) (bool, error) {
	req.Reboot.Key = earlier
	repeat, err := s.Registry.Actors().HasRebooted(ctx, rec, earlier)
	if repeat || err != nil {
		return repeat, err
	}
	// Another router may have learnt of the format before this one.
	repeat, err = s.Registry.Actors().HasRebooted(ctx, rec, key)
	if repeat || actor.WrittenFormat() >= keysCoverRequests {
		req.Reboot.Key = key
	}
	return repeat, err
}

// bindToBuild refuses a reboot unless the actor's memory needs a build. It also makes the reboot fail
// if the actor is replaced or rebooted from now on, since its memory would then be that of another build.
func (s *server) bindToBuild(r *http.Request, req *router.Request, build string) error {
	rec, err := s.record(r)
	if err != nil {
		return err
	}
	req.UID = cmp.Or(req.UID, rec.UID)
	if repeat, err := s.Registry.Actors().HasRebooted(r.Context(), rec, req.Reboot.Key); repeat || err != nil {
		return err // The router answers a repeat from the record.
	}
	onBuild, err := s.filterByBuild(r.Context(), []actor.Record{rec}, build)
	if err != nil {
		return err
	}
	if len(onBuild) == 0 {
		return actor.Errorf(actor.Conflict, "actor %q is not on build %.80q, so it was not rebooted", rec.ID, build)
	}
	if !req.Expects {
		req.Expects = true
		req.Rollbacks = rec.Rollbacks
	}
	return nil
}

// boot wakes an actor that has been rebooted, and waits for a port to accept. It gets what is left of the reboot's
// wait, but no more than the default: a client that allowed minutes for the save need not wait those for a broken command.
func (s *server) boot(ctx context.Context, reboot *router.Request, port int) error {
	wait := min(time.Until(reboot.Arrived.Add(reboot.Wait)), defaultWait)
	req := &router.Request{
		ID:      reboot.ID,
		Kind:    peer.Resume,
		Arrived: time.Now(),
		Wait:    max(0, wait.Round(time.Millisecond)),
	}
	req.UID = reboot.UID
	req.Series = reboot.Series
	req.Port = port
	req.AwaitPort = true
	return s.Router.Do(ctx, req, func(peer.Event) error { return nil })
}

// mayRescue keeps a rescue from giving a token more than it has. A rescue starts the guest agent, which runs any
// command and reads any file.
func (s *server) mayRescue(_ http.ResponseWriter, r *http.Request) error {
	if grantOf(r).Admin() {
		return nil
	}
	rec, err := s.record(r)
	if err != nil {
		return err
	}
	t, err := s.Registry.Templates().Of(r.Context(), rec)
	if err == nil && !t.HasAgent() {
		return actor.Errorf(actor.Forbidden, "template %q has no guest agent, so only an admin may rescue its actors", t.Name)
	}
	return err
}
