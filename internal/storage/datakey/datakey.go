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
// Nothing is encrypted before step 3, so a crash at any point loses nothing. A node never deletes a key that can be read.
//
// If two clusters are given one new store at once, at most one finds its key alone, and goes on to write a catalog.
// The other's key may still land beside it. The store then belongs to the key under which its catalog is encrypted.
package datakey

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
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

// registryKey is where the registry keeps the name of the key that it has picked.
const registryKey = "pack-key"

// To try again does not help with these errors.
var (
	// ErrNone means that the store holds no data key.
	ErrNone = errors.New("the store holds no data key")
	// ErrWrongSecret means that the store holds a data key, and that this join secret does not open it.
	ErrWrongSecret = errors.New("the store's data key is wrapped under another join secret: use that secret")
	// ErrTwoKeys means that two clusters were given one new store at the same moment, and that neither has used it.
	ErrTwoKeys = errors.New("the store holds the data keys of two clusters: give each cluster an empty store of its own")
	// ErrDisplaced means that the store has lost a running node's wrapping of the key, and has another.
	ErrDisplaced = errors.New("the store no longer holds this node's data key, and holds another cluster's, or one under a new join secret")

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
	Agreed(ctx context.Context, key string) (string, error)
}

// Load returns the store's data key. It needs no registry. ErrNone, ErrWrongSecret, ErrTwoKeys, actor.ErrDamaged and
// actor.ErrTooNew are final. Any other error may be temporary.
func Load(ctx context.Context, st store.ObjectStore, keys *trust.Keys) (*pack.Key, error) {
	return newWrapper(keys).load(ctx, st)
}

func (w wrapper) load(ctx context.Context, st store.ObjectStore) (*pack.Key, error) {
	objects, err := st.Objects(ctx)
	if err != nil {
		return nil, err
	}
	if err := store.CheckFormat(objects); err != nil {
		return nil, err
	}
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
	if slices.ContainsFunc(all, func(o store.Object) bool { return o.DataKeyID() != ours[0].DataKeyID() }) {
		return w.readKeyOfCatalog(ctx, st, objects, ours)
	}
	return w.readAny(ctx, st, ours)
}

// readKeyOfCatalog returns the one of our keys under which the store's catalog is encrypted. objects lists the store.
func (w wrapper) readKeyOfCatalog(ctx context.Context, st store.Store, objects, ours []store.Object) (*pack.Key, error) {
	opens, err := sampleCatalog(ctx, st, objects)
	if err != nil {
		return nil, err
	}
	if opens == nil {
		return nil, ErrTwoKeys
	}
	failure := ErrWrongSecret
	for _, o := range ours {
		key, err := w.read(ctx, st, o)
		if err != nil {
			failure = err
		} else if opens(key) {
			return key, nil
		}
	}
	return nil, failure
}

// sampleCatalog reads one object of the catalog, and returns the test of whether a key opens it.
// It returns nil if objects has no catalog.
func sampleCatalog(ctx context.Context, st store.Store, objects []store.Object) (opens func(*pack.Key) bool, err error) {
	for _, o := range slices.Backward(objects) {
		if o.Kind != store.KindSnapshot && o.Kind != store.KindSegment {
			continue
		}
		var sealed []byte
		if sealed, err = store.ReadObject(ctx, st, o, nil); err == nil {
			return func(key *pack.Key) bool {
				_, err := Unseal(key, o, sealed)
				return err == nil
			}, nil
		}
		if !isLost(err) {
			break
		}
	}
	return nil, err
}

// isLost reports whether a read failed because the store has no good copy.
func isLost(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged)
}

// LoadOrCreate returns the store's data key, and first makes one if the store is empty.
// It waits for a store that cannot be reached, until ctx ends.
func LoadOrCreate(ctx context.Context, st Store, keys *trust.Keys, reg Registry, log *slog.Logger) (*pack.Key, error) {
	var key *pack.Key
	err := retry(ctx, log, func() (err error) {
		key, err = loadOrCreate(ctx, st, keys, reg)
		// The check writes to the bucket, so it waits until the key has shown that the bucket is ours.
		if bucket, ok := st.(*store.S3); ok && err == nil {
			err = bucket.CheckPuts(store.Borrowing(ctx, true)) // A node must start on a full bucket, to delete actors.
		}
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
	name, err := propose(ctx, st, w, reg)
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
	// Another cluster may have taken the store meanwhile. If so, it is spared a second key.
	if _, err := w.load(ctx, st); !errors.Is(err, ErrNone) {
		return err
	}
	return w.put(ctx, st, store.KindKey, key)
}

// propose returns the name of the key that the registry has picked, and first offers one if it has picked none.
// So a registry that has a key puts nothing in an empty store, which may be a mount point whose disk is missing.
func propose(ctx context.Context, st Store, w wrapper, reg Registry) ([8]byte, error) {
	agreed, err := reg.Agreed(ctx, registryKey)
	if err != nil {
		return [8]byte{}, err
	}
	if agreed != "" {
		return parseName(agreed)
	}
	proposal := new(pack.Key)
	rand.Read(proposal[:])
	if err := w.put(ctx, st, store.KindKeyProposal, proposal); err != nil {
		return [8]byte{}, err
	}
	return agree(ctx, reg, proposal)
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
	agreed, err := reg.Agree(ctx, registryKey, hex.EncodeToString(name[:]))
	if err != nil {
		return name, err
	}
	return parseName(agreed)
}

func parseName(agreed string) (name [8]byte, err error) {
	decoded, err := hex.DecodeString(agreed)
	if err != nil || len(decoded) != len(name) {
		return name, errOtherStore
	}
	return [8]byte(decoded), nil
}

// Repair puts the wrapped key in the store again if every copy of it is lost or damaged, and reports whether it did.
// All data would be lost with that one object, so the nodes, which have the key in memory, call this now and then.
// The error is ErrDisplaced if the store is another cluster's, or its secret has been changed. The node must then stop.
func Repair(ctx context.Context, st store.ObjectStore, keys *trust.Keys, key *pack.Key) (repaired bool, err error) {
	w := newWrapper(keys)
	objects, err := st.Objects(ctx)
	if err != nil {
		return false, err
	}
	own := w.wrappingsOf(key, objects)
	_, err = w.readAny(ctx, st, own)
	if !isLost(err) {
		return false, err
	}
	if errors.Is(err, store.ErrNotFound) {
		if err := checkNotDisplaced(ctx, st, w, key); err != nil {
			return false, err
		}
	}
	if len(own) == 0 {
		own = append(own, w.wrapping(key, 0))
	}
	err = w.putAs(ctx, st, own[len(own)-1], key)
	return err == nil, err
}

// checkNotDisplaced tells a wrapping that was lost from one that was erased, or that this store never had.
func checkNotDisplaced(ctx context.Context, st store.ObjectStore, w wrapper, key *pack.Key) error {
	objects, err := st.Objects(ctx)
	if err != nil {
		return err
	}
	own := w.wrappingsOf(key, objects)
	others := slices.DeleteFunc(slices.Clone(objects), func(o store.Object) bool {
		return o.Kind != store.KindKey || slices.Contains(own, o)
	})
	if slices.ContainsFunc(others, func(o store.Object) bool { return o.DataKeyID() == w.wrapping(key, 0).DataKeyID() }) {
		return ErrDisplaced
	}
	opens, err := sampleCatalog(ctx, st, objects)
	if err != nil && !isLost(err) {
		return err
	}
	// Another key does not count if the catalog is ours, since the loser of a first start may have left it.
	if opens != nil && !opens(key) || opens == nil && len(others) > 0 {
		return ErrDisplaced
	}
	return nil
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
	finals := []error{
		ErrNone, ErrWrongSecret, ErrTwoKeys, errOtherStore, store.ErrTwoClusters, store.ErrUnconditional, actor.ErrDamaged, actor.ErrTooNew,
	}
	for _, final := range finals {
		if errors.Is(err, final) {
			return true
		}
	}
	return false
}
