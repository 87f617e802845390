package datakey

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

var quiet = slog.New(slog.DiscardHandler)

func newKeys(t *testing.T) *trust.Keys {
	keys, err := trust.New(trust.NewSecret())
	storetest.Must(t, err)
	return keys
}

func newFolder(t *testing.T) Store {
	st, err := store.NewFolder(t.TempDir())
	storetest.Must(t, err)
	return st
}

// onEachStore runs a test on an empty store of each kind. The test cannot be parallel, because the bucket sets the environment.
func onEachStore(t *testing.T, test func(*testing.T, Store)) {
	t.Run("folder", func(t *testing.T) { test(t, newFolder(t)) })
	t.Run("bucket", func(t *testing.T) {
		st, err := store.NewS3(t.Context(), storetest.S3(t))
		storetest.Must(t, err)
		test(t, st)
	})
	t.Run("servers", func(t *testing.T) { test(t, storetest.NewCluster(t, 4).Store("")) })
}

// memoryRegistry keeps the first value that it is given for a key, as the registry does.
type memoryRegistry struct{ values sync.Map }

func (r *memoryRegistry) Agree(_ context.Context, key, proposal string) (string, error) {
	value, _ := r.values.LoadOrStore(key, proposal)
	return value.(string), nil
}

func (r *memoryRegistry) Agreed(_ context.Context, key string) (string, error) {
	value, _ := r.values.Load(key)
	agreed, _ := value.(string)
	return agreed, nil
}

func create(t *testing.T, st Store, keys *trust.Keys) *pack.Key {
	t.Helper()
	key, err := LoadOrCreate(t.Context(), st, keys, new(memoryRegistry), quiet)
	storetest.Must(t, err)
	return key
}

func opens(t *testing.T, st Store, keys *trust.Keys, want *pack.Key) bool {
	key, err := Load(t.Context(), st, keys)
	return err == nil && *key == *want
}

// startTogether has a node start for each registry, all at once, and returns the keys of those that did start.
func startTogether(t *testing.T, st Store, registries []*memoryRegistry) (started []pack.Key) {
	keys := newKeys(t)
	var mu sync.Mutex
	var nodes sync.WaitGroup
	for _, reg := range registries {
		nodes.Go(func() {
			key, err := LoadOrCreate(t.Context(), st, keys, reg, quiet)
			if err != nil {
				t.Log(err)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			started = append(started, *key)
		})
	}
	nodes.Wait()
	for _, key := range started {
		if key != started[0] {
			t.Fatal("two nodes have started with different keys")
		}
	}
	return started
}

func TestNodesThatStartAtOnceGetOneKey(t *testing.T) {
	onEachStore(t, func(t *testing.T, st Store) {
		reg := new(memoryRegistry)
		nodes := []*memoryRegistry{reg, reg, reg, reg, reg, reg, reg, reg}
		if started := startTogether(t, st, nodes); len(started) != len(nodes) {
			t.Errorf("only %d of %d nodes have started", len(started), len(nodes))
		}
	})
}

func TestNodesOfTwoRegistriesNeverStartWithTwoKeys(t *testing.T) {
	for range 10 {
		startTogether(t, newFolder(t), []*memoryRegistry{{}, {}})
	}
}

func TestNoKeyIsMadeOverAStoreThatHasData(t *testing.T) {
	onEachStore(t, func(t *testing.T, st Store) {
		ctx, keys := t.Context(), newKeys(t)
		refused := func(why string, keys *trust.Keys, reg Registry, want error) {
			t.Helper()
			if _, err := LoadOrCreate(ctx, st, keys, reg, quiet); !errors.Is(err, want) {
				t.Errorf("%s: got %v, want %v", why, err, want)
			}
		}
		reg := new(memoryRegistry)
		key, err := LoadOrCreate(ctx, st, keys, reg, quiet)
		storetest.Must(t, err)
		if *create(t, st, keys) != *key {
			t.Error("an empty registry has led to another key")
		}
		refused("another secret", newKeys(t), new(memoryRegistry), ErrWrongSecret)

		storetest.Must(t, st.EraseObjects(ctx, func(store.Object) bool { return true }))
		refused("an empty store, with a registry that has had a key", keys, reg, errOtherStore)

		segment := store.Object{Kind: store.KindSegment, Number: 1}
		storetest.Must(t, store.PutObject(ctx, st, segment, []byte("a part of the catalog")))
		refused("a catalog with no key", keys, new(memoryRegistry), ErrNone)
		storetest.Must(t, store.DeleteObject(ctx, st, segment))

		id := storetest.NewID()
		storetest.Must(t, st.Put(ctx, id, storetest.Pack(id, 1000)))
		refused("a pack with no key", keys, new(memoryRegistry), ErrNone)

		repaired, err := Repair(ctx, st, keys, key)
		if err != nil || !repaired || !opens(t, st, keys, key) {
			t.Errorf("a node that has the key did not put it back: %v", err)
		}
	})
}

// dying is a store whose caller is killed after so many changes to it.
type dying struct {
	Store
	changesLeft int
	kill        context.CancelFunc
}

func (d *dying) change(do func() error) error {
	if d.changesLeft == 0 {
		d.kill()
		return context.Canceled
	}
	d.changesLeft--
	return do()
}

func (d *dying) Put(ctx context.Context, id actor.PackID, data []byte) error {
	return d.change(func() error { return d.Store.Put(ctx, id, data) })
}

// EraseObjects erases one object at a time, so that the caller can die between two.
func (d *dying) EraseObjects(ctx context.Context, chosen func(store.Object) bool) error {
	objects, err := d.Objects(ctx)
	for _, o := range objects {
		if err == nil && chosen(o) {
			err = d.change(func() error { return store.DeleteObject(ctx, d.Store, o) })
		}
	}
	return err
}

func TestAFirstStartMayBeKilledAtAnyStep(t *testing.T) {
	for changes, finished := 0, false; !finished; changes++ {
		st := newFolder(t)
		keys := newKeys(t)
		reg := new(memoryRegistry)
		ctx, kill := context.WithCancel(t.Context())
		_, err := LoadOrCreate(ctx, &dying{st, changes, kill}, keys, reg, quiet)
		finished = err == nil
		if _, err := LoadOrCreate(t.Context(), st, keys, reg, quiet); err != nil {
			t.Errorf("after a kill at change %d: %v", changes, err)
		}
	}
}

func TestAChangeOfSecretMayBeKilledAtAnyStep(t *testing.T) {
	for changes, finished := 0, false; !finished; changes++ {
		st := newFolder(t)
		before := newKeys(t)
		after := newKeys(t)
		key := create(t, st, before)
		ctx, kill := context.WithCancel(t.Context())
		finished = ChangeSecret(ctx, &dying{st, changes, kill}, before, after, quiet) == nil
		if !opens(t, st, before, key) && !opens(t, st, after, key) {
			t.Fatalf("after a kill at change %d, neither secret opens the key", changes)
		}
		storetest.Must(t, ChangeSecret(t.Context(), st, before, after, quiet))
		objects, err := st.Objects(t.Context())
		storetest.Must(t, err)
		if len(objects) != 1 || !opens(t, st, after, key) {
			t.Errorf("after a kill at change %d and a second run, the store holds %v", changes, objects)
		}
	}
}

func TestAChangeOfSecretLeavesNoOldWrappingOnAnyDisk(t *testing.T) {
	t.Parallel()
	servers := storetest.NewCluster(t, 4)
	st := servers.Store("")
	before := newKeys(t)
	after := newKeys(t)
	key := create(t, st, before)
	var wrappings [][]byte
	for _, kind := range []store.Kind{store.KindKey, store.KindKeyProposal} {
		payload, err := store.ReadObject(t.Context(), st, newWrapper(before).object(kind, key.Name()), nil)
		storetest.Must(t, err)
		wrappings = append(wrappings, payload)
	}
	holders := func() (found []*storetest.Server) {
		for _, server := range servers.Servers {
			data, err := os.ReadFile(server.File(seaweed.CatalogVolume, ".dat"))
			storetest.Must(t, err)
			if bytes.Contains(data, wrappings[0]) || bytes.Contains(data, wrappings[1]) {
				found = append(found, server)
			}
		}
		return found
	}

	away := holders()[0]
	away.Kill()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if ChangeSecret(ctx, st, before, after, quiet) == nil {
		t.Error("the change succeeded while a server that holds the old wrapping was down")
	}
	away.Start()
	storetest.Must(t, ChangeSecret(t.Context(), st, before, after, quiet))
	if left := holders(); len(left) > 0 {
		t.Errorf("%d servers still have the old wrapping in their files", len(left))
	}
	if _, err := Load(t.Context(), st, before); !errors.Is(err, ErrWrongSecret) || !opens(t, st, after, key) {
		t.Errorf("the old secret gives %v, or the new one does not open the key", err)
	}
}
