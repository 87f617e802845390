package store_test

import (
	"errors"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// bucketWithQuota refuses a put that would take it beyond so many bytes or objects.
func bucketWithQuota(t *testing.T, bytes, objects int) store.Scanner {
	b := NewBucket(t)
	b.SetFront(func(w http.ResponseWriter, r *http.Request, service http.Handler) {
		used, count := int(r.ContentLength), 1
		b.Edit(func(all map[string][]byte) {
			for _, content := range all {
				used += len(content)
				count++
			}
		})
		if r.Method == http.MethodPut && (used > bytes || count > objects) {
			Refuse(w, http.StatusForbidden, "QuotaExceeded")
			return
		}
		service.ServeHTTP(w, r)
	})
	st, err := store.NewS3(t.Context(), b.URL)
	Must(t, err)
	st.TakesSaves = true
	return st
}

func TestAFullStoreCanAlwaysBeEmptied(t *testing.T) {
	const size = 128 << 10
	for name, start := range map[string]func(*testing.T) store.Scanner{
		"a bucket's bytes":   func(t *testing.T) store.Scanner { return bucketWithQuota(t, 24<<20, 1000) },
		"a bucket's objects": func(t *testing.T) store.Scanner { return bucketWithQuota(t, 1<<30, 100) },
		"a folder's bytes":   func(t *testing.T) store.Scanner { return open(t, SmallDisk(t, 48<<20)) },
		"a folder's inodes": func(t *testing.T) store.Scanner {
			dir := SmallDisk(t, 1<<30)
			Must(t, unix.Mount("tmpfs", dir, "tmpfs", unix.MS_REMOUNT, "nr_inodes=500"))
			return open(t, dir)
		},
	} {
		t.Run(name, func(t *testing.T) {
			st, ctx := start(t), t.Context()
			fill := func(next func() actor.PackID) (put []actor.PackID) {
				for {
					id := next()
					err := st.Put(ctx, id, Pack(id, size))
					if refusal, ok := errors.AsType[*actor.StoreError](err); ok && refusal.Cause == actor.StoreFull {
						return put
					}
					Must(t, err)
					put = append(put, id)
				}
			}
			segment := store.Object{Kind: store.KindSegment}
			nextSegment := func() actor.PackID {
				segment.Number++
				return segment.ID()
			}
			for range 2 { // The second round needs the ballast to have come back.
				packs := fill(NewID)
				segments := fill(nextSegment)
				if len(packs) == 0 || len(segments) == 0 {
					t.Fatalf("the store has taken %d packs, and then %d segments", len(packs), len(segments))
				}
				deletion := nextSegment()
				Must(t, st.Put(store.Borrowing(ctx, true), deletion, Pack(deletion, size)))
				if len(fill(NewID)) > 0 || st.(store.Ballasted).TendBallast(ctx) {
					t.Fatal("the ballast's room is taken for free room")
				}
				for _, id := range append(append(packs, segments...), deletion) {
					_, err := st.Delete(ctx, id)
					Must(t, err)
				}
			}
		})
	}
}
