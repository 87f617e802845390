package api

import (
	"context"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
)

// The router checks the uid of a call that it routes. uidStep checks that of any other call on an actor before it is served.
// The next actor may be made just after that, so server.record checks the very record that a call goes on to use.

// uidOf returns a request's Torpor-Uid, or zero.
func uidOf(r *http.Request) (actor.UID, error) {
	if text := r.Header.Get(headerUID); text != "" {
		return parseUID(headerUID, text)
	}
	return actor.UID{}, nil
}

// checkUID refuses a request that was meant for another actor of rec's id.
func checkUID(r *http.Request, rec actor.Record) error {
	uid, err := uidOf(r)
	if err == nil && uid != (actor.UID{}) && uid != rec.UID {
		return actor.Errorf(actor.NotFound, "actor %q has been deleted", rec.ID)
	}
	return err
}

// uidStep returns the step that checks the Torpor-Uid of a call whose path names an actor.
func (s *server) uidStep(r *http.Request) admissionStep {
	id, err := checkID(r.PathValue("id"))
	if err != nil || r.Header.Get(headerUID) == "" {
		return nil
	}
	return func(ctx context.Context) error {
		if _, err := uidOf(r); err != nil {
			return err
		}
		rec, _, err := s.Registry.Actors().Get(ctx, id)
		if err == nil {
			err = checkUID(r, rec)
		}
		if actor.CodeOf(err) == actor.NotFound && r.Method == http.MethodDelete { // That answer confirms a deletion.
			return s.Registry.AwaitOutcome(ctx, err)
		}
		return err
	}
}
