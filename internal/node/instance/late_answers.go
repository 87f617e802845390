package instance

import (
	"net"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
)

// AwaitAnswers implements node.AnswerKeeper.
func (inst *instance) AwaitAnswers(conns map[actor.Seq]net.Conn, serial actor.Seq) {
	requests := map[uint64]network.Connection{}
	for seq, c := range conns {
		requests[uint64(seq)] = c.(*conn).Connection()
	}
	inst.sandbox.AwaitAnswers(requests, uint64(serial))
}

// HandlerAtWork implements node.AnswerKeeper.
func (inst *instance) HandlerAtWork(ran, limit time.Duration) (bool, error) {
	return inst.sandbox.HandlerAtWork(ran, limit)
}

// TakeLateAnswers implements node.AnswerKeeper.
func (inst *instance) TakeLateAnswers() (late []node.LateAnswer, _ error) {
	if inst.halted.Load() {
		return nil, nil
	}
	answers, err := inst.sandbox.TakeLateAnswers()
	for _, a := range answers {
		late = append(late, node.LateAnswer{Seq: actor.Seq(a.Request), At: time.Unix(0, a.At), Timers: a.Timers})
	}
	return late, inst.unlessHalted(err)
}
