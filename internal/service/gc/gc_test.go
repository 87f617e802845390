package gc

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

var testKey = &checkpoint.Key{4}

var ann = actor.Holder{Node: "ann", Boot: 1}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func first[T, U any](v T, _ U, err error) T { return must(v, err) }

// world is a real registry, store and engine, with the template "box".
type world struct {
	*testing.T
	ctx    context.Context
	etcd   registrytest.Server
	reg    *registry.Registry
	store  store.Scanner
	engine *checkpoint.Engine
	box    actor.Template
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	etcd := registrytest.StartApart(t)
	w := &world{T: t, ctx: t.Context(), etcd: etcd, reg: etcd.Connect(t), store: must(store.Open(t.Context(), t.TempDir()))}
	cfg := checkpoint.Config{Store: w.store, Key: testKey, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	w.engine = must(checkpoint.NewEngine(cfg))
	t.Cleanup(func() { w.engine.Close() })
	must(w.reg.Nodes().Join(w.ctx, actor.Node{Holder: ann}, time.Minute))
	w.box = w.build("box", ann)
	check(w.reg.Templates().Commit(w.ctx, w.box, nil))
	return w
}

func (w *world) build(name string, by actor.Holder) actor.Template {
	uid := must(w.reg.Templates().Begin(w.ctx, name, by))
	im := must(w.engine.Open(w.ctx, uid, actor.Root{}))
	defer im.Close()
	scribble(im.Disk, 1200)
	return actor.Template{Name: name, UID: uid, Root: must(im.Cut().Save(w.ctx, actor.TemplateFence)).Root}
}

func scribble(s *checkpoint.Space, pages int) {
	data := make([]byte, pages*actor.PageSize)
	rand.Read(data)
	check(s.WriteAt(data, 0))
}

type incarnation struct {
	*world
	rec   actor.Record
	image *checkpoint.Image
}

func (w *world) wake(id actor.ID) *incarnation {
	rec := first(w.reg.Steps().Apply(w.ctx, ownership.Activate(first(w.reg.Actors().Create(w.ctx, id, "box")), ann)))
	from := rec.Head.Root
	if from.IsZero() {
		from = w.box.Root
	}
	in := &incarnation{w, rec, must(w.engine.Open(w.ctx, rec.UID, from))}
	w.Cleanup(in.image.Close)
	return in
}

// upload saves new pages, and returns the step that would complete the checkpoint.
func (in *incarnation) upload(pages int) (commit func()) {
	scribble(in.image.Memory, pages)
	cut := in.image.Cut()
	cut.SetNonce(in.rec.Nonce)
	saved := must(cut.Save(in.ctx, in.rec.Fence))
	return func() {
		head := actor.Head{Epoch: in.rec.Epoch + 1, Root: saved.Root}
		in.apply(ownership.Commit(in.rec, ownership.Checkpoint{Head: head, Dropped: saved.Dropped}))
		cut.Committed()
	}
}

func (in *incarnation) apply(s ownership.Step) { in.rec = first(in.reg.Steps().Apply(in.ctx, s)) }

func (w *world) stored() map[actor.PackID]bool {
	packs := map[actor.PackID]bool{}
	check(w.store.Scan(w.ctx, func(id actor.PackID) error { packs[id] = true; return nil }))
	return packs
}

func (w *world) named(roots ...actor.Root) map[actor.PackID]bool {
	packs := map[actor.PackID]bool{}
	for _, root := range roots {
		for _, id := range must(checkpoint.Packs(w.ctx, w.store, testKey, root)) {
			packs[id] = true
		}
	}
	return packs
}

func (w *world) eventually(what string, holds func() bool) {
	w.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatalf("still waiting until %s", what)
		}
	}
}

// settles waits until every note has been collected, and checks that the store then holds just what roots name.
func (w *world) settles(roots ...actor.Root) {
	w.Helper()
	w.eventually("no note is left", func() bool { return len(first(w.reg.Garbage().Notes(w.ctx, 0, 1, "", 1))) == 0 })
	if got, want := w.stored(), w.named(roots...); !maps.Equal(got, want) {
		w.Fatalf("the store holds %v, want %v", got, want)
	}
}

// background repeats fn until the test ends.
func (w *world) background(fn func()) {
	var wg sync.WaitGroup
	w.Cleanup(wg.Wait)
	wg.Go(func() {
		for w.ctx.Err() == nil {
			fn()
		}
	})
}

// collectors starts one on each of three nodes.
func (w *world) collectors(st store.Store) {
	nodes := []string{"a", "b", "c"}
	for _, self := range nodes {
		w.background(func() {
			Run(w.ctx, Config{Registry: w.reg, Store: st, Key: testKey, Self: self, Nodes: func() []string { return nodes },
				Every: 10 * time.Millisecond, Linger: 50 * time.Millisecond, Log: slog.New(slog.DiscardHandler)})
		})
	}
}

// flaky fails one deletion in fifty.
type flaky struct{ store.Store }

func (f flaky) Delete(ctx context.Context, id actor.PackID) (bool, error) {
	if mathrand.N(50) == 0 {
		return false, errors.New("not now")
	}
	return f.Store.Delete(ctx, id)
}

func TestEveryKindOfGarbageGoes(t *testing.T) {
	w := newWorld(t)
	roots := []actor.Root{w.box.Root}
	for i := range 6 {
		in := w.wake(actor.ID(fmt.Sprint("a", i)))
		for range 3 {
			in.upload(1100)()
		}
		in.upload(1100)
		if i%2 == 0 {
			must(w.reg.Actors().Delete(w.ctx, in.rec.ID))
		} else {
			in.apply(ownership.Abandon(in.rec))
			roots = append(roots, in.rec.Head.Root)
		}
	}
	w.build("stranded", actor.Holder{Node: "ann", Boot: 99})
	underWay := w.build("under-way", ann)
	w.collectors(flaky{w.store})
	w.eventually("the stranded build is given up", func() bool { return len(must(w.reg.TemplateBuilds().Stranded(w.ctx))) == 0 })
	w.settles(append(roots, underWay.Root)...)

	for _, rec := range first(w.reg.Actors().List(w.ctx, "", 10)) {
		must(w.reg.Actors().Delete(w.ctx, rec.ID))
	}
	check(w.reg.Templates().Abort(w.ctx, underWay.UID))
	w.settles(w.box.Root)
	check(w.reg.Templates().Delete(w.ctx, "box"))
	w.settles()
}

func TestOrphansAreFoundPastGapsAndAfterAStall(t *testing.T) {
	w := newWorld(t)
	in := w.wake("a")
	write := func(ns ...uint32) {
		for _, n := range ns {
			check(w.store.Put(w.ctx, actor.PackID{Owner: in.rec.UID, Fence: 1, N: n}, []byte("orphan")))
		}
	}
	write(3, 15, 27, 39)
	in.apply(ownership.Abandon(in.rec))
	c := &collector{Config: Config{Registry: w.reg, Store: w.store, Stats: new(Stats)}}
	check(c.scan(w.ctx, 0, 1))
	if !maps.Equal(w.stored(), w.named(w.box.Root)) {
		t.Fatal("the first search left", w.stored())
	}
	write(40, 41)
	check(c.scan(w.ctx, 0, 1))
	w.settles(w.box.Root)
}

func (w *world) dead(reg *registry.Registry) (dead []actor.PackID) {
	judge := NewDetector(reg, w.store, testKey)
	for id := range w.stored() {
		if must(judge.Dead(w.ctx, id)) {
			dead = append(dead, id)
		}
	}
	return dead
}

func TestTheDetectorFindsOnlyTheDead(t *testing.T) {
	w := newWorld(t)
	deleted := w.wake("deleted")
	crashed := w.wake("crashed")
	saving := w.wake("saving")
	for _, in := range []*incarnation{deleted, crashed, saving} {
		in.upload(1100)()
		in.upload(1100)()
	}
	crashed.upload(10)
	crashed.apply(ownership.Abandon(crashed.rec))
	must(w.reg.Actors().Delete(w.ctx, "deleted"))
	underWay := w.build("under-way", ann)
	before := saving.rec.Head.Root
	commit := saving.upload(1100)

	if dead := w.dead(registrytest.Start(t).Connect(t)); len(dead) > 0 {
		t.Fatal("a new registry condemns", dead)
	}
	for _, id := range w.dead(w.reg) {
		must(w.store.Delete(w.ctx, id))
	}
	commit()
	got := w.stored()
	want := w.named(w.box.Root, underWay.Root, crashed.rec.Head.Root, before, saving.rec.Head.Root)
	if !maps.Equal(got, want) {
		t.Fatalf("the store holds %v, want %v", got, want)
	}

	must(w.store.Delete(w.ctx, saving.rec.Head.Root.Pack))
	if dead, _ := NewDetector(w.reg, w.store, testKey).Dead(w.ctx, before.Pack); dead {
		t.Fatal("a pack was condemned although its owner's head cannot be read")
	}
}

func TestARebuiltRegistrySparesWhatItsCatalogMissed(t *testing.T) {
	w := newWorld(t)
	in := w.wake("a")
	in.upload(10)()
	dump := registrytest.DumpOf(t, w.reg)
	in.upload(10)()
	w.wake("later").upload(10)()

	w.reg = dump.Rebuild(t).Connect(t)
	if dead := w.dead(w.reg); len(dead) > 0 {
		t.Fatal("it condemns", dead)
	}
	must(w.reg.Nodes().Join(w.ctx, actor.Node{Holder: ann}, time.Minute))
	in = w.wake("a")
	in.upload(10)()
	old := in.rec.Head.Root.Pack
	in.upload(10)()
	check(checkpoint.Verify(w.ctx, w.store, testKey, in.rec.Head.Root))
	if dead := w.dead(w.reg); !slices.Equal(dead, []actor.PackID{old}) {
		t.Fatalf("it condemns %v, want %v", dead, old)
	}
}

func TestNoHeadSuffersWhileEverythingRunsAtOnce(t *testing.T) {
	w := newWorld(t)
	w.collectors(w.store)
	w.background(func() {
		judge := NewDetector(w.reg, w.store, testKey)
		_ = w.store.Scan(w.ctx, func(id actor.PackID) (err error) { // it fails only as the test ends
			if dead, _ := judge.Dead(w.ctx, id); dead {
				_, err = w.store.Delete(w.ctx, id)
			}
			return err
		})
	})
	var wg sync.WaitGroup
	for i := range 4 {
		wg.Go(func() {
			id := actor.ID(fmt.Sprint("a", i))
			random := mathrand.New(mathrand.NewPCG(uint64(i), 0))
			for range 15 {
				in := w.wake(id)
				for range random.IntN(4) {
					in.upload(1 + random.IntN(200))()
					if err := checkpoint.Verify(w.ctx, w.store, testKey, in.rec.Head.Root); err != nil {
						t.Error(err)
					}
				}
				in.upload(20)
				in.apply(ownership.Abandon(in.rec))
				if random.IntN(5) == 0 {
					must(w.reg.Actors().Delete(w.ctx, id))
				}
				in.image.Close()
			}
		})
	}
	wg.Wait()
	roots := []actor.Root{w.box.Root}
	for _, rec := range first(w.reg.Actors().List(w.ctx, "", 10)) {
		roots = append(roots, rec.Head.Root)
	}
	w.settles(roots...)
}

func TestTheCollectorRestsOnlyAfterTheGarbageOfAFewCommits(t *testing.T) {
	w := newWorld(t)
	rests := func() bool {
		c := &collector{Config: Config{Registry: w.reg, Store: w.store, Key: testKey, Stats: new(Stats), Log: slog.New(slog.DiscardHandler)}}
		check(c.scan(w.ctx, 0, 1))
		return c.resting > 0
	}
	if rests() {
		t.Error("it rests after a scan that found nothing")
	}
	in := w.wake("a")
	in.upload(1100)()
	in.upload(1100)()
	if !rests() {
		t.Error("it does not rest after the garbage of a commit")
	}
	must(w.reg.Actors().Delete(w.ctx, in.rec.ID))
	if rests() {
		t.Error("it rests after a deletion, whose garbage may leave further notes")
	}
}
