package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog/gather"
)

const (
	// followEvery is how often a client that follows a log gets what is new.
	followEvery = 250 * time.Millisecond
	// logsCost is the memory that one reader may hold: the live output, the saved output, and the two joined.
	logsCost = 4 * guestlog.Max
)

// getLogs writes an actor's stdout and stderr, without waking it.
func (s *server) getLogs(w http.ResponseWriter, r *http.Request) error {
	id, err := checkID(r.PathValue("id"))
	if err != nil {
		return err
	}
	timeout, err := waitOf(r)
	if err != nil {
		return err
	}
	query := r.URL.Query()
	lines, err := strconv.Atoi(cmp.Or(query.Get("tail"), strconv.Itoa(math.MaxInt)))
	if err != nil || lines < 0 {
		return actor.Errorf(actor.BadRequest, "tail must be a count of lines, not %.40q", query.Get("tail"))
	}
	follow, err := strconv.ParseBool(cmp.Or(query.Get("follow"), "false"))
	if err != nil {
		return actor.Errorf(actor.BadRequest, "follow must be true or false, not %.40q", query.Get("follow"))
	}
	share := s.budget.open(grantOf(r))
	if err := share.take(logsCost); err != nil {
		return err
	}
	defer share.end()

	reader := &gather.Reader{Sources: s.Logs, ID: id}
	first, cancel := context.WithTimeout(r.Context(), max(timeout, minRegistryWait))
	defer cancel()
	text, err := reader.Next(first)
	if isSameActor := allOf(s.lifeStep(r), s.uidStep(r)); err == nil && isSameActor != nil {
		err = isSameActor(first)
	}
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	httpx.ForbidBuffering(w.Header())
	w.Header().Set("Cache-Control", "no-store")
	text = guestlog.LastLines(lines, text)
	markWhole := beginStream(r)
	for {
		if _, err := w.Write(text); err != nil {
			return nil
		}
		if !follow || r.Method == http.MethodHead {
			markWhole()
			return nil
		}
		if err := http.NewResponseController(w).Flush(); err != nil {
			return nil
		}
		_ = wait.Sleep(r.Context(), followEvery) // The end of the context is noticed below.
		if text, err = reader.Next(r.Context()); actor.CodeOf(err) == actor.NotFound {
			markWhole()
			return nil
		}
		if err != nil || r.Context().Err() != nil {
			panic(http.ErrAbortHandler) // Only the actor's deletion is a clean end.
		}
	}
}
