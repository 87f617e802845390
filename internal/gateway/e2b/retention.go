package e2b

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/registry"
)

// These are E2B's bounds on a retention, in seconds: an hour and 100 years.
const (
	leastRetention = 3600
	mostRetention  = 3153600000
)

// retentionOf reads pausedRetentionSeconds. It returns zero if that is null or left out.
func retentionOf(given json.RawMessage) (time.Duration, error) {
	if given == nil || string(given) == "null" {
		return 0, nil
	}
	var seconds int64
	if json.Unmarshal(given, &seconds) != nil || seconds < leastRetention || seconds > mostRetention {
		return 0, actor.Errorf(actor.BadRequest,
			"pausedRetentionSeconds must be null, or a whole number from %d to %d, not %.40s", leastRetention, int64(mostRetention), given)
	}
	return time.Duration(seconds) * time.Second, nil
}

// describeRetention returns pausedRetentionSeconds and expiresAt. Either may be nil.
func describeRetention(ws registry.Workspace) (seconds, expires any) {
	if ws.Retention > 0 {
		seconds = int64(ws.Retention / time.Second)
	}
	if at, ok := ws.Expires(); ok && ws.IsPaused() {
		expires = at.Wall
	}
	return seconds, expires
}

func (s *Server) setRetention(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	var body struct{ PausedRetentionSeconds json.RawMessage }
	if err := decode(r, &body); err != nil {
		return err
	}
	if body.PausedRetentionSeconds == nil {
		return actor.Errorf(actor.BadRequest, "give pausedRetentionSeconds, or null for none")
	}
	retention, err := retentionOf(body.PausedRetentionSeconds)
	if err != nil {
		return err
	}
	ws, err := s.ownedWorkspace(r, g)
	if err != nil {
		return err
	}
	_, err = s.changeTimeout(r.Context(), ws, func(ws *registry.Workspace, now registry.Moment) error {
		ws.Retention = retention
		if ws.IsPaused() {
			ws.RetainedFrom = now
		}
		return nil
	})
	return httpx.NoContent(w, err)
}
