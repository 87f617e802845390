package cold

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// A ledger stands for the registry. A home that waits is false.
type ledger struct {
	claim    uint64
	admitted map[uint64]bool
	beat     actor.ColdBeat
}

func (l *ledger) LastBeat(context.Context) (actor.ColdBeat, error) { return l.beat, nil }

func (l *ledger) Advance(_ context.Context, from, to actor.ColdBeat) (actor.ColdBeat, error) {
	if l.beat == from {
		l.beat = to
	}
	return l.beat, nil
}

func (l *ledger) Standing(_ context.Context, home uint64) (uint64, bool, error) {
	return l.claim, l.admitted[home], nil
}

func (l *ledger) Found(ctx context.Context, claim, home uint64) error {
	l.admitted[home] = true
	return l.Replace(ctx, claim)
}

func (l *ledger) Replace(_ context.Context, claim uint64) error {
	l.claim = claim
	return nil
}

func (l *ledger) Ask(_ context.Context, home uint64) error {
	l.admitted[home] = false
	return nil
}

func (l *ledger) Succeed(context.Context, uint64, uint64) (bool, error) { return false, nil }

func (l *ledger) AdmitAll(context.Context) error {
	for home := range l.admitted {
		l.admitted[home] = true
	}
	return nil
}

// nodeOf returns another node of the same cluster.
func nodeOf(s *Store, home uint64) *Store {
	return &Store{URL: s.URL, Ledger: s.Ledger, Home: home, hot: s.hot, locator: s.locator}
}

// copyOf returns a node of a copy of the cluster.
func copyOf(s *Store, home uint64) *Store {
	original := s.Ledger.(*ledger)
	copied := nodeOf(s, home)
	copied.Ledger = &ledger{original.claim, maps.Clone(original.admitted), original.beat}
	return copied
}

const (
	day   = 24 * time.Hour
	grace = 7 * day
)

// verdict is a Judge that says the same of every pack.
type verdict struct{ dead, unneeded bool }

func (v verdict) Dead(context.Context, actor.PackID) (bool, error)     { return v.dead, nil }
func (v verdict) Unneeded(context.Context, actor.PackID) (bool, error) { return v.unneeded, nil }

// runFor has each of some nodes beat and sweep once a day. It reports whether the cold pack is gone then.
func runFor(t *testing.T, days int, judge Judge, nodes ...*Store) (deleted bool) {
	t.Helper()
	for range days {
		for _, s := range nodes {
			served, err := s.Served(t.Context())
			storetest.Must(t, errors.Join(err, s.Beat(t.Context(), served, day), s.Sweep(t.Context(), judge, grace)))
		}
	}
	copies, err := nodes[0].Copies(t.Context(), coldID, isWhole)
	storetest.Must(t, err)
	return copies == 0
}

// expectDeletes has a node's collector delete a pack, and gives the node a week and a day.
func expectDeletes(t *testing.T, who string, s *Store, want bool) {
	t.Helper()
	storetest.Must(t, s.Put(t.Context(), coldID, contents))
	_, err := s.Delete(t.Context(), coldID)
	storetest.Must(t, err)
	if deleted := runFor(t, 8, verdict{unneeded: true}, s); deleted != want {
		t.Errorf("whether %s deletes a pack is %v", who, deleted)
	}
}

func TestNeitherACopyNorItsOriginalDeletesUntilOneTakesOver(t *testing.T) {
	original, _ := newTiers(t)
	expectDeletes(t, "a cluster with no copy", original, true)
	copied := copyOf(original, 2)
	expectDeletes(t, "the copy", copied, false)
	expectDeletes(t, "the copy's second node", nodeOf(copied, 3), false)
	expectDeletes(t, "the original", original, false)

	storetest.Must(t, original.TakeOver(t.Context()))
	expectDeletes(t, "the original that has taken over", original, true)
	expectDeletes(t, "the copy that still runs", copied, false)
	expectDeletes(t, "the original beside that copy", original, false)

	storetest.Must(t, copied.TakeOver(t.Context()))
	expectDeletes(t, "the copy that has taken over", copied, true)
	expectDeletes(t, "the original that has come back", original, false)
	expectDeletes(t, "the copy beside that original", copied, false)
}

func TestAClusterWhoseNodesAreReplacedInTurnGoesOnDeleting(t *testing.T) {
	old, _ := newTiers(t)
	expectDeletes(t, "the first node", old, true)
	for home := uint64(2); home < 5; home++ {
		fresh := nodeOf(old, home)
		expectDeletes(t, "a node that is not admitted", fresh, false)
		expectDeletes(t, "the node before it", old, true)
		expectDeletes(t, "a node that is admitted", fresh, true)
		old = fresh
	}
}

func TestAFolderKeepsItsHomeAndAnotherInItsPlaceHasItsOwn(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "node")
	homeWith := func(child string) uint64 {
		storetest.Must(t, os.MkdirAll(filepath.Join(dir, child), 0o700))
		home, _, err := HomeOf(dir)
		storetest.Must(t, err)
		return home
	}
	first := homeWith("a")
	if homeWith("b") != first {
		t.Error("the home has changed with the folder's contents")
	}
	storetest.Must(t, os.Rename(dir, dir+".old"))
	if homeWith("a") == first {
		t.Error("another folder has the same home")
	}
}

// This is F7 of the failure model: a copy of a cluster's disks is no backup, and its cold actors last for a week.
func TestACopyThatHasNeverRunKeepsItsColdPacksForAWeek(t *testing.T) {
	original, _ := newTiers(t)
	runFor(t, 30, verdict{}, original)
	copied := copyOf(original, 2)
	_, err := original.Delete(t.Context(), coldID)
	storetest.Must(t, err)
	for range 200 { // Starts count for no time.
		storetest.Must(t, original.Beat(t.Context(), 0, 0))
	}
	runFor(t, 7, verdict{true, true}, original)
	expectPack(t, copied, coldID)
	if !runFor(t, 1, verdict{true, true}, original) {
		t.Error("the pack is still there after a week and a day")
	}
}

// An exact clone of a virtual machine has the original's home. Either may beat first.
func TestAnExactCloneKeepsTheOriginalsColdPacks(t *testing.T) {
	for name, daysAhead := range map[string]int{"the clone beats first": 0, "the original is ahead": 5} {
		t.Run(name, func(t *testing.T) {
			original, _ := newTiers(t)
			runFor(t, 30, verdict{}, original)
			clone := copyOf(original, original.Home)
			runFor(t, daysAhead, verdict{}, original)
			_, err := clone.Delete(t.Context(), coldID)
			storetest.Must(t, err)
			for range 20 {
				runFor(t, 1, verdict{true, true}, clone)
				runFor(t, 1, verdict{}, original)
			}
			expectPack(t, original, coldID)
			expectDeletes(t, "the original beside its clone", original, false)
			storetest.Must(t, original.TakeOver(t.Context()))
			expectDeletes(t, "the original that has taken over", original, true)
		})
	}
}

// A clone that has its RAM does not start, and may be destroyed before its first beat.
func TestTheTombstoneOfACloneDeletesNothingThatIsNeeded(t *testing.T) {
	original, _ := newTiers(t)
	runFor(t, 1, verdict{}, original)
	_, err := copyOf(original, original.Home).Delete(t.Context(), coldID)
	storetest.Must(t, err)
	if runFor(t, 10, verdict{}, original) || runFor(t, 8, verdict{true, true}, original) {
		t.Error("the pack has gone before the original had done without it for a week")
	}
	if !runFor(t, 1, verdict{true, true}, original) {
		t.Error("the sweep has not freed a pack that the collector missed")
	}
}

func TestNodesThatWaitTogetherCountTheTimeOnce(t *testing.T) {
	s, _ := newTiers(t)
	for home := range uint64(3) {
		storetest.Must(t, nodeOf(s, home).Beat(t.Context(), 0, day))
	}
	if served, err := s.Served(t.Context()); served != day {
		t.Errorf("they have counted %v: %v", served, err)
	}
}

// The original was copied before it had put its claim.
func TestACopyDeletesNothingFromABucketThatHasNoOtherClaim(t *testing.T) {
	original, _ := newTiers(t)
	_, _, err := original.Enroll(t.Context())
	storetest.Must(t, err)
	expectDeletes(t, "the copy", copyOf(original, 2), false)
}
