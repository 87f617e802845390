package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements, and were not measured.
const (
	// lazyEvery is the least time between a segment and the next that nobody waits for.
	lazyEvery = 100 * time.Millisecond
	// idleEvery is how often the mark rises while nothing lasting changes. That shows the writer
	// to be alive, and lets the registry compact its history. It writes nothing to the store.
	idleEvery = time.Second
	// A writer that waits for the store shows every aliveEvery that it is alive. After slowPut
	// it reports trouble instead, so that a node with a better link can take over.
	aliveEvery = 100 * time.Millisecond
	slowPut    = time.Second
	// retryEvery is the pause after the store has refused.
	retryEvery = 250 * time.Millisecond
	// A new writer that checks the registry shows for slowCheck that it is alive. That outlasts the wait for a silent store server.
	slowCheck = 5 * time.Second
	// The collector takes some steps of its own after a deletion, and begins them within collectWithin.
	collectWithin = 15 * time.Second
	// checkTimeout ends one try of a check, in case the store's link has gone silent.
	checkTimeout = 20 * time.Second
)

// term is one stretch of time for which a node is the writer.
type term struct {
	*Writer
	name string // name is what the registry shows as the writer during this term.

	firstClaim uint64 // firstClaim is where this process's tenure begins, or zero if it needs none.
	era        era
	held       store.Object // held is the tenure of a node that shares its store, or else zero.
	heldInEra  uint64       // heldInEra is the latest era in which the claims were before the tenure was last found in the store.
	rival      bool         // rival is set if a snapshot of another history may be on its way. See notice.go.

	mark     kv.Mark
	raised   kv.Mark   // raised is the registry's mark, unless another writer has moved it. Only a shared store needs it.
	changes  changeSet // changes has those after mark.Logged, up to the latest claim.
	unlogged bool      // unlogged is set while no segment has followed this term's snapshot.
	failing  bool      // failing is set if the store has refused since this term last made progress.

	deletedAt time.Time // deletedAt is when a segment last had the deletion of an actor or a template.

	pace         paceMeter
	lastGaveUpAt time.Duration // lastGaveUpAt is the pace at which an earlier writer handed over, or zero. See pace.go.
}

// run writes until another takes over, or the watch on the registry breaks. state shows this term as the writer.
func (t *term) run(ctx context.Context, state kv.CatalogState) error {
	starting := store.Borrowing(ctx, true) // Without a writer, a full store could not be emptied.
	if err := t.checkAgain(starting, state.Revision); err != nil {
		return err
	}
	t.checkedTerms.Add(1)
	defer t.checkedTerms.Add(-1)
	t.mark = state.Mark
	t.raised = state.Mark
	if !t.rival && t.mark.Reached != 0 && t.mark.Claim >= t.firstClaim && t.prefersCatchingUp(ctx, state.Revision-t.mark.Reached) {
		err := t.writeSegments(ctx, state.Revision)
		if !errors.Is(err, kv.ErrCompacted) {
			return err
		}
		// The last writer may have raised the mark since the takeover, and so let that history go. The next term goes on from there.
		if now, _ := t.Registry.Catalog().State(ctx); now.Reached > t.mark.Reached {
			return errReplacedAsWriter
		}
		t.Log.Warn("the store's catalog needs a new snapshot", "error", err)
	}

	// There is no history to go on from, so the mark must stand still until a whole snapshot is in the store.
	s, err := t.writeFirstSnapshot(starting, state.Revision)
	if err != nil {
		return err
	}
	if t.NeedsTenure {
		t.tenure.snapshot.Store(&s)
	}
	// The log goes on from where the snapshot began. Another writer's snapshot may have a higher number, and yet have ended sooner.
	t.mark = kv.Mark{Reached: s.began, Logged: s.began, Claim: claimOf(store.Object{Number: s.number})}
	t.changes = changeSet{}
	t.unlogged = true
	state, err = t.Registry.Catalog().State(ctx)
	if err != nil {
		return err
	}
	if state.Writer != t.name {
		return errReplacedAsWriter
	}
	return t.writeSegments(ctx, state.Revision)
}

// checkAgain tries until a check has passed or failed for good, or another writer has taken over. The term began at revision.
// The registry may have been put back since this node started. One segment would then make its history the catalog's.
func (t *term) checkAgain(ctx context.Context, revision int64) error {
	for {
		alive, cancel := context.WithTimeout(ctx, slowCheck)
		stop := t.showAlive(alive, 0)
		err := t.checkSoon(ctx)
		if err == nil {
			t.firstClaim, err = t.takeTenure(ctx)
		}
		if err == nil {
			t.held, err = t.takeSharedTenure(ctx)
		}
		if err == nil {
			t.rival, err = t.findsRivalNotice(ctx)
		}
		if err == nil {
			t.era, err = t.enterEra(ctx)
		}
		if err == nil {
			err = t.checkSharedTenure(ctx, t.held)
			t.heldInEra = max(t.era.first, t.firstClaim) / tenureGap
		}
		stop()
		cancel()
		if err == nil || err == errTenureOver || t.IsFinal(err) {
			t.failing = false
			return err
		}
		t.reportTrouble(ctx, revision, err)
		if err := t.stillWriter(ctx); err != nil {
			return err
		}
	}
}

// writeFirstSnapshot tries until the snapshot is in the store, or another writer has taken over. The term began at revision.
func (t *term) writeFirstSnapshot(ctx context.Context, revision int64) (snapshot, error) {
	for {
		stop := t.showAlive(ctx, 0)
		s, err := t.writeSnapshotIf(ctx, t.newOutput(), t.checkOwnTenure)
		stop()
		if err == nil || errors.Is(err, errTenureOver) || t.IsFinal(err) {
			t.failing = false
			return s, err
		}
		t.reportTrouble(ctx, revision, err)
		if err := t.stillWriter(ctx); err != nil {
			return snapshot{}, err
		}
	}
}

// stillWriter returns errReplacedAsWriter if another has taken over.
func (t *term) stillWriter(ctx context.Context) error {
	state, err := t.Registry.Catalog().State(ctx)
	if err == nil && state.Writer != t.name {
		return errReplacedAsWriter
	}
	return err
}

// writeSegments serves the claims that follow revision since, at which this term was the writer.
func (t *term) writeSegments(ctx context.Context, since int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	feed := follow(ctx, t.Registry, t.mark.Reached, t.name, since)
	go t.showAliveWhileCatchingUp(ctx, feed)
	var lastClaim, lastBusy time.Time // lastBusy is when a segment was last claimed or written.
	watching := false
	for {
		claim, err := feed.take(t.changes)
		if err != nil {
			return err
		}
		if claim.Number > t.era.first {
			if !watching {
				// The watch may have begun on a registry that had just been put back. This read then ends the era.
				if _, err := t.Registry.Catalog().State(ctx); err != nil {
					return err
				}
				watching = true
			}
			lastClaim = time.Now()
			if len(t.changes) > 0 {
				lastBusy = time.Now()
			}
			if err := t.serve(ctx, claim); err != nil {
				return err
			}
			if rest := time.Until(lastClaim.Add(t.perNode(gapPerNode))); rest >= time.Millisecond {
				wait.Sleep(ctx, rest)
			}
			continue
		}

		busy := len(t.changes) > 0 || feed.hasUnclaimed()
		due := lastClaim.Add(idleEvery)
		if busy {
			due = lastBusy.Add(lazyEvery)
		}
		if time.Now().Before(due) {
			select {
			case <-feed.news: // There is news when ctx ends, too.
			case <-time.After(time.Until(due)):
			}
			continue
		}
		if _, err := t.Registry.Catalog().ClaimNumber(ctx); err != nil {
			return err
		}
		lastClaim = time.Now()
		if busy {
			lastBusy = time.Now()
		}
	}
}

// serve puts the segment of a claim, if there is anything to put, and raises the mark. If the store refuses, the changes wait
// for the next claim, because a name is never put twice. It returns only the registry's errors, and verdicts on the store.
func (t *term) serve(ctx context.Context, claim kv.Claim) error {
	if err := t.era.check(); err != nil {
		return err
	}
	began := time.Now()
	asked := t.mustWrite.Swap(false)
	putting := len(t.changes) > 0 || t.unlogged || asked
	if putting {
		if err := t.putSegment(ctx, claim); err != nil {
			if t.IsFinal(err) || err == errTenureOver {
				return err
			}
			t.Stats.Failures.Add(1)
			t.reportTrouble(ctx, claim.Revision, err)
			return ctx.Err()
		}
	}
	// The mark lets answers out and lets packs be deleted, even when it rises without a segment.
	stop := t.showAlive(ctx, claim.Revision)
	err := t.checkStore(ctx, putting)
	stop()
	if t.IsFinal(err) || errors.Is(err, ErrStoreBehind) || err == errTenureOver {
		return err
	}
	if err != nil {
		t.reportTrouble(ctx, claim.Revision, err)
		return ctx.Err()
	}
	if putting {
		t.mark.Logged = claim.Revision
		t.mark.Claim = claim.Number
		t.mark.ClaimID = claim.ID
		t.changes = changeSet{}
		t.unlogged = false
	}
	t.failing = false
	t.mark.Reached = claim.Revision
	err = t.raiseMark(ctx, claim)
	if errors.Is(err, kv.ErrEraOver) { // Those who wait need a claim of the new era.
		_, err = t.Registry.Catalog().ClaimNumber(ctx)
	}
	if err != nil || !putting {
		return err
	}
	return t.judgePace(ctx, began)
}

// checkStore returns nil if the mark may rise: nobody has replaced this writer's registry or ended its tenure,
// and the segment that has just been put, if any, follows no gap. The looks at the store are made at once.
func (t *term) checkStore(ctx context.Context, afterSegment bool) error {
	var looking sync.WaitGroup
	var ousted, gap error
	if t.NeedsTenure || t.SharesStore {
		looking.Go(func() { ousted = t.checkNotOusted(ctx) })
	}
	if afterSegment {
		looking.Go(func() { gap = t.checkPrevious(ctx, t.generation, t.mark) })
	}
	err := t.checkNoSuccessor(ctx, t.generation)
	looking.Wait()
	return cmp.Or(err, ousted, gap)
}

// checkNotOusted looks for this term's tenure, of whichever kind it needs.
func (t *term) checkNotOusted(ctx context.Context) error {
	if t.NeedsTenure {
		return t.checkTenure(ctx)
	}
	return t.checkSharedTenure(ctx, t.held)
}

// freesRoom reports whether the collector may need the next segment in order to delete packs.
func (t *term) freesRoom() bool {
	for _, c := range t.changes {
		if registry.DeletesOwner(c) {
			t.deletedAt = time.Now()
			break
		}
	}
	return time.Since(t.deletedAt) < collectWithin
}

func (t *term) putSegment(ctx context.Context, claim kv.Claim) error {
	stop := t.showAlive(ctx, claim.Revision)
	defer stop()
	if err := t.checkTenureInEraOf(ctx, claim); err != nil {
		return err
	}
	ctx = store.Borrowing(ctx, t.freesRoom())
	out := t.newOutput()
	out.era = t.era
	err := out.addAll(ctx, t.changes)
	if err == nil {
		err = out.findSaves(ctx)
	}
	if err != nil {
		out.discardParts(ctx)
		return err
	}
	if err := out.finish(ctx, kindSegment, claim.Number, t.mark.Logged, claim); err != nil {
		return err
	}
	t.Stats.Segments.Add(1)
	t.Stats.Bytes.Add(int64(out.stored))
	t.Stats.segmentBytes.Add(int64(out.stored))
	return nil
}

// showAlive keeps others from taking over until stop is called. For the segment that
// ends at a revision, it does so only until that is slow. For a snapshot, revision is 0.
// It does nothing while the store refuses, or a writer that tried again and again would never be replaced.
func (t *term) showAlive(ctx context.Context, revision int64) (stop func()) {
	if t.failing {
		return func() {}
	}
	ctx, stop = context.WithCancel(ctx)
	began := time.Now()
	go func() {
		for wait.Sleep(ctx, aliveEvery) == nil {
			if revision != 0 && time.Since(began) >= slowPut {
				cause := fmt.Errorf("%s has waited over %v for the store", t.Node, slowPut)
				_ = t.Registry.Catalog().ReportTrouble(ctx, revision, cause)
				return
			}
			_ = t.Registry.Catalog().KeepAlive(ctx, t.name) // If this fails, at worst another node takes over.
		}
	}()
	return stop
}

// reportTrouble tells the log and the other nodes that the store has refused, and then pauses.
func (t *term) reportTrouble(ctx context.Context, revision int64, cause error) {
	if ctx.Err() != nil {
		return
	}
	if !t.failing {
		t.Log.Error("the store is not accepting the catalog", "error", cause)
	}
	t.failing = true
	t.refused.Store(true)
	_ = t.Registry.Catalog().ReportTrouble(ctx, revision, cause) // The next failure tries again.
	wait.Sleep(ctx, retryEvery)
}
