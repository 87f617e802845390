package agent

import (
	"os"
	"syscall"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// A tied process is killed once no client can follow its stream any more. A pause, a fork and a release end that stream by themselves.
// A rollback and a router's death do not, and an idle agent has no timer. So it looks for those when the next tied process starts.

// tie is what the agent knows of a tied process's client.
type tie struct {
	stream *stream
	// generation is the guest's at the start. No client outlasts a change of that.
	generation string
}

var errNobodyFollows = protocol.Errorf(protocol.DataLoss, "the stream's client was taken to have gone, so its process was killed")

func generation() string {
	text, _ := os.ReadFile("/proc/torpor/generation") // Only the sandbox has the file.
	return string(text)
}

// tie ties a process to its stream, and frees it of the earlier ones that nobody follows.
func (a *Agent) tie(p *process, s *stream) {
	s.mu.Lock()
	s.tied = true
	s.mu.Unlock()
	go func() {
		<-s.done
		_ = p.child.signal(syscall.SIGKILL) // As a rule, the process has ended.
	}()
	a.mu.Lock()
	defer a.mu.Unlock()
	now := generation()
	for _, earlier := range a.processes {
		switch t := earlier.tie; {
		case t == nil:
		case t.generation != now:
			t.stream.finish(errNobodyFollows)
		default:
			go t.stream.endIfNobodyReturns()
		}
	}
	p.tie = &tie{s, now}
}

// endIfNobodyReturns returns once the stream has a response or has ended. It waits for a client as long as a full stream would.
func (s *stream) endIfNobodyReturns() {
	if !s.awaitWhileWanted(func() bool { return s.reader != nil }) {
		s.finish(errNobodyFollows)
	}
}
