package gc

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

var (
	forkSteps = flag.Int("fork-steps", 150, "how many things each history of forks does")
	forkSeeds = flag.Int("fork-seeds", 1, "how many histories of each kind are tried")
)

// contents is what a checkpoint should hold: the seed of each page of memory, and the request ids that are spent.
type contents struct {
	pages [48]uint64
	spent []byte
	never []byte // its ancestors'
}

func pageOf(seed uint64) []byte {
	data := make([]byte, actor.PageSize)
	if seed != 0 {
		rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(data)
	}
	return data
}

// inherited is c as a fork begins with it.
func (c contents) inherited() contents {
	return contents{pages: c.pages, never: slices.Concat(c.never, c.spent)}
}

// clan is a history of actors and snapshots that come from one another, and a naive twin of it.
type clan struct {
	*world
	random    *rand.Rand
	prefix    string
	names     int
	actors    map[actor.ID]contents // as of their heads
	templates map[string]contents
	awake     map[actor.ID]*incarnation
}

func (w *world) clan(seed int) *clan {
	return &clan{world: w, random: rand.New(rand.NewPCG(uint64(seed), 7)), prefix: fmt.Sprint("c", seed, "-"),
		actors: map[actor.ID]contents{}, templates: map[string]contents{"box": {}}, awake: map[actor.ID]*incarnation{}}
}

func (c *clan) newName() string {
	c.names++
	return fmt.Sprint(c.prefix, c.names)
}

func pick[K ~string, V any](random *rand.Rand, from map[K]V) K {
	return slices.Sorted(maps.Keys(from))[random.IntN(len(from))]
}

func (c *clan) create(template string) actor.ID {
	id := actor.ID(c.newName())
	first(c.reg.Actors().Create(c.ctx, id, template))
	c.actors[id] = c.templates[template]
	return id
}

func (c *clan) open(rec actor.Record) *checkpoint.Image {
	from := rec.Head.Root
	if from.IsZero() {
		from = must(c.reg.Templates().Of(c.ctx, rec)).Root
	}
	return must(c.engine.Open(c.ctx, rec.UID, from))
}

func (c *clan) wake(id actor.ID) *incarnation {
	if c.awake[id] == nil {
		rec := first(c.reg.Steps().Apply(c.ctx, ownership.Activate(first(c.reg.Actors().Get(c.ctx, id)), ann)))
		c.awake[id] = &incarnation{c.world, rec, c.open(rec)}
	}
	return c.awake[id]
}

// write saves a request that changes some pages, and returns what would complete that checkpoint.
func (c *clan) write(id actor.ID, pages int) (commit func()) {
	in, next := c.wake(id), c.actors[id]
	for _, n := range c.random.Perm(len(next.pages))[:pages] {
		next.pages[n] = uint64(c.random.Uint32()) * uint64(min(c.random.IntN(8), 1))
		check(in.image.Memory.WriteAt(pageOf(next.pages[n]), int64(n)*actor.PageSize))
	}
	key := byte(c.random.Uint32())
	next.spent = append(slices.Clone(next.spent), key)
	in.image.Ledger.Add(actor.Entry{Key: [16]byte{key}, Seq: actor.Seq(key)})
	in.image.Ledger.Keep(actor.Seq(key), []byte(id))
	complete := in.upload(0)
	return func() {
		complete()
		c.actors[id] = next
	}
}

func (c *clan) sleep(id actor.ID, step func(actor.Record) ownership.Step) {
	if in := c.awake[id]; in != nil {
		in.apply(step(in.rec))
		in.image.Close()
		delete(c.awake, id)
	}
}

func release(r actor.Record) ownership.Step {
	return ownership.CommitAndRelease(r, ownership.Checkpoint{Head: r.Head})
}

func (c *clan) bear(source actor.ID, want actor.ForkTargets) {
	rec := first(c.reg.Actors().Get(c.ctx, source))
	rec = first(c.reg.Steps().Apply(c.ctx, must(c.reg.Forks().PlanFork(c.ctx, rec, want, c.engine.Packs))))
	if in := c.awake[source]; in != nil {
		in.rec = rec
	}
	for _, id := range want.Forks {
		c.actors[id] = c.actors[source].inherited()
	}
	if want.Snapshot != "" {
		c.templates[want.Snapshot] = c.actors[source].inherited()
	}
}

func (c *clan) fork(source actor.ID, count int) (last actor.ID) {
	var want actor.ForkTargets
	for range count {
		last = actor.ID(c.newName())
		want.Forks = append(want.Forks, last)
	}
	c.bear(source, want)
	return last
}

func (c *clan) delete(id actor.ID) {
	must(c.reg.Actors().Delete(c.ctx, id))
	if in := c.awake[id]; in != nil {
		in.image.Close()
	}
	delete(c.awake, id)
	delete(c.actors, id)
}

func (c *clan) deleteAll() {
	for len(c.actors) > 0 {
		c.delete(pick(c.random, c.actors))
	}
	delete(c.templates, "box")
	for name := range c.templates {
		check(c.reg.Templates().Delete(c.ctx, name))
	}
}

func (c *clan) step() {
	if len(c.actors) == 0 {
		c.create(pick(c.random, c.templates))
	}
	switch id, dice := pick(c.random, c.actors), c.random.IntN(100); {
	case dice < 35:
		c.write(id, 1+c.random.IntN(40))()
	case dice < 40: // the fork is of the head that this save drops packs from
		commit := c.write(id, 40)
		c.fork(id, 1)
		commit()
	case dice < 45:
		c.write(id, 10)
		c.sleep(id, ownership.Abandon)
	case dice < 50:
		c.sleep(id, release)
	case dice < 65 && len(c.actors) < 8:
		c.fork(id, 1+c.random.IntN(2))
	case dice < 70:
		c.bear(id, actor.ForkTargets{Snapshot: c.newName()})
	case dice < 75:
		c.create(pick(c.random, c.templates))
	case dice < 83:
		if name := pick(c.random, c.templates); name == "box" {
		} else if err := c.reg.Templates().Delete(c.ctx, name); err == nil {
			delete(c.templates, name)
		} else if actor.CodeOf(err) != actor.Conflict {
			panic(err)
		}
	default:
		c.delete(id)
	}
}

// verify reads an actor's head from the store alone.
func (c *clan) verify(id actor.ID) error {
	rec := first(c.reg.Actors().Get(c.ctx, id))
	want := c.actors[id]
	cold := *c
	cfg := checkpoint.Config{Store: c.store, Key: testKey, Dir: c.TempDir(), Log: slog.New(slog.DiscardHandler)}
	cold.world = &world{ctx: c.ctx, reg: c.reg, engine: must(checkpoint.NewEngine(cfg))}
	defer cold.engine.Close()
	root := rec.Head.Root
	if root.IsZero() {
		root = must(c.reg.Templates().Of(c.ctx, rec)).Root
	}
	stored := c.stored()
	packs, err := checkpoint.Packs(c.ctx, c.store, testKey, root)
	if i := slices.IndexFunc(packs, func(p actor.PackID) bool { return !stored[p] }); i >= 0 {
		err = fmt.Errorf("pack %v is gone", packs[i])
	}
	if err := errors.Join(err, checkpoint.VerifyOwn(c.ctx, c.store, testKey, root)); err != nil {
		return fmt.Errorf("%s: %w", id, err)
	}
	im := cold.open(rec)
	defer im.Close()
	got := make([]byte, len(want.pages)*actor.PageSize)
	check(im.Memory.ReadAt(got, 0))
	for n, seed := range want.pages {
		if !bytes.Equal(got[n*actor.PageSize:][:actor.PageSize], pageOf(seed)) {
			return fmt.Errorf("%s has the wrong page %d", id, n)
		}
	}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(want.spent, want.never)))) {
		_, spent, err := im.Ledger.Lookup(c.ctx, [16]byte{key})
		answer, kept, err2 := im.Ledger.Answer(c.ctx, actor.Seq(key))
		if err := errors.Join(err, err2); err != nil || spent != slices.Contains(want.spent, key) || kept && string(answer) != string(id) {
			return fmt.Errorf("%s says that request %d is spent: %v, with the answer %q (%v)", id, key, spent, answer, err)
		}
	}
	return nil
}

func (c *clan) verifyAll() {
	c.Helper()
	for id := range c.actors {
		if err := c.verify(id); err != nil {
			c.Fatal(err)
		}
	}
}

// drain does every note, at once.
func (w *world) drain() {
	c := &collector{Config: Config{Registry: w.reg, Store: w.store, Key: testKey, Stats: new(Stats), Log: slog.New(slog.DiscardHandler)}}
	w.eventually("no note is left", func() bool {
		for range 3 {
			check(c.scan(w.ctx, 0, 1))
		}
		return len(first(w.reg.Garbage().Notes(w.ctx, 0, 1, "", 1))) == 0
	})
}

func (w *world) scrub() {
	judge := NewDetector(w.reg, w.store, testKey)
	_ = w.store.Scan(w.ctx, func(id actor.PackID) (err error) { // it fails only as the test ends
		if dead, _ := judge.Dead(w.ctx, id); dead {
			_, err = w.store.Delete(w.ctx, id)
		}
		return err
	})
}

// newForkWorld has a template of one pack, since these tests read everything again and again.
func newForkWorld(t *testing.T) *world {
	w := newWorld(t)
	check(w.reg.Templates().Delete(w.ctx, "box"))
	w.box = actor.Template{Name: "box", UID: must(w.reg.Templates().Begin(w.ctx, "box", ann))}
	im := must(w.engine.Open(w.ctx, w.box.UID, actor.Root{}))
	defer im.Close()
	scribble(im.Disk, 4)
	w.box.Root = must(im.Cut().Save(w.ctx, actor.TemplateFence)).Root
	check(w.reg.Templates().Commit(w.ctx, w.box, nil))
	return w
}

// endsEmpty checks that neither a pack nor a pin is left.
func (w *world) endsEmpty() {
	w.Helper()
	lenders := w.stored()
	check(w.reg.Templates().Delete(w.ctx, "box"))
	w.drain()
	w.settles()
	for id := range lenders {
		if len(must(w.reg.Garbage().Unpinned(w.ctx, id.Owner, []actor.PackID{id}))) == 0 {
			w.Fatal("a pin still keeps", id)
		}
	}
}

// After each step, the store has exactly what the heads, the templates and the checkpoints that they began with name.
func TestForksKeepExactlyWhatTheyNeed(t *testing.T) {
	t.Parallel()
	for seed := range *forkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newForkWorld(t)
			c := w.clan(seed)
			began := map[actor.UID]actor.Root{}
			for i := range *forkSteps {
				c.step()
				var roots []actor.Root
				for _, rec := range first(w.reg.Actors().List(w.ctx, "", 1000)) {
					if _, known := began[rec.UID]; !known && rec.Origin.Pin != (actor.PackID{}) {
						began[rec.UID] = rec.Head.Root
					}
					roots = append(roots, rec.Head.Root, began[rec.UID])
				}
				for _, template := range must(w.reg.Templates().List(w.ctx)) {
					roots = append(roots, template.Root)
				}
				if i%3 == 0 {
					w.scrub()
				}
				if i%5 == 0 {
					w.drain()
					w.settles(roots...)
				}
				if i%25 == 0 {
					c.verifyAll()
				}
			}
			c.verifyAll()
			c.deleteAll()
			w.endsEmpty()
		})
	}
}

// slow lets the clans go on between a collector's verdict and its deletion.
type slow struct{ store.Store }

func (s slow) Delete(ctx context.Context, id actor.PackID) (bool, error) {
	time.Sleep(rand.N(time.Millisecond))
	return s.Store.Delete(ctx, id)
}

func TestNoForkSuffersWhileEverythingRunsAtOnce(t *testing.T) {
	t.Parallel()
	// The notes alone must leave nothing, and the scrubber must do no harm.
	for _, scrubbing := range []bool{false, true} {
		for seed := range *forkSeeds {
			t.Run(fmt.Sprint("scrubbing=", scrubbing, ",", seed), func(t *testing.T) {
				w := newForkWorld(t)
				w.collectors(slow{flaky{w.store}})
				if scrubbing {
					w.background(w.scrub)
				}
				var wg sync.WaitGroup
				for i := range 3 {
					wg.Go(func() {
						c := w.clan(1000 + 3*seed + i)
						for range *forkSteps {
							c.step()
							if len(c.actors) == 0 || c.random.IntN(4) > 0 {
								continue
							}
							if err := c.verify(pick(c.random, c.actors)); err != nil {
								t.Error(err)
								return
							}
						}
						c.deleteAll()
					})
				}
				wg.Wait()
				if !t.Failed() {
					w.endsEmpty()
				}
			})
		}
	}
}

func TestALineOfForksDoesNotGrow(t *testing.T) {
	w := newForkWorld(t)
	c := w.clan(0)
	id := c.create("box")
	for range 60 {
		c.write(id, 1)()
		next := c.fork(id, 1)
		c.delete(id)
		id = next
	}
	w.drain()
	c.verifyAll()
	// Each generation left a live page in a pack of its own.
	if n := len(w.stored()); n > 12 {
		t.Errorf("the store holds %d packs for the last of the line", n)
	}
}

func TestATemplateAndItsSnapshotsOutliveEachOther(t *testing.T) {
	w := newForkWorld(t)
	c := w.clan(0)
	snapshot := func(name string, pages int) {
		id := c.create("box")
		if pages > 0 {
			c.write(id, pages)()
		}
		c.bear(id, actor.ForkTargets{Snapshot: name})
		c.delete(id)
	}
	snapshot("brief", 5)
	check(w.reg.Templates().Delete(w.ctx, "brief"))
	w.drain()
	w.settles(w.box.Root)

	snapshot("blank", 0)
	snapshot("used", 5)
	check(w.reg.Templates().Delete(w.ctx, "box"))
	for _, name := range []string{"blank", "used"} {
		w.drain()
		w.scrub()
		id := c.create(name)
		c.verifyAll()
		c.delete(id)
		check(w.reg.Templates().Delete(w.ctx, name))
	}
	w.drain()
	w.settles()
}

func TestTheLastManifestOutlivesTheNoteThatNeedsIt(t *testing.T) {
	w := newForkWorld(t)
	c := w.clan(0)
	source := c.create("box")
	c.write(source, 48)()
	c.write(source, 1)()
	child := c.fork(source, 1)
	c.write(child, 0)()
	pinned := first(w.reg.Actors().Get(w.ctx, source)).Head.Root.Pack
	// The grandchild's pin is made by hand, so that it has the source's manifest and none of its other packs.
	rec := first(w.reg.Actors().Get(w.ctx, child))
	step := ownership.Fork(rec, ownership.ForkPlan{
		ForkTargets: actor.ForkTargets{Forks: []actor.ID{"last"}},
		Root:        rec.Head.Root,
		Packs:       []actor.PackID{pinned, rec.Head.Root.Pack},
	})
	first(w.reg.Steps().Apply(w.ctx, step))
	c.delete(child)
	w.drain()

	last := must(w.reg.Actors().Delete(w.ctx, "last"))
	check(w.reg.Garbage().Unpin(w.ctx, last.Origin.Pin))
	c.delete(source)
	collector := &collector{Config: Config{Registry: w.reg, Store: w.store, Key: testKey, Stats: new(Stats)}}
	for _, note := range first(w.reg.Garbage().Notes(w.ctx, 0, 1, "", 100)) {
		if note.Deleted.IsZero() {
			must(collector.attempt(w.ctx, note, new(progress)))
		}
	}
	w.endsEmpty()
}

// rebuild moves the clan to a new registry, as torpor registry rebuild does.
func (c *clan) rebuild() {
	for id, in := range c.awake {
		in.image.Close()
		delete(c.awake, id)
	}
	c.reg = registrytest.DumpOf(c.T, c.reg).Rebuild(c.T).Connect(c.T)
	must(c.reg.Nodes().Join(c.ctx, actor.Node{Holder: ann}, time.Minute))
	if recs := first(c.reg.Actors().List(c.ctx, "", 10_000)); len(recs) != len(c.actors) {
		c.Fatalf("the rebuilt registry has %d actors, want %d", len(recs), len(c.actors))
	}
}

func TestForksSurviveARebuildAndAreFreedAfterIt(t *testing.T) {
	t.Parallel()
	for seed := range *forkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newForkWorld(t)
			c := w.clan(2000 + seed)
			for range 2 {
				for range *forkSteps / 3 {
					c.step()
				}
				c.rebuild()
				w.drain()
				w.scrub()
				c.verifyAll()
			}
			c.deleteAll()
			w.endsEmpty()
		})
	}
}

func TestALateForkKeepsWhatItBorrowedThroughARebuild(t *testing.T) {
	w := newForkWorld(t)
	c := w.clan(0)
	source := c.create("box")
	c.write(source, 48)()
	fork := c.fork(source, 1)
	c.write(fork, 1)()

	c.rebuild()
	c.write(source, 48)()
	w.drain()
	c.verifyAll()
	c.delete(source)
	w.drain()
	w.scrub()
	c.verifyAll()
	c.deleteAll()
	w.endsEmpty()
}
