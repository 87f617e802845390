package protocol

import (
	"strings"
	"time"
)

const (
	logTime = "2006-01-02T15:04:05.000Z"
	logMark = " torpor-agent: "
)

// LogLine returns a line for the actor's log.
func LogLine(at time.Time, message string) string {
	return at.UTC().Format(logTime) + logMark + message + "\n"
}

// ParseLogLine reads a line that LogLine made. The message keeps the line's end.
func ParseLogLine(line string) (at time.Time, message string, ok bool) {
	stamp, message, ok := strings.Cut(line, logMark)
	at, err := time.Parse(logTime, stamp)
	return at, message, ok && err == nil
}
