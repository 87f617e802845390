package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A prune whose turn has run out may only be suspended, and no store can refuse its deletions once it goes on. So it first stores
// a list of its victims, and then sees that no backup has begun. Any later backup finds the list, and gives a spare to each
// victim that it needs. The prune deletes its list when it has finished.

const (
	// victimsPerList fills an object of the usual size with hashes.
	victimsPerList = store.UsualPack / 8
	// victimsLast is how long the list of a prune that never finished is kept. It is a judgement.
	victimsLast = 365 * 24 * time.Hour
)

// announce stores the lists of a prune's victims, and returns them. They are numbered as turns are.
// It fails if there is a backup that the prune does not know, whether finished or not.
func (d Destination) announce(ctx context.Context, victims []actor.PackID, known []store.Object) (lists []actor.PackID, _ error) {
	first := newTurn(toPrune, time.Now()).Number
	for some := range slices.Chunk(victims, victimsPerList) {
		var hashes []byte
		for _, id := range some {
			hashes = binary.BigEndian.AppendUint64(hashes, hashOf(id))
		}
		list := store.Object{Kind: kindVictims, Number: first + uint64(len(lists))}
		if err := patiently(ctx, func() error { return d.put(ctx, list, hashes) }); err != nil {
			return nil, err
		}
		lists = append(lists, list.ID())
	}
	if err := d.checkAlone(ctx, toPrune); err != nil {
		return nil, err
	}
	now, err := d.Store.Objects(ctx)
	if err == nil && !slices.Equal(known, ofKinds(now, kindSummary)) {
		err = errors.New("the backups have changed meanwhile, so nothing was deleted: run the prune again")
	}
	return lists, err
}

// spareVictims gives a spare to each pack that is true in needed, and that a prune may still delete.
func (d Destination) spareVictims(ctx context.Context, needed map[actor.PackID]bool) error {
	objects, err := d.Store.Objects(ctx)
	if err != nil {
		return err
	}
	victims := map[uint64]bool{}
	anyMayBe := false
	for _, list := range ofKinds(objects, kindVictims) {
		hashes, err := store.ReadObject(ctx, d.Store, list, nil)
		if err != nil && !isLost(err) {
			return err
		}
		anyMayBe = anyMayBe || errors.Is(err, actor.ErrDamaged)
		for ; len(hashes) >= 8; hashes = hashes[8:] {
			victims[binary.BigEndian.Uint64(hashes)] = true
		}
	}
	var threatened []actor.PackID
	for id, isNeeded := range needed {
		if isNeeded && (anyMayBe || victims[hashOf(id)]) {
			threatened = append(threatened, id)
		}
	}
	return inParallel(ctx, threatened, packsAtOnce, func(ctx context.Context, id actor.PackID) error {
		return d.keepTwice(ctx, d.Store, id)
	})
}
