package catalog

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAWriterCatchesUpIfASnapshotWouldBeLarger(t *testing.T) {
	r := newRig(t)
	ids := make([]actor.ID, 3000)
	for i := range ids {
		ids[i] = actor.ID(fmt.Sprint("actor-", i))
	}
	Must(t, r.reg.Actors().CreateAll(r.ctx, ids, "shell"))
	w, _ := r.idleWriter()
	w.maxBacklog = 50
	for backlog, want := range map[int64]bool{50: true, 300: true, 301: false, longBacklog + 1: false} {
		if got := (&term{Writer: w}).prefersCatchingUp(r.ctx, backlog); got != want {
			t.Errorf("with 3,000 actors and %d revisions, catching up is %v", backlog, got)
		}
	}
}

// A writer that is silent meanwhile is replaced by one that has still more to read.
func TestAWriterShowsThatItIsAliveWhileItCatchesUp(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	var changing errgroup.Group
	changing.SetLimit(64)
	for i := range 2100 { // etcd sends these in three batches, 100 ms apart.
		changing.Go(func() error {
			_, err := r.reg.Agree(r.ctx, fmt.Sprint(i), "value")
			return err
		})
	}
	Must(t, changing.Wait())
	w, _ := r.idleWriter()
	before, err := r.reg.Catalog().TakeOver(r.ctx, "writer", r.state())
	Must(t, err)
	catching := &term{Writer: w, name: "writer", mark: before.Mark, changes: changeSet{}}
	catching.failing = true // This turns off the signs of life of its puts.
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = catching.writeSegments(t.Context(), before.Revision)
	}()
	t.Cleanup(func() { <-done })
	Eventually(t, func() error {
		if r.state().Reached < before.Revision {
			return fmt.Errorf("the mark has not reached %d", before.Revision)
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	signs := &signsOfLife{stretch: stretch{changes: changeSet{}}, seen: cancel}
	_ = r.reg.Catalog().FollowChanges(ctx, before.Revision, signs)
	if ctx.Err() != context.Canceled {
		t.Error("the writer has caught up in silence")
	}
}

// signsOfLife is a kv.Follower that calls seen when a writer shows itself.
type signsOfLife struct {
	stretch
	seen func()
}

func (s *signsOfLife) WriterIs(string, int64) { s.seen() }
