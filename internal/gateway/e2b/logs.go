package e2b

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog/gather"
)

// logsCost is the memory that one call for logs may hold. Its answer has each line twice, and JSON can take seven bytes for one.
const logsCost = 32 * guestlog.Max

// logLine is one line of an actor's log.
type logLine struct {
	Timestamp time.Time         `json:"timestamp"`
	Level     string            `json:"level"`
	Message   string            `json:"message"`
	Fields    map[string]string `json:"fields"`
}

// logs answers with the actor's log, and does not wake it.
func (s *Server) logs(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	start, badStart := numberOf(r, "start", 0)
	limit, badLimit := numberOf(r, "limit", maxPage)
	if err := cmp.Or(badStart, badLimit); err != nil {
		return err
	}
	ws, _, err := s.loadOwned(r, g)
	if err != nil {
		return err
	}
	if err := s.Charge(r.Context(), logsCost); err != nil {
		return err
	}
	ctx, cancel := withStepTimeout(r.Context())
	defer cancel()
	text, err := (&gather.Reader{Sources: s.Logs, ID: ws.ID}).Next(ctx)
	if err != nil {
		return err
	}
	entries := linesOf(string(text), ws.Started, time.UnixMilli(start), int(min(limit, maxPage)))
	raw := []any{}
	for _, e := range entries {
		line := encode(map[string]string{"level": e.Level, "logger": e.Fields["logger"], "message": e.Message})
		raw = append(raw, map[string]any{"timestamp": e.Timestamp, "line": string(line)})
	}
	return httpx.Reply(w, http.StatusOK, map[string]any{"logEntries": entries, "logs": raw})
}

// linesOf returns up to limit lines of a log, from a time on. Only the guest agent's lines have times of their own.
// A client asks for what follows the last time that it has seen, so each line is put at least a millisecond after the one before.
func linesOf(text string, began, from time.Time, limit int) []logLine {
	lines := []logLine{}
	at := began.Truncate(time.Millisecond)
	for message := range strings.Lines(text) {
		at = at.Add(time.Millisecond)
		logger := "template"
		if own, rest, ok := protocol.ParseLogLine(message); ok {
			logger = "process"
			message = rest
			if own.After(at) {
				at = own
			}
		}
		if !at.Before(from) && len(lines) < limit {
			lines = append(lines, logLine{at, "info", strings.TrimSuffix(message, "\n"), map[string]string{"logger": logger}})
		}
	}
	return lines
}
