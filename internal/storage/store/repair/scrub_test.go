package repair_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// bookmarks is a repair.Bookmarks in RAM.
type bookmarks struct{ sync.Map }

func (b *bookmarks) ScrubPlace(_ context.Context, server string) (actor.ScrubPlace, error) {
	place, _ := b.LoadOrStore(server, actor.ScrubPlace{})
	return place.(actor.ScrubPlace), nil
}

func (b *bookmarks) PutScrubPlace(ctx context.Context, server string, place actor.ScrubPlace) error {
	if ctx.Err() == nil {
		b.Store(server, place)
	}
	return ctx.Err()
}

func TestANodeScrubsTheServerBesideItAndGoesOnWhereItStopped(t *testing.T) {
	r := newRig(t, 3, 8)
	slices.SortFunc(r.live, func(a, b actor.PackID) int {
		p, q := seaweed.PlaceOf(a), seaweed.PlaceOf(b)
		return cmp.Or(p.Volume-q.Volume, cmp.Compare(p.Key, q.Key))
	})
	own := r.Servers[0].Name
	marks := new(bookmarks)
	cfg := r.config(r.clients[0])
	cfg.Every = 20 * time.Millisecond
	cfg.ScrubPause = time.Millisecond
	cfg.Bookmarks = marks
	cfg.Self = "beside " + own
	cfg.NodesOn = func(machine string) []string { return []string{"beside " + machine} }
	// So many other nodes take all the volumes, and then only the scrubber reads packs.
	var nodes []string
	for i := range 20000 {
		nodes = append(nodes, fmt.Sprint(i))
	}
	cfg.Nodes = func() []string { return nodes }

	// scrub returns the first packs that a new start of the node reads. Each takes so long that the place is due to be recorded.
	scrub := func(packs int) (read []actor.PackID) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		cfg.Check = func(data []byte) (actor.PackID, error) {
			id, err := CheckPack(data)
			read = slices.Compact(append(read, id))
			if len(read) == packs {
				cancel()
			}
			time.Sleep(12 * cfg.Every)
			return id, err
		}
		repair.Run(ctx, cfg)
		return read
	}
	if read := scrub(5); !slices.Equal(read, r.live[:5]) {
		t.Errorf("the first start read %v of %v", read, r.live)
	}
	if read := scrub(5); !slices.Equal(read, slices.Concat(r.live[4:], r.live[:1])) {
		t.Errorf("the second start read %v of %v", read, r.live)
	}
	for server := range marks.Range {
		if server != own {
			t.Errorf("the node has scrubbed %s, which has a node of its own", server)
		}
	}
}
