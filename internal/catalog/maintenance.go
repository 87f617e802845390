package catalog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// A snapshot replaces the segments once they outweigh the last snapshot, so snapshots at most double what is written.
	// Each segment counts for segmentCost more than its bytes, which is a block of a file system. Up to minLogBytes
	// are always allowed, so a small cluster has a snapshot at every 250 segments or so.
	segmentCost = 4 << 10
	minLogBytes = 1 << 20
	// crampedLogBytes takes its place while the store lives on its ballast.
	crampedLogBytes = 4 * segmentCost

	maintainEvery = time.Second
	// The writer begins to read the whole catalog, slowly, when it takes over, and again at each verifyEvery.
	verifyEvery = 10 * time.Minute
	// maintainRetry keeps a large snapshot from being read again and again for a store that refuses it.
	maintainRetry = 10 * time.Second

	// A process that is about to rebuild waits InquiryWait for a writer's answer. The writer looks at each inquiryEvery.
	inquiryEvery = time.Second
	InquiryWait  = 3 * inquiryEvery
)

// maintenance is what the writer knows of the catalog's size and health.
type maintenance struct {
	*Writer
	verified time.Time // verified is when this node last read the whole catalog. It is zero if another may have written since.
	snapshot snapshot  // snapshot is the newest.
	pruned   bool      // pruned is set once the objects that snapshot replaces have been deleted.
	// before is the value that written had when the segments since the snapshot weighed nothing.
	before int64
}

// written returns the weight of all the segments that this node has put.
func (w *Writer) written() int64 {
	return w.Stats.segmentBytes.Load() + segmentCost*w.Stats.Segments.Load()
}

// maintain keeps the catalog small and whole while this node is the writer. It
// finishes a snapshot even if another has taken over, or a long one might never end.
func (w *Writer) maintain(ctx context.Context) error {
	u := &maintenance{Writer: w}
	for wait.Tick(ctx, maintainEvery) == nil {
		if w.checkedTerms.Load() == 0 {
			u.verified = time.Time{}
			w.Stats.Broken.Store(false) // The next writer finds that out for itself.
			continue
		}
		err := u.step(ctx)
		if u.IsFinal(err) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			w.Log.Warn("cannot look after the store's catalog", "error", err)
			wait.Sleep(ctx, maintainRetry)
		}
	}
	return nil
}

// step verifies the catalog, puts a snapshot and deletes what that replaces, as far as each is due.
func (u *maintenance) step(ctx context.Context) error {
	if time.Since(u.verified) >= verifyEvery {
		if err := u.verify(ctx); err != nil {
			return err
		}
	}
	if s := u.tenure.snapshot.Swap(nil); s != nil {
		u.snapshot = *s
		u.pruned = false
	}
	weight := u.written() - u.before
	allowed := int64(max(u.snapshot.size, cmp.Or(u.minLogBytes, minLogBytes)))
	if st, ok := u.Store.(store.Ballasted); ok && !st.TendBallast(ctx) {
		allowed = int64(max(u.snapshot.size, crampedLogBytes))
		// A large snapshot could use the ballast up, and still not fit.
		ctx = store.Borrowing(ctx, u.snapshot.size < store.Ballast/4)
	}
	if u.Stats.Broken.Load() || weight > allowed {
		// A snapshot would hide that the store has been put back, and has lost packs too.
		if err := u.checkSoon(ctx); err != nil {
			return err
		}
		before := u.written()
		s, err := u.writeSnapshot(ctx)
		if err != nil {
			return err
		}
		u.snapshot = s
		u.before = before
		u.pruned = false
		u.Stats.Broken.Store(false)
	}
	if u.pruned || u.snapshot.number == 0 {
		return nil
	}
	gaps, err := u.Registry.Stores().Gaps(ctx)
	if err != nil {
		return err
	}
	err = u.prune(ctx, u.snapshot, gaps...)
	u.pruned = err == nil
	return err
}

// verify reads the whole catalog, and notes whether it needs a snapshot.
func (u *maintenance) verify(ctx context.Context) error {
	before := u.written()
	found, err := u.paced().withoutWaiting().Verify(ctx, u.Registry)
	if errors.Is(err, ErrBroken) {
		u.Log.Error("the store's catalog could not rebuild the registry, so it gets a new snapshot", "error", err)
		u.Stats.Broken.Store(true)
		u.verified = time.Now()
		return nil
	}
	if err != nil || found == nil {
		return err
	}
	u.verified = time.Now()
	u.before = before - int64(found.segmentBytes+segmentCost*found.segments)
	// This snapshot's put may have failed, and left too few copies. So nothing is pruned for it.
	u.snapshot = snapshot{size: found.snapshot.size}
	return nil
}

// inquiry is the object with which a process that means to rebuild asks whether a generation still has a writer.
func inquiry(generation uint64) store.Object {
	return store.Object{Kind: kindInquiry, Number: numberOf(generation, 0)}
}

// findsInquiries reports whether a writer looks for inquiries in st. It does not on store servers, where the search
// for a missing object asks every server. There, only the segments that a writer puts anyway show that it exists.
func findsInquiries(st store.ObjectStore) bool {
	_, single := st.(store.Scanner)
	return single
}

// answerInquiries keeps a second registry from being rebuilt beside this one.
func (w *Writer) answerInquiries(ctx context.Context) {
	if !findsInquiries(w.Store) {
		return
	}
	for wait.Sleep(ctx, inquiryEvery) == nil {
		if w.checkedTerms.Load() == 0 {
			continue
		}
		if _, err := store.ReadObject(ctx, w.Store, inquiry(w.generation), nil); err != nil {
			continue
		}
		if w.checkNoSuccessor(ctx, w.generation) != nil { // If it is too late to answer, the term finds that out too.
			continue
		}
		w.Log.Warn("another process was about to rebuild a registry from this node's store, and is told that the store is in use")
		w.mustWrite.Store(true)
		if w.Registry.AwaitCatalog(ctx, 0, true) == nil {
			_ = store.DeleteObject(ctx, w.Store, inquiry(w.generation)) // If this fails, the inquiry is answered again.
		}
	}
}
