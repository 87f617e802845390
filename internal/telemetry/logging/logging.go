// Package logging gives every role's log one form. docs/monitoring.md names the fields.
package logging

import (
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/term"
)

// New returns a log that writes text to a terminal, and a line of JSON to anything else.
func New(to *os.File) *slog.Logger {
	if term.IsTerminal(int(to.Fd())) {
		return slog.New(slog.NewTextHandler(to, nil))
	}
	return slog.New(slog.NewJSONHandler(to, &slog.HandlerOptions{ReplaceAttr: formatAsText}))
}

// formatAsText keeps durations and names as the text has them, and not as nanoseconds and structures.
func formatAsText(_ []string, a slog.Attr) slog.Attr {
	if kind := a.Value.Kind(); kind == slog.KindDuration || kind == slog.KindAny {
		if s, ok := a.Value.Any().(fmt.Stringer); ok {
			return slog.String(a.Key, s.String())
		}
	}
	return a
}
