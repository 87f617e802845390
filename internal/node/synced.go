package node

import (
	"cmp"
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
)

// A guest's fsync returns at once, because only a checkpoint makes anything durable. What the guest goes on to say waits instead.
// An answer whose guest has synced is durable, as if the client had asked for that. The bytes of a stream and of an outbound call
// are held until a checkpoint has every sync that came before them.
//
// A cut waits for the response to a serial request, which is one that is not concurrent. But that response may wait for the held
// bytes, as when a handler commits and then calls out. So held bytes can have the request opened, and a cut then splits it
// by the rules of concurrent.go. The next serial request still waits for its response. journal/fsync.md has the reasons.

// streamPatience is how long a stream's bytes wait before they have a serial request opened. Few requests wait for a stream,
// so most end by themselves, and stay whole. It is a judgement.
const streamPatience = time.Second

// heldOutput is some bytes that wait for a checkpoint.
type heldOutput struct {
	needs   actor.Epoch // needs is that checkpoint. It is set before known is closed.
	known   chan struct{}
	splitAt time.Time // From splitAt on, a serial request no longer holds up that checkpoint.
}

// hasUnsavedSync reports whether the guest may have synced files since the cut of the latest checkpoint that a client may hear of.
func (inc *incarnation) hasUnsavedSync() bool {
	if inc.spec.IgnoreSync {
		return false
	}
	mark := inc.node.cfg.Registry.CatalogMark()
	inc.node.mu.Lock()
	instance := inc.instance
	saved := inc.tallies.head
	if inc.committed.CommitRevision > mark {
		saved = inc.tallies.previous
	}
	inc.node.mu.Unlock()
	if instance == nil { // A guest can call out before its start has returned.
		return true
	}
	now := instance.Tally()
	return now.Unknown || now.Syncs != saved.Syncs
}

func (x *exchange) hasUnsavedSync() bool { return x.inc.hasUnsavedSync() }

// endsDurably reports whether the end of an answer that the guest has finished must wait for a checkpoint.
func (x *exchange) endsDurably() bool { return x.durable || x.hasUnsavedSync() }

// awaitSyncs returns nil once a complete checkpoint has all that the guest synced before the call.
// A serial request can hold that checkpoint up only for as long as patience.
func (inc *incarnation) awaitSyncs(ctx context.Context, patience time.Duration) error {
	if !inc.hasUnsavedSync() {
		return nil
	}
	n := inc.node
	held := &heldOutput{known: make(chan struct{}), splitAt: time.Now().Add(patience)}
	ctx, cancel := inc.within(ctx)
	defer cancel()
	select {
	case inc.syncChecks <- held:
	case <-ctx.Done():
		return cmp.Or(context.Cause(inc.ctx), context.Cause(ctx))
	}
	<-held.known
	_, err := inc.awaitComplete(ctx, held.needs)
	n.mu.Lock()
	delete(inc.heldOutput, held)
	n.mu.Unlock()
	return cmp.Or(context.Cause(inc.ctx), err)
}

// answerSyncCheck is the other side of awaitSyncs. It runs in the actor's goroutine, and so between two cuts.
func (a *localActor) answerSyncCheck(held *heldOutput) {
	defer close(held.known)
	inc := a.inc
	needs, atCut := inc.rec.Head.Epoch, inc.tallies.head
	if inc.save != nil {
		needs, atCut = inc.save.checkpoint.Epoch, inc.tallies.cut
	}
	if now := inc.instance.Tally(); now.Syncs != atCut.Syncs || now.Unknown && inc.progress.Dirty {
		needs = inc.progress.Epoch
	}
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	inc.progress.Await(needs)
	held.needs = needs
	inc.heldOutput[held] = struct{}{}
}

// openSerialLocked opens the serial request if held bytes can wait for it no longer. It reports whether a cut may split it.
// That is decided together with the view, so a response that begins before the cut finds its request open.
func (inc *incarnation) openSerialLocked(f *lifecycle.Facts) bool {
	x := inc.serial
	if x == nil {
		return false
	}
	maySplit := x.split // A second cut takes nothing more from it.
	for held := range inc.heldOutput {
		needsCut := inc.save == nil && inc.rec.Head.Epoch < held.needs
		maySplit = maySplit || needsCut && f.ReachedOrSetAlarm(held.splitAt)
	}
	if maySplit && x.epochFixed == nil {
		inc.unanswered.add(x)
	}
	return maySplit
}

// stayedWhole is called once the guest has begun its response, or never will. It reports whether the request has never been open.
// From then on it cannot be opened.
func (x *exchange) stayedWhole() (whole bool) {
	if x.concurrent {
		return false
	}
	x.updateQuietly(func() {
		x.inc.serial = nil
		whole = x.epochFixed == nil
	})
	return whole
}
