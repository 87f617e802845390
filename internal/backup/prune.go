package backup

import (
	"cmp"
	"context"
	"errors"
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
	// Damaged has the backups that were kept and not counted, because they are not whole.
	Damaged []string `json:"damaged,omitempty"`
	// Stuck counts the unneeded packs that are left, because the destination's file system reports damage at their deletion.
	Stuck int `json:"stuck,omitempty"`
}

// Prune deletes the backups that are older than the newest keep whole ones of their Line, and all that only they or
// interrupted backups needed. It keeps none of the lines in abandon.
// It reads all of a backup before it deletes an older one, and deletes nothing unless it can tell what each that stays needs.
func (d Destination) Prune(ctx context.Context, keep int, p *Progress, abandon ...string) (Pruned, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pruned := Pruned{Backups: []string{}}
	endTurn, err := d.takeTurn(ctx, toPrune, cancel)
	if err != nil {
		return pruned, err
	}
	defer endTurn()
	unneeded, err := stockOf(ctx, d.Store)
	if err != nil {
		return pruned, err
	}
	flaws := map[store.Object]bool{}
	maps.DeleteFunc(unneeded, func(id actor.PackID, _ bool) bool {
		if !store.IsObject(id) {
			return false
		}
		switch o := store.ObjectIn(id); o.Kind {
		case store.KindPart, kindBid, kindSparePack:
			return false
		case kindVictims:
			return ageOf(o) < victimsLast
		case kindFlaw:
			flaws[o] = true
		}
		return true
	})
	objects, err := d.Store.Objects(ctx)
	if err != nil {
		return pruned, err
	}
	backups := ofKinds(objects, kindSummary)
	needs := func(id actor.PackID) {
		spare, _ := spareOf(id)
		delete(unneeded, id)
		delete(unneeded, spare)
	}
	reader := newCopier(d.Store, nil, d.Key, p)
	if err := d.checkAbandoned(ctx, abandon); err != nil {
		return pruned, err
	}
	deletesAny := len(backups) > keep || len(abandon) > 0
	whole := map[string]int{} // whole counts those of each line that are kept.
	anyLineIsFull := false
	var old []actor.PackID
	for _, summary := range slices.Backward(backups) {
		s, err := d.readSummary(ctx, summary)
		isUseless := isLost(err) && anyLineIsFull // Nothing can be restored without its summary.
		if err != nil && !isUseless {
			return Pruned{}, err
		}
		if isUseless || whole[s.Line()] >= keep || slices.Contains(abandon, s.Line()) {
			old = append(old, summary.ID())
			pruned.Backups = append(pruned.Backups, nameOf(summary.Number))
			continue
		}
		all, _, err := d.checkpoints(ctx, s)
		if err == nil {
			err = d.eachNeeded(ctx, s, all, p, needs)
		}
		if err == nil && deletesAny {
			err = cmp.Or(reader.copyAll(ctx, all), reader.checkBuilds(ctx, d, all))
		}
		if err != nil {
			return Pruned{}, err
		}
		if len(reader.takeDamage()) == 0 {
			whole[s.Line()]++
			anyLineIsFull = anyLineIsFull || whole[s.Line()] >= keep
		} else {
			pruned.Damaged = append(pruned.Damaged, s.Name)
		}
	}
	if len(abandon) > 0 && len(whole) == 0 {
		return Pruned{}, errors.New("nothing was deleted, because no whole backup would be left")
	}
	// The next backup then mends these. Otherwise it would share them, and no later prune would find a whole one.
	for id, damage := range reader.verdicts {
		if damage == nil {
			continue
		}
		_ = d.noteFlaw(ctx, id) // A destination that is full must still be pruned.
	}
	if err := d.keepFloor(ctx, old); err != nil {
		return Pruned{}, err
	}
	victims := slices.Collect(maps.Keys(unneeded))
	spent, err := d.announce(ctx, victims, backups)
	if err != nil {
		return Pruned{}, err
	}
	// The summaries go first, so that no backup is ever listed without its packs.
	if err := d.delete(ctx, old); err != nil {
		return pruned, err
	}
	stuck, err := d.deleteVictims(ctx, victims)
	if err != nil {
		return pruned, err
	}
	pruned.Stuck = len(stuck)
	for _, id := range victims {
		if stuck[id] {
			// The pack is still listed, and its spare is gone. A later backup that needs it must not trust it.
			if err := d.noteFlaw(ctx, id); err != nil {
				return pruned, err
			}
			continue
		}
		if !store.IsObject(id) || store.ObjectIn(id).Kind != kindBid {
			pruned.Packs++
		}
		if flaws[flawOf(id)] {
			spent = append(spent, flawOf(id).ID())
		}
	}
	return pruned, d.delete(ctx, spent)
}

// checkAbandoned refuses a line that has no backups, since its name is probably misspelt.
func (d Destination) checkAbandoned(ctx context.Context, lines []string) error {
	for _, line := range lines {
		all, err := d.List(ctx)
		if !slices.ContainsFunc(all, func(s Summary) bool { return s.Line() == line }) {
			return cmp.Or(err, fmt.Errorf("no backup is of the restore %q: see `torpor backup list`", line))
		}
	}
	return nil
}

// eachNeeded calls needs, one at a time, for each pack that a backup needs. all has its checkpoints.
func (d Destination) eachNeeded(ctx context.Context, s Summary, all []registry.Named, p *Progress, needs func(actor.PackID)) error {
	for _, number := range s.Pages {
		needs(store.Object{Kind: store.KindPart, Number: number}.ID())
	}
	p.Total.Add(int64(len(all)))
	var mu sync.Mutex
	return inParallel(ctx, all, checkpointsAtOnce, func(ctx context.Context, n registry.Named) error {
		defer p.Done.Add(1)
		packs, err := checkpoint.Packs(ctx, d.Store, d.Key, n.Root)
		neverHad := slices.ContainsFunc(s.Damaged, func(line string) bool {
			what, _, _ := strings.Cut(line, ": ")
			return what == n.What || n.IsFallback && strings.HasSuffix(n.What, " of "+what) // Format 7 names only a fallback's actor.
		})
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

// deleteVictims deletes unneeded packs. It passes over those that the file system is too damaged to delete, and returns them.
func (d Destination) deleteVictims(ctx context.Context, victims []actor.PackID) (stuck map[actor.PackID]bool, _ error) {
	stuck = map[actor.PackID]bool{}
	var mu sync.Mutex
	return stuck, inParallel(ctx, victims, checkpointsAtOnce, func(ctx context.Context, id actor.PackID) error {
		return patiently(ctx, func() error {
			_, err := d.Store.Delete(ctx, id)
			if !store.IsDiskFault(err) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			stuck[id] = true
			return nil
		})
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
