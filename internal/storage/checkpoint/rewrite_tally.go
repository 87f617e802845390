package checkpoint

import (
	"context"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

// An actor that may soon wake again is compacted less keenly than a cold one. See journal/store-bytes.md.
const (
	// It is worth tidying once its dead bytes are one part in worthTidying of those that it needs, and at least leastToTidy.
	// Below that share, three copies take under 3.6 times those.
	worthTidying = 6
	leastToTidy  = 64 << 10
	// A pack is then emptied if it has one part in dirtyPack. That bounds what is copied for each byte that is freed.
	dirtyPack = 6
)

// PackUse says what an actor's checkpoints need of one of its own packs, in stored bytes.
type PackUse struct {
	Size int64
	// Head is what the head needs, and Fallbacks is what only the fallbacks do. Their manifests count too.
	Head, Fallbacks int64
}

// Needed returns the bytes that any checkpoint needs.
func (u PackUse) Needed() int64 { return u.Head + u.Fallbacks }

// Dead returns the other bytes.
func (u PackUse) Dead() int64 { return u.Size - u.Needed() }

// Tally reads the checkpoints' whole indexes, and returns the use of each of OwnPacks. What several of them share counts once.
func (r *Rewrite) Tally(ctx context.Context) (map[actor.PackID]PackUse, error) {
	uses := map[actor.PackID]PackUse{}
	for i, from := range r.from {
		if err := from.readLeaves(ctx, slices.Concat(from.index.Branches[:]...)); err != nil {
			return nil, fmt.Errorf("read the index: %w", err)
		}
		needs := from.needsBeyond(r.from[:i])
		for _, p := range from.index.Packs {
			if p.ID.Owner != from.owner {
				continue
			}
			use := uses[p.ID]
			use.Size = max(use.Size, p.Size)
			if i == 0 {
				use.Head = needs[p.Serial]
			} else {
				use.Fallbacks += needs[p.Serial]
			}
			uses[p.ID] = use
		}
	}
	return uses, nil
}

// ChooseDirtiest is Choose for a sleeper that is not yet cold. It reports false if there is too little to gain.
func (r *Rewrite) ChooseDirtiest(ctx context.Context, free []actor.PackID) (bool, error) {
	uses, err := r.Tally(ctx)
	if err != nil {
		return false, err
	}
	r.victims = map[actor.PackID]bool{}
	var dead, needed int64
	for _, id := range free {
		use := uses[id]
		dead += use.Dead()
		needed += use.Needed()
		if use.Dead() > use.Needed()/dirtyPack {
			r.victims[id] = true
		}
	}
	return dead > max(needed/worthTidying, leastToTidy), nil
}

// needsBeyond returns, by the packs' serials, the bytes that s needs and none of the others does.
//
// Preconditions: all their leaves have been read.
func (s *storedCheckpoint) needsBeyond(others []*storedCheckpoint) map[uint32]int64 {
	last := s.index.Packs[len(s.index.Packs)-1]
	needs := map[uint32]int64{last.Serial: int64(s.root.Length) + pack.Overhead}
	for space := range index.Spaces {
		for _, b := range s.index.Branches[space] {
			if !slices.ContainsFunc(others, func(other *storedCheckpoint) bool { return s.sharesLeaf(other, space, b) }) {
				needs[b.Place.Serial] += int64(b.Place.Length)
			}
		}
		for _, n := range storedPages(s.index.Branches[space]) {
			if !slices.ContainsFunc(others, func(other *storedCheckpoint) bool { return s.sharesFrame(other, space, n) }) {
				loc, _ := s.index.Get(space, n)
				needs[loc.Serial] += loc.Weight()
			}
		}
	}
	return needs
}

// sharesLeaf reports whether another checkpoint has the leaf of one of s's branches in the same place.
func (s *storedCheckpoint) sharesLeaf(other *storedCheckpoint, space index.Space, b *index.Branch) bool {
	theirs := other.index.Branch(space, b.Group)
	if theirs == nil {
		return false
	}
	ourRef, ourErr := s.index.Ref(b.Place)
	theirRef, theirErr := other.index.Ref(theirs.Place)
	return ourErr == nil && theirErr == nil && ourRef == theirRef
}
