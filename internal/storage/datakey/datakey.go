// Package datakey keeps the cluster's data key, under which everything in the store is encrypted.
//
// The key is random. The store holds it wrapped, that is encrypted, under a key from the join secret.
// So the store and the secret are enough to find it, and to change the secret only that one object is rewritten.
//
// A store has no compare-and-swap, so the first nodes of a new cluster settle on one key in three steps:
//
//  1. Each node makes a key, and puts it in the store as a proposal.
//  2. The registry picks one proposal, by its name. The registry never holds a key, wrapped or not.
//  3. Each node puts that key in the store as the data key, and uses it only if the store then holds no other.
//
// Nothing is encrypted before step 3, so a crash at any point loses nothing. A node never deletes a key.
package datakey

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// retryEvery is short because the store's servers are usually only a moment behind the node that waits for them.
	retryEvery = 250 * time.Millisecond
	// warnEvery keeps that wait from filling the log.
	warnEvery = 5 * time.Second
)

// To try again does not help with these errors.
var (
	// ErrNone means that the store holds no data key.
	ErrNone = errors.New("the store holds no data key")
	// ErrWrongSecret means that the store holds a data key, and that this join secret does not open it.
	ErrWrongSecret = errors.New("the store's data key is wrapped under another join secret: use that secret")
	// ErrTwoKeys means that two clusters were given one new store at the same moment.
	ErrTwoKeys = errors.New("the store holds the data keys of two clusters: give each cluster an empty store of its own")

	errOtherStore = errors.New("the registry belongs to a store with another data key: check --store, or the store's servers")
)

// Store is a store in which a data key can be made or replaced. All of ours are.
type Store interface {
	store.ObjectStore
	// HasPacks reports whether the store holds any part of a checkpoint.
	HasPacks(ctx context.Context) (bool, error)
	// EraseObjects removes every copy of the chosen objects for good, or else it fails.
	EraseObjects(ctx context.Context, chosen func(store.Object) bool) error
}

// Registry is the part of *registry.Registry that picks a proposal.
type Registry interface {
	Agree(ctx context.Context, key, proposal string) (string, error)
}

// Load returns the store's data key. It needs no registry. ErrNone, ErrWrongSecret, ErrTwoKeys and actor.ErrDamaged are
// final. Any other error may be temporary.
func Load(ctx context.Context, st store.ObjectStore, keys *trust.Keys) (*pack.Key, error) {
	objects, err := st.Objects(ctx)
	if err != nil {
		return nil, err
	}
	w := newWrapper(keys)
	var all, ours []store.Object
	for _, o := range objects {
		if o.Kind != store.KindKey {
			continue
		}
		all = append(all, o)
		if w.owns(o) {
			ours = append(ours, o)
		}
	}
	if len(all) == 0 {
		return nil, ErrNone
	}
	if len(ours) == 0 {
		return nil, ErrWrongSecret
	}
	for _, o := range all {
		if keyIDOf(o) != keyIDOf(ours[0]) {
			return nil, fmt.Errorf("%w (objects %s and %s)", ErrTwoKeys, ours[0], o)
		}
	}
	return w.read(ctx, st, ours[0])
}

// LoadOrCreate returns the store's data key, and first makes one if the store is empty.
// It waits for a store that cannot be reached, until ctx ends.
func LoadOrCreate(ctx context.Context, st Store, keys *trust.Keys, reg Registry, log *slog.Logger) (*pack.Key, error) {
	var key *pack.Key
	err := retry(ctx, log, func() (err error) {
		key, err = loadOrCreate(ctx, st, keys, reg)
		return err
	})
	return key, err
}

func loadOrCreate(ctx context.Context, st Store, keys *trust.Keys, reg Registry) (*pack.Key, error) {
	key, err := Load(ctx, st, keys)
	if errors.Is(err, ErrNone) {
		if err := createIfEmpty(ctx, st, newWrapper(keys), reg); err != nil {
			return nil, err
		}
		// If the store was not empty, another node may have made the key and stored data since we looked.
		key, err = Load(ctx, st, keys)
	}
	if errors.Is(err, ErrNone) {
		return nil, fmt.Errorf("%w, but it holds data: bring back the store's catalog folder, or its missing servers", err)
	}
	if err != nil {
		return nil, err
	}
	agreed, err := agree(ctx, reg, key)
	if err != nil {
		return nil, err
	}
	if agreed != key.Name() {
		return nil, errOtherStore
	}
	return key, nil
}

// createIfEmpty takes the three steps in the package's comment. Its caller then checks that the store holds no other key.
func createIfEmpty(ctx context.Context, st Store, w wrapper, reg Registry) error {
	used, err := hasData(ctx, st)
	if err != nil || used {
		return err
	}
	proposal := new(pack.Key)
	rand.Read(proposal[:])
	if err := w.put(ctx, st, store.KindKeyProposal, proposal); err != nil {
		return err
	}
	name, err := agree(ctx, reg, proposal)
	if err != nil {
		return err
	}
	key, err := w.read(ctx, st, w.object(store.KindKeyProposal, name))
	if errors.Is(err, store.ErrNotFound) {
		return errOtherStore
	}
	if err != nil {
		return err
	}
	return w.put(ctx, st, store.KindKey, key)
}

// hasData reports whether the store holds anything but proposals.
func hasData(ctx context.Context, st Store) (bool, error) {
	objects, err := st.Objects(ctx)
	if err != nil {
		return false, err
	}
	for _, o := range objects {
		if o.Kind != store.KindKeyProposal {
			return true, nil
		}
	}
	return st.HasPacks(ctx)
}

// agree returns the name of the key that the registry has picked. If it has picked none yet, it picks this one.
func agree(ctx context.Context, reg Registry, key *pack.Key) ([8]byte, error) {
	name := key.Name()
	agreed, err := reg.Agree(ctx, "pack-key", hex.EncodeToString(name[:]))
	if err != nil {
		return name, err
	}
	decoded, err := hex.DecodeString(agreed)
	if err != nil || len(decoded) != len(name) {
		return name, errOtherStore
	}
	return [8]byte(decoded), nil
}

// Repair puts the wrapped key in the store again if every copy of it is lost or damaged, and reports whether it did.
// All data would be lost with that one object, so the nodes, which have the key in memory, call this now and then.
func Repair(ctx context.Context, st store.Store, keys *trust.Keys, key *pack.Key) (repaired bool, err error) {
	w := newWrapper(keys)
	_, err = w.read(ctx, st, w.object(store.KindKey, key.Name()))
	if !errors.Is(err, store.ErrNotFound) && !errors.Is(err, actor.ErrDamaged) {
		return false, err
	}
	err = w.put(ctx, st, store.KindKey, key)
	return err == nil, err
}

// retry calls try until it succeeds, or fails for good, or ctx ends.
func retry(ctx context.Context, log *slog.Logger, try func() error) error {
	warned := time.Now()
	for {
		err := try()
		if err == nil || isFinal(err) {
			return err
		}
		if time.Since(warned) > warnEvery {
			log.Warn("waiting for the store, which holds the data key", "error", err)
			warned = time.Now()
		}
		if wait.Sleep(ctx, retryEvery) != nil {
			return fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
}

func isFinal(err error) bool {
	for _, final := range []error{ErrNone, ErrWrongSecret, ErrTwoKeys, errOtherStore, actor.ErrDamaged} {
		if errors.Is(err, final) {
			return true
		}
	}
	return false
}
