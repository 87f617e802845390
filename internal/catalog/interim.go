package catalog

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A segment needs three store servers. While only two answer, the mark stands still, so no checkpoint is reported and no
// garbage goes. Clients must still be able to delete an actor or revoke a token, and be told the truth about it.
//
// So a node whose caller waits for such a change puts an interim segment, for which two copies are enough. It need not be
// the writer. An interim segment goes on from the mark or from the last one, and a reader takes it for any other segment.
// The writer ignores them, so its next segment has the same changes again, in three copies.

// interimRetryPerNode keeps all the nodes together to 100 tries a second while the store refuses.
const interimRetryPerNode = 10 * time.Millisecond

// offerInterims lets the registry's client call putInterim, if the store keeps several copies.
func (w *Writer) offerInterims() {
	if _, single := w.Store.(store.Scanner); single {
		return
	}
	turn := make(chan struct{}, 1) // Callers take turns, so most find that another's segment has their change.
	var (
		failure error // They share a failure too, until retryAt. These are guarded by turn.
		retryAt time.Time
		others  = interimTurns{Writer: w}
	)
	w.Registry.Catalog().SetInterimWriter(func(ctx context.Context, revision int64) error {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
			if time.Now().Before(retryAt) {
				return failure
			}
			failure = others.inTurn(ctx, revision, func() error {
				return w.putInterim(ctx, store.Quorum{SettleForTwo: true, SkipSilent: true}, revision)
			})
			if failure != nil && ctx.Err() == nil {
				retryAt = time.Now().Add(w.perNode(interimRetryPerNode))
			}
			return failure
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// putInterim returns nil once the catalog has every change up to revision.
func (w *Writer) putInterim(ctx context.Context, q store.Quorum, revision int64) error {
	c := w.under(q)
	state, err := w.Registry.Catalog().State(ctx)
	if err != nil {
		return err
	}
	if state.Reached == 0 {
		return errors.New("the catalog has no snapshot to go on from")
	}
	mark := state.Mark
	if state.Interim.Reached > mark.Reached {
		mark = state.Interim
	}
	if mark.Reached >= revision {
		return nil
	}
	// An old registry must add nothing to the catalog.
	if err := c.Check(ctx, w.Registry); err != nil {
		return err
	}
	if mark != state.Mark {
		// The check does not look for the last interim segment. If that cannot be found, this one has its changes too.
		found, err := store.HasObject(ctx, c.Store, store.Object{Kind: kindInterim, Number: numberOf(w.generation, mark.Claim)})
		if err != nil || !found {
			mark = state.Mark
		}
	}
	current, err := w.enterEra(ctx)
	if err != nil {
		return err
	}
	claim, err := w.Registry.Catalog().ClaimNumber(ctx)
	if err != nil {
		return err
	}
	changes, err := changesUpTo(ctx, w.Registry, mark.Reached, claim)
	if err != nil {
		return err
	}
	if len(changes) > 0 {
		out := w.newOutput()
		out.Catalog = c
		out.era = current
		if err := out.addAll(ctx, changes); err != nil {
			out.discardParts(ctx)
			return err
		}
		if err := out.finish(ctx, kindInterim, claim.Number, mark.Logged, claim); err != nil {
			return err
		}
		w.Stats.Bytes.Add(int64(out.stored))
		mark.Logged = claim.Revision
		mark.Claim = claim.Number
	}
	// Another registry may have been rebuilt from the store meanwhile, without this segment.
	if err := c.checkNoSuccessor(ctx, w.generation); err != nil {
		return err
	}
	mark.Reached = claim.Revision
	return w.Registry.Catalog().InEraOf(claim).RaiseInterimMark(ctx, mark)
}

// changesUpTo returns the changes between a revision and a claim.
func changesUpTo(ctx context.Context, reg *registry.Registry, after int64, claim kv.Claim) (changeSet, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &stretch{changes: changeSet{}, to: claim.Revision, stop: cancel}
	err := reg.Catalog().FollowChanges(ctx, after, s)
	if !s.whole {
		return nil, err
	}
	return s.changes, nil
}

// stretch is a kv.Follower that gathers the changes before one claim, and then calls stop.
type stretch struct {
	changes changeSet
	to      int64 // to is the claim's revision.
	stop    func()
	whole   bool
}

// Changed implements kv.Follower.
func (s *stretch) Changed(c kv.Change) {
	if !s.whole {
		s.changes[c.Key] = c
	}
}

// Claimed implements kv.Follower.
func (s *stretch) Claimed(c kv.Claim) {
	if c.Revision == s.to {
		s.whole = true
		s.stop()
	}
}

// WriterIs implements kv.Follower.
func (*stretch) WriterIs(string, int64) {}

// Passed implements kv.Follower.
func (*stretch) Passed(int64) {}
