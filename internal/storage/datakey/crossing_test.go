package datakey

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// slowToErase calls before just before its first erasure, as if its process had stalled there.
type slowToErase struct {
	Store
	once   sync.Once
	before func()
}

func (s *slowToErase) EraseObjects(ctx context.Context, chosen func(store.Object) bool) error {
	s.once.Do(s.before)
	return s.Store.EraseObjects(ctx, chosen)
}

// A change stalls after it has stored the new wrapping. The operator goes back to the old secret, and then the first goes on.
func TestAStalledChangeAndItsReverseKeepTheDataKey(t *testing.T) {
	if knownbug.Open(t, "OPS-11") {
		return
	}
	onEachStore(t, func(t *testing.T, st Store) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		a, b := newKeys(t), newKeys(t)
		key := create(t, st, a)
		var back error
		stalled := &slowToErase{Store: st, before: func() { back = ChangeSecret(ctx, st, b, a, quiet) }}
		forth := ChangeSecret(ctx, stalled, a, b, quiet)
		if !opens(t, st, a, key) && !opens(t, st, b, key) {
			objects, _ := st.Objects(t.Context())
			t.Fatalf("neither secret opens the data key. The changes returned %v and %v, and the store holds %v", forth, back, objects)
		}
	})
}

// slowToPropose calls before just before its first put.
type slowToPropose struct {
	Store
	once   sync.Once
	before func()
}

func (s *slowToPropose) Put(ctx context.Context, id actor.PackID, data []byte) error {
	s.once.Do(s.before)
	return s.Store.Put(ctx, id, data)
}

// Two new clusters both find the store empty. The quicker one starts, and so may store data under its key.
func TestTheLoserOfAFirstStartDoesNotLockTheWinnerOut(t *testing.T) {
	if knownbug.Open(t, "OPS-7") {
		return
	}
	onEachStore(t, func(t *testing.T, st Store) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		winner, registry := newKeys(t), new(memoryRegistry)
		var first error
		slow := &slowToPropose{Store: st, before: func() { _, first = LoadOrCreate(ctx, st, winner, registry, quiet) }}
		_, lost := LoadOrCreate(ctx, slow, newKeys(t), new(memoryRegistry), quiet)
		if _, err := LoadOrCreate(ctx, st, winner, registry, quiet); first == nil && err != nil {
			t.Fatalf("the cluster that started cannot start again: %v. The other got: %v", err, lost)
		}
	})
}
