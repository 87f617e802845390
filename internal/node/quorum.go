package node

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// An answer waits for the registry, which may have lost its quorum for hours. registryWait bounds that wait, and is a judgement.
// After the first half, the node finds out whether the registry is what the answer waits for. It must be silent for all of the second.
const registryWait = time.Minute

var errNoRegistry = errors.New("the registry has not answered for a minute")

// call is converse, but it returns early if the client has been let go.
func (x *exchange) call(conn net.Conn) error {
	ended := make(chan error, 1)
	go func() { ended <- x.converse(conn) }()
	select {
	case err := <-ended:
		if !closed(x.letGo) {
			return err
		}
	case <-x.letGo:
	}
	return x.unconfirmed()
}

// unconfirmed is the error of an answer that the gate has held for too long. The gate waits for the catalog as well as the registry.
func (x *exchange) unconfirmed() error {
	why := cmp.Or(x.local.node.cfg.Registry.CatalogTrouble(), errNoRegistry)
	return actor.Errorf(actor.Unconfirmed, "request %d was delivered, but %v: send it again with the same id", x.entry.Seq, why)
}

// letClientGo answers the client that its request is unconfirmed. The exchange goes on as if that client had gone,
// so an answer that names timers still sets and drops them.
//
// Preconditions: no part of the answer has been sent, or is being sent.
func (x *exchange) letClientGo() {
	if !closed(x.letGo) {
		x.dismiss()
		close(x.letGo)
	}
}

// breakOff ends the exchange. The incarnation goes on, and keeps the answer.
func (x *exchange) breakOff() { x.cancel(errNoRegistry) }

// watchRegistry calls onSilence if the registry falls silent before stop is called. That call has ended when stop returns.
func (x *exchange) watchRegistry(onSilence func()) (stop func()) {
	half := cmp.Or(x.local.node.cfg.RegistryWait, registryWait) / 2
	ctx, cancel := context.WithCancel(x.inc.ctx)
	done := make(chan struct{})
	timer := time.AfterFunc(half, func() {
		defer close(done)
		for x.registryAnswers(ctx, half) {
			select {
			case <-time.After(half):
			case <-ctx.Done():
			}
		}
		if ctx.Err() == nil {
			onSilence()
		}
	})
	return func() {
		cancel()
		if !timer.Stop() {
			<-done
		}
	}
}

// registryAnswers reports whether the registry confirms the incarnation in time, and before ctx ends.
func (x *exchange) registryAnswers(ctx context.Context, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return x.inc.gate.Confirm(ctx) == nil
}
