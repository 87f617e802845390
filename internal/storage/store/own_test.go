package store_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAFolderKeepsToTheFolderThatItOpened(t *testing.T) {
	ctx, dir := t.Context(), filepath.Join(t.TempDir(), "store")
	first, err := store.NewFolder(dir)
	Must(t, err)
	Must(t, os.Rename(dir, dir+".hidden"))
	if first.Hidden() {
		t.Error("no other store is at its path yet")
	}
	second := open(t, dir)
	theirs := store.Object{Kind: store.KindSegment, Number: 1}
	Must(t, store.PutObject(ctx, second, theirs, nil))
	if !first.Hidden() {
		t.Error("it has not seen the other store at its path")
	}

	id := NewID()
	Must(t, first.Put(ctx, id, Pack(id, 1000)))
	Must(t, store.DeleteObject(ctx, first, theirs))
	if _, err := second.Read(ctx, id, 0, -1, nil); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("its pack is in the other store: %v", err)
	}
	if _, err := store.ReadObject(ctx, second, theirs, nil); err != nil {
		t.Errorf("it has deleted the other store's object: %v", err)
	}
	_, err = open(t, dir+".hidden").Read(ctx, id, 0, -1, Check(id))
	Must(t, err)
}

func TestNothingIsMadeInAFolderBeforeTheFirstPut(t *testing.T) {
	ctx, parent := t.Context(), t.TempDir()
	for _, dir := range []string{parent, filepath.Join(parent, "missing", "store")} {
		st, err := store.Find(ctx, dir)
		Must(t, err)
		objects, err := st.Objects(ctx)
		Must(t, err)
		Must(t, st.Scan(ctx, func(id actor.PackID) error { return errors.New("it has a pack") }))
		if made, _ := os.ReadDir(parent); len(made) > 0 || len(objects) > 0 {
			t.Fatalf("a look at %s has made %v", dir, made)
		}
		if dir != parent {
			id := NewID()
			Must(t, st.Put(ctx, id, Pack(id, 1000)))
		}
	}
}

func TestAPutNeverReplacesOtherBytes(t *testing.T) {
	places := map[string]func(*testing.T) string{
		"folder": (*testing.T).TempDir,
		"bucket": func(t *testing.T) string { return S3(t) },
	}
	for name, place := range places {
		t.Run(name, func(t *testing.T) {
			ctx, where := t.Context(), place(t)
			for _, id := range []actor.PackID{NewID(), store.Object{Kind: store.KindSegment, Number: 7}.ID()} {
				first := open(t, where)
				second := open(t, where)
				data := Pack(id, 1000)
				Must(t, first.Put(ctx, id, data))
				Must(t, first.Put(ctx, id, data)) // A repeat is no conflict.
				Must(t, first.Contested())

				if err := second.Put(ctx, id, Pack(id, 2000)); !errors.Is(err, store.ErrTaken) {
					t.Errorf("a put of other bytes got %v", err)
				}
				_, deleteErr := second.Delete(ctx, id)
				next := NewID()
				for _, err := range []error{second.Contested(), deleteErr, second.Put(ctx, next, Pack(next, 1000))} {
					if !errors.Is(err, store.ErrTaken) {
						t.Errorf("a client that has met another writer goes on: %v", err)
					}
				}
				if got, err := first.Read(ctx, id, 0, -1, nil); err != nil || !bytes.Equal(got, data) {
					t.Errorf("the first bytes are gone: %v", err)
				}
			}
		})
	}
}

func TestEachLockOfAFolderHasOneHolder(t *testing.T) {
	folder, err := store.NewFolder(t.TempDir())
	Must(t, err)
	first, err := folder.Lock(1)
	Must(t, err)
	if _, err := folder.Lock(1); !errors.Is(err, store.ErrLocked) {
		t.Errorf("a second holder got %v", err)
	}
	Must(t, first.Close())
	for _, number := range []int64{1, 2} {
		lock, err := folder.Lock(number)
		Must(t, err)
		defer lock.Close()
	}
}
