package cold

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

var (
	hotID    = actor.PackID{Owner: actor.UID{1}, Fence: 1}
	coldID   = actor.PackID{Owner: actor.UID{1}, Fence: 2, N: actor.FirstColdPack}
	contents = pack.Wrap(coldID, []byte("some pages"))
)

func TestMain(m *testing.M) {
	storetest.SetBucketEnv()
	os.Exit(m.Run())
}

type at actor.ColdPlace

func (a at) ColdPlace(context.Context) (actor.ColdPlace, error) { return actor.ColdPlace(a), nil }

func isWhole(data []byte) error {
	_, err := pack.Check(data)
	return err
}

// newTiers returns a store that has one pack in each tier.
func newTiers(t *testing.T) (*Store, *storetest.Bucket) {
	t.Parallel()
	bucket := storetest.NewBucket(t)
	hot, err := store.Open(t.Context(), t.TempDir())
	storetest.Must(t, err)
	storetest.Must(t, Prepare(t.Context(), bucket.URL, actor.ColdPlace{Folder: "ours"}))
	s := Tiered(hot, at{Folder: "ours", URL: bucket.URL})
	s.URL = bucket.URL
	s.Ledger = &ledger{admitted: map[uint64]bool{}}
	s.Home = 1
	storetest.Must(t, s.Put(t.Context(), hotID, contents))
	storetest.Must(t, s.Put(t.Context(), coldID, contents))
	return s, bucket
}

func expectPack(t *testing.T, st store.Store, id actor.PackID) {
	t.Helper()
	if data, err := st.Read(t.Context(), id, 0, -1, isWhole); !bytes.Equal(data, contents) {
		t.Errorf("pack %s cannot be read: %v", id, err)
	}
}

func TestAColdPackIsOnlyInTheBucketAndHasAllItsCopies(t *testing.T) {
	s, _ := newTiers(t)
	expectPack(t, s, coldID)
	if _, err := s.hot.Read(t.Context(), coldID, 0, -1, nil); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("the hot store answers %v", err)
	}
	if n, err := s.Copies(t.Context(), coldID, isWhole); n != actor.Copies {
		t.Errorf("it has %d copies: %v", n, err)
	}
	if found, err := s.Delete(t.Context(), coldID); !found {
		t.Errorf("it was not deleted: %v", err)
	}
	runFor(t, 8, verdict{unneeded: true}, s)
	if _, err := s.Read(t.Context(), coldID, 0, -1, nil); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("after its deletion, a read gives %v", err)
	}
}

func TestAnOutageIsNotTakenForAFact(t *testing.T) {
	outages := maps.Clone(storetest.Outages)
	outages["an empty service"] = storetest.Emptied
	for name, front := range outages {
		t.Run(name, func(t *testing.T) {
			s, bucket := newTiers(t)
			bucket.SetFront(front)
			_, readErr := s.Read(t.Context(), coldID, 0, -1, isWhole)
			_, countErr := s.Copies(t.Context(), coldID, isWhole)
			_, deleteErr := s.Delete(t.Context(), coldID)
			for i, err := range []error{readErr, countErr, deleteErr, s.Reach(t.Context())} {
				if err == nil || errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged) {
					t.Errorf("call %d gives %v", i, err)
				}
			}
			next := coldID
			next.N++
			if s.Put(t.Context(), next, contents) == nil {
				t.Error("a put has succeeded")
			}
			expectPack(t, s, hotID)
			bucket.SetFront(nil)
			expectPack(t, s, coldID)
		})
	}
}

func TestAPutFailsIfTheServiceSaysYesAndDoesNotKeepThePack(t *testing.T) {
	for name, spoil := range map[string]func(objects map[string][]byte, key string){
		"forgotten": func(objects map[string][]byte, key string) { delete(objects, key) },
		"garbled":   func(objects map[string][]byte, key string) { objects[key][20]++ },
		"cut short": func(objects map[string][]byte, key string) { objects[key] = objects[key][:20] },
	} {
		t.Run(name, func(t *testing.T) {
			s, bucket := newTiers(t)
			bucket.SetFront(func(w http.ResponseWriter, r *http.Request, service http.Handler) {
				service.ServeHTTP(w, r)
				if r.Method == http.MethodPut {
					bucket.Edit(func(objects map[string][]byte) { spoil(objects, storetest.KeyOf(r)) })
				}
			})
			next := coldID
			next.N++
			if s.Put(t.Context(), next, contents) == nil {
				t.Error("the put has succeeded")
			}
		})
	}
}

func TestAStoreThatWasNotGivenTheBucketOnlyReadsIt(t *testing.T) {
	s, _ := newTiers(t)
	copied := Tiered(s.hot, s.locator)
	if _, err := copied.Delete(t.Context(), coldID); !errors.Is(err, errReadOnly) {
		t.Errorf("a deletion gives %v", err)
	}
	expectPack(t, copied, coldID)
}

func TestAnotherBucketIsRefusedUnlessItHasTheFolder(t *testing.T) {
	_, bucket := newTiers(t)
	other := storetest.NewBucket(t)
	place := actor.ColdPlace{Folder: "ours", URL: bucket.URL}
	if Prepare(t.Context(), other.URL, place) == nil {
		t.Error("an empty bucket was accepted")
	}
	bucket.Edit(func(from map[string][]byte) { other.Edit(func(to map[string][]byte) { maps.Copy(to, from) }) })
	storetest.Must(t, Prepare(t.Context(), other.URL, place))
}

func TestARestoredClusterHasItsColdPacksInTheStore(t *testing.T) {
	withBucket, _ := newTiers(t)
	restored := coldID
	restored.Fence++
	for _, s := range []*Store{withBucket, Tiered(withBucket.hot, at{})} {
		storetest.Must(t, s.hot.Put(t.Context(), restored, contents))
		expectPack(t, s, restored)
		if found, err := s.Delete(t.Context(), restored); !found {
			t.Errorf("it was not deleted: %v", err)
		}
	}
}

func TestAnImpatientReaderWaitsOnlyOnceForABucketThatHangs(t *testing.T) {
	s, bucket := newTiers(t)
	hasty := Impatient(s)
	bucket.SetFront(storetest.Hangs)
	if _, err := hasty.Read(t.Context(), coldID, 0, -1, nil); err == nil {
		t.Fatal("the read has succeeded")
	}
	bucket.SetFront(nil)
	if _, err := hasty.Read(t.Context(), coldID, 0, -1, nil); err != errResting {
		t.Errorf("the next read gives %v", err)
	}
	expectPack(t, hasty, hotID)
}

func TestAPackFromABackupIsReadWithoutTheBucket(t *testing.T) {
	s, bucket := newTiers(t)
	storetest.Must(t, s.hot.Put(t.Context(), coldID, contents))
	bucket.SetFront(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
		t.Errorf("the bucket is asked for %s", r.URL)
	})
	expectPack(t, Tiered(s.hot, at{Folder: "ours", URL: bucket.URL, FirstFence: coldID.Fence + 1}), coldID)
}
