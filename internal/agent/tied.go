package agent

import (
	"syscall"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// A tied process is killed once no client can follow its stream any more. A pause, a fork and a release end that stream by themselves.
// A rollback and a router's death do not, and an idle agent has no timer. So it looks for those when the next tied process starts.

var errNobodyFollows = protocol.Errorf(protocol.DataLoss, "the stream's client was taken to have gone, so its process was killed")

// tie ties a child to its stream, and ends the earlier tied streams that nobody follows.
func (t *streams) tie(c *child, s *stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, earlier := range t.named {
		if earlier.tied && !earlier.finished() {
			go earlier.endIfNobodyReturns()
		}
	}
	s.tied = true
	go func() {
		<-s.done
		_ = c.signal(syscall.SIGKILL) // As a rule, the process has ended.
	}()
}

// endIfNobodyReturns returns once the stream has a client or has ended. It waits for as long as a full stream would.
func (s *stream) endIfNobodyReturns() {
	if !s.awaitWhileWanted(func() bool { return s.reader != nil && !s.isInheritedLocked() }) {
		s.finish(errNobodyFollows)
	}
}
