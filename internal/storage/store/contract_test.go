package store_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestFolder(t *testing.T) { testContract(t, open(t, t.TempDir()), 1) }

func TestS3(t *testing.T) { testContract(t, open(t, S3(t)), 1) }

func TestReplicated(t *testing.T) { testContract(t, NewCluster(t, 4).Store(""), 3) }

func open(t *testing.T, where string) store.Scanner {
	st, err := store.Open(t.Context(), where)
	Must(t, err)
	return st
}

// testContract checks all that the interfaces promise.
func testContract(t *testing.T, st store.Counter, copies int) {
	ctx := t.Context()
	live := make(map[actor.PackID]bool)
	put := func(t *testing.T, size int) (actor.PackID, []byte) {
		id := NewID()
		data := Pack(id, size)
		Must(t, st.Put(ctx, id, data))
		clear(data) // Put does not keep it
		live[id] = true
		return id, Pack(id, size)
	}

	t.Run("ranges", func(t *testing.T) {
		for _, size := range []int{128, 65537, 1 << 20, 5<<20 + 3} {
			id, want := put(t, size)
			for _, r := range [][2]int{{0, -1}, {0, size}, {0, 1}, {size - 1, 1}, {size / 3, size / 2}, {5, 0}} {
				off := r[0]
				n := r[1]
				end := r[0] + r[1]
				if n < 0 {
					end = size
				}
				if got, err := st.Read(ctx, id, off, n, nil); err != nil || !bytes.Equal(got, want[off:end]) {
					t.Errorf("read %d at %d of %d: got %d bytes, %v", n, off, size, len(got), err)
				}
			}
			for _, off := range []int{size - 1, size, 2 * size} {
				if _, err := st.Read(ctx, id, off, 2, nil); !errors.Is(err, actor.ErrDamaged) {
					t.Errorf("read past the end, at %d of %d: %v", off, size, err)
				}
			}
		}
	})

	t.Run("bytes that a server might like to compress", func(t *testing.T) {
		for _, data := range [][]byte{bytes.Repeat([]byte("<html>text "), 1e4), append([]byte{0x1f, 0x8b, 8}, make([]byte, 999)...)} {
			id := NewID()
			Must(t, st.Put(ctx, id, data))
			live[id] = true
			if got, err := st.Read(ctx, id, 0, -1, nil); err != nil || !bytes.Equal(got, data) {
				t.Errorf("got %d bytes of %d, %v", len(got), len(data), err)
			}
		}
	})

	t.Run("check", func(t *testing.T) {
		id, _ := put(t, 1000)
		refuse := func([]byte) error { return errors.New("no") }
		if _, err := st.Read(ctx, id, 0, 10, refuse); !errors.Is(err, actor.ErrDamaged) || errors.Is(err, store.ErrNotFound) {
			t.Errorf("a refused pack: %v", err)
		}
		if n, err := st.Copies(ctx, id, refuse); n != 0 || err != nil {
			t.Errorf("%d refused copies count, %v", n, err)
		}
		if n, err := st.Copies(ctx, id, Check(id)); n < copies || err != nil {
			t.Errorf("%d copies, %v", n, err)
		}
	})

	t.Run("delete", func(t *testing.T) {
		id, _ := put(t, 1000)
		delete(live, id)
		for _, want := range []bool{true, false} {
			if found, err := st.Delete(ctx, id); found != want || err != nil {
				t.Errorf("found is %v, not %v: %v", found, want, err)
			}
		}
		for _, id := range []actor.PackID{id, NewID()} {
			if _, err := st.Read(ctx, id, 0, 1, nil); !errors.Is(err, store.ErrNotFound) {
				t.Errorf("a missing pack: %v", err)
			}
			if n, err := st.Copies(ctx, id, nil); n != 0 || err != nil {
				t.Errorf("%d copies of a missing pack, %v", n, err)
			}
		}
	})

	t.Run("names that differ only in their nonces", func(t *testing.T) {
		id := NewID()
		nonces := []actor.Nonce{0, 1, 0xffffffff}
		for _, id.Nonce = range nonces {
			live[id] = true
			Must(t, st.Put(ctx, id, Pack(id, 20000)))
		}
		for _, id.Nonce = range nonces {
			data, err := st.Read(ctx, id, 0, -1, nil)
			if err != nil || !bytes.Equal(data, Pack(id, 20000)) {
				t.Errorf("%v has other bytes: %v", id, err)
			}
		}
	})

	t.Run("near names at once", func(t *testing.T) {
		var wg sync.WaitGroup
		owner := NewID().Owner
		for i := range 48 {
			id := actor.PackID{Owner: owner, Fence: actor.Fence(i%4) << (i % 4 * 20), N: uint32(i / 4)}
			live[id] = true
			wg.Go(func() {
				if err := st.Put(ctx, id, Pack(id, 20000)); err != nil {
					t.Error(err)
				}
			})
		}
		wg.Wait()
		for id := range live {
			if id.Owner == owner {
				_, err := st.Read(ctx, id, 0, -1, Check(id))
				Must(t, err)
			}
		}
	})

	t.Run("cancelled", func(t *testing.T) {
		id, _ := put(t, 1000)
		ctx, cancel := context.WithCancel(ctx)
		cancel()
		_, readErr := st.Read(ctx, id, 0, 1, nil)
		for _, err := range []error{readErr, st.Put(ctx, NewID(), []byte("x"))} {
			if !errors.Is(err, context.Canceled) {
				t.Errorf("got %v", err)
			}
		}
	})

	t.Run("objects", func(t *testing.T) { testObjects(t, st.(store.ObjectStore)) })

	if st, ok := st.(store.Scanner); ok {
		t.Run("scan", func(t *testing.T) {
			seen := make(map[actor.PackID]bool)
			Must(t, st.Scan(ctx, func(id actor.PackID) error { seen[id] = true; return nil }))
			if !maps.Equal(seen, live) {
				t.Errorf("saw %d packs, which are not the %d that exist", len(seen), len(live))
			}
		})
	}
}

// testObjects runs in a store that already holds packs, and leaves objects that Scan must pass over.
func testObjects(t *testing.T, st store.ObjectStore) {
	ctx := t.Context()
	mustList := func(want []store.Object) {
		t.Helper()
		got, err := st.Objects(ctx)
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("listed %v, want %v: %v", got, want, err)
		}
	}
	mustList(nil)

	objects := []store.Object{
		{Kind: store.KindSegment, Number: 0},
		{Kind: store.KindSegment, Number: 9},
		{Kind: store.KindSegment, Number: 10},
		{Kind: store.KindSnapshot, Number: 9},
		{Kind: store.MaxKind, Number: store.MaxNumber},
	}
	payload := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, i<<18) } // the first is empty
	for i, o := range slices.Backward(objects) {
		Must(t, store.PutObject(ctx, st, o, payload(i)))
	}
	mustList(objects)
	for i, o := range objects {
		got, err := store.ReadObject(ctx, st, o, nil)
		if err != nil || !bytes.Equal(got, payload(i)) {
			t.Errorf("object %s has %d bytes: %v", o, len(got), err)
		}
	}
	_, err := store.ReadObject(ctx, st, objects[1], func([]byte) error { return errors.New("no") })
	if !errors.Is(err, actor.ErrDamaged) {
		t.Errorf("a refused object: %v", err)
	}
	if store.PutObject(ctx, st, store.Object{Kind: store.KindSegment, Number: store.MaxNumber + 1}, nil) == nil {
		t.Error("a number that does not fit was accepted")
	}

	Must(t, store.DeleteObject(ctx, st, objects[0]))
	mustList(objects[1:])
	if _, err := store.ReadObject(ctx, st, objects[0], nil); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("a deleted object: %v", err)
	}
}
