package collect

import (
	"context"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/checkpoint"
	"github.com/torpor-dev/torpor/internal/lease"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/store"
)

// An old view of an owner can only spare a pack, so this bounds memory and delay, not error.
const rememberFor, rememberOwners = 10 * time.Second, 4096

// Judge tells the scrubber which of the packs that it meets are dead. It is safe for concurrent use.
type Judge struct {
	registry *registry.Registry
	store    store.Store
	key      *checkpoint.Key

	mu     sync.Mutex
	owners map[actor.UID]*owner
	since  time.Time
}

// owner is a head and a fence from one revision.
type owner struct {
	registry.Owner
	mu    sync.Mutex
	named map[actor.PackID]bool // by its head; nil until that has been read
}

// NewJudge returns a judge of the packs in st.
func NewJudge(reg *registry.Registry, st store.Store, key *checkpoint.Key) *Judge {
	return &Judge{registry: reg, store: st, key: key}
}

// Dead reports whether no checkpoint names the pack, or ever will. On any doubt the pack
// lives: so do those of owners that the registry never knew, or may have forgotten in a rebuild.
func (j *Judge) Dead(ctx context.Context, id actor.PackID) (bool, error) {
	// In this order: see unneeded.
	if dropped, err := j.dropped(ctx, id); err != nil || !dropped {
		return false, err
	}
	free, err := j.registry.Unpinned(ctx, id.Owner, []actor.PackID{id})
	if err != nil || len(free) == 0 {
		return false, err
	}
	// A registry that was rebuilt from the store's catalog would have to agree.
	if err := j.registry.AwaitCatalog(ctx, 0, true); err != nil {
		return false, err
	}
	return true, nil
}

// dropped reports whether the pack's owner has no more use for it.
func (j *Judge) dropped(ctx context.Context, id actor.PackID) (bool, error) {
	o, err := j.owner(ctx, id.Owner)
	if err != nil {
		return false, err
	}
	var root actor.Root
	switch {
	case o.Template != nil:
		root = o.Template.Root
	case o.Actor != nil && id.Fence >= o.Floor && lease.IsDead(*o.Actor, id):
		root = o.Actor.Head.Root
	default:
		return o.Gone, nil
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	if o.named == nil {
		packs, err := checkpoint.Packs(ctx, j.store, j.key, root)
		if err != nil {
			return false, err
		}
		o.named = map[actor.PackID]bool{}
		for _, p := range packs {
			if p.Owner == id.Owner {
				o.named[p] = true
			}
		}
	}
	return !o.named[id], nil
}

func (j *Judge) owner(ctx context.Context, uid actor.UID) (*owner, error) {
	j.mu.Lock()
	if time.Since(j.since) > rememberFor || len(j.owners) >= rememberOwners {
		j.owners, j.since = map[actor.UID]*owner{}, time.Now()
	}
	o := j.owners[uid]
	j.mu.Unlock()
	if o != nil {
		return o, nil
	}
	found, err := j.registry.Owner(ctx, uid)
	if err != nil {
		return nil, err
	}
	o = &owner{Owner: found}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.owners[uid] = o
	return o, nil
}
