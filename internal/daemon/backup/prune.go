package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Pruned says what Prune has deleted.
type Pruned struct {
	Backups []string `json:"backups"`
	Packs   int      `json:"packs"`
}

// Prune deletes the backups that are older than the newest keep whole ones, and all that only they or interrupted backups needed.
// It deletes nothing unless it can tell what each of the others needs.
func (d Destination) Prune(ctx context.Context, keep int, p *Progress) (Pruned, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pruned := Pruned{Backups: []string{}}
	endTurn, err := d.takeTurn(ctx, toPrune, cancel)
	if err != nil {
		return pruned, err
	}
	defer endTurn()
	stock, err := d.stock(ctx)
	if err != nil {
		return pruned, err
	}
	unneeded := maps.Clone(stock)
	maps.DeleteFunc(unneeded, func(id actor.PackID, _ bool) bool {
		return store.IsObject(id) && store.ObjectIn(id).Kind != store.KindPart
	})
	all, err := d.List(ctx)
	if err != nil {
		return pruned, err
	}
	var old []actor.PackID
	for _, s := range slices.Backward(all) {
		if keep <= 0 {
			old = append(old, s.object().ID())
			pruned.Backups = append(pruned.Backups, s.Name)
			continue
		}
		whole := len(s.Damaged) == 0
		err := d.eachNeeded(ctx, s, p, func(id actor.PackID) {
			delete(unneeded, id)
			_, there := stock[id]
			whole = whole && there
		})
		if err != nil {
			return Pruned{}, err
		}
		if whole {
			keep--
		}
	}
	// The summaries go first, so that no backup is ever listed without its packs.
	if err := d.delete(ctx, old); err != nil {
		return pruned, err
	}
	pruned.Packs = len(unneeded)
	return pruned, d.delete(ctx, slices.Collect(maps.Keys(unneeded)))
}

// eachNeeded calls needs, one at a time, for each pack that a backup needs.
func (d Destination) eachNeeded(ctx context.Context, s Summary, p *Progress, needs func(actor.PackID)) error {
	for _, number := range s.Pages {
		needs(store.Object{Kind: store.KindPart, Number: number}.ID())
	}
	all, _, err := d.checkpoints(ctx, s)
	if err != nil {
		return err
	}
	p.Total.Add(int64(len(all)))
	var mu sync.Mutex
	return inParallel(ctx, all, checkpointsAtOnce, func(ctx context.Context, n registry.Named) error {
		defer p.Done.Add(1)
		packs, err := checkpoint.Packs(ctx, d.Store, d.Key, n.Root)
		neverHad := slices.ContainsFunc(s.Damaged, func(line string) bool { return strings.HasPrefix(line, n.What+":") })
		if err != nil && !(isLost(err) && neverHad) {
			return fmt.Errorf("nothing was deleted, because it is not known what %s needs in backup %s: %w", n.What, s.Name, err)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, id := range packs {
			needs(id)
		}
		return nil
	})
}

func (d Destination) delete(ctx context.Context, packs []actor.PackID) error {
	return inParallel(ctx, packs, checkpointsAtOnce, func(ctx context.Context, id actor.PackID) error {
		return patiently(ctx, func() error {
			_, err := d.Store.Delete(ctx, id)
			return err
		})
	})
}
