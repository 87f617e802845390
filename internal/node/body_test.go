package node

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
)

// forgetful is an instance whose ledger keeps nothing.
type forgetful struct{ Instance }

func (forgetful) Ledger() Ledger { return noLedger{} }
func (forgetful) Tally() Tally   { return Tally{} }

type noLedger struct{ Ledger }

func (noLedger) Keep(actor.Seq, []byte) {}

// The time of a pause or a drain can run out during a cut. The actor then looks for streams before the answer has been kept.
func TestAnAnswerThatWaitsForACutIsNotTakenForAStream(t *testing.T) {
	a := &localActor{node: new(Node)}
	inc := &incarnation{node: a.node}
	req := &queuedRequest{Attempt: new(peer.Attempt), ctx: t.Context()}
	x := &exchange{queuedRequest: req, local: a, inc: inc, instance: forgetful{}, working: true}
	x.began = time.Now().Add(-time.Hour)
	x.lifetime, x.cancel = context.WithCancelCause(t.Context())
	x.finished, x.sent = make(chan struct{}), make(chan struct{})
	x.sentWhole.Store(true)
	close(x.sent)
	inc.exchanges = map[*exchange]struct{}{x: {}}
	a.notified = make(chan struct{}, 1)

	inc.cutMu.Lock()
	x.readBody(&response{first: peer.Event{Header: http.Header{}}, body: strings.NewReader("saved"), length: 5, trailer: new(http.Header)})
	select {
	case <-a.notified:
	case <-time.After(time.Minute):
		t.Error("the actor has not heard that the answer has ended")
	}
	v := view{Facts: &lifecycle.Facts{Now: time.Now(), Inc: &lifecycle.Incarnation{Dirty: true}}}
	inc.interruptExchanges(v, func(*exchange) bool { return true })
	inc.endStreamsBetweenCalls(v)
	if err := context.Cause(x.lifetime); err != nil {
		t.Errorf("an answer that the guest had finished was cut: %v", err)
	}
	inc.cutMu.Unlock()
	<-x.finished
}
