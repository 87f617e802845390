package registry

import (
	"errors"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

func TestEachWaiterIsWokenByItsOwnMarkWithoutPolling(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	addr := startMember(t, t.TempDir()).Addr()
	r := dial(t, addr)
	r.nodeCount.Store(int64(time.Hour / holdPerNode)) // No hold runs out during the test.
	state, err := r.Catalog().Begin(ctx)
	if err != nil {
		t.Fatal(err)
	}
	writer := dial(t, addr).Catalog()
	var revisions []int64
	done := make(chan error, 2)
	for range 2 {
		revision := must(writer.ClaimNumber(ctx)).Revision // This is beyond the claim of the waiter before.
		revisions = append(revisions, revision)
		go func() { done <- r.AwaitCatalog(ctx, revision, false) }()
		for state.ClaimedAt <= revision && err == nil {
			slept := wait.Sleep(ctx, time.Millisecond)
			state, err = writer.State(ctx)
			err = errors.Join(err, slept)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, revision := range revisions {
		if err := errors.Join(writer.RaiseMark(ctx, Mark{Reached: revision}), <-done); err != nil {
			t.Fatal(err)
		}
	}
}
