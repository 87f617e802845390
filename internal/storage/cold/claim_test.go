package cold

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// A ledger stands for the registry. A home that waits is false.
type ledger struct {
	claim    uint64
	admitted map[uint64]bool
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
	copied.Ledger = &ledger{original.claim, maps.Clone(original.admitted)}
	return copied
}

func expectDeletes(t *testing.T, who string, s *Store, want bool) {
	t.Helper()
	storetest.Must(t, s.Put(t.Context(), coldID, contents))
	_, err := s.Delete(t.Context(), coldID)
	storetest.Must(t, err)
	copies, err := s.Copies(t.Context(), coldID, isWhole)
	storetest.Must(t, err)
	if deleted := copies == 0; deleted != want {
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

func TestACopyThatHasNeverRunKeepsItsColdPacks(t *testing.T) {
	original, _ := newTiers(t)
	_, err := original.MayDelete(t.Context())
	storetest.Must(t, err)
	copied := copyOf(original, 2)
	_, err = original.Delete(t.Context(), coldID)
	storetest.Must(t, err)
	copies, err := copied.Copies(t.Context(), coldID, isWhole)
	storetest.Must(t, err)
	if copies == 0 {
		err = errors.New("the original has deleted a pack that the copy names")
	}
	knownbug.Expect(t, "KD-7", err)
}

// An exact clone of a virtual machine has the original's home.
func TestAnExactCloneKeepsTheOriginalsColdPacks(t *testing.T) {
	original, _ := newTiers(t)
	_, err := original.MayDelete(t.Context())
	storetest.Must(t, err)
	_, _ = copyOf(original, original.Home).Delete(t.Context(), coldID) // A refusal would be right.
	copies, err := original.Copies(t.Context(), coldID, isWhole)
	storetest.Must(t, err)
	if copies == 0 {
		err = errors.New("the clone has deleted a pack that the original names")
	}
	knownbug.Expect(t, "KD-5", err)
}

// The original was copied before it had put its claim.
func TestACopyDeletesNothingFromABucketThatHasNoOtherClaim(t *testing.T) {
	original, _ := newTiers(t)
	_, _, err := original.Enroll(t.Context())
	storetest.Must(t, err)
	expectDeletes(t, "the copy", copyOf(original, 2), false)
}
