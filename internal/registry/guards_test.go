package registry

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

func TestANodeWithNoLeaseTakesNoStep(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	later := ann
	later.Boot = 0xff << 56
	join(t, dial(t, r.Addrs()...), later) // which ends the lease of the earlier boot

	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, _, err := r.Steps().Apply(brief, ownership.Hold(rec)); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the step says %v, and should still be waiting for a lease", err)
	}
}

// Only the fence tells two incarnations on one node apart.
func TestAnEarlierIncarnationOnTheSameNodeIsNotConfirmed(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	earlier := activate(t, r, "a", ann)
	asleep := first(r.Steps().Apply(ctx, ownership.Abandon(earlier)))
	later := first(r.Steps().Apply(ctx, ownership.Activate(asleep, ann)))
	check(r.Steps().Confirm(ctx, later))
	if err := r.Steps().Confirm(ctx, earlier); !errors.Is(err, actor.ErrFenced) {
		t.Errorf("the earlier one's confirm says %v", err)
	}
}
