package agent

import (
	"os"
	"sync"
)

// exemption keeps the guest agent from being killed for want of memory. That would crash the actor, and among many
// small processes the agent is the largest. So the agent exempts itself with oom_score_adj. A child would inherit that,
// so the exemption is lifted while one is started.
var exemption struct {
	mu       sync.Mutex
	starting int // It counts the children that are being started.
}

// liftExemption must come before a fork, and restore after it.
func liftExemption() (restore func()) {
	countStarting(1)
	return func() { countStarting(-1) }
}

func countStarting(change int) {
	if os.Getpid() != 1 {
		return
	}
	exemption.mu.Lock()
	defer exemption.mu.Unlock()
	exemption.starting += change
	score := "-1000"
	if exemption.starting > 0 {
		score = "0"
	}
	// Without /proc this fails, and the agent only lacks the protection.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte(score), 0)
}
