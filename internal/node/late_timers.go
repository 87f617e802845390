package node

import (
	"net"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A guest may answer a request whose connection the node has closed, or a restore has severed. It then believes in the timers that
// its header sets. So its kernel is told of each request that a cut or a hang-up may leave open, and keeps the timers of that answer.
// The node takes them after each cut, and adds them before the commit. So no checkpoint remembers a timer that the registry lacks.
//
// Such an answer only adds timers. No request's fate says whether a crash has undone it, so the timers that it moves or cancels
// are called too, as those are that a crash leaves behind.

// LateAnswer is the timers of a header that the node may not have read.
type LateAnswer struct {
	Seq    actor.Seq
	At     time.Time // At is when the guest wrote the header.
	Timers []string  // Timers has the values of peer.HeaderTimer.
}

// AnswerKeeper is an Instance whose kernel can keep the timers of answers. An older sandbox build keeps none.
type AnswerKeeper interface {
	// AwaitAnswers names the requests that are open on some connections from Dial. Every later cut remembers that.
	// serial is the one of them that holds up the next, or zero.
	AwaitAnswers(conns map[actor.Seq]net.Conn, serial actor.Seq)
	// HandlerAtWork reports whether the guest has neither answered nor closed such a serial request. It first adds ran to the time
	// that each has had, and leaves out those that have had limit.
	HandlerAtWork(ran, limit time.Duration) (bool, error)
	// TakeLateAnswers returns the answers to such requests that the guest has written since its last call.
	TakeLateAnswers() ([]LateAnswer, error)
}

// awaitAnswers tells the guest's kernel of those of some requests that have a connection and no response.
func awaitAnswers(instance Instance, open ...*exchange) {
	conns := map[actor.Seq]net.Conn{}
	var serial actor.Seq
	for _, x := range open {
		if h := x.header.Load(); h != nil && !h.done.Load() && !x.answerAwaited.Load() {
			conns[x.entry.Seq] = h.Conn
			if !x.concurrent {
				serial = x.entry.Seq
			}
			defer x.answerAwaited.Store(true)
		}
	}
	if keeper, ok := instance.(AnswerKeeper); ok && len(conns) > 0 {
		keeper.AwaitAnswers(conns, serial)
	}
}

// cutWithLateAnswers is Instance.Cut, while some requests are open. It also returns every late answer that the cut may remember.
func cutWithLateAnswers(instance Instance, open []*exchange) (Cut, []LateAnswer, error) {
	awaitAnswers(instance, open...)
	cut, err := instance.Cut()
	keeper, ok := instance.(AnswerKeeper)
	if err != nil || !ok {
		return cut, nil, err
	}
	late, err := keeper.TakeLateAnswers()
	return cut, late, err
}

// timersOf returns the changes that some late answers make. It is called just after their cut.
// The writer leaves out a timer whose header the node has read after all, since that has arrived later than it was written.
func (inc *incarnation) timersOf(late []LateAnswer) (changes []*responseTimers) {
	for _, answer := range late {
		_, timers, err := parseTimers(answer.Timers, answer.At)
		if err != nil || len(timers) == 0 || answer.Seq == 0 {
			continue
		}
		for i := range timers {
			timers[i].Seq = answer.Seq
			timers[i].AtCut = true
		}
		change := actor.TimerChange{Set: timers, Epoch: inc.progress.Epoch, Seq: answer.Seq, Checkpoints: inc.restorable()}
		changes = append(changes, &responseTimers{TimerChange: change, began: answer.At})
	}
	return changes
}

// addLateTimers makes the changes from timersOf. An error means that the incarnation has ended.
func (inc *incarnation) addLateTimers(changes []*responseTimers) error {
	if len(changes) == 0 {
		return nil
	}
	return inc.writeTimers(inc.ctx, func(r *timerRound) { r.responses = slices.Concat(r.responses, changes) })
}
