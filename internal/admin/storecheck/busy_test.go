package storecheck

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A busyStore has one template and one actor, whose head moves each time that so many bytes have been read.
// So its clock is the work that a check does, and not the speed of the machine.
type busyStore struct {
	store.Counter
	reg      *registry.Registry
	template actor.UID
	move     func()
	// everyBytes is how much is read between two moves.
	everyBytes int
	// lacking is an owner whose packs are said to have no good copy.
	lacking actor.UID
	// moveBytes is how much each move writes.
	moveBytes     int
	templateBytes atomic.Int64

	mu        sync.Mutex
	sinceMove int
	counts    map[actor.PackID]int // counts says how often each pack's copies were counted.
}

func newBusyStore(t *testing.T, everyBytes int) *busyStore {
	ctx := t.Context()
	s := &busyStore{Counter: must(store.Open(ctx, t.TempDir())), reg: registrytest.Start(t).Connect(t), everyBytes: everyBytes}
	cfg := checkpoint.Config{Store: s.Counter, Key: testKey, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	engine := must(checkpoint.NewEngine(cfg))
	t.Cleanup(func() { engine.Close() })
	ann := actor.Holder{Node: "ann", Boot: 1}
	must(s.reg.Nodes().Join(ctx, actor.Node{Holder: ann}, 10*time.Minute))
	save := func(owner actor.UID, from actor.Root, fence actor.Fence, off int64, size int) checkpoint.Saved {
		im := must(engine.Open(ctx, owner, from))
		defer im.Close()
		// The data is spread out, so that it has many leaves in the index, and is read in several steps.
		data := make([]byte, 64<<10)
		for i := range size / len(data) {
			rand.Read(data)
			must(0, im.Disk.WriteAt(data, off+int64(i)<<24))
		}
		return must(im.Cut().Save(ctx, fence))
	}
	s.template = must(s.reg.Templates().Begin(ctx, "box", ann))
	box := actor.Template{Name: "box", UID: s.template, Root: save(s.template, actor.Root{}, 1, 0, 16<<20).Root}
	must(0, s.reg.Templates().Commit(ctx, box, nil))
	write := func(off int64, size int) {
		rec := first(s.reg.Steps().Apply(ctx, ownership.Activate(first(s.reg.Actors().Create(ctx, "busy", "box")), ann)))
		saved := save(rec.UID, cmp.Or(rec.Head.Root, box.Root), rec.Fence, off, size)
		head := actor.Head{Epoch: rec.Epoch, Root: saved.Root}
		first(s.reg.Steps().Apply(ctx, ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: head})))
		for _, dropped := range saved.Dropped {
			must(s.Delete(ctx, dropped))
		}
	}
	write(8<<30, 24<<20)
	s.moveBytes = 256 << 10
	s.counts = map[actor.PackID]int{}
	s.move = func() { write(15<<30, s.moveBytes) }
	s.move()
	return s
}

func (s *busyStore) spend(id actor.PackID, bytes int) {
	if id.Owner == s.template {
		s.templateBytes.Add(int64(bytes))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sinceMove += bytes
	if s.sinceMove >= s.everyBytes {
		s.sinceMove = 0
		s.move()
	}
}

func (s *busyStore) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	data, err := s.Counter.Read(ctx, id, off, n, check)
	s.spend(id, len(data))
	return data, err
}

func (s *busyStore) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	s.mu.Lock()
	s.counts[id]++
	s.mu.Unlock()
	data, _ := s.Read(ctx, id, 0, -1, nil)
	if data == nil || id.Owner == s.lacking {
		return 0, nil
	}
	return s.Counter.Copies(ctx, id, check)
}

func (s *busyStore) problemOfActor(t *testing.T) (problem string) {
	must(0, Run(t.Context(), s.reg, s, testKey, 1, func(f Finding) {
		if f.Kind == "actor" {
			problem = f.Problem
		}
	}))
	return problem
}

func TestASoundActorPassesThoughItSavesFasterThanItCanBeRead(t *testing.T) {
	if problem := newBusyStore(t, 8<<20).problemOfActor(t); problem != "" {
		t.Error(problem)
	}
}

func TestABusyActorIsToldOfItsTemplatesProblem(t *testing.T) {
	s := newBusyStore(t, 128<<10)
	s.lacking = s.template
	if problem := s.problemOfActor(t); !strings.Contains(problem, "has 0 of 1 good copies") {
		t.Errorf("the problem is %q", problem)
	}
	// The template is read once to count its copies, and once through its index.
	if read := s.templateBytes.Load(); read > 40<<20 {
		t.Errorf("%d MiB were read of a template of 16 MiB", read>>20)
	}
}

func TestACheckThatIsOvertakenVouchesForNoHeadThatLacksAPack(t *testing.T) {
	ctx := t.Context()
	s := newBusyStore(t, math.MaxInt)
	s.moveBytes = 6 << 20
	var lost actor.PackID
	overtake := sync.OnceFunc(func() {
		s.move()
		lost = first(s.reg.Actors().Get(ctx, "busy")).Head.Root.Pack
		lost.N = 0 // The save has two packs, and the last has its index.
		must(s.Delete(ctx, lost))
	})
	st := hooked{s, func(id actor.PackID) {
		if id.Owner != s.template {
			overtake()
		}
	}}
	problem := ""
	must(0, Run(ctx, s.reg, st, testKey, 1, func(f Finding) { problem += f.Problem }))
	if !strings.Contains(problem, lost.String()) {
		t.Errorf("pack %s is lost, and the problem is %q", lost, problem)
	}
}

func TestABusyActorIsToldOfALostPackThatItStillNeeds(t *testing.T) {
	ctx := t.Context()
	s := newBusyStore(t, 2<<20)
	rec := first(s.reg.Actors().Get(ctx, "busy"))
	// The moves replace only the packs of the last save. The first of the others has no part of the index, which a move must read.
	packs := must(checkpoint.Packs(ctx, s.Counter, testKey, rec.Head.Root))
	lost := packs[slices.IndexFunc(packs, func(id actor.PackID) bool { return id.Owner == rec.UID })]
	must(s.Delete(ctx, lost))
	if problem := s.problemOfActor(t); !strings.Contains(problem, lost.String()) {
		t.Errorf("pack %s is lost, and the problem is %q", lost, problem)
	}
}

func TestForksShareTheCountsOfTheirSourcesPacks(t *testing.T) {
	ctx := t.Context()
	s := newBusyStore(t, math.MaxInt)
	source := first(s.reg.Actors().Get(ctx, "busy"))
	packsOf := func(ctx context.Context, root actor.Root) (actor.PackSizes, error) {
		return checkpoint.SizedPacks(ctx, s.Counter, testKey, root)
	}
	forks := actor.ForkTargets{Forks: []actor.ID{"a", "b", "c", "d", "e"}}
	first(s.reg.Steps().Apply(ctx, must(s.reg.Forks().PlanFork(ctx, source, forks, packsOf))))
	failed := func() (actors int) {
		must(0, Run(ctx, s.reg, s, testKey, 1, func(f Finding) {
			if f.Problem != "" {
				actors++
			}
		}))
		return actors
	}

	if actors := failed(); actors != 0 {
		t.Errorf("%d sound actors have failed", actors)
	}
	for id := range must(packsOf(ctx, source.Head.Root)) {
		if n := s.counts[id]; n < 1 || n > 2 {
			t.Errorf("pack %s was counted %d times, want once for its owner and at most once for all the forks", id, n)
		}
	}
	s.lacking = source.UID
	if actors := failed(); actors != 6 {
		t.Errorf("%d actors have failed, want the source and its five forks", actors)
	}
}
