package checkpoint

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

// returnTimeout bounds the time for which one save brings cold packs back. The next save goes on with the rest. It is a judgement.
const returnTimeout = 5 * time.Second

// returnColdPacks gives each of the actor's own cold packs a successor in the store, so that the actor is hot again.
// A successor has the same serial and the same frames at the same offsets. So nothing is compressed again, and no leaf changes.
// The cold packs that a fork has inherited stay where they are, and stay shared.
func (s *save) returnColdPacks() {
	old, _ := s.edit.Packs()
	var cold []index.Pack
	for _, p := range slices.Backward(old) {
		if p.ID.IsCold() && p.ID.Owner == s.parent.owner && p.Live > 0 {
			cold = append(cold, p)
		}
	}
	if len(cold) == 0 || s.im.noRoom != nil {
		return
	}
	if _, nearlyFull := s.im.engine.nearlyFull(); nearlyFull {
		return
	}
	c := compaction{save: s}
	c.limitReads(returnTimeout, returnTimeout)
	var frames map[uint32][]pack.Ref
	c.try(func(ctx context.Context) (err error) {
		frames, err = s.parent.coldFrames(ctx)
		return err
	})
	for _, p := range cold {
		if len(frames[p.Serial]) == 0 {
			continue
		}
		c.try(func(ctx context.Context) error {
			opened, err := s.parent.reader.OpenFrames(ctx, int(p.Size), frames[p.Serial])
			if err == nil {
				s.out.succeed(p.Serial, opened, frames[p.Serial])
			}
			return err
		})
	}
}

// coldFrames returns, by serial and in order, the frames that the checkpoint uses in each cold pack.
func (s *storedCheckpoint) coldFrames(ctx context.Context) (map[uint32][]pack.Ref, error) {
	branches := slices.Concat(s.index.Branches[:]...)
	if err := s.readLeaves(ctx, branches); err != nil {
		return nil, err
	}
	places := map[index.Place]bool{}
	for _, b := range branches {
		places[b.Place] = true
		for _, loc := range b.Leaf().All() {
			places[loc.Place] = true
		}
	}
	frames := map[uint32][]pack.Ref{}
	for place := range places {
		ref, err := s.index.Ref(place)
		if err != nil {
			return nil, err
		}
		if ref.Pack.IsCold() {
			frames[place.Serial] = append(frames[place.Serial], ref)
		}
	}
	for _, refs := range frames {
		slices.SortFunc(refs, func(a, b pack.Ref) int { return cmp.Compare(a.Offset, b.Offset) })
	}
	return frames, nil
}

// succeed writes a pack that takes over a serial. opened is the old pack, in which the sorted frames have been decrypted.
func (w *writer) succeed(serial uint32, opened []byte, frames []pack.Ref) {
	w.seal() // The manifest must come to lie in the pack with the highest number.
	w.start()
	if len(opened) > smallPack {
		w.enlarge()
	}
	for _, f := range frames {
		w.open.AddAt(f.Offset, f.Body(opened[f.Offset:f.End()]))
		w.bytes += int64(f.Length)
	}
	w.edit.Replace(serial, w.open.ID(), w.salt, w.open.Len())
	w.seal()
}
