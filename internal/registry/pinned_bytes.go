package registry

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// inheritedAgain returns the actor.Reboot.Inherited of a rewind to a snapshot.
func (fk Forks) inheritedAgain(ctx context.Context, rec actor.Record, snapshot actor.Template) (int64, error) {
	if rec.Origin.Source == (actor.UID{}) || rec.TemplateUID == (actor.UID{}) || rec.HasFirstPin() {
		return 0, nil
	}
	pinned, err := fk.r.Garbage().Pinned(ctx, snapshot.Origin)
	if !slices.ContainsFunc(pinned, func(p actor.PackID) bool { return p.Owner != rec.UID && p.Fence != actor.TemplateFence }) {
		return 0, err
	}
	bytes := snapshot.Stored
	err = eachCounted(snapshot, func(p actor.PackID, size int64) {
		if p.Fence == actor.TemplateFence {
			bytes -= size
		}
	})
	return max(bytes, 1), err // An old snapshot has no size.
}

// pinnedBytes adds up what one tenant's forks have inherited. All forks of one checkpoint hold the same pin, which counts once.
type pinnedBytes struct {
	byPin map[actor.PackID]int64
	// unpinned has what was inherited with no pin, as it is by an import.
	unpinned int64
	// inSnapshot has the pins that a snapshot holds too. templateBytes counts their packs.
	inSnapshot map[actor.PackID]bool
}

func newPinnedBytes() pinnedBytes {
	return pinnedBytes{byPin: map[actor.PackID]int64{}, inSnapshot: map[actor.PackID]bool{}}
}

func (b *pinnedBytes) addActor(rec actor.Record) {
	if pin := rec.Origin.Pin; pin == (actor.PackID{}) {
		b.unpinned += rec.Usage.Inherited
	} else {
		b.byPin[pin] = max(b.byPin[pin], rec.Usage.Inherited)
	}
}

func (b *pinnedBytes) addTemplate(t actor.Template) {
	if len(t.Counted) > 0 {
		b.inSnapshot[t.Origin.Pin] = true
	}
}

// fullPack is the size to which a pack is filled.
const fullPack = 4 << 20

// bound lowers each figure to what its pin's packs can hold. Before format 11, a fork's also had all that its ancestors had inherited.
func (b *pinnedBytes) bound(ctx context.Context, r *Registry) error {
	var keys []string
	pinOf := map[string]actor.PackID{}
	for pin, bytes := range b.byPin {
		if bytes > fullPack && !b.inSnapshot[pin] {
			keys = append(keys, schema.PinKey(pin))
			pinOf[schema.PinKey(pin)] = pin
		}
	}
	rows, err := r.readKeys(ctx, keys)
	if err != nil {
		return err
	}
	for _, row := range rows {
		packs, err := decodePacks(row)
		if err != nil {
			return err
		}
		pin := pinOf[string(row.Key)]
		b.byPin[pin] = min(b.byPin[pin], int64(len(packs))*fullPack)
	}
	return nil
}

func (b *pinnedBytes) total() int64 {
	sum := b.unpinned
	for pin, bytes := range b.byPin {
		if !b.inSnapshot[pin] {
			sum += bytes
		}
	}
	return sum
}
