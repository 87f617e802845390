package cooling

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/service/gc"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// diskBytes is the size of each actor's files.
const diskBytes = 64 * actor.PageSize

var (
	testKey = &checkpoint.Key{4}
	ann     = actor.Holder{Node: "ann", Boot: 1}
	quiet   = slog.New(slog.DiscardHandler)
)

func TestMain(m *testing.M) {
	storetest.SetBucketEnv()
	os.Exit(m.Run())
}

// world is a real registry, store, bucket and engine, with the empty template "box".
type world struct {
	*testing.T
	reg    *registry.Registry
	hot    store.Scanner
	bucket *storetest.Bucket
	tiered *cold.Store
	engine *checkpoint.Engine
	disks  map[actor.ID][]byte // disks has what each actor should hold.
}

func newWorld(t *testing.T, goal actor.CoolingStage) *world {
	t.Parallel()
	w := &world{T: t, reg: registrytest.Start(t).Connect(t), bucket: storetest.NewBucket(t), disks: map[actor.ID][]byte{}}
	var err error
	w.hot, err = store.Open(t.Context(), t.TempDir())
	w.must(err)
	w.tiered = cold.Tiered(w.hot, w.reg)
	if goal == actor.InBucket {
		w.tiered.URL = w.bucket.URL
		w.tiered.Ledger = w.reg.ColdClaims()
	}
	w.engine, err = checkpoint.NewEngine(checkpoint.Config{Store: w.hot, Cold: w.tiered, Key: testKey, Dir: t.TempDir(), Log: quiet})
	w.must(err)
	t.Cleanup(func() { w.engine.Close() })
	_, err = w.reg.Nodes().Join(t.Context(), actor.Node{Holder: ann}, time.Minute)
	w.must(err)
	uid, err := w.reg.Templates().Begin(t.Context(), "box", ann)
	w.must(err)
	w.must(w.reg.Templates().Commit(t.Context(), actor.Template{Name: "box", UID: uid}, nil))
	return w
}

func (w *world) must(err error) {
	w.Helper()
	storetest.Must(w.T, err)
}

func (w *world) record(id actor.ID) actor.Record {
	rec, _, err := w.reg.Actors().Get(w.Context(), id)
	w.must(err)
	return rec
}

func (w *world) apply(s ownership.Step) actor.Record {
	rec, _, err := w.reg.Steps().Apply(w.Context(), s)
	w.must(err)
	return rec
}

// use wakes an actor, rewrites so many bytes of its files, and puts it to sleep as if that had been so long ago.
func (w *world) use(id actor.ID, bytes int, ago time.Duration) {
	rec := w.apply(ownership.Activate(w.record(id), ann))
	im, err := w.engine.Open(w.Context(), rec.UID, rec.Head.Root)
	w.must(err)
	defer im.Close()
	rand.Read(w.disks[id][:bytes])
	w.must(im.Disk.WriteAt(w.disks[id][:bytes], 0))
	cut := im.Cut()
	saved, err := cut.Save(w.Context(), rec.Fence)
	w.must(err)
	rec.Usage.Stored, _ = cut.Size()
	rec.Usage.LastUse = time.Now().Add(-ago).Unix()
	head := actor.Head{Epoch: rec.Epoch, Root: saved.Root}
	w.apply(ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: head, Dropped: saved.Dropped}))
}

// addSleeper makes an actor that has slept for a day, and has dead pages.
func (w *world) addSleeper(id actor.ID) {
	_, _, err := w.reg.Actors().Create(w.Context(), id, "box")
	w.must(err)
	w.disks[id] = make([]byte, diskBytes)
	w.use(id, diskBytes, 48*time.Hour)
	w.use(id, diskBytes/2, 24*time.Hour)
}

func (w *world) fork(source, id actor.ID) {
	step, err := w.reg.Forks().PlanFork(w.Context(), w.record(source), actor.ForkTargets{Forks: []actor.ID{id}}, w.engine.Packs)
	w.must(err)
	w.apply(step)
	w.disks[id] = bytes.Clone(w.disks[source])
}

func (w *world) delete(id actor.ID) {
	_, err := w.reg.Actors().Delete(w.Context(), id)
	w.must(err)
	delete(w.disks, id)
}

// newMover returns the mover of a node, for which actors are cold after an hour.
func (w *world) newMover(name string) *mover {
	m := newMover(Config{
		Registry: w.reg, Store: w.hot, Tiered: w.tiered, Key: testKey, After: time.Hour, Stats: new(Stats), Log: quiet,
		Self:   actor.Holder{Node: name, Boot: 1},
		Alive:  func(h actor.Holder) bool { return h.Node != "dead" },
		Close:  func(_ context.Context, rec actor.Record) (actor.Record, error) { return rec, nil },
		Busy:   func() bool { return false },
		Calm:   func() bool { return true },
		Warm:   func(context.Context, actor.Record) bool { return true },
		Passed: func(string) {},
	})
	if m.goal == actor.InBucket {
		w.must(m.prepareBucket(w.Context()))
	}
	return m
}

// beginPass ends the rest after the last pass.
func (w *world) beginPass() {
	cursor, err := w.reg.Cooling().Cursor(w.Context())
	w.must(err)
	cursor.Ended = time.Time{}
	_, err = w.reg.Cooling().Advance(w.Context(), cursor)
	w.must(err)
}

// pass has one mover make a whole pass, and checks how many actors it has moved.
func (w *world) pass(m *mover, want int64) {
	w.Helper()
	w.beginPass()
	w.must(m.look(w.Context()))
	if moved := m.Stats.Moved.Swap(0); moved != want || m.Stats.Failed.Load() > 0 {
		w.Fatalf("%d actors were moved, and %d failed; want %d moved", moved, m.Stats.Failed.Load(), want)
	}
}

func (w *world) packsIn(st store.Scanner) map[actor.PackID]bool {
	packs := map[actor.PackID]bool{}
	w.must(st.Scan(w.Context(), func(id actor.PackID) error {
		packs[id] = true
		return nil
	}))
	return packs
}

func (w *world) coldPacks() map[actor.PackID]bool {
	bucket, err := w.tiered.Bucket(w.Context())
	w.must(err)
	if bucket == nil {
		return nil
	}
	return w.packsIn(bucket)
}

// collect runs a node's collectors until stop is called.
func (w *world) collect() (stop func()) {
	ctx, cancel := context.WithCancel(w.Context())
	cfg := gc.Config{Registry: w.reg, Store: w.hot, Key: testKey, Self: "ann", Nodes: func() []string { return []string{"ann"} },
		Every: 5 * time.Millisecond, Linger: 20 * time.Millisecond, Log: quiet}
	var running sync.WaitGroup
	running.Go(func() { gc.RunTiered(ctx, cfg, w.tiered, new(gc.Stats)) })
	return func() {
		cancel()
		running.Wait()
	}
}

// onlyBuried keeps a sweep from making up for what the collector has missed.
type onlyBuried struct{ *gc.Detector }

func (onlyBuried) Dead(context.Context, actor.PackID) (bool, error) { return false, nil }

// settle collects all garbage. It checks that every actor is whole, and that the tiers hold just the packs of the heads and of pinned.
func (w *world) settle(pinned ...actor.Root) {
	w.Helper()
	stop := w.collect()
	defer stop()
	storetest.Eventually(w.T, func() error {
		if notes, _, err := w.reg.Garbage().Notes(w.Context(), 0, 1, "", 1); len(notes) > 0 || err != nil {
			return fmt.Errorf("these notes are left: %+v: %v", notes, err)
		}
		return nil
	})
	if w.tiered.URL != "" {
		served, err := w.tiered.Served(w.Context())
		w.must(err)
		w.must(w.tiered.Beat(w.Context(), served, time.Hour))
		w.must(w.tiered.Sweep(w.Context(), onlyBuried{gc.NewDetector(w.reg, w.tiered, testKey)}, 0))
	}
	for id, want := range w.disks {
		rec := w.record(id)
		pinned = append(pinned, rec.Head.Root)
		w.must(checkpoint.Verify(w.Context(), w.tiered, testKey, rec.Head.Root))
		im, err := w.engine.Open(w.Context(), rec.UID, rec.Head.Root)
		w.must(err)
		got := make([]byte, diskBytes)
		w.must(im.Disk.ReadAt(got, 0))
		im.Close()
		if !bytes.Equal(got, want) {
			w.Fatalf("the files of %s are wrong", id)
		}
	}
	named := map[actor.PackID]bool{}
	for _, root := range pinned {
		packs, err := checkpoint.Packs(w.Context(), w.tiered, testKey, root)
		w.must(err)
		for _, id := range packs {
			named[id] = true
		}
	}
	held := w.packsIn(w.hot)
	maps.Copy(held, w.coldPacks())
	if !maps.Equal(held, named) {
		w.Fatalf("the tiers hold %v, want %v", held, named)
	}
}
