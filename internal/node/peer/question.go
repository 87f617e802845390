package peer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
	"github.com/torpor-dev/torpor/internal/telemetry/overview"
)

// Question is a call between nodes that is not on the path of a request. Q is its argument, and A is its answer.
// Only this package can define one, and peer.proto has a call of its name.
type Question[Q, A any] struct{ name string }

var (
	// OutputQuestion asks an actor's holder what the guest has written.
	OutputQuestion = Question[OutputRange, []guestlog.Chunk]{"output"}
	// ReportQuestion asks a node for its part of the cluster's overview.
	ReportQuestion = Question[overview.Sample, overview.Report]{"report"}
	// OverviewQuestion asks a node to gather the whole overview. The argument is ignored.
	OverviewQuestion = Question[bool, actor.Overview]{"overview"}
	// WakesQuestion asks a node how long an actor's latest wakes there took.
	WakesQuestion = Question[actor.UID, []actor.WakeTimes]{"wakes"}
	// WarmQuestion asks a node whether it has anything of an actor, in RAM or on its disk.
	WarmQuestion = Question[actor.UID, bool]{"warm"}
	// ShortageQuestion asks a node which packs lack copies, in the volumes that it reviews.
	ShortageQuestion = Question[actor.ShortageQuery, actor.Shortage]{"shortage"}
)

// OutputRange selects the output of one incarnation, from a position onwards.
type OutputRange struct {
	UID   actor.UID
	Fence actor.Fence
	From  guestlog.Position
}

// Handle makes a server from NewServer answer the question by calling answer. Call it before s serves.
func (q Question[Q, A]) Handle(s *http.Server, answer func(Q) (A, error)) {
	q.HandleLong(s, func(_ context.Context, arg Q) (A, error) { return answer(arg) })
}

// HandleLong is Handle for an answer that takes time. Its context ends if the asker gives up.
func (q Question[Q, A]) HandleLong(s *http.Server, answer func(context.Context, Q) (A, error)) {
	mux := s.Handler.(*methods)
	handle(mux, q.name, func(ctx context.Context, arg *Q, _ io.Reader, send func(frame) error) error {
		a, err := answer(ctx, *arg)
		if err != nil {
			return err
		}
		var encoded bytes.Buffer
		if err := mux.codec.write(&encoded, answerOf(q.name), &a); err != nil {
			return err
		}
		return send(frame{Answer: encoded.Bytes()})
	})
}

// Ask puts the question to the node at addr.
func (q Question[Q, A]) Ask(ctx context.Context, d *Dialer, addr string, arg Q) (answer A, err error) {
	err = d.Node(addr).(remote).call(ctx, q.name, arg, nil, func(f frame) error {
		return d.codec.read(bytes.NewReader(f.Answer), answerOf(q.name), &answer)
	})
	if err != nil {
		return answer, fmt.Errorf("ask for the %s: %w", q.name, err)
	}
	return answer, nil
}
