package storecheck

import (
	"context"
	"fmt"
	"math"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Groups returns the groups that pick chooses, as storelist.SharedCheck has them.
func Groups(pick func(seaweed.Group) bool) []byte {
	bits := make([]byte, (math.MaxUint16+1)/8)
	for group := range math.MaxUint16 + 1 {
		if pick(seaweed.Group(group)) {
			bits[group/8] |= 1 << (group % 8)
		}
	}
	return bits
}

// scoped is a store in which only the packs of a check's groups are read. The others pass for whole if they can be found.
type scoped struct {
	store.Counter
	check storelist.SharedCheck
}

// needsNoServer reports whether the check is a retirement's, and the pack can only be in the cold tier.
func (s scoped) needsNoServer(id actor.PackID) bool {
	return len(s.check.Leaving) > 0 && id.IsCold() && !s.check.ColdOnServers
}

func (s scoped) leavesOut(id actor.PackID) bool {
	group := seaweed.GroupOfPack(id)
	return s.needsNoServer(id) || len(s.check.Groups) > 0 && s.check.Groups[group/8]&(1<<(group%8)) == 0
}

// Copies implements store.Counter.
func (s scoped) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	if s.needsNoServer(id) {
		return s.check.Want, nil
	}
	if !s.leavesOut(id) {
		return s.Counter.Copies(ctx, id, check)
	}
	// With a check of our own, the server reads only this one byte.
	if _, err := s.Read(ctx, id, 0, 1, func([]byte) error { return nil }); err != nil {
		return 0, fmt.Errorf("look for pack %s: %w", id, err)
	}
	return s.check.Want, nil
}

// leavesOut reports whether a pack's pages need not be read.
func (c *checker) leavesOut(id actor.PackID) bool {
	s, ok := c.store.(scoped)
	return ok && s.leavesOut(id)
}

func (c *checker) needsNoServer(id actor.PackID) bool {
	s, ok := c.store.(scoped)
	return ok && s.needsNoServer(id)
}

// checkInherited is check for an actor that has no pack of its own on any server. It does not call the bucket.
// Any other pack that the actor names is its template's, or is kept by its pin.
func (c *checker) checkInherited(ctx context.Context, f Finding, rec actor.Record, done progress) (Finding, []actor.PackID) {
	f, short := c.checkPin(ctx, f, rec.Origin, done)
	t, err := c.registry.Templates().Of(ctx, rec)
	if err != nil {
		f.Problem = err.Error()
	}
	if f.Problem != "" {
		return f, short
	}
	if known, ok := c.templates[t.UID]; ok {
		f.Problem = known.Problem
		return f, nil
	}
	return c.checkTemplate(ctx, f, t, done)
}

// checkTemplate is check for a template. A snapshot's pin lists the same packs as its manifest, which may be in the bucket.
func (c *checker) checkTemplate(ctx context.Context, f Finding, t actor.Template, done progress) (Finding, []actor.PackID) {
	if c.needsNoServer(t.Root.Pack) && t.Origin.Pin != (actor.PackID{}) {
		return c.checkPin(ctx, f, t.Origin, done)
	}
	return c.check(ctx, f, t.Root, done)
}

func (c *checker) checkPin(ctx context.Context, f Finding, o actor.Origin, done progress) (Finding, []actor.PackID) {
	packs, err := c.registry.Garbage().Pinned(ctx, o)
	if err != nil {
		f.Problem = err.Error()
		return f, nil
	}
	return c.checkPacks(ctx, f, actor.Root{}, packs, done)
}
