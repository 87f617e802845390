package mcpserver

import (
	"fmt"
	"strings"
)

// excerptEnd is how much is kept of each end of an output. All four ends of a command are about 8,000 tokens of a model's context.
const excerptEnd = 8 << 10

// An excerpt is a writer that keeps only the start and the end of what it is given.
type excerpt struct {
	head, tail []byte
	size       int64
}

func (e *excerpt) Write(p []byte) (int, error) {
	e.size += int64(len(p))
	inHead := min(len(p), excerptEnd-len(e.head))
	e.head = append(e.head, p[:inHead]...)
	e.tail = append(e.tail, p[max(inHead, len(p)-excerptEnd):]...)
	e.tail = e.tail[max(len(e.tail)-excerptEnd, 0):]
	return len(p), nil
}

// String returns UTF-8, with a line that says how much is left out, if anything is.
func (e *excerpt) String() string {
	gap := ""
	if missing := e.size - int64(len(e.head)+len(e.tail)); missing > 0 {
		gap = fmt.Sprintf("\n[%d bytes are left out here]\n", missing)
	}
	return strings.ToValidUTF8(string(e.head)+gap+string(e.tail), "\uFFFD")
}
