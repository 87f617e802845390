// Package logging gives every role's log one form. docs/monitoring.md names the fields.
package logging

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"

	"golang.org/x/term"
)

// New returns a log that writes text to a terminal, and a line of JSON to anything else.
func New(to *os.File) *slog.Logger {
	if term.IsTerminal(int(to.Fd())) {
		return slog.New(slog.NewTextHandler(newQueue(to), nil))
	}
	return slog.New(slog.NewJSONHandler(newQueue(to), &slog.HandlerOptions{ReplaceAttr: formatAsText}))
}

// SetDefault has libraries and package log write to l.
func SetDefault(l *slog.Logger) {
	slog.SetDefault(l)
	log.SetOutput(withoutQuotedResponses{log.Writer()})
}

// withoutQuotedResponses drops the one message that net/http's client logs by itself. It quotes what a server has sent
// unasked, and a server that has been sent a secret may be repeating that.
type withoutQuotedResponses struct{ io.Writer }

func (w withoutQuotedResponses) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("Unsolicited response received")) {
		return len(line), nil
	}
	return w.Writer.Write(line)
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
