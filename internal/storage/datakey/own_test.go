package datakey

import (
	"errors"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func putCatalog(t *testing.T, st Store, key *pack.Key) {
	o := store.Object{Kind: store.KindSnapshot, Number: 1}
	storetest.Must(t, store.PutObject(t.Context(), st, o, Seal(key, o, nil)))
}

func TestARegistryThatHasAKeyMakesNothingInAnEmptyFolder(t *testing.T) {
	keys, reg := newKeys(t), new(memoryRegistry)
	_, err := LoadOrCreate(t.Context(), newFolder(t), keys, reg, quiet)
	storetest.Must(t, err)
	bare := t.TempDir()
	st, err := store.FindFolder(bare)
	storetest.Must(t, err)
	if _, err := LoadOrCreate(t.Context(), st, keys, reg, quiet); !errors.Is(err, errOtherStore) {
		t.Errorf("a start on an empty folder got %v", err)
	}
	if made, _ := os.ReadDir(bare); len(made) > 0 {
		t.Errorf("it has made %v", made)
	}
}

// The loser of a first start has passed its last look at the store, and its key lands after the winner has started.
func TestTheCatalogSaysWhichOfTwoKeysIsTheStores(t *testing.T) {
	for _, oneSecret := range []bool{false, true} {
		for first := range byte(8) { // The loser's key is listed sometimes before the winner's, and sometimes after.
			ctx, st := t.Context(), newFolder(t)
			winner, loser := newKeys(t), newKeys(t)
			if oneSecret {
				loser = winner
			}
			key := create(t, st, winner)
			storetest.Must(t, newWrapper(loser).put(ctx, st, store.KindKey, &pack.Key{first}))
			if _, err := Load(ctx, st, winner); !errors.Is(err, ErrTwoKeys) {
				t.Fatalf("with no catalog, the result is %v", err)
			}
			putCatalog(t, st, key)
			if !opens(t, st, winner, key) {
				t.Fatal("the cluster that has written the catalog does not get its key")
			}
			if _, err := Load(ctx, st, loser); !oneSecret && !errors.Is(err, ErrWrongSecret) {
				t.Fatalf("the loser got %v", err)
			}

			storetest.Must(t, store.DeleteObject(ctx, st, newWrapper(winner).object(store.KindKey, key.Name())))
			if _, err := Repair(ctx, st, winner, key); err != nil || !opens(t, st, winner, key) {
				t.Fatalf("the loser's key keeps the winner from putting its own back: %v", err)
			}
		}
	}
}

func TestAKeyIsNotPutBackBesideAnother(t *testing.T) {
	refused := func(why string, st Store, keys *trust.Keys, key *pack.Key) {
		t.Helper()
		if _, err := Repair(t.Context(), st, keys, key); !errors.Is(err, ErrDisplaced) || opens(t, st, keys, key) {
			t.Errorf("%s: the repair got %v", why, err)
		}
	}
	ours, keys := newFolder(t), newKeys(t)
	key := create(t, ours, keys)
	putCatalog(t, ours, key)

	theirs := newFolder(t)
	other := create(t, theirs, keys)
	refused("another cluster's new store", theirs, keys, key)
	putCatalog(t, theirs, other)
	refused("another cluster's store", theirs, keys, key)
	storetest.Must(t, ChangeSecret(t.Context(), ours, keys, newKeys(t), quiet))
	refused("a store whose secret has been changed", ours, keys, key)
}

func TestADamagedKeyIsPutBack(t *testing.T) {
	onEachStore(t, func(t *testing.T, st Store) {
		ctx, keys := t.Context(), newKeys(t)
		key := create(t, st, keys)
		o := newWrapper(keys).object(store.KindKey, key.Name())
		storetest.Must(t, store.DeleteObject(ctx, st, o))
		storetest.Must(t, store.PutObject(ctx, st, o, []byte("rot")))
		if repaired, err := Repair(ctx, st, keys, key); !repaired || !opens(t, st, keys, key) {
			t.Errorf("it was not put back: %v", err)
		}
	})
}
