package registry

import "github.com/torpor-dev/torpor/internal/actor"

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

func (b *pinnedBytes) total() int64 {
	sum := b.unpinned
	for pin, bytes := range b.byPin {
		if !b.inSnapshot[pin] {
			sum += bytes
		}
	}
	return sum
}
