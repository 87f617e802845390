package builds_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/builds"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

var must = storetest.Must

// flaky is a folder that counts its puts, and whose calls can be made to fail.
type flaky struct {
	*store.Folder
	puts    atomic.Int64
	failPut int64 // The put with this number takes effect, and reports an error.
	noReads bool
}

var errAway = errors.New("the store is away")

func (f *flaky) Put(ctx context.Context, id actor.PackID, data []byte) error {
	err := f.Folder.Put(ctx, id, data)
	if f.puts.Add(1) == f.failPut {
		return errAway
	}
	return err
}

func (f *flaky) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if f.noReads {
		return nil, errAway
	}
	return f.Folder.Read(ctx, id, off, n, check)
}

type rig struct {
	*testing.T
	store *flaky
	files map[string][]byte
}

// newRig makes an empty store, and the files of a build of three parts.
func newRig(t *testing.T) *rig {
	t.Parallel()
	folder, err := store.NewFolder(t.TempDir())
	must(t, err)
	files := map[string][]byte{"launch": []byte("a launcher"), "empty": {}, "lib/sentry": make([]byte, 9<<20)}
	rand.Read(files["lib/sentry"])
	return &rig{t, &flaky{Folder: folder}, files}
}

// node returns the keeper of a new node, on which these builds are installed.
func (r *rig) node(installed ...string) *builds.Keeper {
	k := &builds.Keeper{Installed: r.TempDir(), Fetched: filepath.Join(r.TempDir(), "builds")}
	k.Shelf = builds.Shelf{Store: r.store, Key: &pack.Key{1}}
	for _, build := range installed {
		must(r, os.MkdirAll(filepath.Join(k.Installed, build, "lib"), 0o755))
		for name, data := range r.files {
			must(r, os.WriteFile(filepath.Join(k.Installed, build, name), data, 0o755))
		}
	}
	return k
}

func (r *rig) mustFetch(build string) {
	r.Helper()
	k := r.node()
	must(r, k.Obtain(r.Context(), build))
	for name, want := range r.files {
		if got, err := os.ReadFile(filepath.Join(k.Fetched, build, name)); err != nil || !bytes.Equal(got, want) {
			r.Errorf("%s has %d bytes, and not its own %d: %v", name, len(got), len(want), err)
		}
	}
}

func (r *rig) mustLack(k *builds.Keeper, build string) {
	r.Helper()
	if err := k.Obtain(r.Context(), build); !errors.Is(err, builds.ErrNotStored) || len(k.Local()) > 0 {
		r.Errorf("a fetch of %q gave %v, and left %v", build, err, k.Local())
	}
}

func (r *rig) objects() []store.Object {
	objects, err := r.store.Objects(r.Context())
	must(r, err)
	return objects
}

func TestNodesThatPutOneBuildAtOnceStoreItOnce(t *testing.T) {
	r := newRig(t)
	var nodes sync.WaitGroup
	for range 4 {
		k := r.node("a")
		nodes.Go(func() {
			if err := k.Keep(t.Context(), "a"); err != nil {
				t.Error(err)
			}
		})
	}
	nodes.Wait()
	must(t, r.store.Contested())
	puts := r.store.puts.Load()
	must(t, r.node("a").Keep(t.Context(), "a"))
	if len(r.objects()) != 4 || r.store.puts.Load() != puts {
		t.Errorf("the store has %v, and a later node made %d puts", r.objects(), r.store.puts.Load()-puts)
	}
	r.mustFetch("a")
}

func TestABuildIsSecretAndCannotBeForged(t *testing.T) {
	r := newRig(t)
	must(t, r.node("a").Keep(t.Context(), "a"))
	parts := r.objects()
	first, err := store.ReadObject(t.Context(), r.store, parts[1], nil)
	must(t, err)
	if bytes.Contains(first, r.files["lib/sentry"][1000:1032]) {
		t.Error("the store has the build's bytes in the clear")
	}
	stranger := r.node()
	stranger.Key = &pack.Key{2}
	r.mustLack(stranger, "a")

	must(t, store.DeleteObject(t.Context(), r.store, parts[2]))
	must(t, store.PutObject(t.Context(), r.store, parts[2], first))
	r.mustLack(r.node(), "a")
	r.mustLack(r.node(), "../a")
}

func TestAPutThatFailsIsMadeAgainThoughItIsListed(t *testing.T) {
	r := newRig(t)
	r.store.failPut = 4
	k := r.node("a")
	if err := k.Keep(t.Context(), "a"); !errors.Is(err, errAway) {
		t.Fatalf("the first try gave %v", err)
	}
	must(t, k.Keep(t.Context(), "a"))
	if puts := r.store.puts.Load(); puts != 8 {
		t.Errorf("there were %d puts", puts)
	}
}

func TestAStoreThatIsAwayIsNotSaidToLackABuild(t *testing.T) {
	r := newRig(t)
	must(t, r.node("a").Keep(t.Context(), "a"))
	r.store.noReads = true
	if err := r.node().Obtain(t.Context(), "a"); !errors.Is(err, errAway) || errors.Is(err, builds.ErrNotStored) {
		t.Errorf("a fetch gave %v", err)
	}
}

func TestALostOrRottenPartIsPutBack(t *testing.T) {
	r := newRig(t)
	k := r.node("a")
	must(t, k.Keep(t.Context(), "a"))
	parts := r.objects()
	must(t, store.DeleteObject(t.Context(), r.store, parts[2]))
	r.mustLack(r.node(), "a")
	must(t, k.Mend(t.Context(), "a"))
	r.mustFetch("a")

	must(t, store.DeleteObject(t.Context(), r.store, parts[2]))
	must(t, r.store.Put(t.Context(), parts[2].ID(), []byte("rot")))
	storetest.Eventually(t, func() error {
		return errors.Join(k.Mend(t.Context(), "a"), r.node().Obtain(t.Context(), "a"))
	})
	r.mustFetch("a")
}

func TestDeletingOneBuildLeavesAnother(t *testing.T) {
	r := newRig(t)
	k := r.node("a", "b")
	for _, build := range k.Local() {
		must(t, k.Keep(t.Context(), build))
	}
	must(t, k.Delete(t.Context(), "a"))
	if len(r.objects()) != 4 {
		t.Errorf("the store has %v", r.objects())
	}
	r.mustLack(r.node(), "a")
	r.mustFetch("b")
}

// No checkpoint of a new build is saved until the store has that build, so it may use the disk's reserve.
func TestAStoreThatIsFullOfPacksTakesANewBuild(t *testing.T) {
	r := newRig(t)
	folder, err := store.NewFolder(storetest.SmallDisk(t, 128<<20))
	must(t, err)
	r.store.Folder = folder
	for err == nil {
		id := storetest.NewID()
		err = folder.Put(t.Context(), id, storetest.Pack(id, 1<<20))
	}
	if refusal, ok := errors.AsType[*actor.StoreError](err); !ok || refusal.Cause != actor.StoreFull {
		t.Fatal(err)
	}
	must(t, r.node("a").Keep(t.Context(), "a"))
	r.mustFetch("a")
}
