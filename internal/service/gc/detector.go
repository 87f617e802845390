package gc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A Detector forgets all owners after rememberFor, or once it knows rememberOwners. An old view
// of an owner can only spare a pack, so these bound only the memory and the delay. They are judgements.
const (
	rememberFor    = 10 * time.Second
	rememberOwners = 4096
)

// Detector tells the scrubber which of the packs that it meets are dead. It is safe for concurrent use.
type Detector struct {
	Proof *Proof // Proof is set before the first call of Dead.

	// StandIn is as in Config.
	StandIn StandIn

	registry *registry.Registry
	store    store.Store
	key      *checkpoint.Key

	mu     sync.Mutex
	owners map[actor.UID]*owner
	since  time.Time // since is when owners was last emptied.
}

// owner is what the registry said of an owner of packs, at one revision.
type owner struct {
	registry.Owner
	mu    sync.Mutex
	named map[actor.PackID]bool // named has the owner's own packs that its checkpoints name. It is nil until they have been read.
}

// NewDetector returns a Detector for the packs in st.
func NewDetector(reg *registry.Registry, st store.Store, key *checkpoint.Key) *Detector {
	return &Detector{registry: reg, store: st, key: key}
}

// Dead reports whether no checkpoint names the pack, or ever will. On any doubt the pack
// counts as live. So do those of owners that the registry never knew, or may have forgotten in a rebuild.
func (d *Detector) Dead(ctx context.Context, id actor.PackID) (bool, error) {
	dead, err := d.judgePack(ctx, id, false)
	if errors.Is(err, registry.ErrInUse) {
		return false, nil
	}
	return dead, err
}

// Unneeded is Dead for a pack that a collector has found dead, perhaps that of a copy of this cluster. So it is no head that
// a rebuild has missed, and is spared only if this registry has a use for it. The error may be registry.ErrInUse.
func (d *Detector) Unneeded(ctx context.Context, id actor.PackID) (bool, error) {
	o, err := d.owner(ctx, id.Owner)
	if err != nil {
		return false, err
	}
	if o.Actor != nil && !ownership.IsDead(*o.Actor, id) {
		// The pack's move has been given up, unless only a copy has done that. So no move may be under way before the record is read.
		moves, err := d.registry.Cooling().Moves(ctx)
		writesIt := func(m registry.Move) bool { return m.First.Owner == id.Owner && m.First.Nonce == id.Nonce }
		if err != nil || slices.ContainsFunc(moves, writesIt) {
			return false, err
		}
		d.mu.Lock()
		delete(d.owners, id.Owner)
		d.mu.Unlock()
	}
	return d.judgePack(ctx, id, true)
}

func (d *Detector) judgePack(ctx context.Context, id actor.PackID, wasFoundDead bool) (dead bool, _ error) {
	// The head must be read before the pins, for the reason that unneeded gives.
	o, err := d.owner(ctx, id.Owner)
	if err != nil {
		return false, err
	}
	if dropped, err := d.dropped(ctx, o, id, wasFoundDead); err != nil || !dropped {
		return false, err
	}
	free, err := d.registry.Garbage().Unpinned(ctx, id.Owner, []actor.PackID{id})
	if err != nil || len(free) == 0 {
		return false, err
	}
	if err := checkNoRewind(ctx, d.registry, o.Actor); err != nil {
		return false, err
	}
	// A registry that was rebuilt from the store's catalog must find the pack dead too, so the catalog must have all that was read.
	if err := awaitFinal(ctx, d.registry, d.Proof, 0); err != nil {
		return false, err
	}
	return true, nil
}

// dropped reports whether the pack's owner has no more use for it.
func (d *Detector) dropped(ctx context.Context, o *owner, id actor.PackID, wasFoundDead bool) (bool, error) {
	var roots []actor.Root
	switch {
	case o.Template != nil:
		roots = []actor.Root{o.Template.Root}
	case o.Actor != nil && (wasFoundDead || id.Fence >= o.Floor && ownership.IsDead(*o.Actor, id)):
		roots = o.Actor.Roots()
	case o.Owner == registry.Owner{} && wasFoundDead:
		return true, nil
	case o.Owner == registry.Owner{}: // The owner has been deleted since a rebuild, or else the catalog missed it.
		return d.registry.Garbage().GaveFence(ctx, id)
	default:
		return o.Gone, nil
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	if o.named == nil {
		named := map[actor.PackID]bool{}
		for _, root := range roots {
			packs, err := packsOf(ctx, d.StandIn, d.store, d.key, root)
			if err != nil {
				return false, err
			}
			for _, p := range packs {
				if p.Owner == id.Owner {
					named[p] = true
				}
			}
		}
		o.named = named
	}
	return !o.named[id], nil
}

// owner looks up an owner, unless it is remembered.
func (d *Detector) owner(ctx context.Context, uid actor.UID) (*owner, error) {
	d.mu.Lock()
	if time.Since(d.since) > rememberFor || len(d.owners) >= rememberOwners {
		d.owners = map[actor.UID]*owner{}
		d.since = time.Now()
	}
	o := d.owners[uid]
	d.mu.Unlock()
	if o != nil {
		return o, nil
	}
	found, err := d.registry.Garbage().Owner(ctx, uid)
	if err != nil {
		return nil, err
	}
	o = &owner{Owner: found}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.owners[uid] = o
	return o, nil
}
