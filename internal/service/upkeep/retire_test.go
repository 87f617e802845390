package upkeep

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// No server shows the pack, as when the disk with its last copy is not mounted. Every server is up, and counts as filled.
func TestAServerIsNotRetiredWhileAPackOfAnotherGroupIsMissing(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r := newRig(t, 7, 0)
	r.addActors(1)
	rec, _, err := r.reg.Actors().Get(ctx, "a00000")
	must(t, err)
	rec, _, err = r.reg.Steps().Apply(ctx, ownership.Activate(rec, r.holder))
	must(t, err)
	image, err := r.engine.Open(ctx, rec.UID, rec.Head.Root)
	must(t, err)
	defer image.Close()
	// The first pack of a large save has no manifest in it, so only a search for that pack can miss it.
	must(t, image.Disk.WriteAt(storetest.Pack(storetest.NewID(), 6<<20), 0))
	saved, err := image.Cut().Save(ctx, rec.Fence)
	must(t, err)
	head := actor.Head{Epoch: rec.Epoch, Root: saved.Root}
	_, _, err = r.reg.Steps().Apply(ctx, ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: head}))
	must(t, err)
	hidden := saved.Root.Pack
	hidden.N--
	for _, s := range r.holders(hidden) {
		_, err := s.Delete(ctx, hidden)
		must(t, err)
	}

	census := r.startNodes(1)
	eventually(t, func() error {
		if filled, err := r.reg.Stores().FilledStarts(ctx); len(filled) < len(r.Servers) {
			return fmt.Errorf("%d servers are filled: %v", len(filled), err)
		}
		return nil
	})
	order := r.Order(r.st, rec.UID)
	slices.Reverse(order)
	must(t, r.reg.Stores().MarkRetiring(ctx, order[0].Name, true, replica.Copies))
	waiting, giveUp := context.WithTimeout(ctx, 4*time.Minute)
	defer giveUp()
	retirement := Retirement{Cluster: r.cluster(), Census: census, Servers: []actor.StoreServer{r.entry(order[0].Name)}}
	retirement.Tell = func(news string) {
		if strings.Contains(news, "may have the last copy") && strings.Contains(news, "a00000") {
			giveUp()
		}
	}
	if err := retirement.Await(waiting); err == nil || waiting.Err() != context.Canceled {
		t.Errorf("the retirement gave no warning, and ended with %v", err)
	}
}
