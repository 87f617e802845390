package daemon

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
)

// A node holds a resting actor for as long as it has the RAM. If the link from one router to that node is cut, neither loses its lease,
// and the router could never serve the actor. So it has a third node tell the holder to give the actor up.
// That ends only a rest: an actor that is awake, or has unsaved work, stays where it is.

// otherNode is another node as this one's router sees it.
type otherNode struct {
	peer.Node
	d *daemon
}

// Serve implements peer.Node.
func (n otherNode) Serve(ctx context.Context, attempt *peer.Attempt, emit func(peer.Event) error) error {
	if !attempt.Record.Held() {
		return n.Node.Serve(ctx, attempt, emit)
	}
	unheard, heard := context.WithCancel(ctx)
	defer heard()
	relay := peer.Relay{Holder: attempt.Record.Holder, UID: attempt.Record.UID}
	defer time.AfterFunc(n.d.witnessWait(), func() { n.d.relayDrop(unheard, relay) }).Stop()
	return n.Node.Serve(ctx, attempt, func(e peer.Event) error {
		heard()
		return emit(e)
	})
}

// relayDrop asks one witness after another, until one has reached the holder, or ctx ends.
func (d *daemon) relayDrop(ctx context.Context, relay peer.Relay) {
	if ctx.Err() != nil {
		return
	}
	for _, witness := range d.witnesses() {
		if witness.Holder == relay.Holder {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, d.witnessWait())
		done, _ := peer.RelayQuestion.Ask(asking, d.dialer, witness.Addr, relay) // An error is a no.
		cancel()
		if done {
			return
		}
	}
}

// answerRelay answers peer.RelayQuestion.
func (d *daemon) answerRelay(ctx context.Context, relay peer.Relay) (bool, error) {
	if !d.inTouch.Load() {
		return false, nil
	}
	addr, err := d.addrOf(relay.Holder)
	if err != nil {
		return false, err
	}
	// A holder that is only frozen must not find the drop when it thaws, so it has to answer first.
	if _, err := peer.ReachQuestion.Ask(ctx, d.dialer, addr, peer.Reach{}); err != nil {
		return false, err
	}
	return true, d.dialer.Node(addr).Drop(ctx, peer.Drop{UID: relay.UID})
}
