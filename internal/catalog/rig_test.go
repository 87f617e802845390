package catalog

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

var (
	ann        = actor.Holder{Node: "ann", Boot: 1}
	errRefused = errors.New("the test refuses")
	quiet      = slog.New(slog.DiscardHandler)
)

// faultyStore is a folder whose puts and deletions a test can delay or fail.
type faultyStore struct {
	store.Scanner
	// fault, if set, is called before each put or deletion, and again after it. Its error is the call's.
	fault atomic.Pointer[func(o store.Object, done bool) error]
	// unlisted makes listings fail, and unread makes the reads of closures fail.
	unlisted, unread atomic.Bool
}

func (s *faultyStore) Objects(ctx context.Context) ([]store.Object, error) {
	if s.unlisted.Load() {
		return nil, errRefused
	}
	return s.Scanner.Objects(ctx)
}

func (s *faultyStore) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if s.unread.Load() && store.ObjectIn(id).Kind == kindClosure {
		return nil, errRefused
	}
	return s.Scanner.Read(ctx, id, off, n, check)
}

func (s *faultyStore) setFault(fault func(o store.Object, done bool) error) { s.fault.Store(&fault) }
func (s *faultyStore) heal()                                                { s.fault.Store(nil) }

func (s *faultyStore) around(id actor.PackID, call func() error) error {
	fault := s.fault.Load()
	if fault == nil {
		return call()
	}
	if err := (*fault)(store.ObjectIn(id), false); err != nil {
		return err
	}
	if err := call(); err != nil {
		return err
	}
	return (*fault)(store.ObjectIn(id), true)
}

func (s *faultyStore) Put(ctx context.Context, id actor.PackID, data []byte) error {
	return s.around(id, func() error { return s.Scanner.Put(ctx, id, data) })
}

func (s *faultyStore) Delete(ctx context.Context, id actor.PackID) (found bool, err error) {
	err = s.around(id, func() error {
		found, err = s.Scanner.Delete(ctx, id)
		return err
	})
	return found, err
}

// rig is a registry with one template, and a store.
type rig struct {
	*testing.T
	Catalog
	ctx    context.Context
	server registrytest.Server
	reg    *registry.Registry
	// maxBacklog is given to the writers that start.
	maxBacklog int64
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	folder, err := store.Open(t.Context(), t.TempDir())
	Must(t, err)
	r := emptyRig(t, Catalog{Store: folder, Key: &pack.Key{1}})
	r.addTemplate("shell")
	return r
}

// emptyRig starts a new registry beside a store.
func emptyRig(t *testing.T, c Catalog) *rig {
	// The limit only turns a hang into a failure.
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	r := &rig{T: t, Catalog: c, ctx: ctx, server: registrytest.StartApart(t)}
	r.reg = r.server.Connect(t)
	return r
}

func (r *rig) addTemplate(name string) {
	uid, err := r.reg.Templates().Begin(r.ctx, name, ann)
	Must(r, err)
	Must(r, r.reg.Templates().Commit(r.ctx, actor.Template{Name: name, UID: uid}, nil))
}

func (r *rig) create(id actor.ID) actor.Record {
	r.Helper()
	rec, _, err := r.reg.Actors().Create(r.ctx, id, "shell")
	Must(r, err)
	return rec
}

// await returns once the catalog has all that the registry has.
func (r *rig) await() {
	r.Helper()
	Must(r, r.reg.AwaitCatalog(r.ctx, 0, false))
}

func (r *rig) state() kv.CatalogState {
	r.Helper()
	s, err := r.reg.Catalog().State(r.ctx)
	Must(r, err)
	return s
}

// node is a Writer with its own client and its own view of the store.
type node struct {
	*Writer
	store *faultyStore
	stop  func() error // as at SIGTERM; it returns Run's error
	done  chan struct{}
}

// start starts a writer whose parts and logs are tiny, so that a short test meets many of them.
func (r *rig) start(name string) *node {
	return r.startWith(name, func(store.Object, bool) error { return nil })
}

func (r *rig) startWith(name string, fault func(o store.Object, done bool) error) *node {
	n := &node{store: &faultyStore{Scanner: r.Store.(store.Scanner)}, done: make(chan struct{})}
	n.store.setFault(fault)
	n.Writer = &Writer{Catalog: Catalog{Store: n.store, Key: r.Key}, Registry: r.server.Connect(r), Node: name,
		Log: quiet, partBytes: 700, minLogBytes: 40 * segmentCost, maxBacklog: r.maxBacklog}
	Must(r, n.Begin(r.ctx))
	r.run(n)
	return n
}

// run runs a node's writer, which has begun.
func (r *rig) run(n *node) {
	ctx, cancel := context.WithCancel(r.ctx)
	var err error
	go func() {
		defer close(n.done)
		err = n.Run(ctx)
	}()
	n.stop = sync.OnceValue(func() error {
		cancel()
		<-n.done
		return err
	})
	r.Cleanup(n.kill)
}

// kill stops a node, and lets it do nothing more in the registry or the store.
func (n *node) kill() {
	n.store.setFault(func(store.Object, bool) error { return errRefused })
	n.Registry.Close()
	_ = n.stop()
}

// keys is the naive twin of a catalog: every lasting key, and its value.
type keys map[string]string

func collect(ctx context.Context, each func(context.Context, func(kv.Change) error) error) (keys, error) {
	all := keys{}
	err := each(ctx, func(c kv.Change) error {
		if _, repeated := all[c.Key]; repeated || c.Deleted {
			return errors.New("a key is repeated or deleted: " + c.Key)
		}
		all[c.Key] = string(c.Value)
		return nil
	})
	return all, err
}

func (r *rig) dump() keys {
	r.Helper()
	all, err := collect(r.ctx, r.reg.Catalog().LastingKeys)
	Must(r, err)
	return all
}

// stored returns what a rebuild would find.
func (r *rig) stored() (*Copy, keys) {
	r.Helper()
	for {
		found, err := r.Read(r.ctx)
		Must(r, err)
		all, err := collect(r.ctx, found.Each)
		if errors.Is(err, store.ErrNotFound) { // a live writer has pruned its pages since Read
			continue
		}
		Must(r, err)
		return found, all
	}
}
