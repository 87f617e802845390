package checkpoint

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

const mib = 1 << 20

var (
	alice       = actor.UID{1}
	bob         = actor.UID{2}
	templateUID = actor.UID{3}
	errInjected = errors.New("injected failure")
	testKey     = &Key{4}
)

// memStore is a store in RAM, whose calls a test can watch and fail.
type memStore struct {
	t testing.TB

	mu    sync.Mutex
	packs map[actor.PackID][]byte
	named map[actor.PackID]bool
	// hook runs before each "read", and before ("put") and after ("ack") each Put. Its error is the call's.
	hook func(ctx context.Context, op string, id actor.PackID) error
}

func newMemStore(t testing.TB) *memStore {
	return &memStore{t: t, packs: map[actor.PackID][]byte{}, named: map[actor.PackID]bool{}}
}

func (m *memStore) setHook(hook func(ctx context.Context, op string, id actor.PackID) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

func (m *memStore) call(ctx context.Context, op string, id actor.PackID) error {
	m.mu.Lock()
	hook := m.hook
	m.mu.Unlock()
	if hook != nil {
		if err := hook(ctx, op, id); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (m *memStore) Put(ctx context.Context, id actor.PackID, data []byte) error {
	if name, err := CheckPack(data); err != nil || name != id {
		m.t.Errorf("pack %v names itself %v: %v", id, name, err)
	}
	m.mu.Lock()
	if m.named[id] {
		m.t.Errorf("the name %v was used twice", id)
	}
	m.named[id] = true
	m.mu.Unlock()
	if err := m.call(ctx, "put", id); err != nil {
		return err
	}
	data = bytes.Clone(data)
	m.mu.Lock()
	m.packs[id] = data
	m.mu.Unlock()
	return m.call(ctx, "ack", id)
}

func (m *memStore) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if err := m.call(ctx, "read", id); err != nil {
		return nil, err
	}
	m.mu.Lock()
	data, ok := m.packs[id]
	m.mu.Unlock()
	if !ok {
		return nil, store.ErrNotFound
	}
	if n < 0 {
		n = len(data) - off
	}
	data = bytes.Clone(data[min(off, len(data)):min(off+n, len(data))])
	if err := check(data); err != nil {
		return nil, fmt.Errorf("%w: %v", actor.ErrDamaged, err)
	}
	return data, nil
}

func (m *memStore) Delete(_ context.Context, id actor.PackID) (bool, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, ok := m.packs[id]
	delete(m.packs, id)
	return ok, nil
}

// held returns how many packs and bytes the store has of an owner.
func (m *memStore) held(owner actor.UID) (packs int, size int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, data := range m.packs {
		if id.Owner == owner {
			packs, size = packs+1, size+int64(len(data))
		}
	}
	return packs, size
}

// A rig is an engine over a memStore, with the parts of registry and collector that a test needs.
type rig struct {
	testing.TB
	*Engine
	cfg   Config
	st    *memStore
	fence actor.Fence
}

func newRig(t testing.TB, cacheBytes, memoryBytes int64) *rig {
	r := &rig{TB: t, st: newMemStore(t)}
	r.cfg = Config{
		Store:       r.st,
		Key:         testKey,
		Dir:         t.TempDir(),
		CacheBytes:  cacheBytes,
		MemoryBytes: memoryBytes,
		Log:         slog.New(slog.DiscardHandler),
	}
	r.restart()
	t.Cleanup(func() { r.Close() })
	return r
}

func (r *rig) must(err error) {
	if err != nil {
		r.Helper()
		r.Fatal(err)
	}
}

func (r *rig) restart() {
	if r.Engine != nil {
		r.must(r.Close())
	}
	var err error
	r.Engine, err = NewEngine(r.cfg)
	r.must(err)
}

// open starts an incarnation.
func (r *rig) open(owner actor.UID, root actor.Root) *Image {
	r.Helper()
	im, err := r.Open(r.Context(), owner, root)
	r.must(err)
	r.fence++
	return im
}

// save cuts, saves, commits and collects.
func (r *rig) save(im *Image) actor.Root {
	r.Helper()
	cut, fence := im.Cut(), r.fence
	if im.parent.owner == templateUID {
		fence = actor.TemplateFence
	}
	saved, err := cut.Save(r.Context(), fence)
	r.must(err)
	r.collect(saved)
	cut.Committed()
	return saved.Root
}

// sleep saves an image, closes it, and drops it from the caches.
func (r *rig) sleep(im *Image) actor.Root {
	r.Helper()
	root := r.save(im)
	im.Close()
	r.Drop(root.Pack.Owner, true)
	return root
}

func (r *rig) collect(saved Saved) {
	for _, id := range saved.Dropped {
		if id.Owner != saved.Root.Pack.Owner {
			r.Errorf("dropped %v, which is another's", id)
		}
		r.st.Delete(r.Context(), id)
	}
}

// cost returns what the engine did while fn ran.
func (r *rig) cost(fn func()) Stats {
	a := r.Stats()
	fn()
	b := r.Stats()
	return Stats{
		Fetched:    b.Fetched - a.Fetched,
		Stored:     b.Stored - a.Stored,
		StoreReads: b.StoreReads - a.StoreReads,
		CacheRead:  b.CacheRead - a.CacheRead,
	}
}

func (r *rig) write(s *Space, first uint32, data []byte) {
	r.Helper()
	r.must(s.WriteAt(data, int64(first)*pageSize))
}

func (r *rig) expect(s *Space, first uint32, want []byte) {
	r.Helper()
	got := bytes.Repeat([]byte{0xff}, len(want))
	r.must(s.ReadAt(got, int64(first)*pageSize))
	for i := 0; i < len(want); i += pageSize {
		if !bytes.Equal(got[i:i+pageSize], want[i:i+pageSize]) {
			r.Fatalf("page %d of %v is wrong", int(first)+i/pageSize, s.id)
		}
	}
}

func newRand(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// noise returns pages that do not compress.
func noise(rng *rand.Rand, pages int) []byte {
	data := make([]byte, pages*pageSize)
	for i := 0; i < len(data); i += 8 {
		binary.LittleEndian.PutUint64(data[i:], rng.Uint64())
	}
	return data
}

// prose returns pages that compress about five times.
func prose(rng *rand.Rand, pages int) []byte {
	data := make([]byte, pages*pageSize)
	for i := 0; i < len(data); i += 32 {
		binary.LittleEndian.PutUint32(data[i:], rng.Uint32()|1)
	}
	return data
}

func keyOf(n int) (key [16]byte) {
	binary.LittleEndian.PutUint64(key[:], uint64(n))
	return key
}

// The process has one encoder and one decoder. If a test on fake time made them, no other test could use their channels.
func init() {
	pack.Compress(make([]byte, pageSize))
	const zstdFrameOfNothing = "\x01\x28\xb5\x2f\xfd\x20\x00\x01\x00\x00"
	if _, err := pack.Decode([]byte(zstdFrameOfNothing), pageSize); err != nil {
		panic(err)
	}
}
