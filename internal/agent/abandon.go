package agent

import (
	"slices"
	"syscall"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// A client that gives a Start up before its first answer knows no pid, so it names the stream.
// The two calls run at the same time, and the Start may be the later one.

// mostAbandoned is how many such names are remembered. It is a judgement.
const mostAbandoned = 1024

var errAbandoned = protocol.Errorf(protocol.NotFound, "the command's client has given it up")

// abandon kills the process that a stream has started, now or once it does.
func (a *Agent) abandon(stream string) {
	if stream == "" || len(stream) > maxStreamName {
		return
	}
	a.mu.Lock()
	a.abandoned = append(a.abandoned[max(0, len(a.abandoned)+1-mostAbandoned):], stream)
	running := slices.Clone(a.processes)
	a.mu.Unlock()
	for _, p := range running {
		if p.stream == stream {
			_ = p.child.signal(syscall.SIGKILL) // It may just have ended.
		}
	}
}

func (a *Agent) isAbandoned(stream string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Contains(a.abandoned, stream)
}
